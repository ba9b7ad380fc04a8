//! The number of empty slots that a host keeps ready, and its division among images.
//!
//! Creating a slot takes milliseconds under locks of the whole kernel. A burst that finds enough
//! slots only reuses them.

use std::num::NonZero;
use std::sync::Arc;

use rustix::process::{Resource, getrlimit};

/// A burst at the cores' full rate occupies about four slots for each core.
const SLOTS_PER_CORE: usize = 4;
/// The default budget serves a burst on this many images at once.
const BURSTING_IMAGE_COUNT: usize = 2;
/// A ready slot holds about 18 descriptors. Spare ones may use a quarter of the limit.
const DESCRIPTORS_PER_SLOT: u64 = 72;

pub(crate) struct SpareBudget {
    /// Each image holds a reference, so the reference count is the number of images plus one.
    limits: Arc<SpareLimits>,
}

struct SpareLimits {
    host_slot_count: usize,
    image_slot_count: usize,
}

impl SpareBudget {
    pub(crate) fn new(configured_count: Option<NonZero<usize>>, core_count: usize) -> Self {
        let limits = match configured_count.map(NonZero::get) {
            Some(count) => SpareLimits {
                host_slot_count: count,
                image_slot_count: count,
            },
            None => {
                let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
                let affordable_count = usize::try_from(descriptor_limit / DESCRIPTORS_PER_SLOT);
                let image_slot_count = SLOTS_PER_CORE * core_count;
                let host_slot_count = (BURSTING_IMAGE_COUNT * image_slot_count)
                    .min(affordable_count.unwrap_or(usize::MAX));
                SpareLimits {
                    host_slot_count,
                    image_slot_count,
                }
            }
        };
        Self {
            limits: Arc::new(limits),
        }
    }

    pub(crate) fn claim_share(&self) -> SpareShare {
        SpareShare(self.limits.clone())
    }
}

/// One image's equal part of the budget.
pub(crate) struct SpareShare(Arc<SpareLimits>);

impl SpareShare {
    pub(crate) fn get_slot_count(&self) -> usize {
        let image_count = (Arc::strong_count(&self.0) - 1).max(1);
        (self.0.host_slot_count / image_count).clamp(1, self.0.image_slot_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn images_share_the_budget_and_keep_at_least_one_slot() {
        let budget = SpareBudget::new(NonZero::new(12), 32);
        let first = budget.claim_share();
        assert_eq!(first.get_slot_count(), 12);
        let mut others: Vec<_> = (0..20).map(|_| budget.claim_share()).collect();
        assert_eq!(first.get_slot_count(), 1);
        others.truncate(2);
        assert_eq!(first.get_slot_count(), 4);
    }
}
