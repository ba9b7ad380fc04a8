//! The JSON documents of a canary's automatic rollback.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const MAX_DURATION_S: u64 = 7 * 24 * 3600;

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CanaryRule {
    pub duration_s: u64,
    /// The percentage points by which the canary's error rate may exceed the current version's.
    pub max_error_increase: f64,
}

impl CanaryRule {
    pub fn check_limits(&self) -> Result<(), String> {
        let Self {
            duration_s,
            max_error_increase,
        } = self;
        if !(1..=MAX_DURATION_S).contains(duration_s) {
            return Err(format!(
                "the observation's duration of {duration_s} s must be from 1 s to 7 days"
            ));
        }
        if !(0.0..100.0).contains(max_error_increase) {
            return Err(format!(
                "the maximum error increase {max_error_increase} must be at least 0 and below 100"
            ));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CanaryObservation {
    pub id: u64,
    /// The canary's number.
    pub version: u32,
    pub state: ObservationState,
    pub canary: RequestCounts,
    pub current: RequestCounts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ObservationState {
    Observing,
    Passed,
    TooFewRequests,
    RolledBack,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RequestCounts {
    pub request_count: u64,
    pub error_count: u64,
}

impl fmt::Display for CanaryObservation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            version,
            canary,
            current,
            ..
        } = self;
        let state = match self.state {
            ObservationState::Observing => "is under observation",
            ObservationState::Passed => "has passed its observation",
            ObservationState::TooFewRequests => "had too few requests during its observation",
            ObservationState::RolledBack => "was rolled back automatically",
        };
        write!(
            formatter,
            "version {version} {state}: {} of its {} requests failed, and {} of the current version's {}",
            canary.error_count, canary.request_count, current.error_count, current.request_count
        )
    }
}
