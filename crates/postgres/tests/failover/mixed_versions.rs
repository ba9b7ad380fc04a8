//! Members of the last release together with current ones, as in a rolling upgrade.

use rustix::process::Signal;

use crate::cluster::{Cluster, Statuses, find_primary};
use crate::writer::Writer;

/// Kills `primary` while `behind` lacks its latest rows, and returns the new primary once it commits.
pub async fn kill_primary(
    cluster: &mut Cluster,
    writer: &Writer,
    primary: usize,
    behind: usize,
) -> usize {
    cluster.isolate_standby(behind, primary).await;
    writer.wait_for_writes().await;
    cluster.kill_member(primary);
    cluster.signal_member(behind, Signal::CONT);
    writer.wait_for_writes().await;
    cluster.wait_for_statuses("a primary", find_primary).await
}

/// Also returns the indexes of the primary, the upgraded standby and the other one.
async fn upgrade_one_standby() -> (Cluster, Writer, [usize; 3]) {
    let mut cluster = Cluster::start_released().await;
    let writer = Writer::start(&cluster).await;
    let [former, upgraded, released] = cluster.wait_until_healthy().await;
    cluster.kill_member(upgraded);
    cluster.is_released[upgraded] = false;
    cluster.start_member(upgraded);
    writer.assert_recovery(&cluster).await;
    (cluster, writer, [former, upgraded, released])
}

#[tokio::test]
async fn last_released_member_is_promoted_and_follows_without_an_etcd_quorum() {
    let (mut cluster, writer, [former, upgraded, released]) = upgrade_one_standby().await;
    assert_eq!(
        kill_primary(&mut cluster, &writer, former, upgraded).await,
        released
    );
    cluster.is_released[former] = false;
    cluster.start_member(former);
    writer.assert_recovery(&cluster).await;

    assert_eq!(
        kill_primary(&mut cluster, &writer, released, upgraded).await,
        former
    );
    cluster.start_member(released);
    writer.assert_recovery(&cluster).await;

    assert_eq!(
        kill_primary(&mut cluster, &writer, former, released).await,
        upgraded
    );
    assert_eq!(writer.count_lost_rows(&cluster).await, 0);
}

/// The former primary's etcd keeps its quorum, and names that member as the leader.
#[tokio::test]
async fn released_members_follow_an_upgraded_successor_of_their_primary() {
    let (cluster, writer, [former, upgraded, released]) = upgrade_one_standby().await;
    cluster.isolate_standby(released, former).await;
    writer.wait_for_writes().await;
    cluster.signal_postmaster(former, Signal::STOP);
    cluster.signal_member(released, Signal::CONT);
    let find_successor = |statuses: &Statuses| find_primary(statuses).filter(|i| *i != former);
    let successor = cluster.wait_for_statuses("a successor", find_successor);
    assert_eq!(successor.await, upgraded);
    writer.wait_for_writes().await;
    cluster.signal_member(former, Signal::CONT);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn prepared_transaction_of_the_released_version_survives_a_restart_of_all_members() {
    let mut cluster = Cluster::start_released().await;
    for index in 0..3 {
        let statement = "ALTER SYSTEM SET max_prepared_transactions = 5";
        cluster
            .connect_member(index)
            .await
            .batch_execute(statement)
            .await
            .unwrap();
    }
    cluster.kill_all_members();
    (0..3).for_each(|index| cluster.start_member(index));
    let [primary, ..] = cluster.wait_until_healthy().await;
    let statements = "BEGIN; CREATE TABLE payments (); PREPARE TRANSACTION 'payment'";
    cluster
        .connect_member(primary)
        .await
        .batch_execute(statements)
        .await
        .unwrap();
    cluster.kill_all_members();
    cluster.is_released = [false; 3];
    (0..3).for_each(|index| cluster.start_member(index));
    let [primary, ..] = cluster.wait_until_healthy().await;
    cluster
        .connect_member(primary)
        .await
        .batch_execute("COMMIT PREPARED 'payment'")
        .await
        .unwrap();
}
