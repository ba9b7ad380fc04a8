//! The Python SDK's hooks, context, ledger client and error reports.

use std::collections::HashSet;

use futures::{StreamExt, stream};
use serde_json::json;

use crate::harness::Cluster;

const FUNCTION_DIRECTORY: &str = "tests/functions/python-sdk";
const COUNT_ENTRIES: &str = "SELECT count(DISTINCT entry) FROM clonesafe.ledger_entries";

#[tokio::test]
async fn worker_runs_hooks_in_order_and_serves_requests() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
    let client = cluster.get_client();

    let payload = json!({"action": "stage", "count": 50});
    let response = client
        .invoke_until_acknowledged("python-sdk", "stage", payload)
        .await;
    let expected = json!({
        "events": ["import", "aws_before", "before_2", "before_1", "after_1", "after_2", "aws_after"],
        "identity": {
            "generation": response.get_generation(),
            "worker_id": response.get_header("clonesafe-worker-id"),
        },
        "request_id": "stage",
        "function_name": "python-sdk",
        "has_time_left": true,
        "has_image_credential": false,
        "decimal": 1.5,
    });
    assert_eq!(response.parse_json(), expected);
    assert_eq!(cluster.query_count(COUNT_ENTRIES).await, 50);

    let payload = json!({"action": "echo", "text": "é".to_owned() + &"x".repeat(5_900_000)});
    let response = client
        .invoke_until_acknowledged("python-sdk", "echo", &payload)
        .await;
    assert!(response.parse_json() == payload);
}

#[tokio::test]
async fn failure_is_reported_and_commits_nothing() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
    for (payload, expected_type) in [
        (
            r#"{"action": "stage", "count": 2, "error": "4111111111111111"}"#,
            "ValueError",
        ),
        (r#"{"action": "stage", "count": 1001}"#, "HostRefusedError"),
        (r#"{"action": "return_object"}"#, "TypeError"),
        ("{", "JSONDecodeError"),
    ] {
        let response = cluster
            .get_client()
            .invoke_function("python-sdk", "failure", payload)
            .await;
        assert!(response.is_function_error(), "{response:?}");
        assert_eq!(response.parse_json()["errorType"], expected_type);
    }
    assert_eq!(cluster.query_count(COUNT_ENTRIES).await, 0);
    assert!(!cluster.read_all_logs().contains("4111111111111111"));

    for phase in ["import", "before_1", "after_2"] {
        let option = format!("--env=FAILING_PHASE={phase}");
        let output = cluster.try_deploy(FUNCTION_DIRECTORY, &[&option]).await;
        output.assert_failure(&format!("RuntimeError: {phase} failed on purpose"));
    }
    for (phase, hook_name) in [("after_1", "record_event"), ("aws_after", "<lambda>")] {
        let option = format!("--env=HANGING_PHASE={phase}");
        let output = cluster.try_deploy(FUNCTION_DIRECTORY, &[&option]).await;
        output.assert_failure(&format!("running hook was {hook_name} (/var/task/app.py:"));
    }
}

/// A thread that is checkpointed while it is being handed the GIL would deadlock every clone.
#[tokio::test]
async fn image_with_threads_that_compete_for_the_gil_resumes_under_load() {
    let cluster = Cluster::start_default().await;
    let options = ["--env=THREAD_COUNT=24", "--max-invocations-per-worker=1"];
    let (image_count, resume_count) = (3, 20);
    let mut generations = HashSet::new();
    for image_index in 0..image_count {
        cluster.deploy_directory(FUNCTION_DIRECTORY, &options).await;
        let resume_worker = async |request_index| {
            let request_id = format!("{image_index}-{request_index}");
            let response = cluster
                .get_client()
                .invoke_until_acknowledged("python-sdk", &request_id, json!({"action": "describe"}))
                .await;
            let generation = response.get_generation();
            assert_eq!(response.parse_json()["identity"]["generation"], generation);
            generation
        };
        let resumes = stream::iter(0..resume_count).map(resume_worker);
        generations.extend(resumes.buffer_unordered(4).collect::<Vec<_>>().await);
    }
    assert_eq!(generations.len(), image_count * resume_count);
}
