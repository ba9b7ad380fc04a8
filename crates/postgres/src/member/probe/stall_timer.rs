//! Measures for how long a value has not changed.

use std::time::{Duration, Instant};

const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The most time that counts between two observations, so that a pause of the agent is no stall.
const MAX_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct StallTimer {
    last_observation: Option<(u64, Instant)>,
    duration: Duration,
}

impl StallTimer {
    pub(super) fn record_value(&mut self, value: u64) {
        self.duration = match self.last_observation.replace((value, Instant::now())) {
            Some((last_value, time)) if last_value == value => {
                self.duration + time.elapsed().min(MAX_INTERVAL)
            }
            _ => Duration::ZERO,
        };
    }

    /// Returns whether the last two values were equal.
    pub(super) fn has_started(&self) -> bool {
        !self.duration.is_zero()
    }

    pub(super) fn has_expired(&self) -> bool {
        self.duration > STALL_TIMEOUT
    }
}
