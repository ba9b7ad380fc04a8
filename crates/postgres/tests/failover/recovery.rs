//! Processes that are killed or paused, and whose data stays usable.

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;

use crate::cluster::{Cluster, POLLER, Statuses};
use crate::processes::{send_signal, watch_processes};
use crate::writer::start_writing;

#[tokio::test]
async fn killed_primary_is_replaced_and_rejoins() {
    let (mut cluster, writer, [primary, ..]) = start_writing("").await;
    cluster.kill_member(primary);
    writer.wait_for_writes().await;
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn paused_primary_is_replaced_and_rejoins() {
    let (cluster, writer, [primary, ..]) = start_writing("").await;
    cluster.signal_member(primary, Signal::STOP);
    writer.wait_for_writes().await;
    cluster.signal_member(primary, Signal::CONT);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn failure_of_one_process_of_the_primary_is_repaired() {
    let (cluster, writer, _) = start_writing("").await;
    for signal in [Signal::KILL, Signal::STOP] {
        let [primary, other, _] = cluster.wait_until_healthy().await;
        let get_term = |statuses: &Statuses| Some(statuses[other].as_ref()?.term);
        let term = cluster.wait_for_statuses("a status", get_term).await;
        cluster.signal_postmaster(primary, signal);
        cluster
            .wait_for_statuses("a new term", |statuses| {
                get_term(statuses).filter(|t| *t > term)
            })
            .await;
        writer.wait_for_writes().await;
        cluster.signal_member(primary, Signal::CONT);
        writer.assert_recovery(&cluster).await;
    }
}

#[tokio::test]
async fn whole_cluster_recovers_from_a_crash_and_from_a_shutdown() {
    let (mut cluster, writer, _) = start_writing("").await;
    (0..MEMBER_COUNT).for_each(|index| cluster.signal_member(index, Signal::STOP));
    cluster.kill_all_members();
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;

    let pids: Vec<u32> = (0..MEMBER_COUNT)
        .flat_map(|index| cluster.list_processes(index))
        .collect();
    let is_any_running = watch_processes(&pids);
    (0..MEMBER_COUNT).for_each(|index| cluster.signal_agent(index, Signal::TERM));
    assert!((0..MEMBER_COUNT).all(|index| cluster.wait_for_exit(index)));
    let have_exited = async || (!is_any_running()).then_some(());
    POLLER
        .wait_for_value("all processes to exit", have_exited)
        .await;
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;
}

/// The kernel sends SIGHUP to a stopped process group whose parent exits, and PostgreSQL survives that.
#[tokio::test]
async fn paused_server_ends_with_its_agent() {
    let mut cluster = Cluster::start("").await;
    cluster.signal_member(0, Signal::STOP);
    let pids = cluster.list_processes(0);
    let is_any_running = watch_processes(&pids);
    cluster.signal_agent(0, Signal::KILL);
    cluster.wait_for_exit(0);
    pids[1..]
        .iter()
        .for_each(|pid| send_signal(*pid, Signal::CONT));
    POLLER
        .wait_until("the member's processes to exit", async || !is_any_running())
        .await;
}

/// `pg_basebackup --write-recovery-conf` leaves the first two in a backup.
#[tokio::test]
async fn recovery_settings_in_the_data_neither_redirect_nor_promote_a_standby() {
    let (mut cluster, writer, [_, standby, _]) = start_writing("").await;
    cluster.kill_member(standby);
    let settings = "primary_conninfo = ''\nprimary_slot_name = missing\n\
        recovery_target = immediate\nrecovery_target_action = promote\n";
    let directory = cluster.get_directory(standby);
    std::fs::write(directory.join("data/postgresql.auto.conf"), settings).unwrap();
    let log_offset = cluster.read_log(standby).len();
    cluster.start_member(standby);
    writer.assert_recovery(&cluster).await;
    let log = cluster.read_log(standby).split_off(log_offset);
    assert!(
        !log.contains("ing the data"),
        "the standby was rebuilt: {log}"
    );
}
