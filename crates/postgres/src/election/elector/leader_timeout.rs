//! Adapts a working primary's timeout to recent delays, so that a busy one is not taken for a failed one.
//! journal/decisions/fast-failover.md has the measurements behind the constants.

use std::time::Duration;

use super::LEADER_TIMEOUT;

const MIN_TIMEOUT: Duration = Duration::from_millis(500);
/// The timeout is this multiple of the longest recent delay.
const DELAY_FACTOR: u32 = 4;
/// The time constant with which the timeout returns to its minimum.
const DECAY_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
pub(super) struct AdaptiveTimeout(Duration);

impl Default for AdaptiveTimeout {
    fn default() -> Self {
        Self(LEADER_TIMEOUT)
    }
}

impl AdaptiveTimeout {
    pub(super) fn get_duration(self) -> Duration {
        self.0
    }

    /// A late step is a delay too, because members often share the cause of one.
    pub(super) fn record_step(&mut self, elapsed: Duration) {
        let decay = (-elapsed.div_duration_f64(DECAY_TIME)).exp();
        self.0 = self.0.mul_f64(decay).clamp(MIN_TIMEOUT, LEADER_TIMEOUT);
        self.record_delay(elapsed);
    }

    /// Records a silence that has ended.
    pub(super) fn record_delay(&mut self, delay: Duration) {
        self.0 = (delay * DELAY_FACTOR).clamp(self.0, LEADER_TIMEOUT);
    }
}
