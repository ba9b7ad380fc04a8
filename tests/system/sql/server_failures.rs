//! Failures of the server that a handler or a hook could turn into a fallback answer.

use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;

use super::programs::*;
use super::*;

#[tokio::test]
async fn file_system_error_aborts_the_execution() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script =
        "SET ROLE fn_sql_programs; CREATE TABLE receipts (id integer); RESET ROLE; CHECKPOINT";
    execute_script(&cluster, script).await;
    let query = "SELECT current_setting('data_directory') || '/' || pg_relation_filepath('fn_sql_programs.receipts')";
    let database = cluster.connect_database().await;
    let path: String = database.query_one(query, &[]).await.unwrap().get(0);
    // `EACCES` has the same SQLSTATE as `EROFS`.
    set_permissions(&path, Permissions::from_mode(0o000)).unwrap();
    let payload = json!({"steps": [["a", "query", "INSERT INTO receipts VALUES (1)"]]});
    wait_until("an execution is aborted", async || {
        let invocation = cluster
            .get_client()
            .invoke_function(PROGRAM_FUNCTION, "a", &payload);
        let response = invocation.await;
        assert_ne!(response.status, 200, "the answer is final: {response:?}");
        cluster.read_all_logs().contains("SQLSTATE 42501")
    })
    .await;
    set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
    let response = cluster
        .get_client()
        .invoke_until_acknowledged(PROGRAM_FUNCTION, "a", &payload);
    assert_eq!(response.await.parse_json(), json!([""]));
}

#[tokio::test]
async fn worker_whose_hook_has_seen_a_server_failure_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "SET ROLE fn_sql_programs; CREATE TABLE outages (is_active boolean);
        CREATE FUNCTION load_rules() RETURNS text LANGUAGE plpgsql AS $$BEGIN
            IF EXISTS (TABLE outages) THEN RAISE disk_full; END IF;
            RETURN 'rules'; END$$";
    execute_script(&cluster, script).await;
    deploy_with_steps(
        &cluster,
        "HOOK_STEPS",
        json!([["a", "query", "SELECT load_rules()"]]),
    )
    .await;
    execute_script(
        &cluster,
        "INSERT INTO fn_sql_programs.outages VALUES (true)",
    )
    .await;
    let payload = json!({"steps": []});
    wait_until("an execution is aborted", async || {
        let invocation = cluster
            .get_client()
            .invoke_function(PROGRAM_FUNCTION, "a", &payload);
        let response = invocation.await;
        assert_ne!(response.status, 200, "the answer is final: {response:?}");
        cluster
            .read_all_logs()
            .contains("the SQL of a restore hook has failed")
    })
    .await;
    execute_script(&cluster, "DELETE FROM fn_sql_programs.outages").await;
    assert_eq!(run_program(&cluster, json!([])).await, json!(["rules"]));
}

#[tokio::test]
async fn initialization_that_has_seen_a_server_failure_creates_no_image() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let statement = "DO $$BEGIN RAISE disk_full; END$$";
    let option = format!("--env=INITIAL_STEPS={}", json!([["a", "query", statement]]));
    let output = cluster.try_deploy(PROGRAM_DIRECTORY, &[&option]).await;
    output.assert_failure("the SQL of initialization has failed because of the server");
    assert_eq!(run_program(&cluster, json!([])).await, json!([]));
}
