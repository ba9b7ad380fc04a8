//! Pages that a member has lost without the page guard, and of which it has no record.

use std::fs;
use std::os::unix::fs::FileExt;

use clonesafe_postgres::{MEMBER_COUNT, read_postmaster_pid};
use rustix::process::Signal;
use tokio_postgres::Client;

use crate::cluster::{Cluster, POLLER, find_primary};
use crate::damaged_files::{query_text, stop_members};
use crate::legacy_record::{RECORD_FILE, create_recorded_tables, inspect_member, open_table};

/// Removes the record of release 0.2.0, which can lack any page.
fn start_upgraded_member(cluster: &mut Cluster, index: usize) {
    fs::remove_file(cluster.get_directory(index).join(RECORD_FILE)).unwrap();
    cluster.is_released[index] = false;
    cluster.start_member(index);
}

fn upgrade_all_members(cluster: &mut Cluster) {
    (0..MEMBER_COUNT).for_each(|index| start_upgraded_member(cluster, index));
}

/// Drops a table, and waits until a vacuum has truncated the file at `path` to 2 pages on `indexes`.
async fn remove_pages(cluster: &Cluster, client: &Client, indexes: &[usize], path: &str) {
    let statements = "DROP TABLE dropped; DELETE FROM payments WHERE id > 300";
    client.batch_execute(statements).await.unwrap();
    let get_size = |index| open_table(cluster, index, path).metadata().unwrap().len();
    let is_truncated = async || {
        client.batch_execute("VACUUM payments").await.unwrap();
        indexes.iter().all(|index| get_size(*index) == 2 * 8192)
    };
    POLLER.wait_until("the truncation", is_truncated).await;
}

/// Gives each of `indexes`, primary first, a checkpoint after all earlier changes.
async fn run_checkpoints(cluster: &Cluster, indexes: [usize; MEMBER_COUNT]) {
    let client = cluster.connect_member(indexes[0]).await;
    let lsn = query_text(&client, "SELECT pg_current_wal_insert_lsn()::text").await;
    let query = format!("SELECT (redo_lsn >= '{lsn}')::text FROM pg_control_checkpoint()");
    for index in indexes {
        let client = cluster.connect_member(index).await;
        let has_checkpoint = async || {
            client.batch_execute("CHECKPOINT").await.unwrap();
            query_text(&client, &query).await == "true"
        };
        POLLER.wait_until("the checkpoint", has_checkpoint).await;
    }
}

#[tokio::test]
async fn member_that_lost_a_page_before_its_upgrade_is_rebuilt() {
    let (mut cluster, [_, truncated, zeroed], path) = create_recorded_tables().await;
    stop_members(&mut cluster, &[truncated]);
    let file = open_table(&cluster, truncated, &path);
    file.set_len(8192).unwrap();
    start_upgraded_member(&mut cluster, truncated);
    assert_eq!(inspect_member(&cluster, truncated).await, (1000, true));

    cluster.kill_member(zeroed);
    let file = open_table(&cluster, zeroed, &path);
    file.write_all_at(&[0; 8192], 8192).unwrap();
    start_upgraded_member(&mut cluster, zeroed);
    assert_eq!(inspect_member(&cluster, zeroed).await, (1000, true));
}

#[tokio::test]
async fn upgraded_member_lacks_rows_without_the_confirmation() {
    let (mut cluster, [_, standby, _], path) = create_recorded_tables().await;
    stop_members(&mut cluster, &[standby]);
    open_table(&cluster, standby, &path).set_len(8192).unwrap();
    cluster.fault_names = "skip_peer_confirmation";
    start_upgraded_member(&mut cluster, standby);
    assert_eq!(inspect_member(&cluster, standby).await, (226, false));
}

#[tokio::test]
async fn member_that_lost_a_commit_log_page_before_its_upgrade_is_rebuilt() {
    let (mut cluster, [_, standby, _], _) = create_recorded_tables().await;
    stop_members(&mut cluster, &[standby]);
    open_table(&cluster, standby, "pg_xact/0000")
        .write_all_at(&[0; 1000], 180)
        .unwrap();
    start_upgraded_member(&mut cluster, standby);
    assert_eq!(inspect_member(&cluster, standby).await, (1000, true));
}

#[tokio::test]
async fn lost_truncation_is_damage_and_one_in_the_peers_wal_is_not() {
    let (mut cluster, indexes @ [primary, intact, stale], path) = create_recorded_tables().await;
    let client = cluster.connect_member(primary).await;
    let stale_path = cluster.get_directory(stale).join("data").join(&path);
    let old_bytes = fs::read(stale_path).unwrap();
    stop_members(&mut cluster, &[intact]);
    remove_pages(&cluster, &client, &[primary, stale], &path).await;
    start_upgraded_member(&mut cluster, intact);
    assert_eq!(inspect_member(&cluster, intact).await, (300, false));

    run_checkpoints(&cluster, indexes).await;
    stop_members(&mut cluster, &[stale]);
    let file = open_table(&cluster, stale, &path);
    file.write_all_at(&old_bytes[2 * 8192..], 2 * 8192).unwrap();
    start_upgraded_member(&mut cluster, stale);
    assert_eq!(inspect_member(&cluster, stale).await, (300, true));
}

#[tokio::test]
async fn transaction_that_spans_the_checkpoint_is_no_damage_and_hides_no_lost_commit() {
    let (mut cluster, indexes @ [primary, intact, stale], _) = create_recorded_tables().await;
    let [client, open_client] = [
        cluster.connect_member(primary).await,
        cluster.connect_member(primary).await,
    ];
    let insertion = "INSERT INTO payments VALUES (0)";
    for (index, expected) in [(intact, (1002, false)), (stale, (1004, true))] {
        open_client
            .batch_execute(&format!("BEGIN; {insertion}"))
            .await
            .unwrap();
        run_checkpoints(&cluster, indexes).await;
        let path = cluster.get_directory(index).join("data/pg_xact/0000");
        let old_bytes = fs::read(&path).unwrap();
        client.batch_execute(insertion).await.unwrap();
        run_checkpoints(&cluster, indexes).await;
        stop_members(&mut cluster, &[index]);
        open_client.batch_execute("COMMIT").await.unwrap();
        if index == stale {
            fs::write(path, old_bytes).unwrap();
        }
        start_upgraded_member(&mut cluster, index);
        assert_eq!(inspect_member(&cluster, index).await, expected);
    }
}

#[tokio::test]
async fn deposed_primary_confirms_no_data() {
    let (mut cluster, [deposed, first, second], path) = create_recorded_tables().await;
    let client = cluster.connect_member(deposed).await;
    cluster.signal_agent(deposed, Signal::STOP);
    let leader = cluster
        .wait_for_statuses("a successor", |statuses| {
            find_primary(statuses).filter(|index| *index != deposed)
        })
        .await;
    let standby = first + second - leader;
    stop_members(&mut cluster, &[standby]);
    for statement in [
        "BEGIN; DELETE FROM payments WHERE id = 1; ROLLBACK",
        "CHECKPOINT",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let file = open_table(&cluster, standby, &path);
    file.write_all_at(&[0; 8192], 0).unwrap();
    start_upgraded_member(&mut cluster, standby);
    cluster
        .wait_for_reason(standby, "no peer has confirmed")
        .await;
    cluster.signal_agent(deposed, Signal::CONT);
    assert_eq!(inspect_member(&cluster, standby).await, (1000, true));
}

#[tokio::test]
async fn removals_that_no_peer_has_replayed_rebuild_no_upgraded_member() {
    let (mut cluster, indexes, path) = create_recorded_tables().await;
    let client = cluster.connect_member(indexes[0]).await;
    // The agent would stop a primary that has no standby.
    cluster.signal_agent(indexes[0], Signal::STOP);
    stop_members(&mut cluster, &indexes[1..]);
    let statement = "SET synchronous_commit = local";
    client.batch_execute(statement).await.unwrap();
    remove_pages(&cluster, &client, &indexes[..1], &path).await;
    cluster.kill_member(indexes[0]);
    upgrade_all_members(&mut cluster);
    assert_eq!(inspect_member(&cluster, indexes[0]).await, (300, false));
}

/// The former primary's shutdown removes the WAL with which a peer could reach its checkpoint.
#[tokio::test]
async fn stopped_cluster_is_upgraded_and_rebuilds_only_its_damaged_standby() {
    let (mut cluster, indexes, path) = create_recorded_tables().await;
    let client = cluster.connect_member(indexes[0]).await;
    // The init fork of this index has an LSN only on the standbys.
    client
        .batch_execute("CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY)")
        .await
        .unwrap();
    run_checkpoints(&cluster, indexes).await;
    let name = query_text(&client, "SELECT redo_wal_file FROM pg_control_checkpoint()").await;
    for _ in 0..4 {
        let statements = "SELECT pg_switch_wal(); INSERT INTO payments VALUES (0)";
        client.batch_execute(statements).await.unwrap();
    }
    // The agent would abandon a slow shutdown checkpoint, and the server would then need the removed file.
    cluster.signal_agent(indexes[0], Signal::STOP);
    stop_members(&mut cluster, &indexes[1..]);
    cluster.signal_postmaster(indexes[0], Signal::INT);
    let is_shut_down = async || read_postmaster_pid(&cluster.get_directory(indexes[0])).is_none();
    POLLER.wait_until("the shutdown", is_shut_down).await;
    cluster.kill_member(indexes[0]);
    fs::remove_file(
        cluster
            .get_directory(indexes[0])
            .join("data/pg_wal")
            .join(name),
    )
    .unwrap();
    let file = open_table(&cluster, indexes[1], &path);
    file.write_all_at(&[0; 8192], 8192).unwrap();
    upgrade_all_members(&mut cluster);
    for index in indexes {
        assert_eq!(
            inspect_member(&cluster, index).await,
            (1004, index == indexes[1])
        );
    }
}
