//! `clonesafe request`

use std::time::Duration;

use anyhow::{Result, ensure};
use clonesafe_package::FunctionName;
use clonesafe_protocol::diagnostics::{EntryReport, RequestReport};
use clonesafe_protocol::rpc::FunctionTraffic;
use reqwest::Method;

use crate::client::{GatewayClient, OutputOptions};
use crate::output::{format_precise_time, print_json, print_line};
use crate::standard_error::print_diagnostic;

#[derive(clap::Args)]
pub struct Arguments {
    /// The Idempotency-Key, or the Clonesafe-Request-Id of the response
    request_id: String,
    /// Search only this function, which may have been deleted
    #[arg(long, value_name = "NAME")]
    function: Option<FunctionName>,
    #[command(flatten)]
    options: OutputOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.options.cluster.connect_client().await?;
    let function_names = match &arguments.function {
        Some(name) => vec![name.to_string()],
        None => list_function_names(&client).await?,
    };
    let (mut reports, mut unreachable_gateways) = (Vec::new(), Vec::new());
    let mut retention_period_s = None;
    for name in function_names {
        let report = fetch_report(&client, &name, &arguments.request_id).await?;
        unreachable_gateways.clone_from(&report.unreachable_gateways);
        retention_period_s = report.retention_period_s;
        if report.commit.is_some() || !report.entries.is_empty() || !report.events.is_empty() {
            reports.push(report);
        }
    }
    for address in unreachable_gateways {
        print_diagnostic!(
            "note: the gateway at {address} did not answer, so its attempts are missing"
        );
    }
    if arguments.options.json {
        print_json(&reports)?;
    } else {
        reports.iter().for_each(print_report);
    }
    let scope = arguments.function.map_or(
        "any function that `clonesafe functions` lists (--function searches a deleted one)".into(),
        |name| name.to_string(),
    );
    ensure!(
        !reports.is_empty(),
        "the request is not committed to {scope} within {}, and no gateway remembers a finished \
         attempt. A retry with the same ID commits at most once, unless the request was first sent \
         before that period: an expired commit without ledger entries leaves no record",
        describe_retention_period(retention_period_s)
    );
    Ok(())
}

pub(super) async fn fetch_report(
    client: &GatewayClient,
    function_name: &str,
    request_id: &str,
) -> Result<RequestReport> {
    let path = format!("/v1/functions/{function_name}/request");
    let request = client.build_request(Method::GET, &path);
    client
        .fetch_document(request.query(&[("id", request_id)]))
        .await
}

async fn list_function_names(client: &GatewayClient) -> Result<Vec<String>> {
    let request = client.build_request(Method::GET, "/v1/functions");
    let functions: Vec<FunctionTraffic> = client.fetch_document(request).await?;
    Ok(functions
        .into_iter()
        .map(|function| function.name)
        .collect())
}

fn describe_retention_period(period_s: Option<u32>) -> String {
    let period = period_s.map(|period_s| Duration::from_secs(period_s.into()));
    let length = period.map(|period| format!(" of {}", humantime::format_duration(period)));
    format!("the retention period{}", length.unwrap_or_default())
}

fn print_report(report: &RequestReport) {
    let commit_time_ms = report.commit.as_ref().map(|commit| commit.unix_time_ms);
    let is_expired = |entry: &EntryReport| Some(entry.unix_time_ms) != commit_time_ms;
    let state = match (&report.commit, report.entries.iter().any(is_expired)) {
        (Some(_), false) => "committed".to_owned(),
        (Some(_), true) => {
            "committed again, after an earlier commit of the ID had expired".to_owned()
        }
        (None, true) => {
            "committed, but the ID has expired, so a retry would execute again".to_owned()
        }
        (None, false) => format!(
            "not committed within {}; an attempt that is still running can commit",
            describe_retention_period(report.retention_period_s)
        ),
    };
    print_line!(
        "Request {} to {}: {state}",
        report.request_id,
        report.function
    );
    let events = report.events.iter();
    let mut lines =
        Vec::from_iter(events.map(|event| (event.unix_time_ms, event.description.clone())));
    lines.extend(report.commit.iter().map(|commit| {
        let start = if commit.is_cold_start { "cold" } else { "warm" };
        let caller = commit.caller.as_ref();
        let suffix = caller.map_or(String::new(), |caller| format!(" for caller {caller}"));
        let text = format!(
            "committed by version {} on {}, worker {} (generation {}, {start}){suffix}",
            commit.version, commit.host, commit.worker_id, commit.generation
        );
        (commit.unix_time_ms, text)
    }));
    let entries = report.entries.iter();
    lines.extend(entries.filter_map(|item| {
        let origin = if is_expired(item) {
            " (of an expired commit)"
        } else {
            ""
        };
        let text = format!("entry {}: {}{origin}", item.index, item.entry.as_ref()?);
        Some((item.unix_time_ms, text))
    }));
    lines.sort_by_key(|(unix_time_ms, _)| *unix_time_ms);
    for (unix_time_ms, text) in lines {
        print_line!("  {}  {text}", format_precise_time(unix_time_ms));
    }
    if (report.commit.iter()).any(|commit| commit.is_response_erased) {
        print_line!("  The response is erased, so a retry gets status 410.");
    }
    if report.entries.iter().any(|item| item.entry.is_none()) {
        let entry_count = report.entries.len();
        print_line!("  Ledger entries: {entry_count}. Their content needs the ledger scope.");
    }
}
