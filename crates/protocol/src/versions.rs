//! The JSON documents of the management API for functions and their versions, and a version's
//! timeout.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::canary::{CanaryObservation, CanaryRule};
use crate::deadline::{Stage, TimeBudget};
use crate::rpc::{FunctionTraffic, FunctionVersion};

/// Returns the time from the receipt of a request for `version` to its deadline.
pub fn compute_attempt_timeout(version: &FunctionVersion) -> Duration {
    TimeBudget::from_version(version).get_timeout(Stage::Attempt)
}

/// The response of `GET /v1/functions/{name}/versions`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct VersionList {
    pub function: FunctionTraffic,
    /// Ordered by number.
    pub versions: Vec<VersionSummary>,
    /// Set if the last traffic change had `observe`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub observation: Option<CanaryObservation>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct VersionSummary {
    pub version: u32,
    pub state: VersionState,
    /// The share of the requests without a qualifier.
    pub traffic_percent: f64,
    /// The live hosts that hold the image.
    pub host_count: usize,
    pub image_id: String,
    /// RFC 3339, in UTC.
    pub published_at: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum VersionState {
    Published,
    Revoked,
    Deleted,
}

/// The request of `POST /v1/functions/{name}/traffic`, whose response is that of a deployment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum TrafficRequest {
    /// Without a version, ends the canary or else selects the previous current version.
    Rollback { version: Option<u32> },
    /// Without a version, selects the canary.
    Promote { version: Option<u32> },
    Canary {
        version: u32,
        percent: f64,
        /// Rolls the canary back if it fails.
        #[serde(skip_serializing_if = "Option::is_none")]
        observe: Option<CanaryRule>,
    },
}

impl TrafficRequest {
    pub fn get_canary_rule(self) -> Option<CanaryRule> {
        match self {
            Self::Canary { observe, .. } => observe,
            _ => None,
        }
    }
}

/// The request of `POST /v1/functions/{name}/revocations`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct RevocationRequest {
    pub version: u32,
}

/// The response to a [`RevocationRequest`].
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct Revocation {
    pub version: u32,
    /// The live hosts that have not yet reported the image as dropped. Their workers are fenced.
    pub unpurged_host_ids: Vec<String>,
    /// Absent if the function is deleted.
    pub function: Option<FunctionTraffic>,
}

impl FunctionTraffic {
    /// Returns the share of the requests without a qualifier that the version gets, unless paused.
    pub fn get_traffic_percent(&self, number: u32) -> f64 {
        if self.canary_version == Some(number) {
            self.canary_percent
        } else if self.current_version == Some(number) && !self.is_current_version_revoked {
            100.0 - self.canary_percent
        } else {
            0.0
        }
    }
}
