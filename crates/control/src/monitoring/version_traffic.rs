//! Each version's requests in the last minute, and their sum over all gateways.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use clonesafe_invoke::version_counts::{VersionCounts, VersionSample};
use clonesafe_protocol::rpc::{BucketCounts, GatewayActivity, VersionActivity};
use clonesafe_protocol::status::{ErrorCount, Latency, VersionTraffic};
use clonesafe_telemetry::Distribution;
use parking_lot::Mutex;

/// The number of seconds that a status sums.
pub(super) const SUMMARY_LENGTH: usize = 60;
pub(super) const MAX_FAILURE_PERCENT: u64 = 1;

/// By function name and version number.
type CountsByVersion = BTreeMap<(String, u32), VersionCounts>;

/// One element for each second.
#[derive(Default)]
pub(super) struct VersionHistory(Mutex<VecDeque<CountsByVersion>>);

impl VersionHistory {
    /// `samples` can have a version once for each cell.
    pub fn add_second(&self, samples: Vec<VersionSample>) {
        let mut sums = CountsByVersion::new();
        for sample in samples {
            let sum = sums.entry((sample.function_name, sample.number));
            sum.or_default().add_counts(&sample.counts);
        }
        let mut seconds = self.0.lock();
        if seconds.len() == SUMMARY_LENGTH {
            seconds.pop_front();
        }
        seconds.push_back(sums);
    }

    pub fn list_activities(&self) -> Vec<VersionActivity> {
        let mut sums = CountsByVersion::new();
        for (key, counts) in self.0.lock().iter().flatten() {
            sums.entry(key.clone()).or_default().add_counts(counts);
        }
        Vec::from_iter(sums.into_iter().map(|(key, counts)| VersionActivity {
            function_name: key.0,
            version_number: key.1,
            latencies: Some(BucketCounts {
                counts: counts.latencies.into_counts(),
            }),
            cold_count: counts.cold_count,
            error_counts: counts.error_counts.into_iter().collect(),
            failure_count: counts.failure_count,
            client_error_count: counts.client_error_count,
        }))
    }
}

pub(super) fn summarize_versions(activities: &[GatewayActivity]) -> Vec<VersionTraffic> {
    let mut sums = CountsByVersion::new();
    for version in activities
        .iter()
        .flat_map(|activity| activity.versions.clone())
    {
        let sum = sums.entry((version.function_name, version.version_number));
        sum.or_default().add_counts(&VersionCounts {
            latencies: Distribution::from_counts(version.latencies.unwrap_or_default().counts),
            cold_count: version.cold_count,
            client_error_count: version.client_error_count,
            failure_count: version.failure_count,
            error_counts: version.error_counts.into_iter().collect(),
        });
    }
    Vec::from_iter(sums.into_iter().map(|((function, version), counts)| {
        let request_count = counts.count_successes() + counts.error_counts.values().sum::<u64>();
        let errors = counts.error_counts.into_iter();
        let mut errors =
            Vec::from_iter(errors.map(|(error_type, count)| ErrorCount { error_type, count }));
        errors.sort_by_key(|error| Reverse(error.count));
        VersionTraffic {
            function,
            version,
            request_count,
            errors,
            failure_count: counts.failure_count,
            is_failing: counts.failure_count * 100 > request_count * MAX_FAILURE_PERCENT,
            cold_count: counts.cold_count,
            latency: estimate_latency(&counts.latencies),
        }
    }))
}

pub(super) fn estimate_latency(distribution: &Distribution) -> Option<Latency> {
    Some(Latency {
        count: distribution.count_samples(),
        p50_ms: distribution.estimate_quantile_ms(0.5)?,
        p99_ms: distribution.estimate_quantile_ms(0.99)?,
    })
}
