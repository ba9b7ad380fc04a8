//! Attempts: coalescing of duplicates, lookups, dispatches, retries and hedges.

mod attempt;
#[cfg(test)]
mod attempt_tests;
mod backlog_entry;
mod database_clock;
mod dispatch;
mod driver;
mod lookup;
mod outcome;
mod response_margin;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use clonesafe_messages::Relay;
use clonesafe_protocol::messages::is_message_id;
use clonesafe_protocol::rpc::{RequestKey, RouteMode};
use clonesafe_transport::ReplicaSet;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::Instant;

use self::database_clock::DatabaseClock;
use self::lookup::LedgerLookup;
pub use self::outcome::{Acknowledgement, MIN_STALL_DURATION, Outcome};
use self::outcome::{AttemptResult, LookupResult};
use self::response_margin::ResponseMargin;
use crate::admission::AdmissionPermit;
use crate::request_events::RequestEvents;
use crate::routing::{Route, RoutingTable, Target};

/// A validated request.
pub struct Invocation {
    pub key: RequestKey,
    /// Whether the gateway generated the request ID for this attempt.
    pub is_request_id_new: bool,
    /// Whether the response of another attempt may be that of another call.
    pub requires_own_response: bool,
    pub qualifier: Option<u32>,
    pub payload: Bytes,
    pub requests_log_tail: bool,
    pub traceparent: String,
    pub aws_trace_header: String,
    /// Set for the request of an HTTP route.
    pub route_mode: Option<RouteMode>,
    /// Both permits are held while the attempt runs, also after its client has disconnected.
    pub _admission_permit: AdmissionPermit,
    pub _cell_permit: Option<OwnedSemaphorePermit>,
    pub route: Arc<Route>,
    pub deadline: Instant,
}

/// Concurrent attempts with equal keys share one execution.
#[derive(Clone, PartialEq, Eq, Hash)]
struct CoalescingKey {
    function_name: String,
    request_id: String,
    /// A handler's result can depend on it.
    caller: String,
    payload_digest: Bytes,
    /// The canonical encoding of one payload can be the bytes of another, which is not JSON.
    is_digest_canonical: bool,
    qualifier: Option<u32>,
    /// A delivery fails if its message is cancelled.
    message_id: Option<u64>,
}

impl Invocation {
    fn create_coalescing_key(&self) -> CoalescingKey {
        let digest = Some(&self.key.canonical_digest).filter(|digest| !digest.is_empty());
        CoalescingKey {
            function_name: self.key.function_name.clone(),
            request_id: self.key.request_id.clone(),
            caller: self.key.caller.clone(),
            payload_digest: digest.unwrap_or(&self.key.payload_digest).clone(),
            is_digest_canonical: digest.is_some(),
            qualifier: self.qualifier,
            message_id: Some(self.key.attempt_id).filter(|id| is_message_id(*id)),
        }
    }

    fn get_target(&self) -> Target<'_> {
        Target {
            function_name: &self.key.function_name,
            request_id: &self.key.request_id,
            qualifier: self.qualifier,
        }
    }
}

type OutcomeReceiver = watch::Receiver<Option<AttemptResult>>;

pub struct Invoker {
    routing: Arc<RoutingTable>,
    ledger: LedgerLookup,
    events: RequestEvents,
    has_cells: bool,
    response_margin: ResponseMargin,
    pub database_clock: DatabaseClock,
    pub relay: Relay,
    running_attempts: Mutex<HashMap<CoalescingKey, OutcomeReceiver>>,
}

impl Invoker {
    pub fn new(
        routing: Arc<RoutingTable>,
        ledger: ReplicaSet,
        events: RequestEvents,
        max_request_count: usize,
        has_cells: bool,
    ) -> Self {
        Self {
            routing,
            ledger: LedgerLookup::spawn_batcher(ledger, max_request_count),
            events,
            has_cells,
            response_margin: ResponseMargin::default(),
            database_clock: DatabaseClock::default(),
            relay: Relay::default(),
            running_attempts: Mutex::default(),
        }
    }

    /// Returns whether the gateway is short of CPU time.
    pub fn is_starved(&self) -> bool {
        self.response_margin.is_starved()
    }

    /// Returns the outcome by the invocation's deadline.
    pub async fn run_invocation(self: &Arc<Self>, mut invocation: Invocation) -> Outcome {
        invocation.key.has_cells = self.has_cells;
        let (attempt_id, requires_own_response) =
            (invocation.key.attempt_id, invocation.requires_own_response);
        let result = self.run_or_follow_attempt(invocation).await;
        match &result.outcome {
            Outcome::Acknowledged(item) if item.is_replayed && requires_own_response => {
                match item.response.attempt_id {
                    stored_id if stored_id == attempt_id => result.outcome,
                    // A node of release 0.1.0 stores no attempt ID.
                    0 if result.has_dispatched => Outcome::Unavailable(
                        "the request ID is committed, by this attempt or by another".to_owned(),
                    ),
                    _ => Outcome::ForeignCommit,
                }
            }
            _ => result.outcome,
        }
    }

    /// The first of concurrent duplicates runs in its own task, so dropping this future cancels
    /// nothing that the others wait for.
    async fn run_or_follow_attempt(self: &Arc<Self>, invocation: Invocation) -> AttemptResult {
        let (key, deadline) = (invocation.create_coalescing_key(), invocation.deadline);
        let (receiver, sender) = match self.running_attempts.lock().entry(key.clone()) {
            Entry::Occupied(entry) => (entry.get().clone(), None),
            Entry::Vacant(entry) => {
                let (sender, receiver) = watch::channel(None);
                (entry.insert(receiver).clone(), Some(sender))
            }
        };
        let Some(sender) = sender else {
            let outcome = self.follow_attempt(invocation, receiver);
            let outcome = self.response_margin.run_until_due(deadline, outcome).await;
            return AttemptResult {
                outcome: outcome.unwrap_or(Outcome::TimedOut),
                has_dispatched: false,
            };
        };
        let invoker = Arc::clone(self);
        tokio::spawn(async move {
            let result = driver::run_attempt(&invoker, &invocation).await;
            invoker.running_attempts.lock().remove(&key);
            if invocation.route.stages_messages
                && matches!(result.outcome, Outcome::Acknowledged(_))
            {
                invoker.relay.wake_outbox();
            }
            sender.send_replace(Some(result));
        });
        receive_result(receiver).await
    }

    async fn follow_attempt(&self, invocation: Invocation, receiver: OutcomeReceiver) -> Outcome {
        let outcome = match receive_result(receiver).await.outcome {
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
            LookupResult::CallerConflict => Outcome::CallerConflict,
            LookupResult::NotCommitted => return None,
            LookupResult::Failed => Outcome::Unavailable("the ledger is unavailable".to_owned()),
        })
    }
}

async fn receive_result(mut receiver: OutcomeReceiver) -> AttemptResult {
    let result = receiver.wait_for(Option::is_some).await;
    let result = result.ok().and_then(|result| result.clone());
    result.unwrap_or_else(|| AttemptResult {
        outcome: Outcome::Unavailable("the gateway is stopping".to_owned()),
        has_dispatched: true,
    })
}
