//! The promises of operators' commands, from docs/functions/versions.md, keys.md and deployment.md.

use std::ops::Range;

use super::ledger::{Entry, Report};
use crate::history::Attempt;
use crate::workload::Function;

/// Workers that a command has fenced.
#[derive(Clone, Debug)]
pub enum FencedWorkers {
    Release(u16),
    Host(String),
}

/// Between a command that moved a function's traffic and the next one, in a round without a fault.
#[derive(Clone, Debug)]
pub struct TrafficInterval {
    pub function: Function,
    pub release: u16,
    pub interval_us: Range<u64>,
}

/// What the checker needs to know about the commands that a run issued.
#[derive(Default)]
pub struct Operations {
    /// With each cell's transaction IDs from the command's return until it was undone.
    pub fences: Vec<(FencedWorkers, Vec<Range<u32>>)>,
    pub traffic_intervals: Vec<TrafficInterval>,
    /// The rounds that consisted only of operations which must fail no request, in Unix microseconds.
    pub faultless_intervals_us: Vec<Range<u64>>,
}

fn contains_attempt(interval_us: &Range<u64>, attempt: &Attempt) -> bool {
    interval_us.start < attempt.sent_at_us && attempt.get_end_time_us() < interval_us.end
}

impl Operations {
    /// Returns the fence that an execution committed in spite of.
    pub(super) fn find_broken_fence(
        &self,
        entry: &Entry,
        report: &Report,
    ) -> Option<&(FencedWorkers, Vec<Range<u32>>)> {
        let cell_index = usize::from(entry.generation.to_be_bytes()[0]);
        self.fences.iter().find(|(workers, transaction_ids)| {
            transaction_ids[cell_index].contains(&entry.commit_position)
                && match workers {
                    FencedWorkers::Release(release) => *release == report.release,
                    FencedWorkers::Host(name) => *name == report.host_id,
                }
        })
    }

    pub(super) fn find_expected_release(
        &self,
        function: Function,
        attempt: &Attempt,
    ) -> Option<u16> {
        (self.traffic_intervals.iter())
            .find(|item| item.function == function && contains_attempt(&item.interval_us, attempt))
            .map(|item| item.release)
    }

    /// Whether no fault was in effect from the request's scheduled time to the attempt's send.
    pub(super) fn is_faultless(&self, attempt: &Attempt) -> bool {
        let scheduled_at_us = attempt.sent_at_us.saturating_sub(attempt.delay_us.into());
        (self.faultless_intervals_us.iter())
            .any(|interval| interval.start < scheduled_at_us && contains_attempt(interval, attempt))
    }
}
