//! Intact standbys whose servers refuse the agent's connections or queries.

use std::fs;

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;
use tokio_postgres::Client;

use crate::cluster::{Cluster, POLLER, Statuses, find_primary, terminate_wal_senders};
use crate::damaged_files::query_text;
use crate::missing_position::{assert_election, wait_for_server};
use crate::writer::start_writing;

/// Returns a connection whose open transaction has more subtransactions than a snapshot can list.
async fn overflow_subtransactions(cluster: &Cluster, primary: usize) -> Client {
    let client = cluster.connect_member(primary).await;
    let inserts = "SAVEPOINT step; INSERT INTO batch VALUES (1); RELEASE step;".repeat(70);
    let statement = format!("BEGIN; CREATE TABLE batch (id int); {inserts}");
    client.batch_execute(&statement).await.unwrap();
    client
}

async fn start_streaming_copy(cluster: &mut Cluster, standby: usize) {
    cluster.replace_disk(standby);
    let log_offset = cluster.read_log(standby).len();
    let is_streaming =
        async || cluster.read_log(standby)[log_offset..].contains("started streaming");
    POLLER.wait_until("the copy's stream", is_streaming).await;
}

#[tokio::test]
async fn copy_that_accepts_no_connection_streams_until_it_does() {
    let (mut cluster, writer, [primary, standby, _]) = start_writing("").await;
    let client = overflow_subtransactions(&cluster, primary).await;
    start_streaming_copy(&mut cluster, standby).await;
    for statement in ["COMMIT", "CHECKPOINT"] {
        client.batch_execute(statement).await.unwrap();
    }
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn new_copy_that_accepts_no_connection_votes() {
    let (mut cluster, writer, [primary, standby, _]) = start_writing("").await;
    let client = overflow_subtransactions(&cluster, primary).await;
    start_streaming_copy(&mut cluster, standby).await;
    cluster.isolate_standby(standby, primary).await;
    for statement in ["ROLLBACK", "CHECKPOINT"] {
        client.batch_execute(statement).await.unwrap();
    }
    cluster.kill_member(primary);
    cluster.signal_member(standby, Signal::CONT);
    // Until a new term closes its fence, the copy would stream that checkpoint from the restarted server.
    cluster.signal_child(standby, "startup", Signal::STOP);
    let get_term = |statuses: &Statuses| Some(statuses[standby].as_ref()?.term);
    let old_term = cluster.wait_for_statuses("a term", get_term).await;
    let find_new_term = |statuses: &Statuses| get_term(statuses).filter(|term| *term > old_term);
    cluster.start_member(primary);
    cluster.wait_for_statuses("a new term", find_new_term).await;
    cluster.signal_member(standby, Signal::CONT);
    wait_for_server(&cluster, primary).await;
    assert_election(&cluster).await;
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn two_standbys_that_accept_no_connection_vote_for_the_former_primary() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let transaction = overflow_subtransactions(&cluster, primary).await;
    let client = cluster.connect_member(primary).await;
    client.batch_execute("CHECKPOINT").await.unwrap();
    let query = "SELECT redo_lsn::text FROM pg_control_checkpoint()";
    let redo_lsn = query_text(&client, query).await;
    for index in [first, second] {
        let client = cluster.connect_member(index).await;
        let has_checkpoint = async || {
            client.batch_execute("CHECKPOINT").await.unwrap();
            query_text(&client, query).await == redo_lsn
        };
        POLLER.wait_until("the restartpoint", has_checkpoint).await;
    }
    cluster.kill_member(first);
    cluster.kill_member(second);
    // As at a shutdown, only the primary has a checkpoint without that transaction.
    for statement in ["ROLLBACK", "CHECKPOINT"] {
        transaction.batch_execute(statement).await.unwrap();
    }
    cluster.kill_member(primary);
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn member_that_accepts_no_connection_after_a_power_loss_is_promoted() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let _transaction = overflow_subtransactions(&cluster, primary).await;
    let client = cluster.connect_member(primary).await;
    cluster.kill_member(first);
    cluster.kill_member(second);
    client.batch_execute("CHECKPOINT").await.unwrap();
    cluster.kill_all_members();
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    wait_for_server(&cluster, first).await;
    assert_election(&cluster).await;
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn members_restart_with_a_serializable_default() {
    let (mut cluster, _writer, [primary, ..]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    let statement = "ALTER DATABASE postgres SET default_transaction_isolation = serializable";
    client.batch_execute(statement).await.unwrap();
    cluster.kill_all_members();
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    cluster.wait_until_healthy().await;
}

async fn read_primarys_limit(cluster: &Cluster) -> String {
    let [primary, ..] = cluster.wait_until_healthy().await;
    query_text(
        &cluster.connect_member(primary).await,
        "SHOW max_worker_processes",
    )
    .await
}

#[tokio::test]
async fn standbys_follow_a_primary_with_more_worker_processes() {
    let (mut cluster, writer, [former, successor, behind]) = start_writing("").await;
    let client = cluster.connect_member(successor).await;
    client
        .batch_execute("ALTER SYSTEM SET max_worker_processes = 12")
        .await
        .unwrap();
    cluster.kill_member(successor);
    cluster.start_member(successor);
    writer.assert_recovery(&cluster).await;
    cluster.isolate_standby(behind, former).await;
    writer.wait_for_writes().await;
    cluster.kill_member(former);
    cluster.signal_member(behind, Signal::CONT);
    writer.wait_for_writes().await;
    cluster.start_member(former);
    writer.assert_recovery(&cluster).await;
    assert_eq!(read_primarys_limit(&cluster).await, "12");
}

/// PostgreSQL starts no standby with a lower limit than its primary had.
#[tokio::test]
async fn members_restart_with_fewer_worker_processes() {
    let (mut cluster, writer, _) = start_writing("").await;
    cluster.kill_all_members();
    for index in 0..MEMBER_COUNT {
        let path = cluster
            .get_directory(index)
            .join("data/postgresql.auto.conf");
        fs::write(path, "max_worker_processes = 4").unwrap();
        cluster.start_member(index);
    }
    assert_election(&cluster).await;
    writer.assert_recovery(&cluster).await;
    assert_eq!(read_primarys_limit(&cluster).await, "4");
}

/// Waits until `standby_count` standbys have replayed the WAL of the open transaction of `client`.
pub async fn wait_for_replay(client: &Client, standby_count: usize) {
    let lsn = query_text(client, "SELECT pg_switch_wal()::text").await;
    let query =
        format!("SELECT count(*)::text FROM pg_stat_replication WHERE replay_lsn >= '{lsn}'");
    let is_replayed = async || query_text(client, &query).await == standby_count.to_string();
    POLLER.wait_until("the replay", is_replayed).await;
}

/// `VACUUM FULL` takes this lock. Only further WAL or a promotion releases it on a standby. The agents
/// must be stopped, and those of the standbys continue afterwards.
async fn kill_primary_with_catalog_lock(cluster: &mut Cluster, primary: usize) {
    let client = cluster.connect_member(primary).await;
    client.batch_execute("BEGIN; LOCK pg_authid").await.unwrap();
    wait_for_replay(&client, 2).await;
    cluster.kill_member(primary);
    for offset in 1..MEMBER_COUNT {
        cluster.signal_agent((primary + offset) % MEMBER_COUNT, Signal::CONT);
    }
}

#[tokio::test]
async fn failed_primarys_lock_on_a_catalog_blocks_no_election() {
    let (mut cluster, writer, [primary, ..]) = start_writing("").await;
    (0..MEMBER_COUNT).for_each(|index| cluster.signal_agent(index, Signal::STOP));
    kill_primary_with_catalog_lock(&mut cluster, primary).await;
    assert_election(&cluster).await;
    writer.wait_for_writes().await;
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn standby_that_does_not_tell_its_flushed_lsn_votes_only_among_all_three() {
    let (mut cluster, writer, [primary, standby, _]) = start_writing("").await;
    let client = cluster.connect_member(standby).await;
    let query = "SELECT count(*)::text FROM pg_stat_replication";
    let has_session = async || query_text(&client, query).await == "1";
    POLLER
        .wait_until("the replication session", has_session)
        .await;
    (0..MEMBER_COUNT).for_each(|index| cluster.signal_agent(index, Signal::STOP));
    cluster.signal_child(standby, "replication=true", Signal::KILL);
    kill_primary_with_catalog_lock(&mut cluster, primary).await;
    cluster.wait_for_reason(standby, "does not tell").await;
    let is_unelected = |statuses: &Statuses| Some(find_primary(statuses).is_none());
    assert!(
        cluster.wait_for_statuses("the roles", is_unelected).await,
        "a vote had no bound"
    );
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
}

/// The commit keeps its lock until a standby acknowledges it, and that lock blocks the standbys' logins.
#[tokio::test]
async fn primary_whose_commit_holds_a_catalog_lock_restarts_for_a_standby_with_that_lock() {
    let (mut cluster, writer, [primary, locked, restarted]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    cluster.kill_member(restarted);
    client
        .batch_execute("BEGIN; CREATE TABLE unreplicated (); LOCK pg_authid")
        .await
        .unwrap();
    wait_for_replay(&client, 1).await;
    terminate_wal_senders(&client, locked).await;
    tokio::spawn(async move { client.batch_execute("COMMIT").await });
    cluster
        .wait_for_reason(locked, "accepts no connection")
        .await;
    cluster.start_member(restarted);
    writer.assert_recovery(&cluster).await;
}
