//! The creation of slots ahead of bursts, and the removal of those that stay unused.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::SlotPool;
use crate::spare_budget::SpareShare;

/// The namespaces, cgroups, sockets and program of a slot.
const SLOT_OVERHEAD_BYTES: u64 = 1 << 20;
/// How long the slots that a burst has added stay ready for the next one.
const SURPLUS_SLOT_TIMEOUT: Duration = Duration::from_secs(3600);
/// The same for slots beyond the image's share of memory and descriptors.
const EXCESS_SLOT_TIMEOUT: Duration = Duration::from_secs(10);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A pool without requests only has to follow its share.
const IDLE_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// A starved host serves an image after this time, and creates the other slots meanwhile.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(3);
const PREPARATION_INTERVAL: Duration = Duration::from_millis(10);

impl SlotPool {
    pub(crate) async fn prepare_spare_slots(self: &Arc<Self>, host_memory_bytes: u64) {
        let share = self.engine.0.spare_budget.claim_share(host_memory_bytes);
        self.state.lock().is_unused = true;
        let preparation = async {
            while !self.adjust_spare_slots(&share) {
                sleep(PREPARATION_INTERVAL).await;
            }
        };
        let _ = timeout(PREPARATION_TIMEOUT, preparation).await;
        tokio::spawn(maintain_spare_slots(
            Arc::downgrade(self),
            share,
            self.activity.clone(),
        ));
    }

    /// Orders missing slots and removes unused ones. Returns whether none remains to be created.
    fn adjust_spare_slots(self: &Arc<Self>, share: &SpareShare) -> bool {
        let mut state = self.state.lock();
        let slot_bytes = SLOT_OVERHEAD_BYTES + state.retained_bytes;
        let spare_count = share.get_spare_count(slot_bytes);
        for (kept_count, idle_timeout) in [
            (share.get_max_count(slot_bytes), EXCESS_SLOT_TIMEOUT),
            (spare_count, SURPLUS_SLOT_TIMEOUT),
        ] {
            let unused_count =
                (state.ready).partition_point(|(_, since)| since.elapsed() > idle_timeout);
            let removed_count = unused_count.min(state.ready.len().saturating_sub(kept_count));
            state.ready.drain(..removed_count);
        }
        // Slots that turn over quickly need no replacement, which would slow the burst that uses them.
        let returning_count = state.recycling_count + std::mem::take(&mut state.recycled_count);
        if !state.has_failed {
            let expected_count = state.ready.len() + state.creating_count + returning_count;
            state.ordered_count = spare_count.saturating_sub(expected_count);
            self.start_creations(&mut state);
        }
        state.has_failed || state.ready.len() >= spare_count
    }
}

async fn maintain_spare_slots(pool: Weak<SlotPool>, share: SpareShare, activity: Arc<Notify>) {
    while let Some(is_complete) = pool.upgrade().map(|pool| pool.adjust_spare_slots(&share)) {
        if is_complete {
            let _ = timeout(IDLE_MAINTENANCE_INTERVAL, activity.notified()).await;
        }
        sleep(MAINTENANCE_INTERVAL).await;
    }
}
