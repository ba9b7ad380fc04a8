//! The delay after which a dispatch of one version counts as slow.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const SAMPLE_COUNT: usize = 128;
const PEAK_LIFETIME: Duration = Duration::from_secs(1);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);
const DELAY_WITHOUT_SAMPLES: Duration = Duration::from_secs(1);
/// Caps the margin over the expected latency, so that a slow handler's hedge can still finish.
const MAX_MARGIN: Duration = Duration::from_millis(500);

/// Keeps the function's own latency apart from queueing and commits. The first stays valid however
/// old it is. The second must not delay hedges after an overload or a failover has ended.
#[derive(Default)]
pub struct LatencyEstimate {
    execution_durations: VecDeque<Duration>,
    /// Of `execution_durations`. Waiting attempts read it far more often than samples arrive.
    cached_p95: OnceCell<Option<Duration>>,
    /// The longest recent dispatch, and when it finished.
    peak: Option<(Duration, Instant)>,
}

impl LatencyEstimate {
    pub fn record_latency(&mut self, now: Instant, total: Duration, execution: Duration) {
        if self.execution_durations.len() == SAMPLE_COUNT {
            self.execution_durations.pop_front();
        }
        self.execution_durations.push_back(execution);
        self.cached_p95.take();
        if total >= self.get_peak(now) {
            self.peak = Some((total, now));
        }
    }

    pub fn get_hedge_delay(&self, now: Instant) -> Duration {
        let Some(p95) = *self.cached_p95.get_or_init(|| self.compute_p95()) else {
            return DELAY_WITHOUT_SAMPLES;
        };
        let expected = p95.max(self.get_peak(now));
        (expected + expected.min(MAX_MARGIN)).max(MIN_HEDGE_DELAY)
    }

    fn compute_p95(&self) -> Option<Duration> {
        let mut durations = Vec::from(self.execution_durations.clone());
        let p95_index = durations.len() * 95 / 100;
        (!durations.is_empty()).then(|| *durations.select_nth_unstable(p95_index).1)
    }

    fn get_peak(&self, now: Instant) -> Duration {
        match self.peak {
            Some((duration, time)) if now - time < PEAK_LIFETIME => duration,
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn queueing_delays_hedges_only_while_it_lasts() {
        let now = Instant::now();
        let mut estimate = LatencyEstimate::default();
        estimate.record_latency(now, MILLISECOND * 2000, MILLISECOND);
        assert_eq!(estimate.get_hedge_delay(now), MILLISECOND * 2500);
        let later = now + PEAK_LIFETIME;
        assert_eq!(estimate.get_hedge_delay(later), MIN_HEDGE_DELAY);
    }

    #[test]
    fn slow_handler_delays_hedges_until_it_is_an_outlier() {
        let now = Instant::now();
        let later = now + Duration::from_secs(3600);
        let mut estimate = LatencyEstimate::default();
        estimate.record_latency(now, MILLISECOND * 3000, MILLISECOND * 3000);
        assert_eq!(estimate.get_hedge_delay(later), MILLISECOND * 3500);
        for _ in 0..20 {
            estimate.record_latency(now, MILLISECOND * 80, MILLISECOND * 80);
        }
        assert_eq!(estimate.get_hedge_delay(later), MILLISECOND * 160);
    }
}
