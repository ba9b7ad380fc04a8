//! The outcomes of each active version's recent requests, and their sum over all gateways.

use std::collections::{BTreeMap, HashMap, VecDeque};

use clonesafe_invoke::metrics::RequestOutcome;
use clonesafe_invoke::routing::RoutingTable;
use clonesafe_protocol::rpc::{GatewayActivity, VersionActivity};
use clonesafe_telemetry::{Counters, Label};

use super::activity::SUMMARY_LENGTH;

pub(super) type OutcomeCounts = [u64; RequestOutcome::ALL.len()];

pub(super) fn read_counts(counters: &Counters<RequestOutcome>) -> OutcomeCounts {
    std::array::from_fn(|index| counters.get_count(RequestOutcome::ALL[index]))
}

pub(super) fn add_counts(totals: &mut OutcomeCounts, counts: &[u64]) {
    for (total, count) in totals.iter_mut().zip(counts) {
        *total += count;
    }
}

#[derive(Default)]
pub(super) struct VersionHistory {
    /// The counters after each second, by version ID.
    samples: HashMap<u64, VecDeque<OutcomeCounts>>,
    pub activities: Vec<VersionActivity>,
}

impl VersionHistory {
    pub fn sample_versions(&mut self, routing: &RoutingTable) {
        let mut previous = std::mem::take(self).samples;
        for route in routing
            .list_functions()
            .into_iter()
            .flat_map(|(_, routes)| routes)
        {
            let samples = previous.remove(&route.get_version_id());
            let mut samples = samples.unwrap_or_else(|| [OutcomeCounts::default()].into());
            let (oldest, newest) = (samples[0], read_counts(&route.metrics.outcomes));
            if newest != oldest {
                self.activities.push(VersionActivity {
                    function_name: route.metrics.function_name.clone(),
                    number: route.metrics.number,
                    // A version that becomes active again has new counters.
                    outcome_counts: newest
                        .iter()
                        .zip(oldest)
                        .map(|(now, before)| now.saturating_sub(before))
                        .collect(),
                });
            }
            if samples.len() == SUMMARY_LENGTH {
                samples.pop_front();
            }
            samples.push_back(newest);
            self.samples.insert(route.get_version_id(), samples);
        }
    }
}

/// Returns the counts by function name and version number.
pub(super) fn sum_versions(activities: &[GatewayActivity]) -> BTreeMap<(&str, u32), OutcomeCounts> {
    let mut totals = BTreeMap::new();
    for version in activities.iter().flat_map(|activity| &activity.versions) {
        let entry = totals.entry((&*version.function_name, version.number));
        add_counts(entry.or_default(), &version.outcome_counts);
    }
    totals
}
