//! `clonesafe audit`

use std::convert::Infallible;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::time::convert_to_unix_ms;
use reqwest::Method;

use super::deploy::progress::ProgressReporter;
use crate::client::OutputOptions;
use crate::output::{print_json, print_line};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    range: TimeRange,
    #[command(flatten)]
    options: OutputOptions,
}

#[derive(clap::Args)]
pub struct TimeRange {
    /// Skip earlier commits: an age such as 2h, or a UTC time such as 2027-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_unix_time_ms)]
    since: Option<u64>,
    /// Skip the commits from this age or time on
    #[arg(long, value_name = "TIME", value_parser = parse_unix_time_ms)]
    until: Option<u64>,
}

impl TimeRange {
    pub(super) fn check_bounds(self) -> Result<[Option<u64>; 2]> {
        let Self { since, until } = self;
        ensure!(
            until.is_none() || since < until,
            "--since must precede --until"
        );
        Ok([since, until])
    }
}

pub(super) fn parse_unix_time_ms(text: &str) -> Result<u64> {
    let time = match humantime::parse_duration(text) {
        Ok(age) => SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH),
        Err(_) => humantime::parse_rfc3339(&text.trim().to_uppercase())
            .context("expected an age such as 2h, or a UTC time such as 2027-01-31T12:00:00Z")?,
    };
    Ok(convert_to_unix_ms(time.max(UNIX_EPOCH)))
}

async fn report_progress() -> Infallible {
    let reporter = ProgressReporter::new();
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        reporter.report_step("The audit is running; it reads every stored response");
    }
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments { range, options } = arguments;
    let [since, until] = range.check_bounds()?;
    let client = options.cluster.connect_client().await?;
    let bounds = [("since", since), ("until", until)].into_iter();
    let bounds = bounds.filter_map(|(name, time_ms)| Some(format!("{name}_unix_ms={}", time_ms?)));
    let path = format!("/v1/audit?{}", Vec::from_iter(bounds).join("&"));
    let request = client.build_long_request(Method::POST, path.trim_end_matches('?'));
    let report: AuditReport = tokio::select! {
        report = client.fetch_document(request) => report?,
        never = report_progress() => match never {},
    };
    if options.json {
        print_json(&report)?;
    } else {
        print_line!(
            "Audited {} requests and {} ledger entries from {} workers: {} violations",
            report.request_count,
            report.entry_count,
            report.worker_count,
            report.violation_count
        );
        if report.archived_entry_count > 0 {
            print_line!("Also read {} archived entries", report.archived_entry_count);
        }
        if report.erased_response_count > 0 {
            let count = report.erased_response_count;
            print_line!("{count} responses are erased, so their unique_fields were not checked");
        }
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
