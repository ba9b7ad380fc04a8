//! The outcome and the latency of each invocation. Recording takes no lock and allocates nothing.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::HeaderMap;
use clonesafe_protocol::phase::{Phase, find_duration};
use clonesafe_protocol::rpc::{FunctionVersion, PhaseTiming};
use clonesafe_telemetry::{
    Counters, FinishedRequest, Histogram, Label, MetricSet, PendingTrace, define_label,
};
use tokio::time::Instant;

define_label! {
    /// `Invalid` is any 4xx but a refusal. `Cancelled` means that the client disconnected first.
    /// `Accepted` is a stored Event.
    pub enum RequestOutcome as "outcome" {
        Committed = "committed",
        Replayed = "replayed",
        DryRun = "dry_run",
        FunctionError = "function_error",
        Invalid = "invalid",
        Refused = "refused",
        Unavailable = "unavailable",
        TimedOut = "timed_out",
        Cancelled = "cancelled",
        Read = "read",
        Accepted = "accepted",
    }
}

impl RequestOutcome {
    pub const FAILURES: [Self; 3] = [Self::FunctionError, Self::Unavailable, Self::TimedOut];
}

pub fn get_histogram_index(phase_index: usize, is_cold: bool) -> usize {
    2 * phase_index + usize::from(is_cold)
}

#[derive(Default)]
pub struct RequestMetrics {
    pub outcomes: Counters<RequestOutcome>,
    /// Of committed requests, by [`get_histogram_index`].
    pub histograms: [Histogram; 2 * Phase::ALL.len()],
    /// Set only under the fault `export_request_headers`.
    exported_headers: OnceLock<String>,
}

impl RequestMetrics {
    fn record_phases(&self, timings: &[PhaseTiming], total: Duration) {
        let is_cold = find_duration(timings, Phase::Resume).is_some();
        let get_histogram = |phase| &self.histograms[get_histogram_index(phase as usize, is_cold)];
        let mut host_duration = Duration::ZERO;
        for timing in timings {
            if let Some(phase) = timing.get_phase() {
                get_histogram(phase).record_microseconds(timing.duration_us);
                // A resume contains the phases before it.
                if !is_cold || phase >= Phase::Resume {
                    host_duration += timing.get_duration();
                }
            }
        }
        get_histogram(Phase::Gateway).record_duration(total.saturating_sub(host_duration));
        get_histogram(Phase::Total).record_duration(total);
    }

    pub fn collect_metrics(&self, metrics: &mut MetricSet) {
        let help = "Authenticated invocations, by outcome.";
        metrics.add_counters("clonesafe_requests", help, &[], &self.outcomes);
        if let Some(headers) = self.exported_headers.get() {
            metrics.add_labeled_gauge("clonesafe_headers", "", &[("headers", headers)], 1.0);
        }
        for (index, phase) in Phase::ALL.into_iter().enumerate() {
            for (is_cold, start) in [(true, "cold"), (false, "warm")] {
                if is_cold || !phase.is_cold_only() {
                    metrics.add_histogram(
                        "clonesafe_request_phase_seconds",
                        "The phases of committed requests.",
                        &[("start", start), ("phase", phase.get_name())],
                        &self.histograms[get_histogram_index(index, is_cold)],
                    );
                }
            }
        }
    }
}

/// Lives in the version's route, so only active versions have series.
pub struct VersionMetrics {
    pub(crate) function_name: String,
    pub number: u32,
    outcomes: Counters<RequestOutcome>,
}

impl VersionMetrics {
    pub fn new(version: &FunctionVersion) -> Self {
        Self {
            function_name: version.function_name.clone(),
            number: version.number,
            outcomes: Counters::new(),
        }
    }

    pub fn collect_metrics(&self, metrics: &mut MetricSet) {
        let number = self.number.to_string();
        let labels = [("function", &*self.function_name), ("version", &number)];
        let help = "The invocations that were routed to an active version, by outcome.";
        metrics.add_counters("clonesafe_version_requests", help, &labels, &self.outcomes);
    }
}

/// One invocation, which is recorded when this is dropped.
pub struct Observation<'a> {
    metrics: &'a RequestMetrics,
    trace: Option<PendingTrace>,
    pub start_time: Instant,
    pub outcome: RequestOutcome,
    pub version: Option<Arc<VersionMetrics>>,
    pub timings: Vec<PhaseTiming>,
}

impl RequestMetrics {
    pub fn observe_request(&self, headers: &HeaderMap, start_time: Instant) -> Observation<'_> {
        if clonesafe_faults::is_injected("export_request_headers") {
            let values = headers.values().filter_map(|value| value.to_str().ok());
            let _ = self.exported_headers.set(values.collect());
        }
        Observation {
            metrics: self,
            trace: PendingTrace::start_trace(headers, start_time.into_std()),
            start_time,
            outcome: RequestOutcome::Cancelled,
            version: None,
            timings: Vec::new(),
        }
    }
}

impl Observation<'_> {
    /// Returns the trace context for the handler of the request with `headers`, or an empty string.
    pub fn format_traceparent(&self, headers: &HeaderMap) -> String {
        PendingTrace::format_traceparent(self.trace.as_ref(), headers)
    }
}

impl Drop for Observation<'_> {
    fn drop(&mut self) {
        let (outcome, duration) = (self.outcome, self.start_time.elapsed());
        let version = self.version.as_deref();
        self.metrics.outcomes.increment_counter(outcome);
        version.inspect(|version| version.outcomes.increment_counter(outcome));
        // The timings of a replay belong to another request.
        let timings = match outcome {
            RequestOutcome::Committed => &self.timings[..],
            _ => &[],
        };
        if !timings.is_empty() {
            self.metrics.record_phases(timings, duration);
        }
        if let Some(trace) = self.trace.take() {
            trace.export_spans(&FinishedRequest {
                outcome: outcome.as_str(),
                is_error: RequestOutcome::FAILURES.contains(&outcome),
                version: version.map(|version| (&*version.function_name, version.number)),
                timings,
            });
        }
    }
}
