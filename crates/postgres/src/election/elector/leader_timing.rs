//! Learns how promptly the members run, so that a busy leader is not mistaken for a failed one.
//! journal/failover.md has the measurements behind the constants.

use std::time::Duration;

use super::LEADER_TIMEOUT;
use crate::election::MEMBER_COUNT;

const MIN_TIMEOUT: Duration = Duration::from_millis(500);
const INITIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout is this multiple of the longest recent delay.
const DELAY_FACTOR: u32 = 4;
/// The time constant with which a delay is forgotten.
const DELAY_MEMORY: Duration = Duration::from_secs(15);
/// The time constant of the moving average of a peer's silence.
const SILENCE_MEMORY: Duration = Duration::from_secs(1);
/// A silence counts at a third of the rate from this length, so a single one is left to the timeout.
const LONG_SILENCE: Duration = Duration::from_millis(200);
/// The mean length of a silence when it is noticed.
const UNNOTICED_SILENCE: Duration = Duration::from_millis(20);
const INTERMITTENT_SILENT_FRACTION: f64 = 0.5;
const HEALTHY_SILENT_FRACTION: f64 = 0.15;

#[derive(Clone, Debug)]
pub(super) struct LeaderTiming {
    timeout: Duration,
    /// For which fraction of the recent time each member gave no sign of life.
    silent_fractions: [f64; MEMBER_COUNT],
    /// The length of each member's current silence.
    silences: [Duration; MEMBER_COUNT],
}

impl LeaderTiming {
    pub(super) fn new() -> Self {
        Self {
            timeout: INITIAL_TIMEOUT,
            silent_fractions: [0.0; MEMBER_COUNT],
            silences: [Duration::ZERO; MEMBER_COUNT],
        }
    }

    /// Returns how long a working primary may be silent.
    pub(super) fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Records a delay of the leader or of this member that turned out not to be a failure.
    pub(super) fn record_delay(&mut self, delay: Duration) {
        self.timeout = (delay * DELAY_FACTOR).clamp(self.timeout, LEADER_TIMEOUT);
    }

    pub(super) fn record_step(&mut self, elapsed: Duration, is_responsive: [bool; MEMBER_COUNT]) {
        let compute_decay = |time: Duration, memory| (-time.div_duration_f64(memory)).exp();
        self.timeout = self
            .timeout
            .mul_f64(compute_decay(elapsed, DELAY_MEMORY))
            .clamp(MIN_TIMEOUT, LEADER_TIMEOUT);
        self.record_delay(elapsed);
        for (index, is_responsive) in is_responsive.into_iter().enumerate() {
            let silence = self.silences[index];
            let counted_time;
            (counted_time, self.silences[index]) = match is_responsive {
                true => (elapsed, Duration::ZERO),
                false if silence.is_zero() => {
                    (elapsed + UNNOTICED_SILENCE, elapsed + UNNOTICED_SILENCE)
                }
                false if silence < LONG_SILENCE => (elapsed, silence + elapsed),
                false => (elapsed / 3, silence + elapsed),
            };
            let weight = 1.0 - compute_decay(counted_time, SILENCE_MEMORY);
            let fraction = &mut self.silent_fractions[index];
            *fraction += weight * (f64::from(!is_responsive) - *fraction);
        }
    }

    /// A new leader's earlier downtime says nothing about how it runs now.
    pub(super) fn reset_silent_fractions(&mut self) {
        self.silent_fractions = [0.0; MEMBER_COUNT];
    }

    /// Returns whether the leader is mostly silent while the other standby is not. A shortage of
    /// CPU time or a lossy network that they share is no reason for a failover.
    pub(super) fn is_intermittent(&self, leader_index: usize, standby_index: usize) -> bool {
        self.silent_fractions[leader_index] > INTERMITTENT_SILENT_FRACTION
            && self.silent_fractions[standby_index] < HEALTHY_SILENT_FRACTION
    }
}
