//! Turns completed requests into the report, away from the threads that send and time them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use clonesafe_protocol::cells::split_generation;
use hdrhistogram::Histogram;
use tokio::sync::mpsc;

use crate::check::Answer;
use crate::checker::Checker;
use crate::requests::PlannedRequest;
use crate::{LatencySummary, LoadPlan, LoadReport, WindowReport, Workload, WorkloadReport};

/// A run with fewer answers is checked only after its end. This many take about 200 MB.
const CHECK_BATCH_SIZE: usize = 1 << 18;
/// Spares the senders a system call to wake the collector for each request.
const RECEIVE_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Completion {
    pub(crate) workload_index: usize,
    pub(crate) request: PlannedRequest,
    /// From the scheduled send time to the final response or the deadline.
    pub(crate) interval: Range<Instant>,
    pub(crate) send_delay: Duration,
    pub(crate) refusal_count: u64,
    pub(crate) retry_count: u64,
    pub(crate) answer: Option<Answer>,
}

/// Blocks until `completions` is closed.
pub(crate) fn collect_report(
    plan: &LoadPlan,
    start_time: Instant,
    mut completions: mpsc::Receiver<Completion>,
) -> LoadReport {
    let workloads = &plan.workloads;
    let create_statistics = |_| Statistics {
        window_grid: plan.window.map(|window| (start_time, window)),
        ..Statistics::default()
    };
    let mut statistics: Vec<_> = workloads.iter().map(create_statistics).collect();
    let mut checker = Checker::default();
    let mut batch = Vec::new();
    while completions.blocking_recv_many(&mut batch, CHECK_BATCH_SIZE) > 0 {
        if batch.len() >= CHECK_BATCH_SIZE {
            process_batch(&mut batch, plan, &mut statistics, &mut checker);
        }
        thread::sleep(RECEIVE_INTERVAL);
    }
    process_batch(&mut batch, plan, &mut statistics, &mut checker);
    LoadReport {
        seed: plan.seed,
        workloads: (statistics.into_iter().zip(workloads))
            .map(|(statistics, workload)| statistics.summarize_workload(workload))
            .collect(),
        repeats: checker.count_repeats(),
        wrong_answers: checker.count_wrong_answers(),
    }
}

fn process_batch<'a>(
    batch: &mut Vec<Completion>,
    plan: &'a LoadPlan,
    statistics: &mut [Statistics],
    checker: &mut Checker<'a>,
) {
    checker.check_batch(batch, plan);
    for completion in batch.drain(..) {
        statistics[completion.workload_index].record_completion(completion);
    }
}

/// Durations in microseconds, with three significant digits.
struct Durations(Histogram<u64>);

impl Default for Durations {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 is a valid number of digits"))
    }
}

impl Durations {
    fn record_duration(&mut self, duration: Duration) {
        let microseconds = u32::try_from(duration.as_micros()).unwrap_or(u32::MAX);
        self.0 += u64::from(microseconds);
    }

    fn summarize_latency(&self) -> LatencySummary {
        let get_quantile_ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        LatencySummary {
            count: self.0.len(),
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            max_ms: get_quantile_ms(1.0),
        }
    }
}

#[derive(Default)]
struct Statistics {
    counts: WorkloadReport,
    interval: Option<Range<Instant>>,
    latencies: Durations,
    refusal_latencies: Durations,
    duplicate_latencies: Durations,
    send_delays: Durations,
    phases: BTreeMap<String, Durations>,
    cells: BTreeMap<usize, Durations>,
    /// The start of the first window, and the length of each.
    window_grid: Option<(Instant, Duration)>,
    windows: Vec<Window>,
    /// With windows: the times of the acknowledgements that are no replays.
    commit_times: Vec<Instant>,
}

/// A histogram for each window would take more memory than the latencies themselves.
#[derive(Clone, Default)]
struct Window {
    refusal_count: u64,
    retry_count: u64,
    commit_gap: Duration,
    latencies: Vec<Duration>,
}

impl Window {
    fn summarize_window(self) -> WindowReport {
        let mut durations = Durations::default();
        for latency in self.latencies {
            durations.record_duration(latency);
        }
        WindowReport {
            refusal_count: self.refusal_count,
            retry_count: self.retry_count,
            commit_gap_ms: self.commit_gap.as_secs_f64() * 1000.0,
            latency: durations.summarize_latency(),
        }
    }
}

impl Statistics {
    fn record_completion(&mut self, completion: Completion) {
        let Range { start, end } = completion.interval;
        let interval = self.interval.get_or_insert(start..end);
        *interval = interval.start.min(start)..interval.end.max(end);
        self.counts.refusal_count += completion.refusal_count;
        self.counts.retry_count += completion.retry_count;
        self.counts.timeout_count += u64::from(completion.answer.is_none());
        if completion.request.is_duplicate {
            self.duplicate_latencies.record_duration(end - start);
            return;
        }
        let is_refused = completion.answer.as_ref().is_some_and(Answer::is_refusal);
        if is_refused {
            self.refusal_latencies.record_duration(end - start);
        } else {
            self.latencies.record_duration(end - start);
        }
        if let Some(window) = self.select_window(start) {
            window.refusal_count += completion.refusal_count;
            window.retry_count += completion.retry_count;
            window.latencies.extend((!is_refused).then(|| end - start));
            let answer = completion.answer.as_ref();
            let is_commit = answer.is_some_and(|answer| answer.is_replayed == Some(false));
            self.commit_times.extend(is_commit.then_some(end));
        }
        self.send_delays.record_duration(completion.send_delay);
        let counts = &mut self.counts;
        counts.request_count += 1;
        if let Some(answer) = completion.answer.filter(Answer::is_acknowledged) {
            counts.acknowledged_count += 1;
            counts.cold_count += u64::from(answer.is_cold == Some(true));
            counts.replayed_count += u64::from(answer.is_replayed == Some(true));
            let (cell_index, _) = split_generation(answer.generation.parse().unwrap_or(0));
            self.cells
                .entry(cell_index)
                .or_default()
                .record_duration(end - start);
            for (name, duration) in parse_server_timing(&answer.server_timing) {
                let durations = self.phases.entry(name.to_owned()).or_default();
                durations.record_duration(duration);
            }
        }
    }

    fn select_window(&mut self, time: Instant) -> Option<&mut Window> {
        let (start_time, length) = self.window_grid?;
        let index = (time - start_time)
            .as_nanos()
            .checked_div(length.as_nanos())? as usize;
        if index >= self.windows.len() {
            self.windows.resize(index + 1, Window::default());
        }
        self.windows.get_mut(index)
    }

    fn record_commit_gaps(&mut self) {
        let mut commit_times = std::mem::take(&mut self.commit_times);
        commit_times.sort_unstable();
        for &[start, end] in commit_times.array_windows() {
            if let Some(window) = self.select_window(start) {
                window.commit_gap = window.commit_gap.max(end - start);
            }
        }
    }

    fn summarize_workload(mut self, workload: &Workload) -> WorkloadReport {
        self.record_commit_gaps();
        let start_unix_time = (self.interval.as_ref()).and_then(|interval| {
            UNIX_EPOCH
                .elapsed()
                .ok()?
                .checked_sub(interval.start.elapsed())
        });
        let duration = self.interval.map(|interval| interval.end - interval.start);
        WorkloadReport {
            function_name: workload.function_name.clone(),
            traffic: workload.traffic.to_string(),
            start_unix_s: start_unix_time.unwrap_or_default().as_secs_f64(),
            duration_s: duration.unwrap_or_default().as_secs_f64(),
            latency: self.latencies.summarize_latency(),
            refusal_latency: self.refusal_latencies.summarize_latency(),
            duplicate_latency: self.duplicate_latencies.summarize_latency(),
            windows: self
                .windows
                .into_iter()
                .map(Window::summarize_window)
                .collect(),
            send_delay: self.send_delays.summarize_latency(),
            phases: (self.phases.into_iter())
                .map(|(name, durations)| (name, durations.summarize_latency()))
                .collect(),
            cells: (self.cells.into_iter())
                .map(|(index, durations)| (index, durations.summarize_latency()))
                .collect(),
            ..self.counts
        }
    }
}

/// Returns the metrics of a `Server-Timing` header that have a duration.
fn parse_server_timing(header: &str) -> impl Iterator<Item = (&str, Duration)> {
    header.split(',').filter_map(|metric| {
        let mut parts = metric.split(';').map(str::trim);
        let name = parts.next()?;
        let milliseconds: f64 = parts
            .find_map(|part| part.strip_prefix("dur="))?
            .parse()
            .ok()?;
        Some((
            name,
            Duration::try_from_secs_f64(milliseconds / 1000.0).ok()?,
        ))
    })
}
