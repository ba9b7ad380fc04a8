//! What operators see of messages: their cost while unused, their keys and their listing.

use futures::StreamExt;

use super::*;
use crate::harness::CARD_NUMBER;

#[tokio::test]
async fn relay_is_idle_without_messages() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let script = "ALTER SYSTEM SET track_functions = 'pl'";
    execute_script(&cluster, script).await;
    execute_script(&cluster, "SELECT pg_reload_conf()").await;
    let count_calls = async |pattern| {
        let query = format!(
            "SELECT coalesce(sum(calls), 0)::bigint FROM pg_stat_user_functions WHERE funcname ~ '{pattern}'"
        );
        cluster.query_count(&query).await
    };
    wait_until("commits and polls are counted", async || {
        crate::sql::invoke_until_answered(&cluster, "void", json!({})).await;
        count_calls("commit_requests").await > 0 && count_calls("has_relay_work").await > 10
    })
    .await;
    assert_eq!(
        count_calls("(?<!expiring_)message|outbox|queues|feed").await,
        0
    );
    store_event(&cluster, "delayed", 600, json!({})).await;
    wait_until("the relay runs", async || count_calls("queues").await > 0).await;
}

#[tokio::test]
async fn stored_payloads_are_encrypted_and_follow_key_rotations() {
    const MESSAGE_COUNT: usize = 1100;
    let cluster = start_cluster(Cluster::create_builder(), "messages.max_concurrency = 4").await;
    let payload = json!({"pan": CARD_NUMBER});
    let request_ids = Vec::from_iter((0..MESSAGE_COUNT).map(|index| format!("{index:04}&+")));
    futures::stream::iter(&request_ids)
        .for_each_concurrent(32, |request_id| {
            store_event(&cluster, request_id, 600, payload.clone())
        })
        .await;
    assert!(
        list_messages(&cluster, "void")
            .await
            .iter()
            .map(|status| &status.request_id)
            .eq(&request_ids)
    );
    let query = format!(
        "SELECT count(*) FROM clonesafe.messages WHERE position('{CARD_NUMBER}' IN encrypted_payload) > 0"
    );
    assert_eq!(cluster.query_count(&query).await, 0);

    for key_name in ["response", "fingerprint"] {
        cluster
            .run_client(&["keys", "rotate", key_name])
            .await
            .assert_success();
    }
    let query = "SELECT count(*) FROM clonesafe.messages WHERE least(encrypted_payload, fingerprint) < int4send(2)";
    wait_until("no message uses the first keys", async || {
        cluster.query_count(query).await == 0
    })
    .await;
    store_event(&cluster, &request_ids[0], 0, payload).await;
    assert_eq!(
        send_event(cluster.get_client(), &request_ids[0], 0, "{}")
            .await
            .status,
        422
    );

    let script = "UPDATE clonesafe.messages SET encrypted_payload = encrypted_payload || 'x' WHERE request_id = '0000&+'";
    execute_script(&cluster, script).await;
    deliver_delayed_messages(&cluster).await;
    assert_eq!(list_commits(&cluster).await, request_ids[1..]);
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 1).await,
        json!([["0000&+", "corrupt_payload", null]])
    );
    assert!(!cluster.read_all_logs().contains(CARD_NUMBER));
}
