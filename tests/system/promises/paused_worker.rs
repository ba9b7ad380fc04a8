//! A worker that is paused between its restore and its first request delays no client.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::function::{
    SKIP_TRIAL_RESUME, deploy_function, release_barrier, visit_workers_during, wait_for_barrier,
};
use super::history::History;
use crate::harness::{Cluster, Pause, Signal, Worker, send_signal, wait_until};

const PAUSE_DURATION: Duration = Duration::from_secs(30);

/// A host prefers the worker that became idle last, so another one could get every later request.
/// None replaces them, because a new worker stays at the barrier of its hook.
async fn kill_other_workers(cluster: &Cluster, survivor: Worker) {
    wait_until("only the paused worker is left", async || {
        let workers = cluster.list_workers();
        for worker in workers.iter().filter(|worker| **worker != survivor) {
            send_signal(worker.pid, Signal::KILL);
        }
        workers == [survivor]
    })
    .await;
}

/// Returns whether the paused worker outlived its pause.
async fn pause_worker_during_its_restore(faults: &[&str]) -> bool {
    let cluster = Cluster::start_with_faults(&[faults, &[SKIP_TRIAL_RESUME]].concat()).await;
    deploy_function(
        &cluster,
        "paused",
        &["env.HOOK = 'wait'", "hook_timeout = '5s'"],
    )
    .await;
    let history = History::new(&cluster);
    let client = history.clone();
    let attempt = tokio::spawn(async move { client.send_attempt("paused", "request", "").await });
    let paused_worker = wait_for_barrier(|| cluster.list_workers()).await;
    let pause = Pause::stop_process(paused_worker.pid);
    let pause_end = Instant::now() + PAUSE_DURATION;

    let release_others = |worker: &Worker| _ = *worker != paused_worker && release_barrier(worker);
    let response = visit_workers_during(&cluster, release_others, attempt).await;
    let response = response.unwrap().unwrap();
    assert!(response.is_acknowledged(), "{response:?}");
    assert_ne!(response.get_generation(), paused_worker.generation);

    sleep_until(pause_end).await;
    let has_survived = cluster.list_workers().contains(&paused_worker);
    if has_survived {
        kill_other_workers(&cluster, paused_worker).await;
        assert!(release_barrier(&paused_worker));
        drop(pause);
        // The worker's own generation is still valid, so it may serve other requests.
        let mut index = 0;
        wait_until("the continued worker serves a request", async || {
            index += 1;
            let request_id = format!("later-{index}");
            let response = history.send_attempt("paused", &request_id, "").await;
            response.is_some_and(|response| {
                response.is_acknowledged() && response.get_generation() == paused_worker.generation
            })
        })
        .await;
    } else {
        // The PID may belong to another process by now.
        std::mem::forget(pause);
    }
    let replay = history
        .retry_until_acknowledged("paused", "request", "")
        .await;
    assert!(replay.is_replayed());
    history.check_ledger(&cluster).await.unwrap();
    has_survived
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn worker_paused_for_30_seconds_is_terminated_and_another_serves_its_request() {
    assert!(!pause_worker_during_its_restore(&[]).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn worker_that_continues_after_30_seconds_does_not_commit_its_request_again() {
    assert!(pause_worker_during_its_restore(&["skip_local_fence"]).await);
}
