//! The same programs through the endpoint and on plain sessions of the server.

use std::collections::HashMap;

use tokio_postgres::SimpleQueryMessage;

use super::programs::*;
use super::*;

const SCHEMA_SQL: &str = include_str!("../../functions/sql-programs/migrations/1_tables.sql");
/// Another schema's function, whose source must not affect the one of the same name.
const HOMONYM_SQL: &str = "CREATE SCHEMA other; CREATE FUNCTION other.set_tenant() RETURNS text
    LANGUAGE sql AS $$ SELECT set_config('app.tenant', '', true) $$";
const RESET_SQL: &str =
    "TRUNCATE items, postings, audits RESTART IDENTITY; UPDATE accounts SET balance = 100";
const CONTENT_SQL: &str = "SELECT concat_ws(' ', ARRAY(SELECT name FROM items ORDER BY 1),
    ARRAY(SELECT balance FROM accounts ORDER BY id), ARRAY(SELECT (amount, tenant) FROM postings ORDER BY 1),
    ARRAY(SELECT note FROM audits ORDER BY 1))";

/// Each line is the name of a connection, a space and a query.
type Program = String;

async fn connect_schema(cluster: &Cluster, schema_name: &str) -> tokio_postgres::Client {
    let client = cluster.connect_database().await;
    let script = format!("SET search_path = {schema_name}");
    client.batch_execute(&script).await.unwrap();
    client
}

/// Returns what the function's `query` step returns.
async fn run_query(client: &tokio_postgres::Client, text: &str) -> String {
    let get_value = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("NULL").to_owned()),
        _ => None,
    };
    match client.simple_query(text).await {
        Ok(messages) => Vec::from_iter(messages.iter().filter_map(get_value)).join(" "),
        Err(error) => format!("error {}", error.code().unwrap().code()),
    }
}

pub(super) async fn start_comparison_cluster() -> Cluster {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script =
        format!("CREATE SCHEMA plain; SET search_path = plain; {SCHEMA_SQL}; {HOMONYM_SQL}");
    execute_script(&cluster, &script).await;
    cluster
}

/// Has no object through which a plain query can write, so a query can run on another backend.
pub(super) async fn start_plain_cluster() -> Cluster {
    let cluster = start_comparison_cluster().await;
    let script = "DROP VIEW locked_accounts; DROP OPERATOR ### (integer, integer)";
    extend_schemas(&cluster, script).await;
    cluster
}

/// Runs `script` in the function's schema, as its role, and in that of the plain sessions.
pub(super) async fn extend_schemas(cluster: &Cluster, script: &str) {
    for prefix in [
        "SET search_path = plain",
        "SET ROLE fn_sql_programs; SET search_path = fn_sql_programs",
    ] {
        execute_script(cluster, &format!("{prefix}; {script}")).await;
    }
}

pub(super) async fn assert_programs_match(
    cluster: &Cluster,
    programs: impl IntoIterator<Item = impl AsRef<str>>,
) {
    for program in programs {
        let program = program.as_ref();
        assert!(
            compare_program(cluster, program).await,
            "the program was refused:\n{program}"
        );
    }
}

/// Returns false if the endpoint has refused the program and stored nothing.
pub(super) async fn compare_program(cluster: &Cluster, program: &str) -> bool {
    let lines = Vec::from_iter(
        program
            .lines()
            .filter_map(|line| line.trim().split_once(' ')),
    );
    let (mut clients, mut steps, mut expected) = (HashMap::new(), Vec::new(), Vec::new());
    let plain = connect_schema(cluster, "plain").await;
    let function = connect_schema(cluster, "fn_sql_programs").await;
    for client in [&plain, &function] {
        client.batch_execute(RESET_SQL).await.unwrap();
    }
    let initial_content = run_query(&function, CONTENT_SQL).await;
    for (name, text) in lines {
        if !clients.contains_key(name) {
            clients.insert(name, connect_schema(cluster, "plain").await);
            steps.push(json!([name, "connect"]));
            expected.push(String::new());
        }
        steps.push(json!([name, "query", text]));
        expected.push(run_query(&clients[name], text).await);
    }
    let response = invoke_program(cluster, &steps.into()).await;
    let content = run_query(&function, CONTENT_SQL).await;
    if response.parse_json()["errorType"] == "Function.SqlTransactionFailed" {
        assert_eq!(
            content, initial_content,
            "a refused program has committed:\n{program}"
        );
        return false;
    }
    assert_eq!(
        response.parse_json(),
        json!(expected),
        "the results differ:\n{program}"
    );
    assert_eq!(
        content,
        run_query(&plain, CONTENT_SQL).await,
        "the rows differ:\n{program}"
    );
    true
}

const PROGRAMS: &[&str] = &[
    // A reader's rollback does not undo the triggers of a block that has committed meanwhile.
    "a BEGIN; INSERT INTO postings (amount) VALUES (0)
     b BEGIN; SELECT 1
     a COMMIT
     b SELECT 1; ROLLBACK
     a SELECT count(*) FROM audits",
    // A connection's end or COMMIT leaves the temporary tables of others alone.
    "a BEGIN; SELECT stage_amount(1)
     b INSERT INTO items VALUES (lower('B'))
     b DISCARD ALL
     a SELECT stage_amount(2); COMMIT
     a CREATE TEMP TABLE staged (value integer); INSERT INTO staged VALUES (abs(3))
     a TABLE staged",
    "a CREATE TABLE pg_temp.batch (value integer) ON COMMIT DELETE ROWS; INSERT INTO batch VALUES (1)
     a TABLE batch",
    "a BEGIN; SET LOCAL app.tenant = 'x'; SELECT ensure_tenant(); COMMIT
     a SHOW app.tenant; SHOW lock_timeout
     a SELECT ensure_tenant()
     b SELECT 1
     a SHOW app.tenant",
    "a BEGIN; INSERT INTO items VALUES ('a')
     b SET app.tenant = 'x'; INSERT INTO postings (amount, tenant) VALUES (0, 'x')
     b SELECT count(*) FROM audits
     a COMMIT",
    // Blocks on separate rows and keys.
    "a BEGIN; SELECT balance FROM accounts WHERE id = 1 FOR UPDATE
     b BEGIN; SELECT balance FROM accounts WHERE id = 2 FOR UPDATE
     a UPDATE accounts SET balance = 1 WHERE id = 1; INSERT INTO items VALUES ('a')
     b UPDATE accounts SET balance = 2 WHERE id = 2; INSERT INTO items VALUES ('b') ON CONFLICT DO NOTHING
     a SELECT pg_try_advisory_xact_lock(1); DELETE FROM accounts WHERE id = 0
     b SELECT pg_try_advisory_xact_lock(2); UPDATE accounts SET balance = 3 WHERE id = 2
     c SELECT get_balance(3)
     a COMMIT
     b COMMIT",
    // A table of an earlier block is not one of the open block.
    "b SELECT add_amount(1, 1)
     a BEGIN; INSERT INTO items VALUES ('a')
     b SELECT add_amount(1, 1)
     a COMMIT",
    // A block that only reads holds nothing.
    "a BEGIN; SELECT get_balance(1), lower('A')
     b SELECT add_amount(2, 1)
     a COMMIT",
    // Deferred triggers run at COMMIT, with that block's settings.
    "a BEGIN; SET LOCAL app.tenant = 'x'; INSERT INTO postings (amount, tenant) VALUES (1, 'x'), (-1, 'x'); COMMIT
     b SELECT count(*) FROM audits
     b BEGIN; SELECT set_config('app.tenant', 'y', true); INSERT INTO postings (amount, tenant) VALUES (1, 'y')
     b SET LOCAL lock_timeout = '5s'; INSERT INTO postings (amount, tenant) VALUES (-1, 'y'); COMMIT",
    "a SET app.tenant = 'x'
     a BEGIN; INSERT INTO postings (amount, tenant) VALUES (0, 'x'); SET CONSTRAINTS balanced IMMEDIATE; COMMIT
     a BEGIN; INSERT INTO postings (amount, tenant) VALUES (1, 'x')
     a INSERT INTO postings (amount, tenant) VALUES (-1, 'x'); COMMIT",
    "a SELECT set_config('app.tenant', 'x', false)
     a BEGIN; SET LOCAL lock_timeout = '5s'; SELECT 1; COMMIT
     b BEGIN; SELECT set_tenant('y')
     a SHOW app.tenant
     b SHOW app.tenant; ROLLBACK
     a SHOW app.tenant
     a RESET app.tenant; SHOW app.tenant
     a SELECT set_tenant('z')
     b SHOW app.tenant
     a SHOW app.tenant",
    "a SET datestyle = dmy; SET datestyle = iso; SET local.region = 'eu'
     b SELECT 1
     a SELECT '01/02/2026'::date; SHOW local.region",
    "a CREATE TEMP TABLE batch (value integer) ON COMMIT DELETE ROWS
     a BEGIN; INSERT INTO batch VALUES (1); SELECT sum(value) FROM batch; COMMIT
     a BEGIN; INSERT INTO batch VALUES (2); SELECT sum(value) FROM batch; COMMIT
     a SELECT stage_amount(1)
     a SELECT stage_amount(2)",
    "a CREATE TEMP TABLE items (name text)
     a DISCARD ALL
     b INSERT INTO items VALUES ('b')",
    "a BEGIN; INSERT INTO items VALUES ('a'); COMMIT; SELEC
     a BEGIN; INSERT INTO items VALUES ('b'); COMMIT; SELECT 1",
    "a BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK TO s; INSERT INTO items VALUES ('a')
     a BEGIN READ ONLY; INSERT INTO items VALUES ('b')
     a COMMIT",
    "a SET idle_in_transaction_session_timeout = 1
     a INSERT INTO items VALUES ('a')
     a SELECT pg_sleep(0.1)
     b SELECT 1",
    // An insert that fails on a committed row prevents no rollback.
    "a INSERT INTO items VALUES ('a')
     a BEGIN; INSERT INTO items VALUES ('b')
     b INSERT INTO items VALUES ('a')
     a ROLLBACK",
    // Names and scopes that are computed, also in a trigger.
    "a SET app.tenant = 'a'; SELECT set_config('app.' || 'tenant', 'x', false)
     b SET app.tenant = 'b'
     a BEGIN; SELECT set_context('tenant', 'local', true); SHOW app.tenant; COMMIT; SHOW app.tenant
     a SELECT set_context('tenant', 'session', false)
     b SHOW app.tenant; BEGIN; INSERT INTO logins VALUES ('trigger', true); SHOW app.tenant
     a SHOW app.tenant
     b COMMIT; SHOW app.tenant; INSERT INTO logins VALUES ('kept', false)
     a SHOW app.tenant; SELECT reset_tenant()
     b SHOW app.tenant
     a SHOW app.tenant",
    "a BEGIN; SET LOCAL app.tenant = 'x'; SELECT set_tenant('x'); COMMIT
     a SHOW app.tenant
     a BEGIN; DO $$BEGIN SET LOCAL app.tenant = 'y'; END$$; SHOW app.tenant; COMMIT
     a SHOW app.tenant",
    "a SET app.tenant = 'x'
     a BEGIN; SELECT set_local_context('tenant', 'y'); SHOW app.tenant; COMMIT
     a SHOW app.tenant
     a BEGIN; SELECT set_scoped_tenant('y', true); SHOW app.tenant; COMMIT
     a BEGIN; SELECT set_scoped_tenant('z', true); SHOW app.tenant; COMMIT",
    "a SELECT set_port('servers')
     b SELECT 1
     a SELECT port FROM servers",
    "a INSERT INTO audits DEFAULT VALUES
     b SELECT lower('A'), get_balance(1)
     a SELECT currval('audits_id_seq')",
    "a BEGIN; UPDATE servers SET port = 1 WHERE id = 1
     b UPDATE servers SET port = 2 WHERE id IN (2, 3)
     a COMMIT",
    // Queries skip the inserts of an open block, and can read the columns that it has not updated.
    "b INSERT INTO items VALUES ('before')
     a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1; INSERT INTO items VALUES ('a')
     b BEGIN; INSERT INTO items VALUES ('b'); SELECT name FROM items ORDER BY 1
     c INSERT INTO items VALUES ('c'); SELECT count(*) FROM items AS i WHERE i.name < 'b' OR true GROUP BY ()
     a SELECT name FROM items ORDER BY 1; SELECT id FROM accounts WHERE id = 1
     c SELECT id FROM accounts WHERE id = 1
     b COMMIT
     c SELECT name FROM items ORDER BY 1
     a COMMIT",
    "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2
     b INSERT INTO deposits VALUES (5)
     a COMMIT",
    "a BEGIN; INSERT INTO items VALUES ('a')
     b SELECT pg_advisory_unlock_all()
     a ROLLBACK",
    "a BEGIN; SELECT get_fee()
     b INSERT INTO items VALUES ('b')
     a ROLLBACK",
    "a SELECT set_session_context('tenant', 'x')
     a BEGIN; SET LOCAL app.tenant = 'y'; COMMIT; SHOW app.tenant
     a SELECT set_session_context('region', 'x'); RESET app.region; SHOW app.region",
    "a BEGIN; SELECT set_scoped_tenant('x', true); COMMIT; SELECT count(*) FROM items",
    // A call that does not run, and a name that only starts with a constant.
    "a SET app.tenant = 'x'
     a BEGIN; SET LOCAL app.tenant = 'y'; SELECT set_config('app.tenant', name, false) FROM items; COMMIT
     a SHOW app.tenant; SELECT set_config('app.tenant', 'z', false) FROM cards
     a BEGIN; SELECT set_config('app.'::text || 'tenant', 'y', true); COMMIT
     a SHOW app.tenant",
    "a SELECT pg_catalog.set_config('app.tenant', coalesce('x', ''), false)
     b SELECT 1
     a SHOW app.tenant",
    "a BEGIN; INSERT INTO items VALUES ('a')
     a SAVEPOINT s; SELEC
     a ROLLBACK TO s
     a COMMIT",
    // A reader's rollback keeps what others have written meanwhile.
    "a SET app.tenant = 'x'
     a BEGIN; SET app.tenant = 'y'; SELECT get_balance(1); SAVEPOINT s; SELECT 1
     b INSERT INTO items VALUES ('b')
     a ROLLBACK TO s; SELECT 1; ROLLBACK; SHOW app.tenant",
    // A block's end closes its cursors.
    "a BEGIN; SELECT stage_amount(1); DECLARE rows CURSOR FOR TABLE staged; FETCH rows; COMMIT
     a BEGIN; DECLARE rows CURSOR FOR SELECT 1; CLOSE ALL; DECLARE rows CURSOR FOR SELECT 2
     b INSERT INTO deposits VALUES (1)
     b SELECT 1
     a ROLLBACK; FETCH rows",
    // Queries of other rows, and a cursor that is older than the writes.
    "b BEGIN; DECLARE rows CURSOR FOR SELECT balance FROM accounts ORDER BY id
     a BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1
     b FETCH rows; SELECT balance FROM accounts WHERE id = 2; SELECT get_balance(3)
     a UPDATE accounts SET balance = 2 WHERE id = 2; ROLLBACK
     b COMMIT",
];

/// A server runs each without a wait, and the endpoint cannot give its results.
const REFUSED_PROGRAMS: &[&str] = &[
    "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1
     b INSERT INTO audits (note) SELECT balance FROM accounts WHERE id = 2
     a UPDATE accounts SET balance = 1 WHERE id = 1; COMMIT",
    "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1
     b SELECT balance FROM accounts WHERE id = 1
     a COMMIT",
    "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1
     b SELECT get_balance(1)
     a ROLLBACK",
    "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1
     b SELECT count(*) FROM accounts WHERE balance > 0
     a UPDATE accounts SET balance = 200 WHERE id = 1; COMMIT",
    "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1
     b BEGIN; DECLARE rows CURSOR FOR SELECT sum(balance) FROM accounts
     a UPDATE accounts SET balance = 200 WHERE id = 2; COMMIT
     b FETCH rows; COMMIT",
    "a BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1
     b INSERT INTO audits (note) SELECT sum(balance) FROM accounts
     a UPDATE accounts SET balance = 200 WHERE id = 2; COMMIT",
    "a BEGIN; DECLARE rows CURSOR FOR SELECT id FROM accounts ORDER BY id FOR UPDATE; FETCH rows
     b UPDATE accounts SET balance = 0 WHERE id = 3
     a FETCH ALL rows; COMMIT",
    "a BEGIN; SELECT 1 ### 1
     b INSERT INTO items VALUES ('b')
     a ROLLBACK",
    "a BEGIN; UPDATE cards SET credit = 0
     b SELECT count(*) FROM cards WHERE NOT is_empty
     a ROLLBACK",
    "a BEGIN; SELECT set_local_context('tenant', 'x')
     b INSERT INTO audits (note) VALUES (nullif(current_setting('app.tenant', true), ''))
     a SHOW app.tenant; COMMIT",
    "a BEGIN; SELECT set_scoped_tenant('x', true); COMMIT
     a INSERT INTO audits (note) VALUES (current_setting('app.tenant'))",
];

#[tokio::test]
async fn programs_whose_results_would_differ_are_refused() {
    let cluster = start_comparison_cluster().await;
    for program in REFUSED_PROGRAMS {
        assert!(
            !compare_program(&cluster, program).await,
            "the program was accepted:\n{program}"
        );
    }
}

#[tokio::test]
async fn programs_have_the_results_of_a_server() {
    let cluster = start_plain_cluster().await;
    assert_programs_match(&cluster, PROGRAMS).await;
}

/// Each connection has rows of its own, so none waits on a server or reads another's open block.
fn generate_program(seed: u64, has_rollbacks: bool, has_calls: bool) -> Program {
    let (mut generator, mut program) = (fastrand::Rng::with_seed(seed), String::new());
    for number in 0..24 {
        let index = generator.usize(..3);
        let id = 3 * index + generator.usize(1..=3);
        let text = match generator.usize(..if has_rollbacks { 12 } else { 10 }) {
            0 | 1 => "BEGIN".to_owned(),
            2 => "COMMIT".to_owned(),
            3 => format!("SELECT balance FROM accounts WHERE id = {id} FOR UPDATE"),
            4 | 5 => format!(
                "UPDATE accounts SET balance = balance + {number} WHERE id = {id} RETURNING balance"
            ),
            6 => format!("INSERT INTO items VALUES ('{number} ' || current_setting('app.tenant'))"),
            7 => format!(
                "SELECT set_config('app.tenant', '{number}', {})",
                generator.bool()
            ),
            8 => format!("SET app.tenant = '{number}'"),
            9 if has_calls => format!("SELECT get_balance({id})"),
            9 => format!("SELECT balance FROM accounts WHERE id = {id}"),
            10 => "ROLLBACK".to_owned(),
            _ => format!("INSERT INTO accounts VALUES ({id}, 0)"),
        };
        program += &format!("{index} {text}\n");
    }
    let [start, end] = ["SET app.tenant = 'none'", "COMMIT"]
        .map(|text| String::from_iter((0..3).map(|index| format!("{index} {text}\n"))));
    start + &program + &end
}

#[tokio::test]
async fn random_programs_on_separate_rows_have_the_results_of_a_server() {
    let cluster = start_comparison_cluster().await;
    for seed in 0..20 {
        let program = generate_program(seed, false, false);
        assert!(
            compare_program(&cluster, &program).await,
            "the program was refused:\n{program}"
        );
        compare_program(&cluster, &generate_program(seed, true, true)).await;
    }
}

/// Checks that the `programs` at `refused_indexes` are refused, and the others have the results of a server.
async fn assert_refused_indexes(
    cluster: &Cluster,
    programs: impl Iterator<Item = Program>,
    refused_indexes: &[usize],
) {
    let mut actual_indexes = Vec::new();
    for (index, program) in programs.enumerate() {
        if !compare_program(cluster, &program).await {
            actual_indexes.push(index);
        }
    }
    assert_eq!(
        actual_indexes, refused_indexes,
        "other programs were refused"
    );
}

#[tokio::test]
async fn random_programs_with_calls_have_the_results_of_a_server_or_are_refused() {
    let cluster = start_plain_cluster().await;
    let programs = (0..20).map(|seed| generate_program(seed, false, true));
    assert_refused_indexes(&cluster, programs, &[2, 5, 7, 9, 11, 19]).await;
}

#[tokio::test]
async fn programs_without_a_second_backend_have_the_results_of_a_server_or_are_refused() {
    let cluster = start_comparison_cluster().await;
    let programs = PROGRAMS.iter().map(|program| (*program).to_owned());
    // Those call a function on the table of an open block.
    assert_refused_indexes(&cluster, programs, &[5, 35]).await;
}

#[tokio::test]
async fn random_queries_without_a_second_backend_have_the_results_of_a_server_or_are_refused() {
    let cluster = start_comparison_cluster().await;
    let programs = (0..16).map(generate_reading_program);
    assert_refused_indexes(&cluster, programs, &Vec::from_iter(0..16)).await;
}

/// Changes a setting in every way that the endpoint can follow, and stores what each connection has.
fn generate_setting_program(seed: u64) -> Program {
    let mut generator = fastrand::Rng::with_seed(seed);
    let mut program = "0 SET app.tenant = 'none'\n1 SET app.tenant = 'none'\n".to_owned();
    for number in 0..30 {
        let (index, value, is_local) =
            (generator.usize(..2), generator.usize(..2), generator.bool());
        let text = match generator.usize(..14) {
            0 | 1 => "BEGIN".to_owned(),
            2 | 3 => "COMMIT".to_owned(),
            4 => format!("SET LOCAL app.tenant = '{value}'"),
            5 => format!("SELECT set_tenant('{value}')"),
            6 => format!("SELECT set_context('tenant', '{value}', {is_local})"),
            7 => format!("SELECT set_config('app.' || 'tenant', '{value}', {is_local})"),
            8 => format!("INSERT INTO logins VALUES ('{value}', {is_local})"),
            9 => {
                format!("DO $$BEGIN PERFORM set_config('app.tenant', '{value}', {is_local}); END$$")
            }
            10 => "SELECT ensure_tenant()".to_owned(),
            _ => format!("INSERT INTO items VALUES ('{number} ' || current_setting('app.tenant'))"),
        };
        program += &format!("{index} {text}\n");
    }
    program + "0 COMMIT; SHOW app.tenant\n1 COMMIT; SHOW app.tenant"
}

#[tokio::test]
async fn random_settings_have_the_values_of_a_server() {
    let cluster = start_comparison_cluster().await;
    assert_programs_match(&cluster, (0..12).map(generate_setting_program)).await;
}

/// Another connection reads in some way while a block is open, which then rolls back.
fn generate_reading_program(seed: u64) -> Program {
    let mut generator = fastrand::Rng::with_seed(seed);
    let (id, other_id) = (generator.usize(1..=3), generator.usize(1..=3));
    let writes = [
        format!("UPDATE accounts SET balance = 0 WHERE id = {id}"),
        format!("DELETE FROM accounts WHERE id = {id}"),
        format!("SELECT add_amount({id}, -100)"),
        format!("INSERT INTO accounts VALUES (-{id}, 1)"),
    ];
    let reads = [
        format!("SELECT balance FROM accounts WHERE id = {other_id}"),
        format!("SELECT count(*) FROM accounts WHERE balance > 0 AND id <= {other_id}"),
        format!("SELECT get_balance({other_id})"),
        format!("SELECT (SELECT sum(balance) FROM accounts WHERE id <= {other_id})"),
        format!(
            "BEGIN; DECLARE rows CURSOR FOR SELECT get_balance({other_id}); FETCH rows; COMMIT"
        ),
    ];
    let [write, read] = [&writes[..], &reads].map(|texts| generator.choice(texts).unwrap());
    format!("a BEGIN; {write}\nb {read}\na ROLLBACK\nb {read}")
}

#[tokio::test]
async fn random_queries_beside_an_open_block_have_the_results_of_a_server_or_are_refused() {
    let cluster = start_plain_cluster().await;
    let programs = (0..16).map(generate_reading_program);
    assert_refused_indexes(&cluster, programs, &[3, 6, 12]).await;
}

/// Three connections insert and list rows of one table, in blocks that overlap.
fn generate_inserting_program(seed: u64) -> Program {
    let (mut generator, mut program) = (fastrand::Rng::with_seed(seed), String::new());
    for number in 0..30 {
        let text = match generator.usize(..9) {
            0 | 1 => "BEGIN".to_owned(),
            2 => "COMMIT".to_owned(),
            3 => format!("BEGIN; SAVEPOINT s; INSERT INTO items VALUES ('{number}'); RELEASE s"),
            4 | 5 => format!("INSERT INTO items VALUES ('{number}')"),
            _ => "SELECT name FROM items ORDER BY 1".to_owned(),
        };
        program += &format!("{} {text}\n", generator.usize(..3));
    }
    program + "0 COMMIT\n1 COMMIT\n2 COMMIT"
}

#[tokio::test]
async fn random_queries_skip_the_inserts_of_open_blocks() {
    let cluster = start_comparison_cluster().await;
    assert_programs_match(&cluster, (0..30).map(generate_inserting_program)).await;
}
