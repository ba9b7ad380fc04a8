//! The Invoke API, and the admission, authorization and errors that all routes share.

mod admission;
mod authorization;
mod error;
pub mod invoke;
mod qualifier;
mod request_id;

use std::net::IpAddr;

use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use clonesafe_protocol::deadline::ADMISSION_TIMEOUT;
use tokio::time::{Instant, timeout_at};

pub use self::admission::{Admission, AdmissionPermit};
pub use self::authorization::{Access, Caller, authorize_request};
pub use self::error::ApiError;

pub const JSON_LINES: &str = "application/x-ndjson";
/// The largest body of a management request.
pub const MAX_DOCUMENT_BYTES: usize = 16 * 1024 * 1024;

/// The extension of every request.
#[derive(Clone, Copy)]
pub struct PeerAddress(pub IpAddr);

/// The extension of every request: when the kernel received it. A gateway that is short of CPU time
/// reads it much later.
#[derive(Clone, Copy)]
pub struct ReceiptTime(pub Instant);

impl ReceiptTime {
    /// Refuses an invocation whose `step` does not end within [`ADMISSION_TIMEOUT`] of its receipt.
    async fn limit_admission<T>(
        self,
        step: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let result = timeout_at(self.0 + ADMISSION_TIMEOUT, step).await;
        result.unwrap_or_else(|_| Err(create_late_admission_error()))
    }
}

fn create_late_admission_error() -> ApiError {
    ApiError::Refused(format!(
        "the gateway did not read and route the request within {ADMISSION_TIMEOUT:?}"
    ))
}

pub fn is_stream(response: &Response) -> bool {
    (response.headers().get(CONTENT_TYPE)).is_some_and(|value| value == JSON_LINES)
}

pub fn create_function_name_error() -> ApiError {
    let message =
        "a function name must have 1 to 64 ASCII letters, digits, hyphens and underscores";
    ApiError::InvalidRequest(message.to_owned())
}
