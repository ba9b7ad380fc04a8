//! The requests of the last two minutes, by second, and their sum over all gateways.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use clonesafe_invoke::InvokePath;
use clonesafe_invoke::metrics::{RequestMetrics, RequestOutcome, get_histogram_index};
use clonesafe_protocol::phase::Phase;
use clonesafe_protocol::rpc::activity_server::Activity;
use clonesafe_protocol::rpc::{ActivitySample, BucketCounts, GatewayActivity, TelemetryRequest};
use clonesafe_protocol::status::{Latency, PhaseLatency, Traffic, TrafficSecond};
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_telemetry::{Distribution, Label};
use clonesafe_transport::{Role, authorize_peer};
use parking_lot::Mutex;
use tonic::{Request, Response, Status};

use super::version_traffic::{SUMMARY_LENGTH, estimate_latency, summarize_versions};
use super::{GatewayProbe, Monitoring};

const HISTORY_LENGTH: usize = 120;
/// Every gateway has sampled a second this long after its end.
const SAMPLE_DELAY_MS: u64 = 250;

pub(super) type ActivitySamples = Mutex<VecDeque<ActivitySample>>;

#[derive(Clone, Default)]
struct Totals {
    outcome_counts: [u64; RequestOutcome::ALL.len()],
    distributions: [Distribution; 2 * Phase::ALL.len()],
}

impl Totals {
    fn read_metrics(metrics: &RequestMetrics) -> Self {
        let get_count = |index| metrics.outcomes.get_count(RequestOutcome::ALL[index]);
        Self {
            outcome_counts: std::array::from_fn(get_count),
            distributions: (metrics.histograms.each_ref()).map(|item| item.read_distribution()),
        }
    }

    fn subtract_totals(&self, earlier: &Self, unix_time_s: u64) -> ActivitySample {
        let counts = self.outcome_counts.iter().zip(earlier.outcome_counts);
        let distributions = self.distributions.iter().zip(&earlier.distributions);
        let histograms = distributions.map(|(now, before)| BucketCounts {
            counts: now.subtract_samples(before).into_counts(),
        });
        ActivitySample {
            unix_time_s,
            outcome_counts: counts.map(|(now, before)| now - before).collect(),
            histograms: histograms.collect(),
        }
    }

    fn add_sample(&mut self, sample: &ActivitySample) {
        for (total, count) in self.outcome_counts.iter_mut().zip(&sample.outcome_counts) {
            *total += count;
        }
        for (total, histogram) in self.distributions.iter_mut().zip(&sample.histograms) {
            total.add_samples(&Distribution::from_counts(histogram.counts.clone()));
        }
    }

    fn count_requests(&self, outcomes: &[RequestOutcome]) -> u64 {
        let get_count = |outcome: &RequestOutcome| self.outcome_counts[outcome.get_index()];
        outcomes.iter().map(get_count).sum()
    }

    fn estimate_latency(&self, phase_index: usize, is_cold: bool) -> Option<Latency> {
        estimate_latency(&self.distributions[get_histogram_index(phase_index, is_cold)])
    }
}

/// Samples at each full second of the wall clock, so that the samples of gateways line up.
pub async fn record_activity(monitoring: &Monitoring, invoke_path: &InvokePath) -> Infallible {
    let mut earlier = Totals::default();
    loop {
        let now_ms = get_unix_time_ms();
        tokio::time::sleep(Duration::from_millis(1000 - now_ms % 1000)).await;
        let cells = invoke_path.cells.iter();
        let version_samples = Vec::from_iter(cells.flat_map(|cell| cell.take_version_samples()));
        let observed_functions = invoke_path
            .get_catalog_cell()
            .routing
            .list_observed_functions();
        monitoring
            .canaries
            .add_samples(&observed_functions, &version_samples);
        monitoring.versions.add_second(version_samples);
        let totals = Totals::read_metrics(&invoke_path.metrics);
        let mut samples = monitoring.samples.lock();
        if samples.len() > HISTORY_LENGTH {
            samples.pop_front();
        }
        samples.push_back(totals.subtract_totals(&earlier, now_ms / 1000));
        earlier = totals;
    }
}

#[tonic::async_trait]
impl Activity for GatewayProbe {
    async fn get_activity(
        &self,
        request: Request<TelemetryRequest>,
    ) -> Result<Response<GatewayActivity>, Status> {
        authorize_peer(&request, Role::Gateway)?;
        let mut activity = GatewayActivity {
            samples: self.0.monitoring.samples.lock().clone().into(),
            versions: self.0.monitoring.versions.list_activities(),
            ..GatewayActivity::default()
        };
        for host in (self.0.cells.iter()).flat_map(|cell| cell.routing.list_live_hosts()) {
            if let call_count @ 1.. = host.get_call_count() as u64 {
                (activity.call_counts).insert(host.get_id().to_owned(), call_count);
            }
            if !host.is_responsive() {
                activity.unresponsive_hosts.push(host.get_id().to_owned());
            }
        }
        Ok(Response::new(activity))
    }
}

/// Covers the seconds that had ended when the gateways were asked, at `unix_time_ms`.
pub(super) fn summarize_traffic(activities: &[GatewayActivity], unix_time_ms: u64) -> Traffic {
    let start_s = (unix_time_ms - SAMPLE_DELAY_MS) / 1000 - HISTORY_LENGTH as u64;
    let mut seconds = vec![Totals::default(); HISTORY_LENGTH];
    let mut summary = Totals::default();
    for sample in activities.iter().flat_map(|activity| &activity.samples) {
        let index = usize::try_from(sample.unix_time_s.wrapping_sub(start_s));
        if let Ok(index @ ..HISTORY_LENGTH) = index {
            seconds[index].add_sample(sample);
            if index >= HISTORY_LENGTH - SUMMARY_LENGTH {
                summary.add_sample(sample);
            }
        }
    }
    let describe_second = |(totals, unix_time_s): (&Totals, u64)| TrafficSecond {
        unix_time_s,
        cold: totals.estimate_latency(Phase::Total as usize, true),
        warm: totals.estimate_latency(Phase::Total as usize, false),
        refused_count: totals.count_requests(&[RequestOutcome::Refused]),
        failed_count: totals.count_requests(&RequestOutcome::FAILURES),
    };
    let describe_phase = |(index, name): (usize, &str)| PhaseLatency {
        name: name.to_owned(),
        cold: summary.estimate_latency(index, true),
        warm: summary.estimate_latency(index, false),
    };
    let outcome_names = RequestOutcome::ALL.iter().map(|item| item.as_str().into());
    Traffic {
        window_s: SUMMARY_LENGTH as u64,
        outcome_counts: outcome_names.zip(summary.outcome_counts).collect(),
        phases: Phase::ALL
            .map(Phase::get_name)
            .into_iter()
            .enumerate()
            .map(describe_phase)
            .collect(),
        seconds: seconds.iter().zip(start_s..).map(describe_second).collect(),
        versions: summarize_versions(activities),
    }
}
