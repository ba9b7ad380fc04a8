//! The fault injector: a whole run on one machine, from a new cluster to the verdict.

mod cluster;
mod injector;
mod machine;
mod namespaces;
mod plan;
mod process;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::process::Command;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::cluster::{Cluster, MACHINE_NAMES, wait_until};
use self::injector::{Injector, verify_database_clock};
use self::plan::{Round, generate_plan};
use self::process::run_command;
use crate::check::check_history;
use crate::history::History;
use crate::record::{LoadOptions, Recorder};
use crate::timeline::Timeline;

const FUNCTION_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../functions/history");
/// Of load without a fault, before the first round and after the last.
const STEADY_DURATION: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct RunOptions {
    /// Receives the history, its timeline and the nodes' logs.
    output_directory: PathBuf,
    /// The number of faults to draw from the seed.
    #[arg(long, default_value_t = 0)]
    fault_count: usize,
    /// A round as a run prints it, such as `pause:primary:30s,kill:host-1:2s`. Repeatable.
    #[arg(long = "round")]
    rounds: Vec<Round>,
    /// The nodes' CLONESAFE_FAULTS, for a binary with the feature `fault-injection`.
    #[arg(long, default_value = "")]
    defects: String,
    /// The binary under test [default: `clonesafe` beside this one]
    #[arg(long)]
    program: Option<PathBuf>,
    #[command(flatten)]
    load: LoadOptions,
}

/// Fails on a violation, on an outage that outlasts its faults, and on a panic of a node.
pub async fn run_with_faults(mut options: RunOptions) -> Result<()> {
    if !namespaces::is_in_private_namespaces()? {
        // The build may need the network, which the namespaces lack.
        let mut build = Command::new("cargo");
        build.args(["build", "--release", "--locked", "--target-dir", "target"]);
        run_command(build.current_dir(FUNCTION_DIRECTORY)).await?;
        return namespaces::execute_in_private_namespaces();
    }
    let default_program = std::env::current_exe()?.with_file_name("clonesafe");
    let program = options.program.take().unwrap_or(default_program);
    let program = (program.canonicalize())
        .with_context(|| format!("{} is missing; build the workspace", program.display()))?;
    options
        .rounds
        .extend(generate_plan(options.load.seed, options.fault_count));
    std::fs::create_dir_all(&options.output_directory)?;

    let cluster = Cluster::start(&program, &options.defects, &options.output_directory).await?;
    tokio::select! {
        result = test_cluster(&cluster, &options) => result?,
        Err(error) = supervise_nodes(&cluster) => return Err(error),
    }
    check_logs(&options.output_directory)
}

async fn supervise_nodes(cluster: &Cluster) -> Result<Infallible> {
    loop {
        sleep(Duration::from_millis(250)).await;
        for machine in &cluster.machines {
            if let Some(status) = machine.restart_if_exited()? {
                println!(
                    "{} ended by itself ({status}), and was restarted",
                    machine.name
                );
            }
        }
    }
}

async fn test_cluster(cluster: &Cluster, options: &RunOptions) -> Result<()> {
    let primary_index = wait_until(async || cluster.check_health().await).await?;
    verify_database_clock(cluster, primary_index).await?;
    cluster
        .deploy_functions(Path::new(FUNCTION_DIRECTORY))
        .await?;

    let recorder = Arc::new(Recorder::new(
        &options.load,
        &cluster.gateway_urls,
        &cluster.api_token,
    )?);
    let history_file = options.output_directory.join("attempts.history");
    let stop = CancellationToken::new();
    let recording = tokio::spawn(Arc::clone(&recorder).record(history_file.clone(), stop.clone()));
    let injector = Injector {
        cluster,
        recorder: &recorder,
        outages: Default::default(),
    };
    let injection_result = inject_rounds(&injector, &options.rounds).await;
    stop.cancel();
    recording.await??;

    // A violation is reported even if the cluster did not recover, since it may be the cause.
    if let Err(error) = &injection_result {
        println!("FAILURE: {error:#}");
    }
    let history = History::open(&history_file)?;
    let timeline = Timeline::compute(&history, Duration::from_secs(1))?;
    std::fs::write(
        options.output_directory.join("timeline.txt"),
        format!("{timeline}\n"),
    )?;
    let outages = injector.outages.into_inner();
    let verdict = check_history(&history, &cluster.database_url, &outages).await?;
    println!("{verdict}");
    ensure!(
        verdict.list_violated_rules().is_empty(),
        "a promise was broken"
    );
    injection_result?;
    cluster.run_audit().await?;
    let fault_count: usize = options.rounds.iter().map(|round| round.0.len()).sum();
    println!(
        "Passed with {fault_count} faults and {} requests.",
        verdict.request_count
    );
    Ok(())
}

async fn inject_rounds(injector: &Injector<'_>, rounds: &[Round]) -> Result<()> {
    sleep(STEADY_DURATION).await;
    let mut primary_index = wait_for_recovery(injector).await?;
    for round in rounds {
        injector.recorder.print_event(&format!("round {round}"));
        let inject_fault = |fault| injector.inject_fault(fault, primary_index);
        try_join_all(round.0.iter().map(inject_fault)).await?;
        primary_index = (wait_for_recovery(injector).await)
            .with_context(|| format!("recovering from {round}"))?;
    }
    sleep(STEADY_DURATION).await;
    Ok(())
}

/// Waits until every node is back, and both functions commit through every gateway. Returns the
/// index of the primary.
async fn wait_for_recovery(injector: &Injector<'_>) -> Result<usize> {
    let Injector {
        cluster, recorder, ..
    } = injector;
    let started_at_us = recorder.get_time_us();
    let primary_index = wait_until(async || {
        let primary_index = cluster.check_health().await?;
        ensure!(
            recorder.has_committed_since(started_at_us),
            "a function does not commit"
        );
        Ok(primary_index)
    })
    .await?;
    let duration_ms = (recorder.get_time_us() - started_at_us) / 1000;
    recorder.print_event(&format!(
        "healthy after {duration_ms} ms, primary {primary_index}"
    ));
    Ok(primary_index)
}

fn check_logs(log_directory: &Path) -> Result<()> {
    for name in MACHINE_NAMES {
        let path = log_directory.join(format!("{name}.log"));
        let has_panic = String::from_utf8_lossy(&std::fs::read(&path)?).contains("panicked at");
        ensure!(!has_panic, "{} records a panic", path.display());
    }
    Ok(())
}
