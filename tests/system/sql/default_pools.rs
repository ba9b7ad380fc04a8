//! Ordinary handlers, with each driver's default pool from initialization.

use super::drivers::deploy_rust_function;
use super::programs::Refusal;
use super::*;

/// Sends `payload` to a new worker and then twice to the same one. Each request must commit `expected_items`.
async fn assert_requests_commit(
    cluster: &Cluster,
    function_name: &str,
    payload: Value,
    expected_items: &[String],
) {
    let schema_name = format!("fn_{}", function_name.replace('-', "_"));
    for is_first in [true, false, false] {
        let response = invoke_until_answered(cluster, function_name, payload.clone()).await;
        assert!(response.is_acknowledged(), "{payload}: {response:?}");
        assert_eq!(response.is_cold_start(), is_first, "{payload}");
        assert_eq!(
            take_schema_items(cluster, &schema_name).await,
            expected_items,
            "{payload}"
        );
    }
}

/// The refusal also ends the worker.
async fn assert_nested_connections_fail(cluster: &Cluster, function_name: &str, driver: &str) {
    let payload = json!({"driver": driver, "action": "nest", "name": "nested"});
    let response = invoke_until_answered(cluster, function_name, payload).await;
    let refusal = Refusal::find_refusal(&response);
    assert_eq!(refusal, Some(Refusal::IdleBlock), "{driver}: {response:?}");
}

async fn check_drivers(cluster: &Cluster, function_name: &str, drivers: &[&str]) {
    let expected_items = Vec::from_iter((0..7).map(|index| format!("item-{index}")));
    for driver in drivers {
        assert_nested_connections_fail(cluster, function_name, driver).await;
        let payload = json!({"driver": driver, "action": "pay", "name": "item"});
        assert_requests_commit(cluster, function_name, payload, &expected_items).await;
    }
}

#[tokio::test]
async fn python_drivers_commit_in_new_and_reused_workers() {
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period"]).await;
    cluster
        .deploy_directory("tests/functions/sql-drivers", &[])
        .await;
    let drivers = [
        "psycopg2",
        "psycopg",
        "sqlalchemy",
        "django",
        "django-pool",
        "asyncpg",
    ];
    check_drivers(&cluster, "sql-drivers", &drivers).await;
    let balance = cluster.query_count("SELECT balance::bigint FROM fn_sql_drivers.accounts");
    let (driver_count, request_count, payment_count) = (6, 3, 6);
    assert_eq!(balance.await, driver_count * request_count * payment_count);
}

#[tokio::test]
async fn rust_drivers_commit_in_new_and_reused_workers() {
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period"]).await;
    deploy_rust_function(&cluster, "hedge = false").await;
    check_drivers(&cluster, "sql-rust", &["sqlx", "tokio-postgres"]).await;
}
