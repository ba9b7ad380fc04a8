//! The hosts that fail a version's requests while its other hosts serve them.
//!
//! The cause does not matter. A host is failing if its consecutive failures are too many for
//! chance, given the failure rate of all hosts since the first of them. So neither a faulty function
//! nor an outage of a shared service makes a host failing.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use super::host::HostKey;

/// A failing host gets one dispatch in this time, and is healthy again once one succeeds.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// One worker's death or one lost batch can fail a few requests at once.
const MIN_FAILURE_COUNT: u32 = 8;
const MAX_CHANCE: f64 = 1e-9;
/// Without traffic, failures are forgotten after this time.
const STREAK_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
struct Totals {
    result_count: u64,
    failure_count: u64,
}

/// A host's failures since its last success.
struct Streak {
    initial_totals: Totals,
    failure_count: u32,
    expiry_time: Instant,
    /// That of the last failure, once the host is failing.
    cause: Option<String>,
}

#[derive(Default)]
pub struct OutlierDetector {
    totals: Totals,
    streaks: HashMap<HostKey, Streak>,
}

impl OutlierDetector {
    pub fn record_success(&mut self, host: HostKey) {
        self.totals.result_count += 1;
        self.remove_host(host);
    }

    /// Returns whether `host` is failing.
    pub fn record_failure(&mut self, host: HostKey, now: Instant, cause: &str) -> bool {
        if self
            .streaks
            .get(&host)
            .is_some_and(|streak| streak.expiry_time <= now)
        {
            self.remove_host(host);
        }
        let streak = self.streaks.entry(host).or_insert(Streak {
            initial_totals: self.totals,
            failure_count: 0,
            expiry_time: now,
            cause: None,
        });
        self.totals.result_count += 1;
        self.totals.failure_count += 1;
        streak.failure_count = streak.failure_count.saturating_add(1);
        streak.expiry_time = now + STREAK_LIFETIME;
        let failure_rate = (self.totals.failure_count - streak.initial_totals.failure_count) as f64
            / (self.totals.result_count - streak.initial_totals.result_count) as f64;
        let is_failing = streak.cause.is_some()
            || (streak.failure_count >= MIN_FAILURE_COUNT
                && failure_rate.powf(streak.failure_count.into()) < MAX_CHANCE);
        streak.cause = is_failing.then(|| cause.to_owned());
        is_failing
    }

    pub fn remove_host(&mut self, host: HostKey) {
        if !self.streaks.is_empty() {
            self.streaks.remove(&host);
        }
    }

    pub fn is_failing(&self, host: HostKey, now: Instant) -> bool {
        self.streaks
            .get(&host)
            .is_some_and(|streak| streak.cause.is_some() && now < streak.expiry_time)
    }

    /// Returns each with the cause of its last failure.
    pub fn list_failing_hosts(&self, now: Instant) -> Vec<(HostKey, String)> {
        let streaks = self
            .streaks
            .iter()
            .filter(|(_, streak)| now < streak.expiry_time);
        streaks
            .filter_map(|(&host, streak)| Some((host, streak.cause.clone()?)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first failing host and its number of failures.
    fn find_outlier(
        host_count: u64,
        get_failure_rate: impl Fn(HostKey, u32) -> f64,
    ) -> Option<(HostKey, u32)> {
        let (mut detector, now) = (OutlierDetector::default(), Instant::now());
        let mut generator = fastrand::Rng::with_seed(1);
        (0..200_000).find_map(|index| {
            let host = generator.u64(..host_count);
            if generator.f64() >= get_failure_rate(host, index) {
                detector.record_success(host);
                return None;
            }
            let is_failing = detector.record_failure(host, now, "");
            is_failing.then(|| (host, detector.streaks[&host].failure_count))
        })
    }

    #[test]
    fn only_a_host_that_differs_from_the_others_is_failing() {
        for host_count in [2, 3, 30, 400] {
            for rate in [0.0, 0.01, 0.43] {
                assert_eq!(find_outlier(host_count, |_, _| rate), None);
                let outlier =
                    find_outlier(host_count, |host, _| if host == 1 { 1.0 } else { rate });
                assert!(matches!(outlier, Some((1, ..100))), "{outlier:?}");
            }
            let get_outage_rate = |_, index| f64::from(index > 1000);
            assert_eq!(find_outlier(host_count, get_outage_rate), None);
        }
    }
}
