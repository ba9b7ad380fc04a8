//! Members with an old, empty or corrupt disk.

use clonesafe_postgres::{PrivateServer, ServerSize, accept_data_loss};

use crate::writer::start_writing;

#[tokio::test]
async fn primary_that_returns_at_once_with_an_old_or_empty_disk_is_rebuilt() {
    let (mut cluster, writer, [primary, ..]) = start_writing("").await;
    cluster.take_snapshot(primary);
    writer.wait_for_writes().await;
    cluster.replace_disk(primary);
    writer.assert_recovery(&cluster).await;

    let [primary, ..] = cluster.wait_until_healthy().await;
    cluster.replace_disk(primary);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn standbys_with_an_old_and_an_empty_disk_are_rebuilt_and_can_take_over() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    cluster.take_snapshot(first);
    // The primary removes the WAL that the snapshot would need.
    let client = cluster.connect_member(primary).await;
    for _ in 0..40 {
        client
            .batch_execute("SELECT pg_switch_wal()")
            .await
            .unwrap();
        client.batch_execute("CHECKPOINT").await.unwrap();
    }
    for index in [second, first] {
        cluster.replace_disk(index);
        writer.assert_recovery(&cluster).await;
    }
    assert_eq!(cluster.wait_until_healthy().await[0], primary);

    cluster.kill_member(primary);
    writer.wait_for_writes().await;
    assert_eq!(writer.count_lost_rows(&cluster).await, 0);
}

#[tokio::test]
async fn loss_of_two_disks_needs_the_operators_consent() {
    let (mut cluster, writer, [primary, first, survivor]) = start_writing("").await;
    // The survivor has every row, but the members cannot know that.
    cluster.kill_member(first);
    writer.wait_for_writes().await;
    cluster.replace_disk(primary);
    cluster.replace_disk(first);
    cluster
        .wait_for_statuses("the reason", |statuses| {
            let reason = statuses[survivor].as_ref()?.waiting_reason.as_ref()?;
            reason.contains("two members have no data").then_some(())
        })
        .await;
    accept_data_loss(&cluster.get_directory(survivor)).unwrap();
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn corrupt_data_is_replaced_and_the_data_of_another_database_is_kept() {
    let (mut cluster, writer, [_, standby, _]) = start_writing("").await;
    let directory = cluster.get_directory(standby);
    let control_path = directory.join("data/global/pg_control");
    cluster.kill_member(standby);
    let control_file = std::fs::read(&control_path).unwrap();
    std::fs::write(&control_path, &control_file[..100]).unwrap();
    cluster.start_member(standby);
    writer.assert_recovery(&cluster).await;

    cluster.kill_member(standby);
    std::fs::rename(&directory, directory.with_extension("lost")).unwrap();
    PrivateServer::prepare(&directory, 1, ServerSize::Small).unwrap();
    let read_system_id = || std::fs::read(&control_path).unwrap()[..8].to_vec();
    let system_id = read_system_id();
    cluster.start_member(standby);
    cluster
        .wait_for_statuses("the reason", |statuses| {
            let reason = statuses[standby].as_ref()?.waiting_reason.as_ref()?;
            reason.contains("another database").then_some(())
        })
        .await;
    writer.wait_for_writes().await;
    assert_eq!(read_system_id(), system_id);
}

#[tokio::test]
async fn standby_whose_replay_fails_after_it_accepts_connections_is_rebuilt() {
    let (mut cluster, writer, [primary, standby, _]) = start_writing("").await;
    cluster.kill_member(standby);
    let client = cluster.connect_member(primary).await;
    // Replaying these rows gives the agent time to connect after each start.
    let statement =
        "CREATE TABLE filler AS SELECT generate_series(1, 500000); CREATE TABLE last ()";
    client.batch_execute(statement).await.unwrap();
    let row = client.query_one("SELECT pg_relation_filepath('last')", &[]);
    let table_path: String = row.await.unwrap().get(0);
    // The standby cannot create the table's file.
    std::fs::create_dir(cluster.get_directory(standby).join("data").join(table_path)).unwrap();
    cluster.start_member(standby);
    writer.assert_recovery(&cluster).await;
    let log = cluster.read_log(standby);
    let (_, log_after_failure) = log.split_once("could not create file").unwrap();
    assert!(log_after_failure.contains("copying the data"), "{log}");
}
