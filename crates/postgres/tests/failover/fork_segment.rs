//! A timeline that forks inside a record at the end of a segment.

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;

use crate::cluster::{Cluster, POLLER, connect_database};
use crate::processes::send_signal;
use crate::writer::{Writer, start_writing};

/// Stops the WAL senders while both standbys have a whole segment that ends inside a record.
/// Also returns the index of the primary.
async fn stop_replication_inside_a_record(fault_names: &'static str) -> (Cluster, Writer, usize) {
    let (cluster, writer, [primary, ..]) = start_writing(fault_names).await;
    writer.set_paused(true);
    let client = cluster.connect_member(primary).await;
    // The last message crosses into the next segment's first page. It belongs to no commit, so the
    // WAL writer flushes only its complete pages.
    let fill_segment =
        "DO $$ DECLARE name text := pg_walfile_name(pg_current_wal_insert_lsn()); BEGIN
        WHILE pg_walfile_name(pg_logical_emit_message(false, '', repeat('x', 4000))) = name LOOP
        END LOOP; END $$";
    let read_progress = "SELECT pg_current_wal_flush_lsn() = pg_current_wal_insert_lsn(), (
        SELECT count(*) = 2 FROM pg_stat_replication
        WHERE replay_lsn < flush_lsn AND flush_lsn = sent_lsn
            AND (flush_lsn - '0/0') % (2 << 20) = 0)";
    let senders = client
        .query("SELECT pid FROM pg_stat_replication", &[])
        .await
        .unwrap();
    let signal_senders = |signal| {
        for sender in &senders {
            send_signal(sender.get::<_, i32>(0).cast_unsigned(), signal);
        }
    };
    client.batch_execute(fill_segment).await.unwrap();
    POLLER
        .wait_for_value("a partial record on both standbys", async || {
            let row = client.query_one(read_progress, &[]).await.unwrap();
            // A later record, such as the writer's last commit, can flush the rest.
            if row.get(0) {
                client.batch_execute(fill_segment).await.unwrap();
                return None;
            }
            row.get::<_, bool>(1).then_some(())?;
            // Killing the member takes time, in which the rest must not reach a standby.
            signal_senders(Signal::STOP);
            if client.query_one(read_progress, &[]).await.unwrap().get(1) {
                return Some(());
            }
            signal_senders(Signal::CONT);
            None
        })
        .await;
    (cluster, writer, primary)
}

async fn fail_over_inside_a_record(fault_names: &'static str) -> (Cluster, Writer, usize) {
    let (mut cluster, writer, primary) = stop_replication_inside_a_record(fault_names).await;
    cluster.kill_member(primary);
    writer.set_paused(false);
    (cluster, writer, primary)
}

fn has_standby_panicked(cluster: &Cluster, former_primary: usize) -> bool {
    let mut standbys = (0..MEMBER_COUNT).filter(|index| *index != former_primary);
    standbys.any(|index| cluster.read_log(index).contains("PANIC"))
}

#[tokio::test]
async fn standby_follows_a_timeline_that_forks_inside_a_partial_record() {
    let (mut cluster, writer, primary) = fail_over_inside_a_record("").await;
    let standbys = [1, 2].map(|offset| (primary + offset) % MEMBER_COUNT);
    let log_offsets = standbys.map(|index| cluster.read_log(index).len());
    writer.wait_for_writes().await;
    for (index, log_offset) in standbys.into_iter().zip(log_offsets) {
        let log = cluster.read_log(index).split_off(log_offset);
        assert!(
            !log.contains("ing the data"),
            "a standby was rebuilt: {log}"
        );
    }
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
    assert!(!has_standby_panicked(&cluster, primary));
}

/// A restarted server reports only the end of its replay, which precedes the partial record.
#[tokio::test]
async fn restarted_standby_copies_the_segment_in_which_the_timeline_forks() {
    let (mut cluster, writer, primary) = stop_replication_inside_a_record("").await;
    (0..MEMBER_COUNT).for_each(|index| cluster.signal_agent(index, Signal::STOP));
    cluster.kill_all_members();
    // The former primary may have flushed the rest of the record.
    std::fs::remove_dir_all(cluster.get_directory(primary)).unwrap();
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.set_paused(false);
    writer.assert_recovery(&cluster).await;
    let has_copied = |index| cluster.read_log(index).contains("copied the segment");
    assert!(
        (0..MEMBER_COUNT).any(has_copied),
        "no standby copied the segment"
    );
    assert!(
        !has_standby_panicked(&cluster, primary),
        "a standby panicked"
    );
}

#[tokio::test]
async fn standby_that_cannot_copy_the_segment_streams_nothing_and_is_rebuilt() {
    let (cluster, writer, primary) = fail_over_inside_a_record("fail_fork_segment_copy").await;
    writer.wait_for_writes().await;
    // The former primary stays down, so this standby has acknowledged the writes.
    let logs = (0..MEMBER_COUNT).map(|index| cluster.read_log(index));
    let log = logs
        .filter_map(|log| Some(log.split_once("cannot copy the segment")?.1.to_owned()))
        .next()
        .expect("no copy has failed");
    let (log_before_rebuild, _) = log.split_once("copying the data").expect("no rebuild");
    assert!(!log_before_rebuild.contains("started streaming"), "{log}");
    assert!(!has_standby_panicked(&cluster, primary));
    assert_eq!(writer.count_lost_rows(&cluster).await, 0);
}

#[tokio::test]
async fn standby_cannot_follow_without_the_segment_in_which_the_timeline_forks() {
    // Timing decides the symptom. The standby panics, or it asks five times a second for a position
    // that is never written, or it acknowledges WAL and replays none of it.
    let fault_names = "skip_fork_segment,ignore_stalled_replay";
    let (cluster, writer, primary) = fail_over_inside_a_record(fault_names).await;
    // Otherwise the commits wait, and too little WAL arrives to show the third symptom.
    writer.accept_unreplayed_commits();
    let count_writes = writer.create_counter();
    let is_stuck = async |index| {
        let log = cluster.read_log(index);
        if log.matches("is ahead of the WAL flush position").count() >= 50 && count_writes() == 0 {
            return true;
        }
        // A healthy standby with a backlog advances, so the position is read again after 5 s.
        let require_stalled_replay =
            "DO $$ DECLARE replayed pg_lsn := pg_last_wal_replay_lsn(); BEGIN
            ASSERT pg_is_in_recovery() AND pg_last_wal_receive_lsn() - replayed > 1 << 20;
            PERFORM pg_sleep(5);
            ASSERT pg_last_wal_replay_lsn() = replayed; END $$";
        let Ok(client) = connect_database(&cluster.config.format_member_url(index)).await else {
            return false;
        };
        client.batch_execute(require_stalled_replay).await.is_ok()
    };
    POLLER
        .wait_for_value("a standby to panic or to be stuck", async || {
            for index in (0..MEMBER_COUNT).filter(|index| *index != primary) {
                if has_standby_panicked(&cluster, primary) || is_stuck(index).await {
                    return Some(());
                }
            }
            None
        })
        .await;
}
