//! Runs programs of protocol messages in the function `sql-programs`, which describes their steps.

use super::*;

pub(super) const PROGRAM_FUNCTION: &str = "sql-programs";

pub(super) async fn start_program_cluster(builder: ClusterBuilder) -> Cluster {
    let cluster = builder.start_cluster().await;
    cluster
        .deploy_directory("tests/functions/sql-programs", &[])
        .await;
    cluster
}

pub(super) async fn invoke_program(cluster: &Cluster, steps: &Value) -> Response {
    invoke_until_answered(cluster, PROGRAM_FUNCTION, json!({"steps": steps})).await
}

/// Returns the result of each step of a committed invocation.
pub(super) async fn run_program(cluster: &Cluster, steps: Value) -> Value {
    let response = invoke_program(cluster, &steps).await;
    assert!(
        response.is_acknowledged(),
        "the program was not acknowledged: {steps}: {response:?}"
    );
    response.parse_json()
}

pub(super) async fn assert_program_fails(cluster: &Cluster, steps: Value, expected_message: &str) {
    let response = invoke_program(cluster, &steps).await;
    assert!(
        response.parse_json()["errorType"] == "Function.SqlTransactionFailed"
            && response.body.contains(expected_message),
        "the program did not fail with {expected_message:?}: {steps}: {response:?}"
    );
}

/// Deletes the committed items, and returns their names in order.
pub(super) async fn take_program_items(cluster: &Cluster) -> Vec<String> {
    take_schema_items(cluster, "fn_sql_programs").await
}
