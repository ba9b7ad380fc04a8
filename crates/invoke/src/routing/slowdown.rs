//! How much slower one host serves a version than the version's other hosts do.
//!
//! Latencies are averaged as base-2 logarithms, so that one outlier has little effect.

use std::time::Duration;

use tokio::time::Instant;

/// Added to each latency, so that differences of a few milliseconds do not count.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(5);
const BASELINE_WEIGHT: f64 = 1.0 / 64.0;
const HOST_WEIGHT: f64 = 1.0 / 4.0;
/// One sample counts as at most 16 times the baseline, and so cannot make a host slow by itself.
const MAX_LOG_RATIO: f64 = 4.0;
/// A host is slow above twice the baseline.
const SLOW_LOG_RATIO: f64 = 1.0;
/// Without samples, a slow host gets a request again after about half of this time.
const HALF_LIFE: Duration = Duration::from_secs(20);

/// The typical latency of a version on all hosts, for warm and for cold starts.
#[derive(Default)]
pub struct Baseline([Option<f64>; 2]);

impl Baseline {
    /// Returns the logarithm of the ratio of `latency` to the earlier samples.
    pub fn record_latency(&mut self, latency: Duration, is_cold_start: bool) -> f64 {
        let log_latency = (latency + LATENCY_TOLERANCE).as_secs_f64().log2();
        let mean = self.0[usize::from(is_cold_start)].get_or_insert(log_latency);
        let log_ratio = log_latency - *mean;
        *mean += log_ratio * BASELINE_WEIGHT;
        log_ratio
    }
}

pub struct Slowdown {
    log_ratio: f64,
    update_time: Instant,
}

impl Slowdown {
    pub fn new(now: Instant) -> Self {
        Self {
            log_ratio: 0.0,
            update_time: now,
        }
    }

    pub fn record_sample(&mut self, now: Instant, log_ratio: f64) {
        let previous = self.get_log_ratio(now);
        let sample = log_ratio.clamp(-MAX_LOG_RATIO, MAX_LOG_RATIO);
        self.log_ratio = previous + (sample - previous) * HOST_WEIGHT;
        self.update_time = now;
    }

    /// Returns the multiplier of the host's load, which is 1 unless the host is slow.
    pub fn get_factor(&self, now: Instant) -> f64 {
        if self.log_ratio <= SLOW_LOG_RATIO {
            return 1.0;
        }
        (self.get_log_ratio(now) - SLOW_LOG_RATIO).max(0.0).exp2()
    }

    fn get_log_ratio(&self, now: Instant) -> f64 {
        self.log_ratio / (now - self.update_time).div_duration_f64(HALF_LIFE).exp2()
    }
}
