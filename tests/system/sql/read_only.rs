//! Effects that a read-only transaction allows, and that would be lost with it.

use super::programs::*;
use super::*;

const ROUTINES_SQL: &str = "SET ROLE fn_sql_programs;
    CREATE FUNCTION announce(is_due boolean) RETURNS integer LANGUAGE plpgsql AS $$BEGIN
        RAISE DEBUG 'hidden'; RAISE NOTICE 'visible';
        IF is_due THEN PERFORM pg_notify('workers', ''); END IF;
        RETURN 1; END$$";

#[tokio::test]
async fn write_notification_or_session_lock_of_a_hook_fails() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    execute_script(&cluster, ROUTINES_SQL).await;
    let write = "BEGIN; SELECT set_config('transaction_read_only', NULL, true); INSERT INTO items VALUES ('a')";
    let [steps, expected] = split_pairs(&json!([
        [["a", "query", "SELECT announce(false)"], "1"],
        [["a", "query", "SELECT announce(true)"], "error 25006"],
        [
            ["a", "query", "SELECT lo_from_bytea(0, 'receipt')"],
            "error 25006"
        ],
        [["a", "query", "BEGIN; SELECT take_lock(5)"], "error 0A000"],
        [
            [
                "a",
                "query",
                "ROLLBACK; SELECT pg_try_advisory_xact_lock_shared(5)"
            ],
            "t"
        ],
        [
            [
                "b",
                "query",
                "SET client_min_messages = error; SELECT announce(true)"
            ],
            "error 25006"
        ],
        [["b", "query", write], "error 25006"],
        [["b", "close"], null],
    ]));
    deploy_with_steps(&cluster, "HOOK_STEPS", steps).await;
    assert_eq!(run_program(&cluster, json!([])).await, expected);

    let steps = json!([
        ["a", "send", ["query", "SELECT announce(false)"]],
        ["a", "read_bytes"]
    ]);
    deploy_with_steps(&cluster, "HOOK_STEPS", steps).await;
    let results = run_program(&cluster, json!([])).await;
    let bytes = hex::decode(results[1]["bytes"].as_str().unwrap()).unwrap();
    let text = String::from_utf8_lossy(&bytes);
    assert!(
        text.contains("visible") && !text.contains("hidden"),
        "wrong notices: {text:?}"
    );
}
