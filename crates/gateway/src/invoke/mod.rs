//! The invoke path: coalescing of duplicates, lookups, dispatches, retries and hedges.

mod attempt;
#[cfg(test)]
mod attempt_tests;
mod backlog;
mod backlog_entry;
mod dispatch;
mod driver;
mod lookup;
mod outcome;
mod response_margin;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_transport::ReplicaSet;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::backlog::BacklogWindow;
use self::lookup::LedgerLookup;
use self::outcome::LookupResult;
pub use self::outcome::{Acknowledgement, Outcome};
use self::response_margin::ResponseMargin;
use crate::http::AdmissionPermit;
use crate::request_events::RequestEvents;
use crate::routing::{Route, RoutingTable, Target};

/// A validated request.
pub struct Invocation {
    pub key: RequestKey,
    /// Whether the gateway generated the request ID for this attempt.
    pub is_request_id_new: bool,
    pub qualifier: Option<u32>,
    pub payload: Bytes,
    pub requests_log_tail: bool,
    /// Held while the attempt runs, also after its client has disconnected.
    pub _admission_permit: AdmissionPermit,
    pub route: Arc<Route>,
    pub deadline: Instant,
}

impl Invocation {
    fn get_target(&self) -> Target<'_> {
        Target {
            function_name: &self.key.function_name,
            request_id: &self.key.request_id,
            qualifier: self.qualifier,
        }
    }
}

type OutcomeReceiver = watch::Receiver<Option<Outcome>>;

pub struct Invoker {
    routing: Arc<RoutingTable>,
    ledger: LedgerLookup,
    events: RequestEvents,
    response_margin: ResponseMargin,
    running_attempts: Mutex<HashMap<RequestKey, OutcomeReceiver>>,
}

impl Invoker {
    pub fn new(
        routing: Arc<RoutingTable>,
        ledger: ReplicaSet,
        events: RequestEvents,
        max_request_count: usize,
    ) -> Self {
        Self {
            routing,
            ledger: LedgerLookup::spawn_batcher(ledger, max_request_count),
            events,
            response_margin: ResponseMargin::default(),
            running_attempts: Mutex::default(),
        }
    }

    /// Returns the outcome by the invocation's deadline.
    ///
    /// The first of concurrent duplicates runs in its own task, so dropping this future cancels
    /// nothing that the others wait for.
    pub async fn run_invocation(self: &Arc<Self>, invocation: Invocation) -> Outcome {
        let deadline = invocation.deadline;
        let (receiver, sender) = match self.running_attempts.lock().entry(invocation.key.clone()) {
            Entry::Occupied(entry) => (entry.get().clone(), None),
            Entry::Vacant(entry) => {
                let (sender, receiver) = watch::channel(None);
                (entry.insert(receiver).clone(), Some(sender))
            }
        };
        let Some(sender) = sender else {
            let outcome = self.follow_attempt(invocation, receiver);
            let outcome = self.response_margin.run_until_due(deadline, outcome).await;
            return outcome.unwrap_or(Outcome::TimedOut);
        };
        let invoker = Arc::clone(self);
        tokio::spawn(async move {
            let outcome = driver::run_attempt(&invoker, &invocation).await;
            invoker.running_attempts.lock().remove(&invocation.key);
            sender.send_replace(Some(outcome));
        });
        receive_outcome(receiver).await
    }

    async fn follow_attempt(&self, invocation: Invocation, receiver: OutcomeReceiver) -> Outcome {
        let outcome = match receive_outcome(receiver).await {
            Outcome::Acknowledged(acknowledgement) => {
                return Outcome::Acknowledged(Acknowledgement {
                    is_replayed: true,
                    ..acknowledgement
                });
            }
            Outcome::FunctionError { document, .. } => Outcome::FunctionError {
                document,
                is_replayed: true,
            },
            outcome => outcome,
        };
        // The shared attempt's lookup may be older than this request, and another gateway may
        // have acknowledged the request ID in between.
        let replay = self.find_replay(invocation.key, invocation.deadline);
        replay.await.unwrap_or(outcome)
    }

    /// Answers from the ledger alone. Returns `None` if the request ID is not committed.
    pub async fn find_replay(&self, key: RequestKey, deadline: Instant) -> Option<Outcome> {
        let lookup = self.ledger.look_up_request(key, deadline);
        let result = self.response_margin.run_until_due(deadline, lookup).await;
        Some(match result.unwrap_or(LookupResult::Failed) {
            LookupResult::Committed(response) => {
                Outcome::Acknowledged(Acknowledgement::from_ledger(response))
            }
            LookupResult::Conflict => Outcome::Conflict,
            LookupResult::NotCommitted => return None,
            LookupResult::Failed => Outcome::Unavailable("the ledger is unavailable".to_owned()),
        })
    }
}

async fn receive_outcome(mut receiver: OutcomeReceiver) -> Outcome {
    let outcome = receiver.wait_for(Option::is_some).await;
    let outcome = outcome.ok().and_then(|outcome| outcome.clone());
    outcome.unwrap_or_else(|| Outcome::Unavailable("the gateway is stopping".to_owned()))
}
