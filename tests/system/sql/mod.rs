//! The SQL endpoint, through drivers inside real sandboxes.

mod background_work;
mod boundaries;
mod cached_plans;
mod cancellation;
mod comparison;
mod credentials;
mod default_pools;
pub mod deposed_primary;
mod drivers;
mod failures;
mod hidden_effects;
mod image_connections;
mod indirect_settings;
mod initialization;
mod isolation;
mod load;
mod locks;
mod operations;
mod overlap;
mod programs;
mod read_only;
mod request_lock;
mod server_failures;
mod session_state;
mod transactions;
mod transient_failures;

use std::sync::atomic::{AtomicU64, Ordering};

use serde_json::{Value, json};

use crate::harness::{Cluster, ClusterBuilder, Response, wait_until};

const FUNCTION_NAME: &str = "sql-python";
const BACKEND_COUNT_QUERY: &str =
    "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'clonesafe-sql'";

/// An administrator can grant this, so the tests of table privileges and of the lock monitor do.
const SCHEMA_GRANT_SQL: &str = "GRANT USAGE ON SCHEMA clonesafe TO fn_sql_python";

async fn start_cluster(builder: ClusterBuilder) -> Cluster {
    let cluster = builder.start_cluster().await;
    cluster
        .deploy_directory("tests/functions/sql-python", &[])
        .await;
    cluster
}

async fn restart_with_faults(cluster: &mut Cluster, fault_names: &[&str]) {
    cluster.set_faults(fault_names);
    cluster.restart_nodes().await;
}

fn create_request_id() -> String {
    static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);
    format!("request-{}", REQUEST_COUNT.fetch_add(1, Ordering::Relaxed))
}

/// Returns an acknowledgement or a function error.
pub async fn invoke_until_answered(
    cluster: &Cluster,
    function_name: &str,
    payload: Value,
) -> Response {
    let request_id = create_request_id();
    crate::harness::wait_for_value("the request has a final response", async || {
        let response = cluster
            .get_client()
            .try_invoke(function_name, &request_id, &payload);
        response
            .await
            .ok()
            .filter(|response| response.status == 200)
    })
    .await
}

/// Returns the result of each step of a committed invocation: see `run_step` in the function.
async fn run_steps(cluster: &Cluster, steps: Value) -> Value {
    let response = invoke_until_answered(cluster, FUNCTION_NAME, json!({"steps": steps})).await;
    assert!(response.is_acknowledged(), "{steps}: {response:?}");
    response.parse_json()
}

/// Returns the steps and their expected results.
fn split_pairs(pairs: &Value) -> [Value; 2] {
    let pairs = pairs.as_array().unwrap();
    [0, 1].map(|index| pairs.iter().map(|pair| pair[index].clone()).collect())
}

fn insert_item(name: &str) -> String {
    format!("INSERT INTO items VALUES ('{name}')")
}

/// Deletes the committed items, and returns their names in order.
async fn take_items(cluster: &Cluster) -> Vec<String> {
    take_schema_items(cluster, "fn_sql_python").await
}

async fn take_schema_items(cluster: &Cluster, schema_name: &str) -> Vec<String> {
    let sql = format!(
        "WITH items AS (DELETE FROM {schema_name}.items RETURNING name)
        SELECT name FROM items ORDER BY name"
    );
    let rows = cluster.connect_database().await.query(&sql, &[]).await;
    rows.unwrap().iter().map(|row| row.get(0)).collect()
}

async fn execute_script(cluster: &Cluster, script: &str) {
    let database = cluster.connect_database().await;
    database.batch_execute(script).await.unwrap();
}

/// Replaces `original` in a routine of the runner, and returns the script that restores it.
pub async fn mutate_routine(
    cluster: &Cluster,
    name: &str,
    original: &str,
    replacement: &str,
) -> String {
    let sql = format!("SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname = '{name}'");
    let row = cluster.connect_database().await.query_one(&sql, &[]).await;
    let source: String = row.unwrap().get(0);
    assert!(source.contains(original), "{name} lacks {original}");
    execute_script(cluster, &source.replace(original, replacement)).await;
    source
}

/// Waits until the number of functions' backends that meet `condition` satisfies `is_expected`.
async fn wait_for_backends(cluster: &Cluster, condition: &str, is_expected: impl Fn(i64) -> bool) {
    let database = cluster.connect_database().await;
    let query = format!("{BACKEND_COUNT_QUERY} AND {condition}");
    wait_until(
        &format!("the expected backends have {condition}"),
        async || is_expected(database.query_one(&query, &[]).await.unwrap().get(0)),
    )
    .await;
}
