//! P4: nothing from a worker leaves its host before the takeover of its slot is durable.

use std::time::Duration;

use clonesafe_protocol::rpc::RouteMode;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use tokio::net::TcpListener;

use super::function::{
    Dispatcher, SINGLE_USE, SKIP_TRIAL_RESUME, count_executions, deploy_function, release_barrier,
    release_barriers_during, wait_for_barrier,
};
use super::history::count_entries;
use super::{Verdict, assert_violation, require};
use crate::harness::{Binary, Cluster, ExtraNode, Pause, wait_for_value, wait_until};

const BLOCKED_TAKEOVER_QUERY: &str =
    "SELECT count(*) FROM pg_locks WHERE relation = 'clonesafe.slots'::regclass AND NOT granted";
/// How long a takeover stays blocked.
const BLOCK_DURATION: Duration = Duration::from_secs(1);
const ANSWER_DELAY: Duration = Duration::from_secs(3);

async fn start_cluster(settings: &[&str], faults: &[&str]) -> (Cluster, Dispatcher) {
    let cluster = Cluster::start_with_faults(&[faults, &[SKIP_TRIAL_RESUME]].concat()).await;
    deploy_function(&cluster, "cold", settings).await;
    let address = cluster.get_node("host-0").address.unwrap();
    let dispatcher = Dispatcher::connect_host(&cluster, &address, "cold").await;
    (cluster, dispatcher)
}

/// What happened while a worker's takeover was blocked, and the outcome after that.
struct Observation {
    has_handler_started: bool,
    has_host_answered: bool,
    outcome: Outcome,
}

async fn block_takeover(settings: &str, action: &str, faults: &[&str]) -> Observation {
    let (cluster, mut dispatcher) = start_cluster(&[SINGLE_USE, settings], faults).await;
    dispatcher.route_mode = (action == "read").then_some(RouteMode::Read);
    let blocker = cluster.connect_database().await;
    let script = "BEGIN; LOCK clonesafe.slots IN SHARE MODE";
    blocker.batch_execute(script).await.unwrap();
    let dispatch = dispatcher.spawn_dispatch("blocked", action);
    release_barriers_during(&cluster, async {
        wait_until("the takeover is blocked", async || {
            dispatch.is_finished() || cluster.query_count(BLOCKED_TAKEOVER_QUERY).await > 0
        })
        .await;
        tokio::time::sleep(BLOCK_DURATION).await;
        let has_handler_started = count_executions(&cluster, "blocked") > 0;
        let has_host_answered = dispatch.is_finished();
        drop(blocker);
        Observation {
            has_handler_started,
            has_host_answered,
            outcome: dispatch.await.unwrap().unwrap(),
        }
    })
    .await
}

#[tokio::test]
async fn handler_runs_before_its_takeover_and_the_response_waits_for_it() {
    let observation = block_takeover("", "", &[]).await;
    assert!(observation.has_handler_started && !observation.has_host_answered);
    assert!(matches!(observation.outcome, Outcome::Acknowledgement(_)));
}

#[tokio::test]
async fn function_error_waits_for_the_takeover_unless_that_is_skipped() {
    for faults in [&[][..], &["skip_separate_takeover"]] {
        let observation = block_takeover("", "wait-and-fail", faults).await;
        assert_eq!(observation.has_host_answered, !faults.is_empty());
        assert!(matches!(observation.outcome, Outcome::FunctionError(_)));
    }
}

#[tokio::test]
async fn response_to_a_read_waits_for_the_takeover_unless_that_is_skipped() {
    for faults in [&[][..], &["skip_separate_takeover"]] {
        let Observation {
            has_host_answered,
            outcome,
            ..
        } = block_takeover("", "read", faults).await;
        assert_eq!(has_host_answered, !faults.is_empty());
        assert!(
            matches!(outcome, Outcome::Acknowledgement(_)),
            "{outcome:?}"
        );
    }
}

#[tokio::test]
async fn hook_error_waits_for_the_takeover_unless_that_is_skipped() {
    for faults in [&[][..], &["skip_separate_takeover"]] {
        let observation = block_takeover("env.HOOK = 'fail'", "", faults).await;
        assert_eq!(observation.has_host_answered, !faults.is_empty());
        let outcome = observation.outcome;
        assert!(
            matches!(&outcome, Outcome::Refused(cause) if cause.contains("hook failed")),
            "{outcome:?}"
        );
    }
}

#[tokio::test]
async fn worker_with_sql_or_outbound_access_starts_after_its_takeover_unless_that_is_deferred() {
    let destination = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = destination.local_addr().unwrap().port();
    for settings in [
        "sql = {}",
        &format!("outbound = [{{destination = 'localhost:{port}'}}]"),
    ] {
        let observation = block_takeover(settings, "", &[]).await;
        assert!(!observation.has_handler_started, "{settings}");
        assert!(matches!(observation.outcome, Outcome::Acknowledgement(_)));
        let observation = block_takeover(settings, "", &["defer_every_takeover"]).await;
        assert!(observation.has_handler_started, "{settings}");
    }
}

async fn check_unused_worker(faults: &[&str]) -> Verdict {
    let (cluster, dispatcher) = start_cluster(&["env.HOOK = 'wait'"], faults).await;
    let dispatch = dispatcher.spawn_dispatch("cancelled", "");
    let worker = wait_for_barrier(|| cluster.list_workers()).await;
    dispatch.abort();
    // The host reads the cancellation before a later call on the same connection.
    dispatch.await.unwrap_err();
    dispatcher
        .spawn_dispatch("", "")
        .await
        .unwrap()
        .unwrap_err();
    release_barrier(&worker);
    let query = format!(
        "SELECT count(*) FROM clonesafe.slots WHERE generation = {}",
        worker.generation
    );
    match faults {
        [] => {
            wait_until("the takeover commits", async || {
                cluster.query_count(&query).await == 1
            })
            .await
        }
        _ => assert_eq!(cluster.query_count(&query).await, 0),
    }
    // The lease node's answer follows the commit.
    tokio::time::sleep(ANSWER_DELAY).await;

    let _pause = Pause::stop_process(cluster.get_node("lease-0").pid);
    let dispatch = dispatcher.spawn_dispatch("warm", "wait-and-fail");
    let outcome = release_barriers_during(&cluster, dispatch)
        .await
        .unwrap()
        .unwrap();
    assert_eq!(count_executions(&cluster, "cancelled"), 0);
    require!(
        matches!(outcome, Outcome::FunctionError(_)),
        "the error was withheld: {outcome:?}"
    );
    Ok(())
}

#[tokio::test]
async fn unused_warm_worker_returns_a_function_error_without_the_lease_service() {
    check_unused_worker(&[]).await.unwrap();
}

#[tokio::test]
async fn unused_warm_worker_needs_the_lease_service_without_its_idle_takeover() {
    let verdict = check_unused_worker(&["skip_idle_takeover"]).await;
    assert_violation(verdict, "the error was withheld");
}

/// Leaves the host only a node of the released version for `role`.
async fn replace_with_released_node(cluster: &Cluster, role: &str) -> (Pause, ExtraNode) {
    let node = cluster
        .start_node_with_binary(Binary::Released, role, role, |_| {})
        .await;
    (
        Pause::stop_process(cluster.get_node(&format!("{role}-0")).pid),
        node,
    )
}

async fn check_released_ledger_node(faults: &[&str]) -> Verdict {
    let (cluster, dispatcher) = start_cluster(&[SINGLE_USE], faults).await;
    let dispatch = dispatcher.spawn_dispatch("deferred", "wait");
    let worker = wait_for_barrier(|| cluster.list_workers()).await;
    let _replacement = replace_with_released_node(&cluster, "ledger").await;
    release_barrier(&worker);
    let outcome = dispatch.await.unwrap().unwrap();
    require!(
        matches!(outcome, Outcome::Acknowledgement(_)),
        "the commit was rejected: {outcome:?}"
    );
    assert_eq!(count_entries(&cluster, "deferred").await, 2);

    // The next worker's takeover precedes its commit.
    let count_rejections = || {
        cluster
            .read_log("extra-ledger")
            .matches("fenced a commit")
            .count()
    };
    let expected_count = count_rejections();
    dispatcher
        .spawn_dispatch("durable", "")
        .await
        .unwrap()
        .unwrap();
    assert_eq!(count_entries(&cluster, "durable").await, 2);
    assert!(expected_count > 0 && count_rejections() == expected_count);
    Ok(())
}

#[tokio::test]
async fn first_commit_succeeds_through_a_released_ledger_node() {
    check_released_ledger_node(&[]).await.unwrap();
}

#[tokio::test]
async fn first_commit_fails_if_a_released_ledger_nodes_rejection_is_trusted() {
    let verdict = check_released_ledger_node(&["trust_released_ledger"]).await;
    assert_violation(verdict, "the commit was rejected");
}

#[tokio::test]
async fn function_error_is_withheld_if_a_released_lease_node_gets_its_takeover() {
    let (cluster, dispatcher) = start_cluster(&[SINGLE_USE], &[]).await;
    let dispatch = dispatcher.spawn_dispatch("deferred", "wait-and-fail");
    let worker = wait_for_barrier(|| cluster.list_workers()).await;
    let _replacement = replace_with_released_node(&cluster, "lease").await;
    release_barrier(&worker);
    let outcome = dispatch.await.unwrap().unwrap();
    assert!(matches!(outcome, Outcome::Aborted(_)), "{outcome:?}");

    let retry = wait_for_value("a worker resumes", async || {
        let outcome = dispatcher
            .spawn_dispatch("durable", "wait-and-fail")
            .await
            .unwrap();
        Some(outcome.unwrap()).filter(|outcome| !matches!(outcome, Outcome::Refused(_)))
    });
    let outcome = release_barriers_during(&cluster, retry).await;
    assert!(matches!(outcome, Outcome::FunctionError(_)), "{outcome:?}");
}
