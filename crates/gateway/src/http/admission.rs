//! Bounds on concurrent requests and on the memory that their bodies hold.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::error::ApiError;

/// Shorter than the timeout of an attempt, which it is part of.
pub const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// For management requests, which may share a slow link with many others.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// A socket accepts a response of this size at once, so the gateway does not hold it.
const SMALL_RESPONSE_BYTES: usize = 16 * 1024;

/// The share of the gateway's capacity that one request holds until this is dropped.
pub struct AdmissionPermit {
    _request_permit: OwnedSemaphorePermit,
    _byte_permit: OwnedSemaphorePermit,
}

struct CountedBytes {
    content: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

pub struct Admission {
    requests: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
}

impl Admission {
    pub fn new(max_request_count: usize, max_buffered_bytes: usize) -> Self {
        Self {
            requests: Arc::new(Semaphore::new(max_request_count)),
            bytes: Arc::new(Semaphore::new(max_buffered_bytes)),
        }
    }

    /// Reads a body of at most `max_bytes`, and refuses a larger declared length without reading.
    pub async fn read_body(
        &self,
        body: Body,
        max_bytes: usize,
        body_timeout: Duration,
    ) -> Result<(Bytes, AdmissionPermit), ApiError> {
        let (bytes, byte_permit) = timeout(body_timeout, self.collect_frames(body, max_bytes))
            .await
            .map_err(|_| {
                ApiError::InvalidRequest(format!("the body did not arrive within {body_timeout:?}"))
            })??;
        // A refusal after the body has been read leaves the connection reusable.
        let permit = AdmissionPermit {
            _request_permit: acquire_permits(&self.requests, 1, "concurrent requests")
                .map_err(ApiError::Refused)?,
            _byte_permit: byte_permit,
        };
        Ok((bytes, permit))
    }

    /// Counts `content` as buffered until it has been sent.
    pub fn admit_response(&self, content: Bytes) -> Result<Bytes, ApiError> {
        if content.len() <= SMALL_RESPONSE_BYTES {
            return Ok(content);
        }
        // A handler may have run, so this cannot be a refusal.
        let _permit = acquire_permits(&self.bytes, content.len(), "buffered bytes")
            .map_err(ApiError::OutcomeUnknown)?;
        Ok(Bytes::from_owner(CountedBytes { content, _permit }))
    }

    /// Counts bytes as they arrive, so that a slow client reserves no memory in advance.
    async fn collect_frames(
        &self,
        mut body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, OwnedSemaphorePermit), ApiError> {
        if body.size_hint().lower() > max_bytes as u64 {
            return Err(ApiError::TooLarge { max_bytes });
        }
        let acquire_bytes = |count| {
            acquire_permits(&self.bytes, count, "buffered bytes").map_err(ApiError::Refused)
        };
        let mut permit = acquire_bytes(0)?;
        let mut content = Vec::new();
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|_| {
                ApiError::InvalidRequest("the body is truncated or malformed".to_owned())
            })?;
            let data = frame.into_data().unwrap_or_default();
            if content.len() + data.len() > max_bytes {
                return Err(ApiError::TooLarge { max_bytes });
            }
            permit.merge(acquire_bytes(data.len())?);
            content.extend_from_slice(&data);
        }
        Ok((content.into_boxed_slice().into(), permit))
    }
}

fn acquire_permits(
    semaphore: &Arc<Semaphore>,
    count: usize,
    resource: &str,
) -> Result<OwnedSemaphorePermit, String> {
    Arc::clone(semaphore)
        .try_acquire_many_owned(u32::try_from(count).unwrap_or(u32::MAX))
        .map_err(|_| format!("the gateway is at its limit of {resource}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn full_gateway_refuses_until_a_request_ends() {
        let admission = Admission::new(2, 10);
        let read_body = |text| admission.read_body(Body::from(text), 100, UPLOAD_TIMEOUT);
        let is_refused = |result, resource| match result {
            Err(ApiError::Refused(cause)) => cause.ends_with(resource),
            _ => false,
        };
        let first = read_body("123456").await.unwrap();
        assert!(is_refused(read_body("12345").await, "bytes"));
        let _second = read_body("1234").await.unwrap();
        assert!(is_refused(read_body("").await, "requests"));
        drop(first);
        assert_eq!(read_body("123456").await.unwrap().0, "123456");
    }

    #[test]
    fn large_response_counts_until_it_is_dropped() {
        let admission = Admission::new(1, 100_000);
        let admit_response = |size| admission.admit_response(vec![0; size].into());
        let unsent = admit_response(100_000).unwrap();
        assert!(matches!(
            admit_response(50_000),
            Err(ApiError::OutcomeUnknown(_))
        ));
        assert!(admit_response(100).is_ok());
        drop(unsent);
        assert!(admit_response(50_000).is_ok());
    }
}
