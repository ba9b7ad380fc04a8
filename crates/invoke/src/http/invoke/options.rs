//! What an invocation's headers and query select.

use axum::http::{HeaderMap, HeaderValue};
use clonesafe_protocol::lambda::is_valid_trace_header;
use clonesafe_protocol::messages::{DELAY_HEADER, MAX_DELAY_S};
use schemars::JsonSchema;
use serde::Deserialize;

use super::json_payload::is_declared_json;
use super::route_request::RouteRequest;
use crate::error::ApiError;
use crate::http::request_id::{
    EXECUTION_NAME, IDEMPOTENCY_KEY, ParsedRequestId, RequestId, SDK_INVOCATION_ID,
};

const INVOCATION_TYPE: &str = "X-Amz-Invocation-Type";
const LOG_TYPE: &str = "X-Amz-Log-Type";
const UNSUPPORTED_HEADERS: [&str; 2] = ["X-Amz-Client-Context", "X-Amz-Tenant-Id"];

pub const OPTION_HEADERS: [&str; 6] = [
    IDEMPOTENCY_KEY,
    EXECUTION_NAME,
    SDK_INVOCATION_ID,
    INVOCATION_TYPE,
    LOG_TYPE,
    DELAY_HEADER,
];

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InvokeQuery {
    /// `$LATEST` or a version number.
    #[serde(rename = "Qualifier")]
    pub(super) qualifier: Option<String>,
}

/// What a request's headers select.
pub(super) struct Options {
    pub request_id: RequestId,
    pub is_dry_run: bool,
    /// Set for an invocation of type `Event`.
    pub event_delay_s: Option<u32>,
    pub requests_log_tail: bool,
    pub traceparent: String,
    pub aws_trace_header: String,
    pub is_declared_json: bool,
    pub route_request: Option<Box<RouteRequest>>,
}

/// Returns an empty string for a missing or invalid header, which is no reason to fail a request.
pub(super) fn get_aws_trace_header(headers: &HeaderMap) -> String {
    let value = headers
        .get("x-amzn-trace-id")
        .and_then(|value| value.to_str().ok());
    value
        .filter(|value| is_valid_trace_header(value))
        .unwrap_or_default()
        .to_owned()
}

/// Refuses the options of Lambda's API that are not supported, since ignoring one could do harm.
pub(super) fn parse_options(
    headers: &HeaderMap,
    request_id: ParsedRequestId,
) -> Result<Options, ApiError> {
    let refuse = |message: &str| Err(ApiError::InvalidRequest(message.to_owned()));
    if let Some(name) = UNSUPPORTED_HEADERS
        .iter()
        .find(|name| headers.contains_key(**name))
    {
        return refuse(&format!(
            "{name} is not supported; put the data in the payload"
        ));
    }
    let (is_dry_run, is_event) = match headers.get(INVOCATION_TYPE).map(HeaderValue::as_bytes) {
        None | Some(b"RequestResponse") => (false, false),
        Some(b"DryRun") => (true, false),
        Some(b"Event") => (false, true),
        _ => {
            return refuse("X-Amz-Invocation-Type must be RequestResponse, Event or DryRun");
        }
    };
    let delay_s = parse_delay(headers)?;
    if delay_s.is_some() && !is_event {
        return refuse(&format!("{DELAY_HEADER} needs {INVOCATION_TYPE}: Event"));
    }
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
        traceparent: String::new(),
        aws_trace_header: get_aws_trace_header(headers),
        is_declared_json: is_declared_json(headers),
        route_request: None,
        request_id,
        is_dry_run,
        event_delay_s: is_event.then(|| delay_s.unwrap_or(0)),
    })
}

fn parse_delay(headers: &HeaderMap) -> Result<Option<u32>, ApiError> {
    let mut values = headers.get_all(DELAY_HEADER).into_iter();
    let parse_value = |value: &HeaderValue| value.to_str().ok()?.parse().ok();
    match (values.next().map(parse_value), values.next()) {
        (None, _) => Ok(None),
        (Some(Some(delay_s @ ..=MAX_DELAY_S)), None) => Ok(Some(delay_s)),
        _ => Err(ApiError::InvalidRequest(format!(
            "{DELAY_HEADER} must appear once, with an integer from 0 to {MAX_DELAY_S}, which is 90 days"
        ))),
    }
}
