//! The JSON documents of `clonesafe logs` and `clonesafe request`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// One line of the response of `GET /v1/functions/{name}/logs`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct LogLine {
    /// By the host's clock.
    pub unix_time_us: u64,
    pub host: String,
    pub worker_id: Option<String>,
    /// Null from a host of release 0.2.0.
    pub version: Option<u32>,
    /// The last request that the worker had received when the line began. It is redacted like `text`.
    pub request_id: Option<String>,
    /// The host reports a failure of a worker. Otherwise the function wrote the line.
    pub is_from_host: bool,
    pub text: String,
}

/// The response of `GET /v1/functions/{name}/request`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct RequestReport {
    pub function: String,
    pub request_id: String,
    /// Absent if the request ID is not committed, or has expired.
    pub commit: Option<CommitReport>,
    /// Those with another time than `commit` belong to an earlier commit, which has expired.
    pub entries: Vec<EntryReport>,
    /// An older commit is not reported, unless it has entries.
    #[serde(default)]
    pub retention_period_s: Option<u32>,
    /// The failed dispatches, and every answer but a first acknowledgement, as far as the gateways
    /// remember them.
    pub events: Vec<EventReport>,
    /// The addresses of gateways whose events are missing.
    pub unreachable_gateways: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct CommitReport {
    pub unix_time_ms: u64,
    pub version: u32,
    pub host: String,
    /// Decimal text, as in the header `Clonesafe-Generation`.
    pub generation: String,
    pub worker_id: String,
    pub is_cold_start: bool,
    /// Null if the credential had no caller.
    #[serde(default)]
    pub caller: Option<String>,
    /// A retry gets 410.
    #[serde(default)]
    pub is_response_erased: bool,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
pub struct EntryReport {
    pub unix_time_ms: u64,
    pub index: u32,
    /// JSON text, so that no number loses digits. Null without the `ledger` scope.
    pub entry: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct EventReport {
    pub unix_time_ms: u64,
    pub description: String,
}
