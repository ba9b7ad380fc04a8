//! P2: no request runs until its worker's restore hooks have finished.

use super::function::{
    SKIP_TRIAL_RESUME, count_executions, deploy_function, release_barriers_during, wait_for_barrier,
};
use super::history::{History, count_entries};
use super::{Verdict, assert_violation, require};
use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_hook_delays_the_request_until_it_has_finished() {
    let cluster = Cluster::start_with_faults(&[SKIP_TRIAL_RESUME]).await;
    deploy_function(
        &cluster,
        "slow",
        &["env.HOOK = 'wait'", "hook_timeout = '5s'"],
    )
    .await;
    deploy_function(&cluster, "other", &[]).await;
    let history = History::new(&cluster);
    let mut request = Box::pin(history.retry_until_acknowledged("slow", "delayed", ""));
    tokio::select! {
        response = &mut request => panic!("answered during the hook: {response:?}"),
        () = async {
            wait_for_barrier(|| cluster.list_workers()).await;
            history.retry_until_acknowledged("other", "concurrent", "").await;
        } => {}
    }
    assert_eq!(count_executions(&cluster, "delayed"), 0);
    assert_eq!(count_entries(&cluster, "delayed").await, 0);
    release_barriers_during(&cluster, request).await;
    history.check_ledger(&cluster).await.unwrap();
}

async fn check_hook_admits_no_request(hook: &str, faults: &[&str]) -> Verdict {
    let cluster = Cluster::start_with_faults(&[faults, &[SKIP_TRIAL_RESUME]].concat()).await;
    deploy_function(&cluster, hook, &[&format!("env.HOOK = '{hook}'")]).await;
    let history = History::new(&cluster);
    let response = history.send_attempt(hook, "request", "").await.unwrap();
    require!(
        response.status == 429,
        "the request was not refused: {response:?}"
    );
    assert!(response.body.contains("hook"), "{response:?}");
    cluster.wait_until_no_worker_is_left().await;
    assert_eq!(count_executions(&cluster, "request"), 0);
    assert_eq!(count_entries(&cluster, "request").await, 0);
    history.check_answers()
}

#[tokio::test]
async fn failed_hook_admits_no_request() {
    check_hook_admits_no_request("fail", &[]).await.unwrap();
}

#[tokio::test]
async fn hook_that_overruns_its_timeout_admits_no_request() {
    check_hook_admits_no_request("overrun", &[]).await.unwrap();
}

#[tokio::test]
async fn hanging_hook_admits_no_request() {
    check_hook_admits_no_request("hang", &[]).await.unwrap();
}

#[tokio::test]
async fn failed_and_overrunning_hooks_admit_a_request_without_the_gate() {
    for hook in ["fail", "overrun"] {
        let verdict = check_hook_admits_no_request(hook, &["skip_hook_gate"]).await;
        assert_violation(verdict, "not refused: HTTP 200");
    }
}
