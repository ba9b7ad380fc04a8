//! The life cycle and the failure paths of the Rust SDK.

use std::collections::HashSet;

use serde_json::{Value, json};

use crate::harness::{CARD_NUMBER, Cluster, Response};

const DIRECTORY: &str = "tests/functions/rust-sdk";

async fn run_operation(cluster: &Cluster, request_id: &str, operation: Value) -> Response {
    let client = cluster.get_client();
    (client.invoke_until_acknowledged("rust-sdk", request_id, operation)).await
}

#[tokio::test]
async fn handles_from_the_image_and_forked_children_never_repeat_output() {
    let cluster = Cluster::start_default().await;
    (cluster.deploy_directory(DIRECTORY, &["--max-invocations-per-worker=1"])).await;

    let mut random_values = HashSet::new();
    for index in 0..20 {
        let request_id = format!("handles-{index}");
        let response = run_operation(&cluster, &request_id, json!("UseStoredHandles")).await;
        let body = response.parse_json();
        assert_eq!(body["has_new_credential"], true);
        assert_eq!(body["hook_generation"], response.get_generation());
        assert_eq!(body["request_id"], request_id);
        random_values.extend(body["random_values"].as_array().unwrap().clone());
    }
    assert_eq!(random_values.len(), 40);

    let samples = run_operation(&cluster, "fork", json!("Fork"))
        .await
        .parse_json();
    for (index, is_parent) in [false, false, true].into_iter().enumerate() {
        assert!(random_values.insert(samples[index]["random"].clone()));
        assert_eq!(samples[index]["has_id"], is_parent);
        assert_eq!(samples[index]["has_nonce"], is_parent);
    }
}

#[tokio::test]
async fn hooks_run_in_order_and_only_a_successful_handler_commits() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_directory(DIRECTORY, &[]).await;
    let client = cluster.get_client();

    let response = client
        .invoke_function("rust-sdk", "error", json!("StageAndFail"))
        .await;
    assert!(response.is_function_error(), "{response:?}");
    assert_eq!(response.parse_json()["errorMessage"], "failed on purpose");

    let operation = json!({"StageAndPanic": {"secret": CARD_NUMBER}});
    let response = client.invoke_function("rust-sdk", "panic", operation).await;
    assert!(response.is_function_error(), "{response:?}");
    assert!(
        response.body.contains("panicked at src/main.rs"),
        "{response:?}"
    );
    assert_eq!(cluster.count_ledger_entries().await, 0);

    // The worker that panicked, with its `half_done` event, is gone.
    let events = run_operation(&cluster, "events", json!("GetEvents")).await;
    let expected = json!([
        "init",
        "before_checkpoint_2",
        "before_checkpoint_1",
        "after_restore_1",
        "after_restore_2"
    ]);
    assert_eq!(events.parse_json(), expected);

    let operation = json!({"StageFromThreads": {"thread_count": 8}});
    run_operation(&cluster, "threads", operation).await;
    assert_eq!(cluster.count_ledger_entries().await, 8);
    assert!(!(response.body + &cluster.read_all_logs()).contains(CARD_NUMBER));
}

#[tokio::test]
async fn error_of_the_initializer_or_of_a_hook_fails_the_deployment() {
    let cluster = Cluster::start_default().await;
    for phase in ["init", "before_checkpoint_1", "after_restore_2"] {
        let options = ["--env", &format!("FAILING_PHASE={phase}")];
        let output = cluster.try_deploy(DIRECTORY, &options).await;
        output.assert_failure(&format!("{phase} failed on purpose"));
    }
    let output = (cluster.try_deploy(DIRECTORY, &["--env=HANGING_PHASE=after_restore_2"])).await;
    let mut lines = include_str!("../functions/rust-sdk/src/main.rs").lines();
    let index = lines.position(|line| line.ends_with(".after_restore(|state| {"));
    let location = format!("src/main.rs:{}:", index.unwrap() + 1);
    output.assert_failure(&format!(
        "the running hook was rust_sdk::main::{{{{closure}}}} ({location}"
    ));
}

#[tokio::test]
async fn calls_reach_the_host_under_lambda_runtime() {
    let cluster = Cluster::start_default().await;
    let options = ["--env=USE_SDK=1", "--env=RESEED=1"];
    (cluster.deploy_directory("tests/functions/aws-rust", &options)).await;
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("aws-rust", "sdk", "{}");
    assert_eq!(
        response.await.parse_json()["sdk"],
        json!([404, true, false])
    );
}

#[tokio::test]
async fn periodic_timer_ticks_once_in_a_30_day_old_image() {
    let builder = Cluster::create_builder().inject_faults(&["backdate_image_30_days"]);
    let cluster = builder.start_cluster().await;
    cluster.deploy_directory(DIRECTORY, &[]).await;
    let response = run_operation(&cluster, "ticks", json!("CountTicks")).await;
    assert_eq!(response.parse_json(), 1);
}
