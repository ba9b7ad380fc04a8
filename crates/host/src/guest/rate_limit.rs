//! A fixed-window rate limit.

use std::time::Duration;

use tokio::time::Instant;

pub struct RateLimit {
    budget: usize,
    window: Duration,
    spent: usize,
    window_end: Instant,
}

impl RateLimit {
    pub fn new(budget: usize, window: Duration) -> Self {
        Self {
            budget,
            window,
            spent: 0,
            window_end: Instant::now(),
        }
    }

    /// Adds `cost` to the current window, and returns whether the window is within its budget.
    pub fn try_spend(&mut self, cost: usize, now: Instant) -> bool {
        if now >= self.window_end {
            self.window_end = now + self.window;
            self.spent = 0;
        }
        self.spent = self.spent.saturating_add(cost);
        self.spent <= self.budget
    }

    pub fn get_window_end(&self) -> Instant {
        self.window_end
    }

    pub fn reset_budget(&mut self) {
        self.spent = 0;
    }
}
