//! Statements that read a table which the open block of another connection has written.

use super::comparison::*;
use super::programs::*;
use super::*;

const OPEN_BLOCK: &str = "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1";

const FUNCTION_SQL: &str = "
    CREATE FUNCTION has_item() RETURNS boolean LANGUAGE plpgsql AS $$DECLARE found_name text; BEGIN
        SELECT name INTO STRICT found_name FROM items; RETURN true;
    EXCEPTION WHEN no_data_found THEN RETURN false; END$$;
    CREATE FUNCTION credited(cards) RETURNS integer LANGUAGE sql AS 'SELECT add_amount(2, 7)'";

async fn assert_programs_are_refused(programs: &[String]) {
    let cluster = start_plain_cluster().await;
    extend_schemas(&cluster, FUNCTION_SQL).await;
    for program in programs {
        assert!(
            !compare_program(&cluster, program).await,
            "the program was accepted:\n{program}"
        );
    }
}

#[tokio::test]
async fn query_reads_the_rows_before_an_open_block() {
    let cluster = start_plain_cluster().await;
    let programs = ["COMMIT", "ROLLBACK"].map(|end| {
        format!(
            "b INSERT INTO items VALUES ('b')
            {OPEN_BLOCK}
            b SELECT get_balance(1)
            b SELECT balance FROM accounts WHERE id = 1
            c BEGIN; SET LOCAL app.tenant = '1'
            c SELECT sum(other.balance) FROM accounts JOIN accounts AS other USING (id) WHERE id = current_setting('app.tenant')::int
            b SELECT 100 / get_balance(1)
            a DELETE FROM accounts WHERE id = 9; INSERT INTO accounts VALUES (9, 1)
            c SELECT balance FROM accounts WHERE id > 8 UNION VALUES (7) ORDER BY 1
            a {end}
            c SELECT get_balance(1); COMMIT"
        )
    });
    assert_programs_match(&cluster, programs).await;
}

#[tokio::test]
async fn cursor_on_another_table_does_not_wait() {
    let cluster = start_plain_cluster().await;
    let program = format!(
        "{OPEN_BLOCK}\nb BEGIN; DECLARE rows CURSOR FOR SELECT id FROM cards; FETCH rows; COMMIT\na COMMIT"
    );
    assert_programs_match(&cluster, [program]).await;
}

#[tokio::test]
async fn write_or_cursor_that_reads_an_open_block_is_refused() {
    assert_programs_are_refused(&[
        format!("{OPEN_BLOCK}\nb INSERT INTO audits (note) VALUES (get_balance(1))\na COMMIT"),
        format!("{OPEN_BLOCK}\nb INSERT INTO audits (note) VALUES (1 / get_balance(1))\na COMMIT"),
        format!("b BEGIN; DECLARE rows CURSOR FOR SELECT get_balance(1)\n{OPEN_BLOCK}\nb FETCH rows\na COMMIT"),
    ])
    .await;
}

#[tokio::test]
async fn query_that_needs_a_committed_block_too_is_refused() {
    let sum = "b SELECT (SELECT sum(balance) FROM accounts)\na COMMIT";
    let credit = "UPDATE accounts SET balance = 7 WHERE id = 2";
    assert_programs_are_refused(&[
        format!("b {credit}\n{OPEN_BLOCK}\n{sum}"),
        format!("{OPEN_BLOCK}\nb {credit}\n{sum}"),
        format!("b SELECT cards.credited FROM cards\n{OPEN_BLOCK}\n{sum}"),
        format!("b {credit}\na UPDATE accounts SET balance = 0 WHERE id = 1; BEGIN\n{sum}"),
        format!("b INSERT INTO items VALUES ('b')\n{OPEN_BLOCK}\nb SELECT has_item() AND get_balance(1) > 0\na COMMIT"),
    ])
    .await;
}

#[tokio::test]
async fn invocation_without_a_second_backend_is_aborted_for_a_retry() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let (check, termination) = (
        "NOT current_setting",
        "pg_terminate_backend(pg_backend_pid()) OR NOT current_setting",
    );
    mutate_routine(&cluster, "may_have_read_tables", check, termination).await;
    let steps = json!([
        ["a", "connect"],
        ["a", "query", &OPEN_BLOCK[2..]],
        ["b", "query", "SELECT get_balance(1)"]
    ]);
    let client = cluster.get_client();
    let response = client
        .invoke_function(PROGRAM_FUNCTION, "request", json!({"steps": steps}))
        .await;
    assert!(
        matches!(response.status, 503 | 504),
        "the request was answered: {response:?}"
    );
}
