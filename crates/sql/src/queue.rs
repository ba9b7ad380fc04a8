//! The bounded wait for the right to use a backend.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::SqlError;
use crate::permits::Permits;

const MAX_WAITERS_PER_FUNCTION: usize = 65_536;
/// A transaction waits for a backend for this fraction of its time, or at least `MIN_PERMIT_TIMEOUT`.
/// Under overload, every transaction would otherwise start too late to finish.
const PERMIT_TIMEOUT_DIVISOR: u32 = 4;
const MIN_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

type Waiter = oneshot::Sender<Permit>;

pub(crate) struct PermitQueue(Mutex<Permits<Waiter>>);

/// The right to have one backend open. Dropping it passes that to the next waiter.
pub(crate) struct Permit {
    /// `None` for a permit that its waiter never received.
    queue: Option<Arc<PermitQueue>>,
    pub(crate) function_name: String,
}

impl PermitQueue {
    pub(crate) fn new(permit_count: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Permits::new(permit_count))))
    }

    pub(crate) fn count_free_permits(&self) -> usize {
        self.0.lock().count_free_permits()
    }

    pub(crate) fn count_held_permits(&self, function_name: &str) -> usize {
        self.0.lock().count_held_permits(function_name)
    }

    /// Waits for a part of the time until `deadline`, and for at most half of `handler_timeout`.
    /// Cancel-safe.
    pub(crate) async fn acquire_permit(
        self: &Arc<Self>,
        function_name: &str,
        deadline: Instant,
        handler_timeout: Duration,
    ) -> Result<Permit, SqlError> {
        let receiver = self.add_waiter(function_name)?;
        let remaining = deadline.saturating_duration_since(Instant::now());
        let permit_timeout = (remaining / PERMIT_TIMEOUT_DIVISOR).max(MIN_PERMIT_TIMEOUT);
        let permit_timeout = permit_timeout.min(remaining).min(handler_timeout / 2);
        match timeout(permit_timeout, receiver).await {
            Ok(Ok(permit)) => Ok(permit),
            _ => Err(SqlError::QueueTimeout),
        }
    }

    fn add_waiter(
        self: &Arc<Self>,
        function_name: &str,
    ) -> Result<oneshot::Receiver<Permit>, SqlError> {
        let mut permits = self.0.lock();
        if permits.count_waiters(function_name, Waiter::is_closed) >= MAX_WAITERS_PER_FUNCTION {
            return Err(SqlError::QueueFull);
        }
        let (waiter, receiver) = oneshot::channel();
        permits.add_waiter(function_name, waiter);
        self.grant_permits(permits);
        Ok(receiver)
    }

    fn grant_permits(self: &Arc<Self>, mut permits: MutexGuard<Permits<Waiter>>) {
        while let Some((function_name, waiter)) = permits.grant_permit() {
            let permit = Permit {
                queue: Some(self.clone()),
                function_name,
            };
            // A waiter that is cancelled just after a successful send drops the permit itself.
            if let Err(mut permit) = waiter.send(permit) {
                permit.queue = None;
                permits.release_permit(&permit.function_name);
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(queue) = &self.queue {
            let mut permits = queue.0.lock();
            permits.release_permit(&self.function_name);
            queue.grant_permits(permits);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
    const UNLIMITED_TIMEOUT: Duration = Duration::from_secs(3600);
    const TRANSACTION_DURATION: Duration = Duration::from_millis(120);
    /// Twice the capacity of one permit, for 120 s.
    const ARRIVAL_INTERVAL: Duration = Duration::from_millis(60);
    const ARRIVAL_COUNT: usize = 2000;

    /// Returns how many transactions finish before their worker is terminated after
    /// `handler_timeout`. The queue is given the request and handler timeouts in `known_timeouts`.
    async fn count_finished_transactions(
        handler_timeout: Duration,
        known_timeouts: [Duration; 2],
    ) -> usize {
        let (queue, mut tasks) = (PermitQueue::new(1), JoinSet::new());
        for _ in 0..ARRIVAL_COUNT {
            let (queue, deadline) = (queue.clone(), Instant::now() + known_timeouts[0]);
            tasks.spawn(timeout(handler_timeout, async move {
                let _permit = queue
                    .acquire_permit("f", deadline, known_timeouts[1])
                    .await?;
                sleep(TRANSACTION_DURATION).await;
                Ok::<(), SqlError>(())
            }));
            sleep(ARRIVAL_INTERVAL).await;
        }
        let results = tasks.join_all().await;
        assert_eq!(queue.count_free_permits(), 1);
        results
            .iter()
            .filter(|result| matches!(result, Ok(Ok(()))))
            .count()
    }

    /// The clock is paused, so the counts do not depend on the machine.
    #[tokio::test(start_paused = true)]
    async fn overload_causes_no_congestion_collapse() {
        let capacity = ARRIVAL_COUNT / 2;
        let short_timeout = Duration::from_secs(2);
        // Each negative control withholds the one timeout that bounds the wait in its case.
        for (handler_timeout, known_timeouts, control_timeouts) in [
            (
                REQUEST_TIMEOUT,
                [REQUEST_TIMEOUT, UNLIMITED_TIMEOUT],
                [UNLIMITED_TIMEOUT; 2],
            ),
            (
                short_timeout,
                [REQUEST_TIMEOUT, short_timeout],
                [REQUEST_TIMEOUT, UNLIMITED_TIMEOUT],
            ),
        ] {
            let count = count_finished_transactions(handler_timeout, known_timeouts).await;
            assert!(count >= capacity, "{count} at {handler_timeout:?}");
            let count = count_finished_transactions(handler_timeout, control_timeouts).await;
            assert!(count < capacity / 5, "{count} at {handler_timeout:?}");
        }
    }
}
