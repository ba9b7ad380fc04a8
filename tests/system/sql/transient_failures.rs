//! Failures that a delay or another transaction has caused are retried, and give no function error.

use super::comparison::*;
use super::programs::*;
use super::*;

const OPEN_BLOCK: &str = "BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1";
const COUNTER_SQL: &str = "DROP SEQUENCE IF EXISTS public.executions;
    CREATE SEQUENCE public.executions; GRANT USAGE ON public.executions TO PUBLIC";

/// Returns a query that takes `delay_s` in the first execution only. The `handler_timeout` is 7 s.
fn format_first_delay(delay_s: f64) -> String {
    format!("SELECT pg_sleep(CASE nextval('public.executions') WHEN 1 THEN {delay_s} ELSE 0 END)")
}

/// Every execution of `steps` is refused, but the delayed one must not give the final answer.
async fn assert_delayed_refusal_is_retried(cluster: &Cluster, steps: Value, message: &str) {
    execute_script(cluster, COUNTER_SQL).await;
    let mut all_steps = vec![json!(["a", "connect"]), json!(["b", "connect"])];
    all_steps.extend_from_slice(steps.as_array().unwrap());
    assert_program_fails(cluster, all_steps.into(), message).await;
    let execution_count = cluster
        .query_count("SELECT last_value FROM public.executions")
        .await;
    assert!(
        execution_count > 1,
        "the delayed execution gave a function error: {steps}"
    );
}

#[tokio::test]
async fn late_query_beside_an_open_block_is_retried() {
    let cluster = start_plain_cluster().await;
    execute_script(&cluster, COUNTER_SQL).await;
    let steps = json!([
        ["a", "connect"],
        ["a", "query", format_first_delay(6.4)],
        ["a", "query", OPEN_BLOCK],
        ["b", "query", "SELECT get_balance(1)"],
        ["a", "query", "COMMIT"],
    ]);
    let results = run_program(&cluster, steps).await;
    assert_eq!(results[3], "100", "the query did not read the old balance");
}

#[tokio::test]
async fn refusal_after_a_wait_that_the_deadline_has_shortened_is_retried() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let posting = "BEGIN; INSERT INTO postings DEFAULT VALUES";
    for (block, statement, message) in [
        (
            OPEN_BLOCK,
            "UPDATE accounts SET balance = 1 WHERE id = 1",
            "end that block first",
        ),
        (
            "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE",
            "BEGIN; DECLARE rows CURSOR FOR TABLE accounts FOR UPDATE; FETCH 2 FROM rows",
            "a cursor that locks",
        ),
        (
            posting,
            &format!("{posting}; COMMIT; TABLE audits"),
            "deferred trigger that writes",
        ),
    ] {
        let steps = json!([
            ["a", "query", format_first_delay(5.5)],
            ["a", "query", block],
            ["b", "query", statement],
        ]);
        assert_delayed_refusal_is_retried(&cluster, steps, message).await;
    }
}

#[tokio::test]
async fn overlap_that_a_slow_statement_has_caused_is_retried() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let slow_insert = format!(
        "INSERT INTO items SELECT 'a' FROM ({}) AS delay",
        format_first_delay(5.0)
    );
    let steps = json!([
        ["a", "query", OPEN_BLOCK],
        ["a", "send", ["query", slow_insert]],
        ["a", "sleep", 0.5],
        ["b", "query", insert_item("b")],
        ["a", "read"],
        ["a", "query", "ROLLBACK"],
    ]);
    assert_delayed_refusal_is_retried(&cluster, steps, "do not overlap").await;
}

#[tokio::test]
async fn transient_error_in_a_deferred_trigger_is_retried() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    for code in ["40P01", "55P03", "XX000"] {
        let script = format!(
            "{COUNTER_SQL}; SET ROLE fn_sql_programs;
            CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
                IF nextval('public.executions') = 1 THEN RAISE SQLSTATE '{code}'; END IF;
                RETURN NULL; END$$"
        );
        execute_script(&cluster, &script).await;
        let steps = json!([
            ["a", "query", "INSERT INTO deposits VALUES (1)"],
            ["a", "query", insert_item(code)],
        ]);
        run_program(&cluster, steps).await;
        let items = take_program_items(&cluster).await;
        assert_eq!(items, [code], "the request did not commit once");
    }
}
