//! The AWS Lambda Invoke API.

use std::fmt::Write;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use clonesafe_protocol::identifiers::format_worker_id;
use clonesafe_protocol::keys::generate_random_bytes;
use clonesafe_protocol::limits::MAX_PAYLOAD_BYTES;
use clonesafe_protocol::rpc::{PhaseTiming, RequestKey};
use schemars::JsonSchema;
use serde::Deserialize;
use tokio::time::{Instant, timeout};

use super::authorization::Caller;
use super::extensions::ReceiptTime;
use super::qualifier::{
    Destination, find_destination, find_version_number, parse_qualifier, split_function_reference,
};
use super::request_id::{
    EXECUTION_NAME, IDEMPOTENCY_KEY, ParsedRequestId, RequestId, SDK_INVOCATION_ID,
};
use crate::admission::limit_admission;
use crate::attempts::{Acknowledgement, Invocation, Outcome};
use crate::error::{ApiError, create_function_name_error};
use crate::metrics::{Observation, RequestOutcome};
use crate::payload_hasher::{MAX_INLINE_HASH_BYTES, compute_canonical_digest};
use crate::routing::Target;
use crate::state::InvokePath;

const REPLAY_TIMEOUT: Duration = Duration::from_secs(7);
/// How long a refusal waits for the lookup that can replace it with a stored response.
const REFUSAL_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

const INVOCATION_TYPE: &str = "X-Amz-Invocation-Type";
const LOG_TYPE: &str = "X-Amz-Log-Type";
const UNSUPPORTED_HEADERS: [&str; 2] = ["X-Amz-Client-Context", "X-Amz-Tenant-Id"];

const EXECUTED_VERSION: HeaderName = HeaderName::from_static("x-amz-executed-version");
const FUNCTION_ERROR: HeaderName = HeaderName::from_static("x-amz-function-error");
const GENERATION: HeaderName = HeaderName::from_static("clonesafe-generation");
const LOG_RESULT: HeaderName = HeaderName::from_static("x-amz-log-result");
const REPLAYED: HeaderName = HeaderName::from_static("clonesafe-replayed");
const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");
const START: HeaderName = HeaderName::from_static("clonesafe-start");
const WORKER_ID: HeaderName = HeaderName::from_static("clonesafe-worker-id");

pub const OPTION_HEADERS: [&str; 5] = [
    IDEMPOTENCY_KEY,
    EXECUTION_NAME,
    SDK_INVOCATION_ID,
    INVOCATION_TYPE,
    LOG_TYPE,
];

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InvokeQuery {
    /// `$LATEST` or a version number.
    #[serde(rename = "Qualifier")]
    qualifier: Option<String>,
}

/// What a request's headers select.
struct Options {
    request_id: RequestId,
    is_dry_run: bool,
    requests_log_tail: bool,
}

pub async fn invoke_function(
    Extension(invoke_path): Extension<Arc<InvokePath>>,
    Extension(caller): Extension<Caller>,
    Extension(ReceiptTime(receipt_time)): Extension<ReceiptTime>,
    Extension(request_id): Extension<ParsedRequestId>,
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
    let options = parse_options(request.headers(), request_id)?;
    let request_id = &options.request_id.text;
    let target = Target {
        function_name,
        request_id,
        qualifier,
    };
    let mut observation =
        (invoke_path.metrics).observe_request(request.headers(), caller.arrival_time);
    let response = run_invocation(
        &invoke_path,
        &caller,
        target,
        &options,
        receipt_time,
        &mut observation,
        request.into_body(),
    )
    .await
    .map_err(|error| options.request_id.convert_refusal(error));
    observation.outcome = classify_response(&response);
    if let Some(description) = describe_unusual_response(&response, observation.outcome) {
        (invoke_path.request_events).record_event(function_name, request_id, description);
    }
    response
}

fn is_replay(headers: &HeaderMap) -> bool {
    headers.get(REPLAYED).is_some_and(|value| value == "true")
}

fn classify_response(response: &Result<Response, ApiError>) -> RequestOutcome {
    match response {
        Ok(response) if response.status() == StatusCode::NO_CONTENT => RequestOutcome::DryRun,
        Ok(response) => match response.headers() {
            headers if headers.contains_key(FUNCTION_ERROR) => RequestOutcome::FunctionError,
            headers if is_replay(headers) => RequestOutcome::Replayed,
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
fn parse_options(headers: &HeaderMap, request_id: ParsedRequestId) -> Result<Options, ApiError> {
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
    let request_id = request_id.map_err(ApiError::InvalidRequest)?;
    if !is_dry_run {
        request_id.check_retry_safety()?;
    }
    Ok(Options {
        requests_log_tail,
        request_id,
        is_dry_run,
    })
}

/// The key of a large payload lacks its canonical digest, which is too expensive for a request that
/// may yet be refused.
fn create_request_key(target: Target<'_>, caller: Option<String>, payload: &[u8]) -> RequestKey {
    RequestKey {
        function_name: target.function_name.to_owned(),
        request_id: target.request_id.to_owned(),
        payload_digest: Bytes::copy_from_slice(blake3::hash(payload).as_bytes()),
        canonical_digest: match payload.len() {
            ..=MAX_INLINE_HASH_BYTES => compute_canonical_digest(payload),
            _ => Bytes::new(),
        },
        attempt_id: u64::from_ne_bytes(generate_random_bytes()).max(1),
        caller: caller.unwrap_or_default(),
    }
}

/// Adds the canonical digest that [`create_request_key`] has left out, if any.
async fn complete_request_key(
    invoke_path: &InvokePath,
    key: &mut RequestKey,
    payload: &Bytes,
    receipt_time: Instant,
) -> Result<(), ApiError> {
    if payload.len() > MAX_INLINE_HASH_BYTES {
        let digest = (invoke_path.payload_hasher).hash_payload(&key.function_name, payload.clone());
        key.canonical_digest = limit_admission(receipt_time, digest).await??;
    }
    Ok(())
}

/// Returns what `outcome`, the result of a lookup with the incomplete `key`, means for the request.
async fn resolve_replay(
    invoke_path: &InvokePath,
    request_id: &RequestId,
    mut outcome: Outcome,
    mut key: RequestKey,
    payload: &Bytes,
    receipt_time: Instant,
) -> Outcome {
    if outcome == Outcome::Conflict && payload.len() > MAX_INLINE_HASH_BYTES {
        let replay = match complete_request_key(invoke_path, &mut key, payload, receipt_time).await
        {
            Ok(()) => {
                (invoke_path.invoker)
                    .find_replay(key, receipt_time + REPLAY_TIMEOUT)
                    .await
            }
            Err(_) => None,
        };
        // The request ID is committed, so this cannot be a refusal.
        outcome = replay.unwrap_or_else(|| {
            Outcome::Unavailable("the gateway cannot compare the payload in time".to_owned())
        });
    }
    match outcome {
        Outcome::Acknowledged(_) if request_id.requires_own_response() => Outcome::ForeignCommit,
        outcome => outcome,
    }
}

async fn run_invocation(
    invoke_path: &InvokePath,
    caller: &Caller,
    target: Target<'_>,
    options: &Options,
    receipt_time: Instant,
    observation: &mut Observation<'_>,
    body: Body,
) -> Result<Response, ApiError> {
    let is_request_id_new = options.request_id.is_generated();
    let requires_own_response = options.request_id.requires_own_response();
    let payload =
        (invoke_path.admission).read_payload(target.function_name, body, MAX_PAYLOAD_BYTES);
    let (payload, mut admission_permit) = limit_admission(receipt_time, payload).await??;
    let mut key = create_request_key(target, caller.credential.status.caller.clone(), &payload);
    let destination = limit_admission(receipt_time, find_destination(invoke_path, target)).await?;
    caller.confirm_credential(invoke_path, receipt_time).await?;
    let find_replay = |key| (invoke_path.invoker).find_replay(key, receipt_time + REPLAY_TIMEOUT);
    if !options.is_dry_run
        && let Err(error) = options.request_id.check_uniqueness(&caller.credential)
    {
        // An earlier attempt may have used a gateway of release 0.2.0, or another credential.
        if options.request_id.is_sdk_retry() && find_replay(key).await.is_some() {
            let cause = "the invocation ID may be committed, by this call or by another";
            return Err(ApiError::OutcomeUnknown(cause.to_owned()));
        }
        return Err(error);
    }
    let resolve_replay = |outcome, key| {
        resolve_replay(
            invoke_path,
            &options.request_id,
            outcome,
            key,
            &payload,
            receipt_time,
        )
    };
    let destination = match destination? {
        Destination::Route(_)
            if !options.is_dry_run
                && !(invoke_path.invoker).admits_attempt(invoke_path.max_starved_attempt_count) =>
        {
            let cause = "the gateway is short of CPU time".to_owned();
            Destination::ReplayOnly(ApiError::Refused(cause))
        }
        destination => destination,
    };
    let mut deadline = receipt_time + REPLAY_TIMEOUT;
    let outcome = match destination {
        Destination::Route(_) if options.is_dry_run => {
            return Ok(StatusCode::NO_CONTENT.into_response());
        }
        Destination::Route(route) => {
            observation.version = Some(Arc::clone(&route.metrics));
            let admission = async {
                admission_permit.start_invocation(route.get_max_concurrent_requests())?;
                complete_request_key(invoke_path, &mut key, &payload, receipt_time).await
            };
            match admission.await {
                Ok(()) => {
                    deadline = receipt_time + route.get_attempt_timeout();
                    let invocation = Invocation {
                        key,
                        is_request_id_new,
                        requires_own_response,
                        qualifier: target.qualifier,
                        payload,
                        requests_log_tail: options.requests_log_tail,
                        _admission_permit: admission_permit,
                        deadline,
                        route,
                    };
                    invoke_path.invoker.run_invocation(invocation).await
                }
                Err(refusal) if is_request_id_new => return Err(refusal),
                // A replay needs no worker.
                Err(refusal) => {
                    let outcome = timeout(REFUSAL_LOOKUP_TIMEOUT, find_replay(key.clone()))
                        .await
                        .unwrap_or_default()
                        .filter(|outcome| !matches!(outcome, Outcome::Unavailable(_)));
                    resolve_replay(outcome.ok_or(refusal)?, key).await
                }
            }
        }
        Destination::ReplayOnly(error) if is_request_id_new || options.is_dry_run => {
            return Err(error);
        }
        Destination::ReplayOnly(error) => {
            resolve_replay(find_replay(key.clone()).await.ok_or(error)?, key).await
        }
    };
    let admit_response = |content| {
        invoke_path
            .admission
            .admit_response(target.function_name, content)
    };
    let (version_id, log_tail, mut response) = match outcome {
        Outcome::Acknowledged(mut acknowledgement) => {
            observation.timings = take(&mut acknowledgement.timings);
            let stored = &mut acknowledgement.response;
            stored.body = admit_response(take(&mut stored.body)).await?;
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
            let response = build_response(admit_response(document.body).await?, is_replayed);
            (
                document.version_id,
                document.log_tail,
                ([(FUNCTION_ERROR, "Unhandled")], response).into_response(),
            )
        }
        Outcome::Conflict => return Err(options.request_id.describe_conflict()),
        Outcome::CallerConflict => return Err(ApiError::CallerConflict),
        Outcome::ForeignCommit => return Err(ApiError::InvocationIdConflict),
        Outcome::Refused(cause) => return Err(ApiError::Refused(cause)),
        Outcome::Unavailable(cause) => return Err(ApiError::OutcomeUnknown(cause)),
        Outcome::TimedOut => return Err(ApiError::TimedOut),
    };
    if let Some(number) = find_version_number(invoke_path, version_id, deadline).await {
        response
            .headers_mut()
            .insert(EXECUTED_VERSION, number.into());
    }
    // The output would be that of another attempt, or of an execution that was discarded.
    let log_tail = if is_replay(response.headers()) {
        ""
    } else {
        &log_tail
    };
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
