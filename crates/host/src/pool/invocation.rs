//! One dispatch of a request, on its way from the Invoke call to a worker's task.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use clonesafe_faults::is_injected;
use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_transport::Confirmation;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::convert_to_unix_ms;
use crate::version::{DISABLED_TIMEOUT, Version};
use crate::worker::DeliveryOptions;

pub struct Request {
    pub version: Arc<Version>,
    pub key: RequestKey,
    pub payload: Bytes,
    pub options: DeliveryOptions,
    pub requires_new_worker: bool,
    /// Receives the handler's output, if the caller has asked for it.
    pub log_tail: Option<Arc<OnceLock<String>>>,
    /// No handler gets the request before the gateway has confirmed that its ID is not committed.
    pub lookup_miss: Confirmation,
    pub received_at: Instant,
    pub budget: TimeBudget,
    /// By the database's clock. A gateway of release 0.1.0 sends none.
    pub deadline_unix_ms: Option<u64>,
}

impl Request {
    /// Leaves time for a typical execution. In an overload, every handler would otherwise start too late.
    pub(super) fn get_queue_deadline(&self) -> Instant {
        let max_wait = self.budget.get_timeout(Stage::HostQueue);
        let spare_time = (self.budget.get_timeout(Stage::Resume))
            .saturating_sub(self.version.get_execution_time());
        self.received_at + spare_time.clamp(max_wait / 5, max_wait)
    }

    pub(super) fn get_resume_deadline(&self) -> Instant {
        self.get_deadline() - self.budget.get_gap(Stage::Resume, Stage::Dispatch)
    }

    pub(super) fn get_commit_deadline_ms(&self) -> u64 {
        let is_ignored = is_injected("skip_local_fence") || is_injected("ignore_gateway_deadline");
        (self.deadline_unix_ms.filter(|_| !is_ignored))
            .unwrap_or_else(|| convert_to_unix_ms(self.get_deadline()))
    }

    pub(super) fn get_deadline(&self) -> Instant {
        match is_injected("skip_local_fence") {
            true => self.received_at + self.budget.get_timeout(Stage::Dispatch) + DISABLED_TIMEOUT,
            false => self.received_at + self.budget.get_timeout(Stage::Dispatch),
        }
    }
}

pub(super) enum Reply {
    Finished(Outcome),
    /// The function has failed in the new worker. The text names the cause.
    ResumeFailed(String),
    /// The worker terminated before it delivered the request, which another worker can serve.
    Declined(Box<Request>),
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
        let _ = self.reply.send(Reply::Declined(Box::new(self.request)));
    }
}
