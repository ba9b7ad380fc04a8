//! The JSON documents of the gateway's management API.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::rpc::{BuildConfig, FunctionConfig};

/// The media type of a response that streams one JSON document on each line.
pub const JSON_LINES: &str = "application/x-ndjson";

/// The request header with the milliseconds since the start of the client's command.
pub const COMMAND_AGE_HEADER: &str = "clonesafe-command-age-ms";

/// The body of every error response.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ErrorBody {
    #[serde(rename = "Type")]
    pub error_type: String,
    pub message: String,
}

/// The request and the response of `POST /v1/objects/missing`.
///
/// `PUT /v1/objects/{object_id}` uploads each object that the response lists.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ObjectIdList {
    pub object_ids: Vec<String>,
}

/// The request of `POST /v1/functions/{name}/deployments`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DeployRequest {
    /// The object ID of the uploaded root filesystem's tree.
    pub root_id: String,
    pub config: FunctionConfig,
    pub build: BuildConfig,
    /// 0 publishes without traffic, and a value below 100 starts a canary. Absent means 100.
    pub traffic_percent: Option<f64>,
    /// From `POST /v1/functions/{name}/tickets`. Without one, the deployment starts with this request.
    pub ticket: Option<u64>,
}

/// The response of `POST /v1/functions/{name}/tickets`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct Ticket {
    /// Marks the start of one deployment, which then yields to every later command. It lasts a day.
    pub ticket: u64,
}

/// One line of the response to a [`DeployRequest`]. `Published` or `Failed` is the last.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum DeployEvent {
    Progress {
        message: String,
    },
    Notice {
        message: String,
    },
    Published {
        version: u32,
        traffic_percent: f64,
        image_id: String,
        host_count: usize,
    },
    Failed {
        message: String,
        /// The database did not confirm the traffic change, so the traffic may have moved.
        is_outcome_unknown: bool,
    },
}

/// The response of `GET /v1/retention`, and the request and the response of `PUT /v1/retention`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct Retention {
    /// A committed request ID is remembered for at least this many seconds.
    pub period_s: u64,
    /// Must be set to shorten the period, because that deletes stored request IDs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
}

/// The response of `POST /v1/audit`.
#[derive(Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct AuditReport {
    pub request_count: u64,
    pub entry_count: u64,
    pub worker_count: u64,
    pub violation_count: u64,
    /// Descriptions of the first violations. They name requests and fields, never values.
    pub violations: Vec<String>,
}

/// An element of the response of `GET /v1/functions/{name}/secrets`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct SecretStatus {
    pub name: String,
    pub version: u32,
    pub set_at_unix_ms: u64,
}

/// The response of `PUT` and `DELETE /v1/functions/{name}/secrets/{secret}`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct SecretVersion {
    pub version: u32,
    /// The function's versions whose images may still hold an earlier value, from `init_secrets`.
    #[serde(default)]
    pub stale_function_versions: Vec<u32>,
}

/// An element of the response of `GET /v1/keys`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct KeyStatus {
    /// Absent in a cluster with one cell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cell: Option<usize>,
    pub name: String,
    pub version: u32,
    /// Absent for the first version.
    pub rotated_at_unix_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    Active,
    /// The host finishes its requests, gives up its lease and waits.
    Drained,
    /// Its workers are fenced and its key is refused. It keeps its name.
    Revoked,
    /// Its key is refused and its name is free. It is not listed.
    Removed,
}

impl std::fmt::Display for HostState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// An element of the response of `GET /v1/hosts`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct HostStatus {
    /// Absent in a cluster with one cell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cell: Option<usize>,
    pub name: String,
    pub state: HostState,
    pub has_lease: bool,
    /// Absent until the host has registered.
    pub address: Option<String>,
    /// The version of the certificate key that signed the host's certificate.
    pub authority_version: u32,
    pub certificate_expires_at_unix_ms: u64,
    /// Of the token with which the host joined.
    pub token_id: String,
}

/// The request of `PUT /v1/hosts/{name}/state`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HostStateRequest {
    pub state: HostState,
}

/// The request of `POST /v1/join-tokens`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinTokenRequest {
    pub lifetime_seconds: u64,
}

/// The response to a [`JoinTokenRequest`], and the only copy of the token.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct NewJoinToken {
    pub token_id: String,
    pub token: String,
    pub expires_at_unix_ms: u64,
    /// The values for a host's `--join`.
    pub join_addresses: Vec<String>,
}

/// An element of the response of `GET /v1/join-tokens`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct JoinTokenStatus {
    /// Absent in a cluster with one cell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cell: Option<usize>,
    pub token_id: String,
    pub expires_at_unix_ms: u64,
    pub is_revoked: bool,
    pub authority_version: u32,
    pub host_count: u64,
}

/// The request of `POST /v1/functions/{name}/migrations`.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct MigrationRequest {
    /// In the order in which they apply, including those that were applied before.
    pub migrations: Vec<Migration>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Migration {
    pub name: String,
    pub script: String,
}

/// The response to a [`MigrationRequest`].
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct MigrationReport {
    /// Also the name of the function's role.
    pub schema_name: String,
    /// The migrations that this request has applied.
    pub applied_names: Vec<String>,
    /// The size of the function's history, including `applied_names`.
    #[serde(skip)]
    pub migration_count: usize,
}
