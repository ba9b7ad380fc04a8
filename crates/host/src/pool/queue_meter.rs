//! Distinguishes an overload from a burst or the backlog of a stall, by one queue's rates of arrival
//! and service. See journal/decisions/backlog-or-overload.md.

use std::time::Duration;

use tokio::time::Instant;

use super::scheduler::Demand;

/// This and [`MIN_STALL_DURATION`] grow with the execution time, during which all workers can be busy.
const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// A stall can end at any moment, and says nothing about the service rate after it.
const MIN_STALL_DURATION: Duration = Duration::from_millis(500);
/// A queue that has not drained in this many consecutive windows is overloaded.
const MIN_OVERLOAD_WINDOW_COUNT: u32 = 3;
/// A longer wait then adds no throughput, and holds memory and connections.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(250);

pub struct QueueMeter {
    window_start: Instant,
    /// In the current window, with the refused requests.
    arrival_count: u32,
    served_count: u32,
    /// The time for each request in the previous window.
    service_interval: Option<Duration>,
    undrained_window_count: u32,
    last_arrival_time: Instant,
    /// A request has been served since then.
    progress_time: Instant,
    last_refusal_time: Option<Instant>,
}

impl QueueMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            window_start: now,
            arrival_count: 0,
            served_count: 0,
            service_interval: None,
            undrained_window_count: 0,
            last_arrival_time: now,
            progress_time: now,
            last_refusal_time: None,
        }
    }

    pub fn record_service(&mut self) {
        self.served_count = self.served_count.saturating_add(1);
        self.progress_time = self.last_arrival_time;
    }

    /// Returns whether a request may wait behind `queue_length` others.
    pub fn admit_request(&mut self, queue_length: usize, demand: &Demand, now: Instant) -> bool {
        let window_duration = WINDOW_DURATION.max(demand.execution_time);
        // An overload's queue can be empty because of the refusals.
        let has_drained = queue_length == 0
            && self
                .last_refusal_time
                .is_none_or(|time| now - time > window_duration);
        // The first window begins with the first service.
        let is_unserved = self.served_count == 0 && self.service_interval.is_none();
        let is_stalled = now - self.progress_time >= MIN_STALL_DURATION + demand.execution_time * 2;
        if has_drained || is_unserved || is_stalled {
            *self = Self::new(now);
        } else if now - self.window_start >= window_duration && self.served_count > 0 {
            self.finish_window(now);
        }
        self.arrival_count += 1;
        self.last_arrival_time = now;
        let max_wait = match self.undrained_window_count {
            MIN_OVERLOAD_WINDOW_COUNT.. => demand.max_wait.min(MAX_OVERLOAD_WAIT),
            _ => demand.max_wait,
        };
        let queue_length = u32::try_from(queue_length).unwrap_or(u32::MAX);
        let wait = self
            .service_interval
            .unwrap_or_default()
            .saturating_mul(queue_length);
        if wait > max_wait {
            self.last_refusal_time = Some(now);
        }
        wait <= max_wait
    }

    fn finish_window(&mut self, now: Instant) {
        // The margin keeps noise from hiding a slight overload.
        let is_draining = self.arrival_count < self.served_count - self.served_count / 16
            && !clonesafe_faults::is_injected("refuse_draining_backlog");
        *self = Self {
            service_interval: (now - self.window_start).checked_div(self.served_count),
            undrained_window_count: if is_draining {
                0
            } else {
                self.undrained_window_count + 1
            },
            progress_time: self.progress_time,
            last_refusal_time: self.last_refusal_time,
            ..Self::new(now)
        };
    }
}
