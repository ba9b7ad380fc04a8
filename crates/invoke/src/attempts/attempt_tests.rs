//! Runs [`Attempt`] against scripted hosts and a scripted ledger, in simulated time.

use std::cell::Cell;
use std::time::Duration;

use clonesafe_protocol::rpc::StoredResponse;
use clonesafe_test_support::create_proptest_config;
use proptest::prelude::*;

use super::attempt::{Action, Attempt, Conditions};
use super::outcome::DispatchResult::{
    Aborted, Disconnected, NotSent, Overloaded, Refused, RepeatedValue, Unknown,
};
use super::outcome::{Acknowledgement, DispatchResult, LookupResult, Outcome};
use crate::routing::BudgetKind;

const DEADLINE_MS: u64 = 7500;
const NEVER_MS: u64 = 30_000;

/// Results are (duration in milliseconds, result), and the last one of each list repeats.
#[derive(Clone, Debug)]
struct Script {
    dispatches: Vec<(u64, DispatchResult)>,
    lookups: Vec<(u64, LookupResult)>,
    is_request_id_new: bool,
    token_count: Cell<usize>,
    hedge_delay_ms: u64,
    /// No host is available before this time.
    host_ready_ms: u64,
    /// The host of the first dispatch is unresponsive from this time.
    host_pause_ms: u64,
    now: Duration,
}

struct History {
    outcome: Outcome,
    end_time: Duration,
    /// The result of each dispatch, or `None` if it was running at the end.
    dispatches: Vec<Option<DispatchResult>>,
    new_worker_count: usize,
    refund: Option<BudgetKind>,
}

enum Event {
    Dispatch(usize, DispatchResult),
    Lookup(LookupResult),
}

impl Conditions for Script {
    fn has_available_host(&self) -> bool {
        self.now >= Duration::from_millis(self.host_ready_ms)
    }

    fn allows_hedging(&self) -> bool {
        true
    }

    fn get_hedge_delay(&self) -> Duration {
        Duration::from_millis(self.hedge_delay_ms)
    }

    fn get_unresponsive_duration(&self, dispatch_index: usize) -> Option<Duration> {
        let pause_time = Duration::from_millis(self.host_pause_ms);
        (self.now.checked_sub(pause_time)).filter(|_| dispatch_index == 0)
    }

    fn acquire_token(&self, _: BudgetKind) -> bool {
        let token_count = self.token_count.get();
        self.token_count.set(token_count.saturating_sub(1));
        token_count > 0
    }
}

impl Script {
    fn new(dispatches: impl Into<Vec<(u64, DispatchResult)>>) -> Self {
        Self {
            dispatches: dispatches.into(),
            lookups: vec![(1, LookupResult::NotCommitted)],
            is_request_id_new: false,
            token_count: Cell::new(100),
            hedge_delay_ms: 100,
            host_ready_ms: 0,
            host_pause_ms: NEVER_MS,
            now: Duration::ZERO,
        }
    }

    fn remove_tokens(self) -> Self {
        self.token_count.set(0);
        self
    }

    /// Panics if a dispatch does not directly follow a lookup that missed, or the attempt spins.
    fn run_attempt(mut self) -> History {
        fastrand::seed(1);
        let mut attempt = Attempt::new(Duration::from_millis(DEADLINE_MS), self.is_request_id_new);
        let mut events: Vec<(Duration, Event)> = Vec::new();
        let mut dispatches = Vec::new();
        let (mut lookup_count, mut new_worker_count) = (0, 0);
        let mut miss_time = self.is_request_id_new.then_some(Duration::ZERO);
        for _ in 0..1000 {
            match attempt.choose_action(self.now, &self) {
                Action::Respond(outcome) => {
                    return History {
                        outcome,
                        end_time: self.now,
                        dispatches,
                        new_worker_count,
                        refund: attempt.get_refund(),
                    };
                }
                Action::LookUp => {
                    let (duration, result) = get_step(&self.lookups, lookup_count);
                    events.push((self.now + duration, Event::Lookup(result)));
                    lookup_count += 1;
                }
                Action::Dispatch {
                    requires_new_worker,
                } => {
                    assert_eq!(miss_time.take(), Some(self.now));
                    let (duration, result) = get_step(&self.dispatches, dispatches.len());
                    events.push((
                        self.now + duration,
                        Event::Dispatch(dispatches.len(), result),
                    ));
                    dispatches.push(None);
                    new_worker_count += usize::from(requires_new_worker);
                }
                Action::WaitUntil(time) => {
                    assert!(time > self.now);
                    events.sort_by_key(|(event_time, _)| std::cmp::Reverse(*event_time));
                    let event = events.pop_if(|(event_time, _)| *event_time <= time);
                    self.now = event.as_ref().map_or(time, |(event_time, _)| *event_time);
                    match event {
                        Some((_, Event::Dispatch(index, result))) => {
                            dispatches[index] = Some(result.clone());
                            attempt.record_dispatch(self.now, index, result);
                        }
                        Some((_, Event::Lookup(result))) => {
                            let is_miss = matches!(result, LookupResult::NotCommitted);
                            miss_time = is_miss.then_some(self.now);
                            attempt.record_lookup(self.now, result);
                        }
                        None => {}
                    }
                }
            }
        }
        panic!("the attempt did not end within 1000 polls");
    }
}

impl History {
    #[track_caller]
    fn assert_acknowledged_within(&self, limit_ms: u64) {
        assert_eq!(self.outcome, Outcome::Acknowledged(create_original()));
        let end_time = self.end_time;
        assert!(end_time <= Duration::from_millis(limit_ms), "{end_time:?}");
    }
}

fn get_step<T: Clone>(steps: &[(u64, T)], index: usize) -> (Duration, T) {
    let (duration_ms, result) = steps[index.min(steps.len() - 1)].clone();
    (Duration::from_millis(duration_ms), result)
}

fn create_original() -> Acknowledgement {
    Acknowledgement {
        is_replayed: false,
        ..Acknowledgement::from_ledger(StoredResponse::default())
    }
}

fn create_success() -> DispatchResult {
    DispatchResult::Acknowledged(create_original())
}

fn create_function_error() -> DispatchResult {
    DispatchResult::FunctionError(Default::default())
}

fn create_repeat() -> DispatchResult {
    RepeatedValue {
        cause: String::new(),
        document: Default::default(),
    }
}

fn generate_duration() -> impl Strategy<Value = u64> {
    prop_oneof![4 => 0..20_u64, 2 => 0..500_u64, 2 => 0..8000_u64, 1 => Just(NEVER_MS)]
}

prop_compose! {
    fn generate_script()(
        dispatches in prop::collection::vec((generate_duration(), prop_oneof![
            1 => Just(create_success()),
            1 => Just(DispatchResult::Acknowledged(Acknowledgement::from_ledger(Default::default()))),
            1 => Just(DispatchResult::Conflict),
            4 => Just(create_function_error()),
            8 => Just(Refused(String::new())),
            2 => Just(Overloaded(String::new())),
            3 => Just(Aborted(String::new())),
            3 => Just(create_repeat()),
            2 => Just(Unknown(String::new())),
            3 => Just(NotSent(String::new())),
            2 => Just(Disconnected(String::new())),
        ]), 1..9),
        lookups in prop::collection::vec((prop_oneof![5 => 0..5_u64, 1 => generate_duration()], prop_oneof![
            30 => Just(LookupResult::NotCommitted),
            5 => Just(LookupResult::Failed),
            1 => Just(LookupResult::Conflict),
            2 => Just(LookupResult::Committed(StoredResponse::default())),
        ]), 1..9),
        is_request_id_new in any::<bool>(),
        token_count in 0..10_usize,
        (hedge_delay_ms, host_ready_ms, host_pause_ms)
            in (generate_duration(), generate_duration(), generate_duration()),
    ) -> Script {
        Script {
            lookups,
            is_request_id_new,
            token_count: Cell::new(token_count),
            hedge_delay_ms,
            host_ready_ms,
            host_pause_ms,
            ..Script::new(dispatches)
        }
    }
}

proptest! {
    #![proptest_config(create_proptest_config(20_000))]

    #[test]
    fn every_outcome_is_timely_and_justified(script in generate_script()) {
        let History { outcome, end_time, dispatches, .. } = script.run_attempt();
        prop_assert!(end_time <= Duration::from_millis(DEADLINE_MS));
        prop_assert!(dispatches.len() <= 8);
        let is_unexecuted = |result: &_| matches!(result, &Some(Refused(_) | Overloaded(_) | NotSent(_)));
        let is_uncommitted = |result: &_| {
            is_unexecuted(result)
                || matches!(result, Some(Aborted(_) | RepeatedValue { .. } | DispatchResult::FunctionError(_)))
        };
        let is_answer = |result: &_| {
            matches!(result, &Some(DispatchResult::Acknowledged(_) | DispatchResult::Conflict))
        };
        let is_original = |result: &_| {
            matches!(result, &Some(DispatchResult::Acknowledged(ref item)) if !item.is_replayed)
        };
        let is_justified = match outcome {
            Outcome::Refused(_) => dispatches.iter().all(is_unexecuted),
            Outcome::FunctionError { .. } => dispatches.iter().all(is_uncommitted),
            Outcome::Acknowledged(item) => item.is_replayed != dispatches.iter().any(is_original),
            Outcome::Unavailable(_) | Outcome::TimedOut => !dispatches.iter().any(is_answer),
            Outcome::Conflict | Outcome::CallerConflict => true,
            Outcome::ForeignCommit => false,
        };
        prop_assert!(is_justified);
    }
}

#[test]
fn paused_worker_is_hedged_on_a_new_worker() {
    let history = Script::new([(NEVER_MS, create_success()), (5, create_success())]).run_attempt();
    history.assert_acknowledged_within(150);
    assert_eq!(history.new_worker_count, 1);
    assert_eq!(history.refund, Some(BudgetKind::Hedge));
}

#[test]
fn slow_handler_is_hedged_at_most_twice_and_earns_no_tokens() {
    let history = Script::new([(4000, create_success())]).run_attempt();
    history.assert_acknowledged_within(4001);
    assert_eq!((history.dispatches.len(), history.refund), (3, None));
}

#[test]
fn paused_host_is_left_even_without_tokens() {
    let mut script = Script::new([(NEVER_MS, create_success()), (5, create_success())]);
    (script.host_pause_ms, script.hedge_delay_ms) = (150, NEVER_MS);
    script.clone().run_attempt().assert_acknowledged_within(200);
    let history = script.remove_tokens().run_attempt();
    history.assert_acknowledged_within(1500);
}

#[test]
fn dead_host_is_left_at_once_without_tokens() {
    let script = Script::new([(1, Disconnected(String::new())), (5, create_success())]);
    script
        .remove_tokens()
        .run_attempt()
        .assert_acknowledged_within(20);
}

#[test]
fn crashing_function_runs_three_times() {
    let history = Script::new([(1, Aborted("exited".to_owned()))]).run_attempt();
    assert_eq!(history.outcome, Outcome::Unavailable("exited".to_owned()));
    assert_eq!(history.dispatches.len(), 3);
    assert_eq!(history.new_worker_count, 1);
}

#[test]
fn overload_is_refused_promptly_without_tokens() {
    let script = Script::new([(1, Refused("full".to_owned()))]);
    let history = script.remove_tokens().run_attempt();
    assert_eq!(history.outcome, Outcome::Refused("full".to_owned()));
    assert_eq!(history.dispatches.len(), 1);
    assert!(history.end_time < Duration::from_millis(150));
}

#[test]
fn request_outlasts_a_database_failover() {
    let mut script = Script::new([(10, Unknown(String::new())), (5, create_success())]);
    script.lookups = vec![
        (1, LookupResult::NotCommitted),
        (2000, LookupResult::Failed),
        (2000, LookupResult::Failed),
        (1000, LookupResult::NotCommitted),
    ];
    script.run_attempt().assert_acknowledged_within(5200);
}

#[test]
fn function_error_after_an_unknown_result_is_withheld() {
    let history =
        Script::new([(1, Unknown(String::new())), (1, create_function_error())]).run_attempt();
    assert!(matches!(history.outcome, Outcome::Unavailable(_)));
}

#[test]
fn function_error_beside_a_paused_host_gives_an_early_unknown_outcome() {
    let mut script = Script::new([(NEVER_MS, create_success()), (1, create_function_error())]);
    script.host_pause_ms = 150;
    let history = script.run_attempt();
    assert!(matches!(history.outcome, Outcome::Unavailable(_)));
    assert!(history.end_time < Duration::from_millis(1500));
}

#[test]
fn own_commit_found_by_a_lookup_is_not_marked_as_replayed() {
    let mut script = Script::new([(2010, create_success())]);
    let committed = LookupResult::Committed(StoredResponse::default());
    script.lookups.push((1880, committed));
    script.run_attempt().assert_acknowledged_within(2011);
}

#[test]
fn committed_request_is_replayed_without_a_host() {
    let mut script = Script::new([(1, create_success())]);
    script.host_ready_ms = NEVER_MS;
    script.lookups = vec![(1, LookupResult::Committed(StoredResponse::default()))];
    assert!(
        matches!(script.run_attempt().outcome, Outcome::Acknowledged(item) if item.is_replayed)
    );
}

#[test]
fn repeated_value_runs_again_and_ends_in_a_function_error() {
    let script = Script::new([
        (1, create_repeat()),
        (1, create_repeat()),
        (1, create_success()),
    ]);
    script.run_attempt().assert_acknowledged_within(100);
    let history = Script::new([(1, create_repeat())]).run_attempt();
    assert!(matches!(history.outcome, Outcome::FunctionError { .. }));
    assert_eq!(history.dispatches.len(), 8);
}
