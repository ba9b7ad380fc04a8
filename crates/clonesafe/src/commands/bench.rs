//! `clonesafe bench`

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ArgGroup;
use clap::builder::RangedU64ValueParser;
use clonesafe_load::{LoadPlan, Payload, Traffic, Workload, run_load};
use humantime::parse_duration;

use crate::client::ClusterOptions;
use crate::output::{print_json, write_output};

/// Steady traffic runs this long before the first burst, so that its workers are warm.
const WARM_UP_DURATION: Duration = Duration::from_secs(2);
const DEFAULT_DURATION: Duration = Duration::from_secs(10);
const MIN_WINDOW: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(group(ArgGroup::new("traffic").required(true).multiple(true)))]
pub struct Arguments {
    /// The function to call
    name: String,
    /// Send this many requests a second
    #[arg(long, group = "traffic", value_parser = parse_count())]
    rate: Option<usize>,
    /// Send bursts of this many requests
    #[arg(long, value_name = "SIZE", group = "traffic", value_parser = parse_count())]
    burst: Option<usize>,
    /// Send this many requests, each after the previous response (closed loop)
    #[arg(long, value_name = "COUNT", group = "traffic", value_parser = parse_count())]
    sequential: Option<usize>,
    /// The length of --rate and --background-rate [default: until after the last burst, or 10s]
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,
    /// The number of bursts
    #[arg(long, default_value_t = 1, requires = "burst", value_parser = clap::value_parser!(u32).range(1..))]
    burst_count: u32,
    /// The time within which a burst is sent
    #[arg(long, default_value = "1s", requires = "burst", value_parser = parse_duration)]
    burst_spread: Duration,
    /// The time from the start of one burst to the start of the next
    #[arg(long, default_value = "5s", requires = "burst", value_parser = parse_duration)]
    burst_interval: Duration,
    /// The number of clients that share --sequential
    #[arg(long, default_value_t = 1, requires = "sequential", value_parser = parse_count())]
    concurrency: usize,
    /// The wait before each request of --sequential
    #[arg(long, default_value = "0s", requires = "sequential", value_parser = parse_duration)]
    pause: Duration,
    /// Also call this function at --background-rate
    #[arg(long, value_name = "NAME", requires = "background_rate")]
    background: Option<String>,
    /// Requests a second for --background
    #[arg(long, value_name = "RATE", requires = "background", value_parser = parse_count())]
    background_rate: Option<usize>,
    /// Send this payload [default: new payments for the tokenize examples, with their receipts checked]
    #[arg(long, value_name = "JSON")]
    payload: Option<String>,
    /// With --payload: a JSON pointer to a response field that must not repeat; repeatable
    #[arg(long = "unique-field", value_name = "POINTER", requires = "payload")]
    unique_fields: Vec<String>,
    /// The connections to open beforehand [default: enough for a whole burst]
    #[arg(long, value_name = "COUNT", value_parser = parse_count())]
    connections: Option<usize>,
    /// Open a new connection for each request of a burst
    #[arg(long, requires = "burst")]
    new_connections: bool,
    /// For each 100 new requests, also send this many with the ID and payload of an earlier one
    #[arg(long, value_name = "PERCENT", default_value_t = 0, conflicts_with = "accept_refusals", value_parser = clap::value_parser!(u8).range(..=100))]
    duplicates: u8,
    /// Stop retrying a request this long after its scheduled send time
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    timeout: Duration,
    /// Take status 429 as a final and right answer, and do not retry
    #[arg(long)]
    accept_refusals: bool,
    /// Resend a request once its gateway has answered nothing for this long, while another has
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    silence_timeout: Option<Duration>,
    /// With --json: also report each period of this length; at least 100ms
    #[arg(long, value_name = "DURATION", requires = "json", value_parser = parse_window)]
    window: Option<Duration>,
    /// The seed of payloads and send times [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let workloads = arguments.build_workloads()?;
    let client = arguments.cluster.connect_client().await?;
    let mut plan = LoadPlan::new(client.gateway_urls, client.api_token, workloads);
    plan.tls_config = Some(client.tls_config);
    plan.request_timeout = arguments.timeout;
    plan.accepts_refusals = arguments.accept_refusals;
    plan.silence_timeout = arguments.silence_timeout;
    plan.window = arguments.window;
    plan.seed = arguments.seed.unwrap_or(plan.seed);
    plan.duplicate_percent = arguments.duplicates;
    if arguments.new_connections {
        plan.open_connections_in_bursts();
    }
    plan.connection_count = arguments.connections.unwrap_or(plan.connection_count);
    let report = run_load(plan).await?;
    if arguments.json {
        print_json(&report)?;
    } else {
        write_output(report.to_string().as_bytes());
    }
    ensure!(
        report.is_success(),
        "some requests got a wrong answer or none"
    );
    Ok(())
}

impl Arguments {
    fn build_workloads(&self) -> Result<Vec<Workload>> {
        ensure!(
            self.burst_count == 1 || self.burst_interval >= self.burst_spread,
            "--burst-interval must be at least --burst-spread"
        );
        let delay =
            (self.rate.or(self.background_rate)).map_or(Duration::ZERO, |_| WARM_UP_DURATION);
        let duration = self.duration.unwrap_or(match self.burst {
            Some(_) => delay + self.burst_interval * (self.burst_count - 1) + 2 * self.burst_spread,
            None => DEFAULT_DURATION,
        });
        let create_steady = |rate| Traffic::Steady { rate, duration };
        let bursts = self.burst.map(|size| Traffic::Bursts {
            size,
            spread: self.burst_spread,
            burst_count: self.burst_count,
            delay,
            interval: self.burst_interval,
        });
        let closed_loop = self.sequential.map(|request_count| Traffic::ClosedLoop {
            request_count,
            concurrency: self.concurrency,
            pause: self.pause,
        });
        let payload = self
            .payload
            .clone()
            .map_or(Payload::Payments, |body| Payload::Fixed {
                body: body.into(),
                unique_fields: self.unique_fields.clone(),
            });
        let foreground = [bursts, self.rate.map(create_steady), closed_loop];
        let foreground = (foreground.into_iter().flatten()).map(|traffic| (&self.name, traffic));
        let background = self
            .background
            .as_ref()
            .zip(self.background_rate.map(create_steady));
        let workloads = foreground
            .chain(background)
            .map(|(name, traffic)| Workload {
                function_name: name.clone(),
                payload: payload.clone(),
                traffic,
            });
        Ok(workloads.collect())
    }
}

fn parse_window(text: &str) -> Result<Duration> {
    let window = parse_duration(text)?;
    ensure!(window >= MIN_WINDOW, "expected at least {MIN_WINDOW:?}");
    Ok(window)
}

fn parse_count() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=100_000_000)
}
