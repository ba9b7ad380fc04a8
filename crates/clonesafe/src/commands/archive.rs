//! `clonesafe archive`

use anyhow::{Context, Result};
use clonesafe_package::FunctionName;
use clonesafe_protocol::archive::{ArchivePage, ArchiveProgress, ArchiveQuery, ArchiveRequest};
use reqwest::Method;

use super::audit::{TimeRange, parse_unix_time_ms};
use super::deploy::progress::ProgressReporter;
use crate::client::{ClusterOptions, OutputOptions};
use crate::output::{print_json, print_line, try_write_output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move the entries of expired request IDs from the database to the object store
    Create {
        /// Keep later commits: an age such as 90d, or a UTC time such as 2027-01-31T12:00:00Z
        #[arg(long, value_name = "TIME", value_parser = parse_unix_time_ms)]
        until: u64,
        #[command(flatten)]
        options: OutputOptions,
    },
    /// Print a function's archived entries as JSON lines
    Read {
        /// The function, which may have been deleted
        name: FunctionName,
        #[command(flatten)]
        range: TimeRange,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Create { until, options } => archive_entries(until, options).await,
        Command::Read {
            name,
            range,
            cluster,
        } => print_entries(name, range, cluster).await,
    }
}

async fn archive_entries(until_unix_ms: u64, options: OutputOptions) -> Result<()> {
    let client = options.cluster.connect_client().await?;
    let (mut total, reporter) = (ArchiveProgress::default(), ProgressReporter::new());
    while !total.is_complete {
        if total.entry_count > 0 {
            reporter.report_step(&format!("Archived {} entries so far", total.entry_count));
        }
        let request = client.build_long_request(Method::POST, "/v1/archive");
        let progress: ArchiveProgress = client
            .fetch_document(request.json(&ArchiveRequest { until_unix_ms }))
            .await
            .context(
                "archiving has stopped, and no entry is lost; repeat the command to continue",
            )?;
        total.entry_count += progress.entry_count;
        total.file_count += progress.file_count;
        total.is_complete = progress.is_complete;
    }
    if options.json {
        return print_json(&total);
    }
    print_line!(
        "Archived {} ledger entries in {} files. An entry stays in the database until its request ID has expired.",
        total.entry_count,
        total.file_count
    );
    Ok(())
}

async fn print_entries(
    name: FunctionName,
    range: TimeRange,
    cluster: ClusterOptions,
) -> Result<()> {
    let [since_unix_ms, until_unix_ms] = range.check_bounds()?;
    let client = cluster.connect_client().await?;
    let mut query = ArchiveQuery {
        since_unix_ms,
        until_unix_ms,
        after: None,
    };
    loop {
        let request =
            client.build_long_request(Method::GET, &format!("/v1/functions/{name}/archive"));
        let page: ArchivePage = client.fetch_document(request.query(&query)).await?;
        let mut lines = Vec::new();
        for entry in &page.entries {
            serde_json::to_writer(&mut lines, entry)?;
            lines.push(b'\n');
        }
        if !try_write_output(&lines)? || page.cursor.is_none() {
            return Ok(());
        }
        query.after = page.cursor;
    }
}
