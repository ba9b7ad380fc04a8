//! The stored credentials of a function's role.

use super::*;

/// Counts the rows that contain their commit secret, or that another key version has encrypted.
async fn count_exposed_rows(cluster: &Cluster, key_version: i32) -> i64 {
    let query = format!(
        "SELECT count(*) FROM clonesafe.sql_functions
        WHERE substr(encrypted_credentials, 1, 4) <> int4send({key_version}) OR EXISTS (
            SELECT FROM generate_series(1, length(encrypted_credentials)) AS start
            WHERE sha256(substr(encrypted_credentials, start, 24)) = commit_secret_hash)"
    );
    cluster.query_count(&query).await
}

#[tokio::test]
async fn role_credentials_are_encrypted_and_follow_a_key_rotation() {
    let cluster = start_cluster(Cluster::create_builder()).await;
    assert_eq!(count_exposed_rows(&cluster, 1).await, 0);
    assert_eq!(count_exposed_rows(&cluster, 2).await, 1);
    let output = cluster.run_client(&["keys", "rotate", "secret"]).await;
    output.assert_success();
    assert_eq!(count_exposed_rows(&cluster, 2).await, 0);

    // With a timeout, the server polls each PID, and fails if another user's process has reused one.
    let script =
        "CREATE TABLE public.old_backends AS SELECT pid, backend_start FROM pg_stat_activity
            WHERE application_name = 'clonesafe-sql';
        SELECT pg_terminate_backend(pid) FROM public.old_backends";
    execute_script(&cluster, script).await;
    let is_old = "(pid, backend_start) IN (TABLE public.old_backends)";
    wait_for_backends(&cluster, is_old, |count| count == 0).await;
    run_steps(&cluster, json!([insert_item("a")])).await;
    assert_eq!(take_items(&cluster).await, ["a"]);
}
