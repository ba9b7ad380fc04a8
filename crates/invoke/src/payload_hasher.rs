//! Bounds the CPU time and the memory that the canonical digests of large payloads take.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::thread::available_parallelism;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::canonical_json::hash_canonical_json;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::error::ApiError;

/// Hashing a larger payload would delay the other requests of the thread.
pub const MAX_INLINE_HASH_BYTES: usize = 64 * 1024;
/// Leaves an attempt more than half of its time.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns an empty digest if `payload` has no canonical form.
pub fn compute_canonical_digest(payload: &[u8]) -> Bytes {
    hash_canonical_json(payload).map_or_else(Bytes::new, |hash| hash.as_bytes().to_vec().into())
}

/// Runs one hash on each core at most, and those of one function on half of the cores.
pub struct PayloadHasher {
    permits: Arc<Semaphore>,
    function_permit_count: usize,
    function_permits: Mutex<HashMap<String, Weak<Semaphore>>>,
}

impl Default for PayloadHasher {
    fn default() -> Self {
        let function_permit_count =
            available_parallelism().map_or(1, |count| count.get().div_ceil(2));
        Self {
            permits: Arc::new(Semaphore::new(2 * function_permit_count)),
            function_permit_count,
            function_permits: Mutex::default(),
        }
    }
}

impl PayloadHasher {
    pub async fn hash_payload(
        &self,
        function_name: &str,
        payload: Bytes,
    ) -> Result<Bytes, ApiError> {
        let permits = timeout(QUEUE_TIMEOUT, self.acquire_permits(function_name)).await;
        let permits = permits.map_err(|_| {
            ApiError::Refused("the gateway is at its limit of large payloads".to_owned())
        })?;
        // The task outlives a client that disconnects, so it holds the permits.
        let task = tokio::task::spawn_blocking(move || {
            let _permits = permits;
            compute_canonical_digest(&payload)
        });
        Ok(task.await.expect("hashing cannot panic"))
    }

    async fn acquire_permits(&self, function_name: &str) -> [OwnedSemaphorePermit; 2] {
        let function_permit = self
            .get_function_permits(function_name)
            .acquire_owned()
            .await;
        let permit = Arc::clone(&self.permits).acquire_owned().await;
        [function_permit, permit].map(|permit| permit.expect("no semaphore is closed"))
    }

    fn get_function_permits(&self, function_name: &str) -> Arc<Semaphore> {
        let mut semaphores = self.function_permits.lock();
        semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        let stored = semaphores.entry(function_name.to_owned()).or_default();
        stored.upgrade().unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(self.function_permit_count));
            *stored = Arc::downgrade(&semaphore);
            semaphore
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn function_at_its_limit_is_refused_and_delays_no_other() {
        let hasher = PayloadHasher::default();
        let acquisitions =
            (0..hasher.function_permit_count).map(|_| hasher.acquire_permits("busy"));
        let permits = join_all(acquisitions).await;
        let hash_payload = |name| hasher.hash_payload(name, "{}".into());
        let result = hash_payload("busy").await;
        assert!(
            matches!(result, Err(ApiError::Refused(_))),
            "the limit did not apply"
        );
        assert!(
            hash_payload("other").await.is_ok(),
            "another function was refused"
        );
        drop(permits);
        assert!(
            hash_payload("busy").await.is_ok(),
            "the permits were not released"
        );
    }
}
