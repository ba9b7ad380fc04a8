//! One member that loses a page together with its record, an unlogged page, or a metadata file.

use std::fs;

use clonesafe_page_guard::Store;

use crate::cluster::Statuses;
use crate::damaged_files::{query_text, stop_members};
use crate::damaged_pages::{Scenario, zero_first_page};
use crate::page_guard::{evict_relation, overwrite_file, prepare_eviction, wait_for_damage};

fn get_store(scenario: &Scenario, index: usize) -> Store {
    Store::new(scenario.cluster.get_directory(index).join("data"), true)
}

#[tokio::test]
async fn stopped_member_that_loses_a_page_and_all_maps_is_rebuilt() {
    let (mut scenario, [_, standby, _]) = Scenario::start().await;
    stop_members(&mut scenario.cluster, &[standby]);
    fs::remove_dir_all(get_store(&scenario, standby).map_directory).unwrap();
    zero_first_page(scenario.get_table_file(standby));
    scenario.cluster.start_member(standby);
    scenario.assert_amount_on_all_members("1").await;
    scenario.assert_damage_is_kept(standby);
}

#[tokio::test]
async fn running_member_that_loses_a_page_from_before_its_start_and_its_map_is_rebuilt() {
    let (mut scenario, [_, standby, _]) = Scenario::start().await;
    stop_members(&mut scenario.cluster, &[standby]);
    scenario.cluster.start_member(standby);
    scenario.cluster.wait_until_healthy().await;
    let client = scenario.cluster.connect_member(standby).await;
    let segment = get_store(&scenario, standby)
        .locate_segment(&scenario.table_path)
        .unwrap();
    fs::write(segment.map_path, "").unwrap();
    zero_first_page(segment.data_path);
    let result = client.batch_execute("TABLE balance").await;
    assert!(result.is_err(), "the zeroed page was used");
    wait_for_damage(&scenario, standby, 0).await;
    scenario.assert_amount_on_all_members("1").await;
}

async fn commit_sum_of_zeroed_unlogged_page(fault_names: &'static str) {
    let (scenario, [primary, ..]) = Scenario::start_with_faults(fault_names).await;
    let client = scenario.cluster.connect_member(primary).await;
    prepare_eviction(&scenario, &client).await;
    let statement = "CREATE UNLOGGED TABLE batch WITH (autovacuum_enabled = off) AS
        SELECT 1 AS amount FROM generate_series(1, 1000)";
    client.batch_execute(statement).await.unwrap();
    let path = query_text(&client, "SELECT pg_relation_filepath('batch')").await;
    evict_relation(&client, "batch").await;
    zero_first_page(get_store(&scenario, primary).data_directory.join(path));
    let statement = "INSERT INTO balance SELECT sum(amount) - 1000 FROM batch";
    if client.batch_execute(statement).await.is_err() {
        scenario.wait_for_log(primary, "PostgreSQL exited").await;
    }
    scenario.assert_amount_on_all_members("1").await;
    assert!(!scenario.cluster.read_log(primary).contains("is damaged"));
}

#[tokio::test]
async fn zeroed_page_of_an_unlogged_table_only_restarts_the_primary() {
    commit_sum_of_zeroed_unlogged_page("").await;
}

#[tokio::test]
#[should_panic(expected = "has another amount")]
async fn zeroed_page_of_an_unlogged_table_changes_a_commit_without_the_guard() {
    commit_sum_of_zeroed_unlogged_page("skip_page_guard").await;
}

#[tokio::test]
async fn primary_with_a_damaged_metadata_file_fails_over() {
    let (scenario, _) = Scenario::start_with_faults("").await;
    for name in [
        "base/5/pg_filenode.map",
        "global/pg_filenode.map",
        "base/5/PG_VERSION",
        "PG_VERSION",
    ] {
        let [primary, ..] = scenario.cluster.wait_until_healthy().await;
        let log_offset = scenario.cluster.read_log(primary).len();
        overwrite_file(
            &get_store(&scenario, primary).data_directory.join(name),
            &[0; 3],
        );
        wait_for_damage(&scenario, primary, log_offset).await;
        scenario.assert_amount_on_all_members("1").await;
    }
}

#[tokio::test]
async fn standby_with_a_zeroed_history_or_settings_file_is_rebuilt() {
    let (mut scenario, [_, stopped, running]) = Scenario::start_with_faults("").await;
    let get_term = |statuses: &Statuses| Some(statuses[stopped].as_ref()?.term);
    let term = scenario
        .cluster
        .wait_for_statuses("the term", get_term)
        .await;
    let history_name = format!("pg_wal/{term:08X}.history");
    for (index, name) in [(stopped, &*history_name), (running, "postgresql.auto.conf")] {
        if index == stopped {
            stop_members(&mut scenario.cluster, &[index]);
        }
        overwrite_file(
            &get_store(&scenario, index).data_directory.join(name),
            &[0; 20],
        );
        if index == stopped {
            scenario.cluster.start_member(index);
        }
        wait_for_damage(&scenario, index, 0).await;
        scenario.assert_amount_on_all_members("1").await;
        scenario.assert_damage_is_kept(index);
    }
}

#[tokio::test]
async fn standby_whose_data_fails_each_session_is_rebuilt() {
    let (mut scenario, [primary, standby, _]) = Scenario::start_with_faults("").await;
    let path = get_store(&scenario, standby)
        .data_directory
        .join("base/5/pg_filenode.map");
    let old_contents = fs::read(&path).unwrap();
    let client = scenario.cluster.connect_member(primary).await;
    for statement in ["REINDEX TABLE pg_class", "CHECKPOINT"] {
        client.batch_execute(statement).await.unwrap();
    }
    scenario.assert_amount_on_all_members("1").await;
    // A slow shutdown ends without a restartpoint, and replay would then repair the file.
    scenario.run_checkpoints().await;
    stop_members(&mut scenario.cluster, &[standby]);
    overwrite_file(&path, &old_contents);
    scenario.cluster.start_member(standby);
    scenario.assert_amount_on_all_members("1").await;
    scenario.assert_damage_is_kept(standby);
}
