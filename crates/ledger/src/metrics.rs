//! A ledger node's health and metrics.

use std::sync::Arc;
use std::time::Instant;

use clonesafe_database::Database;
use clonesafe_protocol::rpc::{CommitResult, CommitStatus};
use clonesafe_telemetry::{Counters, Histogram, MetricSet, Probe, define_label};

use crate::key_filter::KeyFilter;

define_label! {
    enum Status as "status" {
        Committed = "committed",
        Duplicate = "duplicate",
        Conflict = "conflict",
        Fenced = "fenced",
        DeadlineExceeded = "deadline_exceeded",
        InvalidCredential = "invalid_credential",
        InvalidEntry = "invalid_entry",
        RepeatedValue = "repeated_value",
        Unknown = "unknown",
    }
}

static COMMITS: Counters<Status> = Counters::new();
static CALL_DURATIONS: Histogram = Histogram::new();

/// An empty batch is a host's check of reachability.
pub(crate) fn record_batch(results: &[CommitResult], start_time: Instant) {
    if !results.is_empty() {
        CALL_DURATIONS.record_duration(start_time.elapsed());
        results.iter().for_each(record_commit);
    }
}

pub(crate) fn record_commit(result: &CommitResult) {
    COMMITS.increment_counter(match result.status() {
        CommitStatus::Committed => Status::Committed,
        CommitStatus::Duplicate | CommitStatus::Erased => Status::Duplicate,
        CommitStatus::Conflict | CommitStatus::CallerConflict => Status::Conflict,
        CommitStatus::Fenced => Status::Fenced,
        CommitStatus::DeadlineExceeded => Status::DeadlineExceeded,
        CommitStatus::InvalidCredential => Status::InvalidCredential,
        CommitStatus::InvalidEntry => Status::InvalidEntry,
        CommitStatus::RepeatedValue => Status::RepeatedValue,
        CommitStatus::Unspecified => Status::Unknown,
    });
}

pub(crate) struct LedgerProbe {
    pub(crate) database: Database,
    pub(crate) filter: Arc<KeyFilter>,
}

#[tonic::async_trait]
impl Probe for LedgerProbe {
    async fn find_problem(&self) -> Option<&'static str> {
        self.database.find_problem().await
    }

    async fn collect_metrics(&self, metrics: &mut MetricSet) {
        let help = "Commits of hosts, SQL transactions included, by result.";
        metrics.add_counters("clonesafe_ledger_commits", help, &[], &COMMITS);
        let help = "The time to answer one host's batch of commits.";
        metrics.add_histogram("clonesafe_ledger_call_seconds", help, &[], &CALL_DURATIONS);
        let help = "The memory of the filter of stored request IDs and unique values.";
        metrics.add_gauge(
            "clonesafe_ledger_filter_bytes",
            help,
            self.filter.count_bytes() as f64,
        );
    }

    fn count_fenced_commits(&self) -> u64 {
        COMMITS.get_count(Status::Fenced)
    }
}
