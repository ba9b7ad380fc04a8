//! The JSON documents of the status page, `clonesafe status` and Prometheus's service discovery.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::messages::QueueStatus;

/// The response of `GET /v1/status`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ClusterStatus {
    pub unix_time_ms: u64,
    /// The critical ones first.
    pub problems: Vec<Problem>,
    pub traffic: Traffic,
    /// By the ledger nodes that answered, since each one started.
    pub fenced_commit_count: u64,
    /// The gateway, lease and ledger nodes.
    pub nodes: Vec<NodeStatus>,
    pub hosts: Vec<HostActivity>,
    pub versions: Vec<VersionRollout>,
    /// The functions that have messages.
    #[serde(default)]
    pub queues: Vec<QueueStatus>,
    /// That of cell 0. Absent if it does not answer.
    pub database: Option<DatabaseStatus>,
    /// Absent in a cluster with one cell.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cells: Vec<CellStatus>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct CellStatus {
    pub index: usize,
    /// Absent if it does not answer.
    pub database: Option<DatabaseStatus>,
    pub host_names: Vec<String>,
    /// The functions that live in this cell alone.
    pub function_names: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct Problem {
    /// Requests fail, or are about to. Otherwise the cluster has less capacity or redundancy.
    pub is_critical: bool,
    pub summary: String,
    pub remedy: String,
}

/// The requests of all gateways that answered.
#[derive(Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Traffic {
    /// The period that `outcome_counts` and `phases` cover.
    pub window_s: u64,
    pub outcome_counts: BTreeMap<String, u64>,
    pub phases: Vec<PhaseLatency>,
    /// Consecutive seconds, the oldest first.
    pub seconds: Vec<TrafficSecond>,
    /// The versions that had requests during `window_s`, ordered by function and number.
    #[serde(default)]
    pub versions: Vec<VersionTraffic>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct VersionTraffic {
    pub function: String,
    pub version: u32,
    /// Includes clients' retries and deliveries of messages, but no replays.
    pub request_count: u64,
    /// The most frequent first. A request has at most one.
    pub errors: Vec<ErrorCount>,
    /// The errors apart from `refused` and `unknown outcome`, which the cluster can have caused.
    pub failure_count: u64,
    /// `failure_count` exceeds 1% of `request_count`.
    pub is_failing: bool,
    /// Of the requests in `latency`, those that a resumed worker served first.
    pub cold_count: u64,
    /// Of the requests that succeeded.
    pub latency: Option<Latency>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ErrorCount {
    pub error_type: String,
    pub count: u64,
}

impl VersionTraffic {
    /// Returns text such as `7 KeyError, 1 aborted`.
    pub fn format_errors(&self) -> String {
        let texts = (self.errors.iter()).map(|item| format!("{} {}", item.count, item.error_type));
        Vec::from_iter(texts).join(", ")
    }
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct TrafficSecond {
    pub unix_time_s: u64,
    /// Of the requests that a resumed worker served first.
    pub cold: Option<Latency>,
    pub warm: Option<Latency>,
    pub refused_count: u64,
    /// Function errors, unknown outcomes and timeouts.
    pub failed_count: u64,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct PhaseLatency {
    /// A name from `Server-Timing`.
    pub name: String,
    pub cold: Option<Latency>,
    pub warm: Option<Latency>,
}

/// Percentiles are accurate to 7%.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Latency {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct NodeStatus {
    pub role: String,
    /// A host's name, or the address of any other node.
    pub name: String,
    pub zone: Option<String>,
    /// Absent if the node is healthy.
    pub problem: Option<String>,
    /// Absent if the node did not answer.
    pub start_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct HostActivity {
    pub name: String,
    pub address: Option<String>,
    /// Absent for a host without a zone or without a lease.
    pub zone: Option<String>,
    pub condition: HostCondition,
    /// In flight, from all gateways.
    pub call_count: u64,
    /// The active versions that it has loaded.
    pub image_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostCondition {
    Live,
    /// It holds a lease, but at least one gateway sends it nothing.
    Unresponsive,
    Offline,
    Drained,
    Revoked,
}

impl HostCondition {
    pub const ALL: [Self; 5] = [
        Self::Live,
        Self::Unresponsive,
        Self::Offline,
        Self::Drained,
        Self::Revoked,
    ];
}

impl std::fmt::Display for HostCondition {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// An active version.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct VersionRollout {
    pub function: String,
    pub version: u32,
    /// Of the requests without a qualifier.
    pub traffic_percent: f64,
    pub ready_host_count: u64,
    pub live_host_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct DatabaseStatus {
    /// How long the query for these figures took.
    pub query_ms: f64,
    pub size_bytes: u64,
    pub connection_count: u64,
    pub max_connection_count: u64,
    /// PostgreSQL refuses writes when it nears 2^31.
    pub transaction_id_age: u64,
    pub standby_count: u64,
    pub max_standby_lag_bytes: u64,
    /// Commits wait for a standby.
    pub is_synchronous: bool,
    /// The functions' sequences that await the operator's `setval` after a restore.
    #[serde(default)]
    pub exhausted_sequences: Vec<String>,
    /// By member index. Empty if the members have no zones.
    #[serde(default)]
    pub member_zones: Vec<String>,
    pub primary_zone: Option<String>,
    /// Absent for the first ten minutes.
    pub forecast: Option<StorageForecast>,
}

/// The storage that a database needs if its recent growth continues. Keys are request IDs, with their
/// responses, and unique values.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct StorageForecast {
    /// The period in which `other_bytes_per_day` was measured.
    pub window_s: u64,
    /// On the primary's disk. Absent unless clonesafe runs the server.
    pub free_bytes: Option<u64>,
    pub key_bytes: u64,
    pub key_bytes_per_day: u64,
    /// The size at which keys expire as fast as they arrive.
    pub final_key_bytes: u64,
    /// Ledger entries and functions' tables, which do not expire.
    pub other_bytes_per_day: u64,
    /// Each ledger node's memory for the filter of `final_key_bytes`, with room for its merges.
    pub final_filter_bytes: u64,
}

impl StorageForecast {
    /// Returns `None` if the free space is unknown, or never runs out.
    pub fn compute_days_until_full(&self) -> Option<f64> {
        let key_growth = self.final_key_bytes.saturating_sub(self.key_bytes);
        let [free_bytes, key_growth, key_rate, other_rate] = [
            self.free_bytes?,
            key_growth,
            self.key_bytes_per_day,
            self.other_bytes_per_day,
        ]
        .map(|count| count as f64);
        // The growth is the lower of two lines: with growing keys, and with keys at their final size.
        let day_count =
            (free_bytes / (key_rate + other_rate)).max((free_bytes - key_growth) / other_rate);
        let is_bounded = other_rate == 0.0 && key_growth <= free_bytes;
        (!is_bounded).then_some(day_count)
    }
}

/// An element of the response of `GET /v1/nodes`, in the format of Prometheus's `http_sd_configs`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ScrapeTarget {
    pub targets: [String; 1],
    pub labels: BTreeMap<String, String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forecast_counts_keys_only_up_to_their_final_size() {
        for (free_bytes, other_bytes_per_day, expected) in [
            (Some(30), 5, Some(2.0)),
            (Some(160), 5, Some(20.0)),
            (Some(30), 0, Some(3.0)),
            (Some(61), 0, None),
            (None, 5, None),
        ] {
            let forecast = StorageForecast {
                free_bytes,
                other_bytes_per_day,
                key_bytes: 20,
                key_bytes_per_day: 10,
                final_key_bytes: 80,
                ..StorageForecast::default()
            };
            assert_eq!(forecast.compute_days_until_full(), expected, "{forecast:?}");
        }
    }
}
