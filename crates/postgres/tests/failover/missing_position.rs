//! An election of all three members, one of whose servers gives no position.

use std::fs;

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::writer::start_writing;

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
