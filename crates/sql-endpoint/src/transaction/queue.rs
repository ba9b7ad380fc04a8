//! The connections' wait for the session.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use super::Transaction;
use crate::error::GuestError;
use crate::invocation_boundary::ConnectionId;

/// A block that is idle for this long is taken to belong to the thread that waits for it.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(1500);
/// A timer that is later than this shows a pause of the host, which may have stopped the worker too.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(500);
/// A wait ends this long before the handler's timeout, but no earlier than after three quarters of its time.
const DEADLINE_MARGIN: Duration = Duration::from_millis(500);

const IDLE_BLOCK_MESSAGE: &str = "SQL rule 2: a connection has waited for the open transaction block \
    of another one, and all connections share one session; end that block first, or use the same connection";

#[derive(Debug, PartialEq)]
enum WaitDecision {
    WaitUntil(Instant),
    /// A function error is final, so it needs a block that had time to end.
    Fail {
        is_function_fault: bool,
    },
}

fn decide_wait(
    now: Instant,
    started_at: Instant,
    idle_since: Instant,
    handler_deadline: Instant,
) -> WaitDecision {
    let idle_deadline = idle_since.max(started_at) + MAX_IDLE_DURATION;
    let deadline = handler_deadline - DEADLINE_MARGIN.min((handler_deadline - started_at) / 4);
    match idle_deadline.min(deadline) {
        end if now < end => WaitDecision::WaitUntil(end),
        end => WaitDecision::Fail {
            is_function_fault: end == idle_deadline && now < end + MAX_TIMER_DELAY,
        },
    }
}

impl Transaction {
    /// Returns `None` if the connection `id` may run a statement now. Otherwise it is in the queue,
    /// and must ask again when the receiver changes, or at the returned time.
    pub(crate) async fn request_session(
        &mut self,
        id: ConnectionId,
        started_at: Instant,
    ) -> Result<Option<(watch::Receiver<()>, Instant)>, GuestError> {
        self.check_failure()?;
        if self.get_owner_id() == Some(id) {
            return Ok(None);
        }
        if !self.waiter_ids.contains(&id) {
            self.waiter_ids.push_back(id);
        }
        // The owner cannot run a statement during the inspection, so that time does not count.
        let (now, is_first) = (Instant::now(), self.waiter_ids.front() == Some(&id));
        if is_first && self.yield_block().await? {
            self.leave_queue(id);
            return Ok(None);
        }
        let block = self.block.as_ref().filter(|_| is_first);
        let idle_since = block.map_or(now, |block| block.idle_since);
        match decide_wait(
            now,
            started_at,
            idle_since,
            self.remote.begin.handler_deadline,
        ) {
            WaitDecision::WaitUntil(time) => Ok(Some((self.queue_signal.subscribe(), time))),
            WaitDecision::Fail { is_function_fault } => {
                Err(self.fail_invocation(IDLE_BLOCK_MESSAGE, is_function_fault))
            }
        }
    }

    pub(crate) fn leave_queue(&mut self, id: ConnectionId) {
        self.waiter_ids.retain(|waiter_id| *waiter_id != id);
        self.queue_signal.send_replace(());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_wait_for_an_idle_block_is_a_function_error() {
        let origin = Instant::now();
        let get_time = |offset_ms| origin + Duration::from_millis(offset_ms);
        let wait_until = |offset_ms| WaitDecision::WaitUntil(get_time(offset_ms));
        let create_failure = |is_function_fault| WaitDecision::Fail { is_function_fault };
        for (case, [now_ms, started_ms, idle_ms, deadline_ms], expected) in [
            (
                "block was idle before",
                [3000, 3000, 0, 7000],
                wait_until(4500),
            ),
            (
                "block was active since",
                [1500, 0, 1000, 7000],
                wait_until(2500),
            ),
            ("full wait", [1510, 0, 0, 7000], create_failure(true)),
            ("late start", [6000, 6000, 0, 7000], wait_until(6750)),
            (
                "shortened wait",
                [6750, 6000, 0, 7000],
                create_failure(false),
            ),
            (
                "slow statement",
                [6500, 0, 6000, 7000],
                create_failure(false),
            ),
            ("paused host", [4000, 0, 0, 7000], create_failure(false)),
            (
                "after the deadline",
                [8000, 8000, 0, 7000],
                create_failure(false),
            ),
        ] {
            let [now, started_at, idle_since, deadline] =
                [now_ms, started_ms, idle_ms, deadline_ms].map(get_time);
            assert_eq!(
                decide_wait(now, started_at, idle_since, deadline),
                expected,
                "{case}"
            );
        }
    }
}
