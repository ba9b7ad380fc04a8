//! The decisions of one attempt, as a state machine without I/O.
//!
//! The caller alternates between [`Attempt::choose_action`] and the `record_` methods. Times are durations
//! since the start of the attempt. Two rules decide what a client may be told: a function error
//! or a refusal needs proof that no dispatch can commit, and a refusal needs proof that no
//! handler ran.

use std::time::Duration;

use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_transport::Backoff;

use super::outcome::{Acknowledgement, DispatchResult, ErrorDocument, LookupResult, Outcome};
use crate::routing::BudgetKind;

const MAX_DISPATCH_COUNT: usize = 8;
const MAX_REFUSAL_COUNT: usize = 3;
const MAX_ABORT_COUNT: usize = 3;
const MAX_SLOW_HEDGE_COUNT: usize = 2;
/// The least delay before the second hedge of a slow dispatch.
const REPEATED_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A host that is unresponsive for this long is not merely busy, so leaving it needs no token.
const HOST_FAILURE_DELAY: Duration = Duration::from_secs(1);
/// How long a stored response waits for the running dispatch that may have produced it.
const REPLAY_DELAY: Duration = Duration::from_millis(25);
/// How long a retry waits for a token after an immediate refusal, and after an immediate abort.
const REFUSAL_TOKEN_TIMEOUT: Duration = Duration::from_millis(100);
const ABORT_TOKEN_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_DEADLINE_MARGIN: Duration = TimeBudget::DEFAULT.get_gap(Stage::Idle, Stage::Attempt);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The state of the cluster, as far as an attempt depends on it.
pub trait Conditions {
    fn has_available_host(&self) -> bool;
    fn allows_hedging(&self) -> bool;
    fn get_hedge_delay(&self) -> Duration;
    /// Returns `None` while the host of the dispatch at `dispatch_index` responds.
    fn get_unresponsive_duration(&self, dispatch_index: usize) -> Option<Duration>;
    fn acquire_token(&self, kind: BudgetKind) -> bool;
}

#[derive(Debug, PartialEq)]
pub enum Action {
    /// The attempt is over. Running dispatches are cancelled.
    Respond(Outcome),
    /// Start a lookup, and poll again.
    LookUp,
    /// Start the dispatch with the next index, and poll again.
    Dispatch { requires_new_worker: bool },
    /// Poll again at this time, or after the next result.
    WaitUntil(Duration),
}

/// Why a dispatch is needed.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    /// The first dispatch, or the replacement of one whose host failed. It multiplies no work.
    Primary,
    Retry,
    UnresponsiveHostHedge,
    SlowDispatchHedge,
}

#[derive(Clone, Copy, PartialEq)]
enum LookupState {
    /// The ledger may hold the answer, so a lookup is useful even if no dispatch can follow.
    Required,
    Running,
    /// The request ID was not committed a moment ago. Only this state allows a dispatch.
    Missed,
    Stale,
}

struct Dispatch {
    start_time: Duration,
    is_running: bool,
    purpose: Purpose,
    token: Option<BudgetKind>,
}

pub struct Attempt {
    deadline: Duration,
    dispatches: Vec<Dispatch>,
    lookup_state: LookupState,
    /// The committed response or the conflict, and the time at which to send it.
    answer: Option<(Outcome, Duration)>,
    function_error: Option<ErrorDocument>,
    /// Unlike a function error, it does not end the attempt.
    repeated_value_error: Option<ErrorDocument>,
    /// Whether a finished dispatch may have committed, or may still commit.
    is_commit_possible: bool,
    refusal_count: usize,
    abort_count: usize,
    last_cause: Option<String>,
    /// The purpose of the next dispatch if none is running.
    next_purpose: Purpose,
    /// Acquired for the next dispatch.
    token: Option<BudgetKind>,
    token_deadline: Duration,
    refund: Option<BudgetKind>,
    next_poll_time: Duration,
    backoff: Backoff,
}

impl Attempt {
    /// `is_request_id_new` states that no earlier attempt can have used the request ID.
    pub fn new(deadline: Duration, is_request_id_new: bool) -> Self {
        Self {
            deadline,
            dispatches: Vec::new(),
            lookup_state: if is_request_id_new {
                LookupState::Missed
            } else {
                LookupState::Required
            },
            answer: None,
            function_error: None,
            repeated_value_error: None,
            is_commit_possible: false,
            refusal_count: 0,
            abort_count: 0,
            last_cause: None,
            next_purpose: Purpose::Primary,
            token: None,
            token_deadline: deadline,
            refund: None,
            next_poll_time: Duration::ZERO,
            backoff: Backoff::new(Duration::from_millis(10), MAX_POLL_INTERVAL),
        }
    }

    pub fn choose_action(&mut self, now: Duration, conditions: &impl Conditions) -> Action {
        let is_running = self.get_running_dispatches().next().is_some();
        if let Some((outcome, time)) = &self.answer {
            return if is_running && now < *time {
                Action::WaitUntil(*time)
            } else {
                Action::Respond(outcome.clone())
            };
        }
        let is_exhausted = self.function_error.is_some()
            || self.dispatches.len() >= MAX_DISPATCH_COUNT
            || self.refusal_count >= MAX_REFUSAL_COUNT
            || self.abort_count >= MAX_ABORT_COUNT;
        let deadline = self.get_deadline();
        if now >= deadline || (is_exhausted && !is_running) {
            return Action::Respond(self.choose_final_outcome(is_running));
        }
        if !is_exhausted && self.lookup_state == LookupState::Running {
            return Action::WaitUntil(deadline);
        }
        if now < self.next_poll_time {
            if self.lookup_state == LookupState::Missed {
                self.lookup_state = LookupState::Required;
            }
            return Action::WaitUntil(self.next_poll_time.min(deadline));
        }
        if is_exhausted {
            if self.choose_purpose(now, conditions) == Some(Purpose::Primary) {
                let cause = "a host that received the request does not respond".to_owned();
                return Action::Respond(Outcome::Unavailable(cause));
            }
            return self.schedule_poll(now);
        }
        let purpose = self.choose_purpose(now, conditions).filter(|&purpose| {
            conditions.has_available_host() && self.admit_dispatch(purpose, conditions)
        });
        match (purpose, self.lookup_state) {
            (Some(purpose), LookupState::Missed) => self.start_dispatch(now, purpose),
            (Some(_), _) | (None, LookupState::Required) => {
                self.lookup_state = LookupState::Running;
                Action::LookUp
            }
            (None, _) if !is_running && now >= self.token_deadline => {
                Action::Respond(self.choose_final_outcome(false))
            }
            (None, _) => self.schedule_poll(now),
        }
    }

    pub fn record_lookup(&mut self, now: Duration, result: LookupResult) {
        self.lookup_state = LookupState::Missed;
        match result {
            LookupResult::Committed(response) => {
                self.refund = self.refund.or(self.token);
                self.record_acknowledgement(now, Acknowledgement::from_ledger(response));
            }
            LookupResult::Conflict => self.answer = Some((Outcome::Conflict, now)),
            LookupResult::CallerConflict => self.answer = Some((Outcome::CallerConflict, now)),
            LookupResult::NotCommitted => {}
            LookupResult::Failed => {
                self.lookup_state = LookupState::Required;
                self.next_poll_time = now + self.backoff.take_delay();
            }
        }
    }

    pub fn record_dispatch(&mut self, now: Duration, index: usize, result: DispatchResult) {
        let dispatch = &mut self.dispatches[index];
        dispatch.is_running = false;
        let duration = now - dispatch.start_time;
        // A hedge that took longer than the wait before it does not show that the wait was futile.
        let refund = dispatch
            .token
            .filter(|&kind| kind == BudgetKind::Retry || duration < dispatch.start_time);
        // A slow failure indicates a slow dependency rather than load shedding.
        let token_deadline = now + duration * 4;
        let is_other_running = self.get_running_dispatches().next().is_some();
        let cause;
        (cause, self.next_purpose, self.token_deadline) = match result {
            DispatchResult::Acknowledged(acknowledgement) => {
                self.refund = refund;
                return self.record_acknowledgement(now, acknowledgement);
            }
            DispatchResult::FunctionError(document) => {
                self.refund = self.refund.or(refund);
                self.function_error = Some(document);
                return;
            }
            DispatchResult::Conflict => {
                self.answer = Some((Outcome::Conflict, now));
                return;
            }
            DispatchResult::CallerConflict => {
                self.answer = Some((Outcome::CallerConflict, now));
                return;
            }
            DispatchResult::Overloaded(cause) if !is_other_running => {
                self.refusal_count = MAX_REFUSAL_COUNT;
                self.last_cause = Some(cause);
                return;
            }
            DispatchResult::Refused(cause) | DispatchResult::Overloaded(cause) => {
                self.refusal_count += 1;
                (
                    cause,
                    Purpose::Retry,
                    token_deadline + REFUSAL_TOKEN_TIMEOUT,
                )
            }
            DispatchResult::Aborted(cause) => {
                self.abort_count += 1;
                (cause, Purpose::Retry, token_deadline + ABORT_TOKEN_TIMEOUT)
            }
            DispatchResult::RepeatedValue { cause, document } => {
                self.repeated_value_error = Some(document);
                (cause, Purpose::Retry, token_deadline + ABORT_TOKEN_TIMEOUT)
            }
            DispatchResult::NotSent(cause) => (cause, Purpose::Primary, self.deadline),
            DispatchResult::Unknown(cause) => {
                self.record_possible_commit();
                (cause, Purpose::Retry, self.deadline)
            }
            DispatchResult::Disconnected(cause) => {
                self.record_possible_commit();
                (cause, Purpose::Primary, self.deadline)
            }
        };
        self.last_cause = Some(cause);
        self.next_poll_time = now + self.backoff.take_delay();
    }

    /// Makes the next poll check the conditions, which have changed.
    pub fn request_poll(&mut self) {
        self.next_poll_time = Duration::ZERO;
    }

    /// Makes the next poll respond with what is known.
    pub fn expire_deadline(&mut self) {
        self.deadline = Duration::ZERO;
        if let Some((_, time)) = &mut self.answer {
            *time = Duration::ZERO;
        }
    }

    /// Returns the budget whose token led to the answer.
    pub fn get_refund(&self) -> Option<BudgetKind> {
        self.refund
    }

    fn get_deadline(&self) -> Duration {
        match self.get_running_dispatches().next() {
            Some(_) => self.deadline,
            None => self.deadline.saturating_sub(IDLE_DEADLINE_MARGIN),
        }
    }

    fn record_acknowledgement(&mut self, now: Duration, acknowledgement: Acknowledgement) {
        if !acknowledgement.is_replayed {
            self.answer = Some((Outcome::Acknowledged(acknowledgement), now));
        } else if self.answer.is_none() {
            let time = self.deadline.min(now + REPLAY_DELAY);
            self.answer = Some((Outcome::Acknowledged(acknowledgement), time));
        }
    }

    fn record_possible_commit(&mut self) {
        self.is_commit_possible = true;
        if self.lookup_state != LookupState::Running {
            self.lookup_state = LookupState::Required;
        }
    }

    /// Returns the outcome of an attempt that ends without a committed response.
    fn choose_final_outcome(&self, is_running: bool) -> Outcome {
        if is_running {
            return Outcome::TimedOut;
        }
        let error = (self.function_error.as_ref()).or(self.repeated_value_error.as_ref());
        if let (Some(document), false) = (error, self.is_commit_possible) {
            return Outcome::FunctionError {
                document: document.clone(),
                is_replayed: false,
            };
        }
        let is_ledger_unavailable = matches!(
            self.lookup_state,
            LookupState::Required | LookupState::Running
        );
        let cause = match &self.last_cause {
            Some(cause) => cause.clone(),
            None if is_ledger_unavailable => {
                return Outcome::Unavailable("the ledger is unavailable".to_owned());
            }
            None => "no responsive host has the function's image ready".to_owned(),
        };
        if self.is_commit_possible || self.abort_count > 0 {
            Outcome::Unavailable(cause)
        } else {
            Outcome::Refused(cause)
        }
    }

    fn get_running_dispatches(&self) -> impl Iterator<Item = usize> {
        (0..self.dispatches.len()).filter(|&index| self.dispatches[index].is_running)
    }

    fn choose_purpose(&self, now: Duration, conditions: &impl Conditions) -> Option<Purpose> {
        // `None` sorts first, so the minimum is `None` if any of the hosts responds.
        let unresponsive_duration = self
            .get_running_dispatches()
            .map(|index| conditions.get_unresponsive_duration(index))
            .min();
        match unresponsive_duration {
            None => Some(self.next_purpose),
            Some(Some(duration)) if duration >= HOST_FAILURE_DELAY => Some(Purpose::Primary),
            Some(_) if !conditions.allows_hedging() => None,
            Some(Some(_)) => Some(Purpose::UnresponsiveHostHedge),
            Some(None) => {
                let is_slow_hedge = |item: &&Dispatch| item.purpose == Purpose::SlowDispatchHedge;
                let delay = match self.dispatches.iter().filter(is_slow_hedge).count() {
                    0 => conditions.get_hedge_delay(),
                    MAX_SLOW_HEDGE_COUNT.. => return None,
                    _ => conditions.get_hedge_delay().max(REPEATED_HEDGE_DELAY),
                };
                let is_slow = now >= self.dispatches.last()?.start_time + delay;
                is_slow.then_some(Purpose::SlowDispatchHedge)
            }
        }
    }

    fn admit_dispatch(&mut self, purpose: Purpose, conditions: &impl Conditions) -> bool {
        let kind = match purpose {
            Purpose::Primary => return true,
            Purpose::Retry => BudgetKind::Retry,
            Purpose::UnresponsiveHostHedge | Purpose::SlowDispatchHedge => BudgetKind::Hedge,
        };
        if self.token.is_none() && conditions.acquire_token(kind) {
            self.token = Some(kind);
        }
        self.token.is_some()
    }

    fn start_dispatch(&mut self, now: Duration, purpose: Purpose) -> Action {
        self.dispatches.push(Dispatch {
            start_time: now,
            is_running: true,
            purpose,
            token: self.token.take(),
        });
        self.schedule_poll(now);
        // Each idle worker can hold an earlier request's work, and then exits when it gets this one.
        let is_last_execution = self.abort_count + 1 == MAX_ABORT_COUNT;
        Action::Dispatch {
            // After a refusal, a new worker may be exactly what the hosts cannot provide.
            requires_new_worker: (purpose == Purpose::SlowDispatchHedge || is_last_execution)
                && self.refusal_count == 0,
        }
    }

    /// Polls less often as the attempt ages, so that a large backlog costs little.
    fn schedule_poll(&mut self, now: Duration) -> Action {
        let interval = (now / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        self.next_poll_time = now + interval.mul_f64(0.75 + fastrand::f64() / 4.0);
        self.lookup_state = LookupState::Stale;
        Action::WaitUntil(self.next_poll_time.min(self.get_deadline()))
    }
}
