//! A former primary whose WAL has diverged.

use std::process::Command;

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;

use crate::cluster::{Cluster, POLLER, connect_database, find_primary};
use crate::wal_retention::{UNRETAINED_SEGMENT_COUNT, list_segment_numbers, write_segments};
use crate::writer::{Writer, start_writing};

/// Kills a primary that has `old_segment_count` segments before its checkpoint and unreplicated WAL after it,
/// and starts it once its successor has written `segment_count` segments. Returns its index too.
async fn start_diverged_primary(
    old_segment_count: usize,
    segment_count: usize,
) -> (Cluster, Writer, usize) {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    write_segments(&client, old_segment_count).await;
    client
        .batch_execute("CHECKPOINT")
        .await
        .expect("an available database");
    writer.wait_for_writes().await;
    cluster.isolate_standby(first, primary).await;
    cluster.isolate_standby(second, primary).await;
    let statement = "SET synchronous_commit = local; CREATE TABLE unreplicated ()";
    client
        .batch_execute(statement)
        .await
        .expect("an available database");
    cluster.kill_member(primary);
    cluster.signal_member(first, Signal::CONT);
    cluster.signal_member(second, Signal::CONT);
    writer.wait_for_writes().await;
    let client = connect_database(&cluster.config.format_url())
        .await
        .expect("an available database");
    write_segments(&client, segment_count).await;
    cluster.start_member(primary);
    (cluster, writer, primary)
}

/// Returns the log of a diverged primary that has rejoined.
async fn rejoin_diverged_primary(segment_count: usize) -> String {
    let (cluster, writer, primary) = start_diverged_primary(0, segment_count).await;
    writer.assert_recovery(&cluster).await;

    let client = cluster.connect_member(primary).await;
    let query = "SELECT to_regclass('unreplicated') IS NULL";
    assert!(
        client
            .query_one(query, &[])
            .await
            .expect("an available database")
            .get::<_, bool>(0)
    );
    cluster.read_log(primary)
}

#[tokio::test]
async fn diverged_primary_is_rewound() {
    let log = rejoin_diverged_primary(0).await;
    assert!(log.contains("rewinding the data") && !log.contains("cannot rewind"));
}

#[tokio::test]
async fn rewind_copies_no_wal_from_before_the_last_common_checkpoint() {
    let (mut cluster, writer, rewound) = start_diverged_primary(20, 2).await;
    writer.assert_recovery(&cluster).await;
    let log = cluster.read_log(rewound);
    let (_, log_after_rewind) = log.split_once("rewinding the data").unwrap();
    assert!(!log_after_rewind.contains("copying the data"), "{log}");
    let [primary, ..] = cluster.wait_until_healthy().await;
    let [source_numbers, numbers] =
        [primary, rewound].map(|index| list_segment_numbers(&cluster, index));
    assert!(
        source_numbers.difference(&numbers).count() >= 19,
        "{numbers:?} of {source_numbers:?} were copied"
    );
    cluster.kill_member(primary);
    writer.wait_for_writes().await;
    assert_eq!(writer.count_lost_rows(&cluster).await, 0);
}

/// The checkpoint before the rewind removes that WAL.
#[tokio::test]
async fn rewound_member_is_rebuilt_if_the_wal_that_it_needs_is_gone() {
    let log = rejoin_diverged_primary(UNRETAINED_SEGMENT_COUNT).await;
    let (_, log_after_rewind) = log.split_once("rewinding the data").unwrap();
    assert!(log_after_rewind.contains("copying the data"), "{log}");
}

#[tokio::test]
async fn primary_can_restart_while_a_rewound_member_waits_for_its_wal() {
    let (mut cluster, writer, rewound) = start_diverged_primary(0, UNRETAINED_SEGMENT_COUNT).await;
    let is_waiting = async || {
        let log = cluster.read_log(rewound);
        let (_, log_after_rewind) = log.split_once("rewinding the data")?;
        log_after_rewind.contains("redo starts").then_some(())
    };
    POLLER
        .wait_for_value("the rewound server to start", is_waiting)
        .await;
    let primary = cluster.wait_for_statuses("a primary", find_primary).await;
    cluster.kill_member(primary);
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn whole_cluster_recovers_from_a_crash_just_before_a_rewind() {
    let (mut cluster, writer, [former, first, second]) = start_writing("").await;
    let client = cluster.connect_member(former).await;
    cluster.isolate_standby(first, former).await;
    cluster.isolate_standby(second, former).await;
    client.batch_execute("CHECKPOINT").await.unwrap();
    cluster.kill_member(former);
    cluster.signal_member(first, Signal::CONT);
    cluster.signal_member(second, Signal::CONT);
    writer.wait_for_writes().await;
    cluster.kill_member(first);
    cluster.kill_member(second);

    // A diverged member's WAL receiver fetches these files before the rewind begins.
    let get_wal_directory = |index| cluster.get_directory(index).join("data/pg_wal");
    for entry in std::fs::read_dir(get_wal_directory(first)).unwrap() {
        let path = entry.unwrap().path();
        if path
            .extension()
            .is_some_and(|extension| extension == "history")
        {
            let status = Command::new("cp")
                .arg("-p")
                .arg(path)
                .arg(get_wal_directory(former))
                .status();
            assert!(status.unwrap().success());
        }
    }
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn primary_can_lose_its_disk_while_a_rewound_member_waits_for_its_wal() {
    let (mut cluster, writer, rewound) = start_diverged_primary(0, UNRETAINED_SEGMENT_COUNT).await;
    let is_waiting = async || {
        let log = cluster.read_log(rewound);
        log.split_once("rewinding the data")
            .is_some_and(|(_, log)| log.contains("redo starts"))
    };
    POLLER
        .wait_until("the rewound server to start", is_waiting)
        .await;
    // The standby then has all WAL that the rewind has copied.
    writer.wait_for_writes().await;
    let primary = cluster.wait_for_statuses("a primary", find_primary).await;
    cluster.replace_disk(primary);
    writer.assert_recovery(&cluster).await;
}
