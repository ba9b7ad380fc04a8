//! Every deadline of a request, on the gateway, the host and the ledger.

use std::time::Duration;

/// With default settings, every attempt is answered within this time.
pub const RESPONSE_LIMIT: Duration = TimeBudget::DEFAULT.get_timeout(Stage::Response);
/// Does not depend on the function, whose settings are known only afterwards.
pub const ADMISSION_TIMEOUT: Duration = TimeBudget::DEFAULT.get_timeout(Stage::Admission);
/// The least time that an admitted request has for its lookup. Only a ledger that has had this long
/// is called unavailable.
pub const MIN_LOOKUP_TIME: Duration = Duration::from_millis(500);
/// For the ledger's queues and statements. It outlasts a failover, and a default attempt.
pub const LEDGER_CALL_TIMEOUT: Duration = RESPONSE_LIMIT;
/// For one call from a host to a ledger node, which can be repeated before the dispatch ends.
pub const COMMIT_CALL_TIMEOUT: Duration = Duration::from_secs(3);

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
    /// Authenticating, reading and routing.
    Admission,
    /// Waiting with no dispatch in progress. A later one would rarely finish, and in an outage the
    /// answers of a whole backlog then leave with time to spare.
    Idle,
    /// A handler that started later would rarely finish, and would turn a refusal into an abort.
    Resume,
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
            Stage::Admission => Self::DEFAULT.attempt_ms - 2000,
            Stage::Idle => self.attempt_ms.saturating_sub(1500),
            Stage::Resume => dispatch_ms * 9 / 10,
            Stage::Dispatch => dispatch_ms,
            Stage::Attempt => self.attempt_ms,
            Stage::VersionLookup => self.attempt_ms + 300,
            Stage::Response => self.attempt_ms + 500,
        })
    }

    /// Panics if `later` ends before `earlier`.
    const fn get_gap_ms(self, earlier: Stage, later: Stage) -> u128 {
        self.get_timeout(later).as_millis() - self.get_timeout(earlier).as_millis()
    }

    const fn assert_stage_order(self) {
        assert!(self.get_gap_ms(Stage::Admission, Stage::Idle) >= MIN_LOOKUP_TIME.as_millis());
        // A request that one host's queue refuses can still go to another host.
        assert!(self.get_gap_ms(Stage::HostQueue, Stage::Idle) >= MIN_LOOKUP_TIME.as_millis());
        assert!(self.get_gap_ms(Stage::HostQueue, Stage::Resume) > 0);
        assert!(self.get_gap_ms(Stage::Resume, Stage::Dispatch) > 0);
        assert!(self.get_gap_ms(Stage::Idle, Stage::Dispatch) > 0);
        assert!(self.get_gap_ms(Stage::Dispatch, Stage::Attempt) > 0);
        assert!(self.get_gap_ms(Stage::Attempt, Stage::VersionLookup) > 0);
        assert!(self.get_gap_ms(Stage::VersionLookup, Stage::Response) > 0);
    }
}

const _: () = {
    assert!(RESPONSE_LIMIT.as_millis() == 8000);
    TimeBudget::DEFAULT.assert_stage_order();
    TimeBudget::from_function_timeouts(u32::MAX, u32::MAX).assert_stage_order();
    let dispatch_ms = TimeBudget::DEFAULT.get_timeout(Stage::Dispatch).as_millis();
    assert!(2 * COMMIT_CALL_TIMEOUT.as_millis() < dispatch_ms);
    assert!(LEDGER_CALL_TIMEOUT.as_millis() > dispatch_ms);
};
