//! The same programs through the endpoint and on plain sessions of the server.

use std::collections::HashMap;

use tokio_postgres::SimpleQueryMessage;

use super::programs::*;
use super::*;

const SCHEMA_SQL: &str = include_str!("../../functions/sql-programs/migrations/1_tables.sql");
/// Another schema's function, whose source must not affect the one of the same name.
const HOMONYM_SQL: &str = "CREATE SCHEMA other; CREATE FUNCTION other.set_tenant() RETURNS text
    LANGUAGE sql AS $$ SELECT set_config('app.tenant', '', true) $$";
const RESET_SQL: &str = "TRUNCATE items, postings, audits; UPDATE accounts SET balance = 100";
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

async fn start_comparison_cluster() -> Cluster {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script =
        format!("CREATE SCHEMA plain; SET search_path = plain; {SCHEMA_SQL}; {HOMONYM_SQL}");
    execute_script(&cluster, &script).await;
    cluster
}

/// Returns false if the endpoint has refused the program and stored nothing.
async fn compare_program(cluster: &Cluster, program: &str) -> bool {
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

const PROGRAMS: [&str; 18] = [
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
];

#[tokio::test]
async fn programs_have_the_results_of_a_server() {
    let cluster = start_comparison_cluster().await;
    for program in PROGRAMS {
        assert!(
            compare_program(&cluster, program).await,
            "the program was refused:\n{program}"
        );
    }
}

/// Each connection has rows of its own, so none waits on a server or reads another's open block.
fn generate_program(seed: u64, has_rollbacks: bool) -> Program {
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
            9 => format!("SELECT get_balance({id})"),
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
        let program = generate_program(seed, false);
        assert!(
            compare_program(&cluster, &program).await,
            "the program was refused:\n{program}"
        );
        compare_program(&cluster, &generate_program(seed, true)).await;
    }
}
