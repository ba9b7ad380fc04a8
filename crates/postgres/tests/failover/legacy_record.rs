//! Files that differ from the record of release 0.2.0 at a member's first start after the upgrade.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;

use crate::cluster::{Cluster, POLLER};
use crate::damaged_files::{query_text, stop_members};

pub const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_file_sizes";
pub const COUNT_QUERY: &str = "SELECT count(*)::text FROM payments";

/// Also returns the members' indexes, primary first, and the path of `payments`, which each has recorded.
pub async fn create_recorded_tables() -> (Cluster, [usize; MEMBER_COUNT], String) {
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

pub fn open_table(cluster: &Cluster, index: usize, path: &str) -> File {
    let path = cluster.get_directory(index).join("data").join(path);
    File::options().write(true).open(path).unwrap()
}

fn start_upgraded_member(cluster: &mut Cluster, index: usize) {
    cluster.is_released[index] = false;
    cluster.start_member(index);
}

/// Returns the row count of the member `index` in a healthy cluster, and whether it was rebuilt.
pub async fn inspect_member(cluster: &Cluster, index: usize) -> (u32, bool) {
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

/// Kills all members after a drop and a vacuum's truncation to 2 pages, which their records lack.
async fn kill_members_after_removals() -> (Cluster, [usize; MEMBER_COUNT], String) {
    let (mut cluster, indexes, path) = create_recorded_tables().await;
    let client = cluster.connect_member(indexes[0]).await;
    for index in indexes {
        cluster.signal_agent(index, Signal::STOP);
    }
    let statements = "DROP TABLE dropped; DELETE FROM payments WHERE id > 300";
    client.batch_execute(statements).await.unwrap();
    let get_size = |index| open_table(&cluster, index, &path).metadata().unwrap().len();
    let is_truncated = async || {
        client.batch_execute("VACUUM payments").await.unwrap();
        indexes.map(get_size) == [2 * 8192; MEMBER_COUNT]
    };
    POLLER.wait_until("the truncation", is_truncated).await;
    cluster.kill_all_members();
    (cluster, indexes, path)
}

#[tokio::test]
async fn truncation_and_drop_after_the_record_rebuild_no_upgraded_member() {
    let (mut cluster, indexes, _) = kill_members_after_removals().await;
    for index in indexes {
        start_upgraded_member(&mut cluster, index);
    }
    for index in indexes {
        assert_eq!(inspect_member(&cluster, index).await, (300, false));
    }
}

#[tokio::test]
async fn truncation_after_the_record_hides_no_loss_of_a_remaining_page() {
    let (mut cluster, indexes, path) = kill_members_after_removals().await;
    let file = open_table(&cluster, indexes[1], &path);
    file.set_len(8192).unwrap();
    for index in indexes {
        start_upgraded_member(&mut cluster, index);
    }
    assert_eq!(inspect_member(&cluster, indexes[1]).await, (300, true));
}

#[tokio::test]
async fn member_with_a_checkpoint_after_a_failed_sync_is_rebuilt_at_its_upgrade() {
    let (mut cluster, [_, recorded, unrecorded], _) = create_recorded_tables().await;
    for standby in [recorded, unrecorded] {
        stop_members(&mut cluster, &[standby]);
        let directory = cluster.get_directory(standby).join("data/global");
        fs::write(directory.join("pgsql_tmp_clonesafe_failed_sync"), "1").unwrap();
        if standby == unrecorded {
            fs::remove_file(cluster.get_directory(standby).join(RECORD_FILE)).unwrap();
        }
        start_upgraded_member(&mut cluster, standby);
        assert_eq!(inspect_member(&cluster, standby).await, (1000, true));
    }
}

#[tokio::test]
async fn visibility_map_that_lost_a_write_before_the_upgrade_is_removed() {
    let (mut cluster, [primary, intact, stale], path) = create_recorded_tables().await;
    let client = cluster.connect_member(primary).await;
    let [primary_path, intact_path, stale_path] = [primary, intact, stale]
        .map(|index| cluster.get_directory(index).join(format!("data/{path}_vm")));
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
    assert_eq!([intact_path.exists(), stale_path.exists()], [false, false]);
}
