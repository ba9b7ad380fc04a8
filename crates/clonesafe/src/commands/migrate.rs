//! `clonesafe migrate`

use std::path::PathBuf;

use anyhow::{Context, Result};
use clonesafe_package::{FunctionName, Manifest, read_migrations};
use clonesafe_protocol::api::{Migration, MigrationReport, MigrationRequest};
use reqwest::Method;

use crate::client::{GatewayClient, OutputOptions};
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds function.toml
    directory: PathBuf,
    /// Migrate the function of this name instead of the manifest's
    #[arg(long)]
    name: Option<FunctionName>,
    #[command(flatten)]
    options: OutputOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let manifest = Manifest::read_file(&arguments.directory)?;
    let migrations = read_migrations(&arguments.directory, &manifest)?
        .context("function.toml has no [sql] table; add one with migrations = \"DIRECTORY\"")?;
    let client = arguments.options.cluster.connect_client().await?;
    let name = arguments.name.unwrap_or(manifest.name);
    let report = send_migrations(&client, &name, migrations).await?;
    match arguments.options.json {
        true => print_json(&report)?,
        false => print_line!("{}", describe_report(&report)),
    }
    Ok(())
}

pub(super) async fn send_migrations(
    client: &GatewayClient,
    name: &FunctionName,
    migrations: Vec<Migration>,
) -> Result<MigrationReport> {
    let request =
        client.build_long_request(Method::POST, &format!("/v1/functions/{name}/migrations"));
    let request = request.json(&MigrationRequest { migrations });
    client.fetch_document(request).await
}

pub(super) fn describe_report(report: &MigrationReport) -> String {
    match report.applied_names.join(", ").as_str() {
        "" => format!("The schema {} is up to date", report.schema_name),
        names => format!("Applied {names} to the schema {}", report.schema_name),
    }
}
