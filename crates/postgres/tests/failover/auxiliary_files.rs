//! One member with an old visibility map, or with damage in a multixact file or a tablespace.

use std::fs;

use clonesafe_postgres::MEMBER_COUNT;

use crate::cluster::{Cluster, POLLER};
use crate::damaged_files::{query_text, read_page_versions};
use crate::damaged_pages::{Scenario, zero_first_page};

/// Waits until each member has recorded a version for the first page of the file at `path`.
async fn wait_for_version(scenario: &Scenario, path: &str) {
    let has_version = |index| read_page_versions(&scenario.cluster, index, path).first() > Some(&0);
    let have_versions = async || {
        scenario.run_checkpoints().await;
        (0..MEMBER_COUNT).all(has_version)
    };
    POLLER.wait_until("the page version", have_versions).await;
}

pub fn assert_no_damage(cluster: &Cluster) {
    for log in (0..MEMBER_COUNT).map(|index| cluster.read_log(index)) {
        let is_damaged = [
            "is damaged",
            "is zeroed",
            "bytes instead of",
            "has returned after",
            "no longer exists",
            "was replaced by",
            "corrupt or outdated",
            "missing or invalid",
        ]
        .iter()
        .any(|text| log.contains(text));
        assert!(!is_damaged, "a file counted as damaged: {log}");
    }
}

#[tokio::test]
async fn old_visibility_map_is_removed_from_a_stopped_and_from_a_running_member() {
    let (mut scenario, [primary, stopped, running]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let [stopped_path, running_path] =
        [stopped, running].map(|index| format!("{}_vm", scenario.get_table_file(index).display()));
    let old_contents = fs::read(&stopped_path).unwrap();
    let statement = "CREATE INDEX ON balance (amount); DELETE FROM balance";
    client.batch_execute(statement).await.unwrap();
    scenario.wait_for_records().await;
    assert_no_damage(&scenario.cluster);

    scenario.cluster.kill_member(stopped);
    fs::write(stopped_path, &old_contents).unwrap();
    scenario.cluster.start_member(stopped);
    for index in [stopped, running] {
        if index == running {
            fs::write(&running_path, &old_contents).unwrap();
            scenario
                .wait_for_log(running, "removing a visibility map")
                .await;
        }
        scenario.cluster.wait_until_healthy().await;
        let client = scenario.cluster.connect_member(index).await;
        let statement = "SET enable_seqscan = off; SET enable_bitmapscan = off";
        client.batch_execute(statement).await.unwrap();
        let query = "SELECT count(*)::text FROM balance WHERE amount = 1";
        let row_count = query_text(&client, query).await;
        assert_eq!(row_count, "0", "a trusted standby returns a deleted row");
    }
}

/// No vacuum would freeze the row, which index scans then miss after 2^31 further transactions.
#[tokio::test]
async fn visibility_map_that_calls_a_new_row_frozen_is_removed() {
    assert_removal_of_frozen_bit("INSERT INTO balance VALUES (0)").await;
}

#[tokio::test]
async fn visibility_map_that_calls_an_aborted_deletion_frozen_is_removed() {
    assert_removal_of_frozen_bit("BEGIN; DELETE FROM balance; ROLLBACK").await;
}

/// Gives a standby the map from before `statement`, once the page is all-visible again.
async fn assert_removal_of_frozen_bit(statement: &str) {
    let (mut scenario, [primary, standby, _]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let map_path = format!("{}_vm", scenario.get_table_file(standby).display());
    let old_contents = fs::read(&map_path).unwrap();
    for statement in ["CREATE EXTENSION pg_visibility", statement] {
        client.batch_execute(statement).await.unwrap();
    }
    let is_visible = async || {
        client.batch_execute("VACUUM balance").await.unwrap();
        let query = "SELECT all_visible::text FROM pg_visibility_map('balance', 0)";
        query_text(&client, query).await == "true"
    };
    POLLER.wait_until("the all-visible bit", is_visible).await;
    scenario.wait_for_records().await;
    assert_no_damage(&scenario.cluster);

    scenario.cluster.kill_member(standby);
    fs::write(map_path, old_contents).unwrap();
    scenario.cluster.start_member(standby);
    scenario.assert_amount_on_all_members("1").await;
    let client = scenario.cluster.connect_member(standby).await;
    let query = "SELECT count(*)::text FROM pg_check_frozen('balance')";
    let row_count = query_text(&client, query).await;
    assert_eq!(
        row_count, "0",
        "a page with an unfrozen row counts as frozen"
    );
}

#[tokio::test]
async fn member_with_a_zeroed_multixact_page_is_rebuilt() {
    let (mut scenario, [primary, first, second]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    // The old version of each row names its locker and its updater in a multixact.
    let statement = "BEGIN; SELECT FROM balance FOR KEY SHARE;
        SAVEPOINT locked; UPDATE balance SET amount = amount + 1; COMMIT";
    for _ in 0..4 {
        client.batch_execute(statement).await.unwrap();
    }
    for (index, name) in [(first, "members"), (second, "offsets")] {
        // The length of a segment's name depends on the version.
        let directory = scenario.cluster.get_directory(index);
        let mut entries = fs::read_dir(directory.join("data/pg_multixact").join(name)).unwrap();
        let segment_name = entries.next().unwrap().unwrap().file_name();
        let path = format!("pg_multixact/{name}/{}", segment_name.display());
        wait_for_version(&scenario, &path).await;
        scenario.cluster.kill_member(index);
        zero_first_page(directory.join("data").join(path));
        scenario.cluster.start_member(index);
        scenario.cluster.wait_until_healthy().await;
        scenario.assert_damage_is_kept(index);
        scenario.assert_amount_on_all_members("5").await;
    }
}

#[tokio::test]
async fn files_in_a_tablespace_are_checked_and_may_be_moved_or_dropped() {
    let (mut scenario, [primary, standby, _]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    // Members on one machine cannot share a tablespace's directory.
    for index in 0..MEMBER_COUNT {
        let client = scenario.cluster.connect_member(index).await;
        let statement = "ALTER SYSTEM SET allow_in_place_tablespaces = on";
        client.batch_execute(statement).await.unwrap();
    }
    for statement in [
        "SET allow_in_place_tablespaces = on",
        "CREATE TABLESPACE other LOCATION ''",
        "CREATE DATABASE dropped TABLESPACE other",
        "CREATE DATABASE moved",
        "CREATE TABLE dropped TABLESPACE other AS SELECT 1",
        "ALTER TABLE balance SET TABLESPACE other",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    scenario.table_path = query_text(&client, "SELECT pg_relation_filepath('balance')").await;
    wait_for_version(&scenario, &scenario.table_path).await;
    for statement in [
        "DROP DATABASE dropped",
        "ALTER DATABASE moved SET TABLESPACE other",
        "DROP TABLE dropped",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    scenario.cluster.kill_all_members();
    (0..MEMBER_COUNT).for_each(|index| scenario.cluster.start_member(index));
    scenario.assert_amount_on_all_members("1").await;
    assert_no_damage(&scenario.cluster);

    scenario.cluster.kill_member(standby);
    zero_first_page(scenario.get_table_file(standby));
    scenario.cluster.start_member(standby);
    scenario.assert_amount_on_all_members("1").await;
    scenario.assert_damage_is_kept(standby);
}
