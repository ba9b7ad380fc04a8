//! P5: a request ID has one commit and one response body, however often it is sent.

use futures::future::join_all;

use super::function::{
    count_executions, deploy_function, is_at_barrier, release_barriers_during, wait_for_barrier,
};
use super::history::{History, count_entries};
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, ClusterBuilder, Pause, wait_until};

const NO_DEDUPLICATION: &[&str] = &["skip_deduplication"];
const SECOND_COMMIT: &str = "other entries than those of one commit";
/// Both crash faults apply to this request ID.
const CRASH_REQUEST_ID: &str = "crash-after-commit";

async fn start_cluster(builder: ClusterBuilder, faults: &[&str]) -> (Cluster, History) {
    let cluster = builder.inject_faults(faults).start_cluster().await;
    deploy_function(&cluster, "once", &[]).await;
    let history = History::new(&cluster);
    (cluster, history)
}

/// Two gateways cannot coalesce each other's requests, so the database has to decide.
async fn check_concurrent_duplicates(faults: &[&str]) -> Verdict {
    let (cluster, history) =
        start_cluster(Cluster::create_builder().set_host_count(2), faults).await;
    let gateway = cluster.start_extra_node("gateway", "second", |_| {}).await;
    let clients = [history.clone(), history.clone_for_gateway(&gateway)];
    clients[1]
        .retry_until_acknowledged("once", "readiness", "")
        .await;
    let requests = clients.into_iter().cycle().take(100).map(|client| {
        tokio::spawn(async move {
            client
                .retry_until_acknowledged("once", "same", "wait")
                .await
        })
    });
    let requests = join_all(requests);
    wait_until("two executions run at once", async || {
        cluster
            .list_workers()
            .into_iter()
            .filter(is_at_barrier)
            .count()
            >= 2
    })
    .await;
    let responses = release_barriers_during(&cluster, requests).await;
    history.check_record(&cluster).await?;
    let originals = responses
        .iter()
        .filter(|response| !response.as_ref().unwrap().is_replayed());
    require!(
        originals.count() <= 1,
        "several responses are not marked as replayed"
    );
    Ok(())
}

async fn check_disconnected_client(faults: &[&str]) -> Verdict {
    let (cluster, history) = start_cluster(Cluster::create_builder(), faults).await;
    // Dropping an HTTP/1.1 request closes its connection.
    tokio::select! {
        response = cluster.get_client().invoke_function("once", "abandoned", r#""wait""#) => {
            panic!("answered during the handler: {response:?}")
        }
        _ = wait_for_barrier(|| cluster.list_workers()) => {}
    }
    let commit = wait_until("the abandoned request is committed", async || {
        count_entries(&cluster, "abandoned").await > 0
    });
    release_barriers_during(&cluster, commit).await;
    let retry = history.retry_until_acknowledged("once", "abandoned", "wait");
    let retry = release_barriers_during(&cluster, retry).await;
    history.check_record(&cluster).await?;
    require!(retry.is_replayed(), "the retry is not marked as replayed");
    Ok(())
}

async fn check_crash_after_commit(node_name: &str, faults: &[&str]) -> Verdict {
    let (cluster, history) = start_cluster(Cluster::create_builder(), faults).await;
    let original_pid = cluster.get_node(node_name).pid;
    let send_twice = async {
        for _ in 0..2 {
            history
                .retry_until_acknowledged("once", CRASH_REQUEST_ID, "")
                .await;
        }
        wait_until("the node has crashed and is restarted", async || {
            cluster.get_node(node_name).pid != original_pid
        })
        .await;
    };
    // Without deduplication every retry commits and crashes, so none is ever acknowledged.
    let second_commit = wait_until(
        "the request is acknowledged or committed twice",
        async || count_entries(&cluster, CRASH_REQUEST_ID).await > 2,
    );
    tokio::select! {
        () = send_twice => {}
        () = second_commit => {}
    }
    history.check_record(&cluster).await
}

/// With one worker, the log has every earlier execution once it has that of `marker_id`.
async fn count_settled_executions(cluster: &Cluster, history: &History, marker_id: &str) -> usize {
    history
        .retry_until_acknowledged("once", marker_id, "")
        .await;
    wait_until("the marker request is logged", async || {
        count_executions(cluster, marker_id) > 0
    })
    .await;
    count_executions(cluster, "committed")
}

async fn check_replay_runs_no_handler(faults: &[&str]) -> Verdict {
    let builder = Cluster::create_builder().add_arguments(&["--max-workers=1"]);
    let (cluster, history) = start_cluster(builder, faults).await;
    let send_request = || history.retry_until_acknowledged("once", "committed", "");
    send_request().await;
    let expected_count = count_settled_executions(&cluster, &history, "before").await;
    send_request().await;
    let execution_count = count_settled_executions(&cluster, &history, "after").await;
    require!(execution_count == expected_count, "the handler ran again");

    let pause = Pause::stop_process(cluster.get_node("lease-0").pid);
    assert!(send_request().await.is_replayed());
    cluster.wait_until_no_worker_is_left().await;
    assert!(send_request().await.is_replayed());
    drop(pause);
    let execution_count = count_settled_executions(&cluster, &history, "recovered").await;
    require!(
        execution_count == expected_count,
        "the handler ran during the outage"
    );
    history.check_record(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hundred_concurrent_duplicates_get_one_commit_and_one_body() {
    check_concurrent_duplicates(&[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_duplicates_commit_twice_without_deduplication() {
    assert_violation(
        check_concurrent_duplicates(NO_DEDUPLICATION).await,
        SECOND_COMMIT,
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disconnected_client_gets_the_committed_body_on_its_retry() {
    check_disconnected_client(&[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disconnected_client_commits_twice_without_deduplication() {
    assert_violation(
        check_disconnected_client(NO_DEDUPLICATION).await,
        SECOND_COMMIT,
    );
}

#[tokio::test]
async fn ledger_crash_between_commit_and_response_gives_one_commit() {
    check_crash_after_commit("ledger-0", &["crash_after_commit"])
        .await
        .unwrap();
}

#[tokio::test]
async fn ledger_crash_commits_twice_without_deduplication() {
    let faults = ["crash_after_commit", "skip_deduplication"];
    assert_violation(
        check_crash_after_commit("ledger-0", &faults).await,
        SECOND_COMMIT,
    );
}

#[tokio::test]
async fn host_crash_between_commit_and_response_gives_one_commit() {
    check_crash_after_commit("host-0", &["crash_before_response"])
        .await
        .unwrap();
}

#[tokio::test]
async fn host_crash_commits_twice_without_deduplication() {
    let faults = ["crash_before_response", "skip_deduplication"];
    assert_violation(
        check_crash_after_commit("host-0", &faults).await,
        SECOND_COMMIT,
    );
}

#[tokio::test]
async fn committed_request_runs_no_handler_even_without_the_lease_service() {
    check_replay_runs_no_handler(&[]).await.unwrap();
}

#[tokio::test]
async fn committed_request_runs_its_handler_again_without_deduplication() {
    assert_violation(
        check_replay_runs_no_handler(NO_DEDUPLICATION).await,
        "ran again",
    );
}
