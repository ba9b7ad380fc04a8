//! Error responses in the shape of the AWS Lambda API.

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use clonesafe_database::DatabaseError;
use clonesafe_protocol::api::ErrorBody;

use crate::versions::VersionError;

pub(crate) const COMMITTED: &str = "clonesafe-committed";

/// No message holds any part of a payload or a credential.
#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    #[error("{0}")]
    InvalidRequest(String),
    #[error(
        "the request body is not JSON at line {line}, column {column}; the function failed, and this attempt committed nothing"
    )]
    InvalidJson { line: usize, column: usize },
    #[error("{message}")]
    Unauthenticated {
        message: &'static str,
        is_signed: bool,
    },
    #[error("{0}")]
    InvalidSignature(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Superseded(String),
    #[error("{0}")]
    ExpiredCursor(String),
    #[error(
        "the API has no operation with this method and path; of the AWS Lambda API, only Invoke is supported"
    )]
    UnknownOperation,
    #[error("the request body exceeds the limit of {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error(
        "the Idempotency-Key is already committed with another payload; `clonesafe request` shows \
         that commit, and a new key would commit in addition to it"
    )]
    Conflict,
    #[error(
        "the DurableExecutionName is already committed with another payload; `clonesafe request` \
         shows that commit, and a new name would commit in addition to it"
    )]
    ExecutionNameConflict,
    #[error(
        "another attempt has committed this Amz-Sdk-Invocation-Id, and this attempt committed \
         nothing. Either another caller generated the same ID, or a proxy resent this call and the \
         commit is your own. Check with `clonesafe request` before you call again, and send an \
         Idempotency-Key to prevent this"
    )]
    InvocationIdConflict,
    #[error(
        "the request ID is committed by another caller; a new key would commit in addition. If this \
         credential replaces that caller's, run `clonesafe credentials set-caller` and retry"
    )]
    CallerConflict,
    /// Has the status and the type of its conflict with a commit.
    #[error(
        "the request ID belongs to a message with {}, which is pending, a dead letter or cancelled; \
         `clonesafe messages list` shows the first two, and a new key would commit in addition to them",
        describe_difference(.0)
    )]
    MessageConflict(Box<ApiError>),
    #[error("{0}; retry later")]
    Refused(String),
    #[error("{0}; the outcome is unknown, so retry with the same Idempotency-Key")]
    OutcomeUnknown(String),
    #[error("the deadline passed; the outcome is unknown, so retry with the same Idempotency-Key")]
    TimedOut,
    #[error("{0}")]
    Unavailable(String),
}

impl ApiError {
    pub fn get_status_and_type(&self) -> (StatusCode, &'static str) {
        match self {
            Self::InvalidRequest(_) => (StatusCode::BAD_REQUEST, "InvalidParameterValueException"),
            Self::InvalidJson { .. } => (StatusCode::BAD_REQUEST, "InvalidRequestContentException"),
            // AWS answers a signed request with 403, and has no challenge to offer.
            Self::Unauthenticated {
                is_signed: true, ..
            } => (StatusCode::FORBIDDEN, "UnrecognizedClientException"),
            Self::Unauthenticated { .. } => {
                (StatusCode::UNAUTHORIZED, "UnrecognizedClientException")
            }
            Self::InvalidSignature(_) => (StatusCode::FORBIDDEN, "InvalidSignatureException"),
            Self::Forbidden(_) => (StatusCode::FORBIDDEN, "AccessDeniedException"),
            Self::ExecutionNameConflict => (
                StatusCode::CONFLICT,
                "DurableExecutionAlreadyStartedException",
            ),
            Self::Superseded(_) | Self::InvocationIdConflict => {
                (StatusCode::CONFLICT, "ResourceConflictException")
            }
            Self::CallerConflict => (StatusCode::CONFLICT, "CallerConflictException"),
            Self::MessageConflict(conflict) => conflict.get_status_and_type(),
            Self::ExpiredCursor(_) => (StatusCode::GONE, "ExpiredCursorException"),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, "ResourceNotFoundException"),
            Self::UnknownOperation => (StatusCode::NOT_FOUND, "UnknownOperationException"),
            Self::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, "RequestTooLargeException"),
            Self::Conflict => (
                StatusCode::UNPROCESSABLE_ENTITY,
                "IdempotencyConflictException",
            ),
            Self::Refused(_) => (StatusCode::TOO_MANY_REQUESTS, "TooManyRequestsException"),
            Self::OutcomeUnknown(_) | Self::Unavailable(_) => (
                StatusCode::SERVICE_UNAVAILABLE,
                "ServiceUnavailableException",
            ),
            Self::TimedOut => (StatusCode::GATEWAY_TIMEOUT, "GatewayTimeoutException"),
        }
    }
}

fn describe_difference(conflict: &ApiError) -> &'static str {
    match conflict {
        ApiError::CallerConflict => "another caller",
        ApiError::InvocationIdConflict => {
            "the same Amz-Sdk-Invocation-Id, of this call or of another"
        }
        _ => "another payload",
    }
}

impl From<DatabaseError> for ApiError {
    fn from(error: DatabaseError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<VersionError> for ApiError {
    fn from(error: VersionError) -> Self {
        let message = error.to_string();
        match error {
            VersionError::Database(_) => Self::Unavailable(message),
            VersionError::Superseded(_) => Self::Superseded(message),
            _ => Self::NotFound(message),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (status, error_type) = self.get_status_and_type();
        let body = ErrorBody {
            error_type: if status.is_client_error() {
                "User"
            } else {
                "Service"
            }
            .to_owned(),
            message: self.to_string(),
        };
        let mut response = (status, [("x-amzn-errortype", error_type)], Json(body)).into_response();
        let headers = response.headers_mut();
        match self {
            Self::Refused(_) => {
                // AWS SDKs ignore Retry-After, and read milliseconds from this header.
                headers.insert("x-amz-retry-after", HeaderValue::from_static("1000"));
                headers.insert(RETRY_AFTER, HeaderValue::from_static("1"))
            }
            Self::Unauthenticated {
                is_signed: false, ..
            } => headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")),
            Self::CallerConflict => headers.insert(COMMITTED, HeaderValue::from_static("true")),
            _ => None,
        };
        response
    }
}

pub fn create_function_name_error() -> ApiError {
    let message =
        "a function name must have 1 to 64 ASCII letters, digits, hyphens and underscores";
    ApiError::InvalidRequest(message.to_owned())
}
