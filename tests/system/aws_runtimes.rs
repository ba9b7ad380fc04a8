//! Unmodified AWS runtimes: `lambda_runtime` on multi-threaded Tokio, and `awslambdaric`.

use std::collections::HashSet;

use serde_json::{Value, json};

use crate::harness::Cluster;
use crate::http_routes::send_until_answered;
use crate::sql::invoke_until_answered;

const RUST_FUNCTION: &str = "tests/functions/aws-rust";
const PYTHON_FUNCTION: &str = "tests/functions/aws-python";
const WORKER_COUNT: usize = 10;
const REQUESTS_PER_WORKER: usize = 2;

/// A worker's first response is warm if a hedge or a worker that became ready late took its own
/// request. The fault excludes the second, and the functions' manifests the first.
async fn start_cluster() -> Cluster {
    Cluster::start_with_faults(&["extend_ready_grace_period"]).await
}

/// Deploys the function, and checks the hooks and the container credentials of several workers.
async fn check_workers(
    cluster: &Cluster,
    directory: &str,
    options: &[&str],
    expected_events: Value,
) -> Vec<Value> {
    let limit_option = format!("--max-invocations-per-worker={REQUESTS_PER_WORKER}");
    cluster
        .deploy_directory(
            directory,
            &[&["--name=aws", &limit_option], options].concat(),
        )
        .await;
    let mut bodies = Vec::new();
    let (mut generations, mut first_tokens) = (HashSet::new(), HashSet::new());
    for index in 0..WORKER_COUNT * REQUESTS_PER_WORKER {
        let response = cluster
            .get_client()
            .invoke_until_acknowledged("aws", &index.to_string(), "{}")
            .await;
        let body = response.parse_json();
        assert_eq!(body["events"], expected_events);
        assert_eq!(
            body["access_key_id"],
            format!("ASIA{:016X}", response.get_generation())
        );
        let is_new_worker = generations.insert(response.get_generation());
        assert_eq!(response.is_cold_start(), is_new_worker, "request {index}");
        if is_new_worker {
            assert!(first_tokens.insert(body["token"].to_string()));
        }
        bodies.push(body);
    }
    let worker_count = generations.len();
    assert!(
        (WORKER_COUNT..bodies.len()).contains(&worker_count),
        "{worker_count}"
    );
    bodies
}

#[tokio::test]
async fn lambda_runtime_runs_its_snapstart_hooks() {
    let cluster = start_cluster().await;
    let expected_events = json!(["before_snapshot", "after_restore"]);
    check_workers(
        &cluster,
        RUST_FUNCTION,
        &["--env=RESEED=1"],
        expected_events,
    )
    .await;
}

#[tokio::test]
async fn client_that_never_calls_restore_next_is_resumed() {
    let cluster = start_cluster().await;
    check_workers(
        &cluster,
        RUST_FUNCTION,
        &["--env=SKIP_RESTORE_CALL=1"],
        json!([]),
    )
    .await;
}

#[tokio::test]
async fn awslambdaric_runs_its_snapstart_hooks_and_reports_errors() {
    let cluster = start_cluster().await;
    let expected_events = json!(["before_snapshot", "after_restore"]);
    for body in check_workers(&cluster, PYTHON_FUNCTION, &[], expected_events).await {
        assert_eq!(body["has_image_token"], false);
    }

    let response = cluster
        .get_client()
        .invoke_function("aws", "failure", json!({"fail": true}))
        .await;
    assert!(response.is_function_error(), "{response:?}");
    assert_eq!(response.parse_json()["errorType"], "ValueError");

    let output = cluster
        .try_deploy(PYTHON_FUNCTION, &["--env=FAIL_AFTER_RESTORE=1"])
        .await;
    output.assert_failure("the hook failed on purpose");
}

#[tokio::test]
async fn streamed_response_of_lambda_runtime_commits_only_without_an_error() {
    let cluster = start_cluster().await;
    (cluster.deploy_directory(RUST_FUNCTION, &["--env=STREAMING=1"])).await;
    let response = invoke_until_answered(&cluster, "aws-rust", json!({"fails": true})).await;
    assert!(response.is_function_error(), "{response:?}");
    let error_type = &response.parse_json()["errorType"];
    assert_eq!(error_type, "Function.ResponseStreamError");

    for _ in 0..2 {
        let request = (cluster.get_client()).build_request(reqwest::Method::POST, "/http/aws-rust");
        let response = send_until_answered(request.header("idempotency-key", "key")).await;
        assert_eq!((response.status, &*response.body), (200, "row"));
    }
}
