//! An election of all three members, in which damaged data has the only copy of some WAL.

use std::fs;

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;

use crate::cluster::{Cluster, Statuses, find_primary};
use crate::damaged_files::{invert_byte, locate_lsn, query_text, wait_for_size_records};
use crate::wal_retention::UNRETAINED_SEGMENT_COUNT;
use crate::writer::{Writer, start_writing};

/// Returns the path of the writer's table, once each member has recorded its size.
async fn record_table(cluster: &Cluster, primary: usize) -> String {
    let client = cluster.connect_member(primary).await;
    let path = query_text(&client, "SELECT pg_relation_filepath('rows')").await;
    wait_for_size_records(cluster, primary, &path).await;
    path
}

/// Starts a cluster whose first standby has a snapshot, and whose second one is stopped. Also returns
/// the path of the writer's table.
async fn start_with_one_standby() -> (Cluster, Writer, [usize; MEMBER_COUNT], String) {
    let (mut cluster, writer, [primary, old, behind]) = start_writing("").await;
    let path = record_table(&cluster, primary).await;
    cluster.take_snapshot(old);
    cluster.kill_member(behind);
    (cluster, writer, [primary, old, behind], path)
}

/// Kills the members `damaged` and `old`, truncates a file of the first, and starts all members
/// with the snapshot of the second. The third member must be stopped.
fn restart_with_damage(cluster: &mut Cluster, [damaged, old, behind]: [usize; 3], path: &str) {
    cluster.kill_member(damaged);
    cluster.replace_disk(old);
    fs::write(cluster.get_directory(damaged).join("data").join(path), "").unwrap();
    cluster.start_member(damaged);
    cluster.start_member(behind);
}

async fn assert_repair(cluster: &Cluster, writer: &Writer, damaged: usize) {
    writer.assert_recovery(cluster).await;
    let path = cluster.get_directory(damaged).join("data.damaged-1");
    assert!(path.exists(), "the damaged data was not kept");
}

#[tokio::test]
async fn commits_that_only_a_damaged_member_has_survive_an_old_disk() {
    let (mut cluster, writer, [primary, old, behind], path) = start_with_one_standby().await;
    writer.wait_for_writes().await;
    // The missing commits are in several segments, and on both sides of a checkpoint.
    let client = cluster.connect_member(primary).await;
    let statement = "SELECT pg_switch_wal(); CHECKPOINT";
    client.batch_execute(statement).await.unwrap();
    writer.wait_for_writes().await;
    restart_with_damage(&mut cluster, [primary, old, behind], &path);
    assert_repair(&cluster, &writer, primary).await;
}

#[tokio::test]
async fn timeline_that_only_a_damaged_member_has_survives_an_old_disk() {
    let (mut cluster, writer, [former, first, second]) = start_writing("").await;
    let path = record_table(&cluster, former).await;
    cluster.take_snapshot(first);
    cluster.take_snapshot(second);
    writer.wait_for_writes().await;
    // The former primary's WAL continues past the fork, so only the old disk can be copied.
    let client = cluster.connect_member(former).await;
    for index in [first, second] {
        cluster.signal_agent(index, Signal::STOP);
    }
    for index in [first, second] {
        cluster.isolate_standby(index, former).await;
    }
    let statement = "SET synchronous_commit = local; CREATE TABLE unreplicated ()";
    client.batch_execute(statement).await.unwrap();
    cluster.kill_member(former);
    for index in [first, second] {
        cluster.signal_member(index, Signal::CONT);
    }
    writer.wait_for_writes().await;
    let primary = (cluster.wait_for_statuses("a primary", find_primary)).await;
    let old = first + second - primary;
    restart_with_damage(&mut cluster, [primary, old, former], &path);
    assert_repair(&cluster, &writer, primary).await;
}

#[tokio::test]
async fn damaged_member_whose_wal_continues_no_peer_blocks_the_election() {
    let (mut cluster, writer, [primary, old, behind], path) = start_with_one_standby().await;
    // A checkpoint removes the segments beyond `wal_keep_size`.
    let client = cluster.connect_member(primary).await;
    for _ in 0..UNRETAINED_SEGMENT_COUNT {
        let statement = "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()";
        client.batch_execute(statement).await.unwrap();
    }
    client.batch_execute("CHECKPOINT").await.unwrap();
    writer.wait_for_writes().await;
    restart_with_damage(&mut cluster, [primary, old, behind], &path);
    cluster
        .wait_for_reason(primary, "continues neither peer's data")
        .await;
    for index in 0..MEMBER_COUNT {
        let path = cluster.get_directory(index).join("data.damaged-1");
        assert!(!path.exists(), "member {index} gave up its data");
    }
    cluster.replace_disk(primary);
    writer.wait_for_writes().await;
}

/// Damages a record of the primary that three further segments follow. Each `write_rows` adds WAL.
async fn damage_wal_record(cluster: &Cluster, primary: usize, write_rows: impl AsyncFn()) {
    write_rows().await;
    let client = cluster.connect_member(primary).await;
    let query = "SELECT pg_logical_emit_message(false, '', '')::text";
    let (wal_path, offset) = locate_lsn(&client, &query_text(&client, query).await).await;
    for _ in 0..3 {
        write_rows().await;
        client
            .batch_execute("SELECT pg_switch_wal()")
            .await
            .unwrap();
    }
    write_rows().await;
    invert_byte(cluster.get_directory(primary).join(wal_path), offset + 4);
}

/// Returns once the election waits, because the only WAL with the last commits has a gap.
async fn block_election_beside_an_old_disk() -> (Cluster, Writer, [usize; MEMBER_COUNT]) {
    let (mut cluster, writer, indexes @ [primary, ..], path) = start_with_one_standby().await;
    damage_wal_record(&cluster, primary, async || writer.wait_for_writes().await).await;
    restart_with_damage(&mut cluster, indexes, &path);
    cluster.wait_for_reason(primary, "replay ends before").await;
    (cluster, writer, indexes)
}

#[tokio::test]
async fn member_whose_replay_ends_before_its_last_record_blocks_the_election() {
    let (mut cluster, writer, [primary, ..]) = block_election_beside_an_old_disk().await;
    cluster.replace_disk(primary);
    writer.wait_for_writes().await;
    let lost_count = writer.count_lost_rows(&cluster).await;
    assert!(lost_count > 0, "the election waited for no commit");
}

#[tokio::test]
async fn commits_beyond_a_gap_survive_if_the_newer_disk_returns_while_the_election_waits() {
    let (mut cluster, writer, [primary, old, _]) = block_election_beside_an_old_disk().await;
    cluster.kill_member(old);
    let directory = cluster.get_directory(old);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(directory.with_extension("lost"), directory).unwrap();
    cluster.start_member(old);
    cluster.replace_disk(primary);
    writer.assert_recovery(&cluster).await;
}

/// The members cannot tell these disks from those of `block_election_beside_an_old_disk`.
#[tokio::test]
#[should_panic(expected = "the election waits for the operator")]
async fn known_issue_gap_in_unacknowledged_wal_blocks_the_election() {
    let (mut cluster, _writer, [primary, first, second]) = start_writing("").await;
    let path = record_table(&cluster, primary).await;
    let client = cluster.connect_member(primary).await;
    for index in [first, second] {
        cluster.signal_agent(index, Signal::STOP);
    }
    for index in [first, second] {
        cluster.kill_member(index);
    }
    let statement = "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, '', '')";
    let write_rows = async || client.batch_execute(statement).await.unwrap();
    damage_wal_record(&cluster, primary, write_rows).await;
    cluster.kill_member(primary);
    fs::write(cluster.get_directory(primary).join("data").join(path), "").unwrap();
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    let is_waiting = |statuses: &Statuses| {
        let reason = statuses[primary].as_ref()?.waiting_reason.as_ref();
        let is_waiting = reason.is_some_and(|reason| reason.contains("replay ends before"));
        (is_waiting || find_primary(statuses).is_some()).then_some(is_waiting)
    };
    let is_waiting = cluster.wait_for_statuses("an outcome", is_waiting).await;
    assert!(!is_waiting, "the election waits for the operator");
}
