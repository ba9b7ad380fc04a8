//! A function's own transaction blocks, settings and errors inside the invocation's transaction.

use serde_json::{Value, json};

use super::programs::IDLE_BLOCK_MESSAGE;
use super::*;

const INSERTED: &str = "INSERT 0 1";
const OTHER_LOCK: &str = "SELECT pg_advisory_xact_lock(2)";
const ADVISORY_LOCK: &str = "SELECT pg_advisory_xact_lock_shared(1)";

/// Each step is paired with its expected result.
async fn assert_steps(cluster: &Cluster, pairs: Value, expected_items: &[&str]) {
    let [steps, expected] = split_pairs(&pairs);
    assert_eq!(run_steps(cluster, steps).await, expected, "{pairs}");
    assert_eq!(take_items(cluster).await, expected_items, "{pairs}");
}

async fn assert_transaction_fails(cluster: &Cluster, steps: Value, expected_message: &str) {
    let response = invoke_until_answered(cluster, FUNCTION_NAME, json!({"steps": steps})).await;
    let error = response.parse_json();
    assert_eq!(
        error["errorType"], "Function.SqlTransactionFailed",
        "{response:?}"
    );
    assert!(response.body.contains(expected_message), "{response:?}");
    assert_eq!(take_items(cluster).await, [""; 0]);
}

#[tokio::test]
async fn blocks_settings_and_errors_behave_as_on_a_server() {
    let cluster = start_cluster(Cluster::create_builder()).await;
    check_blocks(&cluster).await;
    check_overlapping_blocks(&cluster).await;
    check_settings(&cluster).await;
    check_refusals_and_limits(&cluster).await;
    check_invocation_boundaries(&cluster).await;
}

async fn check_blocks(cluster: &Cluster) {
    let pairs = json!([
        [insert_item("a"), INSERTED],
        [insert_item("a"), "error 23505"],
        [
            format!("{}; SELECT 1 / 0", insert_item("atomic")),
            "error 22012"
        ],
        ["BEGIN", "BEGIN"],
        [insert_item("undone"), INSERTED],
        ["ROLLBACK AND CHAIN", "ROLLBACK"],
        [insert_item("b"), INSERTED],
        ["SAVEPOINT first", "SAVEPOINT"],
        [insert_item("undone"), INSERTED],
        [insert_item("b"), "error 23505"],
        ["SELECT 1", "error 25P02"],
        ["ROLLBACK TO first", "ROLLBACK"],
        [insert_item("c"), INSERTED],
        ["RELEASE first", "RELEASE"],
        ["END", "COMMIT"],
        [
            format!("BEGIN; {}; RELEASE first", insert_item("undone")),
            "error 3B001"
        ],
        ["COMMIT", "ROLLBACK"],
        [
            format!("BEGIN READ ONLY; {}", insert_item("undone")),
            "error 25006"
        ],
        ["ROLLBACK; BEGIN READ ONLY; SELECT 1", 1],
        [["b", insert_item("d")], INSERTED],
        ["COMMIT", "COMMIT"],
        ["SELECT 1 +", "error 42601"],
        [
            format!("SELECT 1; SELECT length('{}')", ";".repeat(100_000)),
            100_000
        ],
    ]);
    assert_steps(cluster, pairs, &["a", "b", "c", "d"]).await;
}

/// No other request has these keys, because its losing hedge can still run and would deadlock with this one.
fn create_conflicting_rollback() -> Value {
    json!([
        "BEGIN",
        insert_item("first"),
        ["b", insert_item("second")],
        "ROLLBACK"
    ])
}

/// The fourth step counts the locks that the connection `b` has taken and still holds.
fn create_unlocking_rollback(first_statement: &str, lock: &str) -> Value {
    json!([
        format!("BEGIN; {first_statement}"),
        ["b", format!("BEGIN; {lock}")],
        "ROLLBACK",
        [
            "b",
            "SELECT count(*) FROM pg_locks WHERE mode = 'ShareLock' AND pid = pg_backend_pid()"
        ],
        ["b", "ROLLBACK"],
    ])
}

async fn check_overlapping_blocks(cluster: &Cluster) {
    assert_transaction_fails(cluster, create_conflicting_rollback(), IDLE_BLOCK_MESSAGE).await;
    let steps = create_unlocking_rollback(OTHER_LOCK, ADVISORY_LOCK);
    assert_transaction_fails(cluster, steps, IDLE_BLOCK_MESSAGE).await;
    for lock in [ADVISORY_LOCK, "LOCK items IN SHARE MODE"] {
        let results = run_steps(cluster, create_unlocking_rollback("SELECT 1", lock)).await;
        assert_eq!(results[3], 1, "a reader's rollback has released {lock}");
    }
}

async fn check_settings(cluster: &Cluster) {
    let pairs = json!([
        ["SET TIME ZONE 'Asia/Tokyo'", "SET"],
        [["b", "SHOW timezone"], "UTC"],
        ["SHOW timezone", "Asia/Tokyo"],
        [
            "BEGIN; SET LOCAL timezone = 'Europe/Rome'; SHOW timezone",
            "Europe/Rome"
        ],
        ["COMMIT; SHOW timezone", "Asia/Tokyo"],
        [
            "BEGIN; SET timezone = 'Europe/Rome'; ROLLBACK; SHOW timezone",
            "Asia/Tokyo"
        ],
        ["SET timezone = 'nowhere'", "error 22023"],
        ["RESET timezone; SHOW timezone", "UTC"],
        [
            "SET statement_timeout = 200; SELECT pg_sleep(60)",
            "error 57014"
        ],
        ["SELECT current_user", "fn_sql_python"],
    ]);
    assert_steps(cluster, pairs, &[]).await;
}

async fn check_refusals_and_limits(cluster: &Cluster) {
    let unsupported = [
        "LISTEN events",
        "SELECT pg_catalog.PG_ADVISORY_LOCK(1)",
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "PREPARE TRANSACTION 'name'",
        "PREPARE name AS SELECT 1",
        "COPY items FROM STDIN",
        "SET ROLE clonesafe",
    ];
    let mut pairs = Vec::from(unsupported.map(|text| json!([text, "error 0A000"])));
    let large_rows = "SELECT repeat('x', 1 << 20) FROM generate_series(1, 17)";
    pairs.extend([
        json!([
            "BEGIN; DECLARE name CURSOR WITH HOLD FOR SELECT 1",
            "error 0A000"
        ]),
        json!(["ROLLBACK", "ROLLBACK"]),
        json!(["SET CONSTRAINTS ALL IMMEDIATE", "error 2D000"]),
        json!([large_rows, "error 54000"]),
        json!([
            format!("{} RETURNING repeat('x', 17 << 20)", insert_item("undone")),
            "error 54000"
        ]),
        json!([insert_item("a"), INSERTED]),
    ]);
    assert_steps(cluster, pairs.into(), &["a"]).await;
}

async fn check_invocation_boundaries(cluster: &Cluster) {
    let entry_count = cluster.count_ledger_entries().await;
    let steps = json!([format!("BEGIN; {}; COMMIT", insert_item("a"))]);
    let payload = json!({"steps": steps, "raises": true});
    let response = invoke_until_answered(cluster, FUNCTION_NAME, payload).await;
    assert_eq!(response.parse_json()["errorType"], "ValueError");
    let steps = json!([
        insert_item("a"),
        "INSERT INTO deferred_items VALUES ('4111'), ('4111')"
    ]);
    let expected_message = "SQLSTATE 23505 in the constraint deferred_items_name_key\"";
    assert_transaction_fails(cluster, steps, expected_message).await;
    assert_eq!(cluster.count_ledger_entries().await, entry_count);
    run_steps(cluster, json!(["SELECT '4111111111111111 x'::integer"])).await;
    assert!(!cluster.read_all_logs().contains("4111111111111111"));

    // A hedge can move a request to another worker, which has other connections.
    wait_until("one worker serves three requests in a row", async || {
        let mut responses = Vec::new();
        for steps in [
            json!(["ROLLBACK; SET app.name = 'kept'; BEGIN; SELECT 1"]),
            json!([insert_item("a"), "COMMIT; BEGIN", insert_item("undone")]),
            json!(["COMMIT", "SHOW app.name"]),
        ] {
            responses
                .push(invoke_until_answered(cluster, FUNCTION_NAME, json!({"steps": steps})).await);
        }
        let items = take_items(cluster).await;
        let generation = responses[0].get_generation();
        if responses
            .iter()
            .any(|response| response.get_generation() != generation)
        {
            return false;
        }
        assert_eq!(responses[2].parse_json(), json!(["error 25P02", "kept"]));
        assert_eq!(items, ["a"]);
        true
    })
    .await;
}
