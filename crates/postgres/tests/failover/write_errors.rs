//! A standby whose disk loses a write that the server has made.

use std::fs;

use crate::cluster::POLLER;
use crate::damaged_pages::Scenario;
use crate::page_guard::{evict_relation, overwrite_file, prepare_eviction};

#[tokio::test]
async fn lost_write_stops_the_server_and_is_damage_only_after_a_checkpoint() {
    let (scenario, [primary, standby, _]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    prepare_eviction(&scenario, &client).await;
    let path = scenario.get_table_file(standby);
    for (amount, has_checkpoint) in [("2", false), ("3", true)] {
        let old_contents = fs::read(&path).unwrap();
        let statement = format!("UPDATE balance SET amount = {amount}");
        client.batch_execute(&statement).await.unwrap();
        scenario.assert_amount_on_all_members(amount).await;
        evict_relation(&scenario.cluster.connect_member(standby).await, "balance").await;
        if has_checkpoint {
            scenario.wait_for_records().await;
        }
        let log_offset = scenario.cluster.read_log(standby).len();
        let observer = scenario.cluster.connect_member(standby).await;
        overwrite_file(&path, &old_contents);
        let result = observer.batch_execute("TABLE balance").await;
        assert!(result.is_err(), "the standby has used the old page");
        let has_stopped =
            async || scenario.cluster.read_log(standby)[log_offset..].contains("not trusted");
        POLLER.wait_until("the server's stop", has_stopped).await;
        scenario.assert_amount_on_all_members(amount).await;
        let directory = scenario.cluster.get_directory(standby);
        assert_eq!(directory.join("data.damaged-1").exists(), has_checkpoint);
    }
}
