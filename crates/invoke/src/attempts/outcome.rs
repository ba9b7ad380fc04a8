//! What a dispatch, a lookup and a whole attempt can end in.

use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::rpc::{PhaseTiming, StoredResponse};
use serde_json::Value;

/// A committed response.
#[derive(Clone, Debug, PartialEq)]
pub struct Acknowledgement {
    pub response: StoredResponse,
    /// Whether another attempt's execution may have produced the response.
    pub is_replayed: bool,
    pub timings: Vec<PhaseTiming>,
    pub log_tail: String,
}

impl Acknowledgement {
    pub fn from_ledger(response: StoredResponse) -> Self {
        Self {
            response,
            is_replayed: true,
            timings: Vec::new(),
            log_tail: String::new(),
        }
    }
}

/// A handler's description of its failure.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ErrorDocument {
    pub body: Bytes,
    pub version_id: u64,
    pub log_tail: String,
}

/// The answer to an attempt, which is one HTTP request. Texts name the cause.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Acknowledged(Acknowledgement),
    /// No dispatch of the attempt has committed or can commit.
    FunctionError {
        document: ErrorDocument,
        is_replayed: bool,
    },
    /// The request ID is committed with another payload.
    Conflict,
    /// Another caller has committed the request ID.
    CallerConflict,
    /// Another attempt has committed the request ID, and this one may not use its response.
    ForeignCommit,
    /// No handler has run for the attempt, and none will.
    Refused(String),
    Unavailable(String),
    /// A dispatch was still running at the deadline.
    TimedOut,
}

/// A dependency that is silent for this long can be the cause of a handler's timeout.
pub const MIN_STALL_DURATION: Duration = Duration::from_secs(2);

impl Outcome {
    /// Turns a handler's timeout into an outage, for a delivery during which a dependency has stalled.
    pub fn excuse_timeout(self) -> Self {
        let is_timeout = |body: &[u8]| {
            serde_json::from_slice::<Value>(body)
                .is_ok_and(|document| document["errorType"] == "Sandbox.Timedout")
        };
        match self {
            Self::FunctionError { document, .. } if is_timeout(&document.body) => {
                Self::Unavailable("the handler timed out during a stall".to_owned())
            }
            outcome => outcome,
        }
    }
}

#[derive(Clone)]
pub struct AttemptResult {
    pub outcome: Outcome,
    pub has_dispatched: bool,
}

/// The result of a dispatch, which is one call of `Host.Invoke`. Texts name the cause.
#[derive(Clone, Debug)]
pub enum DispatchResult {
    Acknowledged(Acknowledgement),
    FunctionError(ErrorDocument),
    Conflict,
    CallerConflict,
    /// No handler ran.
    Refused(String),
    /// No handler ran, because the host is overloaded, and no other host is likely to do better.
    Overloaded(String),
    /// A handler started and commits nothing.
    Aborted(String),
    /// The response repeated a committed value of `unique_fields`, and commits nothing.
    RepeatedValue {
        cause: String,
        /// The answer if no other execution commits.
        document: ErrorDocument,
    },
    /// The dispatch may have committed, or may still commit.
    Unknown(String),
    /// No connection was established, so the host never received the dispatch.
    NotSent(String),
    /// The connection failed. The dispatch may have committed, or may still commit.
    Disconnected(String),
}

impl DispatchResult {
    pub fn describe_failure(&self) -> Option<String> {
        let (summary, cause) = match self {
            Self::Acknowledged(_)
            | Self::FunctionError(_)
            | Self::Conflict
            | Self::CallerConflict => return None,
            Self::Refused(cause) | Self::Overloaded(cause) | Self::NotSent(cause) => {
                ("a dispatch ran no handler", cause)
            }
            Self::Aborted(cause) | Self::RepeatedValue { cause, .. } => {
                ("an execution was aborted", cause)
            }
            Self::Unknown(cause) | Self::Disconnected(cause) => {
                ("an execution has an unknown outcome", cause)
            }
        };
        Some(format!("{summary}: {cause}"))
    }
}

/// What the ledger holds for a request ID.
#[derive(Clone, Debug)]
pub enum LookupResult {
    Committed(StoredResponse),
    Conflict,
    CallerConflict,
    NotCommitted,
    /// The lookup has to be repeated.
    Failed,
}
