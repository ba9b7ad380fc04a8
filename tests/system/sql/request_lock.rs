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

/// One function's share of the backends.
const BACKEND_COUNT: usize = 24;

/// Returns whether another request commits while [`BACKEND_COUNT`] retries wait for their first
/// executions, `waiter_count` of them on a backend.
async fn commits_beside_waiting_retries(cluster: &Cluster, waiter_count: usize) -> bool {
    let holder = cluster.connect_database().await;
    let request_ids = [(); BACKEND_COUNT].map(|()| create_request_id());
    holder.batch_execute("BEGIN").await.unwrap();
    let insert =
        "INSERT INTO clonesafe.running_requests SELECT 'fn_sql_programs', unnest($1::text[])";
    holder
        .execute(insert, &[&request_ids.as_slice()])
        .await
        .unwrap();
    let (client, payload) = (
        cluster.get_client(),
        json!({"steps": [["a", "query", "SELECT 1"]]}),
    );
    let retries = (request_ids.iter())
        .map(|id| client.invoke_until_acknowledged(PROGRAM_FUNCTION, id, &payload));
    let invoke_other = async {
        let is_waiting = "wait_event = 'transactionid' AND clock_timestamp() - query_start > '1 s'";
        wait_for_backends(cluster, is_waiting, |count| {
            usize::try_from(count).unwrap() >= waiter_count
        })
        .await;
        let request_id = create_request_id();
        let is_exhausted = async || {
            cluster
                .read_all_logs()
                .contains("got no database connection in time")
        };
        let has_committed = tokio::select! {
            _ = client.invoke_until_acknowledged(PROGRAM_FUNCTION, &request_id, &payload) => !is_exhausted().await,
            () = wait_until("the backends are exhausted", is_exhausted) => false,
        };
        holder.batch_execute("ROLLBACK").await.unwrap();
        has_committed
    };
    tokio::join!(futures::future::join_all(retries), invoke_other).1
}

#[tokio::test]
async fn retries_that_wait_for_their_first_executions_leave_backends_to_other_requests() {
    let mut cluster = start_program_cluster(Cluster::create_builder()).await;
    assert!(
        commits_beside_waiting_retries(&cluster, 4).await,
        "the retries took every backend"
    );
    restart_with_faults(&mut cluster, &["skip_sql_waiter_limit"]).await;
    assert!(
        !commits_beside_waiting_retries(&cluster, BACKEND_COUNT).await,
        "the negative control has no effect"
    );
}
