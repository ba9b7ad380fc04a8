//! Differences from a server that remain, because an invocation's connections share one backend.

use super::programs::*;
use super::*;

/// Runs `steps`, and compares the last result with that of a server.
async fn assert_last_result(steps: Value, expected: &str, message: &str) {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let results = run_program(&cluster, steps).await;
    let last_result = results.as_array().unwrap().last().unwrap();
    assert_eq!(last_result, expected, "{message}");
}

#[tokio::test]
#[should_panic(expected = "a function has read the write of a block that commits later")]
async fn known_issue_function_reads_an_open_block_that_then_commits() {
    let steps = json!([
        ["a", "query", "BEGIN; UPDATE accounts SET balance = 0"],
        [
            "b",
            "query",
            "INSERT INTO audits (note) VALUES (get_balance(1))"
        ],
        ["a", "query", "COMMIT; SELECT note FROM audits"],
    ]);
    assert_last_result(
        steps,
        "100",
        "a function has read the write of a block that commits later",
    )
    .await;
}

#[tokio::test]
#[should_panic(expected = "two blocks have one transaction ID")]
async fn known_issue_blocks_share_a_transaction_id() {
    let insert = "INSERT INTO audits (note) VALUES (txid_current())";
    let steps = json!([
        ["a", "query", insert],
        ["a", "query", insert],
        ["a", "query", "SELECT count(DISTINCT note) FROM audits"]
    ]);
    assert_last_result(steps, "2", "two blocks have one transaction ID").await;
}

#[tokio::test]
#[should_panic(expected = "the program was not acknowledged")]
async fn known_issue_session_value_of_an_unknown_scope_is_refused() {
    let steps = json!([
        ["a", "query", "SELECT set_scoped_tenant('x', false)"],
        ["a", "query", "SHOW app.tenant"],
    ]);
    assert_last_result(steps, "x", "the session value is lost").await;
}

#[tokio::test]
#[should_panic(expected = "a nested statement trigger's local value has outlived its block")]
async fn known_issue_setting_of_a_nested_statement_trigger_outlives_its_block() {
    let trigger = "SET ROLE fn_sql_programs; CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        PERFORM set_config('app.tenant', 'x', true); RETURN NULL; END$$;
        CREATE TRIGGER mark BEFORE UPDATE ON items EXECUTE FUNCTION mark()";
    let steps = json!([
        [
            "a",
            "query",
            "DO $$BEGIN UPDATE items SET name = name; END$$"
        ],
        ["a", "query", "SHOW app.tenant"],
    ]);
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    execute_script(&cluster, trigger).await;
    let results = run_program(&cluster, steps).await;
    assert_eq!(
        results[1], "",
        "a nested statement trigger's local value has outlived its block"
    );
}
