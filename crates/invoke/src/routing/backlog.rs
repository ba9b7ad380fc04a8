//! Paces the requests that waited for a host, so that they use only spare capacity.
//!
//! After an outage, the whole backlog would otherwise go to the first host that returns, and every
//! new request would queue behind it. New requests bypass this window. It doubles with each round
//! of prompt answers, and shrinks while dispatches queue.
//!
//! A waiting request that is refused at its deadline comes back as a retry. The window remembers
//! its request ID, because the whole backlog would otherwise pass as new within one deadline.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::phase::{Phase, find_duration};
use clonesafe_protocol::rpc::PhaseTiming;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const MIN_WINDOW_SIZE: usize = 32;
/// A dispatch that waited longer than this for a worker shows that no capacity is spare.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// The same for its commit.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(80);
const MAX_DEFERRED_COUNT: usize = 65_536;
/// The request IDs are forgotten when none has been added for this long.
const DEFERRAL_LIFETIME: Duration = Duration::from_secs(15);

/// The hashes of request IDs that left the backlog without an answer. A collision only paces a request.
#[derive(Default)]
struct Deferrals {
    hashes: HashSet<u64>,
    expiry_time: Option<Instant>,
}

/// Admits waiting requests in the order of their arrival.
pub struct BacklogWindow {
    permits: Arc<Semaphore>,
    size: Mutex<usize>,
    hasher: RandomState,
    deferrals: Mutex<Deferrals>,
}

impl Default for BacklogWindow {
    fn default() -> Self {
        Self {
            permits: Arc::new(Semaphore::new(MIN_WINDOW_SIZE)),
            size: Mutex::new(MIN_WINDOW_SIZE),
            hasher: RandomState::new(),
            deferrals: Mutex::default(),
        }
    }
}

impl BacklogWindow {
    pub fn record_deferral(&self, request_id: &str, now: Instant) {
        let mut deferrals = self.deferrals.lock();
        if deferrals.hashes.len() < MAX_DEFERRED_COUNT {
            deferrals.hashes.insert(self.hasher.hash_one(request_id));
            deferrals.expiry_time = Some(now + DEFERRAL_LIFETIME);
        }
    }

    /// Returns whether a request with `request_id` is the retry of a deferred one, and forgets it.
    pub fn take_deferral(&self, request_id: &str, now: Instant) -> bool {
        let mut deferrals = self.deferrals.lock();
        if deferrals.expiry_time.is_some_and(|time| now >= time) {
            *deferrals = Deferrals::default();
        }
        deferrals.expiry_time.is_some()
            && deferrals.hashes.remove(&self.hasher.hash_one(request_id))
    }

    /// The semaphore is never closed, so the result is always `Some`.
    pub async fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.permits).acquire_owned().await.ok()
    }

    /// Takes back the `permit` of a request that was acknowledged with `timings`.
    pub fn release_permit(&self, permit: OwnedSemaphorePermit, timings: &[PhaseTiming]) {
        let is_delayed = find_duration(timings, Phase::Queue) > Some(MAX_QUEUE_DELAY)
            || find_duration(timings, Phase::Commit) > Some(MAX_COMMIT_DELAY);
        let mut size = self.size.lock();
        // A window that nobody waits for shrinks too, so that the next outage finds it small.
        if !is_delayed && self.permits.available_permits() == 0 {
            *size += 1;
            self.permits.add_permits(1);
        } else if *size > MIN_WINDOW_SIZE {
            *size -= 1;
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Fills the window, completes those requests while others wait, and returns their number.
    fn run_round(window: &BacklogWindow, queue_delay_ms: u32) -> usize {
        let acquire_permit = || tokio::task::unconstrained(window.acquire_permit());
        let permits = Vec::from_iter(std::iter::from_fn(|| acquire_permit().now_or_never()?));
        let mut waiters = Vec::from_iter((0..1000).map(|_| Box::pin(acquire_permit())));
        assert!(
            waiters
                .iter_mut()
                .all(|waiter| waiter.now_or_never().is_none())
        );
        let timing = PhaseTiming {
            name: "queue".to_owned(),
            duration_us: queue_delay_ms * 1000,
        };
        let release_permit = |permit| window.release_permit(permit, std::slice::from_ref(&timing));
        permits.into_iter().map(release_permit).count()
    }

    #[test]
    fn deferred_request_is_recognized_once_and_for_a_limited_time() {
        let (window, now) = (BacklogWindow::default(), Instant::now());
        ["a", "b"]
            .iter()
            .for_each(|id| window.record_deferral(id, now));
        let results = ["a", "a", "c"].map(|id| window.take_deferral(id, now));
        assert_eq!(results, [true, false, false]);
        assert!(!window.take_deferral("b", now + DEFERRAL_LIFETIME));
    }

    #[test]
    fn window_doubles_until_dispatches_queue_and_never_closes() {
        let window = BacklogWindow::default();
        let sizes = [1, 1, 1, 100, 100, 1].map(|delay_ms| run_round(&window, delay_ms));
        assert_eq!(sizes, [32, 64, 128, 256, 32, 32]);
    }
}
