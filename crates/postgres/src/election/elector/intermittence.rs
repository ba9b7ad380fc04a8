//! Measures for how much of the recent time a member was paused, in pauses too short for a timeout.

use std::time::Duration;

/// A shorter silence is an ordinary delay.
const MIN_PAUSE: Duration = Duration::from_millis(300);
/// The time constant of the moving average. One pause of any length counts for at most 1.5 s.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Intermittence {
    silence: Duration,
    paused_fraction: f64,
}

impl Intermittence {
    /// Advances by `elapsed`, in which the member did or did not give a sign of life.
    pub(super) fn record_step(&mut self, elapsed: Duration, is_alive: bool) {
        self.silence += elapsed;
        if is_alive {
            let silence = std::mem::take(&mut self.silence);
            let weight = silence.min(super::LEADER_TIMEOUT).div_duration_f64(MEMORY);
            self.paused_fraction +=
                weight * (f64::from(silence > MIN_PAUSE) - self.paused_fraction);
        }
    }

    pub(super) fn is_mostly_paused(&self) -> bool {
        self.paused_fraction > 0.6
    }

    pub(super) fn is_steady(&self) -> bool {
        self.paused_fraction < 0.1 && self.silence <= MIN_PAUSE
    }
}
