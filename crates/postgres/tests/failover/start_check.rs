//! How much of the database a member reads before its server starts. The primary removes WAL meanwhile.

use std::fs::{self, File};

use crate::cluster::{Cluster, POLLER};
use crate::damaged_files::wait_for_size_records;

/// Far more than the agent and its programs otherwise read.
const FILE_BYTES: u64 = 128 << 20;

/// Gives the member `source` a large relation file, and restarts the member `index` with that data.
/// An invalid setting ends each server, so that no check of a running one follows.
async fn assert_start_reads_no_large_file(mut cluster: Cluster, source: usize, index: usize) {
    cluster.kill_member(index);
    let directory = cluster.get_directory(source).join("data");
    let file = File::create(directory.join("base/1/99999")).unwrap();
    file.set_len(FILE_BYTES).unwrap();
    fs::write(directory.join("postgresql.auto.conf"), "unknown = 1").unwrap();
    if source != index {
        fs::remove_dir_all(cluster.get_directory(index)).unwrap();
    }
    cluster.start_member(index);
    let has_started = async || cluster.read_log(index).contains("\"unknown\"");
    POLLER.wait_until("the server's start", has_started).await;
    let text = fs::read_to_string(format!("/proc/{}/io", cluster.list_processes(index)[0]));
    let text = text.unwrap();
    let read_bytes: u64 = text.split_whitespace().nth(1).unwrap().parse().unwrap();
    assert!(
        read_bytes < FILE_BYTES,
        "the start waited for every page: {read_bytes} bytes were read"
    );
}

#[tokio::test]
async fn new_copy_starts_before_its_pages_are_read() {
    let cluster = Cluster::start("").await;
    let [primary, standby, _] = cluster.wait_until_healthy().await;
    assert_start_reads_no_large_file(cluster, primary, standby).await;
}

#[tokio::test]
async fn restarted_member_starts_before_its_pages_are_read() {
    let cluster = Cluster::start("").await;
    let [primary, standby, _] = cluster.wait_until_healthy().await;
    wait_for_size_records(&cluster, primary, "global/1262").await;
    assert_start_reads_no_large_file(cluster, standby, standby).await;
}
