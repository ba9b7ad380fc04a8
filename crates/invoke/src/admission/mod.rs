//! Bounds on concurrent requests and on the memory that their bodies hold, for each function.

mod deadline;
mod incomplete_bodies;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use clonesafe_faults::is_injected;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::time::timeout;

pub(crate) use self::deadline::limit_admission;
use self::incomplete_bodies::{IncompleteBodies, IncompleteBody};
use crate::error::ApiError;

/// Enough for 5,000 requests a second to wait for their whole timeout.
pub(crate) const MAX_REQUEST_COUNT: usize = 40_000;
/// The largest JSON body of a management request.
pub const MAX_DOCUMENT_BYTES: usize = 16 * 1024 * 1024;
/// Shorter than the timeout of an attempt, which it is part of.
pub const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// For management requests. A deploy sends 16 objects of 2 MiB at once, which takes 268 s at 1 Mbit/s.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(300);
/// Management requests are counted under this name, which no function can have.
const MANAGEMENT_NAME: &str = "";
/// The same for the unverified bodies of all access keys, so that more key IDs give no more memory.
const UNVERIFIED_NAME: &str = "/";

/// A larger frame is a body that was read before, and needs no copy. A smaller one can be part of a
/// connection's buffer, which it would keep allocated.
const MIN_SHARED_FRAME_BYTES: usize = 512 * 1024;
/// A socket accepts a response of this size at once, so the gateway does not hold it.
const SMALL_RESPONSE_BYTES: usize = 16 * 1024;
/// Bounds what an eviction adds to the time of a response.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(100);
/// A function may hold this multiple of what remains free, so it cannot exclude the others. The
/// first gets at most four fifths of a resource, and the next four fifths of the rest.
const SHARE_FACTOR: usize = 4;
const STARVED_SHARE_COUNT: usize = 4;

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
    guaranteed_unverified_bytes: usize,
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

    /// Returns false if the function would hold more than its share or `max_amount`.
    fn acquire_resource(&mut self, resource: Resource, amount: usize, max_amount: usize) -> bool {
        let index = resource as usize;
        let mut usage = self.usage.lock();
        let Usage {
            free, by_function, ..
        } = &mut *usage;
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
        let Usage {
            free, by_function, ..
        } = &mut *usage;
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

pub struct Admission(Arc<Mutex<Usage>>, IncompleteBodies);

impl Admission {
    /// Unverified bodies hold more than `guaranteed_unverified_bytes` of `max_buffered_bytes` only
    /// until an authenticated request needs that memory.
    pub fn new(
        max_request_count: usize,
        max_buffered_bytes: usize,
        guaranteed_unverified_bytes: usize,
    ) -> Self {
        Self(
            Arc::new(Mutex::new(Usage {
                free: [max_request_count, max_buffered_bytes, usize::MAX],
                guaranteed_unverified_bytes,
                by_function: HashMap::new(),
            })),
            IncompleteBodies::default(),
        )
    }

    /// Returns whether a gateway that is short of CPU time refuses another invocation. Only the
    /// function's own invocations count. Many functions divide [`STARVED_SHARE_COUNT`] times `max_count`.
    pub(crate) fn exceeds_starved_share(&self, function_name: &str, max_count: usize) -> bool {
        let (usage, index) = (self.0.lock(), Resource::Invocations as usize);
        let invocation_count = match is_injected("skip_function_share") {
            true => usize::MAX - usage.free[index],
            false => (usage.by_function.get(function_name)).map_or(0, |held| held[index]),
        };
        let total_count = max_count.saturating_mul(STARVED_SHARE_COUNT);
        invocation_count >= total_count.div_ceil(usage.by_function.len().max(STARVED_SHARE_COUNT))
    }

    /// Reads a payload of at most `max_bytes`, and refuses a larger declared length without reading.
    pub async fn read_payload(
        &self,
        function_name: &str,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, AdmissionPermit), ApiError> {
        let permit = self.create_permit(function_name);
        read_body(self, permit, body, max_bytes, PAYLOAD_TIMEOUT, None).await
    }

    /// [`Self::read_payload`] for a management request.
    pub async fn read_upload(
        &self,
        body: Body,
        max_bytes: usize,
    ) -> Result<(Bytes, AdmissionPermit), ApiError> {
        let permit = self.create_permit(MANAGEMENT_NAME);
        read_body(self, permit, body, max_bytes, UPLOAD_TIMEOUT, None).await
    }

    /// Reads the body of a request whose signature with `access_key_id` is not verified yet.
    pub async fn read_unverified_body(
        &self,
        access_key_id: &str,
        body: Body,
        max_bytes: usize,
        body_timeout: Duration,
    ) -> Result<(Bytes, AdmissionPermit), ApiError> {
        let incomplete = self.1.register_body(access_key_id);
        let permit = self.create_permit(UNVERIFIED_NAME);
        tokio::select! {
            biased;
            result = read_body(self, permit, body, max_bytes, body_timeout, Some(&incomplete)) => result,
            () = incomplete.wait_for_eviction() => Err(ApiError::Refused(describe_limit("buffered bytes"))),
        }
    }

    /// Counts `content` as buffered until it has been sent.
    pub async fn admit_response(
        &self,
        function_name: &str,
        content: Bytes,
    ) -> Result<Bytes, ApiError> {
        if content.len() <= SMALL_RESPONSE_BYTES {
            return Ok(content);
        }
        let mut _permit = self.create_permit(function_name);
        let acquisition = self.acquire_bytes(&mut _permit, content.len(), None);
        if timeout(EVICTION_TIMEOUT, acquisition).await != Ok(true) {
            // A handler may have run, so this cannot be a refusal.
            return Err(ApiError::OutcomeUnknown(describe_limit("buffered bytes")));
        }
        Ok(Bytes::from_owner(CountedBytes { content, _permit }))
    }

    /// Returns false if `byte_count` bytes do not fit, and no unverified body may be evicted for them.
    /// `incomplete` is the unverified body that needs them, if any.
    async fn acquire_bytes(
        &self,
        permit: &mut AdmissionPermit,
        byte_count: usize,
        incomplete: Option<&IncompleteBody<'_>>,
    ) -> bool {
        while !permit.acquire_resource(Resource::Bytes, byte_count, usize::MAX) {
            let may_evict = incomplete.is_some() || self.has_excess_unverified_bytes();
            if !(may_evict && self.1.evict_oldest(incomplete).await) {
                return false;
            }
        }
        true
    }

    fn has_excess_unverified_bytes(&self) -> bool {
        let usage = self.0.lock();
        let held = usage.by_function.get(UNVERIFIED_NAME);
        held.is_some_and(|held| held[Resource::Bytes as usize] > usage.guaranteed_unverified_bytes)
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
    admission: &Admission,
    mut permit: AdmissionPermit,
    body: Body,
    max_bytes: usize,
    body_timeout: Duration,
    incomplete: Option<&IncompleteBody<'_>>,
) -> Result<(Bytes, AdmissionPermit), ApiError> {
    let bytes = timeout(
        body_timeout,
        collect_frames(admission, &mut permit, body, max_bytes, incomplete),
    )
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
    admission: &Admission,
    permit: &mut AdmissionPermit,
    mut body: Body,
    max_bytes: usize,
    incomplete: Option<&IncompleteBody<'_>>,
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
        if !admission
            .acquire_bytes(permit, data.len(), incomplete)
            .await
        {
            return Err(ApiError::Refused(describe_limit("buffered bytes")));
        }
        if let Some(incomplete) = incomplete {
            incomplete.add_bytes(data.len());
        }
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
    use futures::StreamExt;
    use futures::future::join_all;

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
            let admission = Admission::new(if payload.is_empty() { 100 } else { 1000 }, 1000, 0);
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
            "admission::tests::burst_leaves_capacity_for_other_functions_and_returns_its_own",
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
        let result = Admission::new(1, 100, 0).read_upload(body, 100).await;
        assert_eq!(result.unwrap().0, "content");
    }

    fn create_incomplete_body() -> Body {
        let frames = [Ok::<_, std::io::Error>(vec![0; 100])];
        Body::from_stream(futures::stream::iter(frames).chain(futures::stream::pending()))
    }

    #[tokio::test(start_paused = true)]
    async fn many_key_ids_exclude_no_function_and_no_other_key() {
        let admission = Admission::new(10_000, 4000, 1000);
        let read_body =
            |key_id, body| admission.read_unverified_body(key_id, body, 100, UPLOAD_TIMEOUT);
        let key_ids = ["a", "b", "c", "d"].into_iter().cycle().take(100);
        let incomplete_reads = join_all(key_ids.map(|id| read_body(id, create_incomplete_body())));
        tokio::join!(incomplete_reads, async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let permits = fill_share(&admission, "function", "0123456789", "bytes").await;
            assert_eq!(permits.len(), 240, "unverified bodies exceeded their limit");
            drop(permits);
            let result = read_body("other", vec![0; 100].into()).await;
            assert!(result.is_ok(), "incomplete bodies kept another key out");
        });
        let usage = admission.0.lock();
        assert!(usage.by_function.is_empty(), "memory was not released");
    }

    #[tokio::test(start_paused = true)]
    async fn unverified_body_evicts_only_the_oldest_incomplete_one_of_its_key() {
        let admission = Admission::new(100, 1000, 1000);
        let read_body =
            |key_id, body| admission.read_unverified_body(key_id, body, 100, UPLOAD_TIMEOUT);
        let key_ids = ["other"].into_iter().chain(["known"; 7]);
        let incomplete_reads = join_all(key_ids.map(|id| read_body(id, create_incomplete_body())));
        let (results, result) = tokio::join!(incomplete_reads, async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            read_body("known", vec![0; 100].into()).await
        });
        assert!(result.is_ok(), "incomplete bodies kept a complete one out");
        let is_evicted = |result: &Result<_, _>| matches!(result, Err(ApiError::Refused(cause)) if cause.ends_with("bytes"));
        let evicted_indexes = (0..results.len()).filter(|&index| is_evicted(&results[index]));
        assert_eq!(
            Vec::from_iter(evicted_indexes),
            [1],
            "the wrong bodies were evicted"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn unverified_bodies_use_free_memory_until_a_response_needs_it() {
        let admission = Admission::new(10_000, 100_000, 40_000);
        let read_body = |_| {
            admission.read_unverified_body("key", create_incomplete_body(), 100, UPLOAD_TIMEOUT)
        };
        let get_unverified_bytes =
            || admission.0.lock().by_function[UNVERIFIED_NAME][Resource::Bytes as usize];
        tokio::join!(join_all((0..800).map(read_body)), async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!(
                get_unverified_bytes(),
                80_000,
                "a body was refused although memory was free"
            );
            for (size, is_success_expected) in [(50_000, true), (70_000, false)] {
                let result = admission.admit_response("a", vec![0; size].into()).await;
                assert_eq!(
                    result.is_ok(),
                    is_success_expected,
                    "wrong admission of {size} bytes"
                );
            }
            assert_eq!(
                get_unverified_bytes(),
                40_000,
                "the wrong number of bodies was evicted"
            );
        });
    }

    #[tokio::test]
    async fn large_response_counts_until_it_is_dropped() {
        let admission = Admission::new(1, 100_000, 0);
        let admit_response = |size| admission.admit_response("a", vec![0; size].into());
        let unsent = admit_response(100_000).await.unwrap();
        assert!(matches!(
            admit_response(50_000).await,
            Err(ApiError::OutcomeUnknown(_))
        ));
        assert!(admit_response(100).await.is_ok());
        drop(unsent);
        assert!(admit_response(50_000).await.is_ok());
    }
}
