//! The JSON body of a management request.

use axum::body::Body;
use serde::de::DeserializeOwned;

use super::error::ApiError;
use crate::Gateway;

pub(super) const MAX_DOCUMENT_BYTES: usize = 16 * 1024 * 1024;

/// An error gives only the position, since the text there can be a probe or a secret.
pub(super) async fn read_document<T: DeserializeOwned>(
    gateway: &Gateway,
    body: Body,
) -> Result<T, ApiError> {
    let (content, _permit) = gateway
        .admission
        .read_upload(body, MAX_DOCUMENT_BYTES)
        .await?;
    serde_json::from_slice(&content).map_err(|error| {
        let cause = if error.is_data() {
            "has a missing or unknown field, or a value of the wrong type"
        } else {
            "is not valid JSON"
        };
        let (line, column) = (error.line(), error.column());
        ApiError::InvalidRequest(format!("the body {cause} at line {line}, column {column}"))
    })
}
