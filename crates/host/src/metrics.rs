//! A host's health and metrics. They have no label for the function, since a cluster can have
//! a thousand hosts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_telemetry::{Counters, Histogram, MetricSet, Probe, define_label};

use crate::images::get_available_memory;
use crate::lease::LeaseKeeper;

define_label! {
    enum DispatchOutcome as "outcome" {
        Acknowledged = "acknowledged",
        FunctionError = "function_error",
        Conflict = "conflict",
        Refused = "refused",
        Aborted = "aborted",
        Unknown = "unknown",
    }
}

static DISPATCHES: Counters<DispatchOutcome> = Counters::new();
static RESUME_DURATIONS: Histogram = Histogram::new();
static FAILED_RESUME_COUNT: AtomicU64 = AtomicU64::new(0);
static OUTBOUND_DROP_COUNT: AtomicU64 = AtomicU64::new(0);

pub fn record_outbound_drop() {
    OUTBOUND_DROP_COUNT.fetch_add(1, Relaxed);
}

pub fn record_dispatch(outcome: &Outcome) {
    DISPATCHES.increment_counter(match outcome {
        Outcome::Acknowledgement(_) => DispatchOutcome::Acknowledged,
        Outcome::FunctionError(_) => DispatchOutcome::FunctionError,
        Outcome::Conflict(_) | Outcome::CallerConflict(_) => DispatchOutcome::Conflict,
        Outcome::Refused(_) => DispatchOutcome::Refused,
        Outcome::Aborted(_) | Outcome::RepeatedField(_) => DispatchOutcome::Aborted,
        Outcome::Unknown(_) => DispatchOutcome::Unknown,
    });
}

pub fn record_resume(is_successful: bool, duration: Duration) {
    if is_successful {
        RESUME_DURATIONS.record_duration(duration);
    } else {
        FAILED_RESUME_COUNT.fetch_add(1, Relaxed);
    }
}

pub struct HostProbe(pub Arc<LeaseKeeper>);

#[tonic::async_trait]
impl Probe for HostProbe {
    async fn find_problem(&self) -> Option<&'static str> {
        let keeper = &self.0;
        if *keeper.is_draining.borrow() {
            Some("the host is draining")
        } else if keeper.current_epoch.borrow().is_none() {
            Some("the host holds no lease")
        } else if keeper.pool.commits.is_ledger_unreachable() {
            Some("the host reaches no ledger node")
        } else {
            None
        }
    }

    async fn collect_metrics(&self, metrics: &mut MetricSet) {
        let help = "Requests from gateways, retries and hedges included, by outcome.";
        metrics.add_counters("clonesafe_host_dispatches", help, &[], &DISPATCHES);
        let help = "The time from a request's arrival until its new worker has run its hooks.";
        metrics.add_histogram(
            "clonesafe_host_resume_seconds",
            help,
            &[],
            &RESUME_DURATIONS,
        );
        let (help, count) = ("Resumes that failed.", FAILED_RESUME_COUNT.load(Relaxed));
        metrics.add_counter("clonesafe_host_resume_failures", help, count as f64);
        let help = "Outbound connections that failed to open, or whose last bytes were dropped.";
        let count = OUTBOUND_DROP_COUNT.load(Relaxed);
        metrics.add_counter("clonesafe_host_outbound_drops", help, count as f64);

        let usage = self.0.pool.get_usage();
        let image_count = self.0.images.list_ready_versions().len();
        for (name, help, count) in [
            (
                "clonesafe_host_workers",
                "Live workers.",
                usage.worker_count,
            ),
            (
                "clonesafe_host_max_workers",
                "The limit on live workers.",
                usage.max_workers,
            ),
            (
                "clonesafe_host_queued_requests",
                "Requests that wait for a worker.",
                usage.queued_count,
            ),
            ("clonesafe_host_images", "Loaded images.", image_count),
        ] {
            metrics.add_gauge(name, help, count as f64);
        }
        let (help, byte_count) = (
            "Memory left for images and workers.",
            get_available_memory(),
        );
        metrics.add_gauge(
            "clonesafe_host_available_memory_bytes",
            help,
            byte_count as f64,
        );
    }
}
