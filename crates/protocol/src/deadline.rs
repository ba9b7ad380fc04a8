//! Every deadline of a request, on the gateway and the host.

use std::time::Duration;

use crate::rpc::FunctionVersion;

/// The least time that an admitted request has for its lookup.
const MIN_LOOKUP_MS: u128 = 500;
/// The time for lookup, queueing and commit, beyond the hook and handler timeouts.
const ATTEMPT_OVERHEAD_MS: u64 = 500;
/// The time for a host's definite answer to reach the gateway.
const HOST_REPLY_MS: u64 = 200;
const MAX_HOST_QUEUE_MS: u64 = 5000;

/// The stages of an attempt, in the order of their deadlines under default settings.
#[derive(Clone, Copy)]
pub enum Stage {
    /// Waiting for a worker. It leaves time for a resume, the handler and the commit.
    HostQueue,
    /// Waiting for a current copy of the credentials. It outlasts a failover.
    Login,
    /// Authenticating, reading and routing. The function's settings are known only afterwards.
    Admission,
    /// Waiting with no dispatch in progress. A later one would rarely finish, and in an outage the
    /// answers of a whole backlog then leave with time to spare.
    Idle,
    /// A handler that started later would rarely finish, and would turn a refusal into an abort.
    Resume,
    /// The lookup of a request that runs no handler.
    Replay,
    /// The handler and the commit. The database refuses a later commit.
    Dispatch,
    /// Waiting for a running dispatch.
    Attempt,
    /// Finding the number of the version that the response names.
    VersionLookup,
    /// The network and scheduling delays.
    Response,
}

/// The time that one attempt has. Each node counts it from its own receipt of the request.
#[derive(Clone, Copy)]
pub struct TimeBudget {
    attempt_ms: u64,
}

impl TimeBudget {
    pub const DEFAULT: Self = Self { attempt_ms: 7500 };

    pub fn from_version(version: &FunctionVersion) -> Self {
        version.config.as_ref().map_or(Self::DEFAULT, |config| {
            Self::from_function_timeouts(config.hook_timeout_ms, config.handler_timeout_ms)
        })
    }

    pub const fn from_function_timeouts(hook_timeout_ms: u32, handler_timeout_ms: u32) -> Self {
        let attempt_ms = hook_timeout_ms as u64 + handler_timeout_ms as u64 + ATTEMPT_OVERHEAD_MS;
        if attempt_ms > Self::DEFAULT.attempt_ms {
            Self { attempt_ms }
        } else {
            Self::DEFAULT
        }
    }

    /// For a host. `timeout_ms` is what the gateway had left of [`Stage::Dispatch`].
    pub const fn from_dispatch_timeout(timeout_ms: u32) -> Self {
        Self {
            attempt_ms: timeout_ms as u64 + HOST_REPLY_MS,
        }
    }

    /// Returns the time from the receipt to the deadline of `stage`.
    pub const fn get_timeout(self, stage: Stage) -> Duration {
        let dispatch_ms = self.attempt_ms - HOST_REPLY_MS;
        Duration::from_millis(match stage {
            Stage::HostQueue => match dispatch_ms * 7 / 10 {
                MAX_HOST_QUEUE_MS.. => MAX_HOST_QUEUE_MS,
                queue_ms => queue_ms,
            },
            Stage::Login => Self::DEFAULT.attempt_ms - 2500,
            Stage::Admission => Self::DEFAULT.attempt_ms - 2000,
            Stage::Idle => self.attempt_ms.saturating_sub(1500),
            Stage::Resume => dispatch_ms * 9 / 10,
            Stage::Replay => Self::DEFAULT.attempt_ms - 500,
            Stage::Dispatch => dispatch_ms,
            Stage::Attempt => self.attempt_ms,
            Stage::VersionLookup => self.attempt_ms + 300,
            Stage::Response => self.attempt_ms + 500,
        })
    }

    /// Returns the time from the deadline of `earlier` to that of `later`.
    pub const fn get_gap(self, earlier: Stage, later: Stage) -> Duration {
        self.get_timeout(later)
            .saturating_sub(self.get_timeout(earlier))
    }

    const fn get_gap_ms(self, earlier: Stage, later: Stage) -> u128 {
        self.get_gap(earlier, later).as_millis()
    }

    const fn assert_stage_order(self) {
        assert!(self.get_gap_ms(Stage::Admission, Stage::Idle) >= MIN_LOOKUP_MS);
        // A request that one host's queue refuses can still go to another host.
        assert!(self.get_gap_ms(Stage::HostQueue, Stage::Idle) >= MIN_LOOKUP_MS);
        assert!(self.get_gap_ms(Stage::HostQueue, Stage::Resume) > 0);
        assert!(self.get_gap_ms(Stage::Resume, Stage::Dispatch) > 0);
        assert!(self.get_gap_ms(Stage::Idle, Stage::Dispatch) > 0);
        assert!(self.get_gap_ms(Stage::Dispatch, Stage::Attempt) > 0);
        assert!(self.get_gap_ms(Stage::Attempt, Stage::VersionLookup) > 0);
        assert!(self.get_gap_ms(Stage::VersionLookup, Stage::Response) > 0);
    }
}

const _: () = {
    assert!(TimeBudget::DEFAULT.get_timeout(Stage::Response).as_millis() == 8000);
    TimeBudget::DEFAULT.assert_stage_order();
    TimeBudget::from_function_timeouts(u32::MAX, u32::MAX).assert_stage_order();
};
