//! Clusters with several cells.

pub mod backups;
mod catalog_copies;
mod commands;
mod formation;
mod http_routes;
mod outages;
mod requests;
mod restores;

use std::path::PathBuf;

use clonesafe_protocol::cells::{compute_bucket, split_generation};
use serde_json::{Value, json};

use crate::harness::{Client, Cluster, ClusterBuilder, CommandOutput, Response, wait_for_value};

/// Returns the event's `value` as a unique field, or else an SDK ID.
const SOURCE: &str = r#"
import os
import clonesafe

ledger = clonesafe.Ledger()

def handler(event, context):
    print("running", context.request_id)
    ledger.stage_entries(context, [{"amount": 1}])
    return {
        "value": event.get("value") or clonesafe.generate_id(),
        "nonce": event.get("nonce") or clonesafe.generate_nonce().hex(),
        "generation": str(clonesafe.get_identity().generation),
        "label": os.environ.get("LABEL"),
        "secret": event.get("secret") and clonesafe.get_secret("KEY").expose_secret(),
    }
"#;

pub fn create_builder(cell_count: usize) -> ClusterBuilder {
    let builder = Cluster::create_builder().set_host_count(cell_count);
    builder.add_arguments(&[&format!("--cells={cell_count}")])
}

/// `settings` are lines of the manifest.
fn write_function(cluster: &Cluster, name: &str, settings: &str) -> PathBuf {
    cluster.allow_error("a commit repeated a unique value");
    let settings = format!(
        "unique_fields = ['/value', '/nonce']\nprobes = [{{payload = '{{}}'}}]\n{settings}"
    );
    cluster.write_python_function(name, SOURCE, &settings)
}

async fn deploy_function(cluster: &Cluster, name: &str, settings: &str) {
    let directory = write_function(cluster, name, settings);
    cluster.deploy_directory(directory, &[]).await;
}

/// Spaces separate `arguments`.
async fn run_client(cluster: &Cluster, arguments: &str) -> CommandOutput {
    cluster
        .run_client(&Vec::from_iter(arguments.split(' ')))
        .await
}

/// Returns one request ID for the buckets of each cell.
pub fn create_request_ids<const CELL_COUNT: usize>(
    function_name: &str,
    prefix: &str,
) -> [String; CELL_COUNT] {
    std::array::from_fn(|cell_index| {
        let mut ids = (0..1000).map(|number| format!("{prefix}-{number}"));
        let is_in_cell =
            |id: &String| compute_bucket(function_name, id.as_bytes()) % CELL_COUNT == cell_index;
        ids.find(is_in_cell).unwrap()
    })
}

fn get_cell_index(response: &Response) -> usize {
    split_generation(response.get_generation()).0
}

/// Retries until the response is an acknowledgement or a function error.
async fn invoke_until_final(
    client: &Client,
    name: &str,
    request_id: &str,
    payload: Value,
) -> Response {
    wait_for_value("the request has a final response", async || {
        let response = client.try_invoke(name, request_id, &payload).await.ok()?;
        assert!(
            [200, 429, 503, 504].contains(&response.status),
            "{response:?}"
        );
        (response.status == 200).then_some(response)
    })
    .await
}

async fn commit_requests(client: &Client, name: &str, request_ids: &[String]) -> Vec<Response> {
    let mut responses = Vec::new();
    for request_id in request_ids {
        let response = invoke_until_final(client, name, request_id, json!({})).await;
        assert!(response.is_acknowledged(), "{response:?}");
        responses.push(response);
    }
    responses
}

async fn assert_replays(
    client: &Client,
    name: &str,
    request_ids: &[String],
    originals: &[Response],
) {
    for (replay, original) in
        std::iter::zip(commit_requests(client, name, request_ids).await, originals)
    {
        assert!(
            replay.is_replayed() && replay.body == original.body,
            "{replay:?}"
        );
    }
}

/// Returns the number of a function's ledger entries in each cell.
pub async fn count_entries(cluster: &Cluster, function_name: &str) -> Vec<i64> {
    let sql = "SELECT count(*) FROM clonesafe.ledger_entries WHERE function_name = $1";
    let mut counts = Vec::new();
    for cell_index in 0..cluster.read_cluster_file().cell_database_urls.len() {
        let database = cluster.connect_cell(cell_index).await;
        counts.push(
            database
                .query_one(sql, &[&function_name])
                .await
                .unwrap()
                .get(0),
        );
    }
    counts
}
