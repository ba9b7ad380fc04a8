//! `clonesafe invoke`

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use clonesafe_protocol::identifiers::{is_valid_function_name, is_valid_request_id};
use clonesafe_protocol::limits::MAX_PAYLOAD_BYTES;
use clonesafe_protocol::messages::{DELAY_HEADER, MAX_DELAY_S, round_delay_up};
use clonesafe_transport::Backoff;
use reqwest::header::{HeaderMap, HeaderName, RETRY_AFTER};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::de::IgnoredAny;
use tokio::task::spawn_blocking;

use crate::client::{ClusterOptions, GatewayClient, read_error_response};
use crate::node::listen_for_shutdown;
use crate::output::try_write_output;
use crate::secrets::generate_token;
use crate::standard_error::print_diagnostic;

/// An attempt lasts as long as its function needs, while its gateway answers health checks in this time.
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// Store the invocation as a message, and print its request ID
    #[arg(long = "async")]
    is_async: bool,
    /// Deliver the message after this long, such as 1h, and at most 90d
    #[arg(long, value_name = "DURATION", requires = "is_async")]
    delay: Option<humantime::Duration>,
    /// Start no further attempt after this long
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    retry_timeout: humantime::Duration,
    /// Print the response headers on standard error
    #[arg(long, short)]
    verbose: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// What this command knows about its own attempts.
#[derive(Clone, Copy, PartialEq)]
enum CommitState {
    Absent,
    Unknown,
    Acknowledged,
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
    ensure!(
        (arguments.delay).is_none_or(|delay| *delay <= Duration::from_secs(MAX_DELAY_S.into())),
        "--delay must be at most 90 days"
    );
    let payload = read_payload(&arguments)?;
    let client = arguments.cluster.connect_client().await?;
    let mut commit_state = CommitState::Absent;
    let invoke_and_print = async {
        let invocation =
            invoke_with_retries(&client, &arguments, &request_id, payload, &mut commit_state);
        let (headers, body) = invocation.await?;
        let body = if arguments.is_async {
            request_id.clone().into()
        } else {
            body
        };
        let is_function_error = headers.contains_key("x-amz-function-error");
        if !is_function_error {
            commit_state = CommitState::Acknowledged;
        }
        let is_verbose = arguments.verbose;
        // The write can block, and a signal must still end the command.
        spawn_blocking(move || print_response(is_verbose.then_some(&headers), &body)).await??;
        ensure!(
            !is_function_error,
            "function {} returned an error, and that attempt committed nothing",
            arguments.name
        );
        Ok(())
    };
    let interruption = listen_for_shutdown()?;
    let result = interruption.run_until_cancelled(invoke_and_print).await;
    let Err(error) = result.unwrap_or_else(|| Err(anyhow!("a signal ended the command"))) else {
        return Ok(());
    };
    Err(match commit_state {
        CommitState::Absent => error,
        CommitState::Unknown => anyhow!(
            "{error}; an attempt may have committed, so the outcome is unknown: retry with --request-id {request_id}"
        ),
        CommitState::Acknowledged if arguments.is_async => {
            anyhow!("{error}; the message with request ID {request_id} is stored")
        }
        CommitState::Acknowledged => anyhow!(
            "{error}; the request is committed: print its response with --request-id {request_id}"
        ),
    })
}

fn print_response(headers: Option<&HeaderMap>, body: &[u8]) -> Result<()> {
    for (name, value) in headers.into_iter().flatten() {
        print_diagnostic!("{name}: {}", String::from_utf8_lossy(value.as_bytes()));
    }
    let terminator: &[u8] = if body.ends_with(b"\n") { b"" } else { b"\n" };
    try_write_output(&[body, terminator].concat()).map(drop)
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

/// `commit_state` is unknown during an attempt and after one with an unknown outcome, which no later
/// failure settles.
async fn invoke_with_retries(
    client: &GatewayClient,
    arguments: &Arguments,
    request_id: &str,
    payload: Bytes,
    commit_state: &mut CommitState,
) -> Result<(HeaderMap, Bytes)> {
    let mut path = format!("/2015-03-31/functions/{}/invocations", arguments.name);
    path.extend(
        arguments
            .qualifier
            .map(|number| format!("?Qualifier={number}")),
    );
    let mut headers = HeaderMap::new();
    let mut expected_status = StatusCode::OK;
    if arguments.is_async {
        let delay_s = arguments.delay.map_or(0, |delay| round_delay_up(*delay));
        headers.insert("x-amz-invocation-type", "Event".try_into()?);
        headers.insert(HeaderName::try_from(DELAY_HEADER)?, delay_s.into());
        expected_status = StatusCode::ACCEPTED;
    }
    let start_time = Instant::now();
    let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
    loop {
        let request = client
            .build_long_request(Method::POST, &path)
            .header("idempotency-key", request_id)
            .headers(headers.clone())
            .body(payload.clone());
        let previous_state = std::mem::replace(commit_state, CommitState::Unknown);
        let result = tokio::select! {
            result = send_attempt(client, request, request_id, expected_status) => result,
            error = client.wait_for_stall(HEALTH_CHECK_TIMEOUT) => {
                Err(AttemptError::Unknown(client.describe_connection_error(error)))
            }
        };
        if !matches!(result, Err(AttemptError::Unknown(_))) {
            *commit_state = previous_state;
        }
        let (error, min_delay) = match result {
            Ok(response) => return Ok(response),
            Err(AttemptError::Rejected(error)) => return Err(error),
            Err(AttemptError::Refused(error, min_delay)) => (error, min_delay),
            Err(AttemptError::Unknown(error)) => (error, Duration::ZERO),
        };
        let delay = backoff.take_delay().max(min_delay);
        if start_time.elapsed() + delay > *arguments.retry_timeout {
            ensure!(
                *commit_state == CommitState::Unknown,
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
    request_id: &str,
    expected_status: StatusCode,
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
    // A proxy can send any status, also after it has forwarded the request.
    let has_request_id = headers
        .get("clonesafe-request-id")
        .is_some_and(|id| id == request_id);
    let is_gateway_error = headers.contains_key("x-amzn-errortype");
    match response.status() {
        status if status == expected_status && has_request_id => {
            Ok((headers, response.bytes().await.map_err(classify_error)?))
        }
        status if status.is_success() => Err(AttemptError::Unknown(anyhow!(
            "the response with HTTP {status} lacks the request ID, so it is not a gateway's"
        ))),
        StatusCode::TOO_MANY_REQUESTS if has_request_id => {
            let seconds = headers
                .get(RETRY_AFTER)
                .and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
            let min_delay = Duration::from_secs(seconds.unwrap_or(0).into());
            let error = read_error_response(response).await;
            Err(AttemptError::Refused(error, min_delay))
        }
        status
            if status.is_client_error()
                && status != StatusCode::TOO_MANY_REQUESTS
                && is_gateway_error =>
        {
            Err(AttemptError::Rejected(read_error_response(response).await))
        }
        _ => Err(AttemptError::Unknown(read_error_response(response).await)),
    }
}
