//! The cluster's status, the status page, and the metrics and health of each node.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, REFERRER_POLICY,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::response::{IntoResponse, Response};
use clonesafe_invoke::ApiError;
use clonesafe_protocol::status::{NodeStatus, ScrapeTarget};
use clonesafe_telemetry::METRICS_MEDIA_TYPE;
use clonesafe_transport::Role;
use schemars::JsonSchema;
use serde::Deserialize;

use super::ControlState;
use crate::ControlPlane;
use crate::monitoring::{self, Node, find_live_node, list_nodes};

/// Trusted Types make the browser refuse `innerHTML` and the like, and no form can submit the token.
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NodeQuery {
    /// `gateway`, `host`, `lease` or `ledger`.
    role: String,
    /// A host's name, or the address of any other node, as `GET /v1/nodes` lists it.
    node: String,
}

type NodeInQuery = Result<Query<NodeQuery>, QueryRejection>;

pub(super) async fn get_status(State(control): ControlState) -> Response {
    let status = monitoring::get_status(&control).await;
    ([(CACHE_CONTROL, "no-store")], Json(Arc::as_ref(&status))).into_response()
}

/// Each target is the address at which the caller reached this gateway, which may be that of a
/// load balancer.
pub(super) async fn list_scrape_targets(
    State(control): ControlState,
    headers: HeaderMap,
) -> Result<Json<Vec<ScrapeTarget>>, ApiError> {
    let address = headers.get(HOST).and_then(|value| value.to_str().ok());
    let address = address.ok_or(ApiError::InvalidRequest("Host must be set".to_owned()))?;
    // After an error Prometheus keeps its targets, whereas an empty list would remove them.
    if (control.cells.iter()).all(|cell| cell.routing.get_live_host_count().is_none()) {
        let message = "this gateway has not reached the database yet";
        return Err(ApiError::Unavailable(message.to_owned()));
    }
    let nodes = Role::ALL.map(|role| list_nodes(&control, role));
    let targets = nodes.iter().flatten().map(|node| {
        let labels = [
            ("__metrics_path__", "/v1/nodes/metrics"),
            ("__param_role", node.role.as_str()),
            ("__param_node", &node.name),
            ("role", node.role.as_str()),
            ("instance", &node.name),
        ];
        ScrapeTarget {
            targets: [address.to_owned()],
            labels: labels.map(|(key, value)| (key.into(), value.into())).into(),
        }
    });
    Ok(Json(targets.collect()))
}

pub(super) async fn get_node_metrics(
    State(control): ControlState,
    query: NodeInQuery,
) -> Result<Response, ApiError> {
    let node = find_node(&control, query)?;
    let text = node.fetch_metrics().await.ok_or_else(|| {
        ApiError::Unavailable(format!("{} node {} does not answer", node.role, node.name))
    })?;
    Ok(([(CONTENT_TYPE, METRICS_MEDIA_TYPE)], text).into_response())
}

pub(super) async fn get_node_health(
    State(control): ControlState,
    query: NodeInQuery,
) -> Result<Json<NodeStatus>, ApiError> {
    let node = find_node(&control, query)?;
    let status = node.describe_health(node.fetch_health().await);
    match status.problem {
        None => Ok(Json(status)),
        Some(problem) => Err(ApiError::Unavailable(problem)),
    }
}

/// Only a member of the cluster can be named, so no caller can make the gateway open a connection.
fn find_node(control: &ControlPlane, query: NodeInQuery) -> Result<Node, ApiError> {
    let selection = query
        .ok()
        .and_then(|Query(query)| Some((query.role.parse().ok()?, query.node)));
    let (role, name): (Role, _) = selection.ok_or_else(|| {
        let message =
            "expected the query parameters role (gateway, host, lease or ledger) and node";
        ApiError::InvalidRequest(message.to_owned())
    })?;
    find_live_node(control, role, &name).ok_or_else(|| {
        ApiError::NotFound(format!(
            "no such {role} node is live; GET /v1/nodes lists them"
        ))
    })
}

pub(super) async fn get_status_page() -> Response {
    serve_asset("text/html", include_str!("../../status_page/index.html"))
}

pub(super) async fn get_status_script() -> Response {
    let script = concat!(
        include_str!("../../status_page/elements.js"),
        include_str!("../../status_page/chart.js"),
        include_str!("../../status_page/main.js"),
    );
    serve_asset("text/javascript", script)
}

pub(super) async fn get_status_style() -> Response {
    serve_asset("text/css", include_str!("../../status_page/style.css"))
}

/// The assets hold no data. The script asks for the token, and sends it in a header.
fn serve_asset(media_type: &str, content: &'static str) -> Response {
    let headers = [
        (CONTENT_TYPE, &*format!("{media_type}; charset=utf-8")),
        (CONTENT_SECURITY_POLICY, PAGE_POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        (CACHE_CONTROL, "no-cache"),
    ];
    (headers, content).into_response()
}
