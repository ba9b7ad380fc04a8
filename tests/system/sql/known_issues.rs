//! Differences from a server that remain, because an invocation's connections share one backend.

use super::programs::*;
use super::*;

/// Runs `steps` after `setup_script`, and compares the last result with that of a server.
async fn assert_last_result(setup_script: &str, steps: Value, expected: &str, message: &str) {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    execute_script(
        &cluster,
        &format!("SET ROLE fn_sql_programs; {setup_script}"),
    )
    .await;
    let results = run_program(&cluster, steps).await;
    let last_result = results.as_array().unwrap().last().unwrap();
    assert_eq!(last_result, expected, "{message}");
}

#[tokio::test]
#[should_panic(expected = "a query has read another connection's uncommitted write")]
async fn known_issue_query_reads_an_open_block() {
    let steps = json!([
        ["a", "query", "BEGIN; UPDATE accounts SET balance = 0"],
        ["b", "query", "SELECT balance FROM accounts WHERE id = 1"],
    ]);
    assert_last_result(
        "",
        steps,
        "100",
        "a query has read another connection's uncommitted write",
    )
    .await;
}

#[tokio::test]
#[should_panic(expected = "a view has not skipped another connection's row lock")]
async fn known_issue_locking_clause_of_a_view_excludes_no_connection() {
    let script = "CREATE VIEW next_account AS SELECT id FROM accounts ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    let steps = json!([
        ["a", "query", "BEGIN; TABLE next_account"],
        ["b", "query", "TABLE next_account"]
    ]);
    assert_last_result(
        script,
        steps,
        "2",
        "a view has not skipped another connection's row lock",
    )
    .await;
}

#[tokio::test]
#[should_panic(expected = "a setting has passed to another connection")]
async fn known_issue_setting_with_a_computed_name_is_shared() {
    let steps = json!([
        [
            "a",
            "query",
            "SELECT set_config('app.' || 'tenant', 'x', false)"
        ],
        [
            "b",
            "query",
            "SELECT coalesce(current_setting('app.tenant', true), '')"
        ],
    ]);
    assert_last_result("", steps, "", "a setting has passed to another connection").await;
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
    assert_last_result("", steps, "2", "two blocks have one transaction ID").await;
}

#[tokio::test]
#[should_panic(expected = "a function's session value was lost at COMMIT")]
async fn known_issue_session_value_that_equals_the_local_one_is_lost() {
    let script = "CREATE FUNCTION keep_tenant() RETURNS text LANGUAGE sql \
        AS $$SELECT set_config('app.tenant', 'x', false)$$";
    let steps = json!([
        ["a", "query", "BEGIN; SET LOCAL app.tenant = 'x'"],
        ["a", "query", "SELECT keep_tenant()"],
        ["a", "query", "COMMIT"],
        [
            "a",
            "query",
            "SELECT coalesce(current_setting('app.tenant', true), '')"
        ],
    ]);
    assert_last_result(
        script,
        steps,
        "x",
        "a function's session value was lost at COMMIT",
    )
    .await;
}
