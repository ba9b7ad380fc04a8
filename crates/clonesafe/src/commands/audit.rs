//! `clonesafe audit`

use anyhow::{Result, ensure};
use clonesafe_protocol::api::AuditReport;
use reqwest::Method;

use crate::client::OutputOptions;
use crate::output::{print_json, print_line};

pub async fn run_command(arguments: OutputOptions) -> Result<()> {
    let client = arguments.cluster.connect_client().await?;
    let request = client.build_long_request(Method::POST, "/v1/audit");
    let report: AuditReport = client.fetch_document(request).await?;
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
