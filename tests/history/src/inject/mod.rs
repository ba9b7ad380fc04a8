//! The fault injector: a whole run on one machine, from a new cluster to the verdict.

mod cluster;
mod injector;
mod machine;
mod namespaces;
mod operator;
mod plan;
mod process;
mod zones;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::process::Command;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub(crate) use self::cluster::{Cluster, wait_until};
use self::injector::{Injector, verify_database_clock};
use self::operator::Operator;
use self::plan::{FaultKind, Round, add_commands, add_zone_faults, generate_plan, plan_upgrade};
use self::process::run_command;
use crate::check::{check_history, connect_to_database};
use crate::history::History;
use crate::messages::{self, MessageLoad};
use crate::record::{LoadOptions, Recorder};
use crate::timeline::Timeline;
use crate::workload::Function;

/// Of load without a fault, before the first round and after the last.
const STEADY_DURATION: Duration = Duration::from_secs(2);
const STANDBY_COUNT: usize = 2;

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct RunOptions {
    /// Receives the history, its timeline and the nodes' logs.
    output_directory: PathBuf,
    /// The number of faults to draw from the seed.
    #[arg(long, default_value_t = 0)]
    fault_count: usize,
    /// The number of key rotations, drains, deploys, canaries, rollbacks and revocations to draw.
    #[arg(long, default_value_t = 0)]
    command_count: usize,
    /// The number of zone failures to draw. With any, also in --round, the nodes get three zones.
    #[arg(long, default_value_t = 0)]
    zone_fault_count: usize,
    /// The round-trip time between zones. It needs access to /dev/net/tun.
    #[arg(long, value_parser = humantime::parse_duration)]
    zone_round_trip: Option<Duration>,
    /// A round as a run prints it, such as `pause:primary:30s,kill:host-1:2s`. Repeatable.
    #[arg(long = "round")]
    rounds: Vec<Round>,
    /// Starts each round as soon as every function commits, while a database member still recovers.
    #[arg(long)]
    overlap_recoveries: bool,
    /// Adds a second cell: `primary-1`, `database-3` to `database-5`, `lease-2`, `ledger-2`, `host-3` and `host-4`.
    #[arg(long, conflicts_with = "message_rate")]
    two_cells: bool,
    /// Further options of `clonesafe host`.
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    host_options: String,
    /// The nodes' CLONESAFE_FAULTS, for a binary with the feature `fault-injection`.
    #[arg(long, default_value = "")]
    defects: String,
    /// Of each worker of `history-sql`. A low one gives many slot successions, and a high one leaves
    /// workers alive until a lease outage has expired their lease.
    #[arg(long, default_value_t = 10)]
    sql_invocation_limit: u32,
    /// Events and requests that stage messages a second. With any, a client also follows their feed.
    #[arg(long, default_value_t = 0)]
    message_rate: u32,
    /// SQL that seeds a defect in the database. It runs after the functions are deployed.
    #[arg(long, default_value = "")]
    database_script: String,
    /// The binary under test [default: `clonesafe` beside this one]
    #[arg(long)]
    program: Option<PathBuf>,
    /// First restarts every node onto this binary, one at a time, and rotates every key.
    #[arg(long)]
    next_program: Option<PathBuf>,
    /// The source tree whose functions and SDK are deployed. It should be that of --program.
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))]
    source_directory: PathBuf,
    /// Replaces --source-directory for `history-sql`.
    #[arg(long)]
    sql_source_directory: Option<PathBuf>,
    #[command(flatten)]
    load: LoadOptions,
}

impl RunOptions {
    fn find_function_directory(&self, function: Function) -> PathBuf {
        let directory = match (function, &self.sql_source_directory) {
            (Function::Sql, Some(directory)) => directory,
            _ => &self.source_directory,
        };
        directory.join(function.get_directory())
    }
}

/// Fails on a violation, on an outage that outlasts its faults, and on a panic of a node.
pub async fn run_with_faults(mut options: RunOptions) -> Result<()> {
    for directory in
        (options.sql_source_directory.iter_mut()).chain([&mut options.source_directory])
    {
        *directory = std::path::absolute(&directory)?;
    }
    if !namespaces::is_in_private_namespaces()? {
        // The build may need the network, which the namespaces lack.
        for function in options.load.list_functions() {
            let mut build = Command::new("cargo");
            build.args(["build", "--release", "--locked", "--target-dir", "target"]);
            let directory = options.find_function_directory(function);
            ensure!(directory.is_dir(), "{} is missing", directory.display());
            run_command(build.current_dir(directory)).await?;
        }
        return namespaces::execute_in_private_namespaces();
    }
    let default_program = std::env::current_exe()?.with_file_name("clonesafe");
    let program = options.program.clone().unwrap_or(default_program);
    let program = resolve_program(&program)?;
    let next_program = resolve_program(options.next_program.as_ref().unwrap_or(&program))?;
    if options.next_program.is_some() {
        options.rounds.splice(..0, plan_upgrade());
    }
    let (seed, functions) = (options.load.seed, options.load.list_functions());
    ensure!(!functions.is_empty(), "every rate is 0");
    let mut plan = generate_plan(seed, options.fault_count);
    add_zone_faults(&mut plan, seed, options.zone_fault_count);
    add_commands(&mut plan, seed, options.command_count, &functions);
    options.rounds.extend(plan);
    std::fs::create_dir_all(&options.output_directory)?;

    let mut faults = options.rounds.iter().flat_map(|round| &round.0);
    let cluster = Cluster::start_machines(
        &program,
        &options.defects,
        &options.host_options,
        faults.any(|fault| fault.kind.affects_zone()),
        1 + usize::from(options.two_cells),
        &options.output_directory,
    )
    .await?;
    if let Some(round_trip_time) = options.zone_round_trip {
        zones::delay_zone_links(&cluster.machines, round_trip_time).await?;
    }
    tokio::select! {
        result = test_cluster(&cluster, &options, &next_program) => result?,
        Err(error) = supervise_nodes(&cluster) => return Err(error),
    }
    check_logs(&cluster, &options.output_directory)
}

fn resolve_program(path: &Path) -> Result<PathBuf> {
    (path.canonicalize())
        .with_context(|| format!("{} is missing; build the workspace", path.display()))
}

async fn print_schema_version(cluster: &Cluster) -> Result<()> {
    let client = connect_to_database(&cluster.database_urls[0]).await?;
    let query = "SELECT max(version) FROM clonesafe.migrations";
    let version: i32 = client.query_one(query, &[]).await?.try_get(0)?;
    println!("The schema has version {version}.");
    Ok(())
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

async fn test_cluster(cluster: &Cluster, options: &RunOptions, next_program: &Path) -> Result<()> {
    let primary_index = wait_until(async || cluster.check_health(STANDBY_COUNT).await).await?;
    verify_database_clock(cluster, primary_index).await?;
    let operator = Operator::deploy_functions(cluster, options).await?;
    if options.message_rate > 0 {
        messages::deploy_function(cluster, &options.source_directory).await?;
    }
    (connect_to_database(&cluster.database_urls[0]).await?)
        .batch_execute(&options.database_script)
        .await
        .context("running --database-script")?;
    print_schema_version(cluster).await?;

    let recorder = Arc::new(Recorder::new(
        &options.load,
        &cluster.gateway_urls,
        &cluster.api_token,
    )?);
    let history_file = options.output_directory.join("attempts.history");
    let stop = CancellationToken::new();
    let recording =
        tokio::spawn(Arc::clone(&recorder).record_history(history_file.clone(), stop.clone()));
    let message_load = MessageLoad::new(&cluster.gateway_urls, &cluster.api_token)?;
    let message_recording = (options.message_rate > 0).then(|| {
        tokio::spawn(Arc::clone(&message_load).record_history(
            options.load.seed,
            options.message_rate,
            stop.clone(),
        ))
    });
    let injector = Injector {
        cluster,
        recorder: &recorder,
        operator,
        next_program,
        outages: Default::default(),
    };
    let injection_result = inject_rounds(&injector, options).await;
    stop.cancel();
    recording.await??;

    // A violation is reported even if the cluster did not recover, since it may be the cause.
    if let Err(error) = &injection_result {
        println!("FAILURE: {error:#}");
    }
    let history = History::open_file(&history_file)?;
    let timeline = Timeline::compute_windows(&history, Duration::from_secs(1))?;
    std::fs::write(
        options.output_directory.join("timeline.txt"),
        format!("{timeline}\n"),
    )?;
    let outages = injector.outages.into_inner();
    let operations = injector.operator.operations.into_inner();
    let mut verdict =
        check_history(&history, &cluster.database_urls, &outages, &operations).await?;
    if let Some(recording) = message_recording.filter(|_| injection_result.is_ok()) {
        messages::check_messages(cluster, &message_load, recording.await??, &mut verdict).await?;
    }
    print_schema_version(cluster).await?;
    println!("{verdict}");
    ensure!(
        verdict.list_violated_rules().is_empty(),
        "a promise was broken"
    );
    injection_result?;
    cluster.run_audit().await?;
    let steps = options.rounds.iter().flat_map(|round| &round.0);
    let (operations, faults): (Vec<_>, Vec<_>) =
        steps.partition(|step| step.kind >= FaultKind::Upgrade);
    println!(
        "Passed with {} faults, {} operations and {} requests.",
        faults.len(),
        operations.len(),
        verdict.request_count
    );
    Ok(())
}

async fn inject_rounds(injector: &Injector<'_>, options: &RunOptions) -> Result<()> {
    sleep(STEADY_DURATION).await;
    let mut primary_index = wait_for_recovery(injector, STANDBY_COUNT).await?;
    let mut was_faultless = false;
    for (round_index, round) in options.rounds.iter().enumerate() {
        injector.recorder.print_event(&format!("round {round}"));
        let started_at_us = injector.recorder.get_time_us();
        let is_faultless = round.is_faultless(options.program.is_none());
        let inject_fault = |fault| injector.inject_fault(fault, primary_index, is_faultless);
        try_join_all(round.0.iter().map(inject_fault)).await?;
        let is_overlapped = options.overlap_recoveries && round_index + 1 < options.rounds.len();
        let min_standby_count = if is_overlapped { 0 } else { STANDBY_COUNT };
        primary_index = (wait_for_recovery(injector, min_standby_count).await)
            .with_context(|| format!("recovering from {round}"))?;
        if is_faultless {
            let mut operations = injector.operator.operations.lock();
            let intervals = &mut operations.faultless_intervals_us;
            // A request that spans two such rounds must not fail either.
            let previous = intervals.pop_if(|_| was_faultless);
            let start_us = previous.map_or(started_at_us, |interval| interval.start);
            intervals.push(start_us..injector.recorder.get_time_us());
        }
        was_faultless = is_faultless;
    }
    sleep(STEADY_DURATION).await;
    Ok(())
}

/// Waits until [`Cluster::check_health`] succeeds, and every function commits through every gateway.
/// Returns the index of the primary.
async fn wait_for_recovery(injector: &Injector<'_>, min_standby_count: usize) -> Result<usize> {
    let Injector {
        cluster, recorder, ..
    } = injector;
    let started_at_us = recorder.get_time_us();
    let primary_index = wait_until(async || {
        let primary_index = cluster.check_health(min_standby_count).await?;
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

fn check_logs(cluster: &Cluster, log_directory: &Path) -> Result<()> {
    for name in cluster.machines.iter().map(|machine| &machine.name) {
        let path = log_directory.join(format!("{name}.log"));
        let log = String::from_utf8_lossy(&std::fs::read(&path)?).into_owned();
        // The functions of an earlier release declare their generated fields as unique.
        for text in ["panicked at", "a commit repeated a unique value"] {
            ensure!(!log.contains(text), "{} contains {text:?}", path.display());
        }
    }
    Ok(())
}
