//! The state machine of a worker. It does no I/O and reads no clock.
//!
//! `Restoring -> RunningHooks -> Ready <-> Busy -> Terminated`

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy, Debug)]
pub struct LifecycleLimits {
    /// Applies to the restore, and again to the hooks.
    pub hook_timeout: Duration,
    /// Applies to the handler, and again to the guest's next call of `invocation/next`.
    pub handler_timeout: Duration,
    pub idle_timeout: Duration,
    /// 0 means no limit.
    pub max_invocations: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Restoring,
    RunningHooks,
    /// The guest waits in `invocation/next`.
    Ready,
    Busy {
        has_result: bool,
    },
    Terminated(Termination),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    /// The guest has its identity and runs.
    Started,
    /// The guest called `invocation/next`.
    Polled,
    /// The host wants to deliver a request.
    Assigned {
        deadline: Instant,
    },
    /// The guest posted the handler's response or error.
    Finished,
    ClockAdvanced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Termination {
    #[error("the restore hooks did not finish within hook_timeout ({0:?})")]
    HookTimeout(Duration),
    #[error("the handler did not finish within handler_timeout ({0:?})")]
    HandlerTimeout(Duration),
    #[error("the handler did not finish before the request's deadline")]
    RequestDeadline,
    #[error("the guest did not call invocation/next within handler_timeout ({0:?})")]
    PollTimeout(Duration),
    #[error("the worker had no request for idle_timeout ({0:?})")]
    IdleTimeout(Duration),
    #[error("the worker reached max_invocations_per_worker ({0})")]
    InvocationLimit(u32),
    #[error("the guest made a Runtime API call that its state does not allow")]
    OutOfOrder,
}

#[derive(Debug)]
pub struct Lifecycle {
    limits: LifecycleLimits,
    state: State,
    invocation_count: u32,
    deadline: Instant,
    /// Applies if the state lasts until `deadline`.
    timeout: Termination,
}

impl Lifecycle {
    pub fn new(limits: LifecycleLimits, now: Instant) -> Self {
        Self {
            limits,
            state: State::Restoring,
            invocation_count: 0,
            deadline: now + limits.hook_timeout,
            timeout: Termination::HookTimeout(limits.hook_timeout),
        }
    }

    pub fn get_state(&self) -> State {
        self.state
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    pub fn get_invocation_count(&self) -> u32 {
        self.invocation_count
    }

    pub fn remove_invocation_limit(&mut self) {
        self.limits.max_invocations = 0;
    }

    /// An error means that `input` must have no effect, and that the worker is terminated.
    ///
    /// The last invocation that `max_invocations` allows finishes without an error, and leaves the
    /// worker terminated.
    pub fn apply_input(&mut self, input: Input, now: Instant) -> Result<(), Termination> {
        let result = self.compute_state(input, now);
        self.state = result.unwrap_or_else(State::Terminated);
        result.map(drop)
    }

    fn compute_state(&mut self, input: Input, now: Instant) -> Result<State, Termination> {
        let limits = self.limits;
        let mut set_timeout = |duration, create_timeout: fn(Duration) -> Termination| {
            let has_expired = now >= std::mem::replace(&mut self.deadline, now + duration);
            let previous = std::mem::replace(&mut self.timeout, create_timeout(duration));
            if has_expired { Err(previous) } else { Ok(()) }
        };
        match (self.state, input) {
            (State::Terminated(reason), _) => Err(reason),
            // The wait for the grant is not the function's time.
            (State::Restoring, Input::Started) => {
                self.deadline = now + limits.hook_timeout;
                Ok(State::RunningHooks)
            }
            (State::RunningHooks | State::Busy { has_result: true }, Input::Polled) => {
                set_timeout(limits.idle_timeout, Termination::IdleTimeout)?;
                Ok(State::Ready)
            }
            (State::Ready, Input::Assigned { deadline }) => {
                self.invocation_count = self.invocation_count.saturating_add(1);
                let handler_deadline = now + limits.handler_timeout;
                self.deadline = deadline.min(handler_deadline);
                self.timeout = match deadline < handler_deadline {
                    true => Termination::RequestDeadline,
                    false => Termination::HandlerTimeout(limits.handler_timeout),
                };
                Ok(State::Busy { has_result: false })
            }
            (State::Busy { has_result: false }, Input::Finished) => {
                set_timeout(limits.handler_timeout, Termination::PollTimeout)?;
                Ok(match self.invocation_count == limits.max_invocations {
                    true => State::Terminated(Termination::InvocationLimit(limits.max_invocations)),
                    false => State::Busy { has_result: true },
                })
            }
            (_, Input::ClockAdvanced) if now >= self.deadline => Err(self.timeout),
            (state, Input::ClockAdvanced) => Ok(state),
            _ => Err(Termination::OutOfOrder),
        }
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn create_limits(max_invocations: u32) -> LifecycleLimits {
        LifecycleLimits {
            hook_timeout: 2 * SECOND,
            handler_timeout: 5 * SECOND,
            idle_timeout: 60 * SECOND,
            max_invocations,
        }
    }

    /// Returns the input of a correct guest for `choice` 5 and above, else an arbitrary one.
    fn choose_input(state: State, choice: usize, now: Instant) -> Input {
        let deadline = now + 8 * SECOND;
        match (choice, state) {
            (0, _) | (5.., State::Restoring) => Input::Started,
            (1, _) | (5.., State::Ready) => Input::Assigned { deadline },
            (2, _) | (5.., State::Busy { has_result: false }) => Input::Finished,
            (3, _) => Input::ClockAdvanced,
            _ => Input::Polled,
        }
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn accepted_inputs_follow_the_protocol_and_its_limits(
            max_invocations in 0..4u32,
            steps in vec((0..40usize, prop_oneof![20 => 0..500u64, 1 => 0..70_000u64]), 0..40),
        ) {
            let limits = create_limits(max_invocations);
            let mut now = Instant::now();
            let mut lifecycle = Lifecycle::new(limits, now);
            let (mut previous, mut assigned_count, mut has_failed) = (None, 0, false);
            for (choice, delay_ms) in steps {
                now += Duration::from_millis(delay_ms);
                let input = choose_input(lifecycle.get_state(), choice, now);
                if lifecycle.apply_input(input, now).is_err() {
                    has_failed = true;
                    continue;
                }
                assert!(!has_failed, "{input:?} was accepted after a termination");
                match (previous, input) {
                    (_, Input::ClockAdvanced) => continue,
                    (None, Input::Started) => {}
                    (Some((Input::Started, at)), Input::Polled) => {
                        assert!(now - at < limits.hook_timeout);
                    }
                    (Some((Input::Polled, _)), Input::Assigned { .. }) => assigned_count += 1,
                    (Some((Input::Assigned { .. }, at)), Input::Finished)
                    | (Some((Input::Finished, at)), Input::Polled) => {
                        assert!(now - at < limits.handler_timeout);
                    }
                    pair => panic!("accepted {pair:?}"),
                }
                assert!(max_invocations == 0 || assigned_count <= max_invocations);
                previous = Some((input, now));
            }
        }
    }

    #[test]
    fn each_state_ends_with_its_own_timeout() {
        let expected_timeouts = [
            Termination::HookTimeout(2 * SECOND),
            Termination::HookTimeout(2 * SECOND),
            Termination::IdleTimeout(60 * SECOND),
            Termination::HandlerTimeout(5 * SECOND),
            Termination::PollTimeout(5 * SECOND),
            Termination::IdleTimeout(60 * SECOND),
        ];
        for (step_count, expected) in expected_timeouts.into_iter().enumerate() {
            let now = Instant::now();
            let mut lifecycle = Lifecycle::new(create_limits(2), now);
            for _ in 0..step_count {
                let input = choose_input(lifecycle.get_state(), 5, now);
                lifecycle.apply_input(input, now).unwrap();
            }
            let deadline = lifecycle.get_deadline();
            let mut advance_clock = |time| lifecycle.apply_input(Input::ClockAdvanced, time);
            assert_eq!(advance_clock(deadline - SECOND / 1000), Ok(()));
            assert_eq!(advance_clock(deadline), Err(expected));
        }
    }
}
