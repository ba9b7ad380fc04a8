//! The results of each version's attempts, for the status and for a canary's observation.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use clonesafe_telemetry::Distribution;
use parking_lot::Mutex;

use crate::routing::Route;

/// A handler chooses its error types, so further ones become [`OTHER_ERROR_TYPE`].
const MAX_ERROR_TYPE_COUNT: usize = 16;
pub(crate) const OTHER_ERROR_TYPE: &str = "other";

#[derive(Debug, PartialEq)]
pub(crate) enum AttemptClass {
    Success {
        latency: Duration,
        is_cold: bool,
    },
    /// The handler's HTTP response had a 4xx status that does not commit.
    ClientError,
    /// The version has caused an error of this type.
    Failure(String),
    /// An error of this type, which the cluster can have caused.
    ClusterError(&'static str),
}

impl AttemptClass {
    pub const REFUSAL: Self = Self::ClusterError("refused");
}

#[derive(Clone, Default)]
pub struct VersionCounts {
    pub latencies: Distribution,
    pub cold_count: u64,
    pub client_error_count: u64,
    /// Those of `error_counts` that the version has caused.
    pub failure_count: u64,
    pub error_counts: BTreeMap<String, u64>,
}

impl VersionCounts {
    pub fn count_successes(&self) -> u64 {
        self.latencies.count_samples() + self.client_error_count
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.latencies.add_samples(&other.latencies);
        self.cold_count += other.cold_count;
        self.client_error_count += other.client_error_count;
        self.failure_count += other.failure_count;
        for (error_type, count) in &other.error_counts {
            self.add_errors(error_type, *count);
        }
    }

    fn add_errors(&mut self, error_type: &str, count: u64) {
        let is_accepted = self.error_counts.len() < MAX_ERROR_TYPE_COUNT
            || self.error_counts.contains_key(error_type);
        let error_type = if is_accepted {
            error_type
        } else {
            OTHER_ERROR_TYPE
        };
        *self.error_counts.entry(error_type.to_owned()).or_default() += count;
    }
}

pub struct VersionSample {
    pub function_name: String,
    pub number: u32,
    pub counts: VersionCounts,
    /// The hashes of the request IDs in `counts.failure_count`, which are equal on all gateways.
    pub failed_id_hashes: HashSet<i64>,
}

/// By version ID.
#[derive(Default)]
pub struct VersionSamples(Mutex<HashMap<u64, VersionSample>>);

impl VersionSamples {
    pub(crate) fn take_samples(&self) -> Vec<VersionSample> {
        let samples = std::mem::take(&mut *self.0.lock());
        samples.into_values().collect()
    }

    pub(crate) fn record_attempt(&self, route: &Route, request_id: &str, class: AttemptClass) {
        let mut samples = self.0.lock();
        let sample = (samples.entry(route.get_version_id())).or_insert_with(|| VersionSample {
            function_name: route.metrics.function_name.clone(),
            number: route.metrics.number,
            counts: VersionCounts::default(),
            failed_id_hashes: HashSet::new(),
        });
        let counts = &mut sample.counts;
        match class {
            AttemptClass::Success { latency, is_cold } => {
                counts.latencies.record_duration(latency);
                counts.cold_count += u64::from(is_cold);
            }
            AttemptClass::ClientError => counts.client_error_count += 1,
            AttemptClass::Failure(error_type) => {
                counts.add_errors(&error_type, 1);
                counts.failure_count += 1;
                sample
                    .failed_id_hashes
                    .insert(hash_request_id(route, request_id));
            }
            AttemptClass::ClusterError(error_type) => counts.add_errors(error_type, 1),
        }
    }
}

fn hash_request_id(route: &Route, request_id: &str) -> i64 {
    let hash = blake3::hash(request_id.as_bytes());
    i64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
        ^ route.get_version_id().cast_signed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_types_are_bounded_and_no_error_is_lost() {
        let mut counts = VersionCounts::default();
        (0..1000).for_each(|index| counts.add_errors(&format!("Error{}", index % 100), 1));
        assert_eq!(counts.error_counts.len(), MAX_ERROR_TYPE_COUNT + 1);
        assert_eq!(counts.error_counts.values().sum::<u64>(), 1000);
        assert_eq!(counts.error_counts["Error0"], 10);
    }
}
