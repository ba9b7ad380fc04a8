//! Bounds on concurrent requests and on the memory that their bodies hold, for each function.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use clonesafe_faults::is_injected;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::error::ApiError;

/// Shorter than the timeout of an attempt, which it is part of.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// For management requests. A deploy sends 16 objects of 2 MiB at once, which takes 268 s at 1 Mbit/s.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(300);
/// Management requests are counted under this name, which no function can have.
const MANAGEMENT_NAME: &str = "";

/// A larger frame is a body that was read before, and needs no copy. A smaller one can be part of a
/// connection's buffer, which it would keep allocated.
const MIN_SHARED_FRAME_BYTES: usize = 512 * 1024;
/// A socket accepts a response of this size at once, so the gateway does not hold it.
const SMALL_RESPONSE_BYTES: usize = 16 * 1024;
/// A function may hold this multiple of what remains free, so it cannot exclude the others. The
/// first gets at most four fifths of a resource, and the next four fifths of the rest.
const SHARE_FACTOR: usize = 4;

#[derive(Clone, Copy)]
enum Resource {
    Requests,
    Bytes,
    /// The requests that count toward the function's `max_concurrent_requests`.
    Invocations,
}

/// Indexed by [`Resource`].
type Amounts = [usize; 3];

struct Usage {
    free: Amounts,
    /// Has no entry for a function that holds nothing.
    by_function: HashMap<Arc<str>, Amounts>,
}

/// The share of the gateway's capacity that one request holds until this is dropped.
pub struct AdmissionPermit {
    usage: Arc<Mutex<Usage>>,
    function_name: Arc<str>,
    amounts: Amounts,
}

impl AdmissionPermit {
    /// Refuses the request if its function has `max_count` invocations on this gateway.
    pub fn start_invocation(&mut self, max_count: usize) -> Result<(), ApiError> {
        if self.acquire_resource(Resource::Invocations, 1, max_count) {
            return Ok(());
        }
        Err(ApiError::Refused(format!(
            "function {} is at its max_concurrent_requests of {max_count} on this gateway",
            self.function_name
        )))
    }

    fn acquire_bytes(&mut self, byte_count: usize) -> Result<(), String> {
        let is_acquired = self.acquire_resource(Resource::Bytes, byte_count, usize::MAX);
        (is_acquired.then_some(())).ok_or_else(|| describe_limit("buffered bytes"))
    }

    /// Returns false if the function would hold more than its share or `max_amount`.
    fn acquire_resource(&mut self, resource: Resource, amount: usize, max_amount: usize) -> bool {
        let index = resource as usize;
        let mut usage = self.usage.lock();
        let Usage { free, by_function } = &mut *usage;
        let held = by_function.get(&self.function_name);
        let new_amount = held.map_or(0, |amounts| amounts[index]) + amount;
        let share = free[index].saturating_mul(SHARE_FACTOR);
        let exceeds_share =
            new_amount > share.min(max_amount) && !is_injected("skip_function_share");
        if amount > free[index] || exceeds_share {
            return false;
        }
        if amount > 0 {
            let name = Arc::clone(&self.function_name);
            by_function.entry(name).or_default()[index] = new_amount;
            free[index] -= amount;
            self.amounts[index] += amount;
        }
        true
    }
}

impl Drop for AdmissionPermit {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        let Usage { free, by_function } = &mut *usage;
        let Some(held) = by_function.get_mut(&self.function_name) else {
            return;
        };
        for (index, amount) in self.amounts.into_iter().enumerate() {
            held[index] -= amount;
            free[index] += amount;
        }
        if *held == Amounts::default() {
            by_function.remove(&self.function_name);
        }
    }
}

struct CountedBytes {
    content: Bytes,
    _permit: AdmissionPermit,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

pub struct Admission(Arc<Mutex<Usage>>);

impl Admission {
    pub fn new(max_request_count: usize, max_buffered_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(Usage {
            free: [max_request_count, max_buffered_bytes, usize::MAX],
            by_function: HashMap::new(),
        })))
    }

    /// Reads a payload of at most `max_bytes`, and refuses a larger declared length without reading.
    pub async fn read_payload(
        &self,
        function_name: &str,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, AdmissionPermit), ApiError> {
        let permit = self.create_permit(function_name);
        read_body(permit, body, max_bytes, PAYLOAD_TIMEOUT).await
    }

    /// [`Self::read_payload`] for a management request.
    pub async fn read_upload(
        &self,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, AdmissionPermit), ApiError> {
        self.read_upload_in_share(MANAGEMENT_NAME, body, max_bytes)
            .await
    }

    pub async fn read_upload_in_share(
        &self,
        share_name: &str,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, AdmissionPermit), ApiError> {
        let permit = self.create_permit(share_name);
        read_body(permit, body, max_bytes, UPLOAD_TIMEOUT).await
    }

    /// Counts `content` as buffered until it has been sent.
    pub fn admit_response(&self, function_name: &str, content: Bytes) -> Result<Bytes, ApiError> {
        if content.len() <= SMALL_RESPONSE_BYTES {
            return Ok(content);
        }
        let mut _permit = self.create_permit(function_name);
        // A handler may have run, so this cannot be a refusal.
        (_permit.acquire_bytes(content.len())).map_err(ApiError::OutcomeUnknown)?;
        Ok(Bytes::from_owner(CountedBytes { content, _permit }))
    }

    fn create_permit(&self, function_name: &str) -> AdmissionPermit {
        AdmissionPermit {
            usage: Arc::clone(&self.0),
            function_name: function_name.into(),
            amounts: Amounts::default(),
        }
    }
}

async fn read_body(
    mut permit: AdmissionPermit,
    body: Body,
    max_bytes: usize,
    body_timeout: Duration,
) -> Result<(Bytes, AdmissionPermit), ApiError> {
    let bytes = timeout(body_timeout, collect_frames(&mut permit, body, max_bytes))
        .await
        .map_err(|_| {
            // The cause can be the network or a pause of this gateway, so the client must retry.
            ApiError::Refused(format!("the body did not arrive within {body_timeout:?}"))
        })??;
    // A refusal after the body has been read leaves the connection reusable.
    if !permit.acquire_resource(Resource::Requests, 1, usize::MAX) {
        return Err(ApiError::Refused(describe_limit("concurrent requests")));
    }
    Ok((bytes, permit))
}

/// Counts bytes as they arrive, so that a slow client reserves no memory in advance.
async fn collect_frames(
    permit: &mut AdmissionPermit,
    mut body: Body,
    max_bytes: usize,
) -> Result<Bytes, ApiError> {
    if body.size_hint().lower() > max_bytes as u64 {
        return Err(ApiError::TooLarge { max_bytes });
    }
    let mut content = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|_| {
            ApiError::InvalidRequest("the body is truncated or malformed".to_owned())
        })?;
        let data = frame.into_data().unwrap_or_default();
        if content.len() + data.len() > max_bytes {
            return Err(ApiError::TooLarge { max_bytes });
        }
        permit
            .acquire_bytes(data.len())
            .map_err(ApiError::Refused)?;
        if content.is_empty() && data.len() >= MIN_SHARED_FRAME_BYTES && body.is_end_stream() {
            return Ok(data);
        }
        content.extend_from_slice(&data);
    }
    Ok(content.into_boxed_slice().into())
}

fn describe_limit(resource_name: &str) -> String {
    format!("the gateway is at its limit of {resource_name}")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Admits requests until one is refused, and checks that `resource_name` is the cause.
    async fn fill_share(
        admission: &Admission,
        function_name: &str,
        payload: &'static str,
        resource_name: &str,
    ) -> Vec<AdmissionPermit> {
        let mut permits = Vec::new();
        loop {
            match admission
                .read_payload(function_name, payload.into(), 100)
                .await
            {
                Ok((_, permit)) => permits.push(permit),
                Err(ApiError::Refused(cause)) if cause.ends_with(resource_name) => return permits,
                Err(error) => panic!("{error}"),
            }
        }
    }

    #[tokio::test]
    async fn burst_leaves_capacity_for_other_functions_and_returns_its_own() {
        for (payload, resource_name) in [("", "requests"), ("0123456789", "bytes")] {
            let admission = Admission::new(if payload.is_empty() { 100 } else { 1000 }, 1000);
            for _ in 0..2 {
                let first = fill_share(&admission, "a", payload, resource_name).await;
                let second = fill_share(&admission, "b", payload, resource_name).await;
                let third = fill_share(&admission, "c", payload, resource_name).await;
                assert_eq!([first.len(), second.len(), third.len()], [80, 16, 4]);
            }
            assert!(admission.0.lock().by_function.is_empty());
        }
    }

    #[test]
    fn burst_takes_all_capacity_without_the_share() {
        clonesafe_test_support::assert_test_fails(
            "http::admission::tests::burst_leaves_capacity_for_other_functions_and_returns_its_own",
            "skip_function_share",
            "[100, 0, 0]",
        );
    }

    #[tokio::test(start_paused = true)]
    async fn upload_may_take_as_long_as_a_deploy_needs_at_one_megabit() {
        let body = Body::from_stream(futures::stream::once(async {
            tokio::time::sleep(Duration::from_secs(268)).await;
            Ok::<_, std::io::Error>("content")
        }));
        let result = Admission::new(1, 100).read_upload(body, 100).await;
        assert_eq!(result.unwrap().0, "content");
    }

    #[test]
    fn large_response_counts_until_it_is_dropped() {
        let admission = Admission::new(1, 100_000);
        let admit_response = |size| admission.admit_response("a", vec![0; size].into());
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
