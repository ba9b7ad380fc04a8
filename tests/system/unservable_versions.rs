//! `deploy` refuses a version that cannot resume, and one that repeats a value of the clock.

use crate::harness::Cluster;

#[tokio::test]
async fn version_that_cannot_resume_gets_no_traffic_without_the_clone_check() {
    const SOURCE: &str = "import os, clonesafe
clonesafe.register_after_restore(lambda: 1 / int(os.environ['DIVISOR']))
def handler(event, context): return os.environ['DIVISOR']";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("hook", SOURCE, "clone_check.enabled = false");
    cluster
        .deploy_directory(&directory, &["--env=DIVISOR=1"])
        .await;
    (cluster.try_deploy(&directory, &["--env=DIVISOR=0"]).await)
        .assert_failure("a restore hook failed")
        .assert_failure("ZeroDivisionError");
    let response = cluster
        .get_client()
        .invoke_until_acknowledged("hook", "request", "{}");
    assert_eq!(response.await.parse_json(), "1");
}

/// Initializations that run together wait for the same boundary, and so read the same time.
#[tokio::test]
async fn value_from_the_second_of_the_initialization_is_refused() {
    const SOURCE: &str = "import time
time.sleep(3 - time.time() % 3)
prefix = time.strftime('%Y%m%d%H%M%S')
def handler(event, context): return {'prefix': prefix}";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("time", SOURCE, "probes = [{payload = '{}'}]");
    (cluster.try_deploy(directory, &[]).await).assert_failure("response field /prefix repeats");
}
