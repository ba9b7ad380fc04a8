//! A child that a handler forks never acts as the worker.

use crate::harness::Cluster;
use crate::native_generators::SETTINGS;

#[tokio::test]
async fn forked_child_that_returns_from_the_handler_does_not_answer() {
    const SOURCE: &str = "import os
def handler(event, context):
    if pid := os.fork():
        os.waitpid(pid, 0)
        return 'parent'
    return 'child'";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("fork", SOURCE, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("fork", "request", "{}");
    assert_eq!(response.await.parse_json(), "parent", "the child answered");
}

#[tokio::test]
async fn forked_child_that_returns_from_a_rust_handler_does_not_answer() {
    let cluster = Cluster::start_default().await;
    (cluster.deploy_directory("tests/functions/rust-sdk", &[])).await;
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("rust-sdk", "request", r#""ReturnInChild""#);
    assert_eq!(response.await.parse_json(), "parent", "the child answered");
}
