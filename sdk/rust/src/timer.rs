//! A periodic timer that tolerates the clock jump of a restore.

use std::time::{Duration, Instant};

/// Ticks once per period. The monotonic clock includes the image's age, so a worker can start weeks
/// behind schedule. This timer then ticks once, and does not replay the missed ticks.
#[derive(Debug)]
pub struct PeriodicTimer {
    period: Duration,
    next_tick: Instant,
}

impl PeriodicTimer {
    /// Creates a timer whose first tick is due after `period`.
    pub fn new(period: Duration) -> Self {
        Self {
            period,
            next_tick: Instant::now() + period,
        }
    }

    /// Blocks until the next tick is due.
    pub fn wait_for_tick(&mut self) {
        while !self.consume_tick(Instant::now()) {
            std::thread::sleep(self.next_tick.saturating_duration_since(Instant::now()));
        }
    }

    /// Consumes the tick that is due at `now`, if there is one.
    fn consume_tick(&mut self, now: Instant) -> bool {
        if now < self.next_tick {
            return false;
        }
        self.next_tick += self.period;
        if self.next_tick <= now {
            self.next_tick = now + self.period;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(10);

    #[test]
    fn late_tick_keeps_the_schedule() {
        let mut timer = PeriodicTimer::new(PERIOD);
        let first_tick = timer.next_tick;
        assert!(!timer.consume_tick(first_tick - PERIOD / 2));
        assert!(timer.consume_tick(first_tick + PERIOD / 2));
        assert!(timer.consume_tick(first_tick + PERIOD));
    }

    #[test]
    fn clock_jump_of_30_days_gives_one_tick() {
        let mut timer = PeriodicTimer::new(PERIOD);
        let restore_time = timer.next_tick + Duration::from_hours(30 * 24);
        assert!(timer.consume_tick(restore_time));
        assert!(!timer.consume_tick(restore_time + PERIOD / 2));
        assert!(timer.consume_tick(restore_time + PERIOD));
    }
}
