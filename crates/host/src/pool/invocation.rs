//! One dispatch of a request, on its way from the Invoke call to a worker's task.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use clonesafe_faults::is_injected;
use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::gateway_link::GatewayLink;
use crate::version::{DISABLED_TIMEOUT, Version};

pub struct Request {
    pub version: Arc<Version>,
    pub key: RequestKey,
    pub payload: Bytes,
    pub requires_new_worker: bool,
    pub is_first_dispatch: bool,
    /// Receives the handler's output, if the caller has asked for it.
    pub log_tail: Option<Arc<OnceLock<String>>>,
    /// Absent for a unary call.
    pub link: Option<GatewayLink>,
    pub drain_guard: TaskTrackerToken,
    pub received_at: Instant,
    pub time_budget: TimeBudget,
}

impl Request {
    pub(super) fn get_queue_deadline(&self) -> Instant {
        self.received_at + self.time_budget.get_timeout(Stage::HostQueue)
    }

    pub(super) fn get_resume_deadline(&self) -> Instant {
        self.get_worker_deadline(Stage::Resume)
    }

    pub(super) fn get_deadline(&self) -> Instant {
        self.get_worker_deadline(Stage::Dispatch)
    }

    fn get_worker_deadline(&self, stage: Stage) -> Instant {
        let deadline = self.received_at + self.time_budget.get_timeout(stage);
        match is_injected("skip_local_fence") {
            true => deadline + DISABLED_TIMEOUT,
            false => deadline,
        }
    }
}

pub(super) enum Reply {
    Finished(Outcome),
    /// The worker terminated before it delivered the request, which another worker can serve.
    Declined(Request),
}

pub(super) struct Invocation {
    pub request: Request,
    /// Closed once the Invoke call is cancelled.
    pub reply: oneshot::Sender<Reply>,
}

impl Invocation {
    pub fn send_outcome(self, outcome: Outcome) {
        let _ = self.reply.send(Reply::Finished(outcome));
    }

    pub fn decline_request(self) {
        let _ = self.reply.send(Reply::Declined(self.request));
    }
}
