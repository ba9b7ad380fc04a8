//! Members whose Patroni does not act, or whose etcd cannot start.

use std::fs;

use rustix::process::Signal;

use crate::cluster::POLLER;
use crate::writer::start_writing;

#[tokio::test]
async fn failover_completes_while_both_patronis_hang() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    cluster.stop_patroni(first);
    cluster.stop_patroni(second);
    cluster.kill_member(primary);
    writer.wait_for_writes().await;
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn etcd_with_damaged_data_is_replaced() {
    let (cluster, writer, [_, standby, _]) = start_writing("").await;
    let directory = cluster.get_directory(standby).join("run/etcd/member");
    let has_data = async || directory.join("wal").exists();
    POLLER.wait_until("the data of etcd", has_data).await;
    let path = directory.join("wal/0000000000000000-0000000000000000.wal");
    cluster.signal_child(standby, "--unsafe-no-fsync", Signal::STOP);
    fs::write(&path, [0xff; 4096]).unwrap();
    cluster.signal_child(standby, "--unsafe-no-fsync", Signal::KILL);
    let is_replaced = async || fs::read(&path).is_ok_and(|bytes| !bytes.starts_with(&[0xff; 8]));
    POLLER.wait_until("a new etcd cluster", is_replaced).await;
    writer.assert_recovery(&cluster).await;
}
