//! How long before its deadline an attempt must end, so that its response still leaves in time.
//!
//! When a gateway gets less CPU time than it needs, a task whose timer has fired waits for seconds
//! behind thousands of others. The margin follows the measured lag of timers. The end of an outage
//! raises that lag faster than it can be measured, so attempts that the outage has delayed also
//! keep a margin that grows with their number. See journal/decisions/late-responses.md.
//!
//! No margin helps once the lag keeps growing with the number of open attempts, so a gateway that
//! stalls repeatedly also limits that number. See journal/bugs/55-late-answers.md.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use clonesafe_faults::is_injected;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A sample is as old as the lag that it measures, and the lag may have doubled since.
const LAG_FACTOR: u32 = 2;
/// A delayed attempt loses little by ending early, so it allows for a steeper rise of the lag.
const DELAYED_LAG_FACTOR: u32 = 3;
/// A margin reaches zero after this multiple of itself, so one stall hardly affects later attempts.
const DECAY_FACTOR: u32 = 2;
/// A gateway with a third of a core spends up to 250 µs on each delayed attempt.
const MARGIN_PER_DELAYED_ATTEMPT: Duration = Duration::from_micros(400);
/// Leaves an attempt enough time to outlast a database failover.
const MAX_MARGIN: Duration = Duration::from_secs(3);
/// The longest sleep between two samples, and between two reads of the margin.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// A longer lag is a stall. It is half of what an attempt's deadline leaves for scheduling delays.
const STALL_LAG: Duration = Duration::from_millis(250);
/// Fewer stalls can be a pause or a burst, after which the gateway catches up.
const MIN_STARVATION_STALL_COUNT: u32 = 3;
/// Stalls that are further apart are unrelated.
const MAX_STALL_INTERVAL: Duration = Duration::from_secs(10);
/// The lag of a starved gateway varies widely. Its margin can exceed [`MAX_MARGIN`] by this factor.
const STARVED_LAG_FACTOR: f64 = 1.75;

/// Stalls that do not overlap, each within [`MAX_STALL_INTERVAL`] of the one before.
struct Stalls {
    count: u32,
    end_time: Instant,
}

pub struct ResponseMargin {
    origin: Instant,
    /// When the margin for the measured lag will have decayed to zero, since `origin`.
    zero_time_us: AtomicU64,
    delayed_count: AtomicU32,
    stalls: Mutex<Stalls>,
}

impl Default for ResponseMargin {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
            zero_time_us: AtomicU64::new(0),
            delayed_count: AtomicU32::new(0),
            stalls: Mutex::new(Stalls {
                count: 0,
                end_time: Instant::now(),
            }),
        }
    }
}

impl ResponseMargin {
    pub fn create_timer(&self, deadline: Instant) -> ResponseTimer<'_> {
        ResponseTimer {
            margin: self,
            deadline,
            is_delayed: false,
        }
    }

    /// Returns `None` if `future` has not completed when the response for `deadline` is due. It
    /// runs no handler, so it counts as delayed.
    pub async fn run_until_due<T>(
        &self,
        deadline: Instant,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let mut timer = self.create_timer(deadline);
        timer.mark_delayed();
        tokio::select! {
            biased;
            output = future => Some(output),
            () = timer.wait_until_due() => None,
        }
    }

    /// Returns whether the gateway has stalled repeatedly, and still lags.
    pub fn is_starved(&self) -> bool {
        self.indicates_starvation(self.compute_lag_margin(Instant::now()))
    }

    fn indicates_starvation(&self, lag_margin: Duration) -> bool {
        lag_margin > STALL_LAG * LAG_FACTOR
            && self.stalls.lock().count >= MIN_STARVATION_STALL_COUNT
            && !is_injected("skip_starvation_limit")
    }

    fn compute_lag_margin(&self, now: Instant) -> Duration {
        let zero_time = Duration::from_micros(self.zero_time_us.load(Ordering::Relaxed));
        MAX_MARGIN.min(zero_time.saturating_sub(now - self.origin) / DECAY_FACTOR)
    }

    fn record_lag(&self, tick_time: Instant) {
        let lag = tick_time.elapsed();
        if lag > STALL_LAG {
            let mut stalls = self.stalls.lock();
            if let Some(interval) = tick_time.checked_duration_since(stalls.end_time) {
                let earlier_count = if interval < MAX_STALL_INTERVAL {
                    stalls.count
                } else {
                    0
                };
                *stalls = Stalls {
                    count: earlier_count.saturating_add(1),
                    end_time: tick_time + lag,
                };
            }
        }
        let zero_time = self.origin.elapsed() + MAX_MARGIN.min(lag * LAG_FACTOR) * DECAY_FACTOR;
        let zero_time_us = u64::try_from(zero_time.as_micros()).unwrap_or(0);
        self.zero_time_us.fetch_max(zero_time_us, Ordering::Relaxed);
    }

    fn compute_margin(&self, now: Instant, is_delayed: bool) -> Duration {
        if is_injected("skip_response_margin") {
            return Duration::ZERO;
        }
        let lag_margin = self.compute_lag_margin(now);
        let min_margin = match self.indicates_starvation(lag_margin) {
            true => lag_margin.mul_f64(STARVED_LAG_FACTOR),
            false => lag_margin,
        };
        if !is_delayed {
            return min_margin;
        }
        let backlog_margin =
            MARGIN_PER_DELAYED_ATTEMPT * self.delayed_count.load(Ordering::Relaxed);
        MAX_MARGIN
            .min(backlog_margin.max(lag_margin * DELAYED_LAG_FACTOR))
            .max(min_margin)
    }
}

/// The deadline of one attempt, less the margin.
pub struct ResponseTimer<'a> {
    margin: &'a ResponseMargin,
    deadline: Instant,
    is_delayed: bool,
}

impl ResponseTimer<'_> {
    /// Records that the attempt waits for the ledger or for a host, and not for its handler.
    pub fn mark_delayed(&mut self) {
        if !std::mem::replace(&mut self.is_delayed, true) {
            self.margin.delayed_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn is_due(&self) -> bool {
        self.compute_time_left(Instant::now()).is_zero()
    }

    /// Sleeps until `wake_time` or until the response is due, and for at most [`TICK_INTERVAL`].
    pub async fn wait_for_tick(&self, wake_time: Instant) {
        let now = Instant::now();
        let time_left = self.compute_time_left(now).min(wake_time - now);
        let tick_time = now + time_left.min(TICK_INTERVAL);
        sleep_until(tick_time).await;
        self.margin.record_lag(tick_time);
    }

    async fn wait_until_due(&self) {
        while !self.is_due() {
            self.wait_for_tick(self.deadline).await;
        }
    }

    fn compute_time_left(&self, now: Instant) -> Duration {
        (self.deadline - now).saturating_sub(self.margin.compute_margin(now, self.is_delayed))
    }
}

impl Drop for ResponseTimer<'_> {
    fn drop(&mut self) {
        if self.is_delayed {
            self.margin.delayed_count.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;
    use std::pin::pin;

    use futures::FutureExt;
    use tokio::task::unconstrained;
    use tokio::time::advance;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(7500);

    /// Returns when a response is due if its task runs after each of `intervals_ms`, and then every 10 ms.
    async fn measure_wait(
        margin: &ResponseMargin,
        is_delayed: bool,
        intervals_ms: impl IntoIterator<Item = u64>,
    ) -> Duration {
        let start_time = Instant::now();
        let mut timer = margin.create_timer(start_time + TIMEOUT);
        if is_delayed {
            timer.mark_delayed();
        }
        let mut wait = pin!(unconstrained(timer.wait_until_due()));
        let mut intervals_ms = intervals_ms.into_iter();
        while (&mut wait).now_or_never().is_none() {
            advance(Duration::from_millis(intervals_ms.next().unwrap_or(10))).await;
        }
        start_time.elapsed()
    }

    fn create_backlog(margin: &ResponseMargin) -> Vec<ResponseTimer<'_>> {
        let mut timers = Vec::from_iter((0..10_000).map(|_| margin.create_timer(margin.origin)));
        timers.iter_mut().for_each(ResponseTimer::mark_delayed);
        timers
    }

    #[tokio::test(start_paused = true)]
    async fn lasting_lag_gives_no_late_response() {
        for max_interval_ms in (100..=3000).step_by(100) {
            let intervals_ms = (100..).step_by(300).map(|ms| max_interval_ms.min(ms));
            let duration = measure_wait(&ResponseMargin::default(), false, intervals_ms).await;
            assert!(duration <= Duration::from_secs(8), "late: {duration:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn sudden_lag_gives_a_backlog_no_late_response() {
        for prompt_count in 0..75 {
            let margin = ResponseMargin::default();
            let _backlog = create_backlog(&margin);
            let intervals_ms = repeat_n(100, prompt_count).chain([3000; 3]);
            let duration = measure_wait(&margin, true, intervals_ms).await;
            assert!(duration <= Duration::from_secs(8), "late: {duration:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn delayed_attempt_allows_for_a_steeper_rise_of_the_lag() {
        // The task runs 240 ms after each tick, and then once only after 1.6 s.
        for lagging_count in 1..10 {
            let intervals_ms = repeat_n(740, lagging_count).chain([1600]);
            let duration = measure_wait(&ResponseMargin::default(), true, intervals_ms).await;
            assert!(duration <= Duration::from_secs(8), "late: {duration:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_repeated_stalls_limit_open_attempts() {
        let margin = ResponseMargin::default();
        for is_limit_expected in [false, false, true] {
            let tick_time = Instant::now();
            advance(Duration::from_secs(1)).await;
            (0..1000).for_each(|_| margin.record_lag(tick_time));
            assert_eq!(margin.is_starved(), is_limit_expected, "wrong limit");
        }
        advance(MAX_STALL_INTERVAL).await;
        assert!(!margin.is_starved(), "an old or single stall counts");
        measure_wait(&margin, false, [30_000]).await;
        assert!(!margin.is_starved(), "an old or single stall counts");
    }

    #[test]
    fn starved_gateway_admits_every_attempt_without_the_limit() {
        let path = "attempts::response_margin::tests::only_repeated_stalls_limit_open_attempts";
        clonesafe_test_support::assert_test_fails(path, "skip_starvation_limit", "wrong limit");
    }

    #[test]
    fn responses_are_late_without_the_margin() {
        for name in [
            "lasting_lag_gives_no_late_response",
            "sudden_lag_gives_a_backlog_no_late_response",
        ] {
            let path = format!("attempts::response_margin::tests::{name}");
            clonesafe_test_support::assert_test_fails(&path, "skip_response_margin", "late:");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_shortens_no_other_attempt_and_no_later_one() {
        let margin = ResponseMargin::default();
        let backlog = create_backlog(&margin);
        assert_eq!(measure_wait(&margin, false, []).await, TIMEOUT);
        assert_eq!(measure_wait(&margin, true, []).await, TIMEOUT - MAX_MARGIN);
        drop(backlog);
        assert_eq!(measure_wait(&margin, true, []).await, TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn one_stall_shortens_no_later_attempt() {
        let margin = ResponseMargin::default();
        measure_wait(&margin, false, [30_000]).await;
        assert_eq!(measure_wait(&margin, false, []).await, TIMEOUT);
    }
}
