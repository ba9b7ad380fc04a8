//! One member whose WAL has a gap, or segments that a gap has left behind.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;
use tokio_postgres::Client;

use crate::cluster::{Cluster, POLLER, find_primary};
use crate::damaged_files::{query_text, read_page_versions, wait_for_size_records};
use crate::writer::start_writing;

const SEGMENT_BYTES: u64 = 2 << 20;

/// Creates a table with one row, and returns its path once each member has recorded its size.
async fn create_recorded_table(cluster: &Cluster, primary: usize) -> String {
    let client = cluster.connect_member(primary).await;
    let statement = "CREATE TABLE balance AS SELECT 1 AS amount";
    client.batch_execute(statement).await.unwrap();
    let path = query_text(&client, "SELECT pg_relation_filepath('balance')").await;
    wait_for_size_records(cluster, primary, &path).await;
    path
}

/// Completes the current segment, commits a record in the next one, and returns the first one's path.
async fn switch_segment(client: &Client) -> String {
    let name = query_text(client, "SELECT pg_walfile_name(pg_switch_wal())").await;
    let statement = "SELECT pg_logical_emit_message(true, '', '')";
    client.batch_execute(statement).await.unwrap();
    format!("data/pg_wal/{name}")
}

#[tokio::test]
async fn missing_wal_segment_hides_no_truncated_table() {
    let (mut cluster, writer, [primary, damaged, _]) = start_writing("").await;
    writer.set_paused(true);
    let table_path = create_recorded_table(&cluster, primary).await;
    // The standby becomes consistent before the gap, and streams that segment again.
    cluster.signal_child(damaged, "startup", Signal::STOP);
    let client = cluster.connect_member(primary).await;
    switch_segment(&client).await;
    let segment_path = switch_segment(&client).await;
    let flushed_lsn = query_text(&client, "SELECT pg_current_wal_flush_lsn()::text").await;
    let query = format!("SELECT (pg_last_wal_receive_lsn() >= '{flushed_lsn}')::text");
    let observer = cluster.connect_member(damaged).await;
    let is_received = async || query_text(&observer, &query).await == "true";
    POLLER.wait_until("the last segment", is_received).await;
    cluster.kill_member(damaged);
    let directory = cluster.get_directory(damaged);
    fs::remove_file(directory.join(segment_path)).unwrap();
    fs::write(directory.join("data").join(table_path), "").unwrap();

    cluster.start_member(damaged);
    writer.set_paused(false);
    writer.assert_recovery(&cluster).await;
    let client = cluster.connect_member(damaged).await;
    let row_count = query_text(&client, "SELECT count(*)::text FROM balance").await;
    assert_eq!(row_count, "1", "a trusted standby lacks a row");
}

/// A promotion recycles the previous timeline's segments beyond a gap, and some keep their numbers.
#[tokio::test]
async fn segments_of_an_abandoned_timeline_hide_no_record_of_a_drop() {
    let (cluster, writer, [primary, ..]) = start_writing("").await;
    writer.set_paused(true);
    let client = cluster.connect_member(primary).await;
    let directory = cluster.get_directory(primary);
    let last_path = directory.join(switch_segment(&client).await);
    let name = last_path.file_name().unwrap().to_str().unwrap();
    let timeline = u32::from_str_radix(&name[..8], 16).unwrap();
    let last_number = u64::from_str_radix(&name[16..], 16).unwrap();
    for number in last_number + 5..last_number + 7 {
        let path = last_path.with_file_name(format!("{timeline:08X}{number:016X}"));
        fs::copy(&last_path, &path).unwrap();
        let file = File::options().write(true).open(path).unwrap();
        fchown(&file, Some(last_path.metadata().unwrap().uid()), None).unwrap();
        // `xlp_tli` and `xlp_pageaddr`.
        file.write_all_at(&(timeline - 1).to_ne_bytes(), 4).unwrap();
        let page_lsn = number * SEGMENT_BYTES;
        file.write_all_at(&page_lsn.to_ne_bytes(), 8).unwrap();
    }
    let table_path = create_recorded_table(&cluster, primary).await;

    client.batch_execute("DROP TABLE balance").await.unwrap();
    let is_explained = async || {
        let _ = client.batch_execute("CHECKPOINT").await;
        let log = cluster.read_log(primary);
        let has_failed = log.contains("is damaged") || log.contains("cannot check the data files");
        assert!(!has_failed, "the file check failed on intact data");
        read_page_versions(&cluster, primary, &table_path).is_empty()
    };
    POLLER.wait_until("the next record", is_explained).await;
}

#[tokio::test]
async fn missing_segment_of_an_intermediate_timeline_blocks_no_election() {
    let (mut cluster, writer, [former, first, second]) = start_writing("").await;
    // The last checkpoint of `damaged` stays on the first of three timelines.
    for index in [first, second] {
        cluster.signal_child(index, "checkpointer", Signal::STOP);
    }
    cluster.kill_member(former);
    writer.wait_for_writes().await;
    let successor = cluster.wait_for_statuses("a primary", find_primary).await;
    let damaged = first + second - successor;
    cluster.signal_child(successor, "checkpointer", Signal::CONT);
    let client = cluster.connect_member(successor).await;
    switch_segment(&client).await;
    let segment_path = switch_segment(&client).await;
    cluster.start_member(former);
    cluster.wait_until_healthy().await;

    // `damaged` has more WAL than `former`, so it is elected.
    cluster.isolate_standby(former, successor).await;
    writer.wait_for_writes().await;
    cluster.kill_member(successor);
    cluster.signal_member(former, Signal::CONT);
    writer.wait_for_writes().await;
    let client = cluster.connect_member(damaged).await;
    cluster.kill_member(former);
    let statement = "SET synchronous_commit = local; CREATE TABLE unreplicated ()";
    client.batch_execute(statement).await.unwrap();
    cluster.kill_all_members();
    fs::remove_file(cluster.get_directory(damaged).join(segment_path)).unwrap();

    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;
    let client = cluster.connect_member(former).await;
    let result = client.batch_execute("TABLE unreplicated").await;
    assert!(result.is_ok(), "the member's WAL was lost: {result:?}");
}
