//! Converts the Invoke API's response to that of an HTTP route.

use axum::body::{Body, to_bytes};
use axum::http::header::{
    CONTENT_LENGTH, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::Response;
use clonesafe_faults::is_injected;
use clonesafe_protocol::http_event::is_reserved_header;
use clonesafe_protocol::http_response::{HttpResponse, can_discard_status};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::admission::Admission;
use crate::error::{ApiError, COMMITTED};
use crate::metrics::RequestOutcome;

/// Without `allow-same-origin`, a page has an origin of its own, and cannot read the status page's
/// storage. A browser enforces every policy, so a handler's own cannot relax this one.
const SANDBOX_POLICY: &str =
    "sandbox allow-downloads allow-forms allow-modals allow-popups allow-scripts";
/// The gateway's own headers, and those that a browser applies to the gateway's whole origin.
const GATEWAY_HEADERS: [&str; 9] = [
    "alt-svc",
    "clear-site-data",
    "content-length",
    "date",
    "nel",
    "report-to",
    "server-timing",
    "service-worker-allowed",
    "strict-transport-security",
];

/// A route's client gets no stack trace.
#[derive(Default, Deserialize, Serialize)]
#[serde(default, rename_all = "camelCase")]
struct ErrorDocument<'a> {
    error_type: String,
    error_message: String,
    #[serde(skip_serializing)]
    status_code: u16,
    #[serde(borrow, skip_serializing)]
    response: Option<&'a RawValue>,
}

impl ErrorDocument<'_> {
    /// Returns the response that the host has discarded for its status. A handler can post such a
    /// document itself, so no other status is accepted.
    fn parse_discarded_response(&self) -> Option<HttpResponse> {
        let status = StatusCode::from_u16(self.status_code).ok()?;
        let response = HttpResponse::parse_json(self.response?.get().as_bytes()).ok()?;
        can_discard_status(self.status_code.into()).then_some(HttpResponse { status, ..response })
    }
}

fn convert_function_error(json: &[u8]) -> HttpResponse {
    let document: ErrorDocument = serde_json::from_slice(json).unwrap_or_default();
    document.parse_discarded_response().unwrap_or_else(|| {
        let body = serde_json::to_vec(&document).expect("strings are serializable");
        HttpResponse::create_json_response(StatusCode::INTERNAL_SERVER_ERROR, body.into())
    })
}

fn is_gateway_header(name: &str) -> bool {
    is_reserved_header(name) || name.starts_with("x-amz") || GATEWAY_HEADERS.contains(&name)
}

/// `response` has a handler's result, and `outcome` is its classification.
pub(super) async fn convert_response(
    admission: &Admission,
    function_name: &str,
    method: &Method,
    outcome: RequestOutcome,
    response: Response,
) -> Result<Response, ApiError> {
    let (mut parts, json) = response.into_parts();
    let json = to_bytes(json, usize::MAX)
        .await
        .expect("the body is in memory");
    let HttpResponse {
        status,
        headers,
        body,
    } = match outcome {
        RequestOutcome::FunctionError => convert_function_error(&json),
        _ => HttpResponse::parse_json(&json)
            .map_err(|error| ApiError::OutcomeUnknown(error.to_string()))?,
    };
    drop(json);
    let body = admission.admit_response(function_name, body).await?;

    parts.status = status;
    parts.headers.remove(CONTENT_TYPE);
    let is_committed = matches!(
        outcome,
        RequestOutcome::Committed | RequestOutcome::Replayed
    );
    let committed = HeaderValue::from_static(if is_committed { "true" } else { "false" });
    parts.headers.insert(COMMITTED, committed);
    for (name, value) in &headers {
        if !is_gateway_header(name.as_str()) || is_injected("forward_gateway_headers") {
            parts.headers.append(name, value.clone());
        }
    }
    if !is_injected("skip_page_sandbox") {
        parts.headers.append(
            CONTENT_SECURITY_POLICY,
            HeaderValue::from_static(SANDBOX_POLICY),
        );
    }
    parts
        .headers
        .insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if matches!(status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED) {
        return Ok(Response::from_parts(parts, Body::empty()));
    }
    let declared_length = headers
        .get(CONTENT_LENGTH)
        .filter(|_| method == Method::HEAD);
    let declared_length = declared_length.and_then(|value| value.to_str().ok()?.parse().ok());
    parts
        .headers
        .insert(CONTENT_LENGTH, declared_length.unwrap_or(body.len()).into());
    Ok(Response::from_parts(parts, body.into()))
}
