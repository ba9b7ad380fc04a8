//! The number of CPUs from which a function's libraries size their thread pools.

use serde_json::{Value, json};

use crate::harness::Cluster;

const SOURCE: &str = r#"
import os

with open("/proc/cpuinfo") as file:
    processor_count = sum(line.startswith("processor") for line in file)
cpu_counts = [len(os.sched_getaffinity(0)), os.sysconf("SC_NPROCESSORS_ONLN"), processor_count]

def handler(event, context):
    return [cpu_counts, os.environ.get("OMP_NUM_THREADS"), os.environ.get("RAYON_NUM_THREADS")]
"#;

async fn read_cpu_counts(cluster: &Cluster, name: &str, settings: &str) -> Value {
    let settings = format!("{settings}\n[[probes]]\npayload = '{{}}'");
    let directory = cluster.write_python_function(name, SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
    let response = cluster
        .get_client()
        .invoke_until_acknowledged(name, "a", "{}");
    response.await.parse_json()
}

#[tokio::test]
async fn initialization_sees_as_many_cpus_as_a_worker_may_use() {
    let mut cluster = Cluster::start_default().await;
    assert_eq!(
        read_cpu_counts(&cluster, "default", "").await,
        json!([[1, 1, 1], "1", "1"])
    );
    let settings = "cpu_millicores = 1500\n[env]\nOMP_NUM_THREADS = '7'";
    assert_eq!(
        read_cpu_counts(&cluster, "larger", settings).await,
        json!([[2, 2, 2], "7", "2"])
    );

    cluster.set_faults(&["show_all_cpus"]);
    cluster.restart_nodes().await;
    let counts = read_cpu_counts(&cluster, "unlimited", "").await;
    assert!(
        (0..3).all(|index| counts[0][index] != 1) && counts[1].is_null(),
        "{counts}"
    );
}
