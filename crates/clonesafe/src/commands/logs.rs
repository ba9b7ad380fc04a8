//! `clonesafe logs`

use anyhow::{Context, Result, ensure};
use clonesafe_package::FunctionName;
use clonesafe_protocol::api::JSON_LINES;
use clonesafe_protocol::diagnostics::LogLine;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;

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
    #[command(flatten)]
    options: OutputOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments {
        function,
        follow,
        lines,
        options,
    } = arguments;
    let client = options.cluster.connect_client().await?;
    let path = format!("/v1/functions/{function}/logs?lines={lines}&follow={follow}");
    let response = client.send_request(client.build_long_request(Method::GET, &path));
    let response = response.await?;
    // An empty response would otherwise pass for a function without output.
    ensure!(
        (response.headers().get(CONTENT_TYPE)).is_some_and(|value| value == JSON_LINES),
        "the response is not a gateway's; check the URL and any proxy"
    );
    let mut stream = JsonLines::new(response);
    let mut is_empty = true;
    let advice = "the gateway stopped sending logs; run the command again";
    while let Some(line) = stream
        .read_document::<LogLine>(&client)
        .await
        .context(advice)?
    {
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
    if is_empty {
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
    format!("{time} {} {worker_id} {separator} {}", line.host, line.text)
}
