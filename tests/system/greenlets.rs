//! Functions that gevent has patched, under the Python SDK.

use std::fs;

use crate::harness::Cluster;

const CLONE_COUNT: usize = 4;
/// The greenlet's timer is due in every worker, because the image is older than its period.
const SOURCE: &str = "import concurrent.futures, os, random, threading, time
generator, values = random.Random(), {}
def draw_values():
    while True:
        time.sleep(0.05)
        values.setdefault(os.getpid(), str(generator.random()))
gevent.spawn(draw_values)
threading.Thread(target=threading.Event().wait, daemon=True).start()
def handler(event, context):
    while os.getpid() not in values:
        time.sleep(0.01)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        return {'value': executor.submit(values.get, os.getpid()).result()}";

async fn check_distinct_values(patch_arguments: &str) {
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.start_cluster().await;
    let source =
        format!("import gevent.monkey\ngevent.monkey.patch_all({patch_arguments})\n{SOURCE}");
    let settings = "max_invocations_per_worker = 1\nclone_check.enabled = false";
    let directory = cluster.write_python_function("gevent", &source, settings);
    fs::write(directory.join("requirements.txt"), "gevent==26.9.0").unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let rows = (cluster.collect_clone_values("gevent", "{}", CLONE_COUNT)).await;
    assert_eq!(rows["value"].len(), CLONE_COUNT, "a value repeats");
}

#[tokio::test]
async fn greenlet_runs_only_after_the_reseeding() {
    check_distinct_values("thread=False").await;
}

#[tokio::test]
async fn function_with_patched_threads_deploys_and_is_distinct() {
    check_distinct_values("").await;
}

/// `current_thread`, which `logging` calls, registers a dummy thread for the greenlet. A patched socket
/// would usually remove it while the SDK sends the response.
#[tokio::test]
async fn joined_greenlet_does_not_end_a_worker_with_sql() {
    const SOURCE: &str = "import gevent.monkey
gevent.monkey.patch_all(socket=False)
import threading
def handler(event, context): gevent.spawn(threading.current_thread).join()";
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period"]).await;
    let settings = "hedge = false\nhandler_timeout = '60s'\nclone_check.enabled = false\n[sql]";
    let directory = cluster.write_python_function("gevent", SOURCE, settings);
    fs::write(directory.join("requirements.txt"), "gevent==26.9.0").unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let client = cluster.get_client();
    (client.invoke_until_acknowledged("gevent", "first", "{}")).await;
    let response = client.invoke_until_acknowledged("gevent", "second", "{}");
    assert!(!response.await.is_cold_start(), "the worker was terminated");
}
