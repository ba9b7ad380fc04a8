//! The number of empty slots that a host keeps ready, and its division among images.
//!
//! Creating a slot takes milliseconds under locks of the whole kernel. A burst that finds enough
//! slots only reuses them.

use std::num::NonZero;
use std::sync::Arc;

use rustix::process::{Resource, getrlimit};

/// A request holds its slot for up to about this multiple of its CPU time, most of it for the commit.
const SLOTS_PER_CORE: usize = 16;
/// That many slots serve 5,000 resumes a second which each take 50 ms.
const MAX_IMAGE_SLOT_COUNT: usize = 256;
/// The default budget serves a burst on this many images at once.
const BURSTING_IMAGE_COUNT: usize = 2;
/// A ready slot holds about 20 descriptors. Empty ones may use a quarter of the limit.
const DESCRIPTORS_PER_SLOT: u64 = 80;

pub(crate) struct SpareBudget {
    /// Each image holds a reference, so the reference count is the number of images plus one.
    limits: Arc<SpareLimits>,
}

struct SpareLimits {
    host_slot_count: usize,
    image_slot_count: usize,
    /// With the slots that bursts have added.
    max_host_slot_count: usize,
}

impl SpareBudget {
    pub(crate) fn new(configured_count: Option<NonZero<usize>>, core_count: usize) -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let affordable_count =
            usize::try_from(descriptor_limit / DESCRIPTORS_PER_SLOT).unwrap_or(usize::MAX);
        let (host_slot_count, image_slot_count) = match configured_count.map(NonZero::get) {
            Some(count) => (count, count),
            None => {
                let count = (SLOTS_PER_CORE * core_count).min(MAX_IMAGE_SLOT_COUNT);
                ((BURSTING_IMAGE_COUNT * count).min(affordable_count), count)
            }
        };
        Self {
            limits: Arc::new(SpareLimits {
                host_slot_count,
                image_slot_count,
                max_host_slot_count: affordable_count.max(host_slot_count),
            }),
        }
    }

    /// `host_memory_bytes` is the memory for the empty slots of all images.
    pub(crate) fn claim_share(&self, host_memory_bytes: u64) -> SpareShare {
        SpareShare {
            limits: self.limits.clone(),
            host_memory_bytes,
        }
    }
}

/// One image's equal part of the budget.
pub(crate) struct SpareShare {
    limits: Arc<SpareLimits>,
    host_memory_bytes: u64,
}

impl SpareShare {
    /// Returns how many slots of `slot_bytes` to create ahead.
    pub(crate) fn get_spare_count(&self, slot_bytes: u64) -> usize {
        let count = self.divide_count(self.limits.host_slot_count);
        (count.min(self.limits.image_slot_count)).min(self.get_max_count(slot_bytes))
    }

    /// Returns how many empty slots of `slot_bytes` may stay after a burst.
    pub(crate) fn get_max_count(&self, slot_bytes: u64) -> usize {
        let count = usize::try_from(self.host_memory_bytes / slot_bytes).unwrap_or(usize::MAX);
        self.divide_count(count.min(self.limits.max_host_slot_count))
    }

    fn divide_count(&self, host_count: usize) -> usize {
        let image_count = (Arc::strong_count(&self.limits) - 1).max(1);
        (host_count / image_count).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn images_share_the_budget_and_keep_at_least_one_slot() {
        let budget = SpareBudget::new(NonZero::new(12), 32);
        let first = budget.claim_share(600);
        let get_counts = || [1, 100].map(|slot_bytes| first.get_spare_count(slot_bytes));
        assert_eq!(get_counts(), [12, 6]);
        let mut others: Vec<_> = (0..20).map(|_| budget.claim_share(600)).collect();
        assert_eq!(get_counts(), [1, 1]);
        others.truncate(2);
        assert_eq!(get_counts(), [4, 2]);
    }
}
