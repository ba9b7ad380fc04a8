//! Effects that a statement's text does not show: those of triggers, expressions and dynamic SQL.

use super::comparison::*;
use super::programs::*;
use super::*;

/// A deferred trigger posts two entries, and theirs posts the difference if they do not balance.
const NESTED_TRIGGER_SQL: &str = "
    CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO postings (amount) VALUES (-NEW.amount);
        INSERT INTO postings (amount) VALUES (NEW.amount);
        RETURN NULL; END$$;
    CREATE OR REPLACE FUNCTION check_postings() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO audits (note) SELECT sum(amount) FROM postings HAVING sum(amount) <> 0;
        RETURN NULL; END$$";

#[tokio::test]
async fn trigger_that_a_deferred_trigger_queues_has_its_mode_in_the_last_block() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, NESTED_TRIGGER_SQL).await;
    let programs = [
        "",
        "SET app.tenant = 'x'; INSERT INTO deposits VALUES (6)",
        "BEGIN; INSERT INTO deposits VALUES (6); SET CONSTRAINTS balanced IMMEDIATE; ROLLBACK",
        "BEGIN; SET CONSTRAINTS balanced IMMEDIATE; COMMIT",
        "SET CONSTRAINTS ALL DEFERRED",
        "SET CONSTRAINTS balanced IMMEDIATE",
        "DO $$BEGIN EXECUTE format('SET CONSTRAINTS %I IMMEDIATE', 'balanced'); END$$",
    ]
    .map(|prefix| format!("a {prefix}; INSERT INTO deposits VALUES (5)"));
    comparison.assert_programs_match(&programs).await;
    let programs = programs.map(|program| program + "\na SELECT 1");
    comparison
        .assert_programs_fail(&programs, Refusal::DeferrableTrigger)
        .await;
}

#[tokio::test]
async fn chain_of_deferred_triggers_runs_in_the_order_of_a_server() {
    let script =
        "CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO deposits SELECT NEW.amount - 1 WHERE NEW.amount > 1;
        INSERT INTO audits (note) SELECT concat(count(*), ':', NEW.amount) FROM audits;
        RETURN NULL; END$$";
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, script).await;
    comparison
        .assert_programs_match(&["a INSERT INTO deposits VALUES (24), (3)"])
        .await;
    let steps = json!([[
        "a",
        "query",
        "INSERT INTO items VALUES ('a'); INSERT INTO deposits VALUES (1001)"
    ]]);
    assert_program_fails(&cluster, steps, "SQL rule 3: deferred triggers are nested").await;
}

#[tokio::test]
async fn deferred_trigger_reads_a_local_setting_of_dynamic_sql() {
    let script = "
        CREATE FUNCTION apply_tenant() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.' || 'actor', 'x', true)$$;
        CREATE FUNCTION dispatch_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            EXECUTE format('SELECT %I()', 'apply_' || TG_ARGV[0]); RETURN NEW; END$$;
        CREATE TRIGGER dispatch BEFORE INSERT ON deposits FOR EACH ROW EXECUTE FUNCTION dispatch_row('tenant');
        CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            INSERT INTO audits (note) VALUES (current_setting('app.actor', true)); RETURN NULL; END$$";
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, script).await;
    comparison
        .assert_programs_match(&["a INSERT INTO deposits VALUES (5)"])
        .await;
}

#[tokio::test]
async fn temporary_table_of_any_definition_works_only_in_the_last_block() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "CREATE FUNCTION create_batch(currency text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
        EXECUTE format('CREATE TEMP TABLE IF NOT EXISTS batch_%s (id integer) ON COMMIT DELETE ROWS', currency);
        EXECUTE format('CREATE TEMP TABLE IF NOT EXISTS batch_%s_totals (id integer)', currency); END$$";
    let mut comparison = Comparison::new(&cluster, script).await;
    let programs = [
        "SELECT create_batch('eur')",
        "CREATE TEMP TABLE IF NOT EXISTS batch_eur (id integer /* a; b */) ON COMMIT DROP",
        "CREATE TEMP TABLE IF NOT EXISTS \"pg_temp\".batch_eur (id integer) ON COMMIT DROP",
        "CREATE TEMP TABLE IF NOT EXISTS batch_eur (id integer) /* not ON COMMIT DROP */",
        "CREATE TEMP TABLE IF NOT EXISTS batch_eur (id integer, note text DEFAULT ';') ON COMMIT DELETE ROWS",
        "DO $$BEGIN EXECUTE 'CREATE TEMP TABLE IF NOT EXISTS batch_' || 'eur (id integer) ON COMMIT DELETE ROWS'; END$$",
    ]
    .map(|creation| {
        format!(
            "a BEGIN; {creation}; INSERT INTO batch_eur VALUES (1)
            a INSERT INTO audits (note) SELECT id FROM batch_eur; COMMIT\n"
        )
    });
    comparison.assert_programs_match(&programs).await;
    let programs = programs.map(|program| program.repeat(2));
    comparison
        .assert_programs_fail(&programs, Refusal::TemporaryObject)
        .await;
}

#[tokio::test]
async fn savepoint_beyond_the_limit_fails_the_invocation() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let savepoints = "SAVEPOINT s; ROLLBACK TO s;".repeat(256);
    let steps = json!([
        [
            "a",
            "query",
            format!("BEGIN; {}; {savepoints}", insert_item("a"))
        ],
        ["a", "query", "SAVEPOINT s"],
        ["a", "query", "COMMIT"],
    ]);
    assert_program_fails(&cluster, steps, "256 open savepoints").await;
}
