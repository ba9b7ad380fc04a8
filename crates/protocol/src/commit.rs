//! What the result of a commit means for its dispatch and its worker, whichever node sent it.

use std::fmt::Display;

use bytes::Bytes;
use clonesafe_faults::is_injected;
use serde_json::json;

use crate::rpc::invoke_response::Outcome;
use crate::rpc::{
    Acknowledgement, CommitItem, CommitResult, CommitStatus, PhaseTiming, StoredResponse,
};

/// Returns an error in the format of the Lambda APIs.
pub fn encode_error_document(error_type: &str, message: impl Display) -> Bytes {
    let document = json!({"errorType": error_type, "errorMessage": message.to_string()});
    document.to_string().into()
}

impl CommitItem {
    pub fn count_content_bytes(&self) -> usize {
        let body_bytes = self.response.as_ref().map_or(0, |stored| stored.body.len());
        body_bytes + self.entries.iter().map(String::len).sum::<usize>()
    }
}

impl CommitResult {
    /// Returns whether the worker's next commits are likely to be rejected too.
    pub fn ends_worker(&self) -> bool {
        match self.status() {
            CommitStatus::Fenced | CommitStatus::InvalidCredential => {
                !is_injected("skip_local_fence")
            }
            status => status == CommitStatus::RepeatedValue,
        }
    }

    /// `response` and `timings` are those of the execution that was sent.
    pub fn into_outcome(self, response: StoredResponse, timings: Vec<PhaseTiming>) -> Outcome {
        // If the database's clock steps back, a delayed copy of the item can still commit.
        let describe_expiry = |cause: &str| match is_injected("trust_database_clock") {
            true => Outcome::Aborted(cause.to_owned()),
            false => Outcome::Unknown(cause.to_owned()),
        };
        let acknowledge = |response, is_replayed| {
            Outcome::Acknowledgement(Acknowledgement {
                response,
                is_replayed,
                timings,
            })
        };
        match self.status() {
            CommitStatus::Committed => acknowledge(Some(response), false),
            CommitStatus::Duplicate => acknowledge(self.stored_response, true),
            CommitStatus::Conflict => Outcome::Conflict(true),
            CommitStatus::InvalidEntry => Outcome::FunctionError(encode_error_document(
                "Function.InvalidLedgerEntry",
                self.message,
            )),
            CommitStatus::RepeatedValue => Outcome::RepeatedField(self.message),
            CommitStatus::Fenced => {
                Outcome::Aborted("the database fenced the worker's generation".to_owned())
            }
            CommitStatus::InvalidCredential => {
                describe_expiry("the ledger service rejected the worker's credential")
            }
            CommitStatus::DeadlineExceeded => {
                describe_expiry("the commit did not finish before the request's deadline")
            }
            CommitStatus::Unspecified => Outcome::Unknown("the commit has no result".to_owned()),
        }
    }
}
