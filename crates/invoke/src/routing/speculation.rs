//! Whether a version's resumes may start before their lookup has missed.

use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};

use clonesafe_faults::is_injected;

/// A duplicate costs as much as this many new requests earn, which bounds the share of wasted resumes.
const DUPLICATE_COST: i32 = 8;
const MAX_BALANCE: i32 = 16 * DUPLICATE_COST;
/// Bounds the resumes that a storm of retries starts before its first lookups return.
const MAX_PENDING_COUNT: i32 = 256;

#[derive(Default)]
pub struct SpeculationBudget {
    balance: AtomicI32,
    pending_count: AtomicI32,
    /// A warm start has nothing to do during the lookup.
    was_last_start_warm: AtomicBool,
}

/// One resume whose lookup is running.
pub struct SpeculationPermit<'a>(&'a SpeculationBudget);

impl SpeculationBudget {
    pub fn acquire_permit(&self) -> Option<SpeculationPermit<'_>> {
        if self.was_last_start_warm.load(Relaxed) {
            return None;
        }
        let pending_count = self.pending_count.fetch_add(1, Relaxed);
        let permit = SpeculationPermit(self);
        let is_allowed = pending_count < MAX_PENDING_COUNT && self.balance.load(Relaxed) >= 0;
        (is_allowed || is_injected("skip_speculation_budget")).then_some(permit)
    }

    /// Takes each lookup before an attempt's first dispatch, with or without a permit.
    pub fn record_lookup(&self, is_miss: bool) {
        let change = if is_miss { 1 } else { -DUPLICATE_COST };
        let apply_change = |balance: i32| (balance + change).clamp(-MAX_BALANCE, MAX_BALANCE);
        self.balance.update(Relaxed, Relaxed, apply_change);
    }

    pub fn record_start(&self, is_cold_start: bool) {
        self.was_last_start_warm.store(!is_cold_start, Relaxed);
    }
}

impl Drop for SpeculationPermit<'_> {
    fn drop(&mut self) {
        self.0.pending_count.fetch_sub(1, Relaxed);
    }
}
