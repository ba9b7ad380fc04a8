//! HTTP routes, through real frameworks and their Lambda adapters.

mod payments;
mod reads;
mod requests;
mod responses;

use reqwest::RequestBuilder;

use crate::harness::{Client, Cluster, Response, wait_for_value};

const COMMITTED: &str = "clonesafe-committed";
/// Returns the JSON of the query parameter `response`, after a write unless the method is `GET`.
const MIRROR_SOURCE: &str = "import json, clonesafe
ledger = clonesafe.Ledger()
def handler(event, context):
    if event['requestContext']['http']['method'] != 'GET':
        ledger.stage_entries(context, [1])
    return json.loads(event['queryStringParameters']['response'])";

pub async fn deploy_mirror(cluster: &Cluster, table: &str) {
    let settings = format!("hedge = false\nclone_check.enabled = false\n{table}");
    let directory = cluster.write_python_function("mirror", MIRROR_SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
}

pub fn format_mirror_path(response: &serde_json::Value) -> String {
    let url =
        reqwest::Url::parse_with_params("http://localhost", [("response", response.to_string())]);
    format!("/http/mirror?{}", url.unwrap().query().unwrap())
}

/// `route` is a method, a space and a path. An empty `key` is left out.
fn build_request(client: &Client, route: &str, key: &str) -> RequestBuilder {
    let (method, path) = route.split_once(' ').unwrap();
    let request = client.build_request(method.parse().unwrap(), path);
    match key {
        "" => request,
        key => request.header("idempotency-key", key),
    }
}

/// Returns `None` for a connection error, and for the gateway's own 429, 503 and 504.
async fn send_attempt(request: RequestBuilder) -> Option<Response> {
    let response = Response::send_request(request).await.ok()?;
    (response.headers.contains_key(COMMITTED) || !matches!(response.status, 429 | 503 | 504))
        .then_some(response)
}

pub async fn send_until_answered(request: RequestBuilder) -> Response {
    let send_copy = async || send_attempt(request.try_clone().unwrap()).await;
    wait_for_value("the request has a final response", send_copy).await
}

#[track_caller]
fn assert_outcome(response: &Response, status: u16, is_committed: bool) {
    assert_eq!(response.status, status, "{response:?}");
    assert_eq!(
        response.get_header(COMMITTED),
        is_committed.to_string(),
        "{response:?}"
    );
}
