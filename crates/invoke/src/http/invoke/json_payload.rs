//! Lambda's error for a payload that is not JSON.
//!
//! It replaces only a function error. An earlier check would refuse the retries of committed
//! requests, and payloads that the function accepts, such as those with `NaN`.

use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use serde::de::IgnoredAny;

use crate::error::ApiError;

pub(super) fn is_declared_json(headers: &HeaderMap) -> bool {
    let media_type = headers
        .get(CONTENT_TYPE)
        .and_then(|value| value.to_str().ok()?.split(';').next());
    media_type.is_some_and(|name| name.trim().eq_ignore_ascii_case("application/json"))
}

/// A function gets an empty `payload` as `{}`.
pub(super) fn check_json_syntax(payload: &[u8]) -> Result<(), ApiError> {
    match serde_json::from_slice::<IgnoredAny>(payload) {
        Err(error) if !payload.is_empty() => Err(ApiError::InvalidJson {
            line: error.line(),
            column: error.column(),
        }),
        _ => Ok(()),
    }
}
