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

async fn assert_extended_programs_match(script: &str, programs: &[&str]) {
    let cluster = start_plain_cluster().await;
    extend_schemas(&cluster, script).await;
    assert_programs_match(&cluster, programs).await;
}

#[tokio::test]
async fn trigger_that_a_deferred_trigger_queues_stays_deferred_in_the_last_block() {
    let program = "a INSERT INTO deposits VALUES (5)";
    assert_extended_programs_match(NESTED_TRIGGER_SQL, &[program]).await;
}

#[tokio::test]
async fn trigger_that_a_deferred_trigger_queues_stays_deferred_in_any_block() {
    let programs = [
        "a INSERT INTO deposits VALUES (5)\na SELECT 1",
        "a SET app.tenant = 'x'; INSERT INTO deposits VALUES (5), (6)",
        "a INSERT INTO deposits VALUES (5)\nb INSERT INTO deposits VALUES (6)\na INSERT INTO deposits VALUES (7)",
        "a BEGIN; INSERT INTO deposits VALUES (5); ROLLBACK\na INSERT INTO deposits VALUES (6)",
        "a BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO deposits VALUES (5); COMMIT",
        "a BEGIN; INSERT INTO items VALUES ('a')
         b INSERT INTO deposits VALUES (5)
         b INSERT INTO deposits VALUES (6)
         b SELECT count(*) FROM postings
         a INSERT INTO deposits VALUES (7); COMMIT",
    ];
    assert_extended_programs_match(NESTED_TRIGGER_SQL, &programs).await;
}

#[tokio::test]
async fn deferred_trigger_cannot_queue_a_trigger_whose_mode_was_set() {
    let cluster = start_plain_cluster().await;
    extend_schemas(&cluster, NESTED_TRIGGER_SQL).await;
    let assert_refusal = async |command: &str| {
        let block = format!("BEGIN; {command}; INSERT INTO deposits VALUES (5); COMMIT");
        for query in [format!("{block}; SELECT 1"), block] {
            assert_program_fails(&cluster, json!([["a", "query", query]]), "0A000").await;
        }
    };
    let command = "SET CONSTRAINTS balanced IMMEDIATE";
    assert_refusal(command).await;
    assert_refusal(&format!("DO $$BEGIN {command}; END$$")).await;
    let script = format!("CREATE PROCEDURE set_mode() LANGUAGE sql AS '{command}'");
    extend_schemas(&cluster, &script).await;
    assert_refusal("CALL set_mode()").await;
}

#[tokio::test]
#[should_panic(expected = "the rows differ")]
async fn known_issue_trigger_that_a_deferred_trigger_queues_ignores_a_computed_mode() {
    let program = "a DO $$BEGIN EXECUTE format('SET CONSTRAINTS %I IMMEDIATE', 'balanced'); END$$; INSERT INTO deposits VALUES (5)";
    assert_extended_programs_match(NESTED_TRIGGER_SQL, &[program]).await;
}

#[tokio::test]
async fn chain_of_deferred_triggers_runs_in_the_order_of_a_server() {
    let script =
        "CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO deposits SELECT NEW.amount - 1 WHERE NEW.amount > 1;
        INSERT INTO audits (note) SELECT concat(count(*), ':', NEW.amount) FROM audits;
        RETURN NULL; END$$";
    let programs = [
        "a INSERT INTO deposits VALUES (24), (3)",
        "a INSERT INTO deposits VALUES (24), (3)\na SELECT count(*) FROM audits",
    ];
    assert_extended_programs_match(script, &programs).await;
}

#[tokio::test]
async fn deferred_trigger_reads_a_setting_that_the_endpoint_does_not_follow() {
    let script = "
        CREATE FUNCTION apply_tenant() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.' || 'actor', 'x', true)$$;
        CREATE FUNCTION dispatch_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            EXECUTE format('SELECT %I()', 'apply_' || TG_ARGV[0]); RETURN NEW; END$$;
        CREATE TRIGGER dispatch BEFORE INSERT ON deposits FOR EACH ROW EXECUTE FUNCTION dispatch_row('tenant');
        CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            INSERT INTO audits (note) VALUES (current_setting('app.actor', true)); RETURN NULL; END$$";
    assert_extended_programs_match(script, &["a INSERT INTO deposits VALUES (5)"]).await;
}

#[tokio::test]
async fn default_that_reads_no_table_runs_beside_an_open_block() {
    let cluster = start_plain_cluster().await;
    execute_script(
        &cluster,
        "CREATE EXTENSION pgcrypto SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC",
    )
    .await;
    let script = "
        CREATE FUNCTION format_time() RETURNS text LANGUAGE plpgsql AS $$BEGIN
            RETURN extract(epoch FROM clock_timestamp()) || substring(md5('a') FROM 2); END$$;
        CREATE FUNCTION is_valid(integer) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT count(*) > 0 FROM generate_series(1, $1)';
        CREATE DOMAIN unused AS integer CHECK (VALUE < get_balance(1));
        CREATE TABLE payouts (account_id integer REFERENCES accounts CHECK (is_valid(account_id)), note text);
        ALTER TABLE payouts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY listed ON payouts USING (account_id IN (SELECT id FROM servers));
        ALTER TABLE accounts ADD note text";
    extend_schemas(&cluster, script).await;
    for default in [
        "gen_random_uuid()",
        "extract(epoch FROM clock_timestamp())",
        "public.gen_random_bytes(8)",
        "format_time()",
    ] {
        let script = ["payouts", "accounts"]
            .map(|table| format!("ALTER TABLE {table} ALTER note SET DEFAULT {default};"));
        extend_schemas(&cluster, &script.concat()).await;
        let program = format!(
            "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1 -- {default}
             b INSERT INTO payouts VALUES (2)
             b SELECT balance FROM accounts WHERE id IN (2, 3) FOR UPDATE
             a COMMIT"
        );
        assert_programs_match(&cluster, [program]).await;
    }
}

#[tokio::test]
async fn code_of_a_written_table_reads_no_open_block() {
    let cluster = start_plain_cluster().await;
    let script = "
        CREATE FUNCTION check_funds() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            IF get_balance(1) > 0 THEN RETURN NEW; ELSIF NEW.id = 1 THEN RETURN NULL; END IF;
            RAISE 'no funds'; END$$;
        CREATE TABLE triggered (id integer);
        CREATE TRIGGER funds BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION check_funds();
        CREATE TABLE defaulted (id integer DEFAULT get_balance(1));
        CREATE FUNCTION get_digit() RETURNS text LANGUAGE sql AS $$
            SELECT substring(min(balance)::text FROM 1 FOR 1) FROM accounts$$;
        CREATE TABLE abbreviated (id text DEFAULT get_digit());
        CREATE TABLE checked (id integer CHECK (id < get_balance(1)));
        CREATE TABLE secured (id integer);
        ALTER TABLE secured ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY funds ON secured USING (id < (SELECT min(balance) FROM accounts));
        CREATE TABLE referencing (id integer REFERENCES accounts CHECK (abs(id) > 0), created_at timestamptz DEFAULT now())";
    extend_schemas(&cluster, script).await;
    let format_program = |insert| {
        format!(
            "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1\nb INSERT INTO {insert} RETURNING id\na COMMIT"
        )
    };
    for insert in [
        "triggered VALUES (1)",
        "triggered VALUES (2)",
        "defaulted DEFAULT VALUES",
        "abbreviated DEFAULT VALUES",
        "checked VALUES (1)",
        "secured VALUES (1)",
    ] {
        let is_accepted = compare_program(&cluster, &format_program(insert)).await;
        assert!(!is_accepted, "the insert did not wait: {insert}");
    }
    assert_programs_match(&cluster, [format_program("referencing VALUES (2)")]).await;
}

/// Two blocks each run `creation`, and add a row to `batch_eur`, which their `COMMIT` must remove.
fn format_batch_program(creation: &str) -> String {
    format!("a BEGIN; {creation}; INSERT INTO batch_eur VALUES (1); SELECT count(*) FROM batch_eur; COMMIT\n").repeat(2)
}

#[tokio::test]
async fn commit_action_applies_to_a_computed_or_commented_definition() {
    let script = "CREATE FUNCTION create_batch(currency text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
        EXECUTE format('CREATE TEMP TABLE IF NOT EXISTS batch_%s (id integer) ON COMMIT DROP', currency); END$$";
    let programs = [
        "SELECT create_batch('eur')",
        "CREATE TEMP TABLE IF NOT EXISTS batch_eur (id integer /* a; b */) ON COMMIT DROP",
        "CREATE TEMP TABLE IF NOT EXISTS \"pg_temp\".batch_eur (id integer) ON COMMIT DROP",
        "CREATE TEMP TABLE IF NOT EXISTS batch_eur (id integer) /* not ON COMMIT DROP */",
    ]
    .map(format_batch_program);
    assert_extended_programs_match(script, &programs.each_ref().map(String::as_str)).await;
}

#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_commit_action_after_a_literal_with_a_semicolon_is_missed() {
    let creation = "CREATE TEMP TABLE IF NOT EXISTS batch_eur (id integer, note text DEFAULT ';') ON COMMIT DROP";
    assert_extended_programs_match("", &[&format_batch_program(creation)]).await;
}

#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_temporary_sequence_outlives_its_connection() {
    let query = "CREATE TEMP SEQUENCE IF NOT EXISTS line_number; SELECT nextval('line_number')";
    let program = format!("a {query}\na DISCARD ALL\nb {query}");
    assert_extended_programs_match("", &[&program]).await;
}

#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_commit_action_in_dynamic_sql_of_a_do_block_is_missed() {
    let creation = "DO $$BEGIN EXECUTE 'CREATE TEMP TABLE IF NOT EXISTS batch_' || 'eur (id integer) ON COMMIT DELETE ROWS'; END$$";
    assert_extended_programs_match("", &[&format_batch_program(creation)]).await;
}

const SHARED_PREFIX_SQL: &str = "CREATE FUNCTION create_batch(currency text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
    EXECUTE format('CREATE TEMP TABLE IF NOT EXISTS batch_%s (id integer) ON COMMIT DELETE ROWS', currency);
    EXECUTE format('CREATE TEMP TABLE IF NOT EXISTS batch_%s_totals (id integer)', currency); END$$";

#[tokio::test]
async fn commit_action_does_not_apply_to_another_table_with_the_same_prefix() {
    let program = "a SELECT create_batch('eur'); INSERT INTO batch_eur_totals VALUES (1)\na TABLE batch_eur_totals";
    assert_extended_programs_match(SHARED_PREFIX_SQL, &[program]).await;
}

#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_commit_action_of_an_ambiguous_computed_name_is_missed() {
    let program = format_batch_program("SELECT create_batch('eur')");
    assert_extended_programs_match(SHARED_PREFIX_SQL, &[&program]).await;
}

#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_commit_action_of_a_computed_name_is_missed_for_a_second_connection() {
    let script = SHARED_PREFIX_SQL.replace(
        "_totals (id integer)",
        " (id integer) ON COMMIT DELETE ROWS",
    );
    let blocks = format_batch_program("SELECT create_batch('eur')");
    let program = format!("b SELECT create_batch('eur')\n{blocks}");
    assert_extended_programs_match(&script, &[&program]).await;
}

#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_trigger_behind_a_cascade_reads_an_open_block() {
    let script = "CREATE TABLE holds (id integer REFERENCES servers ON DELETE CASCADE);
        INSERT INTO holds VALUES (1);
        CREATE FUNCTION check_funds() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            IF get_balance(1) = 0 THEN RAISE 'no funds'; END IF; RETURN OLD; END$$;
        CREATE TRIGGER funds BEFORE DELETE ON holds FOR EACH ROW EXECUTE FUNCTION check_funds()";
    let program = "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1\nb DELETE FROM servers WHERE id = 1\na COMMIT";
    assert_extended_programs_match(script, &[program]).await;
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
