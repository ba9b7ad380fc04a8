//! The AWS Lambda Invoke API.

use std::fmt::Write;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use clonesafe_faults::is_injected;
use clonesafe_protocol::identifiers::{format_worker_id, is_valid_request_id};
use clonesafe_protocol::limits::MAX_PAYLOAD_BYTES;
use clonesafe_protocol::rpc::{PhaseTiming, RequestKey};
use schemars::JsonSchema;
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use uuid::Uuid;

use super::authorization::Caller;
use super::error::ApiError;
use super::qualifier::{
    Destination, find_destination, find_version_number, parse_qualifier, split_function_reference,
};
use super::server::ReceiptTime;
use super::{GatewayState, create_function_name_error};
use crate::Gateway;
use crate::invoke::{Acknowledgement, Invocation, Outcome};
use crate::monitoring::{Observation, RequestOutcome};
use crate::routing::Target;

/// A request that has waited longer for this gateway has too little of its deadline left.
const MAX_READ_DELAY: Duration = Duration::from_millis(5500);
/// Also from the receipt. Loading a route can wait twice for the database.
const MAX_ROUTING_DELAY: Duration = Duration::from_secs(6);
const REPLAY_TIMEOUT: Duration = Duration::from_secs(7);

const IDEMPOTENCY_KEY: &str = "Idempotency-Key";
const EXECUTION_NAME: &str = "X-Amz-Durable-Execution-Name";
/// AWS SDKs generate it for each call, and repeat it in each retry.
const SDK_INVOCATION_ID: &str = "Amz-Sdk-Invocation-Id";
const INVOCATION_TYPE: &str = "X-Amz-Invocation-Type";
const LOG_TYPE: &str = "X-Amz-Log-Type";
const UNSUPPORTED_HEADERS: [&str; 2] = ["X-Amz-Client-Context", "X-Amz-Tenant-Id"];

const AWS_REQUEST_ID: HeaderName = HeaderName::from_static("x-amzn-requestid");
const EXECUTED_VERSION: HeaderName = HeaderName::from_static("x-amz-executed-version");
const FUNCTION_ERROR: HeaderName = HeaderName::from_static("x-amz-function-error");
const GENERATION: HeaderName = HeaderName::from_static("clonesafe-generation");
const LOG_RESULT: HeaderName = HeaderName::from_static("x-amz-log-result");
const REPLAYED: HeaderName = HeaderName::from_static("clonesafe-replayed");
const REQUEST_ID: HeaderName = HeaderName::from_static("clonesafe-request-id");
const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");
const START: HeaderName = HeaderName::from_static("clonesafe-start");
const WORKER_ID: HeaderName = HeaderName::from_static("clonesafe-worker-id");

pub(super) const OPTION_HEADERS: [&str; 5] = [
    IDEMPOTENCY_KEY,
    EXECUTION_NAME,
    SDK_INVOCATION_ID,
    INVOCATION_TYPE,
    LOG_TYPE,
];

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct InvokeQuery {
    /// `$LATEST` or a version number.
    #[serde(rename = "Qualifier")]
    qualifier: Option<String>,
}

/// What a request's headers select.
struct Options {
    /// The header that holds the request ID, and the ID.
    request_id: Option<(&'static str, String)>,
    is_dry_run: bool,
    requests_log_tail: bool,
}

pub(super) async fn invoke_function(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Extension(ReceiptTime(receipt_time)): Extension<ReceiptTime>,
    path: Result<Path<String>, PathRejection>,
    query: Result<Query<InvokeQuery>, QueryRejection>,
    request: Request,
) -> Result<Response, ApiError> {
    let reference = path
        .as_ref()
        .ok()
        .and_then(|path| split_function_reference(path));
    let (function_name, qualifier) = reference.ok_or_else(create_function_name_error)?;
    let query = query.map_err(|_| {
        ApiError::InvalidRequest("the only supported query parameter is Qualifier".to_owned())
    })?;
    let qualifier = parse_qualifier(qualifier, query.qualifier.as_deref())?;
    let options = parse_options(request.headers())?;
    let request_id = match &options.request_id {
        Some((_, request_id)) => request_id.clone(),
        None => Uuid::now_v7().to_string(),
    };
    let request_id_headers = [REQUEST_ID, AWS_REQUEST_ID].map(|name| (name, request_id.clone()));
    let target = Target {
        function_name,
        request_id: &request_id,
        qualifier,
    };
    let mut observation =
        (gateway.monitoring).observe_request(request.headers(), caller.arrival_time);
    let response = run_invocation(
        &gateway,
        &caller,
        target,
        &options,
        receipt_time,
        &mut observation,
        request.into_body(),
    )
    .await;
    observation.outcome = classify_response(&response);
    if let Some(description) = describe_unusual_response(&response, observation.outcome) {
        (gateway.request_events).record_event(function_name, &request_id, description);
    }
    Ok((request_id_headers, response).into_response())
}

fn classify_response(response: &Result<Response, ApiError>) -> RequestOutcome {
    match response {
        Ok(response) if response.status() == StatusCode::NO_CONTENT => RequestOutcome::DryRun,
        Ok(response) => match response.headers() {
            headers if headers.contains_key(FUNCTION_ERROR) => RequestOutcome::FunctionError,
            headers if headers.get(REPLAYED).is_some_and(|value| value == "true") => {
                RequestOutcome::Replayed
            }
            _ => RequestOutcome::Committed,
        },
        Err(error) => match error.get_status_and_type().0 {
            StatusCode::TOO_MANY_REQUESTS => RequestOutcome::Refused,
            StatusCode::GATEWAY_TIMEOUT => RequestOutcome::TimedOut,
            status if status.is_client_error() => RequestOutcome::Invalid,
            _ => RequestOutcome::Unavailable,
        },
    }
}

/// Returns `None` for a first acknowledgement. An error document can quote the payload, so it is
/// left out.
fn describe_unusual_response(
    response: &Result<Response, ApiError>,
    outcome: RequestOutcome,
) -> Option<String> {
    if let Err(error) = response {
        let (status, _) = error.get_status_and_type();
        return Some(format!("answered {}: {error}", status.as_u16()));
    }
    let description = match outcome {
        RequestOutcome::FunctionError => "answered with a function error; nothing was committed",
        RequestOutcome::Replayed => "answered with the stored response",
        _ => return None,
    };
    Some(description.to_owned())
}

/// Refuses the options of Lambda's API that are not supported, since ignoring one could do harm.
fn parse_options(headers: &HeaderMap) -> Result<Options, ApiError> {
    let refuse = |message: &str| Err(ApiError::InvalidRequest(message.to_owned()));
    if let Some(name) = UNSUPPORTED_HEADERS
        .iter()
        .find(|name| headers.contains_key(**name))
    {
        return refuse(&format!(
            "{name} is not supported; put the data in the payload"
        ));
    }
    let is_dry_run = match headers.get(INVOCATION_TYPE).map(HeaderValue::as_bytes) {
        None | Some(b"RequestResponse") => false,
        Some(b"DryRun") => true,
        _ => {
            return refuse(
                "X-Amz-Invocation-Type must be RequestResponse or DryRun; asynchronous invocation is not supported",
            );
        }
    };
    let requests_log_tail = match headers.get(LOG_TYPE).map(HeaderValue::as_bytes) {
        None | Some(b"None") => false,
        Some(b"Tail") => true,
        _ => return refuse("X-Amz-Log-Type must be None or Tail"),
    };
    Ok(Options {
        requests_log_tail,
        request_id: parse_request_id(headers)?,
        is_dry_run,
    })
}

fn parse_request_id(headers: &HeaderMap) -> Result<Option<(&'static str, String)>, ApiError> {
    let is_present = |name: &&str| {
        headers.contains_key(*name)
            && !(*name == SDK_INVOCATION_ID && is_injected("ignore_sdk_invocation_id"))
    };
    let Some(name) = [IDEMPOTENCY_KEY, EXECUTION_NAME, SDK_INVOCATION_ID]
        .into_iter()
        .find(is_present)
    else {
        return Ok(None);
    };
    let mut values = headers.get_all(name).into_iter();
    match (values.next().map(HeaderValue::to_str), values.next()) {
        (Some(Ok(text)), None) if is_valid_request_id(text) => Ok(Some((name, text.to_owned()))),
        _ => Err(ApiError::InvalidRequest(format!(
            "{name} must appear once, with 1 to 255 visible ASCII characters"
        ))),
    }
}

async fn run_invocation(
    gateway: &Gateway,
    caller: &Caller,
    target: Target<'_>,
    options: &Options,
    receipt_time: Instant,
    observation: &mut Observation<'_>,
    body: Body,
) -> Result<Response, ApiError> {
    let is_request_id_new = options.request_id.is_none();
    let (payload, mut admission_permit) = gateway
        .admission
        .read_payload(target.function_name, body, MAX_PAYLOAD_BYTES)
        .await?;
    if receipt_time.elapsed() > MAX_READ_DELAY {
        let cause = format!("the gateway did not read the request within {MAX_READ_DELAY:?}");
        return Err(ApiError::Refused(cause));
    }
    let key = RequestKey {
        function_name: target.function_name.to_owned(),
        request_id: target.request_id.to_owned(),
        payload_digest: Bytes::copy_from_slice(blake3::hash(&payload).as_bytes()),
    };
    let destination = timeout_at(
        receipt_time + MAX_ROUTING_DELAY,
        find_destination(gateway, target),
    );
    let destination = destination.await.map_err(|_| {
        ApiError::Refused(format!(
            "the request was not routed within {MAX_ROUTING_DELAY:?}"
        ))
    })?;
    caller.confirm_credential(gateway, receipt_time).await?;
    let outcome = match destination? {
        Destination::Route(_) if options.is_dry_run => {
            return Ok(StatusCode::NO_CONTENT.into_response());
        }
        Destination::Route(route) => {
            observation.route = Some(Arc::clone(&route));
            admission_permit.start_invocation(route.get_max_concurrent_requests())?;
            let invocation = Invocation {
                key,
                is_request_id_new,
                qualifier: target.qualifier,
                payload,
                requests_log_tail: options.requests_log_tail,
                _admission_permit: admission_permit,
                deadline: receipt_time + route.get_attempt_timeout(),
                route,
            };
            gateway.invoker.run_invocation(invocation).await
        }
        Destination::ReplayOnly(error) if is_request_id_new || options.is_dry_run => {
            return Err(error);
        }
        Destination::ReplayOnly(error) => {
            let replay = gateway
                .invoker
                .find_replay(key, receipt_time + REPLAY_TIMEOUT);
            replay.await.ok_or(error)?
        }
    };
    let admit_response = |content| {
        gateway
            .admission
            .admit_response(target.function_name, content)
    };
    let (version_id, log_tail, mut response) = match outcome {
        Outcome::Acknowledged(mut acknowledgement) => {
            observation.timings = take(&mut acknowledgement.timings);
            let stored = &mut acknowledgement.response;
            stored.body = admit_response(take(&mut stored.body))?;
            (
                stored.version_id,
                take(&mut acknowledgement.log_tail),
                build_acknowledgement(acknowledgement, observation),
            )
        }
        Outcome::FunctionError {
            document,
            is_replayed,
        } => {
            let response = build_response(admit_response(document.body)?, is_replayed);
            (
                document.version_id,
                document.log_tail,
                ([(FUNCTION_ERROR, "Unhandled")], response).into_response(),
            )
        }
        Outcome::Conflict if matches!(options.request_id, Some((EXECUTION_NAME, _))) => {
            return Err(ApiError::ExecutionNameConflict);
        }
        Outcome::Conflict => return Err(ApiError::Conflict),
        Outcome::Refused(cause) => return Err(ApiError::Refused(cause)),
        Outcome::Unavailable(cause) => return Err(ApiError::OutcomeUnknown(cause)),
        Outcome::TimedOut => return Err(ApiError::TimedOut),
    };
    if let Some(number) = find_version_number(gateway, version_id).await {
        response
            .headers_mut()
            .insert(EXECUTED_VERSION, number.into());
    }
    let log_result = options
        .requests_log_tail
        .then(|| [(LOG_RESULT, BASE64_STANDARD.encode(log_tail))]);
    Ok((log_result, response).into_response())
}

fn build_response(body: Bytes, is_replayed: bool) -> Response {
    let headers = [
        (CONTENT_TYPE, "application/json"),
        (REPLAYED, if is_replayed { "true" } else { "false" }),
    ];
    (headers, Body::from(body)).into_response()
}

fn build_acknowledgement(acknowledgement: Acknowledgement, observation: &Observation) -> Response {
    let stored = acknowledgement.response;
    let start = if stored.is_cold_start { "cold" } else { "warm" };
    let headers = [
        (GENERATION, stored.generation.to_string()),
        (WORKER_ID, format_worker_id(stored.generation)),
        (START, start.to_owned()),
        (
            SERVER_TIMING,
            format_server_timing(&observation.timings, observation.start_time),
        ),
    ];
    let response = build_response(stored.body, acknowledgement.is_replayed);
    (headers, response).into_response()
}

fn format_server_timing(timings: &[PhaseTiming], start_time: Instant) -> String {
    let phases = timings
        .iter()
        .map(|timing| (timing.name.as_str(), u128::from(timing.duration_us)))
        .chain([("total", start_time.elapsed().as_micros())]);
    let mut text = String::with_capacity(160);
    for (name, duration_us) in phases {
        let separator = if text.is_empty() { "" } else { ", " };
        let (milliseconds, fraction) = (duration_us / 1000, duration_us % 1000);
        let _ = write!(text, "{separator}{name};dur={milliseconds}.{fraction:03}");
    }
    text
}
