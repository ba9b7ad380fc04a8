//! Pages that a member has lost under release 0.2.0, which has no page maps.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;
use tokio_postgres::Client;

use crate::cluster::{Cluster, POLLER, find_primary};
use crate::damaged_files::{query_text, stop_members};

const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_file_sizes";
const COUNT_QUERY: &str = "SELECT count(*)::text FROM payments";

/// Also returns the members' indexes, primary first, and the path of `payments`, which each has recorded.
async fn create_recorded_tables() -> (Cluster, [usize; MEMBER_COUNT], String) {
    let cluster = Cluster::start_released().await;
    let indexes = cluster.wait_until_healthy().await;
    let client = cluster.connect_member(indexes[0]).await;
    let statements = "CREATE TABLE dropped AS SELECT 1;
        CREATE TABLE payments WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 1000) AS id";
    client.batch_execute(statements).await.unwrap();
    // This sets the hints, so that no later statement logs an image of each page.
    query_text(&client, COUNT_QUERY).await;
    let path = query_text(&client, "SELECT pg_relation_filepath('payments')").await;
    for index in indexes {
        let member_client = cluster.connect_member(index).await;
        let has_record = async || {
            client.batch_execute("CHECKPOINT").await.unwrap();
            member_client.batch_execute("CHECKPOINT").await.unwrap();
            let bytes = fs::read(cluster.get_directory(index).join(RECORD_FILE));
            let record: serde_json::Value =
                serde_json::from_slice(&bytes.unwrap_or_default()).unwrap_or_default();
            record["page_versions"][&path][1].as_u64() > Some(0)
        };
        POLLER.wait_until("the record", has_record).await;
    }
    (cluster, indexes, path)
}

fn open_table(cluster: &Cluster, index: usize, path: &str) -> File {
    let path = cluster.get_directory(index).join("data").join(path);
    File::options().write(true).open(path).unwrap()
}

/// Removes the record of release 0.2.0, which can lack any page.
fn start_upgraded_member(cluster: &mut Cluster, index: usize) {
    fs::remove_file(cluster.get_directory(index).join(RECORD_FILE)).unwrap();
    cluster.is_released[index] = false;
    cluster.start_member(index);
}

fn upgrade_all_members(cluster: &mut Cluster) {
    (0..MEMBER_COUNT).for_each(|index| start_upgraded_member(cluster, index));
}

/// Returns the row count of the member `index` in a healthy cluster, and whether it was rebuilt.
async fn inspect_member(cluster: &Cluster, index: usize) -> (u32, bool) {
    cluster.wait_until_healthy().await;
    let row_count = query_text(&cluster.connect_member(index).await, COUNT_QUERY).await;
    let damaged_path = cluster.get_directory(index).join("data.damaged-1");
    (row_count.parse().unwrap(), damaged_path.exists())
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

/// Removes pages while all agents are stopped, so that their records still have those pages.
async fn remove_pages_after_record() -> (Cluster, [usize; MEMBER_COUNT], String) {
    let (cluster, indexes, path) = create_recorded_tables().await;
    let client = cluster.connect_member(indexes[0]).await;
    for index in indexes {
        cluster.signal_agent(index, Signal::STOP);
    }
    remove_pages(&cluster, &client, &indexes, &path).await;
    (cluster, indexes, path)
}

#[tokio::test]
async fn truncation_and_drop_after_the_record_rebuild_no_upgraded_member() {
    let (mut cluster, indexes, _) = remove_pages_after_record().await;
    cluster.kill_all_members();
    upgrade_all_members(&mut cluster);
    for index in indexes {
        assert_eq!(inspect_member(&cluster, index).await, (300, false));
    }
}

/// Kills all members, shortens the file at `path` of `damaged_index` to 1 page, and upgrades them.
fn upgrade_with_short_file(cluster: &mut Cluster, damaged_index: usize, path: &str) {
    cluster.kill_all_members();
    let file = open_table(cluster, damaged_index, path);
    file.set_len(8192).unwrap();
    upgrade_all_members(cluster);
}

/// Replay restores the page. The member is also rebuilt if its peers' files still have the earlier version.
#[tokio::test]
async fn lost_page_that_changed_after_the_checkpoint_is_restored() {
    let (mut cluster, [_, standby, _], path) = remove_pages_after_record().await;
    upgrade_with_short_file(&mut cluster, standby, &path);
    assert_eq!(inspect_member(&cluster, standby).await.0, 300);
    let client = cluster.connect_member(standby).await;
    let query = "SELECT sum(id)::text FROM payments";
    assert_eq!(query_text(&client, query).await, "45150");
}

#[tokio::test]
async fn truncation_after_the_record_hides_no_loss_of_a_remaining_page() {
    let (mut cluster, indexes, path) = remove_pages_after_record().await;
    // Replay from a checkpoint after the truncation restores no page.
    run_checkpoints(&cluster, indexes).await;
    upgrade_with_short_file(&mut cluster, indexes[1], &path);
    assert_eq!(inspect_member(&cluster, indexes[1]).await, (300, true));
}

#[tokio::test]
async fn member_with_a_checkpoint_after_a_failed_sync_is_rebuilt_at_its_upgrade() {
    let (mut cluster, [_, standby, _], _) = create_recorded_tables().await;
    stop_members(&mut cluster, &[standby]);
    let directory = cluster.get_directory(standby).join("data/global");
    fs::write(directory.join("pgsql_tmp_clonesafe_failed_sync"), "1").unwrap();
    start_upgraded_member(&mut cluster, standby);
    assert_eq!(inspect_member(&cluster, standby).await, (1000, true));
}

#[tokio::test]
async fn visibility_map_that_lost_a_write_before_the_upgrade_is_removed() {
    let (mut cluster, [primary, intact, stale], path) = create_recorded_tables().await;
    let client = cluster.connect_member(primary).await;
    let [primary_path, stale_path] =
        [primary, stale].map(|index| cluster.get_directory(index).join(format!("data/{path}_vm")));
    let is_all_visible = async || {
        client.batch_execute("VACUUM payments").await.unwrap();
        client.batch_execute("CHECKPOINT").await.unwrap();
        fs::read(&primary_path).is_ok_and(|bytes| bytes[24] & 1 == 1)
    };
    POLLER.wait_until("the map", is_all_visible).await;
    let old_map = fs::read(&primary_path).unwrap();
    for statement in [
        "DELETE FROM payments WHERE id = 1",
        "CHECKPOINT",
        "DELETE FROM dropped",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    for index in [intact, stale] {
        let client = cluster.connect_member(index).await;
        let query = "SELECT count(*)::text FROM dropped";
        let has_replayed = async || query_text(&client, query).await == "0";
        POLLER.wait_until("the replay", has_replayed).await;
        client.batch_execute("CHECKPOINT").await.unwrap();
        stop_members(&mut cluster, &[index]);
        if index == stale {
            fs::write(&stale_path, &old_map).unwrap();
        }
        start_upgraded_member(&mut cluster, index);
        assert_eq!(inspect_member(&cluster, index).await, (999, false));
    }
    let stale_map = fs::read(stale_path).unwrap_or_default();
    assert_eq!(stale_map.get(24).map_or(0, |byte| byte & 1), 0);
}

/// Stops the standbys, and then the primary, so that only it has a checkpoint after the last deletion.
async fn stop_cluster_after_deletion() -> (Cluster, [usize; MEMBER_COUNT], String, Vec<u8>) {
    let (mut cluster, indexes, path) = create_recorded_tables().await;
    let old_bytes = fs::read(cluster.get_directory(indexes[0]).join("data").join(&path)).unwrap();
    let client = cluster.connect_member(indexes[0]).await;
    client
        .batch_execute("DELETE FROM payments WHERE id = 1")
        .await
        .unwrap();
    stop_members(&mut cluster, &indexes[1..]);
    stop_members(&mut cluster, &indexes[..1]);
    (cluster, indexes, path, old_bytes)
}

#[tokio::test]
async fn write_that_no_peer_has_in_its_files_is_replayed_at_the_upgrade_of_a_stopped_cluster() {
    let (mut cluster, indexes, path, old_bytes) = stop_cluster_after_deletion().await;
    open_table(&cluster, indexes[0], &path)
        .write_all_at(&old_bytes, 0)
        .unwrap();
    upgrade_all_members(&mut cluster);
    for index in indexes {
        assert_eq!(inspect_member(&cluster, index).await, (999, false));
    }
}

#[tokio::test]
async fn primary_of_a_stopped_cluster_that_lost_a_page_is_rebuilt_at_the_upgrade() {
    let (mut cluster, indexes, path, _) = stop_cluster_after_deletion().await;
    open_table(&cluster, indexes[0], &path)
        .write_all_at(&[0; 8192], 8192)
        .unwrap();
    upgrade_all_members(&mut cluster);
    for index in indexes {
        assert_eq!(
            inspect_member(&cluster, index).await,
            (999, index == indexes[0])
        );
    }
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
async fn intact_member_is_not_replaced_by_a_copy_of_its_only_peer() {
    let (mut cluster, [primary, intact, absent], path) = create_recorded_tables().await;
    // The primary's agent must not find its loss first.
    cluster.signal_agent(primary, Signal::STOP);
    stop_members(&mut cluster, &[intact, absent]);
    let file = open_table(&cluster, primary, &path);
    file.write_all_at(&[0; 8192], 8192).unwrap();
    start_upgraded_member(&mut cluster, intact);
    let is_disputed = async || cluster.read_log(intact).contains("differs on member");
    POLLER.wait_until("the comparison", is_disputed).await;
    cluster.kill_member(primary);
    start_upgraded_member(&mut cluster, primary);
    start_upgraded_member(&mut cluster, absent);
    for index in [intact, absent, primary] {
        assert_eq!(
            inspect_member(&cluster, index).await,
            (1000, index == primary)
        );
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
    cluster.wait_for_reason(standby, "differs on member").await;
    cluster.signal_agent(deposed, Signal::CONT);
    assert_eq!(inspect_member(&cluster, standby).await, (1000, true));
}

#[tokio::test]
async fn stopped_cluster_is_upgraded_without_the_wal_since_the_standbys_checkpoints() {
    let (mut cluster, indexes, _) = create_recorded_tables().await;
    let client = cluster.connect_member(indexes[0]).await;
    let query = "SELECT redo_wal_file FROM pg_control_checkpoint()";
    let name = query_text(&client, query).await;
    for _ in 0..4 {
        let statements = "SELECT pg_switch_wal(); INSERT INTO payments VALUES (0)";
        client.batch_execute(statements).await.unwrap();
    }
    stop_members(&mut cluster, &indexes[1..]);
    stop_members(&mut cluster, &indexes[..1]);
    // The shutdown checkpoint removes this segment after more WAL than `wal_keep_size`.
    fs::remove_file(
        cluster
            .get_directory(indexes[0])
            .join("data/pg_wal")
            .join(name),
    )
    .unwrap();
    upgrade_all_members(&mut cluster);
    for index in indexes {
        assert_eq!(
            inspect_member(&cluster, index).await,
            (1004, index == indexes[0])
        );
    }
}
