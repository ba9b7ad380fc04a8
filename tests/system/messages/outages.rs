//! Stalls, revocations and deploys neither end a correct message nor multiply its deliveries.

use std::time::Duration;

use super::*;
use crate::cells::{create_builder, create_request_ids};
use crate::harness::Pause;

#[tokio::test]
async fn timeout_during_a_hosts_pause_is_no_failure() {
    let cluster = Cluster::start_default().await;
    let settings = "handler_timeout = '5s'\nmessages.max_retries = 0";
    deploy_function(&cluster, "void", settings).await;
    store_event(&cluster, "stalled", 0, json!({"ending": "timeout"})).await;
    wait_until("the handler runs", async || {
        cluster.read_log("host-0").contains("executing stalled;")
    })
    .await;
    let pause = Pause::stop_process_tree(cluster.get_node("host-0").pid);
    // Longer than the handler's timeout, and shorter than the attempt's.
    tokio::time::sleep(Duration::from_secs(5)).await;
    drop(pause);
    wait_for_dead_letters(&cluster, "void", 1).await;
    assert!(count_executions(&cluster, "stalled").await >= 2);
}

#[tokio::test]
async fn revoked_version_keeps_its_max_age() {
    let cluster = start_cluster(Cluster::create_builder(), "messages.max_age = '7d'").await;
    for request_id in ["expired", "kept"] {
        store_event(&cluster, request_id, 600, json!({})).await;
    }
    cluster.allow_error("revoked");
    let output = cluster.run_client(&["revoke", "void", "1"]).await;
    output.assert_success();
    let script = "UPDATE clonesafe.messages SET due_at = now(),
        first_due_at = now() - CASE request_id WHEN 'kept' THEN interval '6 d' ELSE '8 d' END";
    execute_script(&cluster, script).await;
    wait_for_count(&cluster, "messages WHERE revision > 0", 2).await;
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 1).await,
        json!([["expired", "max_age_exceeded", null]])
    );
}

#[tokio::test]
async fn deploy_keeps_the_versions_that_messages_name() {
    let cluster = start_cluster(create_builder(2), "").await;
    // Versions 2 to 14 share the image of version 1.
    let script = "INSERT INTO clonesafe.function_versions (version_id, function_name, image_id, encoded_version, version_number)
        SELECT -number, function_name, image_id, encoded_version, number
        FROM clonesafe.function_versions, generate_series(2, 14) AS number;
        UPDATE clonesafe.function_versions SET last_active_at = now() - interval '31 d'";
    execute_script(&cluster, script).await;
    for (cell_index, qualifier) in [(0, 2), (1, 3)] {
        let request_id = &create_request_ids::<2>("void", "named")[cell_index];
        store_event(&cluster, request_id, 600, json!({})).await;
        let script = format!("UPDATE clonesafe.messages SET qualifier = {qualifier}");
        let cell = cluster.connect_cell(cell_index).await;
        cell.batch_execute(&script).await.unwrap();
    }
    // A gateway reports another cell's qualifiers at its start, and then every hour.
    cluster.kill_node("gateway-0").await;
    let source =
        "function_versions WHERE version_number = 3 AND last_active_at > now() - interval '1 d'";
    wait_for_count(&cluster, source, 1).await;
    let query = "SELECT version_id FROM clonesafe.function_versions WHERE version_number = 1";
    let version_id = cluster.query_count(query).await;
    let script =
        format!("CALL clonesafe.set_traffic(NULL, 1::bigint << 62, 'void', {version_id}, NULL)");
    execute_script(&cluster, &script).await;
    let query =
        "SELECT sum(1 << version_number) FROM clonesafe.function_versions WHERE state = 'deleted'";
    assert_eq!(cluster.query_count(query).await, 1 << 4);
}

#[tokio::test]
async fn lease_that_has_expired_in_a_databases_pause_stays_with_its_relay() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let database = cluster.connect_database().await;
    let has_other_relay = async |relay_id: i64| {
        let sql = "CALL clonesafe.claim_messages(NULL, now(), $1, 'queue', '{1}', 0, 1, 1)";
        let row = database.query_one(sql, &[&relay_id]).await.unwrap();
        row.get::<_, bool>("has_other_relay")
    };
    let expire_lease = async || {
        let script = "UPDATE clonesafe.queue_leases SET renewed_at = now() - interval '4 s'";
        database.batch_execute(script).await.unwrap();
    };
    assert!(!has_other_relay(1).await);
    for _ in 0..2 {
        expire_lease().await;
        assert!(has_other_relay(2).await);
        assert!(!has_other_relay(1).await);
    }
    wait_until("a silent relay loses its lease", async || {
        !has_other_relay(2).await
    })
    .await;
}

#[tokio::test]
async fn paused_gateway_holds_no_lock_on_the_feed() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let output = cluster.run_client(&["feed", "enable", "void"]).await;
    output.assert_success();
    let database = cluster.connect_database().await;
    let script = "BEGIN; SELECT FROM clonesafe.feeds FOR UPDATE";
    database.batch_execute(script).await.unwrap();
    // The page exceeds the sockets' buffers.
    let script = "INSERT INTO clonesafe.feed_batches (
            committed_at, retention_tick, entry_count, function_name, request_ids, entry_indexes, generations, entry_texts)
        VALUES (now(), clonesafe.get_retention_tick(), 1, 'void', '{r}', '{0}', '{1}', ARRAY[repeat('1', 32 << 20)])";
    execute_script(&cluster, script).await;
    let pause_reader = async {
        let query = "SELECT count(*) FROM pg_stat_activity
            WHERE wait_event_type = 'Lock' AND query ~ 'read_feed|feed_positions'";
        wait_until("the read waits", async || {
            cluster.query_count(query).await > 0
        })
        .await;
        Pause::stop_process(cluster.get_node("gateway-0").pid)
    };
    let read_forever = async {
        loop {
            feed::send_read(&cluster, "").await;
        }
    };
    let _pause = tokio::select! {
        pause = pause_reader => pause,
        pause = read_forever => pause,
    };
    database.batch_execute("COMMIT").await.unwrap();
    let query = "SELECT count(*) FROM pg_stat_activity WHERE query ~ 'read_feed|feed_positions'
        AND state = 'active' AND wait_event IS DISTINCT FROM 'ClientWrite' AND pid <> pg_backend_pid()";
    wait_until("the read ends or waits for its gateway", async || {
        cluster.query_count(query).await == 0
    })
    .await;
    let script = "SET lock_timeout = '20s'; SELECT FROM clonesafe.feeds FOR UPDATE";
    database.batch_execute(script).await.unwrap();
}
