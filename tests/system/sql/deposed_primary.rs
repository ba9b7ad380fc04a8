//! Answers that rest on reads from a primary that has lost its standbys.

use super::programs::*;
use super::*;

/// Takes the standbys away while the handler waits in a query, after which it raises.
async fn fail_handler_without_standbys(cluster: &Cluster) -> Response {
    run_steps(cluster, json!(["SELECT 1"])).await;
    let payload =
        json!({"steps": ["SELECT pg_advisory_xact_lock(1)", "TABLE items"], "raises": true});
    let request_id = create_request_id();
    let client = cluster.get_client();
    let invoke = async || {
        client
            .invoke_function(FUNCTION_NAME, &request_id, &payload)
            .await
    };
    send_without_standbys(cluster, invoke).await
}

/// The handler of `send_request` must wait for the advisory lock 1.
pub async fn send_without_standbys(
    cluster: &Cluster,
    send_request: impl AsyncFn() -> Response,
) -> Response {
    let database = cluster.connect_database().await;
    let execute = async |statement: &str| database.batch_execute(statement).await.unwrap();
    let set_standbys = async |names: &str| {
        execute(&format!(
            "ALTER SYSTEM SET synchronous_standby_names = '{names}'"
        ))
        .await;
        execute("SELECT pg_reload_conf()").await;
    };
    execute("SELECT pg_advisory_lock(1)").await;
    let invoke = async {
        // A request that is refused before its query has run is sent again.
        crate::harness::wait_for_value("a request has lost the standbys", async || {
            let response = send_request().await;
            let query = "SELECT count(*) FROM pg_settings WHERE name = 'synchronous_standby_names' AND setting <> ''";
            (cluster.query_count(query).await == 1).then_some(response)
        })
        .await
    };
    let depose = async {
        wait_for_backends(cluster, "wait_event = 'advisory'", |count| count > 0).await;
        set_standbys("absent").await;
        let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        wait_until("a commit waits", async || {
            cluster.query_count(query).await > 0
        })
        .await;
        execute("SELECT pg_advisory_unlock(1)").await;
    };
    let (response, ()) = tokio::join!(invoke, depose);
    set_standbys("").await;
    response
}

#[tokio::test]
async fn error_after_reads_on_a_deposed_primary_is_not_final() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    let response = fail_handler_without_standbys(&cluster).await;
    assert_ne!(response.status, 200, "the error was final: {response:?}");

    restart_with_faults(&mut cluster, &["trust_lookup_miss"]).await;
    wait_until("the negative control gives a function error", async || {
        fail_handler_without_standbys(&cluster)
            .await
            .is_function_error()
    })
    .await;
}

/// Returns whether a hook has got the result of a query that ran after the standbys were lost.
async fn is_hook_answered_without_standbys(cluster: &Cluster) -> bool {
    let (request_id, payload) = (create_request_id(), json!({"steps": []}));
    let client = cluster.get_client();
    let invoke = async || {
        client
            .invoke_function(PROGRAM_FUNCTION, &request_id, &payload)
            .await
    };
    send_without_standbys(cluster, invoke).await;
    let output = cluster.run_client(&["logs", PROGRAM_FUNCTION]).await;
    output.stdout.contains("absent")
}

#[tokio::test]
async fn hook_gets_no_rows_from_a_deposed_primary() {
    let mut cluster = Cluster::start_default().await;
    let query = "SELECT pg_advisory_xact_lock(1); SHOW synchronous_standby_names";
    let steps = format!("--env=HOOK_STEPS={}", json!([["a", "query", query]]));
    let options = [&steps, "--max-invocations-per-worker=1"];
    cluster.deploy_directory(PROGRAM_DIRECTORY, &options).await;
    assert!(
        !is_hook_answered_without_standbys(&cluster).await,
        "the hook has read a deposed primary"
    );

    restart_with_faults(&mut cluster, &["trust_lookup_miss"]).await;
    wait_until("the negative control answers the hook", async || {
        is_hook_answered_without_standbys(&cluster).await
    })
    .await;
}
