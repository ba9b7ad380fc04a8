//! The Node runtime's hooks, handlers, connections and error reports.

use serde_json::json;

use crate::harness::{CARD_NUMBER, Cluster, wait_for_value, wait_until};
use crate::tokenize::{
    assert_invalid_input_is_refused, assert_receipts_and_entries_follow_the_contract,
};

const NAME: &str = "node-sdk";
const FUNCTION_DIRECTORY: &str = "tests/functions/node-sdk";
const COUNT_ENTRIES: &str = "SELECT count(*) FROM clonesafe.ledger_entries";

/// A secret selects what the hook does. The handler calls back before its last timer.
const HOOK_SOURCE: &str = r#"
const clonesafe = require("clonesafe");
const events = [];
clonesafe.registerAfterRestore(async function checkMode() {
  const mode = (await clonesafe.getSecret("mode")).exposeSecret();
  if (mode === "fail") throw new Error("failed on purpose");
  await new Promise((resolve) => setTimeout(resolve, mode === "hang" ? 600_000 : 100));
  events.push("hook");
});
exports.handler = (event, context, callback) => {
  setTimeout(() => events.push("timer"), 10);
  callback(null, events);
};"#;

#[tokio::test]
async fn worker_runs_hooks_in_order_and_commits_only_successes() {
    let cluster = Cluster::start_default().await;
    deploy_sdk_function(&cluster).await;
    let client = cluster.get_client();

    let payload = json!({"action": "describe"});
    let response = client
        .invoke_until_acknowledged(NAME, "describe", payload)
        .await;
    let expected = json!({
        "events": ["before_2", "before_1", "after_1", "after_2"],
        "identity": [response.get_generation().to_string(), response.get_header("clonesafe-worker-id")],
        "request_id": "describe",
        "function_name": NAME,
        "has_time_left": true,
        "has_image_credential": false,
        "has_own_pid": true,
        "secret": "key-1",
        "interfaces": ["lo"],
        "socket_error": "ECONNRESET",
        "fetch_status": 204,
    });
    assert_eq!(response.parse_json(), expected);

    for (payload, expected_type) in [
        (
            json!({"action": "write", "name": "a", "count": 2, "error": CARD_NUMBER}),
            "RangeError",
        ),
        (
            json!({"action": "write", "name": "b", "count": 1001}),
            "HostRefusedError",
        ),
        (json!({"action": "callBackWithError"}), "URIError"),
        (
            json!({"action": "throwInTimer", "error": CARD_NUMBER}),
            "EvalError",
        ),
    ] {
        let invoke = async || {
            let response = client.invoke_function(NAME, expected_type, &payload).await;
            (response.status == 200).then_some(response)
        };
        let response = wait_for_value("a function error", invoke).await;
        assert!(response.is_function_error(), "{response:?}");
        assert_eq!(response.parse_json()["errorType"], expected_type);
    }
    let echo = json!({"action": "echo", "text": "é".to_owned() + &"x".repeat(5_900_000)});
    for (payload, expected) in [
        (
            json!({"action": "write", "name": "c", "count": 50}),
            json!([{"name": "c"}]),
        ),
        (json!({"action": "callBack"}), json!("result")),
        (echo.clone(), echo),
    ] {
        let action = payload["action"].as_str().unwrap();
        let response = client
            .invoke_until_acknowledged(NAME, action, &payload)
            .await;
        assert!(response.parse_json() == expected, "{response:?}");
    }
    assert_eq!(cluster.query_count(COUNT_ENTRIES).await, 50);
    assert!(!cluster.read_all_logs().contains(CARD_NUMBER));

    let output = cluster.try_deploy(FUNCTION_DIRECTORY, &["--env=FAILING_PHASE=before_1"]);
    output.await.assert_failure("before_1 failed on purpose");
}

async fn deploy_sdk_function(cluster: &Cluster) {
    let output = cluster.set_secret(NAME, "api-key", "key-1").await;
    output.assert_success();
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
}

async fn set_hook_mode(cluster: &Cluster, mode: &str) {
    let output = cluster.set_secret("hooks", "mode", mode).await;
    output.assert_success();
}

async fn deploy_hook_function(cluster: &Cluster, hook_timeout: &str) {
    let directory = cluster.create_directory("hooks");
    let manifest = format!("name = 'hooks'\nruntime = 'node'\nhandler = 'index.handler'\nsecrets = ['mode']
        max_invocations_per_worker = 1\nhook_timeout = '{hook_timeout}'\nhedge = false\nclone_check.enabled = false");
    std::fs::write(directory.join("function.toml"), manifest).unwrap();
    std::fs::write(directory.join("index.cjs"), HOOK_SOURCE).unwrap();
    set_hook_mode(cluster, "pass").await;
    cluster.deploy_directory(&directory, &[]).await;
}

#[tokio::test]
async fn overrunning_hook_and_stale_socket_pass_without_their_protections() {
    let cluster = Cluster::start_with_faults(&["skip_hook_gate", "skip_connection_reset"]).await;
    deploy_hook_function(&cluster, "50ms").await;
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("hooks", "overrun", "{}");
    assert_eq!(response.await.parse_json(), json!(["hook", "timer"]));

    deploy_sdk_function(&cluster).await;
    let payload = json!({"action": "getSocketError"});
    let response = client.invoke_until_acknowledged(NAME, "socket", payload);
    assert_eq!(response.await.parse_json(), json!(null));
}

#[tokio::test]
async fn request_waits_for_an_asynchronous_hook_and_is_refused_if_it_fails() {
    let cluster = Cluster::start_default().await;
    deploy_hook_function(&cluster, "5s").await;
    let client = cluster.get_client();
    let response = client
        .invoke_until_acknowledged("hooks", "pass", "{}")
        .await;
    assert_eq!(response.parse_json(), json!(["hook", "timer"]));

    for (mode, expected_text) in [
        ("fail", "failed on purpose"),
        ("hang", "checkMode (/var/task/index.cjs:4:"),
    ] {
        set_hook_mode(&cluster, mode).await;
        // Hosts keep the previous version of the secret for a moment.
        let is_refused = async || {
            let request_id = fastrand::u64(..).to_string();
            let response = client.invoke_function("hooks", &request_id, "{}").await;
            assert!(
                response.status != 200 || response.parse_json()[0] == "hook",
                "{response:?}"
            );
            response.status != 200 && cluster.read_all_logs().contains(expected_text)
        };
        wait_until("a request is refused", is_refused).await;
    }

    deploy_hook_function(&cluster, "50ms").await;
    let response = client.invoke_function("hooks", "overrun", "{}").await;
    assert!([429, 503, 504].contains(&response.status), "{response:?}");
}

#[tokio::test]
async fn node_example_follows_the_contract() {
    let cluster = Cluster::start_default().await;
    let options = [
        "--name=tokenize",
        "--env=MODEL_MIB=8",
        "--max-invocations-per-worker=1",
    ];
    cluster
        .deploy_directory("examples/tokenize-node", &options)
        .await;
    assert_invalid_input_is_refused(&cluster).await;
    assert_receipts_and_entries_follow_the_contract(&cluster).await;
    cluster.run_client(&["audit"]).await.assert_success();
}
