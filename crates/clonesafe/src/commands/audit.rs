//! `clonesafe audit`

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use clonesafe_protocol::api::AuditReport;
use reqwest::Method;

use super::deploy::progress::ProgressReporter;
use crate::client::OutputOptions;
use crate::output::{print_json, print_line};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

async fn report_progress() -> Infallible {
    let reporter = ProgressReporter::new();
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        reporter.report_step("The audit is running; it reads every stored response");
    }
}

pub async fn run_command(arguments: OutputOptions) -> Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let request = client.build_long_request(Method::POST, "/v1/audit");
    let report: AuditReport = tokio::select! {
        report = client.fetch_document(request) => report?,
        never = report_progress() => match never {},
    };
    if arguments.json {
        print_json(&report)?;
    } else {
        print_line!(
            "Audited {} requests and {} ledger entries from {} workers: {} violations",
            report.request_count,
            report.entry_count,
            report.worker_count,
            report.violation_count
        );
        for violation in &report.violations {
            print_line!("  {violation}");
        }
    }
    ensure!(
        report.violation_count == 0,
        "the audit found {} violations",
        report.violation_count
    );
    Ok(())
}
