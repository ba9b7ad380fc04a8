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

/// The share of the gateway's capacity that one request holds until this is dropped.
pub struct AdmissionPermit {
    _request_permit: OwnedSemaphorePermit,
    _byte_permit: OwnedSemaphorePermit,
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
            _request_permit: acquire_permits(&self.requests, 1, "concurrent requests")?,
            _byte_permit: byte_permit,
        };
        Ok((bytes, permit))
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
        let acquire_bytes = |count| acquire_permits(&self.bytes, count, "buffered request bytes");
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
) -> Result<OwnedSemaphorePermit, ApiError> {
    Arc::clone(semaphore)
        .try_acquire_many_owned(u32::try_from(count).unwrap_or(u32::MAX))
        .map_err(|_| ApiError::Refused(format!("the gateway is at its limit of {resource}")))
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
}
