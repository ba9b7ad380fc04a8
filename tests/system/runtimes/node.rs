//! The Node runtime's hooks, handlers, connections and error reports.

use serde_json::json;

use super::try_deploy_files;
use crate::harness::{CARD_NUMBER, Cluster, wait_for_value};
use crate::http_routes::send_until_answered;

const NAME: &str = "node-sdk";
const FUNCTION_DIRECTORY: &str = "tests/functions/node-sdk";

#[tokio::test]
async fn worker_runs_hooks_in_order_and_commits_only_successes() {
    let cluster = Cluster::start_with_faults(&["backdate_image_30_days"]).await;
    let output = cluster.set_secret(NAME, "api-key", "key-1").await;
    output.assert_success();
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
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
    assert_eq!(cluster.count_ledger_entries().await, 50);
    assert!(!cluster.read_all_logs().contains(CARD_NUMBER));

    let output = cluster.try_deploy(FUNCTION_DIRECTORY, &["--env=FAILING_PHASE=before_1"]);
    output.await.assert_failure("before_1 failed on purpose");
}

#[tokio::test]
async fn result_of_a_callback_waits_for_an_empty_event_loop() {
    let cluster = Cluster::start_default().await;
    let source = "exports.handler = (event, context, callback) => {
        const events = [];
        setTimeout(() => events.push(new Date(0).getHours()), 10);
        callback(null, events);
    };";
    let settings = "runtime = 'node'\nhandler = 'index.handler'\nenv.TZ = 'Asia/Tokyo'";
    (try_deploy_files(&cluster, settings, &[("index.cjs", source)]).await).assert_success();
    let response = cluster
        .get_client()
        .invoke_until_acknowledged("inline", "request", "{}");
    assert_eq!(response.await.parse_json(), json!([9]));
}

#[tokio::test]
async fn value_that_parsing_has_changed_does_not_commit() {
    let cluster = Cluster::start_default().await;
    let source = "exports.handler = async (event, context) => {
        require('clonesafe').stageEntries(context, [event.entry ?? 0, -event.negated || 0]);
        if (event.previous) return { id: `${BigInt(event.previous) + 1n}` };
        if (event.converted) return [Number(event.converted)];
        return event.body ? JSON.stringify(JSON.parse(event.body)) : event.result;
    };";
    let settings = "runtime = 'node'\nhandler = 'index.handler'";
    (try_deploy_files(&cluster, settings, &[("index.cjs", source)]).await).assert_success();
    let cases: [(&[u8], bool); 10] = [
        (b"{\"entry\": \"M\xfcller\"}", false),
        (br#"{"entry": 4111111111111111113}"#, false),
        (br#"{"negated": 9007199254740993}"#, false),
        (br#"{"result": 4111111111111111113}"#, false),
        (br#"{"body": "[4111111111111111113]"}"#, false),
        (
            br#"{"entry": "4111111111111111113", "result": 9007199254740991}"#,
            true,
        ),
        (br#"{"unused": 4111111111111111113}"#, true),
        (br#"{"body": "{\"id\":\n -4111111111111111113\n}"}"#, false),
        (br#"{"converted": "4111111111111111113"}"#, false),
        (br#"{"previous": "20270110000000003"}"#, true),
    ];
    for (index, (payload, is_committed)) in cases.into_iter().enumerate() {
        let path = "/2015-03-31/functions/inline/invocations";
        let request = (cluster.get_client()).build_request(reqwest::Method::POST, path);
        let response =
            send_until_answered(request.header("idempotency-key", index).body(payload)).await;
        assert_eq!(
            response.is_acknowledged(),
            is_committed,
            "{index}: {response:?}"
        );
    }
    assert_eq!(cluster.count_ledger_entries().await, 6);
}

#[tokio::test]
#[should_panic(expected = "the rounded integer was committed")]
async fn known_issue_integer_that_parsing_has_rounded_does_not_commit_through_sql() {
    let cluster = Cluster::start_default().await;
    let source = "const pool = new (require('pg').Pool)();
    exports.handler = async (event) => {
        if (event.id) await pool.query('INSERT INTO items VALUES ($1)', [event.id]);
        return 'done';
    };";
    let settings = "runtime = 'node'\nhandler = 'index.handler'\nclone_check.enabled = false\n\
        sql.migrations = 'migrations'";
    let files = [
        ("index.js", source),
        ("package.json", r#"{"dependencies": {"pg": "8.23.1"}}"#),
        ("migrations/1_items.sql", "CREATE TABLE items (id bigint)"),
    ];
    (try_deploy_files(&cluster, settings, &files).await).assert_success();
    let payload = json!({"id": 4_111_111_111_111_111_113_u64});
    crate::sql::invoke_until_answered(&cluster, "inline", payload).await;
    let query = "SELECT count(*) FROM fn_inline.items WHERE id <> 4111111111111111113";
    assert_eq!(
        cluster.query_count(query).await,
        0,
        "the rounded integer was committed"
    );
}
