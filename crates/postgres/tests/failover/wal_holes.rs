//! A member whose WAL has a hole before a fork, and valid records beyond that fork.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::process::Signal;
use tokio_postgres::Client;

use crate::cluster::{Cluster, POLLER, Statuses, find_primary};
use crate::damaged_files::{locate_lsn, query_text};
use crate::writer::start_writing;

const PAGE_BYTES: u64 = 8192;

/// Commits a new table and then about `record_count` KB of WAL that changes no page, without a standby.
async fn write_unreplicated_wal(client: &Client, record_count: usize) {
    for statement in [
        "SET synchronous_commit = local",
        "CREATE TABLE unreplicated ()",
        &format!(
            "SELECT pg_logical_emit_message(true, '', repeat('x', 1000)) FROM generate_series(1, {record_count})"
        ),
    ] {
        client.batch_execute(statement).await.unwrap();
    }
}

/// Commits a record of several pages at the start of a segment. Returns the file and the offset of one
/// page, which a stopped startup process has not read.
async fn write_replicated_pages(client: &Client) -> (PathBuf, u64) {
    client
        .batch_execute("SELECT pg_switch_wal()")
        .await
        .unwrap();
    let query = "SELECT (pg_logical_emit_message(true, '', repeat('x', 50000)) - 20000)::text";
    let (path, offset) = locate_lsn(client, &query_text(client, query).await).await;
    (path, offset - offset % PAGE_BYTES)
}

fn zero_page(cluster: &Cluster, index: usize, (path, offset): (PathBuf, u64)) {
    let path = cluster.get_directory(index).join(path);
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0; 8192], offset).unwrap();
}

/// Returns whether the standby with the hole has replayed a commit that its primary lacks.
async fn follow_with_hole(fault_names: &'static str, record_count: usize) -> bool {
    let (mut cluster, writer, [primary, damaged, successor]) = start_writing(fault_names).await;
    writer.set_paused(true);
    let client = cluster.connect_member(primary).await;
    cluster.signal_child(damaged, "startup", Signal::STOP);
    let page = write_replicated_pages(&client).await;
    cluster.isolate_standby(successor, primary).await;
    write_unreplicated_wal(&client, record_count).await;
    let flushed_lsn = query_text(&client, "SELECT pg_current_wal_flush_lsn()::text").await;
    let query = format!("SELECT (pg_last_wal_receive_lsn() >= '{flushed_lsn}')::text");
    let observer = cluster.connect_member(damaged).await;
    let is_received = async || query_text(&observer, &query).await == "true";
    POLLER.wait_until("the last record", is_received).await;
    cluster.kill_member(damaged);
    zero_page(&cluster, damaged, page.clone());
    let log_offset = cluster.read_log(damaged).len();
    cluster.replace_disk(primary);
    cluster.signal_member(successor, Signal::CONT);
    cluster.start_member(damaged);

    let read_log = || cluster.read_log(damaged).split_off(log_offset);
    let get_term = |statuses: &Statuses| Some(statuses[find_primary(statuses)?].as_ref()?.term);
    let term = cluster.wait_for_statuses("a primary", get_term).await;
    // The server has replayed all that it can of the earlier timeline before it requests the new one.
    let has_switched = async || {
        let is_request = |line: &str| {
            line.contains("streaming") && line.ends_with(&format!("on timeline {term}"))
        };
        read_log().lines().any(is_request)
    };
    POLLER
        .wait_until("the new timeline's stream", has_switched)
        .await;
    let query = "SELECT (to_regclass('unreplicated') IS NOT NULL)::text";
    if query_text(&cluster.connect_member(damaged).await, query).await == "true" {
        return true;
    }
    writer.set_paused(false);
    writer.assert_recovery(&cluster).await;
    assert!(
        !read_log().contains("copying the data"),
        "the standby was rebuilt"
    );
    let saved_path = cluster.get_directory(damaged).join("diverged-wal");
    assert!(saved_path.join(page.0.file_name().unwrap()).exists());
    false
}

#[tokio::test]
async fn standby_with_a_hole_replays_nothing_beyond_the_fork() {
    // The WAL ends in the fork's segment, and then in the next one.
    for record_count in [1000, 3000] {
        assert!(!follow_with_hole("", record_count).await);
    }
}

#[tokio::test]
async fn standby_with_a_hole_replays_beyond_the_fork_without_the_truncation() {
    assert!(follow_with_hole("keep_wal_beyond_fork", 1000).await);
}

#[tokio::test]
async fn former_primary_with_a_hole_before_the_fork_is_copied_before_it_streams() {
    let (mut cluster, writer, [former, first, second]) = start_writing("").await;
    writer.set_paused(true);
    let client = cluster.connect_member(former).await;
    let page = write_replicated_pages(&client).await;
    cluster.isolate_standby(first, former).await;
    cluster.isolate_standby(second, former).await;
    write_unreplicated_wal(&client, 1000).await;
    cluster.kill_member(former);
    zero_page(&cluster, former, page);
    // The record of the flushed LSN can be older than the hole.
    let record_path = "data/global/pgsql_tmp_clonesafe_flushed_lsn";
    fs::write(cluster.get_directory(former).join(record_path), "").unwrap();
    cluster.signal_member(first, Signal::CONT);
    cluster.signal_member(second, Signal::CONT);
    cluster.wait_for_statuses("a primary", find_primary).await;

    let log_offset = cluster.read_log(former).len();
    cluster.start_member(former);
    writer.set_paused(false);
    writer.assert_recovery(&cluster).await;
    let log = cluster.read_log(former).split_off(log_offset);
    let (log_before_stream, _) = log.split_once("started streaming").unwrap();
    assert!(log_before_stream.contains("copying the data"), "{log}");
}
