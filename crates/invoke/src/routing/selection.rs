//! The choice of a host for one version, in time that does not depend on the number of hosts.

use std::sync::Arc;
use std::time::Duration;

use indexmap::IndexMap;
use tokio::time::Instant;

use super::host::{Host, HostKey};
use super::slowdown::{Baseline, Slowdown};

/// The most hosts that one selection examines when its two random choices are unsuitable.
const MAX_SCAN_COUNT: usize = 32;
/// A new or returned host has no calls and no warm workers. Its weight grows to 1 over this time.
const WARM_UP_DURATION: Duration = Duration::from_secs(3);
const MIN_WARM_UP_WEIGHT: f64 = 1.0 / 8.0;

struct Candidate {
    host: Arc<Host>,
    avoid_until: Option<Instant>,
    ready_since: Instant,
    slowdown: Slowdown,
}

impl Candidate {
    fn get_warm_up_weight(&self, now: Instant) -> f64 {
        let recovery_time = self.host.get_recovery_time();
        let start_time = recovery_time.map_or(self.ready_since, |time| time.max(self.ready_since));
        let progress = (now - start_time).div_duration_f64(WARM_UP_DURATION);
        progress.clamp(MIN_WARM_UP_WEIGHT, 1.0)
    }
}

/// Lower is better.
#[derive(PartialEq, PartialOrd)]
pub struct Rank {
    is_tried: bool,
    is_avoided: bool,
    /// The calls in flight with the new one, scaled by slowdown and warm-up.
    load: f64,
    is_slow: bool,
}

impl Rank {
    pub fn is_eligible(&self) -> bool {
        !self.is_tried && !self.is_avoided
    }
}

/// The hosts that have one version ready.
#[derive(Default)]
pub struct HostSelector {
    pub baseline: Baseline,
    candidates: IndexMap<HostKey, Candidate>,
    /// Each host's last reported count, less the dispatches since. Holds only candidates, no zeros.
    idle_worker_counts: IndexMap<HostKey, u32>,
}

impl HostSelector {
    pub fn add_host(&mut self, host: &Arc<Host>, now: Instant) {
        let candidate = Candidate {
            host: Arc::clone(host),
            avoid_until: None,
            ready_since: now,
            slowdown: Slowdown::new(now),
        };
        self.candidates.insert(host.get_key(), candidate);
    }

    pub fn remove_host(&mut self, host: &Host) {
        self.candidates.swap_remove(&host.get_key());
        self.idle_worker_counts.swap_remove(&host.get_key());
    }

    pub fn set_idle_worker_count(&mut self, host: &Host, count: u32) {
        if count == 0 {
            self.idle_worker_counts.swap_remove(&host.get_key());
        } else if self.candidates.contains_key(&host.get_key()) {
            self.idle_worker_counts.insert(host.get_key(), count);
        }
    }

    /// Until `time`, selects `host` only if there is no other.
    pub fn avoid_host(&mut self, host: &Host, time: Instant) {
        if let Some(candidate) = self.candidates.get_mut(&host.get_key()) {
            candidate.avoid_until = candidate.avoid_until.max(Some(time));
        }
    }

    /// `log_ratio` is the result of [`Baseline::record_latency`].
    pub fn record_slowdown(&mut self, host: &Host, now: Instant, log_ratio: f64) {
        if let Some(candidate) = self.candidates.get_mut(&host.get_key()) {
            candidate.slowdown.record_sample(now, log_ratio);
        }
    }

    pub fn has_available_host(&self) -> bool {
        self.scan_candidates()
            .any(|candidate| candidate.host.is_responsive())
    }

    /// Returns whether a host is responsive and not avoided.
    pub fn has_accepting_host(&self, now: Instant) -> bool {
        self.scan_candidates()
            .any(|candidate| candidate.host.is_responsive() && candidate.avoid_until <= Some(now))
    }

    /// Returns the less loaded of two hosts that have an idle worker, and reserves that worker.
    pub fn select_warm_host(
        &mut self,
        now: Instant,
        is_tried: impl Fn(&Host) -> bool,
    ) -> Option<Arc<Host>> {
        for _ in 0..MAX_SCAN_COUNT {
            let keys = sample_two_indexes(self.idle_worker_counts.len())?
                .map(|index| self.idle_worker_counts.keys()[index]);
            let choices = keys.iter().map(|key| &self.candidates[key]);
            match choose_best(choices, now, &is_tried) {
                Some((rank, _)) if rank.is_tried => return None,
                Some((rank, host)) if !rank.is_avoided && !rank.is_slow => {
                    let count = self.idle_worker_counts[&host.get_key()];
                    self.set_idle_worker_count(&host, count - 1);
                    return Some(host);
                }
                // The next response of either host restores its count.
                _ => keys.iter().for_each(|key| {
                    self.idle_worker_counts.swap_remove(key);
                }),
            }
        }
        None
    }

    /// Returns the less loaded of two random hosts, or a better one if both are unsuitable.
    pub fn select_ranked_host(
        &self,
        now: Instant,
        is_tried: impl Fn(&Host) -> bool,
    ) -> Option<(Rank, Arc<Host>)> {
        let choices =
            sample_two_indexes(self.candidates.len())?.map(|index| &self.candidates[index]);
        choose_best(choices, now, &is_tried)
            .filter(|(rank, _)| rank.is_eligible() && !rank.is_slow)
            .or_else(|| choose_best(self.scan_candidates(), now, &is_tried))
    }

    fn scan_candidates(&self) -> impl Iterator<Item = &Candidate> {
        let count = self.candidates.len();
        let first_index = fastrand::usize(..count.max(1));
        (0..count.min(MAX_SCAN_COUNT))
            .map(move |offset| &self.candidates[(first_index + offset) % count])
    }
}

/// Returns the responsive host with the best rank.
fn choose_best<'a>(
    candidates: impl IntoIterator<Item = &'a Candidate>,
    now: Instant,
    is_tried: impl Fn(&Host) -> bool,
) -> Option<(Rank, Arc<Host>)> {
    let rank_candidate = |candidate: &'a Candidate| {
        let slowdown = candidate.slowdown.get_factor(now);
        let call_count = u32::try_from(candidate.host.get_call_count()).unwrap_or(u32::MAX);
        let rank = Rank {
            is_tried: is_tried(&candidate.host),
            is_avoided: candidate.avoid_until > Some(now),
            load: (f64::from(call_count) + 1.0) * slowdown / candidate.get_warm_up_weight(now),
            is_slow: slowdown > 1.0,
        };
        (rank, &candidate.host)
    };
    candidates
        .into_iter()
        .filter(|candidate| candidate.host.is_responsive())
        .map(rank_candidate)
        .reduce(|best, next| if next.0 < best.0 { next } else { best })
        .map(|(rank, host)| (rank, Arc::clone(host)))
}

/// Returns two indexes below `count`, which differ unless `count` is 1.
fn sample_two_indexes(count: usize) -> Option<[usize; 2]> {
    let first_index = fastrand::choice(0..count)?;
    let offset = fastrand::usize(1..count.max(2));
    Some([first_index, (first_index + offset) % count])
}
