//! P3: SIGKILL of any node under load loses no acknowledged write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use futures::future::join_all;

use super::function::{SINGLE_USE, deploy_function};
use super::history::{History, count_entries};
use super::{Verdict, assert_violation};
use crate::harness::{Cluster, wait_until};

const WARM_AND_COLD: &[&str] = &["warm", "cold"];
const CLIENT_COUNT: usize = 16;
const KILL_COUNT: usize = 3;
/// Before the first kill, and after each.
const REQUESTS_PER_PHASE: usize = 200;

#[derive(Default)]
struct Load {
    acknowledged_count: AtomicUsize,
    is_finished: AtomicBool,
}

/// Sends requests until the load is finished, and returns their IDs.
async fn run_client(
    history: History,
    load: Arc<Load>,
    function_name: &str,
    client_index: usize,
) -> Vec<String> {
    let mut request_ids = Vec::new();
    while !load.is_finished.load(Ordering::Relaxed) {
        let request_id = format!("{client_index}-{}", request_ids.len());
        history
            .retry_until_acknowledged(function_name, &request_id, "")
            .await;
        load.acknowledged_count.fetch_add(1, Ordering::Relaxed);
        request_ids.push(request_id);
    }
    request_ids
}

async fn wait_for_progress(load: &Load) {
    let get_count = || load.acknowledged_count.load(Ordering::Relaxed);
    let expected_count = get_count() + REQUESTS_PER_PHASE;
    wait_until("more requests are acknowledged", async || {
        get_count() >= expected_count
    })
    .await;
}

/// Each role has one node, so progress shows that the killed one has served again.
async fn check_kills(node_name: &str, function_names: &[&'static str], faults: &[&str]) -> Verdict {
    let cluster = Cluster::start_with_faults(faults).await;
    deploy_function(&cluster, "warm", &[]).await;
    deploy_function(&cluster, "cold", &[SINGLE_USE]).await;
    let (history, load) = (History::new(&cluster), Arc::<Load>::default());
    let get_function_name = |index: usize| function_names[index % function_names.len()];
    let spawn_client = |index| {
        tokio::spawn(run_client(
            history.clone(),
            load.clone(),
            get_function_name(index),
            index,
        ))
    };
    let clients = join_all((0..CLIENT_COUNT).map(spawn_client));
    wait_for_progress(&load).await;
    for _ in 0..KILL_COUNT {
        cluster.kill_node(node_name).await;
        wait_for_progress(&load).await;
    }
    load.is_finished.store(true, Ordering::Relaxed);
    let request_ids: Vec<_> = clients.await.into_iter().map(Result::unwrap).collect();
    // The negative control must fail for a write that a kill lost, not for one that is merely late.
    for last_id in request_ids.iter().filter_map(|ids| ids.last()) {
        wait_until("the last write is stored", async || {
            count_entries(&cluster, last_id).await > 0
        })
        .await;
    }
    history.check_record(&cluster).await?;

    let replay_requests = async |(index, request_ids): (usize, Vec<String>)| {
        for request_id in request_ids {
            let replay =
                history.retry_until_acknowledged(get_function_name(index), &request_id, "");
            assert!(replay.await.is_replayed());
        }
    };
    join_all(request_ids.into_iter().enumerate().map(replay_requests)).await;
    history.check_record(&cluster).await?;
    cluster.run_client(&["audit"]).await.assert_success();
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_gateway_loses_no_acknowledged_write_under_load() {
    check_kills("gateway-0", WARM_AND_COLD, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_host_loses_no_acknowledged_write_under_load() {
    check_kills("host-0", WARM_AND_COLD, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_lease_node_loses_no_acknowledged_write_under_load() {
    check_kills("lease-0", WARM_AND_COLD, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_ledger_node_loses_no_acknowledged_write_under_load() {
    check_kills("ledger-0", WARM_AND_COLD, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_database_loses_no_acknowledged_write_under_load() {
    check_kills("database-0", WARM_AND_COLD, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn early_acknowledgement_loses_writes_under_load() {
    // A resume would fence its predecessor's delayed write, and lose it without any kill.
    let verdict = check_kills("ledger-0", &["warm"], &["acknowledge_before_commit"]).await;
    assert_violation(verdict, "acknowledged write");
}
