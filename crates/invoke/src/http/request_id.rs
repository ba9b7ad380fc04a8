//! An invocation's request ID, and what its headers say about earlier attempts.

use std::sync::Arc;

use axum::extract::{RawPathParams, Request};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, RequestExt};
use clonesafe_faults::is_injected;
use clonesafe_protocol::identifiers::is_valid_request_id;
use uuid::Uuid;

use super::qualifier::split_function_reference;
use super::user_agent::has_unique_invocation_ids;
use crate::access::{Credential, SIGNATURE_SCHEME};
use crate::error::{ApiError, COMMITTED};
use crate::state::InvokePath;

pub(super) const IDEMPOTENCY_KEY: &str = "Idempotency-Key";
pub(super) const EXECUTION_NAME: &str = "X-Amz-Durable-Execution-Name";
/// AWS SDKs generate it for each call, and repeat it in each retry.
pub(super) const SDK_INVOCATION_ID: &str = "Amz-Sdk-Invocation-Id";
/// The same, from older PHP SDKs.
const PHP_INVOCATION_ID: &str = "Aws-Sdk-Invocation-Id";
/// As in `attempt=1; max=3`.
const SDK_REQUEST: &str = "Amz-Sdk-Request";
/// `RETRY_COUNT/DELAY`, from older PHP and Java SDKs.
const RETRY_HEADERS: [&str; 2] = ["Aws-Sdk-Retry", "Amz-Sdk-Retry"];

const RESPONSE_HEADERS: [HeaderName; 2] = [
    HeaderName::from_static("clonesafe-request-id"),
    HeaderName::from_static("x-amzn-requestid"),
];

#[derive(Clone)]
pub struct RequestId {
    pub text: String,
    /// `None` if the gateway generated the ID.
    header_name: Option<&'static str>,
    /// From 1, if an AWS SDK has sent it.
    attempt_number: Option<u32>,
    is_signed: bool,
    /// Whether `User-Agent` names a client whose invocation IDs cannot repeat.
    is_known_client: bool,
}

/// The extension of every invocation. An error is reported only after the authorization.
pub type ParsedRequestId = Result<RequestId, String>;

/// Precedes the authorization, so that its errors have the request ID too.
pub async fn identify_request(
    Extension(invoke_path): Extension<Arc<InvokePath>>,
    mut request: Request,
    next: Next,
) -> Response {
    // A read stores nothing, so its key must not select a stored response.
    let mut parsed_id = match request.method().is_safe() {
        true => RequestId::parse_headers(&HeaderMap::new()),
        false => RequestId::parse_headers(request.headers()),
    };
    if let Ok(request_id) = &mut parsed_id
        && request_id.is_generated()
        && invoke_path.cells.len() > 1
    {
        Box::pin(avoid_stalled_cells(
            &invoke_path,
            &mut request,
            &mut request_id.text,
        ))
        .await;
    }
    request.extensions_mut().insert(parsed_id.clone());
    let mut response = next.run(request).await;
    let Ok(request_id) = parsed_id else {
        return response;
    };
    if response.status() == StatusCode::TOO_MANY_REQUESTS
        && request_id.is_sdk_retry()
        && !response.headers().contains_key(COMMITTED)
    {
        let refusal = ApiError::Refused("the gateway refused this retry".to_owned());
        response = request_id.convert_refusal(refusal).into_response();
    }
    let headers = RESPONSE_HEADERS.map(|name| (name, request_id.text.clone()));
    (headers, response).into_response()
}

/// Replaces `generated_id` until its bucket is in a cell that answers, if there is one.
async fn avoid_stalled_cells(
    invoke_path: &InvokePath,
    request: &mut Request,
    generated_id: &mut String,
) {
    let is_stalled = Vec::from_iter(invoke_path.cells.iter().map(|cell| cell.is_stalled()));
    if !is_stalled.contains(&true) || !is_stalled.contains(&false) {
        return;
    }
    let parameters = request.extract_parts::<RawPathParams>().await;
    let reference = parameters.iter().flatten().next();
    let Some((function_name, _)) = reference.and_then(|(_, text)| split_function_reference(text))
    else {
        return;
    };
    let directory = &invoke_path.cell_directory;
    while is_stalled[directory
        .find_bucket_cell(function_name, generated_id)
        .await]
    {
        *generated_id = Uuid::now_v7().to_string();
    }
}

impl RequestId {
    fn parse_headers(headers: &HeaderMap) -> ParsedRequestId {
        let header_name = [
            IDEMPOTENCY_KEY,
            EXECUTION_NAME,
            SDK_INVOCATION_ID,
            PHP_INVOCATION_ID,
        ]
        .into_iter()
        .find(|name| headers.contains_key(*name))
        .filter(|name| *name != SDK_INVOCATION_ID || !is_injected("ignore_sdk_invocation_id"));
        let text = match header_name {
            None => Uuid::now_v7().to_string(),
            Some(name) => {
                let mut values = headers.get_all(name).into_iter();
                match (values.next().map(HeaderValue::to_str), values.next()) {
                    (Some(Ok(text)), None) if is_valid_request_id(text) => text.to_owned(),
                    _ => {
                        return Err(format!(
                            "{name} must appear once, with 1 to 255 visible ASCII characters"
                        ));
                    }
                }
            }
        };
        let authorization = headers.get(AUTHORIZATION).map(HeaderValue::as_bytes);
        Ok(Self {
            text,
            header_name,
            attempt_number: parse_attempt_number(headers),
            is_known_client: has_unique_invocation_ids(headers),
            is_signed: authorization
                .is_some_and(|value| value.starts_with(SIGNATURE_SCHEME.as_bytes())),
        })
    }

    pub fn is_generated(&self) -> bool {
        self.header_name.is_none()
    }

    /// Refuses a signed request without an ID, because each of its client's retries would commit.
    pub fn check_retry_safety(&self) -> Result<(), ApiError> {
        if self.is_signed && self.is_generated() && !is_injected("ignore_sdk_invocation_id") {
            return Err(ApiError::InvalidRequest(format!(
                "a signed invocation needs a request ID, because AWS clients retry by themselves \
                 and each retry would commit again; upgrade to an AWS SDK or CLI that sends \
                 {SDK_INVOCATION_ID}, or send the header {IDEMPOTENCY_KEY}"
            )));
        }
        Ok(())
    }

    fn is_invocation_id(&self) -> bool {
        matches!(
            self.header_name,
            Some(SDK_INVOCATION_ID | PHP_INVOCATION_ID)
        )
    }

    /// Refuses an invocation ID that two calls can share, because the second call's retry would get
    /// the first one's response.
    pub fn check_uniqueness(&self, credential: &Credential) -> Result<(), ApiError> {
        if !self.is_invocation_id()
            || self.is_known_client
            || credential.status.trusts_invocation_ids
        {
            return Ok(());
        }
        Err(ApiError::InvalidRequest(format!(
            "this client's {SDK_INVOCATION_ID} can repeat, so it is not accepted as a request ID; \
             pass DurableExecutionName or the header {IDEMPOTENCY_KEY}. If the client's process is \
             never restored from a snapshot or forked, a credential with --trust-invocation-ids also works"
        )))
    }

    /// Returns whether an AWS SDK generated the ID, and has not sent this call before. Callers that
    /// were restored from one snapshot generate the same IDs, so another attempt's commit may be
    /// another call's.
    pub fn requires_own_response(&self) -> bool {
        self.is_invocation_id() && self.attempt_number == Some(1)
    }

    pub fn is_sdk_retry(&self) -> bool {
        self.attempt_number > Some(1)
    }

    /// An AWS SDK reports only the last attempt's error, and 429 would claim that no handler ran.
    pub fn convert_refusal(&self, error: ApiError) -> ApiError {
        match error {
            ApiError::Refused(cause) if self.is_sdk_retry() => ApiError::OutcomeUnknown(format!(
                "{cause}, and an earlier attempt of this call may have committed"
            )),
            error => error,
        }
    }

    /// Returns the error for an ID that is committed with another payload.
    pub fn describe_conflict(&self) -> ApiError {
        match self.header_name {
            Some(EXECUTION_NAME) => ApiError::ExecutionNameConflict,
            _ if self.requires_own_response() => ApiError::InvocationIdConflict,
            _ => ApiError::Conflict,
        }
    }
}

fn parse_attempt_number(headers: &HeaderMap) -> Option<u32> {
    let get_text = |name| headers.get(name)?.to_str().ok();
    if let Some(text) = get_text(SDK_REQUEST) {
        let mut fields = text.split(';').map(str::trim);
        return fields.find_map(|field| field.strip_prefix("attempt=")?.parse().ok());
    }
    let text = RETRY_HEADERS.into_iter().find_map(get_text)?;
    text.split('/').next()?.parse::<u32>().ok()?.checked_add(1)
}
