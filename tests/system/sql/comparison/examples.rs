//! Programs at the boundary of each rule.

use super::*;

const ACCEPTED_PROGRAMS: &[&str] = &[
    // A block that has only read yields the session.
    "a BEGIN; SELECT get_balance(1), lower('A')
     b SELECT add_amount(1, 1)
     a SELECT get_balance(1); COMMIT",
    "a BEGIN; SELECT get_fee()
     b INSERT INTO items VALUES ('b')
     a ROLLBACK",
    "a BEGIN READ ONLY; SELECT 1
     b INSERT INTO items VALUES ('b')
     a INSERT INTO items VALUES ('a')
     b TABLE items
     a SELECT 1",
    "a SET app.tenant = 'x'
     a BEGIN; SET app.tenant = 'y'; SELECT get_balance(1)
     b INSERT INTO items VALUES ('b')
     a SHOW app.tenant; ROLLBACK; SHOW app.tenant",
    "a SELECT set_config('app.tenant', 'x', false)
     a BEGIN; SET LOCAL lock_timeout = '5s'; SELECT 1; COMMIT
     b BEGIN; SELECT set_config('app.tenant', 'y', false)
     a SHOW app.tenant
     b SHOW app.tenant; ROLLBACK
     a SHOW app.tenant
     a RESET app.tenant; SHOW app.tenant
     a SELECT pg_catalog.set_config('app.tenant', coalesce('z', ''), false)
     b SHOW app.tenant
     a SHOW app.tenant",
    "a SET datestyle = dmy; SET datestyle = iso; SET local.region = 'eu'
     b SELECT 1
     a SELECT '01/02/2026'::date; SHOW local.region",
    "a SET idle_in_transaction_session_timeout = 1
     a INSERT INTO items VALUES ('a')
     a SELECT pg_sleep(0.1)
     b SELECT 1",
    "a SET app.tenant = 'x'
     a BEGIN; DO $$BEGIN SET LOCAL app.tenant = 'y'; END$$; SHOW app.tenant; COMMIT
     a SHOW app.tenant
     a BEGIN; SELECT set_config('app.'::text || 'tenant', 'y', true); COMMIT
     a SHOW app.tenant",
    "a BEGIN; INSERT INTO items VALUES ('a'); COMMIT; SELEC
     a BEGIN; INSERT INTO items VALUES ('b'); COMMIT; SELECT 1",
    "a BEGIN; INSERT INTO items VALUES ('a')
     a SAVEPOINT s; SELEC
     a ROLLBACK TO s
     a COMMIT",
    "a BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK TO s; INSERT INTO items VALUES ('a')
     a BEGIN READ ONLY; INSERT INTO items VALUES ('b')
     a COMMIT",
    "a BEGIN; SET app.tenant = 'x'; SET LOCAL app.tenant TO DEFAULT; RESET ALL; COMMIT
     a SELECT get_tenant()",
    "a INSERT INTO audits DEFAULT VALUES
     a SELECT currval('audits_id_seq')
     b SELECT lastval()",
    // A block's end closes its cursors.
    "a BEGIN; DECLARE rows CURSOR FOR TABLE accounts; SELECT open_cursor('other'); COMMIT
     a FETCH other
     a BEGIN; DECLARE rows CURSOR FOR SELECT 1; CLOSE ALL; DECLARE rows CURSOR FOR SELECT 2
     a ROLLBACK; FETCH rows",
    // The last block can do anything, and a block that is rolled back leaves nothing.
    "a BEGIN; SELECT stage_amount(1); INSERT INTO deposits VALUES (1); ROLLBACK
     b CREATE TEMP TABLE batch (); DROP TABLE batch
     b SELECT take_lock(1), release_lock(1)
     a BEGIN; SET LOCAL app.tenant = 'x'; SELECT stage_amount(2)
     a INSERT INTO postings (amount, tenant) VALUES (1, 'x'), (-1, 'x'); COMMIT",
    "a INSERT INTO items VALUES ('a'), ('b')
     a DECLARE rows CURSOR WITH HOLD FOR SELECT name, get_balance(1) FROM items ORDER BY 1
     b DELETE FROM items; SELECT add_amount(1, 1)
     a BEGIN; FETCH rows; ROLLBACK
     a FETCH ALL rows; CLOSE rows",
    // Pools send these after a block.
    "a INSERT INTO deposits VALUES (1)
     a SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;
     a ROLLBACK
     a DEALLOCATE ALL
     a DISCARD ALL
     a ;
     b BEGIN; COMMIT",
    "a BEGIN; INSERT INTO order_lines VALUES (1); INSERT INTO orders VALUES (1); COMMIT
     b BEGIN; INSERT INTO order_lines VALUES (2); INSERT INTO orders VALUES (2)
     b SET CONSTRAINTS ALL DEFERRED; COMMIT
     a BEGIN; INSERT INTO seats VALUES (1)",
];

#[tokio::test]
async fn programs_within_the_contract_have_the_results_of_a_server() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, "").await;
    // The routines of another function's schema have no effect on this one.
    let script = "CREATE SCHEMA other; CREATE FUNCTION other.get_balance() RETURNS text
        LANGUAGE sql AS $$ SELECT set_config('app.tenant', '', false) $$";
    execute_script(&cluster, script).await;
    comparison.assert_programs_match(ACCEPTED_PROGRAMS).await;
}

#[tokio::test]
async fn statement_beside_an_idle_block_that_cannot_yield_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, "").await;
    let update = "UPDATE accounts SET balance = 0 WHERE id = 1";
    let programs = [
        (update, "SELECT get_balance(1)"),
        (update, "SELECT balance FROM accounts WHERE id = 2"),
        (update, "DELETE FROM servers WHERE id = 1"),
        ("INSERT INTO items VALUES ('a')", "TABLE items"),
        ("SELECT 1 ### 1", "NOTIFY events"),
        ("SELECT count(*) FROM locked_accounts", "SELECT 1"),
        ("LOCK items IN SHARE MODE", "SELECT 1"),
        (
            "SELECT pg_advisory_xact_lock(5)",
            "SELECT pg_try_advisory_xact_lock(5)",
        ),
        ("DECLARE rows CURSOR FOR SELECT 1", "FETCH rows"),
        ("SELECT open_cursor('rows')", "FETCH rows"),
        ("SAVEPOINT s; SELECT 1", update),
        ("SELECT stage_amount(1)", "SELECT stage_amount(2)"),
    ]
    .map(|(first, second)| format!("a BEGIN; {first}\nb {second}\na COMMIT"));
    comparison
        .assert_programs_fail(&programs, Refusal::IdleBlock)
        .await;
}

#[tokio::test]
async fn block_after_one_that_must_be_the_last_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, DYNAMIC_ROUTINES_SQL).await;
    for (block, refusal) in [
        (
            "CREATE TABLE pg_temp.batch () ON COMMIT DELETE ROWS",
            Refusal::TemporaryObject,
        ),
        (
            "CREATE TEMP TABLE items (name text)",
            Refusal::TemporaryObject,
        ),
        ("CREATE TEMP SEQUENCE line_number", Refusal::TemporaryObject),
        (
            "CREATE TEMP VIEW batch AS SELECT 1",
            Refusal::TemporaryObject,
        ),
        (
            "CREATE FUNCTION pg_temp.get_one() RETURNS integer RETURN 1",
            Refusal::TemporaryObject,
        ),
        (
            "INSERT INTO order_lines VALUES (1); SET TRANSACTION READ ONLY",
            Refusal::LateReadOnly,
        ),
        ("SELECT stage_amount(1)", Refusal::TemporaryObject),
        ("SELECT take_lock(-5)", Refusal::SessionLock),
        (
            "SELECT pg_advisory_xact_lock(5), take_lock(5)",
            Refusal::SessionLock,
        ),
        (
            "DO $$BEGIN PERFORM pg_advisory_lock_shared(1); END$$",
            Refusal::SessionLock,
        ),
        ("BEGIN; SELECT take_lock(5); ROLLBACK", Refusal::SessionLock),
        (
            "SELECT run_text('DECLARE rows CURSOR WITH HOLD FOR SELECT 1')",
            Refusal::HoldableCursor,
        ),
        (
            "INSERT INTO deposits VALUES (1)",
            Refusal::DeferrableTrigger,
        ),
        (
            "SELECT run_text('INSERT INTO postings (amount) VALUES (0)')",
            Refusal::DeferrableTrigger,
        ),
        (
            "DO $$BEGIN SET app.tenant = 'x'; END$$",
            Refusal::SessionSetting,
        ),
    ] {
        let programs = ["a TABLE items", "b INSERT INTO items VALUES ('b')"]
            .map(|line| format!("a INSERT INTO items VALUES ('a')\na {block}\n{line}"));
        comparison.assert_programs_fail(&programs, refusal).await;
    }
}

#[tokio::test]
async fn session_setting_that_is_no_plain_call_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let programs = [
        "SELECT set_config('app.' || 'tenant', 'x', false)",
        "SELECT set_config('app.tenant', 'x', 1 = 2)",
        "SELECT set_config('app.tenant', name, false) FROM items",
        "INSERT INTO items VALUES (pg_catalog.\"set_config\" ('app.tenant', 'x', false))",
    ]
    .map(|query| format!("a INSERT INTO items VALUES ('a')\na {query}\na SHOW app.tenant"));
    let mut comparison = Comparison::new(&cluster, "").await;
    comparison
        .assert_programs_fail(&programs, Refusal::ComputedSetting)
        .await;
}

#[tokio::test]
async fn committed_blocks_share_the_time_and_the_id_of_one_transaction() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let insert = "INSERT INTO audits (note) VALUES (concat(txid_current(), now()))";
    let count = "SELECT count(DISTINCT note) || '/' || count(*) FROM audits";
    let steps = json!([
        ["a", "query", insert],
        ["b", "query", insert],
        ["a", "query", count]
    ]);
    assert_eq!(run_program(&cluster, steps).await[2], "1/2");
}

/// PostgreSQL records nothing when a transaction locks a row for the second time.
#[tokio::test]
async fn block_that_locks_a_row_of_an_earlier_block_does_not_yield() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, STABLE_ROUTINES_SQL).await;
    for (script, lock) in [
        ("", "SELECT balance FROM accounts FOR UPDATE"),
        (
            "",
            "WITH added AS (INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET id = 1 WHERE false) SELECT 1",
        ),
        (
            "CREATE VIEW added AS TABLE accounts FOR UPDATE",
            "SELECT count(*) FROM added",
        ),
        (
            "DROP VIEW added; CREATE FUNCTION added() RETURNS void LANGUAGE sql AS 'TABLE accounts FOR UPDATE'",
            "SELECT added()",
        ),
    ] {
        comparison.extend_schemas(script).await;
        let program =
            format!("a {lock}\na BEGIN; {lock}\nb SELECT id FROM accounts FOR UPDATE SKIP LOCKED");
        comparison
            .assert_programs_fail(&[program], Refusal::IdleBlock)
            .await;
    }
}

/// Each definition is the only reason in its schema why the block cannot yield.
#[tokio::test]
async fn block_whose_query_may_have_left_a_setting_or_a_notification_does_not_yield() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, "").await;
    let call = "SELECT added('SET LOCAL app.tenant = 1')";
    for (kind, definition, query) in [
        (
            "VIEW",
            "AS SELECT set_config('app.tenant', '1', true)",
            "TABLE added",
        ),
        (
            "FUNCTION",
            "(text) RETURNS text RETURN set_config('app.tenant', '1', true)",
            call,
        ),
        (
            "FUNCTION",
            "(text) RETURNS void LANGUAGE sql AS 'NOTIFY events'",
            call,
        ),
        (
            "FUNCTION",
            "(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END'",
            call,
        ),
    ] {
        comparison
            .assert_programs_match(&["a BEGIN; SELECT 1\nb SELECT 1"])
            .await;
        comparison
            .extend_schemas(&format!("CREATE {kind} added {definition}"))
            .await;
        let programs = [format!(
            "a BEGIN; {query} -- {definition}\nb SELECT 1\na SELECT get_tenant()"
        )];
        comparison
            .assert_programs_fail(&programs, Refusal::IdleBlock)
            .await;
        comparison
            .extend_schemas(&format!("DROP {kind} added"))
            .await;
    }
}

/// The runner's statements between the blocks and in the commit run with these settings too.
#[tokio::test]
async fn unusual_settings_affect_only_the_statements_of_their_connection() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let programs = [
        "array_nulls = off",
        "backslash_quote = off",
        "bytea_output = escape",
        "client_encoding = sjis",
        "client_min_messages = debug5",
        "datestyle = german",
        "enable_indexscan = off",
        "exit_on_error = on",
        "extra_float_digits = -15",
        "intervalstyle = sql_standard",
        "plpgsql.extra_errors = 'all'",
        "quote_all_identifiers = on",
        "row_security = off",
        "standard_conforming_strings = off",
        "statement_timeout = '1d'",
        "timezone = 'Pacific/Kiritimati'",
        "transform_null_equals = on",
    ]
    .map(|setting| {
        format!(
            "a SET {setting}; INSERT INTO claims VALUES ('a')
            a BEGIN; SELECT 1
            b SELECT 0.25::float8, date '2027-01-02', interval '1 day', 'a'::bytea, 1 = NULL
            a INSERT INTO postings (amount) VALUES (0); COMMIT"
        )
    });
    let mut comparison = Comparison::new(&cluster, STABLE_ROUTINES_SQL).await;
    comparison.assert_programs_match(&programs).await;
    cluster.run_client(&["audit"]).await.assert_success();
}

#[tokio::test]
async fn later_block_with_a_constraint_whose_mode_cannot_be_restored_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, DYNAMIC_ROUTINES_SQL).await;
    let creation =
        "CREATE TEMP TABLE batch (id integer UNIQUE DEFERRABLE); INSERT INTO batch VALUES (1), (1)";
    let programs = [
        format!("{creation}; ROLLBACK"),
        format!("{creation}; DELETE FROM batch; COMMIT"),
        format!("SELECT run_text('{creation}'); ROLLBACK"),
        format!("SELECT run_text('{creation}'); DELETE FROM batch; COMMIT"),
        "CREATE TABLE added (id integer CONSTRAINT deferrable_order REFERENCES orders DEFERRABLE); COMMIT; SELECT 1".to_owned(),
    ]
    .map(|block| format!("a INSERT INTO claims VALUES ('a')\na BEGIN; {block}"));
    comparison
        .assert_programs_fail(&programs, Refusal::UnnamedConstraint)
        .await;
}

#[tokio::test]
async fn setting_with_an_unusual_name_or_value_lasts_as_on_a_server() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let programs = [
        "a SET transaction_context.merchant_id = 'm_1'
         a SHOW transaction_context.merchant_id",
        "a BEGIN; SET LOCAL transaction_context.merchant_id = 'm_2'
         a SHOW transaction_context.merchant_id; COMMIT",
        "c SET app.tenant = \"default\"
         c SELECT get_tenant()",
        "a SET transfer.\"from\" = 'a_1'
         a SELECT current_setting('transfer.from')",
        "a SET app.tenant = 'x'
         a RESET \"all\"
         a SELECT get_tenant()",
        "a SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new
         a SHOW jit",
    ];
    let mut comparison = Comparison::new(&cluster, "").await;
    comparison.assert_programs_match(&programs).await;
    let steps = json!([["a", "query", "SET U&\"app.tenant\" = 'x'"]]);
    assert_eq!(run_program(&cluster, steps).await[0], "error 0A000");
}

#[tokio::test]
async fn script_with_a_syntax_error_runs_no_transaction_command() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let programs = [
        "a BEGIN\na ROLLBACK; SELEC",
        "a BEGIN; SAVEPOINT s\na RELEASE s; SELEC\na ROLLBACK TO s",
        "a BEGIN; SELEC",
        "a BEGIN; INSERT INTO items VALUES ('b'); SELECT 1 / 0; SELEC",
        "a BEGIN\na \"commit\"",
    ]
    .map(|start| format!("{start}\na INSERT INTO items VALUES ('a')\na ROLLBACK"));
    let mut comparison = Comparison::new(&cluster, "").await;
    comparison.assert_programs_match(&programs).await;
}
