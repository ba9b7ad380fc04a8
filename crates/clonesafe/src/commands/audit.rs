//! `clonesafe audit`

use anyhow::{Context, Result, ensure};
use clonesafe_protocol::api::AuditReport;
use reqwest::Method;

use crate::client::ClusterOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.cluster.connect().await?;
    let request = client.build_request(Method::POST, "/v1/audit");
    let response = client.send_request(request).await?;
    let report: AuditReport = response.json().await.context("cannot read the report")?;
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!(
            "Audited {} requests and {} ledger entries from {} workers: {} violations",
            report.request_count, report.entry_count, report.worker_count, report.violation_count
        );
        for violation in &report.violations {
            println!("  {violation}");
        }
    }
    ensure!(
        report.violation_count == 0,
        "the audit found {} violations",
        report.violation_count
    );
    Ok(())
}
