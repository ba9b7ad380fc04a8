//! Invocations of type `Event`: duplicates, delays, retries, dead letters and cancellations.

use futures::future::join_all;
use serde_json::json;

use super::*;

#[tokio::test]
async fn event_commits_once_and_not_before_its_delay() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    let client = cluster.get_client();
    let arguments = [
        "invoke",
        "void",
        "--async",
        "--delay=2s",
        "--request-id=soon",
    ];
    let start_ms = cluster
        .query_count("SELECT clonesafe.get_unix_time_us() / 1000")
        .await;
    assert_eq!(
        cluster.run_client(&arguments).await.assert_success().stdout,
        "soon\n"
    );
    join_all((0..20).map(|_| store_event(&cluster, "now", 0, json!({"label": 1})))).await;
    wait_until_delivered(&cluster).await;
    let query = "SELECT (extract(epoch FROM committed_at) * 1000)::bigint FROM clonesafe.requests WHERE request_id = 'soon'";
    assert!(cluster.query_count(query).await >= start_ms + 2000);

    store_event(&cluster, "later", 7_776_000, json!({"label": 1})).await;
    let largest_payload = format!(r#"{{"x":"{}"}}"#, "x".repeat(1024 * 1024 - 8));
    for (request_id, delay, payload, expected_status) in [
        ("now", "60", r#"{ "label" : 1 }"#, 202),
        ("now", "0", "{}", 422),
        ("later", "0", r#"{ "label" : 1 }"#, 202),
        ("later", "0", "{}", 422),
        ("new", "7776001", "{}", 400),
        ("new", "-1", "{}", 400),
        ("new", "1.5", "{}", 400),
        ("new", "0", &format!("{largest_payload} "), 413),
        ("large", "60", &largest_payload, 202),
    ] {
        let response = send_event(client, request_id, delay, payload).await;
        assert_eq!(
            response.status, expected_status,
            "{request_id}: {response:?}"
        );
    }
    let pending = list_messages(&cluster, "void --state pending").await;
    assert!(
        pending
            .iter()
            .map(|status| &status.request_id)
            .eq(["large", "later"])
    );

    // A synchronous invocation can commit a message's request ID first.
    client
        .invoke_until_acknowledged("void", "later", json!({"label": 1}))
        .await;
    store_event(&cluster, "taken", 60, json!({})).await;
    client
        .invoke_until_acknowledged("void", "taken", json!({"label": 2}))
        .await;
    deliver_delayed_messages(&cluster).await;
    assert_eq!(
        list_commits(&cluster).await,
        ["large", "later", "now", "soon", "taken"]
    );
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 1).await,
        json!([["taken", "request_id_conflict", null]])
    );
    assert_eq!(count_executions(&cluster, "now").await, 1);
    cluster.run_client(&["audit"]).await.assert_success();
}

#[tokio::test]
async fn failed_message_is_retried_and_becomes_a_dead_letter_until_its_redrive() {
    let cluster = Cluster::start_with_faults(&["short_message_delays"]).await;
    deploy_function(
        &cluster,
        "void",
        "handler_timeout = '2s'\nmessages.max_retries = 1",
    )
    .await;
    let endings = ["crash", "error", "timeout"];
    for ending in endings {
        store_event(&cluster, ending, 0, json!({"ending": ending})).await;
    }
    let expected = json!([
        ["crash", "retries_exhausted", "Runtime.ExitError"],
        ["error", "retries_exhausted", "ValueError"],
        ["timeout", "retries_exhausted", "Sandbox.Timedout"],
    ]);
    assert_eq!(wait_for_dead_letters(&cluster, "void", 3).await, expected);
    store_event(&cluster, "crash", 0, json!({"ending": "crash"})).await;
    cluster
        .run_client(&["messages", "redrive", "void", "error"])
        .await
        .assert_success();
    assert_eq!(wait_for_dead_letters(&cluster, "void", 3).await, expected);
    assert_eq!(
        join_all(endings.map(|id| count_executions(&cluster, id))).await,
        [2, 4, 2]
    );
    wait_until("the status reports the dead letters", async || {
        let output = cluster.run_client(&["status"]).await.stdout;
        output.contains("Functions with dead letters: void") && output.contains("3 dead")
    })
    .await;

    deploy_function(&cluster, "void", "env.IS_FIXED = '1'").await;
    cluster
        .run_client(&["messages", "cancel", "void", "crash"])
        .await
        .assert_success();
    (cluster
        .run_client(&["messages", "redrive", "void", "crash"])
        .await)
        .assert_failure("no dead letter");
    let redrive: Value = cluster
        .run_json_command("messages redrive void --all")
        .await;
    assert_eq!(redrive["message_count"], 2);
    wait_until_delivered(&cluster).await;
    assert_eq!(list_commits(&cluster).await, ["error", "timeout"]);
    assert!(list_messages(&cluster, "void").await.is_empty());
    let events = cluster.run_client(&["events"]).await.stdout;
    assert!(events.contains("redrive_messages") && events.contains("cancel_message"));
}

#[tokio::test]
async fn messages_wait_for_a_paused_function_until_max_age() {
    let cluster = start_cluster(Cluster::create_builder(), "messages.max_age = '1h'").await;
    cluster
        .run_client(&["pause", "void"])
        .await
        .assert_success();
    for (request_id, age) in [("expired", "61 min"), ("overdue", "10 min")] {
        store_event(&cluster, request_id, 0, json!({})).await;
        let time = format!("now() - interval '{age}'");
        let script = format!(
            "UPDATE clonesafe.messages SET due_at = {time}, first_due_at = {time} WHERE request_id = '{request_id}'"
        );
        execute_script(&cluster, &script).await;
    }
    let dead_letters = wait_for_dead_letters(&cluster, "void", 1).await;
    assert_eq!(
        [&dead_letters[0][0], &dead_letters[0][1]],
        ["expired", "max_age_exceeded"]
    );
    wait_until("the status reports the backlog", async || {
        cluster
            .run_client(&["status"])
            .await
            .stdout
            .contains("due for over 5 minutes: void")
    })
    .await;
    cluster
        .run_client(&["unpause", "void"])
        .await
        .assert_success();
    wait_until_delivered(&cluster).await;
    assert_eq!(list_commits(&cluster).await, ["overdue"]);
}

#[tokio::test]
async fn max_concurrency_holds_across_gateways_and_a_dead_gateway_is_replaced() {
    let builder = Cluster::create_builder().add_arguments(&["--ha"]);
    let cluster = start_cluster(builder, "messages.max_concurrency = 2").await;
    let request_ids = ["a", "b", "c", "d", "e", "f"];
    for (request_id, client) in request_ids.iter().zip(cluster.clients.iter().cycle()) {
        assert_eq!(
            send_event(client, request_id, 0, json!({"ending": "signal"}))
                .await
                .status,
            202
        );
    }
    wait_for_execution(&cluster, "b").await;
    // Longer than the lease, which the gateway must renew.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    assert_eq!(cluster.list_workers().len(), 2);
    join_all(["gateway-0", "gateway-1"].map(|name| cluster.kill_node(name))).await;
    cluster
        .run_client(&["status", "--wait=60s"])
        .await
        .assert_success();
    deploy_function(&cluster, "void", "env.IS_FIXED = '1'").await;
    wait_until("every message commits", async || {
        release_handlers(&cluster);
        list_commits(&cluster).await.len() >= request_ids.len()
    })
    .await;
    wait_until_delivered(&cluster).await;
    assert_eq!(list_commits(&cluster).await, request_ids);
}

/// Returns the commits after a cancellation of a running handler.
pub(super) async fn cancel_running_message(cluster: &Cluster) -> Vec<String> {
    store_event(cluster, "running", 0, json!({"ending": "signal"})).await;
    wait_for_execution(cluster, "running").await;
    assert_eq!(cancel_message(cluster, "running").await, 200);
    release_handlers(cluster);
    // With a `max_concurrency` of 1, it follows the end of the other delivery.
    store_event(cluster, "next", 0, json!({})).await;
    wait_until_delivered(cluster).await;
    list_commits(cluster).await
}

#[tokio::test]
async fn cancelled_message_cannot_commit() {
    let cluster = start_cluster(Cluster::create_builder(), "messages.max_concurrency = 1").await;
    store_event(&cluster, "delayed", 60, json!({})).await;
    assert_eq!(cancel_message(&cluster, "delayed").await, 200);
    // The client's retry does not undo the cancellation.
    store_event(&cluster, "delayed", 0, json!({})).await;
    assert_eq!(cancel_running_message(&cluster).await, ["next"]);
    for (request_id, expected_status) in
        [("delayed", 200), ("next", 409), ("unknown", 404), ("", 400)]
    {
        assert_eq!(
            cancel_message(&cluster, request_id).await,
            expected_status,
            "{request_id}"
        );
    }
    pass_retention_period(&cluster).await;
    let query = "SELECT count(*) FROM clonesafe.messages";
    wait_until("the cancellations expire", async || {
        cluster.query_count(query).await == 0
    })
    .await;
}

#[tokio::test]
async fn cancelled_message_commits_without_the_fence() {
    let builder = Cluster::create_builder().inject_faults(&["skip_message_fence"]);
    let cluster = start_cluster(builder, "messages.max_concurrency = 1").await;
    assert_eq!(cancel_running_message(&cluster).await, ["next", "running"]);
}

/// A delayed duplicate is looked up before the message commits, and inserted afterwards.
async fn race_duplicate_with_commit(fault_names: &[&str]) -> Vec<String> {
    let cluster = start_cluster(Cluster::create_builder().inject_faults(fault_names), "").await;
    // The search before an expiry would remove the duplicate too.
    crate::sql::mutate_routine(
        &cluster,
        "resolve_expiring_messages",
        "name IS NULL",
        "true",
    )
    .await;
    let payload = json!({"ending": "signal"});
    store_event(&cluster, "raced", 0, payload.clone()).await;
    wait_for_execution(&cluster, "raced").await;
    tokio::join!(store_event(&cluster, "raced", 7_776_000, payload), async {
        wait_until("the lookup has missed", async || {
            cluster.read_log("gateway-0").contains("delaying an insert")
        })
        .await;
        release_handlers(&cluster);
    });
    deploy_function(&cluster, "void", "env.IS_FIXED = '1'").await;
    pass_retention_period(&cluster).await;
    deliver_delayed_messages(&cluster).await;
    list_commits(&cluster).await
}

#[tokio::test]
async fn duplicate_that_races_with_the_commit_does_not_outlive_the_request_id() {
    assert_eq!(
        race_duplicate_with_commit(&["delay_enqueue"]).await,
        ["raced"]
    );
}

#[tokio::test]
async fn racing_duplicate_commits_twice_without_the_search_after_its_insert() {
    let commits = race_duplicate_with_commit(&["delay_enqueue", "skip_enqueue_search"]).await;
    assert_eq!(commits, ["raced", "raced"]);
}

/// Synchronous invocations commit the IDs of stored messages, which then outlive those IDs.
async fn outlive_committed_ids(cluster: &Cluster) -> Vec<String> {
    let payload = json!({"ending": "error"});
    for (request_id, delay_s) in [
        ("conflict", 600),
        ("dead", 0),
        ("delayed", 600),
        ("other", 600),
    ] {
        store_event(cluster, request_id, delay_s, payload.clone()).await;
    }
    wait_for_dead_letters(cluster, "void", 1).await;
    deploy_function(cluster, "void", "env.IS_FIXED = '1'").await;
    for (request_id, payload) in [
        ("conflict", &json!({})),
        ("dead", &payload),
        ("delayed", &payload),
    ] {
        cluster
            .get_client()
            .invoke_until_acknowledged("void", request_id, payload)
            .await;
    }
    pass_retention_period(cluster).await;
    cluster
        .run_json_command::<Value>("messages redrive void --all")
        .await;
    deliver_delayed_messages(cluster).await;
    list_commits(cluster).await
}

#[tokio::test]
async fn message_does_not_repeat_an_expired_commit_of_its_request_id() {
    let cluster = start_cluster(Cluster::create_builder(), "messages.max_retries = 0").await;
    assert_eq!(
        outlive_committed_ids(&cluster).await,
        ["conflict", "dead", "delayed", "other"]
    );
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 1).await,
        json!([["conflict", "request_id_conflict", null]])
    );
}

#[tokio::test]
async fn message_repeats_an_expired_commit_without_the_search_before_the_expiry() {
    let cluster = start_cluster(Cluster::create_builder(), "messages.max_retries = 0").await;
    crate::sql::mutate_routine(
        &cluster,
        "resolve_expiring_messages",
        "name IS NULL",
        "true",
    )
    .await;
    assert_eq!(outlive_committed_ids(&cluster).await.len(), 7);
}
