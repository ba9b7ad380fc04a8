//! A job that takes longer than a hedge's delay and than a client's usual timeouts.

use tokio::net::TcpListener;

use crate::client_commands::create_mock_command;
use crate::harness::{Cluster, run_command};

const SOURCE: &str = "import time
def handler(event, context):
    print(f'started <{context.request_id}>', flush=True)
    time.sleep(event.get('duration_s', 0))
    return {}";

/// Returns the notices of the deploy, and how often the job started in one attempt.
async fn run_job(setting: &str, duration_s: u32) -> (String, usize) {
    let cluster = Cluster::start_default().await;
    let settings = format!("handler_timeout = '80s'\nclone_check.enabled = false\n{setting}");
    let directory = cluster.write_python_function("settle", SOURCE, &settings);
    let notices = cluster.deploy_directory(directory, &[]).await.stderr;
    let payload = format!(r#"--payload={{"duration_s": {duration_s}}}"#);
    let arguments = [
        "invoke",
        "settle",
        &payload,
        "--request-id=job",
        "--retry-timeout=0s",
    ];
    cluster.run_client(&arguments).await.assert_success();
    let log = cluster.run_client(&["logs", "settle"]).await.stdout;
    (notices, log.matches("started <job>").count())
}

#[tokio::test]
async fn long_job_runs_once_and_invoke_waits_for_it() {
    let (notices, execution_count) = run_job("", 32).await;
    assert_eq!(execution_count, 1);
    assert!(notices.contains("hedge = true"), "{notices}");
}

#[tokio::test]
async fn long_job_is_hedged_if_its_manifest_says_so() {
    let (notices, execution_count) = run_job("hedge = true", 8).await;
    assert!(execution_count > 1, "the job was not hedged");
    assert!(!notices.contains("hedge = true"), "{notices}");
}

#[tokio::test]
async fn invoke_stops_waiting_for_a_gateway_that_answers_no_health_check() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let command = create_mock_command(&url, &["invoke", "settle", "--retry-timeout=0s"]);
    run_command(command)
        .await
        .assert_failure("the outcome is unknown");
}
