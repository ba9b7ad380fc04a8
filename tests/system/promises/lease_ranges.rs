//! P4 and P6 while lease nodes that hold ranges of generations are paused and killed.

use std::time::Duration;

use clonesafe_protocol::rpc::invoke_response::Outcome;
use tokio::time::{Instant, sleep_until};

use super::function::{Dispatcher, SINGLE_USE, count_executions, deploy_function};
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, Pause, Signal, is_running, send_signal, wait_for_value, wait_until};

/// The end of the pause, during which the other lease node is down too.
const OUTAGE_DURATION: Duration = Duration::from_secs(2);

/// Requires the next worker that runs to commit, with a generation above `last_generation`.
async fn check_next_resume(dispatcher: &Dispatcher, last_generation: &mut u64) -> Verdict {
    let request_id = format!("after-{last_generation}");
    let outcome = wait_for_value("a worker resumes", async || {
        let outcome = dispatcher.spawn_dispatch(&request_id, "").await.unwrap();
        Some(outcome.unwrap()).filter(|outcome| !matches!(outcome, Outcome::Refused(_)))
    });
    let outcome = outcome.await;
    let generation = match &outcome {
        Outcome::Acknowledgement(item) => item.response.as_ref().unwrap().generation,
        _ => 0,
    };
    require!(
        generation > std::mem::replace(last_generation, generation),
        "{request_id} got an outdated generation: {outcome:?}"
    );
    Ok(())
}

async fn check_lease_failures(pause_duration: Duration, faults: &[&str]) -> Verdict {
    let cluster = Cluster::start_with_faults(faults).await;
    deploy_function(&cluster, "cold", &[SINGLE_USE]).await;
    let address = cluster.get_node("host-0").address.unwrap();
    let dispatcher = Dispatcher::connect_host(&cluster, &address, "cold").await;
    let mut last_generation = 0;
    check_next_resume(&dispatcher, &mut last_generation).await?;

    let second_node = cluster.start_extra_node("lease", "second", |_| {}).await;
    let pause = Pause::stop_process(cluster.get_node("lease-0").pid);
    let outage_time = Instant::now() + pause_duration - OUTAGE_DURATION;
    check_next_resume(&dispatcher, &mut last_generation).await?;
    sleep_until(outage_time).await;
    send_signal(second_node.get_pid(), Signal::KILL);
    wait_until("the node has exited", async || {
        !is_running(second_node.get_pid())
    })
    .await;
    let dispatch = dispatcher.spawn_dispatch("outage", "");
    tokio::time::sleep(OUTAGE_DURATION).await;
    assert_eq!(count_executions(&cluster, "outage"), 0);

    drop(pause);
    dispatch.await.unwrap().unwrap();
    check_next_resume(&dispatcher, &mut last_generation).await?;
    cluster.kill_node("lease-0").await;
    check_next_resume(&dispatcher, &mut last_generation).await
}

#[tokio::test]
async fn generations_increase_while_lease_nodes_are_paused_and_killed() {
    check_lease_failures(Duration::from_secs(30), &[])
        .await
        .unwrap();
    check_lease_failures(OUTAGE_DURATION, &["reserve_full_ranges"])
        .await
        .unwrap();
}

#[tokio::test]
async fn paused_lease_node_grants_an_outdated_generation_without_the_floor() {
    // The node would replace a short range as soon as it continues.
    let faults = ["ignore_generation_floor", "reserve_full_ranges"];
    let verdict = check_lease_failures(OUTAGE_DURATION, &faults).await;
    assert_violation(verdict, "outdated generation");
}
