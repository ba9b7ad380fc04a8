//! The result of a run, as data and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct LoadReport {
    pub seed: u64,
    /// In the order of the plan.
    pub workloads: Vec<WorkloadReport>,
    /// The number of answers with each defect, repeats aside.
    pub wrong_answers: BTreeMap<String, u64>,
    /// For each field that must be unique and was not, the number of values that were seen before.
    pub repeats: BTreeMap<String, u64>,
}

#[derive(Debug, Default, Serialize)]
pub struct WorkloadReport {
    pub function_name: String,
    pub traffic: String,
    /// The first scheduled send, for comparison with the metrics of other machines.
    pub start_unix_s: f64,
    /// From the first scheduled send to the last final response.
    pub duration_s: f64,
    /// Duplicates count only in `refusal_count`, `retry_count`, `timeout_count` and
    /// `duplicate_latency`.
    pub request_count: u64,
    pub acknowledged_count: u64,
    pub cold_count: u64,
    pub replayed_count: u64,
    /// Attempts that got status 429.
    pub refusal_count: u64,
    /// Attempts after the first, whatever their cause.
    pub retry_count: u64,
    /// Requests without a final response. Their latency is the request timeout.
    pub timeout_count: u64,
    /// Of all requests but those in `refusal_latency` and `duplicate_latency`.
    pub latency: LatencySummary,
    /// Of the requests whose final response is a refusal.
    pub refusal_latency: LatencySummary,
    pub duplicate_latency: LatencySummary,
    /// The part of `latency` that passed before the generator started the first attempt.
    pub send_delay: LatencySummary,
    /// The durations in `Server-Timing`, by name.
    pub phases: BTreeMap<String, LatencySummary>,
    /// The latency of the acknowledged requests, by the index of the cell that committed them.
    pub cells: BTreeMap<usize, LatencySummary>,
    /// The requests by scheduled send time, from the start of the run.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub windows: Vec<WindowReport>,
}

#[derive(Debug, Serialize)]
pub struct WindowReport {
    pub refusal_count: u64,
    pub retry_count: u64,
    /// The longest interval between two new acknowledgements that starts in this window.
    pub commit_gap_ms: f64,
    pub latency: LatencySummary,
}

#[derive(Debug, Default, Serialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl LoadReport {
    /// Returns whether every request got a right answer.
    pub fn is_success(&self) -> bool {
        self.wrong_answers.is_empty()
            && self.repeats.is_empty()
            && (self.workloads.iter()).all(|workload| workload.timeout_count == 0)
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for workload in &self.workloads {
            writeln!(formatter, "{workload}")?;
        }
        for (cause, count) in &self.wrong_answers {
            writeln!(formatter, "Wrong answers: {count} x {cause}")?;
        }
        for (name, count) in &self.repeats {
            writeln!(formatter, "Repeated values: {count} x {name}")?;
        }
        if self.is_success() {
            writeln!(
                formatter,
                "Every answer is right, and no unique value repeats."
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for WorkloadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}, {}", self.function_name, self.traffic)?;
        writeln!(
            formatter,
            "  {} of {} acknowledged in {:.2} s ({} cold, {} replayed); {} refusals, {} retries, {} timeouts",
            self.acknowledged_count,
            self.request_count,
            self.duration_s,
            self.cold_count,
            self.replayed_count,
            self.refusal_count,
            self.retry_count,
            self.timeout_count,
        )?;
        writeln!(
            formatter,
            "  {:<16}{:>10}{:>10}{:>10}{:>10}",
            "ms", "p50", "p99", "max", "count"
        )?;
        let totals = [
            ("client latency", &self.latency),
            ("  send delay", &self.send_delay),
        ];
        let optional_rows = [
            ("refusal latency".to_owned(), &self.refusal_latency),
            ("duplicates".to_owned(), &self.duplicate_latency),
        ];
        let rows = (totals.into_iter().map(|(name, row)| (name.to_owned(), row)))
            .chain((self.phases.iter()).map(|(name, row)| (format!("  {name}"), row)))
            .chain(optional_rows.into_iter().filter(|(_, row)| row.count > 0));
        for (name, row) in rows {
            writeln!(
                formatter,
                "  {name:<16}{:>10.2}{:>10.2}{:>10.2}{:>10}",
                row.p50_ms, row.p99_ms, row.max_ms, row.count
            )?;
        }
        Ok(())
    }
}
