//! The request ID that a client has sent, and what its header says about earlier attempts.

use axum::http::{HeaderMap, HeaderValue};
use clonesafe_faults::is_injected;
use clonesafe_protocol::identifiers::is_valid_request_id;

use super::error::ApiError;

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

pub(super) struct ClientRequestId {
    pub text: String,
    header_name: &'static str,
    /// An AWS SDK generated the ID, and has not sent this call before. Callers that were restored from
    /// one snapshot generate the same IDs, so another attempt's commit is another call's.
    pub is_first_sdk_attempt: bool,
}

impl ClientRequestId {
    pub fn parse_headers(headers: &HeaderMap) -> Result<Option<Self>, ApiError> {
        let find_header =
            |names: [&'static str; 2]| names.into_iter().find(|name| headers.contains_key(*name));
        let explicit_name = find_header([IDEMPOTENCY_KEY, EXECUTION_NAME]);
        let Some(header_name) = explicit_name.or_else(|| {
            find_header([SDK_INVOCATION_ID, PHP_INVOCATION_ID])
                .filter(|_| !is_injected("ignore_sdk_invocation_id"))
        }) else {
            return Ok(None);
        };
        let mut values = headers.get_all(header_name).into_iter();
        match (values.next().map(HeaderValue::to_str), values.next()) {
            (Some(Ok(text)), None) if is_valid_request_id(text) => Ok(Some(Self {
                text: text.to_owned(),
                header_name,
                is_first_sdk_attempt: explicit_name.is_none() && is_first_attempt(headers),
            })),
            _ => Err(ApiError::InvalidRequest(format!(
                "{header_name} must appear once, with 1 to 255 visible ASCII characters"
            ))),
        }
    }

    /// Returns the error for an ID that is committed with another payload.
    pub fn describe_conflict(&self) -> ApiError {
        match self.header_name {
            EXECUTION_NAME => ApiError::ExecutionNameConflict,
            _ if self.is_first_sdk_attempt => ApiError::InvocationIdConflict,
            _ => ApiError::Conflict,
        }
    }
}

fn is_first_attempt(headers: &HeaderMap) -> bool {
    let get_text = |name| headers.get(name)?.to_str().ok();
    let is_first = match get_text(SDK_REQUEST) {
        Some(text) => text.split(';').any(|field| field.trim() == "attempt=1"),
        None => (RETRY_HEADERS.into_iter().find_map(get_text))
            .is_some_and(|text| text.starts_with("0/")),
    };
    is_first && !is_injected("ignore_attempt_number")
}
