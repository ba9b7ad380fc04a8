//! An election of all three members, one of whose servers gives no position.

use std::fs;
use std::time::{Duration, Instant};

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;

use crate::cluster::{Cluster, POLLER, connect_database, find_primary};
use crate::writer::start_writing;

/// Longer than the start of the servers without their syncs after a crash, and the election that follows.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(12);

/// Restarts all members, and gives the member `index` the `settings`.
fn restart_with_settings(cluster: &mut Cluster, index: usize, settings: &str) {
    cluster.kill_all_members();
    let path = cluster
        .get_directory(index)
        .join("data/postgresql.auto.conf");
    fs::write(path, settings).unwrap();
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
}

#[tokio::test]
async fn member_whose_server_fails_votes_for_a_peer_that_has_its_wal() {
    let (mut cluster, writer, [_, broken, _]) = start_writing("").await;
    cluster.kill_member(broken);
    writer.wait_for_writes().await;
    restart_with_settings(&mut cluster, broken, "unknown = 1");
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn election_does_not_wait_for_the_replay_of_a_member_with_less_wal() {
    let (mut cluster, writer, [_, slow, _]) = start_writing("").await;
    cluster.signal_child(slow, "startup", Signal::STOP);
    writer.wait_for_writes().await;
    cluster.kill_member(slow);
    writer.wait_for_writes().await;
    restart_with_settings(&mut cluster, slow, "recovery_min_apply_delay = '1h'");
    writer.assert_recovery(&cluster).await;
}

/// Its disk may have the only current copy, beside one member that is behind and one old disk.
#[tokio::test]
async fn member_with_the_most_wal_replays_it_on_a_copy_if_its_server_fails() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    cluster.kill_member(first);
    cluster.kill_member(second);
    let statement = "SET synchronous_commit = local; CREATE TABLE unreplicated ()";
    client.batch_execute(statement).await.unwrap();
    restart_with_settings(&mut cluster, primary, "unknown = 1");
    writer.assert_recovery(&cluster).await;
    let client = cluster.connect_member(first).await;
    let result = client.batch_execute("TABLE unreplicated").await;
    assert!(result.is_ok(), "the member's WAL was lost: {result:?}");
}

pub async fn wait_for_server(cluster: &Cluster, index: usize) {
    let url = cluster.config.format_member_url(index);
    let is_available = async || connect_database(&url).await.is_ok();
    POLLER.wait_until("the server", is_available).await;
}

/// Returns whether the server of the member `index` is syncing each file of its data directory after a crash.
fn is_syncing_data(cluster: &Cluster, index: usize) -> bool {
    let log = cluster.read_log(index);
    log.rfind("database system was interrupted") > log.rfind("entering standby mode")
}

/// Asserts that a primary is elected within [`OBSERVATION_PERIOD`], in which no server's sync counts.
pub async fn assert_election(cluster: &Cluster) {
    let (mut counted_duration, mut poll_time) = (Duration::ZERO, Instant::now());
    let is_expired = async || {
        let interval = std::mem::replace(&mut poll_time, Instant::now()).elapsed();
        if !(0..MEMBER_COUNT).any(|index| is_syncing_data(cluster, index)) {
            counted_duration += interval;
        }
        counted_duration > OBSERVATION_PERIOD
    };
    tokio::select! {
        _ = cluster.wait_for_statuses("a primary", find_primary) => {}
        () = POLLER.wait_until("the servers' syncs", is_expired) => panic!("no primary was elected"),
    }
}

/// No other member has the last acknowledged commits.
#[tokio::test]
async fn member_with_the_most_wal_is_elected_before_it_has_replayed_it() {
    let (mut cluster, writer, [primary, slow, behind]) = start_writing("").await;
    writer.accept_unreplayed_commits();
    writer.wait_for_writes().await;
    cluster.kill_member(behind);
    cluster.signal_child(slow, "startup", Signal::STOP);
    writer.wait_for_writes().await;
    cluster.kill_all_members();
    fs::remove_dir_all(cluster.get_directory(primary)).unwrap();
    restart_with_settings(&mut cluster, slow, "recovery_min_apply_delay = '1h'");
    wait_for_server(&cluster, slow).await;
    assert_election(&cluster).await;
    assert_eq!(writer.count_lost_rows(&cluster).await, 0);
}

#[tokio::test]
#[should_panic(expected = "no primary was elected")]
async fn known_issue_election_waits_for_a_member_whose_server_fails_on_the_copy_too() {
    let (mut cluster, _writer, [primary, first, second]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    cluster.kill_member(first);
    cluster.kill_member(second);
    let statement = "SET synchronous_commit = local; CREATE TABLE unreplicated ()";
    client.batch_execute(statement).await.unwrap();
    cluster.kill_member(primary);
    // A running server ignores the setting, and a copy of its data has it.
    for index in [first, second, primary] {
        if index != primary {
            cluster.start_member(index);
            wait_for_server(&cluster, index).await;
        }
        let directory = cluster.get_directory(index);
        fs::write(directory.join("data/postgresql.auto.conf"), "unknown = 1").unwrap();
    }
    cluster.start_member(primary);
    let path = cluster.get_directory(primary).join("data.damaged-1");
    POLLER.wait_until("the copy", async || path.exists()).await;
    assert_election(&cluster).await;
}
