//! Failures that a delay or another transaction has caused are retried, and give no function error.

use super::programs::*;
use super::*;

const OPEN_BLOCK: &str = "BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1";
const COUNTER_SQL: &str = "DROP SEQUENCE IF EXISTS public.executions;
    CREATE SEQUENCE public.executions; GRANT USAGE ON public.executions TO PUBLIC";

/// Returns a query that takes `delay_s` in the first execution only. The `handler_timeout` is 7 s.
fn format_first_delay(delay_s: f64) -> String {
    format!("SELECT pg_sleep(CASE nextval('public.executions') WHEN 1 THEN {delay_s} ELSE 0 END)")
}

#[tokio::test]
async fn refusal_after_a_wait_that_the_deadline_has_shortened_is_retried() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    for statement in ["SELECT get_balance(1)", "UPDATE accounts SET balance = 1"] {
        execute_script(&cluster, COUNTER_SQL).await;
        let steps = json!([
            ["a", "query", format_first_delay(5.5)],
            ["a", "query", OPEN_BLOCK],
            ["b", "query", statement],
        ]);
        assert_program_fails(&cluster, steps, IDLE_BLOCK_MESSAGE).await;
        let execution_count = cluster.query_count("SELECT last_value FROM public.executions");
        assert!(
            execution_count.await > 1,
            "the delayed execution gave a function error: {statement}"
        );
    }
}

#[tokio::test]
async fn block_with_a_slow_statement_is_not_idle() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let steps = json!([
        ["a", "query", OPEN_BLOCK],
        [
            "a",
            "send",
            ["query", "INSERT INTO items SELECT 'a' FROM pg_sleep(3)"]
        ],
        ["b", "send", ["query", insert_item("b")]],
        ["a", "read"],
        ["a", "query", "ROLLBACK"],
        ["b", "read"],
    ]);
    run_program(&cluster, steps).await;
    assert_eq!(take_program_items(&cluster).await, ["b"]);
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
            ["a", "query", insert_item(code)],
            ["a", "query", "INSERT INTO deposits VALUES (1)"],
        ]);
        run_program(&cluster, steps).await;
        let items = take_program_items(&cluster).await;
        assert_eq!(items, [code], "the request did not commit once");
    }
}
