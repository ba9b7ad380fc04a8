//! P2 and P4 under the Java and Node runtimes. One image serves all scenarios and their controls.

use std::fs::File;
use std::time::Duration;

use super::function::{
    SKIP_TRIAL_RESUME, count_executions, find_barrier_path, release_barrier,
    release_barriers_during, visit_workers_during,
};
use super::history::{History, count_entries};
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, Worker, wait_for_value};

/// Longer than the function's `hook_timeout`.
const OVERRUN_DURATION: Duration = Duration::from_secs(4);

fn open_barrier(worker: &Worker) -> std::io::Result<File> {
    File::options().write(true).open(find_barrier_path(worker))
}

/// Sends attempts until one is acknowledged, or refused for `expected_cause`.
async fn check_hook_admits_no_request(
    cluster: &Cluster,
    request_id: &str,
    steer_hook: impl FnMut(&Worker),
    expected_cause: &str,
) -> Verdict {
    let history = History::new(cluster);
    let attempts = wait_for_value("the hook has decided an attempt", async || {
        let response = history.send_attempt("hooks", request_id, "").await?;
        let is_refused = response.status == 429 && response.body.contains(expected_cause);
        (is_refused || response.status == 200).then_some(response)
    });
    let response = visit_workers_during(cluster, steer_hook, attempts).await;
    require!(response.status == 429, "not refused: {response:?}");
    assert_eq!(count_executions(cluster, request_id), 0);
    assert_eq!(count_entries(cluster, request_id).await, 0);
    Ok(())
}

async fn check_overrunning_hook(cluster: &Cluster, hook_location: &str) -> Verdict {
    let release_late = |worker: &Worker| {
        let start_time = open_barrier(worker).and_then(|file| file.metadata()?.modified());
        if start_time.is_ok_and(|time| time.elapsed().unwrap_or_default() > OVERRUN_DURATION) {
            release_barrier(worker);
        }
    };
    check_hook_admits_no_request(cluster, "overrun", release_late, hook_location).await
}

async fn check_image_state(cluster: &Cluster, request_id: &str) -> Verdict {
    let history = History::new(cluster);
    let request = history.retry_until_acknowledged("hooks", request_id, "");
    let output = release_barriers_during(cluster, request).await.parse_json();
    history.check_ledger(cluster).await?;
    assert_eq!(output["has_image_credential"], false);
    let result = output["result"].as_str().unwrap();
    require!(
        result.starts_with("Connection reset") || result == "ECONNRESET",
        "the write's result is {result}"
    );
    Ok(())
}

async fn check_function(directory: &str, hook_location: &str) {
    let mut cluster = Cluster::start_with_faults(&[SKIP_TRIAL_RESUME]).await;
    cluster.deploy_directory(directory, &[]).await;
    check_image_state(&cluster, "protected").await.unwrap();
    let fail_hook = |worker: &Worker| _ = open_barrier(worker).and_then(|file| file.set_len(1));
    let verdict = check_hook_admits_no_request(&cluster, "fail", fail_hook, "failed on purpose");
    verdict.await.unwrap();
    check_overrunning_hook(&cluster, hook_location)
        .await
        .unwrap();

    cluster.set_faults(&["skip_hook_gate", "skip_connection_reset"]);
    cluster.restart_nodes().await;
    assert_violation(check_image_state(&cluster, "unprotected").await, "is sent");
    assert_violation(
        check_overrunning_hook(&cluster, hook_location).await,
        "not refused: HTTP 200",
    );
}

#[tokio::test]
async fn java_hooks_gate_requests_and_connections_of_the_image_are_reset() {
    check_function("tests/functions/java-promises", "(Handler.java:").await;
}

#[tokio::test]
async fn node_hooks_gate_requests_and_connections_of_the_image_are_reset() {
    check_function(
        "tests/functions/node-promises",
        "waitAtBarrier (/var/task/index.mjs:",
    )
    .await;
}
