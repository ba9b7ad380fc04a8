//! The WAL that members keep for one that is absent.

use std::collections::BTreeSet;
use std::fs;

use tokio_postgres::Client;

use crate::cluster::{Cluster, POLLER};
use crate::damaged_files::query_text;
use crate::writer::start_writing;

/// A small database keeps 32 segments, and 128 while a member is absent.
pub const UNRETAINED_SEGMENT_COUNT: usize = 136;

pub async fn write_segments(client: &Client, segment_count: usize) {
    for _ in 0..segment_count {
        let statement = "SELECT pg_switch_wal(), pg_current_xact_id()";
        client.batch_execute(statement).await.unwrap();
    }
}

pub fn list_segment_numbers(cluster: &Cluster, index: usize) -> BTreeSet<u64> {
    let entries = fs::read_dir(cluster.get_directory(index).join("data/pg_wal")).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names
        .filter_map(|name| u64::from_str_radix(name.get(8..)?, 16).ok())
        .collect()
}

async fn wait_for_retention(cluster: &Cluster, indexes: [usize; 2], expected: &str) {
    for index in indexes {
        let client = cluster.connect_member(index).await;
        let has_value = async || query_text(&client, "SHOW wal_keep_size").await == expected;
        POLLER
            .wait_until("the expected wal_keep_size", has_value)
            .await;
    }
}

#[tokio::test]
async fn absent_standby_needs_no_copy_and_the_retention_then_returns_to_its_minimum() {
    let (mut cluster, writer, [primary, absent, standby]) = start_writing("").await;
    // A server starts with the higher value, which must not be taken for a reaction to the absence.
    wait_for_retention(&cluster, [primary, standby], "64MB").await;
    cluster.kill_member(absent);
    let log_offset = cluster.read_log(absent).len();
    wait_for_retention(&cluster, [primary, standby], "256MB").await;
    let client = cluster.connect_member(primary).await;
    write_segments(&client, 40).await;
    client.batch_execute("CHECKPOINT").await.unwrap();
    writer.wait_for_writes().await;
    let client = cluster.connect_member(standby).await;
    client.batch_execute("CHECKPOINT").await.unwrap();

    // Either member can win this election.
    cluster.kill_member(primary);
    cluster.start_member(primary);
    cluster.start_member(absent);
    writer.assert_recovery(&cluster).await;
    let log = cluster.read_log(absent).split_off(log_offset);
    assert!(!log.contains("copying the data"), "{log}");
    wait_for_retention(&cluster, [primary, standby], "64MB").await;
}
