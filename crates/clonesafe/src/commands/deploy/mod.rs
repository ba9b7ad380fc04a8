//! `clonesafe deploy`

mod progress;
mod upload;

use std::env;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use clonesafe_image::upload_tree;
use clonesafe_package::{
    FunctionName, Manifest, PackageEvent, PackageOptions, VariableName, VariableValue,
    build_package,
};
use clonesafe_protocol::api::{DeployEvent, DeployRequest};
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::io::StreamReader;

use self::progress::ProgressReporter;
use self::upload::GatewaySink;
use crate::client::{ClusterOptions, GatewayClient};

/// The gateway sends an empty line every few seconds, so this much silence means that it stalled.
const EVENT_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_EVENT_BYTES: usize = 4 * 1024 * 1024;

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
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let manifest = load_manifest(&arguments)?;
    let client = arguments.cluster.connect().await?;
    let sink = GatewaySink::connect(client.clone()).await?;
    let reporter = ProgressReporter::new();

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
        upload_reporter.report(progress)
    })
    .await?;
    upload_reporter.finish();

    let request = DeployRequest {
        root_id: root_id.to_string(),
        config: manifest.create_function_config(),
        build: package.build_config,
    };
    publish_function(&client, &manifest.name, &request, &reporter).await
}

fn load_manifest(arguments: &Arguments) -> Result<Manifest> {
    let mut manifest = Manifest::load(&arguments.directory)?;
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

fn find_cache_directory() -> Result<PathBuf> {
    let directory = env::var_os("XDG_CACHE_HOME")
        .map(PathBuf::from)
        .filter(|path| path.is_absolute());
    let directory = directory.or_else(|| Some(env::home_dir()?.join(".cache")));
    Ok(directory
        .context("cannot find a cache directory; set XDG_CACHE_HOME")?
        .join("clonesafe"))
}

/// Has the cluster build, check and publish the image, and shows its events.
async fn publish_function(
    client: &GatewayClient,
    name: &FunctionName,
    request: &DeployRequest,
    reporter: &ProgressReporter,
) -> Result<()> {
    const UNKNOWN_OUTCOME: &str = "the gateway stopped responding during the deployment, so the \
        function has either its previous version or the new one; deploy again";
    let request = client
        .build_request(Method::POST, &format!("/v1/functions/{name}/deployments"))
        .json(request);
    let response = timeout(EVENT_TIMEOUT, client.send_request(request))
        .await
        .context(UNKNOWN_OUTCOME)??;
    let body = StreamReader::new(response.bytes_stream().map_err(std::io::Error::other));
    let mut lines = FramedRead::new(body, LinesCodec::new_with_max_length(MAX_EVENT_BYTES));
    while let Ok(Some(Ok(line))) = timeout(EVENT_TIMEOUT, lines.next()).await {
        if line.is_empty() {
            continue;
        }
        match serde_json::from_str(&line).context("cannot parse a deployment event")? {
            DeployEvent::Progress { message } => reporter.report_step(&message),
            DeployEvent::Notice { message } => reporter.report_notice(&message),
            DeployEvent::Failed { message } => bail!(message),
            DeployEvent::Published {
                version_id,
                image_id,
                host_count,
            } => {
                let noun = if host_count == 1 { "host" } else { "hosts" };
                println!(
                    "Deployed {name} as version {version_id}, ready on {host_count} {noun} (image {image_id})"
                );
                return Ok(());
            }
        }
    }
    bail!(UNKNOWN_OUTCOME)
}
