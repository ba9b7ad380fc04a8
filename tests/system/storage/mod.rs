//! What the cluster stores for a commit: its migration, erasure and archive.

mod archive;
mod erasure;
mod forecast;
mod migration;

use serde_json::json;

use crate::cells::run_client;
use crate::harness::{Client, Cluster, Response, Signal, send_signal, wait_for_value};

/// Returns the event's `value` as a unique field, and writes one entry. It also answers HTTP routes.
const SOURCE: &str = r#"
import secrets
import clonesafe

ledger = clonesafe.Ledger()

def handler(event, context):
    print(f"running <{context.request_id}>")
    value = event.get("value") or secrets.token_hex(16)
    ledger.stage_entries(context, [{"value": value, "amount": 10**30 + 1}])
    return {"statusCode": 200, "body": value}
"#;

/// `settings` are lines of the manifest.
async fn deploy_function(cluster: &Cluster, name: &str, settings: &str) {
    cluster.allow_error("a commit repeated a unique value");
    let settings = format!("unique_fields = ['/body']\nclone_check.enabled = false\n{settings}");
    let directory = cluster.write_python_function(name, SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
}

/// Invokes `pay` until the response is final.
async fn send_payment(client: &Client, request_id: &str, value: &str) -> Response {
    wait_for_value("the request has a final response", async || {
        let response = client
            .try_invoke("pay", request_id, json!({"value": value}))
            .await;
        response
            .ok()
            .filter(|response| !matches!(response.status, 429 | 503 | 504))
    })
    .await
}

/// Commits a request whose unique value is its ID.
async fn commit_payment(client: &Client, request_id: &str) -> Response {
    let response = send_payment(client, request_id, request_id).await;
    assert!(response.is_acknowledged(), "{response:?}");
    response
}

async fn assert_value_is_refused(client: &Client, value: &str) {
    let response = send_payment(client, &format!("repeat-{value}"), value).await;
    assert_eq!(
        response.parse_json()["errorType"],
        "Function.RepeatedUniqueValue",
        "{response:?}"
    );
}

async fn advance_retention_clock(database: &tokio_postgres::Client, tick_count: u32) {
    let script = format!(
        "SELECT pg_advisory_xact_lock(hashtext('clonesafe.retention_clock'), 0);
        SELECT setval('clonesafe.retention_clock', clonesafe.get_retention_tick() + {tick_count})"
    );
    database.batch_execute(&script).await.unwrap();
}

async fn kill_primary(cluster: &Cluster) {
    let query = "SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)::bigint";
    send_signal(
        cluster.query_count(query).await.try_into().unwrap(),
        Signal::KILL,
    );
}
