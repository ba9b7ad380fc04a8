//! `clonesafe invoke`

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use clonesafe_protocol::identifiers::{is_valid_function_name, is_valid_request_id};
use clonesafe_protocol::limits::MAX_PAYLOAD_BYTES;
use clonesafe_transport::Backoff;
use reqwest::header::{HeaderMap, RETRY_AFTER};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::de::IgnoredAny;

use crate::client::{ClusterOptions, GatewayClient, read_error_response};
use crate::output::write_output;
use crate::secrets::generate_token;
use crate::standard_error::print_diagnostic;

/// A gateway answers within 8 s unless the function has a longer handler timeout.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The function's name
    name: String,
    /// The request body
    #[arg(long, value_name = "JSON", default_value = "{}")]
    payload: String,
    /// Read the request body from this file, such as /dev/stdin
    #[arg(long, value_name = "FILE", conflicts_with = "payload")]
    payload_file: Option<PathBuf>,
    /// The idempotency key [default: random]
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
    /// Call this version instead of the current one
    #[arg(long, value_name = "VERSION")]
    qualifier: Option<u32>,
    /// Start no further attempt after this long
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    retry_timeout: humantime::Duration,
    /// Print the response headers on standard error
    #[arg(long, short)]
    verbose: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

enum AttemptError {
    /// No handler ran. A retry is possible after the delay.
    Refused(anyhow::Error, Duration),
    /// The request may be committed.
    Unknown(anyhow::Error),
    Rejected(anyhow::Error),
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    ensure!(
        is_valid_function_name(&arguments.name),
        "function name {:?} is invalid: use 1 to 64 letters, digits, hyphens and underscores",
        arguments.name
    );
    let request_id = arguments.request_id.clone().unwrap_or_else(generate_token);
    ensure!(
        is_valid_request_id(&request_id),
        "--request-id must have 1 to 255 visible ASCII characters"
    );
    let payload = read_payload(&arguments)?;
    let client = arguments.cluster.connect_client().await?;
    let mut is_commit_possible = false;
    let invocation = invoke_with_retries(
        &client,
        &arguments,
        &request_id,
        payload,
        &mut is_commit_possible,
    );
    let result = invocation
        .await
        .and_then(|(headers, body)| print_response(&arguments, &headers, &body));
    match result {
        Err(error) if is_commit_possible => Err(anyhow!(
            "{error}; an attempt may have committed, so the outcome is unknown: retry with --request-id {request_id}"
        )),
        result => result,
    }
}

fn print_response(arguments: &Arguments, headers: &HeaderMap, body: &[u8]) -> Result<()> {
    if arguments.verbose {
        for (name, value) in headers {
            print_diagnostic!("{name}: {}", String::from_utf8_lossy(value.as_bytes()));
        }
    }
    let terminator: &[u8] = if body.ends_with(b"\n") { b"" } else { b"\n" };
    write_output(&[body, terminator].concat());
    ensure!(
        !headers.contains_key("x-amz-function-error"),
        "function {} returned an error, and that attempt committed nothing",
        arguments.name
    );
    Ok(())
}

fn read_payload(arguments: &Arguments) -> Result<Bytes> {
    let text = match &arguments.payload_file {
        Some(path) => &fs::read_to_string(path)
            .with_context(|| format!("cannot read --payload-file {}", path.display()))?,
        None => &arguments.payload,
    };
    let text = text.trim_start_matches('\u{feff}');
    ensure!(
        text.len() <= MAX_PAYLOAD_BYTES,
        "the payload has {} bytes, and the limit is {MAX_PAYLOAD_BYTES}",
        text.len()
    );
    serde_json::from_str::<IgnoredAny>(text).context("the payload is not valid JSON")?;
    Ok(Bytes::copy_from_slice(text.as_bytes()))
}

/// Sets `is_commit_possible` once an attempt has an unknown outcome, which no later failure settles.
async fn invoke_with_retries(
    client: &GatewayClient,
    arguments: &Arguments,
    request_id: &str,
    payload: Bytes,
    is_commit_possible: &mut bool,
) -> Result<(HeaderMap, Bytes)> {
    let mut path = format!("/2015-03-31/functions/{}/invocations", arguments.name);
    path.extend(
        arguments
            .qualifier
            .map(|number| format!("?Qualifier={number}")),
    );
    let start_time = Instant::now();
    let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
    loop {
        let request = client
            .build_request(Method::POST, &path)
            .header("idempotency-key", request_id)
            .body(payload.clone())
            .timeout(FIRST_ATTEMPT_TIMEOUT + start_time.elapsed());
        let (error, min_delay) = match send_attempt(client, request).await {
            Ok(response) => return Ok(response),
            Err(AttemptError::Rejected(error)) => return Err(error),
            Err(AttemptError::Refused(error, min_delay)) => (error, min_delay),
            Err(AttemptError::Unknown(error)) => {
                *is_commit_possible = true;
                (error, Duration::ZERO)
            }
        };
        let delay = backoff.take_delay().max(min_delay);
        if start_time.elapsed() + delay > *arguments.retry_timeout {
            ensure!(
                *is_commit_possible,
                "{error}; no attempt ran the handler, retry with --request-id {request_id}"
            );
            return Err(error);
        }
        print_diagnostic!("retrying: {error}");
        client.switch_gateway();
        tokio::time::sleep(delay).await;
    }
}

async fn send_attempt(
    client: &GatewayClient,
    request: RequestBuilder,
) -> Result<(HeaderMap, Bytes), AttemptError> {
    let classify_error = |error: reqwest::Error| {
        if error.is_connect() {
            AttemptError::Refused(client.describe_connection_error(error), Duration::ZERO)
        } else {
            AttemptError::Unknown(client.describe_connection_error(error))
        }
    };
    let response = request.send().await.map_err(classify_error)?;
    let headers = response.headers().clone();
    match response.status() {
        StatusCode::OK => Ok((headers, response.bytes().await.map_err(classify_error)?)),
        StatusCode::TOO_MANY_REQUESTS => {
            let seconds = headers
                .get(RETRY_AFTER)
                .and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
            let min_delay = Duration::from_secs(seconds.unwrap_or(0).into());
            let error = read_error_response(response).await;
            Err(AttemptError::Refused(error, min_delay))
        }
        status if status.is_server_error() => {
            Err(AttemptError::Unknown(read_error_response(response).await))
        }
        _ => Err(AttemptError::Rejected(read_error_response(response).await)),
    }
}
