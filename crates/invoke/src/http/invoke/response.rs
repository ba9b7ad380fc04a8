//! The HTTP response for an attempt's outcome, and its classification.

use std::fmt::Write;
use std::mem::take;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use clonesafe_protocol::identifiers::format_worker_id;
use clonesafe_protocol::rpc::PhaseTiming;
use tokio::time::Instant;

use super::options::Options;
use crate::attempts::{Acknowledgement, Outcome};
use crate::cell::Cell;
use crate::error::ApiError;
use crate::http::qualifier::find_version_number;
use crate::metrics::{Observation, RequestOutcome};
use crate::state::InvokePath;

const EXECUTED_VERSION: HeaderName = HeaderName::from_static("x-amz-executed-version");
const FUNCTION_ERROR: HeaderName = HeaderName::from_static("x-amz-function-error");
const GENERATION: HeaderName = HeaderName::from_static("clonesafe-generation");
const LOG_RESULT: HeaderName = HeaderName::from_static("x-amz-log-result");
const REPLAYED: HeaderName = HeaderName::from_static("clonesafe-replayed");
const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");
const START: HeaderName = HeaderName::from_static("clonesafe-start");
const WORKER_ID: HeaderName = HeaderName::from_static("clonesafe-worker-id");

pub(super) async fn encode_outcome(
    invoke_path: &InvokePath,
    cell: &Cell,
    function_name: &str,
    options: &Options,
    outcome: Outcome,
    deadline: Instant,
    observation: &mut Observation<'_>,
) -> Result<Response, ApiError> {
    let admit_response = |content| invoke_path.admission.admit_response(function_name, content);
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
        Outcome::Erased { .. } => return Err(ApiError::ErasedResponse),
        Outcome::ForeignCommit => return Err(ApiError::InvocationIdConflict),
        Outcome::Refused(cause) => return Err(ApiError::Refused(cause)),
        Outcome::Unavailable(cause) => return Err(ApiError::OutcomeUnknown(cause)),
        Outcome::TimedOut => return Err(ApiError::TimedOut),
    };
    if let Some(number) = find_version_number(cell, version_id, deadline).await {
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

fn is_replay(headers: &HeaderMap) -> bool {
    headers.get(REPLAYED).is_some_and(|value| value == "true")
}

pub(super) fn classify_response(response: &Result<Response, ApiError>) -> RequestOutcome {
    match response {
        Ok(response) if response.status() == StatusCode::NO_CONTENT => RequestOutcome::DryRun,
        Ok(response) if response.status() == StatusCode::ACCEPTED => RequestOutcome::Accepted,
        Ok(response) => match response.headers() {
            headers if headers.contains_key(FUNCTION_ERROR) => RequestOutcome::FunctionError,
            headers if is_replay(headers) => RequestOutcome::Replayed,
            _ => RequestOutcome::Committed,
        },
        Err(ApiError::ErasedResponse) => RequestOutcome::Replayed,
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
pub(super) fn describe_unusual_response(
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
