//! When the workers of one version defer their inserts.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, MutexGuard};

use super::descriptions::Descriptions;

/// A failed insert adds this, and a successful one subtracts 1. So deferral ends when more than
/// one insert in this many fails, each of which would cost an execution.
const FAILURE_PENALTY: usize = 10;
const PENALTY_LIMIT: usize = 10 * FAILURE_PENALTY;

/// Shared by a version's workers on one host.
#[derive(Default)]
pub struct DeferralPolicy {
    transaction_count: AtomicUsize,
    penalty: AtomicUsize,
    descriptions: Mutex<Descriptions>,
}

/// Counts one open transaction.
pub(crate) struct PolicyHandle(Arc<DeferralPolicy>);

impl PolicyHandle {
    pub(super) fn new(policy: Arc<DeferralPolicy>) -> Self {
        policy.transaction_count.fetch_add(1, Relaxed);
        Self(policy)
    }

    /// A transaction that is alone would gain nothing from a batch.
    pub(super) fn allows_deferral(&self) -> bool {
        let is_concurrent = self.0.transaction_count.load(Relaxed) > 1;
        (is_concurrent && self.0.penalty.load(Relaxed) < PENALTY_LIMIT)
            || clonesafe_faults::is_injected("always_defer_inserts")
    }

    pub(super) fn lock_descriptions(&self) -> MutexGuard<'_, Descriptions> {
        self.0.descriptions.lock()
    }

    pub(super) fn record_insert(&self, has_succeeded: bool) {
        let update = |penalty: usize| match has_succeeded {
            true => penalty.checked_sub(1),
            false => Some((penalty + FAILURE_PENALTY).min(2 * PENALTY_LIMIT)),
        };
        let _ = self.0.penalty.fetch_update(Relaxed, Relaxed, update);
    }
}

impl Drop for PolicyHandle {
    fn drop(&mut self) {
        self.0.transaction_count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferral_needs_concurrency_and_rare_failures() {
        let policy = Arc::<DeferralPolicy>::default();
        let [handle, other] = [(); 2].map(|()| PolicyHandle::new(policy.clone()));
        for (failure_interval, expected) in [(100, true), (5, false), (100, true)] {
            (0..2000).for_each(|index| other.record_insert(index % failure_interval != 0));
            assert_eq!(handle.allows_deferral(), expected, "{failure_interval}");
        }
        drop(other);
        assert!(!handle.allows_deferral());
    }
}
