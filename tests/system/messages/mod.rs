//! Events, staged calls and the ledger feed.

mod cancellations;
mod cells;
mod events;
mod feed;
mod operations;
mod outages;
mod sdks;
mod staging;
mod verdicts;

use clonesafe_protocol::messages::MessageStatus;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{
    Client, Cluster, ClusterBuilder, Response, Signal, send_signal, wait_for_value, wait_until,
};

const SOURCE: &str = include_str!("../../functions/messages/app.py");

/// Deploys `tests/functions/messages`. `settings` is the end of the manifest.
async fn deploy_function(cluster: &Cluster, name: &str, settings: &str) {
    let settings = format!("clone_check.enabled = false\n{settings}");
    let directory = cluster.write_python_function(name, SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
}

/// Starts a cluster with the function `void`.
async fn start_cluster(builder: ClusterBuilder, settings: &str) -> Cluster {
    let cluster = builder.start_cluster().await;
    deploy_function(
        &cluster,
        "void",
        &format!("handler_timeout = '60s'\n{settings}"),
    )
    .await;
    cluster
}

/// Sends an Event to `void`, and repeats it while its outcome is unknown.
async fn send_event(
    client: &Client,
    request_id: &str,
    delay_s: impl ToString,
    payload: impl ToString,
) -> Response {
    wait_for_value("the Event has an outcome", async || {
        let request = client
            .build_request(Method::POST, "/2015-03-31/functions/void/invocations")
            .header("x-amz-invocation-type", "Event")
            .header("idempotency-key", request_id)
            .header("clonesafe-delay-seconds", delay_s.to_string());
        let result = Response::send_request(request.body(payload.to_string())).await;
        result.ok().filter(|response| response.status < 500)
    })
    .await
}

async fn store_event(cluster: &Cluster, request_id: &str, delay_s: u32, payload: Value) {
    let response = send_event(cluster.get_client(), request_id, delay_s, payload).await;
    assert_eq!((response.status, &*response.body), (202, ""));
}

/// Returns the status.
async fn cancel_message(cluster: &Cluster, request_id: &str) -> u16 {
    let request = (cluster.get_client())
        .build_request(Method::POST, "/v1/functions/void/messages/cancellations");
    let response = Response::send_request(request.json(&json!({"request_id": request_id})));
    response.await.unwrap().status
}

async fn list_messages(cluster: &Cluster, arguments: &str) -> Vec<MessageStatus> {
    cluster
        .run_json_command(&format!("messages list {arguments}"))
        .await
}

/// Returns the request ID, the cause and the last error of each of the function's `count` dead letters.
async fn wait_for_dead_letters(cluster: &Cluster, function_name: &str, count: usize) -> Value {
    wait_for_value("the messages are dead letters", async || {
        let statuses = list_messages(cluster, &format!("{function_name} --state dead")).await;
        let summaries = (statuses.iter()).map(|status| {
            json!([
                status.request_id,
                status.dead_letter_cause,
                status.last_error
            ])
        });
        (statuses.len() >= count).then(|| summaries.collect())
    })
    .await
}

async fn execute_script(cluster: &Cluster, script: &str) {
    cluster
        .connect_database()
        .await
        .batch_execute(script)
        .await
        .unwrap();
}

/// Keeps gateways from claiming staged messages.
const HOLD_OUTBOX_SQL: &str = "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_claim BEFORE UPDATE ON clonesafe.outbox FOR EACH ROW EXECUTE FUNCTION skip_row()";

async fn hold_outbox(cluster: &Cluster) {
    execute_script(cluster, HOLD_OUTBOX_SQL).await;
}

async fn release_outbox(cluster: &Cluster) {
    execute_script(cluster, "DROP FUNCTION skip_row CASCADE").await;
}

async fn wait_for_count(cluster: &Cluster, source: &str, expected_count: i64) {
    let query = format!("SELECT count(*) FROM clonesafe.{source}");
    wait_until(&format!("{source} has {expected_count} rows"), async || {
        cluster.query_count(&query).await == expected_count
    })
    .await;
}

async fn wait_until_outbox_is_empty(cluster: &Cluster) {
    let query = "SELECT count(*) FROM clonesafe.outbox";
    wait_until("the outbox is empty", async || {
        cluster.query_count(query).await == 0
    })
    .await;
}

async fn wait_until_delivered(cluster: &Cluster) {
    let query = "SELECT count(*) + (SELECT count(*) FROM clonesafe.outbox) FROM clonesafe.messages WHERE state = 'pending'";
    wait_until("no message is pending", async || {
        cluster.query_count(query).await == 0
    })
    .await;
}

/// Ends the delay of every pending message, and waits for its delivery.
async fn deliver_delayed_messages(cluster: &Cluster) {
    wait_until_outbox_is_empty(cluster).await;
    execute_script(
        cluster,
        "UPDATE clonesafe.messages SET due_at = now() WHERE state = 'pending'",
    )
    .await;
    wait_until_delivered(cluster).await;
}

/// Returns the request ID of each commit of `void`, in order.
async fn list_commits(cluster: &Cluster) -> Vec<String> {
    let query = "SELECT request_id FROM clonesafe.ledger_entries
        WHERE function_name = 'void' AND entry_index = 0 ORDER BY request_id COLLATE \"C\"";
    let rows = cluster.connect_database().await.query(query, &[]).await;
    rows.unwrap().iter().map(|row| row.get(0)).collect()
}

async fn count_executions(cluster: &Cluster, request_id: &str) -> usize {
    let output = cluster.run_client(&["logs", "void"]).await.assert_success();
    output
        .stdout
        .matches(&format!("executing {request_id};"))
        .count()
}

async fn wait_for_execution(cluster: &Cluster, request_id: &str) {
    wait_until("the handler runs", async || {
        count_executions(cluster, request_id).await > 0
    })
    .await;
}

/// Ends each handler whose payload has the ending `signal`.
fn release_handlers(cluster: &Cluster) {
    for worker in cluster.list_workers() {
        send_signal(worker.pid, Signal::USR1);
    }
}

const RETENTION_SQL: &str =
    "SELECT pg_advisory_xact_lock(hashtext('clonesafe.retention_clock'), 0);
        SELECT setval('clonesafe.retention_clock', clonesafe.get_retention_tick() + 8 * 86400)";

/// Expires every stored request ID.
async fn pass_retention_period(cluster: &Cluster) {
    execute_script(cluster, RETENTION_SQL).await;
    wait_until("the requests expire", async || {
        cluster.count_committed_requests().await == 0
    })
    .await;
}
