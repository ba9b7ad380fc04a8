//! A function that requests a lock of the runner.

use super::*;

const SUSPENSION_QUERY: &str =
    "SELECT count(*) FROM clonesafe.sql_functions WHERE suspended_until > now()";
const GENERATIONS_LOCK: &str = "SELECT pg_advisory_xact_lock(hashtext('clonesafe.generations'), 0)";
/// Requests the table's exclusive lock before it checks the role's privileges.
const TABLE_LOCK: &str = "CREATE RULE added AS ON INSERT TO clonesafe.slots DO NOTHING";
const CATALOG_LOCK: &str = "CREATE RULE added AS ON INSERT TO pg_seclabel DO NOTHING";
const ROUND_LOCK: &str =
    "CREATE RULE added AS ON INSERT TO clonesafe_api.trigger_rounds DO NOTHING";
/// The default on a server that clonesafe has not initialized.
const LOCK_GRANT_SQL: &str =
    "GRANT EXECUTE ON FUNCTION pg_advisory_xact_lock(integer, integer) TO PUBLIC";

/// Invokes the function, which runs `statement` and then sleeps, until it is suspended and the request
/// has its final response. An unanswered request would run `statement` again after the suspension.
async fn invoke_until_suspended(cluster: &Cluster, statement: &str) {
    let payload = json!({"steps": [statement, "SELECT pg_sleep(60)"]});
    let invoke = invoke_until_answered(cluster, FUNCTION_NAME, payload);
    let suspension = wait_until("the function is suspended", async || {
        cluster.query_count(SUSPENSION_QUERY).await == 1
    });
    tokio::join!(invoke, suspension);
}

/// A retry or a hedge that got its backend before the suspension causes another one.
async fn end_suspension(cluster: &Cluster) {
    wait_until("the function runs SQL again", async || {
        let script = "UPDATE clonesafe.sql_functions SET suspended_until = now()";
        execute_script(cluster, script).await;
        let payload = json!({"steps": ["SELECT 1"]});
        let response = invoke_until_answered(cluster, FUNCTION_NAME, payload).await;
        let is_suspended = cluster.query_count(SUSPENSION_QUERY).await == 1;
        assert!(
            response.is_acknowledged() || is_suspended,
            "the request failed without a suspension: {response:?}"
        );
        !is_suspended
    })
    .await;
}

/// Returns whether the runner's statements for a grant get their locks within 1 s.
async fn can_grant(cluster: &Cluster) -> bool {
    let script = "SET lock_timeout = '1s'; SELECT clonesafe.allocate_generations(1, 0);
        UPDATE clonesafe.slots SET generation = NULL WHERE false";
    let database = cluster.connect_database().await;
    database.batch_execute(script).await.is_ok()
}

async fn check_refused_locks(cluster: &Cluster) {
    let lock_functions = "SELECT count(*) FROM pg_proc WHERE prosrc LIKE 'pg%advisory%int4'
        AND has_function_privilege(oid, 'EXECUTE')";
    let steps = json!([
        GENERATIONS_LOCK,
        TABLE_LOCK,
        "SELECT clonesafe.lock_catalog()",
        lock_functions,
        "SELECT true FROM pg_advisory_xact_lock(1)",
    ]);
    let expected = json!(["error 42501", "error 42501", "error 42501", 0, true]);
    assert_eq!(run_steps(cluster, steps).await, expected);
}

#[tokio::test]
async fn function_is_refused_the_locks_of_the_runner_or_else_suspended() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    // An open transaction, like a backup's, makes a request for a table's lock wait.
    let reader = cluster.connect_database().await;
    let script = "BEGIN; SELECT FROM clonesafe.slots, pg_seclabel, clonesafe_api.trigger_rounds";
    reader.batch_execute(script).await.unwrap();
    check_refused_locks(&cluster).await;

    // The negative control of those refusals. With these privileges, only the monitor remains.
    execute_script(&cluster, &format!("{SCHEMA_GRANT_SQL}; {LOCK_GRANT_SQL}")).await;
    let own_locks =
        "SELECT pg_advisory_xact_lock(1, 0); LOCK items; CREATE TABLE added (id serial);
        DROP TABLE added; SELECT true FROM pg_sleep(0.5)";
    assert_eq!(run_steps(&cluster, json!([own_locks])).await, json!([true]));
    assert_eq!(cluster.query_count(SUSPENSION_QUERY).await, 0);
    for statement in [GENERATIONS_LOCK, TABLE_LOCK, CATALOG_LOCK, ROUND_LOCK] {
        invoke_until_suspended(&cluster, statement).await;
        assert!(can_grant(&cluster).await);
        wait_for_backends(&cluster, "true", |count| count == 0).await;
        let payload = json!({"steps": ["SELECT 1"]});
        let response = invoke_until_answered(&cluster, FUNCTION_NAME, payload).await;
        assert!(response.body.contains("is suspended"), "{response:?}");
        end_suspension(&cluster).await;
    }
    drop(reader);

    restart_with_faults(&mut cluster, &["skip_lock_monitor"]).await;
    end_suspension(&cluster).await;
    let blocked_grant = wait_until("a grant is blocked", async || !can_grant(&cluster).await);
    tokio::select! {
        () = invoke_until_suspended(&cluster, GENERATIONS_LOCK) => panic!("the monitor is running"),
        () = blocked_grant => {}
    }
}
