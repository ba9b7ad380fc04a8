//! How much of the database a member reads before its server starts. The primary removes WAL meanwhile.

use std::fs::{self, File};

use crate::cluster::{Cluster, POLLER};
use crate::damaged_files::wait_for_size_records;

/// Far more than the agent and its programs otherwise read.
const FILE_BYTES: u64 = 128 << 20;

fn create_large_file(cluster: &Cluster, index: usize) {
    let file = File::create(cluster.get_directory(index).join("data/base/1/99999")).unwrap();
    file.set_len(FILE_BYTES).unwrap();
}

/// Restarts the member `index` with the data of the member `source`, which has the large file.
/// An invalid setting ends each server, so that no check of a running one follows.
async fn assert_start_reads_no_large_file(mut cluster: Cluster, source: usize, index: usize) {
    cluster.kill_member(index);
    let directory = cluster.get_directory(source).join("data");
    assert_eq!(
        directory.join("base/1/99999").metadata().unwrap().len(),
        FILE_BYTES
    );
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
    create_large_file(&cluster, primary);
    assert_start_reads_no_large_file(cluster, primary, standby).await;
}

#[tokio::test]
async fn restarted_member_starts_before_its_pages_are_read() {
    let mut cluster = Cluster::start("").await;
    let [primary, standby, _] = cluster.wait_until_healthy().await;
    // A copy gives the file a map, as every file has that PostgreSQL wrote.
    create_large_file(&cluster, primary);
    cluster.replace_disk(standby);
    cluster.wait_until_healthy().await;
    wait_for_size_records(&cluster, primary, "global/1262").await;
    assert_start_reads_no_large_file(cluster, standby, standby).await;
}
