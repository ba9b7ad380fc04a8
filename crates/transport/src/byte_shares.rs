//! Bounds the bytes that each function has in a shared queue of commits, so that another function's
//! commit never waits behind more. See journal/bugs/56-large-commits.md.

use std::collections::HashMap;
use std::sync::Arc;

use clonesafe_faults::is_injected;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Enough for one function to fill every batch in flight.
const FUNCTION_SHARE_BYTES: u32 = 2 * 1024 * 1024;
/// For the large commits of all functions. Every commit waits for the WAL that precedes its own.
const LARGE_SHARE_BYTES: u32 = 1024 * 1024;

pub struct ByteShares {
    by_function: Mutex<HashMap<String, Arc<Semaphore>>>,
    large: Arc<Semaphore>,
}

/// Counts toward the shares until it is dropped.
pub struct BytePermit {
    _permits: [Option<OwnedSemaphorePermit>; 2],
}

impl Default for ByteShares {
    fn default() -> Self {
        Self {
            by_function: Mutex::default(),
            large: Arc::new(Semaphore::new(LARGE_SHARE_BYTES as usize)),
        }
    }
}

impl ByteShares {
    /// Waits in the order of arrival. A commit that exceeds a share takes all of it, so functions
    /// with such commits take turns. Cancel-safe.
    pub async fn acquire_bytes(
        &self,
        function_name: &str,
        byte_count: usize,
        is_large: bool,
    ) -> BytePermit {
        let byte_count = match is_injected("skip_commit_shares") {
            true => 0,
            false => u32::try_from(byte_count).unwrap_or(u32::MAX),
        };
        let share = self.get_function_share(function_name);
        let function_permit = share.acquire_many_owned(byte_count.min(FUNCTION_SHARE_BYTES));
        let mut _permits = [function_permit.await.ok(), None];
        if is_large {
            let permit =
                Arc::clone(&self.large).acquire_many_owned(byte_count.min(LARGE_SHARE_BYTES));
            _permits[1] = permit.await.ok();
        }
        BytePermit { _permits }
    }

    fn get_function_share(&self, function_name: &str) -> Arc<Semaphore> {
        let mut shares = self.by_function.lock();
        if let Some(share) = shares.get(function_name) {
            return Arc::clone(share);
        }
        // Unused shares are removed instead of growing the table.
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| Arc::strong_count(share) > 1);
        }
        let share = Arc::new(Semaphore::new(FUNCTION_SHARE_BYTES as usize));
        shares.insert(function_name.to_owned(), Arc::clone(&share));
        share
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn functions_take_turns_and_small_commits_pass_large_ones() {
        let shares = ByteShares::default();
        let acquire_large = |name| shares.acquire_bytes(name, 6_000_000, true);
        let permit = acquire_large("a").await;
        let (mut same, mut other) = (pin!(acquire_large("a")), pin!(acquire_large("b")));
        assert!(poll!(&mut same).is_pending() && poll!(&mut other).is_pending());
        for index in 0..50 {
            let name = index.to_string();
            assert!(
                shares
                    .acquire_bytes(&name, 1000, false)
                    .now_or_never()
                    .is_some()
            );
        }
        assert!(shares.by_function.lock().len() < 10);
        drop(permit);
        let _permit = other.now_or_never().unwrap();
        assert!(poll!(&mut same).is_pending());
    }
}
