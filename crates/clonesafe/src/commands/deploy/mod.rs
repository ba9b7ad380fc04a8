//! `clonesafe deploy`

pub(super) mod events;
pub(super) mod progress;
mod upload;

use std::env;
use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use clonesafe_image::upload_tree;
use clonesafe_package::{
    FunctionName, Manifest, PackageEvent, PackageOptions, VariableName, VariableValue,
    build_package, read_migrations,
};
use clonesafe_protocol::api::{DeployRequest, Ticket};
use reqwest::{Method, StatusCode};

use self::progress::ProgressReporter;
use self::upload::GatewaySink;
use super::migrate::{describe_report, send_migrations};
use super::versions::parse_percent;
use crate::client::{GatewayClient, OutputOptions, read_error_response};
use crate::user_directories::find_cache_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds function.toml
    directory: PathBuf,
    /// Deploy under this name instead of the manifest's
    #[arg(long)]
    name: Option<FunctionName>,
    /// Set an environment variable of the function; repeatable
    #[arg(long = "env", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    /// Terminate a worker after this many requests
    #[arg(long, value_name = "N")]
    max_invocations_per_worker: Option<NonZeroU32>,
    /// Publish the version without giving it traffic
    #[arg(long)]
    no_traffic: bool,
    /// Give the version this share of the traffic, and the rest to the current version
    #[arg(long, value_name = "PERCENT", value_parser = parse_percent, conflicts_with = "no_traffic")]
    canary: Option<f64>,
    #[command(flatten)]
    options: OutputOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let manifest = load_manifest(&arguments)?;
    let migrations = read_migrations(&arguments.directory, &manifest)?;
    let client = arguments.options.cluster.connect_client().await?;
    let ticket = reserve_ticket(&client, &manifest.name).await?;
    let sink = GatewaySink::connect_gateway(client.clone()).await?;
    let reporter = ProgressReporter::new();
    if let Some(notice) = manifest.describe_hedge_default() {
        reporter.report_notice(notice);
    }

    let package = tokio::task::block_in_place(|| {
        let options = PackageOptions {
            cache_directory: find_cache_directory()?,
            search_path: env::var_os("PATH").unwrap_or_default(),
            report_event: &|event| match event {
                PackageEvent::Step(message) => reporter.report_step(&message),
                PackageEvent::Notice(message) => reporter.report_notice(&message),
            },
        };
        anyhow::Ok(build_package(&arguments.directory, &manifest, &options)?)
    })?;

    let upload_reporter = reporter.start_upload();
    let root_id = upload_tree(&sink, package.root, |progress| {
        upload_reporter.report_progress(progress)
    })
    .await?;
    upload_reporter.report_totals();

    // Initialization and the probes need the new schema.
    if let Some(migrations) = migrations {
        let report = send_migrations(&client, &manifest.name, migrations).await?;
        reporter.report_step(&describe_report(&report));
    }

    let request = DeployRequest {
        root_id: root_id.to_string(),
        config: manifest.create_function_config(),
        build: package.build_config,
        traffic_percent: arguments.canary.or(arguments.no_traffic.then_some(0.0)),
        ticket,
    };
    let name = manifest.name.to_string();
    let path = format!("/v1/functions/{name}/deployments");
    let request = client
        .build_long_request(Method::POST, &path)
        .json(&request);
    let rollout = events::follow_rollout(&client, request, name, &reporter).await?;
    let description = format!(
        "Deployed {} as version {}",
        rollout.function, rollout.version
    );
    rollout.print_result(&description, arguments.options.json)
}

/// Marks the command's start, so that it yields to a rollback that starts during its build. A gateway
/// of the first release has no tickets.
async fn reserve_ticket(client: &GatewayClient, name: &FunctionName) -> Result<Option<u64>> {
    let request = client.build_request(Method::POST, &format!("/v1/functions/{name}/tickets"));
    let response = client.fetch_response(request).await?;
    match response.status() {
        StatusCode::OK => Ok(Some(
            response
                .json::<Ticket>()
                .await
                .context("cannot read the ticket")?
                .ticket,
        )),
        StatusCode::NOT_FOUND => Ok(None),
        _ => Err(read_error_response(response).await),
    }
}

fn load_manifest(arguments: &Arguments) -> Result<Manifest> {
    let mut manifest = Manifest::read_file(&arguments.directory)?;
    if let Some(name) = &arguments.name {
        manifest.name = name.clone();
    }
    if arguments.max_invocations_per_worker.is_some() {
        manifest.max_invocations_per_worker = arguments.max_invocations_per_worker;
    }
    // Parsed here because an error from clap would print the value.
    for assignment in &arguments.assignments {
        let (name, value) = assignment
            .split_once('=')
            .context("--env: expected KEY=VALUE")?;
        let name =
            VariableName::try_from(name.to_owned()).map_err(|error| anyhow!("--env: {error}"))?;
        manifest
            .environment
            .insert(name, VariableValue(value.to_owned()));
    }
    Ok(manifest)
}
