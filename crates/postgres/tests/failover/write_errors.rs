//! A standby on which the agent's sync of a table file fails.

use std::fs;
use std::os::unix::fs::symlink;

use crate::cluster::POLLER;
use crate::damaged_files::query_text;
use crate::damaged_pages::Scenario;

#[tokio::test]
async fn failed_sync_stops_the_server_and_is_damage_only_after_a_checkpoint() {
    let (mut scenario, [primary, standby, _]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let table_path = query_text(&client, "SELECT pg_relation_filepath('pg_largeobject')").await;
    let directory = scenario.cluster.get_directory(standby);
    let path = directory.join("data").join(table_path);
    // The server never writes this empty table, and `/dev/null` cannot be synced.
    scenario.cluster.kill_member(standby);
    fs::rename(&path, directory.join("table")).unwrap();
    symlink("/dev/null", &path).unwrap();
    scenario.cluster.start_member(standby);
    let has_stopped = async || {
        let log = scenario.cluster.read_log(standby);
        let later_log = log.split_once("cannot sync").unwrap_or_default().1;
        later_log.contains("received immediate shutdown request")
    };
    POLLER.wait_until("the server's stop", has_stopped).await;
    fs::rename(directory.join("table"), path).unwrap();
    scenario.assert_amount_on_all_members("1").await;
    let is_rebuilt = directory.join("data.damaged-1").exists();
    assert!(!is_rebuilt, "the member was rebuilt without a checkpoint");

    scenario.cluster.kill_member(standby);
    let record_path = directory.join("data/global/pgsql_tmp_clonesafe_failed_sync");
    fs::write(record_path, "1").unwrap();
    scenario.cluster.start_member(standby);
    scenario.assert_amount_on_all_members("1").await;
    scenario.assert_damage_is_kept(standby);
}
