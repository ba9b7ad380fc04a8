//! P4: PostgreSQL rejects the real commit of a worker whose slot was taken over.
//!
//! The original host has no timeouts and ignores the end of its lease, and the ledger service
//! ignores credentials and their expiry. Only the check in the committing transaction is left.

use std::process::Command;

use clonesafe_protocol::rpc::lease_client::LeaseClient;
use clonesafe_protocol::rpc::{GrantSlotsRequest, SlotRequest};
use clonesafe_transport::Role;

use super::function::{Dispatcher, deploy_function, release_barrier, wait_for_barrier};
use super::history::{History, count_entries};
use super::{Verdict, assert_violation, require};
use crate::harness::{Cluster, ExtraNode, Pause, Worker, wait_until};

const HOST_ID: &str = "contested";
const LIVE_LEASE_QUERY: &str = "SELECT count(*) FROM clonesafe.hosts WHERE expires_at > now()";
const EPOCH_QUERY: &str = "SELECT epoch FROM clonesafe.hosts";

/// Which of its worker's commits is the stale one. The first carries the takeover.
#[derive(Clone, Copy, PartialEq)]
enum Commit {
    First,
    Later,
}

const COMMITS: [Commit; 2] = [Commit::First, Commit::Later];
/// A host uses its lowest free slot.
const SLOT_INDEX: u32 = 0;

/// A host with one worker, which has staged the entries of the request `stale` and waits.
struct Scenario {
    original: ExtraNode,
    worker: Worker,
    history: History,
    cluster: Cluster,
}

async fn start_host(cluster: &Cluster, faults: &str) -> ExtraNode {
    let configure = |command: &mut Command| {
        command
            .arg("--max-workers=1")
            .env("CLONESAFE_FAULTS", faults);
    };
    cluster.start_extra_node("host", HOST_ID, configure).await
}

async fn get_slot_index(cluster: &Cluster, generation: u64) -> i64 {
    let query =
        format!("SELECT slot_index::bigint FROM clonesafe.slots WHERE generation = {generation}");
    cluster.query_count(&query).await
}

async fn wait_for_live_lease_count(cluster: &Cluster, expected_count: i64) {
    wait_until("the host's lease has the expected state", async || {
        cluster.query_count(LIVE_LEASE_QUERY).await == expected_count
    })
    .await;
}

impl Scenario {
    async fn start_cluster(commit: Commit, faults: &[&str]) -> Self {
        let faults = [faults, &["skip_credential_check"]].concat();
        let cluster = Cluster::create_builder()
            .set_host_count(0)
            .inject_faults(&faults)
            .start_cluster()
            .await;
        let original = start_host(&cluster, "skip_local_fence").await;
        wait_for_live_lease_count(&cluster, 1).await;
        deploy_function(&cluster, "fenced", &[]).await;
        let dispatcher =
            Dispatcher::connect_host(&cluster, &original.get_address(), "fenced").await;
        let history = History::new(&cluster);
        if commit == Commit::Later {
            history
                .retry_until_acknowledged("fenced", "first", "")
                .await;
        }
        dispatcher.spawn_dispatch("stale", "wait");
        let worker = wait_for_barrier(|| original.list_workers()).await;
        if commit == Commit::Later {
            assert_eq!(
                get_slot_index(&cluster, worker.generation).await,
                i64::from(SLOT_INDEX)
            );
        }
        Self {
            original,
            history,
            worker,
            cluster,
        }
    }

    /// Lets the worker finish, and waits for the database's decision on its commit.
    async fn check_commit_is_fenced(&self) -> Verdict {
        let Self {
            cluster, worker, ..
        } = self;
        assert!(release_barrier(worker), "the worker did not survive");
        let rejection = format!(
            "the database fenced a commit host={HOST_ID} slot={SLOT_INDEX} generation={}",
            worker.generation
        );
        wait_until("the commit is decided", async || {
            cluster.read_log("ledger-0").contains(&rejection)
                || count_entries(cluster, "stale").await > 0
        })
        .await;
        require!(
            count_entries(cluster, "stale").await == 0,
            "the stale write was committed"
        );
        assert_eq!(cluster.query_count(LIVE_LEASE_QUERY).await, 1);
        Ok(())
    }
}

#[derive(PartialEq)]
enum Lease {
    Expired,
    Live,
}

async fn check_replaced_host(lease: Lease, commit: Commit, faults: &[&str]) -> Verdict {
    let scenario = Scenario::start_cluster(commit, faults).await;
    let cluster = &scenario.cluster;
    let pause = Pause::stop_process_tree(scenario.original.get_pid());
    if lease == Lease::Expired {
        wait_for_live_lease_count(cluster, 0).await;
    } else {
        // The lease then stays live however long the replacement takes to start.
        let statement = "UPDATE clonesafe.hosts SET expires_at = expires_at + '1 hour'";
        let database = cluster.connect_database().await;
        database.execute(statement, &[]).await.unwrap();
    }
    let _replacement = start_host(cluster, "").await;
    let history = &scenario.history;
    let response = history
        .retry_until_acknowledged("fenced", "current", "")
        .await;
    let slot_index = get_slot_index(cluster, response.get_generation()).await;
    assert_eq!(slot_index, i64::from(SLOT_INDEX));

    drop(pause);
    scenario.check_commit_is_fenced().await?;
    let retry = history
        .retry_until_acknowledged("fenced", "stale", "")
        .await;
    assert!(retry.get_generation() > scenario.worker.generation);
    history.check_ledger(cluster).await
}

/// The host keeps its epoch and renews its lease. Only the slot's generation changes.
async fn check_regranted_slot(commit: Commit, faults: &[&str]) -> Verdict {
    let scenario = Scenario::start_cluster(commit, faults).await;
    let cluster = &scenario.cluster;
    let epoch = cluster.query_count(EPOCH_QUERY).await;
    let request = GrantSlotsRequest {
        epoch: epoch.cast_unsigned(),
        highest_seen_generation: 0,
        defers_takeovers: false,
        slots: vec![SlotRequest {
            version_id: cluster.find_latest_version_id().await,
            slot_index: SLOT_INDEX,
            sequence: 1_000_000,
            generation: 0,
        }],
    };
    let address = cluster.get_node("lease-0").address.unwrap();
    let channel = cluster
        .connect_node((Role::Host, HOST_ID), Role::Lease, &address)
        .await;
    let response = LeaseClient::new(channel)
        .grant_slots(request)
        .await
        .unwrap();
    assert!(response.into_inner().grants[0].generation > scenario.worker.generation);
    scenario.check_commit_is_fenced().await?;
    assert_eq!(cluster.query_count(EPOCH_QUERY).await, epoch);
    Ok(())
}

#[tokio::test]
async fn host_replaced_after_its_lease_expired_is_fenced() {
    for commit in COMMITS {
        check_replaced_host(Lease::Expired, commit, &[])
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn host_replaced_after_its_lease_expired_commits_without_the_fence() {
    for commit in COMMITS {
        let verdict = check_replaced_host(Lease::Expired, commit, &["skip_fence"]).await;
        assert_violation(verdict, "stale write was committed");
    }
}

#[tokio::test]
async fn host_replaced_under_a_live_lease_is_fenced() {
    for commit in COMMITS {
        check_replaced_host(Lease::Live, commit, &[]).await.unwrap();
    }
}

#[tokio::test]
async fn host_replaced_under_a_live_lease_commits_without_the_fence() {
    for commit in COMMITS {
        let verdict = check_replaced_host(Lease::Live, commit, &["skip_fence"]).await;
        assert_violation(verdict, "stale write was committed");
    }
}

#[tokio::test]
async fn superseded_generation_of_the_same_epoch_is_fenced() {
    for commit in COMMITS {
        check_regranted_slot(commit, &[]).await.unwrap();
    }
}

#[tokio::test]
async fn superseded_generation_of_the_same_epoch_commits_without_the_fence() {
    for commit in COMMITS {
        let verdict = check_regranted_slot(commit, &["skip_fence"]).await;
        assert_violation(verdict, "stale write was committed");
    }
}
