//! A deferred insert gives its client the same answer as one that has run at once.

use super::transactions::{check_blocks, check_invocation_boundaries, check_overlapping_blocks};
use super::*;

const ALWAYS_DEFER: &str = "always_defer_inserts";

/// Only a batch has this `lock_timeout`.
const TABLES_SQL: &str = "
    CREATE TABLE observed (
        name text DEFAULT current_setting('app.name', true),
        is_batched boolean DEFAULT current_setting('lock_timeout') = '100ms');
    CREATE TABLE filtered (name text);
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER skip_row BEFORE INSERT ON filtered FOR EACH ROW EXECUTE FUNCTION skip_row()";

const OUTBOUND_SOURCE: &str = r#"
import psycopg

def handler(event, context):
    with psycopg.connect(autocommit=True) as connection:
        try:
            return connection.execute("INSERT INTO absent VALUES (1)").statusmessage
        except psycopg.Error as error:
            return error.sqlstate
"#;
const OUTBOUND_SETTINGS: &str = "[sql]\n[clone_check]\nenabled = false\n\
    [[outbound]]\ndestination = \"issuer.internal:443\"\nconnect_to = ";

/// Repeats `steps` until they commit in a batch, which a hedge or a stall can prevent.
async fn wait_for_batched_row(cluster: &Cluster, steps: Value, expected_name: &str) {
    let query = format!(
        "SELECT count(*) FROM fn_sql_python.observed WHERE is_batched AND name = '{expected_name}'"
    );
    wait_until("an insert commits in a batch", async || {
        run_steps(cluster, steps.clone()).await;
        cluster.query_count(&query).await > 0
    })
    .await;
}

fn create_duplicate_insert() -> Value {
    json!([insert_item("a"), insert_item("a")])
}

fn create_undone_insert() -> Value {
    json!([insert_item("a"), "BEGIN", insert_item("undone"), "ROLLBACK"])
}

async fn check_mispredictions(cluster: &Cluster) {
    let results = run_steps(cluster, create_duplicate_insert()).await;
    assert_eq!(results, json!(["INSERT 0 1", "error 23505"]));
    assert_eq!(take_items(cluster).await, ["a"]);
    let payload = json!({"steps": create_duplicate_insert(), "raises": true});
    let response = invoke_until_answered(cluster, FUNCTION_NAME, payload).await;
    assert!(response.body.contains("error 23505"), "{response:?}");
    let results = run_steps(cluster, json!(["INSERT INTO filtered VALUES ('a')"])).await;
    assert_eq!(results, json!(["INSERT 0 0"]));
    run_steps(cluster, create_undone_insert()).await;
    assert_eq!(take_items(cluster).await, ["a"]);
    // The transaction's start time is that of the insert, not that of the next statement.
    let steps = json!([
        insert_item("a"),
        1,
        "SELECT clock_timestamp() - now() > '0.5 s'"
    ]);
    wait_until("an insert runs while its handler sleeps", async || {
        let results = run_steps(cluster, steps.clone()).await;
        assert_eq!(take_items(cluster).await, ["a"]);
        results[2] == true
    })
    .await;
}

async fn deploy_outbound_function(cluster: &Cluster, address: std::net::SocketAddr) {
    let settings = format!("{OUTBOUND_SETTINGS}\"{address}\"");
    let directory = cluster.write_python_function("outbound", OUTBOUND_SOURCE, &settings);
    let requirements = "tests/functions/sql-python/requirements.txt";
    let requirements = crate::harness::find_repository_path(requirements);
    std::fs::copy(requirements, directory.join("requirements.txt")).unwrap();
    cluster
        .deploy_directory(directory.to_str().unwrap(), &[])
        .await;
}

#[tokio::test]
async fn deferred_inserts_change_no_answer() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    let issuer = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    deploy_outbound_function(&cluster, issuer.local_addr().unwrap()).await;
    restart_with_faults(&mut cluster, &[ALWAYS_DEFER]).await;
    run_steps(&cluster, json!([TABLES_SQL])).await;
    let steps = json!(["BEGIN; INSERT INTO observed VALUES ('a'), ('b'); COMMIT"]);
    wait_for_batched_row(&cluster, steps, "b").await;
    let options = json!([
        "options=-capp.name=set",
        "INSERT INTO observed VALUES (DEFAULT)"
    ]);
    wait_for_batched_row(&cluster, json!([options]), "set").await;
    // asyncpg's pool sends this whenever a connection is returned.
    let reset = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL";
    let steps = json!(["INSERT INTO observed VALUES ('pooled')", reset]);
    wait_for_batched_row(&cluster, steps, "pooled").await;
    let steps = json!([
        "SELECT pg_advisory_unlock_all()",
        "SELECT pg_catalog.pg_advisory_unlock_all()"
    ]);
    let results = run_steps(&cluster, steps).await;
    assert_eq!(results[0], results[1]);
    check_mispredictions(&cluster).await;
    check_blocks(&cluster).await;
    check_overlapping_blocks(&cluster).await;
    check_invocation_boundaries(&cluster).await;

    let fault_names = [
        ALWAYS_DEFER,
        "skip_prediction_check",
        "batch_undone_inserts",
    ];
    restart_with_faults(&mut cluster, &fault_names).await;
    wait_until("an unchecked prediction reaches the client", async || {
        let payload = json!({"steps": create_duplicate_insert(), "raises": true});
        let response = invoke_until_answered(&cluster, FUNCTION_NAME, payload).await;
        !response.body.contains("error 23505")
    })
    .await;
    wait_until("a batch commits an undone insert", async || {
        run_steps(&cluster, create_undone_insert()).await;
        take_items(&cluster).await == ["a", "undone"]
    })
    .await;
    // So this function would return the predicted result if it deferred its insert.
    let response = invoke_until_answered(&cluster, "outbound", json!({})).await;
    assert_eq!(response.parse_json(), "42P01");
}
