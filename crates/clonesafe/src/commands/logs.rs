//! `clonesafe logs`

use anyhow::{Context, Result, ensure};
use clonesafe_package::FunctionName;
use clonesafe_protocol::diagnostics::LogLine;
use reqwest::Method;

use crate::client::OutputOptions;
use crate::json_lines::JsonLines;
use crate::output::{format_precise_time, write_output};
use crate::standard_error::print_diagnostic;

#[derive(clap::Args)]
pub struct Arguments {
    function: FunctionName,
    /// Keep printing new lines
    #[arg(long, short)]
    follow: bool,
    /// The number of earlier lines to print, at most 10000
    #[arg(long, short = 'n', value_name = "N", default_value_t = 100)]
    lines: u32,
    /// Print only the lines of this version
    #[arg(long, value_name = "VERSION")]
    version: Option<u32>,
    /// Print only the lines of this request
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    request_id: Option<String>,
    #[command(flatten)]
    options: OutputOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments {
        function,
        follow,
        lines,
        version,
        request_id,
        options,
    } = arguments;
    let client = options.cluster.connect_client().await?;
    let path = format!("/v1/functions/{function}/logs?lines={lines}&follow={follow}");
    let has_filter = version.is_some() || request_id.is_some();
    let request = (client.build_long_request(Method::GET, &path))
        .query(&[("version", version)])
        .query(&[("request_id", request_id)]);
    let response = client.send_request(request);
    let mut stream = JsonLines::new(response.await?);
    let mut is_empty = true;
    let advice = "the gateway stopped sending logs; run the command again";
    while let Some(line) = stream.read_document::<LogLine>().await.context(advice)? {
        ensure!(
            !has_filter || line.version.is_some(),
            "the gateway's release ignores --version and --request-id; upgrade it"
        );
        is_empty = false;
        let text = if options.json {
            serde_json::to_string(&line)?
        } else {
            format_line(&line)
        };
        if !write_output((text + "\n").as_bytes()) {
            return Ok(());
        }
    }
    ensure!(!follow, advice);
    if is_empty && has_filter {
        print_diagnostic!("No host has recent output of {function} that matches the filters");
    } else if is_empty {
        print_diagnostic!(
            "No host has recent output of {function}; `clonesafe functions` lists the names"
        );
    }
    Ok(())
}

fn format_line(line: &LogLine) -> String {
    let time = format_precise_time(line.unix_time_us / 1000);
    let worker_id = line.worker_id.as_deref().unwrap_or("-");
    let separator = if line.is_from_host { '!' } else { '|' };
    let version = (line.version).map_or("-".to_owned(), |number| format!("v{number}"));
    let request_id = line.request_id.as_deref().unwrap_or("-");
    let LogLine { host, text, .. } = line;
    format!("{time} {host} {worker_id} {version} {request_id} {separator} {text}")
}
