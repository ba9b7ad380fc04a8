//! Faults under which ordinary failover loses acknowledged writes. Each scenario returns the
//! number of lost rows, and runs once more as a negative control without its protection.

use std::time::Duration;

use rustix::process::Signal;

use crate::cluster::{Cluster, find_primary};
use crate::missing_position::wait_for_server;
use crate::writer::{Writer, start_writing};

/// How long a test keeps offering writes that must not be acknowledged.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);

/// Waits until writes are acknowledged, or a member says that it waits for `missing_index` and
/// none is acknowledged for a while. Returns whether the database has stopped.
async fn wait_for_stop_or_writes(cluster: &Cluster, writer: &Writer, missing_index: usize) -> bool {
    let count_writes = writer.create_counter();
    let expected_reason = format!("member {missing_index} is unreachable");
    cluster
        .wait_for_statuses("a reason or a write", |statuses| {
            let mut reasons = statuses
                .iter()
                .flatten()
                .filter_map(|s| s.waiting_reason.as_ref());
            (count_writes() > 0 || reasons.any(|reason| reason.contains(&expected_reason)))
                .then_some(())
        })
        .await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    count_writes() == 0
}

/// The primary's server outlives its agent, and the standbys' `primary_conninfo` keeps naming it.
async fn promote_while_old_primary_runs(fault_names: &'static str) -> i64 {
    let (cluster, writer, [primary, first, second]) = start_writing(fault_names).await;
    writer.set_paused(true);
    let mut standby_clients = Vec::new();
    for index in [first, second] {
        let client = cluster.connect_member(index).await;
        let query = "SELECT format('ALTER SYSTEM SET primary_conninfo = %L', \
                     current_setting('primary_conninfo'))";
        let statement = client.query_one(query, &[]).await.unwrap();
        client.batch_execute(statement.get(0)).await.unwrap();
        standby_clients.push(client);
    }
    cluster.signal_agent(primary, Signal::STOP);
    cluster
        .wait_for_statuses("the promotion", |statuses| {
            find_primary(statuses).filter(|index| *index != primary)
        })
        .await;

    writer.set_paused(false);
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    let lost_row_count = writer.count_lost_rows(&cluster).await;
    if lost_row_count == 0 {
        for client in standby_clients {
            for statement in ["ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()"] {
                client.batch_execute(statement).await.unwrap();
            }
        }
        cluster.signal_member(primary, Signal::CONT);
        writer.assert_recovery(&cluster).await;
    }
    lost_row_count
}

#[tokio::test]
async fn old_primary_gets_no_quorum_after_a_promotion() {
    assert_eq!(promote_while_old_primary_runs("").await, 0);
}

#[tokio::test]
async fn old_primary_loses_rows_without_the_fence() {
    assert!(promote_while_old_primary_runs("skip_promotion_fence").await > 0);
}

/// Which of the two members that have the latest rows returns with an old or empty disk.
#[derive(Clone, Copy)]
enum Damage {
    OldPrimary,
    OldStandby,
    EmptyStandby,
}

/// One standby is behind. Of the other two members, one is down and one loses its latest rows.
async fn lose_both_copies(damage: Damage, fault_names: &'static str) -> i64 {
    let (mut cluster, writer, [primary, current, behind]) = start_writing(fault_names).await;
    let (damaged, missing) = match damage {
        Damage::OldPrimary => (primary, current),
        Damage::OldStandby | Damage::EmptyStandby => (current, primary),
    };
    if !matches!(damage, Damage::EmptyStandby) {
        cluster.take_snapshot(damaged);
        writer.wait_for_writes().await;
    }
    cluster.isolate_standby(behind, primary).await;
    writer.wait_for_writes().await;
    cluster.kill_member(missing);
    cluster.replace_disk(damaged);
    cluster.signal_member(behind, Signal::CONT);
    if wait_for_stop_or_writes(&cluster, &writer, missing).await {
        cluster.start_member(missing);
        writer.assert_recovery(&cluster).await;
    }
    writer.count_lost_rows(&cluster).await
}

#[tokio::test]
async fn primary_with_an_old_disk_is_not_promoted() {
    assert_eq!(lose_both_copies(Damage::OldPrimary, "").await, 0);
}

#[tokio::test]
async fn primary_with_an_old_disk_loses_rows_when_trusted() {
    assert!(lose_both_copies(Damage::OldPrimary, "trust_restarted_member").await > 0);
}

#[tokio::test]
async fn standby_with_an_old_disk_is_no_evidence() {
    assert_eq!(lose_both_copies(Damage::OldStandby, "").await, 0);
}

#[tokio::test]
async fn standby_with_an_old_disk_loses_rows_when_trusted() {
    assert!(lose_both_copies(Damage::OldStandby, "trust_restarted_member").await > 0);
}

#[tokio::test]
async fn standby_with_an_empty_disk_is_no_evidence() {
    assert_eq!(lose_both_copies(Damage::EmptyStandby, "").await, 0);
}

/// After a failover the new primary is paused, and the former one continues together with a
/// standby whose disk predates the failover.
async fn revive_former_primary(fault_names: &'static str) -> i64 {
    let (mut cluster, writer, [former, first, second]) = start_writing(fault_names).await;
    cluster.take_snapshot(first);
    cluster.take_snapshot(second);
    cluster.signal_member(former, Signal::STOP);
    writer.wait_for_writes().await;
    let primary = cluster
        .wait_for_statuses("the new primary", find_primary)
        .await;
    cluster.signal_member(primary, Signal::STOP);
    cluster.replace_disk(if primary == first { second } else { first });
    cluster.signal_member(former, Signal::CONT);
    if wait_for_stop_or_writes(&cluster, &writer, primary).await {
        cluster.signal_member(primary, Signal::CONT);
        writer.assert_recovery(&cluster).await;
    }
    writer.count_lost_rows(&cluster).await
}

#[tokio::test]
async fn former_primary_does_not_return_with_a_restored_standby() {
    assert_eq!(revive_former_primary("").await, 0);
}

#[tokio::test]
async fn former_primary_loses_rows_when_the_restored_standby_is_trusted() {
    assert!(revive_former_primary("trust_restarted_member").await > 0);
}

/// A newly promoted primary is without standbys for a while, and then loses its disk.
async fn lose_primary_without_standbys(fault_names: &'static str) -> i64 {
    let (mut cluster, writer, [former, first, second]) = start_writing(fault_names).await;
    cluster.kill_member(former);
    let primary = cluster
        .wait_for_statuses("the new primary", find_primary)
        .await;
    let standby = if primary == first { second } else { first };
    cluster.isolate_standby(standby, primary).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    cluster.replace_disk(primary);
    cluster.signal_member(standby, Signal::CONT);
    cluster.start_member(former);
    writer.wait_for_writes().await;
    writer.count_lost_rows(&cluster).await
}

#[tokio::test]
async fn new_primary_acknowledges_nothing_alone() {
    assert_eq!(lose_primary_without_standbys("").await, 0);
}

#[tokio::test]
async fn new_primary_loses_rows_without_quorum_commit() {
    assert!(lose_primary_without_standbys("skip_quorum_commit").await > 0);
}

/// A primary writes WAL in a term in which no standby streams. The others restart and elect a primary
/// while its disk is away, and later that disk returns.
async fn return_with_an_unknown_term(fault_names: &'static str) -> i64 {
    let (mut cluster, writer, indexes @ [former, first, second]) = start_writing(fault_names).await;
    let write_locally = "SET synchronous_commit = local;
        SELECT pg_switch_wal(), pg_logical_emit_message(true, '', '') FROM generate_series(1, 5)";
    let client = cluster.connect_member(former).await;
    writer.set_paused(true);
    for index in [first, second] {
        cluster.kill_member(index);
    }
    client.batch_execute(write_locally).await.unwrap();
    cluster.kill_member(former);
    for index in [first, second] {
        cluster.start_member(index);
        wait_for_server(&cluster, index).await;
        // No WAL receiver starts without the startup process.
        cluster.signal_child(index, ": startup", Signal::STOP);
    }
    cluster.start_member(former);
    assert_eq!(
        cluster.wait_for_statuses("a primary", find_primary).await,
        former
    );
    cluster
        .connect_member(former)
        .await
        .batch_execute(write_locally)
        .await
        .unwrap();
    cluster.kill_all_members();

    let directory = cluster.get_directory(former);
    std::fs::rename(&directory, directory.with_extension("old")).unwrap();
    indexes
        .into_iter()
        .for_each(|index| cluster.start_member(index));
    writer.set_paused(false);
    writer.assert_recovery(&cluster).await;
    cluster.kill_all_members();
    cluster.replace_disk(former);
    cluster.start_member(first);
    cluster.start_member(second);
    writer.count_lost_rows(&cluster).await
}

#[tokio::test]
async fn term_that_no_standby_has_streamed_is_not_used_again() {
    assert_eq!(return_with_an_unknown_term("").await, 0);
}

#[tokio::test]
async fn old_disk_loses_rows_when_the_voters_forget_its_term() {
    assert!(return_with_an_unknown_term("forget_voted_term").await > 0);
}
