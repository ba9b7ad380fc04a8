//! The keys of stored webhooks, and the JSON documents of their endpoints.
//!
//! A webhook is a message whose function name is `FUNCTION/webhooks` and whose request ID is `ID ENDPOINT`.
//! Neither is valid for an invocation, so webhooks have their own queue and never match a committed request.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const QUEUE_SUFFIX: &str = "/webhooks";

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum MessageKind {
    #[default]
    Invocation,
    Webhook,
}

impl std::fmt::Display for MessageKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

pub fn format_webhook_queue_name(function_name: &str) -> String {
    format!("{function_name}{QUEUE_SUFFIX}")
}

/// Returns the function that owns a queue, and the kind of its messages.
pub fn parse_queue_name(queue_name: &str) -> (&str, MessageKind) {
    match queue_name.strip_suffix(QUEUE_SUFFIX) {
        Some(function_name) => (function_name, MessageKind::Webhook),
        None => (queue_name, MessageKind::Invocation),
    }
}

/// A space precedes every character of an ID, so the results are ordered by `webhook_id`.
pub fn format_stored_id(webhook_id: &str, endpoint_name: &str) -> String {
    format!("{webhook_id} {endpoint_name}")
}

/// Reverses [`format_stored_id`]. The endpoint name is empty for an invocation's request ID.
pub fn parse_stored_id(stored_id: &str) -> (&str, &str) {
    stored_id.split_once(' ').unwrap_or((stored_id, ""))
}

/// The request of `PUT /v1/functions/{name}/webhooks/{endpoint}`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WebhookEndpointRequest {
    pub url: String,
    /// Allows private and loopback addresses, and `http` for those.
    #[serde(default)]
    pub allow_private: bool,
}

/// The response to a change of an endpoint.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct WebhookEndpointChange {
    pub endpoint: String,
    /// The only copy of the signing secret, if the request has created one.
    pub secret: Option<String>,
}

/// A response of `GET /v1/functions/{name}/webhooks` with fewer endpoints is the last.
pub const ENDPOINT_PAGE_SIZE: usize = 1000;

/// The query of `GET /v1/functions/{name}/webhooks`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WebhookEndpointQuery {
    /// Lists only the endpoint with this name.
    pub endpoint: Option<String>,
    /// The last endpoint of the previous page.
    pub after: Option<String>,
}

/// An element of the response of `GET /v1/functions/{name}/webhooks`, which is ordered by name.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct WebhookEndpointStatus {
    pub endpoint: String,
    pub url: String,
    pub allow_private: bool,
    /// Whether it has answered 410 since it was last set.
    pub is_disabled: bool,
    /// The secrets that sign: the current one, and those replaced in the last 24 hours.
    pub secret_count: u32,
}
