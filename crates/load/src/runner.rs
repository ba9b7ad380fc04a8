//! Sends each workload's requests on schedule.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clonesafe_protocol::identifiers::is_valid_function_name;
use http::{HeaderValue, Uri};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::check::Answer;
use crate::client::Client;
use crate::collector::{Completion, collect_report};
use crate::gateway::ConnectionMode;
use crate::plan::generate_offsets;
use crate::requests::{PlannedRequest, RequestSequence};
use crate::{LoadError, LoadPlan, LoadReport, Traffic, Workload};

/// Later requests wait for a connection, and that wait counts as latency. The usual hard limit on
/// descriptors and the ephemeral port range both allow this many.
const MAX_IN_FLIGHT_COUNT: usize = 16_000;
/// Holds the completions that arrive while the collector checks a batch.
const COMPLETION_QUEUE_CAPACITY: usize = 1 << 20;

/// Runs `plan` to its end. Wrong answers and failed requests are in the report, and are not errors.
pub async fn run_load(plan: LoadPlan) -> Result<LoadReport, LoadError> {
    let client = Client::connect(&plan, plan.connection_count.min(MAX_IN_FLIGHT_COUNT)).await?;
    let (completions, completion_receiver) = mpsc::channel(COMPLETION_QUEUE_CAPACITY);
    let run = Arc::new(Run {
        client,
        uris: (plan.workloads.iter().map(format_invoke_uri)).collect::<Result<_, _>>()?,
        in_flight_permits: Semaphore::new(MAX_IN_FLIGHT_COUNT),
        completions,
        cancellation: CancellationToken::new(),
        start_time: Instant::now(),
        plan,
    });
    let _cancel_on_drop = run.cancellation.clone().drop_guard();
    let mut random = fastrand::Rng::with_seed(run.plan.seed);
    let mut senders = JoinSet::new();
    for workload_index in 0..run.plan.workloads.len() {
        run.start_workload(workload_index, random.fork(), &mut senders);
    }
    let (plan, start_time) = (run.plan.clone(), run.start_time);
    // The queue closes when the last request drops `run`.
    drop(run);
    let collector =
        tokio::task::spawn_blocking(move || collect_report(&plan, start_time, completion_receiver));
    while senders.join_next().await.transpose()?.is_some() {}
    Ok(collector.await?)
}

fn format_invoke_uri(workload: &Workload) -> Result<Uri, LoadError> {
    let name = &workload.function_name;
    (format!("/2015-03-31/functions/{name}/invocations")
        .parse()
        .ok())
    .filter(|_| is_valid_function_name(name))
    .ok_or_else(|| LoadError::InvalidFunctionName(name.clone()))
}

struct Run {
    plan: LoadPlan,
    client: Client,
    uris: Vec<Uri>,
    in_flight_permits: Semaphore,
    completions: mpsc::Sender<Completion>,
    cancellation: CancellationToken,
    start_time: Instant,
}

impl Run {
    fn start_workload(
        self: &Arc<Self>,
        workload_index: usize,
        mut random: fastrand::Rng,
        senders: &mut JoinSet<()>,
    ) {
        let mut offset_random = random.fork();
        match self.plan.workloads[workload_index].traffic {
            Traffic::Steady { rate, duration } => {
                let count = duration.as_millis() * rate as u128 / 1000;
                let offsets = generate_offsets(count, duration, offset_random);
                senders.spawn_blocking(self.create_scheduler(workload_index, offsets, random));
            }
            Traffic::Bursts {
                size,
                spread,
                burst_count,
                delay,
                interval,
            } => {
                let offsets = (0..burst_count).flat_map(move |burst_index| {
                    generate_offsets(size as u128, spread, offset_random.fork())
                        .map(move |offset| delay + interval * burst_index + offset)
                });
                senders.spawn_blocking(self.create_scheduler(workload_index, offsets, random));
            }
            Traffic::ClosedLoop {
                request_count,
                concurrency,
                pause,
            } => {
                for client_index in 0..concurrency.min(request_count) {
                    let share = (client_index..request_count).step_by(concurrency).len();
                    let run = Arc::clone(self);
                    senders.spawn(run.send_in_sequence(
                        workload_index,
                        share,
                        pause,
                        random.fork(),
                    ));
                }
            }
        }
    }

    /// Returns a loop for its own thread, because Tokio's timers round up to a millisecond. The loop
    /// also ends if `run_load` is cancelled.
    fn create_scheduler<Offsets: Iterator<Item = Duration>>(
        self: &Arc<Self>,
        workload_index: usize,
        offsets: Offsets,
        random: fastrand::Rng,
    ) -> impl FnOnce() + use<Offsets> {
        let run = Arc::clone(self);
        let mut requests = RequestSequence::new(random, run.plan.duplicate_percent);
        move || {
            for offset in offsets.take_while(|_| !run.cancellation.is_cancelled()) {
                let scheduled_time = run.start_time + offset;
                std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
                for request in requests.draw_requests() {
                    let run = Arc::clone(&run);
                    tokio::spawn(run.send_request(workload_index, scheduled_time, request));
                }
            }
        }
    }

    async fn send_in_sequence(
        self: Arc<Self>,
        workload_index: usize,
        request_count: usize,
        pause: Duration,
        random: fastrand::Rng,
    ) {
        let mut requests = RequestSequence::new(random, self.plan.duplicate_percent);
        for _ in 0..request_count {
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            for request in requests.draw_requests() {
                let run = Arc::clone(&self);
                run.send_request(workload_index, Instant::now(), request)
                    .await;
            }
        }
    }

    async fn send_request(
        self: Arc<Self>,
        workload_index: usize,
        scheduled_time: Instant,
        request: PlannedRequest,
    ) {
        let workload = &self.plan.workloads[workload_index];
        let (payload, card_number) = request.build_body(&workload.payload);
        let mode = match workload.traffic {
            Traffic::Bursts { .. } if self.plan.bursts_open_connections => {
                ConnectionMode::SingleUse
            }
            _ => ConnectionMode::KeepAlive,
        };
        let request_id = format!("load-{:032x}", request.id);
        let request_id = HeaderValue::try_from(request_id).expect("the request ID is ASCII");
        let deadline = scheduled_time + self.plan.request_timeout;

        let _permit = self.in_flight_permits.acquire().await;
        let send_delay = scheduled_time.elapsed();
        let uri = &self.uris[workload_index];
        let outcome = (self
            .client
            .invoke_function(uri, request_id, payload, mode, deadline))
        .await;
        let end_time = Instant::now();
        let completion = Completion {
            workload_index,
            request,
            interval: scheduled_time..end_time,
            send_delay,
            refusal_count: outcome.refusal_count,
            retry_count: outcome.retry_count,
            answer: (outcome.response.as_ref()).map(|response| Answer::new(response, card_number)),
        };
        // The receiver is gone only if the collector panicked, which `run_load` reports.
        let _ = self.completions.send(completion).await;
    }
}
