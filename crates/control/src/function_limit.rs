//! Bounds the concurrent calls of one kind on a gateway, so that one function cannot exclude the others.

use std::collections::HashMap;

use tokio::sync::watch;

pub struct FunctionLimit {
    /// Below this total, any call is admitted.
    shared_count: usize,
    /// Above it, only the call of a function that has fewer than this.
    reserved_count: usize,
    max_count: usize,
    call_counts: watch::Sender<HashMap<String, usize>>,
}

/// Counts toward the limit until it is dropped.
pub struct FunctionPermit {
    function_name: String,
    call_counts: watch::Sender<HashMap<String, usize>>,
}

impl FunctionLimit {
    pub fn new(shared_count: usize, reserved_count: usize, max_count: usize) -> Self {
        Self {
            shared_count,
            reserved_count,
            max_count,
            call_counts: watch::Sender::default(),
        }
    }

    /// Reserves as many calls again for the functions that have less than an eighth of `shared_count`.
    pub fn create_with_reserve(shared_count: usize) -> Self {
        Self::new(shared_count, shared_count / 8, 2 * shared_count)
    }

    pub fn try_acquire_permit(&self, function_name: &str) -> Option<FunctionPermit> {
        let mut is_admitted = false;
        self.call_counts.send_if_modified(|counts| {
            let total_count: usize = counts.values().sum();
            let own_count = counts.get(function_name).copied().unwrap_or(0);
            is_admitted = total_count < self.shared_count
                || (own_count < self.reserved_count && total_count < self.max_count);
            if is_admitted {
                counts.insert(function_name.to_owned(), own_count + 1);
            }
            // Only a release wakes the waiters.
            false
        });
        is_admitted.then(|| FunctionPermit {
            function_name: function_name.to_owned(),
            call_counts: self.call_counts.clone(),
        })
    }

    pub async fn acquire_permit(&self, function_name: &str) -> FunctionPermit {
        let mut releases = self.call_counts.subscribe();
        loop {
            if let Some(permit) = self.try_acquire_permit(function_name) {
                return permit;
            }
            let _ = releases.changed().await;
        }
    }
}

impl Drop for FunctionPermit {
    fn drop(&mut self) {
        self.call_counts.send_modify(|counts| {
            if let Some(count @ 2..) = counts.remove(&self.function_name) {
                counts.insert(std::mem::take(&mut self.function_name), count - 1);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn function_that_fills_the_shared_count_leaves_the_reserve() {
        let limit = FunctionLimit::create_with_reserve(16);
        let acquire_all =
            |name: &str| Vec::from_iter(std::iter::from_fn(|| limit.try_acquire_permit(name)));
        let permits = Vec::from_iter((0..10).map(|index| acquire_all(&index.to_string())));
        let permit_counts = Vec::from_iter(permits.iter().map(Vec::len));
        assert_eq!(permit_counts, [16, 2, 2, 2, 2, 2, 2, 2, 2, 0]);
        drop(permits);
        assert!(limit.call_counts.borrow().is_empty());
    }

    #[test]
    fn waiting_call_blocks_no_other_function() {
        let limit = FunctionLimit::new(0, 1, 2);
        let permit = limit.try_acquire_permit("reports");
        let mut waiter = Box::pin(limit.acquire_permit("reports"));
        assert!((&mut waiter).now_or_never().is_none());
        assert!(limit.try_acquire_permit("pay").is_some());
        drop(permit);
        assert!(waiter.now_or_never().is_some());
    }
}
