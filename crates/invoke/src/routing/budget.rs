//! Token buckets that bound the work which retries and hedges add.
//!
//! A token that led to an answer comes back doubled. Where extra dispatches help, as when many
//! workers are paused, the budget therefore grows with every round. Where they do not, as in an
//! overload or a lease outage, it drains to a small share of the traffic.

use tokio::time::Instant;

const CAPACITY: f64 = 200.0;
const INITIAL_TOKEN_COUNT: f64 = 32.0;
const TOKENS_PER_ATTEMPT: f64 = 0.05;
const TOKENS_PER_SECOND: f64 = 8.0;
const TOKENS_PER_REFUND: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BudgetKind {
    Retry,
    Hedge,
}

pub struct Budget {
    token_count: f64,
    refill_time: Instant,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self {
            token_count: INITIAL_TOKEN_COUNT,
            refill_time: now,
        }
    }

    pub fn record_attempt(&mut self) {
        self.add_tokens(TOKENS_PER_ATTEMPT);
    }

    pub fn refund_token(&mut self) {
        self.add_tokens(TOKENS_PER_REFUND);
    }

    pub fn acquire_token(&mut self, now: Instant) -> bool {
        // Time alone restores only the initial count: a larger one has to be earned.
        let refilled_count =
            self.token_count + (now - self.refill_time).as_secs_f64() * TOKENS_PER_SECOND;
        self.token_count = refilled_count.min(self.token_count.max(INITIAL_TOKEN_COUNT));
        self.refill_time = now;
        let has_token = self.token_count >= 1.0;
        if has_token {
            self.token_count -= 1.0;
        }
        has_token
    }

    fn add_tokens(&mut self, token_count: f64) {
        self.token_count = (self.token_count + token_count).min(CAPACITY);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn drain_budget(budget: &mut Budget, now: Instant) -> usize {
        std::iter::from_fn(|| budget.acquire_token(now).then_some(())).count()
    }

    #[test]
    fn futile_dispatches_get_a_small_share_of_the_traffic() {
        let now = Instant::now();
        let mut budget = Budget::new(now);
        let mut token_count = 0;
        for _ in 0..10_000 {
            budget.record_attempt();
            token_count += drain_budget(&mut budget, now);
        }
        assert!((500..=540).contains(&token_count), "{token_count}");
    }

    #[test]
    fn successful_dispatches_double_the_budget_in_each_round() {
        let now = Instant::now();
        let mut budget = Budget::new(now);
        for expected_count in [32, 64, 128, 200] {
            assert_eq!(drain_budget(&mut budget, now), expected_count);
            (0..expected_count).for_each(|_| budget.refund_token());
        }
    }

    #[test]
    fn idle_time_restores_the_initial_count() {
        let now = Instant::now();
        let mut budget = Budget::new(now);
        drain_budget(&mut budget, now);
        assert_eq!(drain_budget(&mut budget, now + Duration::from_secs(1)), 8);
        assert_eq!(drain_budget(&mut budget, now + Duration::from_secs(60)), 32);
    }
}
