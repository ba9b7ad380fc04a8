//! `deploy` reports what a resume costs, and the host has slots ready before any request.

use crate::harness::{Cluster, list_descendants, wait_until};

const SOURCE: &str = "import time
table = bytearray(b'x' * (16 << 20))
def handler(event, context):
    table[::4096] = bytes(4096)
    while time.process_time() < 0.02:
        pass";

#[tokio::test]
async fn deploy_reports_the_cost_and_prepares_slots() {
    let mut cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    let directory = cluster.write_python_function("table", SOURCE, "probes = [{ payload = '1' }]");
    let output = cluster.deploy_directory(directory, &[]).await;
    let (_, report) = output.stderr.split_once("One resume").unwrap();
    let words = report.lines().next().unwrap().split(' ');
    let numbers = Vec::from_iter(words.filter_map(|word| word.parse::<f64>().ok()));
    let [cpu_time_ms, page_count, _, private_kib] = numbers[..] else {
        panic!("{report}");
    };
    assert!(cpu_time_ms >= 20.0, "{report}");
    assert!((4096.0..8192.0).contains(&page_count), "{report}");
    assert!(private_kib > 4.0 * page_count, "{report}");

    wait_for_spare_slots(&cluster).await;
    cluster.restart_nodes().await;
    wait_for_spare_slots(&cluster).await;
}

async fn wait_for_spare_slots(cluster: &Cluster) {
    let host_pid = cluster.list_nodes("host")[0].pid;
    wait_until("the host has its four spare slots", async || {
        list_descendants(host_pid).len() == 4
    })
    .await;
}
