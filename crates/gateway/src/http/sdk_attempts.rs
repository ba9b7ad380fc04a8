//! Detects two calls of AWS SDKs that have one invocation ID, from the numbers of their attempts.
//!
//! One call sends each number once, in ascending order. So a commit may be another call's if its
//! attempt's number is not below a retry's, or if another attempt with that number has failed.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use clonesafe_protocol::keys::generate_random_bytes;
use parking_lot::Mutex;

/// The first bytes of an attempt ID whose next byte is the attempt's number.
const NUMBER_PREFIX: [u8; 3] = *b"sdk";
/// A gateway remembers at least this many failed attempts, and at most twice as many.
const MIN_RECORD_COUNT: usize = 200_000;
/// Stands for several attempts, and is no attempt's ID.
const SEVERAL_ATTEMPTS: u64 = 0;

/// Returns a random ID, which every commit stores. `number` is for an ID that an SDK has generated.
pub(super) fn generate_attempt_id(number: Option<u32>) -> u64 {
    let mut bytes: [u8; 8] = generate_random_bytes();
    if let Some(Ok(number)) = number.map(u8::try_from) {
        bytes[..3].copy_from_slice(&NUMBER_PREFIX);
        bytes[3] = number;
    }
    u64::from_be_bytes(bytes).max(1)
}

fn extract_number(attempt_id: u64) -> Option<u8> {
    let bytes = attempt_id.to_be_bytes();
    bytes.starts_with(&NUMBER_PREFIX).then_some(bytes[3])
}

/// The latest numbered attempts that this gateway did not answer with 200.
#[derive(Default)]
pub struct FailedAttempts {
    hasher: RandomState,
    /// The attempt ID for each call's hash and number: the newer records, and the older ones.
    records: Mutex<[HashMap<(u64, u8), u64>; 2]>,
}

impl FailedAttempts {
    pub(super) fn hash_call(&self, path: &str, request_id: &str) -> u64 {
        self.hasher.hash_one((path, request_id))
    }

    pub(super) fn record_failure(&self, call_hash: u64, attempt_id: u64) {
        let Some(number) = extract_number(attempt_id) else {
            return;
        };
        let [newer, older] = &mut *self.records.lock();
        if newer.len() >= MIN_RECORD_COUNT {
            *older = std::mem::take(newer);
        }
        (newer.entry((call_hash, number)))
            .and_modify(|stored_id| *stored_id = SEVERAL_ATTEMPTS)
            .or_insert(attempt_id);
    }

    /// Returns whether the commit of the attempt `committed_id` may belong to another call than the
    /// attempt `attempt_id`, on the evidence of a repeated number.
    pub(super) fn has_collision(&self, call_hash: u64, attempt_id: u64, committed_id: u64) -> bool {
        let numbers = extract_number(attempt_id).zip(extract_number(committed_id));
        let Some((number, committed_number)) = numbers.filter(|_| attempt_id != committed_id)
        else {
            return false;
        };
        let has_other_attempt = |records: &HashMap<_, _>| {
            (records.get(&(call_hash, committed_number))).is_some_and(|id| *id != committed_id)
        };
        committed_number >= number || self.records.lock().iter().any(has_other_attempt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_bounded_and_keep_the_latest_failures() {
        let attempts = FailedAttempts::default();
        let [failed_id, committed_id, retry_id] = [1, 1, 2].map(|n| generate_attempt_id(Some(n)));
        let record_count = 2 * MIN_RECORD_COUNT as u64 + 1;
        (0..record_count).for_each(|hash| attempts.record_failure(hash, failed_id));
        let has_collision = |hash| attempts.has_collision(hash, retry_id, committed_id);
        assert!(!has_collision(0), "the oldest record is kept");
        assert!(
            has_collision(MIN_RECORD_COUNT as u64),
            "a recent record is lost"
        );
    }
}
