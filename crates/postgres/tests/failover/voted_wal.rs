//! A standby that an election needs, and whose WAL files hide commits. Each scenario returns the
//! number of lost rows, and runs once more as a negative control without its protection.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::PathBuf;

use clonesafe_postgres::{MEMBER_COUNT, Role};
use rustix::process::Signal;

use crate::cluster::{Cluster, POLLER, Statuses, find_primary};
use crate::damaged_files::{invert_byte, locate_lsn, query_text};
use crate::refused_connections::wait_for_replay;
use crate::writer::{Writer, start_writing};

/// Returns the file and the offset of the transaction ID in a new record of the member `index`, on a
/// page that a stopped startup process has not read.
async fn write_record(cluster: &Cluster, primary: usize, index: usize) -> (PathBuf, u64) {
    let client = cluster.connect_member(primary).await;
    loop {
        let query = "SELECT pg_logical_emit_message(true, '', repeat('x', 30000))::text";
        let (path, offset) = locate_lsn(&client, &query_text(&client, query).await).await;
        // A page starts with its own header.
        if !offset.is_multiple_of(8192) {
            return (cluster.get_directory(index).join(path), offset + 4);
        }
    }
}

/// Starts the `former` primary if the standbys say that they need it.
async fn count_rows_lost_in_election(mut cluster: Cluster, writer: Writer, former: usize) -> i64 {
    let find_outcome = |statuses: &Statuses| {
        let mut reasons = statuses
            .iter()
            .flatten()
            .flat_map(|status| &status.waiting_reason);
        let is_waiting = reasons.any(|reason| reason.contains("no promotion"))
            && statuses.iter().flatten().any(|status| !status.is_trusted);
        (is_waiting || find_primary(statuses).is_some()).then_some(is_waiting)
    };
    if cluster.wait_for_statuses("an outcome", find_outcome).await {
        cluster.start_member(former);
        writer.assert_recovery(&cluster).await;
    }
    writer.count_lost_rows(&cluster).await
}

/// The only standby with the last commits answers no query, and its agent has not seen them replayed.
async fn damage_replayed_record(fault_names: &'static str) -> i64 {
    let (mut cluster, writer, [primary, damaged, behind]) = start_writing(fault_names).await;
    let client = cluster.connect_member(primary).await;
    cluster.signal_agent(damaged, Signal::STOP);
    writer.wait_for_writes().await;
    let (path, offset) = write_record(&cluster, primary, damaged).await;
    writer.wait_for_writes().await;
    wait_for_replay(&client, 2).await;
    cluster.isolate_standby(behind, primary).await;
    writer.wait_for_writes().await;
    client.batch_execute("BEGIN; LOCK pg_authid").await.unwrap();
    wait_for_replay(&client, 1).await;
    cluster.kill_member(primary);
    invert_byte(path, offset);
    cluster.signal_agent(damaged, Signal::CONT);
    cluster.signal_member(behind, Signal::CONT);
    count_rows_lost_in_election(cluster, writer, primary).await
}

#[tokio::test]
async fn damaged_record_does_not_shorten_a_trusted_vote() {
    assert_eq!(damage_replayed_record("").await, 0);
}

#[tokio::test]
async fn trusted_vote_from_files_alone_loses_rows() {
    assert!(damage_replayed_record("trust_wal_files").await > 0);
}

/// The winner has not replayed a record that its disk damages after the vote.
async fn damage_voted_record(fault_names: &'static str) -> i64 {
    let (mut cluster, writer, [primary, damaged, behind]) = start_writing(fault_names).await;
    // A running agent restarts its server after 10 s without replay, which the setup can exceed.
    cluster.signal_agent(damaged, Signal::STOP);
    cluster.signal_child(damaged, "startup", Signal::STOP);
    writer.wait_for_writes().await;
    let (path, offset) = write_record(&cluster, primary, damaged).await;
    writer.wait_for_writes().await;
    cluster.isolate_standby(behind, primary).await;
    let statement = "SET synchronous_commit = on; CREATE TABLE flushed ()";
    cluster
        .connect_member(primary)
        .await
        .batch_execute(statement)
        .await
        .unwrap();
    cluster.kill_member(primary);
    cluster.signal_member(behind, Signal::CONT);
    cluster.signal_agent(damaged, Signal::CONT);
    let is_elected =
        |statuses: &Statuses| (statuses[damaged].as_ref()?.role == Role::Elected).then_some(());
    cluster.wait_for_statuses("the election", is_elected).await;
    invert_byte(path, offset);
    cluster.signal_member(damaged, Signal::CONT);
    count_rows_lost_in_election(cluster, writer, primary).await
}

#[tokio::test]
async fn timeline_that_forks_before_the_voted_end_is_removed() {
    assert_eq!(damage_voted_record("").await, 0);
}

#[tokio::test]
async fn timeline_that_forks_before_the_voted_end_loses_rows_when_accepted() {
    assert!(damage_voted_record("accept_early_fork").await > 0);
}

/// The only standby with the last commits has received one page of the next timeline's first segment
/// when the primary of both timelines loses its disk.
async fn receive_partial_timeline(fault_names: &'static str, restarts_standby: bool) -> i64 {
    let (mut cluster, writer, [primary, standby, behind]) = start_writing(fault_names).await;
    cluster.kill_member(behind);
    let client = cluster.connect_member(primary).await;
    client
        .batch_execute("SELECT pg_switch_wal()")
        .await
        .unwrap();
    writer.wait_for_writes().await;
    writer.set_paused(true);
    let query = "SELECT (lsn - (lsn - '0/0') % (2 << 20) + 2000000)::text
        FROM pg_current_wal_insert_lsn() AS lsn";
    let fork_lsn = query_text(&client, query).await;
    let path = cluster
        .get_directory(standby)
        .join(locate_lsn(&client, &fork_lsn).await.0);
    cluster.kill_member(primary);
    let (timeline, number) = path.file_name().unwrap().to_str().unwrap().split_at(8);
    let timeline = u32::from_str_radix(timeline, 16).unwrap();
    let mut segment = fs::read(&path).unwrap();
    segment[8192..].fill(0);
    let history = fs::read_to_string(path.with_file_name(format!("{timeline:08X}.history")));
    let history = format!("{}{timeline}\t{fork_lsn}\n", history.unwrap());
    for (suffix, contents) in [(".history", history.into_bytes()), (number, segment)] {
        let staged_path = path.with_file_name("staged");
        fs::write(&staged_path, contents).unwrap();
        chown(&staged_path, Some(path.metadata().unwrap().uid()), None).unwrap();
        let name = format!("{:08X}{suffix}", timeline + 1);
        fs::rename(staged_path, path.with_file_name(name)).unwrap();
    }
    let has_target = async || {
        cluster
            .read_log(standby)
            .contains(&format!("new target timeline is {}", timeline + 1))
    };
    POLLER.wait_until("the new target", has_target).await;
    if restarts_standby {
        cluster.kill_member(standby);
        cluster.start_member(standby);
    }
    cluster.replace_disk(primary);
    cluster.start_member(behind);
    cluster.wait_until_healthy().await;
    writer.count_lost_rows(&cluster).await
}

#[tokio::test]
async fn partial_first_segment_of_a_timeline_hides_no_commit() {
    for restarts_standby in [false, true] {
        assert_eq!(receive_partial_timeline("", restarts_standby).await, 0);
    }
}

#[tokio::test]
async fn partial_first_segment_of_a_timeline_loses_rows_when_kept() {
    assert!(receive_partial_timeline("keep_unreached_timeline", true).await > 0);
}

/// Each stream begins at the start of a segment.
#[tokio::test]
async fn corrupt_record_replaces_no_intact_copy_after_a_reconnection_or_a_failover() {
    let (mut cluster, writer, [primary, successor, intact]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    client
        .batch_execute("SELECT pg_switch_wal()")
        .await
        .unwrap();
    let (path, offset) = write_record(&cluster, primary, intact).await;
    let name = path.file_name().unwrap().to_str().unwrap();
    let read_byte = |path: PathBuf| fs::read(path).unwrap()[usize::try_from(offset).unwrap()];
    // A server writes its last page again from memory.
    write_record(&cluster, primary, intact).await;
    writer.assert_recovery(&cluster).await;
    let expected = read_byte(path.clone());
    for index in [primary, successor] {
        invert_byte(
            cluster.get_directory(index).join("data/pg_wal").join(name),
            offset,
        );
    }
    cluster.isolate_standby(intact, primary).await;
    cluster.signal_member(intact, Signal::CONT);
    writer.assert_recovery(&cluster).await;
    assert_eq!(read_byte(path.clone()), expected, "after a reconnection");

    cluster.isolate_standby(intact, primary).await;
    writer.wait_for_writes().await;
    cluster.kill_member(primary);
    cluster.signal_member(intact, Signal::CONT);
    writer.wait_for_writes().await;
    let get_term = |statuses: &Statuses| Some(statuses[successor].as_ref()?.term);
    let term = cluster.wait_for_statuses("the term", get_term).await;
    let new_path = path.with_file_name(format!("{term:08X}{}", &name[8..]));
    assert_eq!(
        [path.clone(), new_path].map(read_byte),
        [expected; 2],
        "after a failover"
    );
}

#[tokio::test]
async fn page_with_a_corrupt_timeline_wins_no_election_and_hides_no_record_from_replay() {
    let (mut cluster, writer, [primary, damaged, _]) = start_writing("").await;
    let (path, offset) = write_record(&cluster, primary, damaged).await;
    writer.assert_recovery(&cluster).await;
    cluster.kill_member(damaged);
    writer.wait_for_writes().await;
    cluster.kill_all_members();
    // The second byte of `xlp_tli`.
    invert_byte(path, offset - offset % 8192 + 5);
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;
    let log = cluster.read_log(damaged);
    assert!(
        !log.contains("unexpected timeline ID"),
        "replay skipped a record: {log}"
    );
}

/// Each promotion copies its member's history, so one corrupt disk can give all three a wrong fork LSN.
#[tokio::test]
async fn wrong_fork_lsn_in_the_history_loses_no_timeline() {
    let (mut cluster, writer, [former, first, second]) = start_writing("").await;
    // The last checkpoints stay on the previous timeline.
    for index in [first, second] {
        cluster.signal_child(index, "checkpointer", Signal::STOP);
    }
    cluster.kill_member(former);
    writer.wait_for_writes().await;
    writer.wait_for_writes().await;
    let get_term = |statuses: &Statuses| Some(statuses[first].as_ref()?.term);
    let term = cluster.wait_for_statuses("the term", get_term).await;
    cluster.kill_all_members();
    for index in [first, second] {
        let path = cluster
            .get_directory(index)
            .join(format!("data/pg_wal/{term:08X}.history"));
        let mut history = fs::read_to_string(&path).unwrap();
        let lsn_end = history.rfind('\t').unwrap();
        history.replace_range(lsn_end - 5..lsn_end, "FFFF8");
        fs::write(path, history).unwrap();
        cluster.start_member(index);
    }
    cluster.replace_disk(former);
    assert_eq!(writer.count_lost_rows(&cluster).await, 0);
}
