//! Cancellations whose message or whose own row waits in an outbox.

use clonesafe_protocol::cells::compute_bucket;

use super::*;
use crate::cells::{count_entries, create_builder, create_request_ids};
use crate::harness::Pause;

const DUE_SQL: &str = "UPDATE clonesafe.messages SET due_at = now() WHERE state = 'pending'";

async fn invoke_void(cluster: &Cluster, request_id: &str, payload: Value) {
    let client = cluster.get_client();
    client
        .invoke_until_acknowledged("void", request_id, payload)
        .await;
}

#[tokio::test]
async fn cancellation_in_the_outbox_stops_a_due_message() {
    let settings = "calls = ['void']\nmessages.max_concurrency = 1";
    let cluster = start_cluster(Cluster::create_builder(), settings).await;
    store_event(&cluster, "voided", 600, json!({})).await;
    hold_outbox(&cluster).await;
    let payload = json!({"cancellations": [["void", "voided"]]});
    invoke_void(&cluster, "capture", payload).await;
    execute_script(&cluster, DUE_SQL).await;
    // It is due later, so its delivery would follow the other.
    store_event(&cluster, "next", 0, json!({})).await;
    wait_for_count(&cluster, "requests WHERE request_id = 'next'", 1).await;
    release_outbox(&cluster).await;
    wait_until_delivered(&cluster).await;
    assert_eq!(list_commits(&cluster).await, ["capture", "next"]);
    assert_eq!(count_executions(&cluster, "voided").await, 0);
}

#[tokio::test]
async fn deliveries_wait_for_the_outbox_of_another_cell_without_aging() {
    let cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    deploy_function(&cluster, "unlisted", "").await;
    let [voided_id, held_id] =
        ["voided", "held"].map(|prefix| create_request_ids::<2>("void", prefix)[0].clone());
    let [_, capture_id] = create_request_ids("void", "capture");
    for request_id in [&voided_id, &held_id] {
        store_event(&cluster, request_id, 600, json!({})).await;
    }
    let source = cluster.connect_cell(1).await;
    source.batch_execute(HOLD_OUTBOX_SQL).await.unwrap();
    let payload = json!({"cancellations": [["void", voided_id]]});
    invoke_void(&cluster, &capture_id, payload).await;

    let pause = Pause::stop_process_tree(cluster.get_node("cell-1-database-0").pid);
    let script = format!("{DUE_SQL} AND request_id = '{voided_id}'");
    execute_script(&cluster, &script).await;
    let [unlisted_id, _] = create_request_ids("unlisted", "event");
    let arguments = [
        "invoke",
        "unlisted",
        "--async",
        "--request-id",
        &unlisted_id,
    ];
    cluster.run_client(&arguments).await.assert_success();
    wait_for_count(&cluster, "requests WHERE function_name = 'unlisted'", 1).await;
    assert!(list_commits(&cluster).await.is_empty());
    wait_for_count(&cluster, "queue_holds", 1).await;
    // The outage now began 7 hours ago, and max_age is 6 hours.
    let script = "UPDATE clonesafe.queue_holds
        SET periods = tstzmultirange(tstzrange(now() - interval '7 h', upper(periods)));
        UPDATE clonesafe.messages SET due_at = now(), first_due_at = now() - interval '7 h'";
    execute_script(&cluster, script).await;
    drop(pause);

    wait_until_delivered(&cluster).await;
    assert_eq!(list_commits(&cluster).await, [held_id]);
    assert_eq!(count_entries(&cluster, "void").await, [1, 1]);
    assert_eq!(count_executions(&cluster, &voided_id).await, 0);
}

#[tokio::test]
async fn cancelled_call_of_a_suspended_function_outlasts_no_tombstone() {
    let cluster = start_cluster(create_builder(2), "calls = ['void']").await;
    let source = cluster.connect_cell(1).await;
    let script = "INSERT INTO clonesafe.suspended_queues VALUES ('void')";
    source.batch_execute(script).await.unwrap();
    let [listed_id, unlisted_id, kept_id] = ["listed", "unlisted", "kept"]
        .map(|prefix| create_request_ids::<2>("void", prefix)[0].clone());
    let calls = [&listed_id, &unlisted_id, &kept_id]
        .map(|id| json!({"function_name": "void", "payload": {}, "request_id": id}));
    let [_, order_id] = create_request_ids("void", "order");
    invoke_void(&cluster, &order_id, json!({"calls": calls})).await;
    assert_eq!(cancel_message(&cluster, &listed_id).await, 200);
    let statuses = list_messages(&cluster, "void").await;
    let listed_ids = Vec::from_iter(statuses.iter().map(|status| &status.request_id));
    assert_eq!(listed_ids, [&kept_id, &unlisted_id]);

    assert_eq!(cancel_message(&cluster, &unlisted_id).await, 200);
    pass_retention_period(&cluster).await;
    wait_for_count(
        &cluster,
        &format!("messages WHERE request_id = '{listed_id}'"),
        0,
    )
    .await;
    cluster
        .run_client(&["messages", "resume", "void"])
        .await
        .assert_success();
    wait_until("the calls have left the outbox", async || {
        let rows = source.query("SELECT FROM clonesafe.outbox", &[]).await;
        rows.unwrap().is_empty()
    })
    .await;
    wait_until_delivered(&cluster).await;
    assert_eq!(list_commits(&cluster).await, [kept_id]);
}

#[tokio::test]
async fn cancellation_of_a_conflict_cancels_a_later_message() {
    let cluster = start_cluster(Cluster::create_builder(), "calls = ['void']").await;
    invoke_void(&cluster, "payout", json!({"label": "first"})).await;
    let call = json!({"function_name": "void", "payload": {}, "request_id": "payout"});
    invoke_void(&cluster, "order", json!({"calls": [call]})).await;
    wait_for_dead_letters(&cluster, "void", 1).await;
    pass_retention_period(&cluster).await;
    assert_eq!(cancel_message(&cluster, "payout").await, 200);
    store_event(&cluster, "payout", 0, json!({})).await;
    wait_until_delivered(&cluster).await;
    assert_eq!(list_commits(&cluster).await, ["order", "payout"]);
}

#[tokio::test]
async fn new_call_target_needs_every_cell() {
    let cluster = create_builder(2).start_cluster().await;
    let mut names = (0..).map(|index| format!("cards{index}"));
    let name = (names.find(|name| compute_bucket(name, b"").is_multiple_of(2))).unwrap();
    deploy_function(&cluster, &name, "calls = ['refund']\n[sql]").await;
    let _pause = Pause::stop_process_tree(cluster.get_node("cell-1-database-0").pid);
    let settings = "clone_check.enabled = false\ncalls = ['refund', 'void']\n[sql]";
    let directory = cluster.write_python_function(&name, SOURCE, settings);
    cluster
        .try_deploy(directory, &[])
        .await
        .assert_failure("cell 1");
    deploy_function(&cluster, &name, "calls = ['refund']\n[sql]").await;
}

#[tokio::test]
async fn cell_that_lacks_the_callers_version_searches_its_outbox() {
    let cluster = start_cluster(create_builder(2), "").await;
    let mut names = (0..).map(|index| format!("cards{index}"));
    let name = (names.find(|name| compute_bucket(name, b"").is_multiple_of(2))).unwrap();
    // As in an outage that begins when the version is published.
    let target = cluster.connect_cell(1).await;
    let script = "CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''refused''; END';
        CREATE TRIGGER refuse_version BEFORE INSERT ON clonesafe.function_versions FOR EACH ROW
        WHEN (NEW.function_name <> 'void') EXECUTE FUNCTION refuse_row()";
    target.batch_execute(script).await.unwrap();
    let settings = "clone_check.enabled = false\ncalls = ['void']\n[sql]";
    let directory = cluster.write_python_function(&name, SOURCE, settings);
    cluster.try_deploy(directory, &[]).await;
    let arguments = ["promote", &name, "1"];
    cluster.run_client(&arguments).await.assert_success();

    let [_, voided_id] = create_request_ids("void", "voided");
    store_event(&cluster, &voided_id, 600, json!({})).await;
    hold_outbox(&cluster).await;
    let payload = json!({"cancellations": [["void", voided_id]]});
    (cluster.get_client())
        .invoke_until_acknowledged(&name, "capture", payload)
        .await;
    target.batch_execute(DUE_SQL).await.unwrap();
    wait_until("no message is pending", async || {
        list_messages(&cluster, "void --state pending")
            .await
            .is_empty()
    })
    .await;
    assert_eq!(count_entries(&cluster, "void").await, [0, 0]);
}
