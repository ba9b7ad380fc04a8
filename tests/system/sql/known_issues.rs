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
#[should_panic(expected = "the program was not acknowledged")]
async fn known_issue_function_beside_an_open_block_on_other_rows_is_refused() {
    let steps = json!([
        ["b", "query", "UPDATE accounts SET balance = 7 WHERE id = 2"],
        [
            "a",
            "query",
            "BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1"
        ],
        ["b", "query", "SELECT get_balance(2)"],
    ]);
    assert_last_result(steps, "7", "the committed write was not read").await;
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
#[should_panic(expected = "the program was not acknowledged")]
async fn known_issue_unlisted_names_in_both_scopes_are_refused() {
    let steps = json!([
        ["a", "query", "SELECT set_session_context('tenant', 'x')"],
        ["a", "query", "SELECT set_local_context('actor', 'y')"],
        ["a", "query", "SHOW app.tenant"],
    ]);
    assert_last_result(steps, "x", "the session value is lost").await;
}

#[tokio::test]
#[should_panic(expected = "xmin is not the transaction's ID")]
async fn known_issue_xmin_of_a_new_row_is_that_of_a_savepoint() {
    let insert = "INSERT INTO items VALUES ('a') RETURNING xmin = pg_current_xact_id()::xid";
    let steps = json!([["a", "query", insert]]);
    assert_last_result(steps, "t", "xmin is not the transaction's ID").await;
}
