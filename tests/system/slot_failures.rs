//! A slot that fails affects neither its host nor its next worker.

use crate::harness::Cluster;

const SETTINGS: &str = "hedge = false\nmax_invocations_per_worker = 1\nclone_check.enabled = false";

#[tokio::test]
async fn launcher_that_never_executes_is_replaced() {
    let mut cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    let directory =
        cluster.write_python_function("echo", "def handler(event, _): return event", SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    cluster.set_faults(&["stall_first_launcher"]);
    cluster.restart_nodes().await;
    let response = cluster
        .get_client()
        .invoke_until_acknowledged("echo", "request", "1");
    assert_eq!(response.await.body, "1");
}

/// The kernel's count of a cgroup's kills never decreases, and the host reads it once a second.
#[tokio::test]
async fn memory_kill_of_a_child_does_not_kill_the_next_worker() {
    const SOURCE: &str = "import os, time
def handler(event, context):
    if event == 'allocate':
        if os.fork() == 0:
            os._exit(len(b'x' * (200 << 20)))
        return os.wait()[1]
    print('started', event)
    time.sleep(2.5)";
    let cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    let settings = format!("memory_mib = 32\nhandler_timeout = '20s'\n{SETTINGS}");
    let directory = cluster.write_python_function("memory", SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
    let client = cluster.get_client();
    for index in 0..3 {
        (client.invoke_function("memory", &format!("allocate-{index}"), "\"allocate\"")).await;
        cluster.wait_until_no_worker_is_left().await;
        let request_id = format!("sleep-{index}");
        (client.invoke_until_acknowledged("memory", &request_id, format!("{request_id:?}"))).await;
        let start_count = cluster
            .read_all_logs()
            .matches(&format!("started {request_id}"))
            .count();
        assert_eq!(start_count, 1, "the handler of {request_id} ran again");
    }
}
