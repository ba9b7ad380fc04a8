//! The command line of the history checker.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use clonesafe_history::check::{Operations, Outages, check_history};
use clonesafe_history::history::History;
use clonesafe_history::inject::{RunOptions, run_with_faults};
use clonesafe_history::record::{LoadOptions, Recorder};
use clonesafe_history::timeline::Timeline;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Records what clients see while nodes fail, and checks it against the promises.
#[derive(Parser)]
enum Command {
    /// Sends load to the functions `history`, `history-cold` and `history-sql`, and prints the timeline.
    Record(RecordArguments),
    /// Prints latency percentiles, retries and the longest gaps between commits.
    Timeline {
        history_file: PathBuf,
        #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
        window: Duration,
    },
    /// Checks a history against the ledger, and exits with 1 on a violation.
    Check(CheckArguments),
    /// Starts a cluster in namespaces of its own, injects faults under load, and checks the history.
    Run(RunOptions),
}

#[derive(clap::Args)]
struct RecordArguments {
    history_file: PathBuf,
    /// Repeatable, or separated by commas.
    #[arg(long = "gateway-url", required = true, value_delimiter = ',')]
    gateway_urls: Vec<String>,
    #[arg(long)]
    api_token_file: PathBuf,
    /// SIGINT or SIGTERM ends the load earlier, with a complete history.
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The length of a row of the timeline.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    window: Duration,
    #[command(flatten)]
    load: LoadOptions,
}

#[derive(clap::Args)]
struct CheckArguments {
    history_file: PathBuf,
    /// With one line for each cell.
    #[arg(long)]
    database_url_file: PathBuf,
    /// START..END in Unix seconds: no host could reach a lease node throughout. Repeatable.
    #[arg(long = "lease-outage", value_parser = parse_interval)]
    lease_outages: Vec<Range<u64>>,
    /// INDEX:START..END: that gateway was stopped or cut off, so 8 s does not apply to attempts
    /// that were not yet late at START. Repeatable.
    #[arg(long = "gateway-outage", value_parser = parse_gateway_outage)]
    gateway_outages: Vec<(u8, Range<u64>)>,
}

fn parse_interval(text: &str) -> Result<Range<u64>> {
    let parse_time_us = |seconds: &str| -> Result<u64> {
        Ok(Duration::try_from_secs_f64(seconds.parse()?)?
            .as_micros()
            .try_into()?)
    };
    let (start, end) = text.split_once("..").context("expected START..END")?;
    Ok(parse_time_us(start)?..parse_time_us(end)?)
}

fn parse_gateway_outage(text: &str) -> Result<(u8, Range<u64>)> {
    let (index, interval) = text.split_once(':').context("expected INDEX:START..END")?;
    Ok((index.parse()?, parse_interval(interval)?))
}

fn read_secret(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("reading {}", path.display()));
    Ok(text?.trim().to_owned())
}

fn print_timeline(history_file: &Path, window: Duration) -> Result<()> {
    println!(
        "{}",
        Timeline::compute_windows(&History::open_file(history_file)?, window)?
    );
    Ok(())
}

async fn record_history(arguments: RecordArguments) -> Result<()> {
    let api_token = read_secret(&arguments.api_token_file)?;
    let recorder = Recorder::new(&arguments.load, &arguments.gateway_urls, &api_token)?;
    let stop = CancellationToken::new();
    let stop_guard = stop.clone().drop_guard();
    let mut terminations = signal(SignalKind::terminate())?;
    tokio::spawn(async move {
        tokio::select! {
            () = tokio::time::sleep(arguments.duration) => {}
            _ = tokio::signal::ctrl_c() => {}
            _ = terminations.recv() => {}
        }
        drop(stop_guard);
    });
    Arc::new(recorder)
        .record_history(arguments.history_file.clone(), stop)
        .await?;
    print_timeline(&arguments.history_file, arguments.window)
}

async fn check_history_file(arguments: CheckArguments) -> Result<()> {
    let outages = Outages {
        lease_outages: arguments.lease_outages,
        gateway_outages: arguments.gateway_outages,
    };
    let history = History::open_file(&arguments.history_file)?;
    let urls = Vec::from_iter(
        read_secret(&arguments.database_url_file)?
            .lines()
            .map(str::to_owned),
    );
    let verdict = check_history(&history, &urls, &outages, &Operations::default()).await?;
    println!("{verdict}");
    ensure!(
        verdict.list_violated_rules().is_empty(),
        "a promise was broken"
    );
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Record(arguments) => record_history(arguments).await,
        Command::Timeline {
            history_file,
            window,
        } => print_timeline(&history_file, window),
        Command::Check(arguments) => check_history_file(arguments).await,
        Command::Run(options) => run_with_faults(options).await,
    }
}
