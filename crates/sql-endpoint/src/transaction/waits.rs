//! Decides whether the refusal of overlapping blocks is the function's fault. It does no I/O.
//!
//! A function error is final. It is given only if the other block had time to end. If a deadline, a
//! slow statement or a pause has shortened that wait, another execution may succeed.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// A shorter wait does not show that the other block stays open.
pub(super) const MIN_CONCLUSIVE_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Waits {
    /// The last interval in which a statement waited for a block, and no other one ran.
    last_interval: Option<Range<Instant>>,
    /// A refusal of overlapping blocks may not repeat in another execution.
    pub(super) is_overlap_transient: bool,
}

impl Waits {
    pub(super) fn record_wait(&mut self, interval: Range<Instant>) {
        self.last_interval = Some(interval);
    }

    /// Call it before each attempt to run a statement or a `COMMIT`.
    pub(super) fn record_attempt(&mut self, now: Instant) {
        if let Some(interval) = &mut self.last_interval {
            interval.end = interval.end.min(now);
        }
    }

    /// Records that the wait of a statement from `started_at` has expired at `end`. It is conclusive if
    /// the statement was idle for the last `min_duration` of it.
    pub(super) fn record_expiry(
        &mut self,
        started_at: Instant,
        end: Instant,
        min_duration: Duration,
    ) {
        let is_conclusive = self.last_interval.as_ref().is_some_and(|interval| {
            started_at <= interval.start
                && interval.start + min_duration <= end
                && end <= interval.end
        });
        self.is_overlap_transient |= !is_conclusive;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_uninterrupted_wait_until_its_end_is_conclusive() {
        let origin = Instant::now();
        let get_time = |offset_ms| origin + Duration::from_millis(offset_ms);
        for (case, started_ms, wait_ms, attempt_ms, is_transient) in [
            ("full wait", 0, Some(100..4000), 4000, false),
            ("no wait", 0, None, 4000, true),
            ("late start", 3600, Some(3600..4000), 4000, true),
            ("slow first attempt", 0, Some(3600..4000), 4000, true),
            ("slow second attempt", 0, Some(100..4000), 2000, true),
            ("paused host", 0, Some(100..1500), 4000, true),
            ("earlier statement", 3900, Some(100..4000), 4000, true),
        ] {
            let mut waits = Waits::default();
            if let Some(wait_ms) = wait_ms {
                waits.record_wait(get_time(wait_ms.start)..get_time(wait_ms.end));
            }
            waits.record_attempt(get_time(attempt_ms));
            waits.record_expiry(get_time(started_ms), get_time(4000), MIN_CONCLUSIVE_WAIT);
            assert_eq!(
                waits.is_overlap_transient, is_transient,
                "is_overlap_transient differs for: {case}"
            );
        }
    }
}
