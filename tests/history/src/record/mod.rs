//! The recorder: sends the workload in an open loop, and writes every attempt to a history file.

mod connections;
mod gateways;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::gateways::Gateways;
use crate::history::{Attempt, HistoryWriter, Outcome, get_unix_time_us};
use crate::workload::{Behavior, Function, Keys, Request, Workload};

/// Above the contract's 8 s, so that a late response is seen.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_THRESHOLD: Duration = Duration::from_millis(50);
/// For health checks, files and the injector.
const RESERVED_DESCRIPTOR_COUNT: usize = 100;

#[derive(Clone, clap::Args)]
pub struct LoadOptions {
    /// Determines the requests and their times.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// New request IDs a second for the warm function. Duplicates add a fifth.
    #[arg(long, default_value_t = 5000)]
    pub warm_rate: u32,
    /// New request IDs a second for the cold function; each is a resume.
    #[arg(long, default_value_t = 500)]
    pub cold_rate: u32,
    /// New request IDs a second for the function with its own tables.
    #[arg(long, default_value_t = 0)]
    pub sql_rate: u32,
    /// Multiplies the rates in every tenth second.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    pub burst_factor: u8,
    /// No retry starts this long after a request's scheduled time.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub retry_timeout: Duration,
    /// Further requests are recorded as skipped. At most the descriptor limit less 100.
    #[arg(long, default_value_t = 20_000)]
    pub max_open_requests: usize,
    /// Retries elsewhere as soon as a gateway misses its health checks for 150 ms, as a client that
    /// needs low latency would. Off by default, because it can hide a response later than 8 s.
    #[arg(long)]
    pub leave_silent_gateway: bool,
}

impl LoadOptions {
    fn list_rates(&self) -> [u32; Function::ALL.len()] {
        [self.warm_rate, self.cold_rate, self.sql_rate]
    }

    fn sum_rates(&self) -> f64 {
        self.list_rates().into_iter().map(f64::from).sum()
    }

    /// Returns the functions that get requests.
    pub fn list_functions(&self) -> Vec<Function> {
        let has_load = |function: &Function| self.list_rates()[*function as usize] > 0;
        Function::ALL.into_iter().filter(has_load).collect()
    }
}

pub struct Recorder {
    options: LoadOptions,
    keys: Keys,
    gateways: Arc<Gateways>,
    start: Instant,
    started_at_us: u64,
    total_stall_us: AtomicU64,
    /// For each gateway and function, the latest send time of an attempt that committed.
    last_commit_at_us: Vec<[AtomicU64; Function::ALL.len()]>,
}

impl Recorder {
    pub fn new(options: &LoadOptions, gateway_urls: &[String], api_token: &str) -> Result<Self> {
        let total_rate = options.sum_rates();
        ensure!(
            total_rate > 0.0,
            "--warm-rate, --cold-rate and --sql-rate are all 0"
        );
        ensure!(
            (1..=255).contains(&gateway_urls.len()),
            "got {} gateway URLs, expected 1 to 255",
            gateway_urls.len()
        );
        let maximum = getrlimit(Resource::Nofile).maximum;
        let current = maximum;
        setrlimit(Resource::Nofile, Rlimit { current, maximum })?;
        let descriptor_limit = usize::try_from(maximum.unwrap_or(u64::MAX))?;
        let connection_limit = descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT);
        let max_open_requests = options.max_open_requests.min(connection_limit);
        if max_open_requests < options.max_open_requests {
            println!("The descriptor limit allows {max_open_requests} open requests.");
        }
        Ok(Self {
            options: LoadOptions {
                max_open_requests,
                ..options.clone()
            },
            keys: Keys {
                run_id: format!("{:08x}", fastrand::u32(..)),
                seed: options.seed,
                cold_fraction: f64::from(options.cold_rate) / total_rate,
                sql_fraction: f64::from(options.sql_rate) / total_rate,
            },
            gateways: Arc::new(Gateways::new(gateway_urls, api_token, max_open_requests)?),
            start: Instant::now(),
            started_at_us: get_unix_time_us(),
            total_stall_us: AtomicU64::new(0),
            last_commit_at_us: gateway_urls.iter().map(|_| Default::default()).collect(),
        })
    }

    /// Unix time, from the monotonic clock.
    pub fn get_time_us(&self) -> u64 {
        self.started_at_us + u64::try_from(self.start.elapsed().as_micros()).unwrap_or(0)
    }

    /// Prints `event` with its second in the timeline.
    pub fn print_event(&self, event: &str) {
        println!("{:8.2} {event}", self.start.elapsed().as_secs_f64());
    }

    /// Whether each function has committed, through each gateway, an attempt sent after `time_us`.
    pub fn has_committed_since(&self, time_us: u64) -> bool {
        self.options.list_functions().into_iter().all(|function| {
            (self.last_commit_at_us.iter())
                .all(|times| times[function as usize].load(Ordering::Relaxed) > time_us)
        })
    }

    /// Sends requests until `stop` is cancelled, and then waits for the open ones.
    pub async fn record_history(
        self: Arc<Self>,
        path: PathBuf,
        stop: CancellationToken,
    ) -> Result<()> {
        let mut writer = HistoryWriter::create_file(&path, self.keys.clone(), self.started_at_us)?;
        // Unbounded, because a slow disk must not delay the load.
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let writer_task = tokio::task::spawn_blocking(move || {
            while let Some(attempt) = receiver.blocking_recv() {
                writer.append_attempt(&attempt)?;
            }
            writer.finish_file()
        });
        let _background_tasks = [
            tokio::spawn(Arc::clone(&self.gateways).probe_health()),
            tokio::spawn(Arc::clone(&self).measure_stalls()),
        ]
        .map(AbortOnDropHandle::new);

        let options = &self.options;
        let rate = options.sum_rates();
        let mut workload = Workload::new(options.seed, rate, options.burst_factor.into());
        let open_requests = Arc::new(Semaphore::new(options.max_open_requests));
        while !stop.is_cancelled() && !sender.is_closed() {
            let request = workload.generate_request();
            if request.send_time > self.start.elapsed() {
                sleep_until(self.start + request.send_time).await;
            }
            let permit = Arc::clone(&open_requests).try_acquire_owned();
            let (recorder, sender) = (Arc::clone(&self), sender.clone());
            tokio::spawn(async move {
                // A closed channel means that the writer failed, which `record` reports.
                let append = |attempt| _ = sender.send(attempt);
                match permit {
                    Ok(_permit) => recorder.run_request(request, append).await,
                    Err(_) => append(recorder.start_attempt(&request, Outcome::Skipped)),
                }
            });
        }
        drop(sender);
        writer_task.await?
    }

    /// Sums the time for which an overloaded machine did not run the recorder.
    async fn measure_stalls(self: Arc<Self>) {
        loop {
            let wake_time = Instant::now() + Duration::from_millis(10);
            sleep_until(wake_time).await;
            let stall = wake_time.elapsed();
            if stall > STALL_THRESHOLD {
                let stall_us = convert_to_us(stall).into();
                self.total_stall_us.fetch_add(stall_us, Ordering::Relaxed);
            }
        }
    }

    /// The checker subtracts stalls from a response time, so an attempt that was given up by the
    /// wall clock could pass as punctual.
    async fn sleep_without_stalls(&self, duration: Duration) {
        let (mut remaining, mut stall_us) = (duration, self.total_stall_us.load(Ordering::Relaxed));
        while !remaining.is_zero() {
            sleep(remaining).await;
            let earlier_stall_us = stall_us;
            stall_us = self.total_stall_us.load(Ordering::Relaxed);
            remaining = Duration::from_micros(stall_us - earlier_stall_us);
        }
    }

    /// Returns an attempt that is final and has `outcome`, unless the caller changes that.
    fn start_attempt(&self, request: &Request, outcome: Outcome) -> Attempt {
        let behavior = self.keys.get_behavior(request.key_index, request.variant);
        let is_delayed = matches!(behavior, Behavior::SometimesCrash | Behavior::SometimesSlow);
        Attempt {
            key_index: request.key_index,
            variant: request.variant,
            outcome,
            sent_at_us: self.get_time_us(),
            delay_us: convert_to_us((self.start + request.send_time).elapsed()),
            is_final: true,
            is_measured: !is_delayed && request.disconnect_delay.is_none(),
            ..Attempt::default()
        }
    }

    async fn run_request(&self, request: Request, append: impl Fn(Attempt)) {
        let mut generator = fastrand::Rng::with_seed(request.retry_seed);
        let mut preferred_index = usize::from(generator.u16(..));
        for retry_index in 0..=u8::MAX {
            let gateway_index = self.gateways.choose_gateway(preferred_index);
            preferred_index = gateway_index + 1;
            let disconnect_delay = request.disconnect_delay.filter(|_| retry_index == 0);
            let timeout = disconnect_delay.unwrap_or(ATTEMPT_TIMEOUT);
            let mut attempt = self.run_attempt(&request, gateway_index, timeout).await;

            let is_refused = attempt.outcome == Outcome::Refused;
            let accepts_refusal = is_refused && request.accepts_refusal;
            attempt.retry_index = retry_index;
            attempt.is_measured &= !accepts_refusal;
            attempt.is_final = attempt.outcome.is_answer()
                || accepts_refusal
                || retry_index == u8::MAX
                || (self.start + request.send_time).elapsed() > self.options.retry_timeout;
            append(attempt);
            if attempt.is_final {
                return;
            }
            if is_refused || retry_index > 0 {
                let max_delay_ms = 64 << retry_index.min(4);
                sleep(Duration::from_millis(generator.u64(..max_delay_ms))).await;
            }
        }
    }

    async fn run_attempt(
        &self,
        request: &Request,
        gateway_index: usize,
        timeout: Duration,
    ) -> Attempt {
        let mut unanswered = self.start_attempt(request, Outcome::Abandoned);
        unanswered.gateway_index = gateway_index.try_into().unwrap_or(u8::MAX);
        let initial_stall_us = self.total_stall_us.load(Ordering::Relaxed);
        let leaves_silent_gateway = self.options.leave_silent_gateway;
        let (mut attempt, response_time) = tokio::select! {
            biased;
            result = self.gateways.invoke_function(&self.keys, unanswered) => result,
            () = self.sleep_without_stalls(timeout) => (unanswered, None),
            () = self.gateways.wait_for_silence(gateway_index), if leaves_silent_gateway => (unanswered, None),
        };
        let duration_us = self.get_time_us() - attempt.sent_at_us;
        attempt.duration_us = duration_us.try_into().unwrap_or(u32::MAX);
        if let Some(time) = response_time {
            attempt.recorder_stall_us = attempt.duration_us.saturating_sub(convert_to_us(time));
        }
        // Without a response, the kernel has no time of receipt.
        if attempt.status == 0 {
            if attempt.duration_us > crate::check::MAX_RESPONSE_TIME_US {
                // A stall that has just ended is counted when its own task runs.
                sleep(STALL_THRESHOLD).await;
            }
            let stall_us = self.total_stall_us.load(Ordering::Relaxed) - initial_stall_us;
            attempt.recorder_stall_us = stall_us.try_into().unwrap_or(u32::MAX);
        }
        if attempt.outcome == Outcome::Acknowledged && !attempt.is_replayed {
            let function_index = self.keys.get_function(attempt.key_index) as usize;
            self.last_commit_at_us[gateway_index][function_index]
                .fetch_max(attempt.sent_at_us, Ordering::Relaxed);
        }
        attempt
    }
}

fn convert_to_us(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}
