//! The JSON body of a management request.

use axum::body::Body;
use clonesafe_invoke::ApiError;
use clonesafe_invoke::admission::MAX_DOCUMENT_BYTES;
use serde::de::DeserializeOwned;

use crate::ControlPlane;

/// An error gives only the position, since the text there can be a probe or a secret.
pub(super) async fn read_document<T: DeserializeOwned>(
    control: &ControlPlane,
    body: Body,
) -> Result<T, ApiError> {
    let (content, _permit) = control
        .invoke_path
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
