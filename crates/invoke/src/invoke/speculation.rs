//! Whether a version's resumes may start before their lookup has missed.

use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use clonesafe_faults::is_injected;

use super::outcome::LookupResult;

/// A duplicate costs as much as this many new requests earn, which bounds the share of wasted resumes.
const DUPLICATE_COST: i32 = 8;
const MAX_BALANCE: i32 = 16 * DUPLICATE_COST;
/// Bounds the resumes that a storm of retries starts before its first lookups return.
const MAX_PENDING_COUNT: i32 = 256;

#[derive(Default)]
pub struct SpeculationBudget {
    balance: AtomicI32,
    pending_count: AtomicI32,
}

/// One resume whose lookup is running.
pub struct SpeculationPermit<'a>(&'a SpeculationBudget);

impl SpeculationBudget {
    pub fn acquire_permit(&self) -> Option<SpeculationPermit<'_>> {
        let pending_count = self.pending_count.fetch_add(1, Relaxed);
        let permit = SpeculationPermit(self);
        let is_allowed = pending_count < MAX_PENDING_COUNT && self.balance.load(Relaxed) >= 0;
        (is_allowed || is_injected("skip_speculation_budget")).then_some(permit)
    }

    /// Takes the first lookup of each attempt, with or without a permit.
    pub fn record_lookup(&self, result: &LookupResult) {
        let change = match result {
            LookupResult::NotCommitted => 1,
            _ => -DUPLICATE_COST,
        };
        let apply_change = |balance: i32| (balance + change).clamp(-MAX_BALANCE, MAX_BALANCE);
        self.balance.update(Relaxed, Relaxed, apply_change);
    }
}

impl Drop for SpeculationPermit<'_> {
    fn drop(&mut self) {
        self.0.pending_count.fetch_sub(1, Relaxed);
    }
}
