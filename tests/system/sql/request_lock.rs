//! Two executions of one request.

use super::failures::{BARRIER_STEP, IS_AT_BARRIER, close_barrier};
use super::programs::*;
use super::*;

/// Starts a second execution while the first has a row's lock, and returns whether the request's
/// committed execution has updated that row.
async fn updates_claimed_row(cluster: &Cluster) -> bool {
    let claim = "UPDATE accounts SET balance = 0
        WHERE id IN (SELECT id FROM accounts WHERE id = 1 FOR UPDATE SKIP LOCKED)";
    let wait_if_claimed = format!("{BARRIER_STEP} FROM accounts WHERE balance = 0");
    let payload = json!({"steps": [["a", "query", claim], ["a", "query", wait_if_claimed]]});
    execute_script(cluster, "UPDATE fn_sql_programs.accounts SET balance = 100").await;
    let (barrier, request_id) = (close_barrier(cluster).await, create_request_id());
    let invoke = async |index: usize| {
        let client = &cluster.clients[index];
        (client.invoke_until_acknowledged(PROGRAM_FUNCTION, &request_id, &payload)).await
    };
    let retry = async {
        wait_for_backends(cluster, IS_AT_BARRIER, |count| count > 0).await;
        let wait = wait_for_backends(cluster, "wait_event = 'transactionid'", |count| count > 0);
        let mut retry = Box::pin(invoke(1));
        let is_answered = tokio::select! {
            _ = &mut retry => true,
            () = wait => false,
        };
        drop(barrier);
        if !is_answered {
            retry.await;
        }
    };
    tokio::join!(invoke(0), retry);
    let query = "SELECT count(*) FROM fn_sql_programs.accounts WHERE balance = 0";
    cluster.query_count(query).await == 1
}

#[tokio::test]
async fn ha_cluster_keeps_a_retry_from_skipping_the_lock_of_its_own_request() {
    let builder = Cluster::create_builder().add_arguments(&["--ha"]);
    let mut cluster = start_program_cluster(builder).await;
    assert!(
        updates_claimed_row(&cluster).await,
        "the retry skipped the row"
    );
    restart_with_faults(&mut cluster, &["skip_request_lock"]).await;
    assert!(
        !updates_claimed_row(&cluster).await,
        "the negative control has no effect"
    );
}

/// A timeout in the handler can have fired during the wait, and have decided its result.
#[tokio::test]
async fn execution_that_has_waited_for_another_one_is_repeated() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let holder = cluster.connect_database().await;
    let script =
        "CREATE SEQUENCE public.statements; GRANT USAGE ON public.statements TO PUBLIC; COMMIT;
        BEGIN; INSERT INTO clonesafe.running_requests VALUES ('fn_sql_programs', 'waiter')";
    holder.batch_execute(script).await.unwrap();
    let payload = json!({"steps": [["a", "query", "SELECT nextval('statements')"]]});
    let client = cluster.get_client();
    let release = async {
        let is_waiting =
            "wait_event = 'transactionid' AND clock_timestamp() - query_start > '300 ms'";
        wait_for_backends(&cluster, is_waiting, |count| count > 0).await;
        holder.batch_execute("ROLLBACK").await.unwrap();
    };
    let (response, ()) = tokio::join!(
        client.invoke_until_acknowledged(PROGRAM_FUNCTION, "waiter", &payload),
        release
    );
    assert_eq!(
        response.parse_json(),
        json!(["1"]),
        "the waiter has run a statement"
    );
    wait_until("the waiter is aborted", async || {
        cluster
            .read_all_logs()
            .contains("has waited for another execution")
    })
    .await;
}
