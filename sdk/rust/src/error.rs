//! The errors of the function and of the SDK.

use std::io;

/// The error of an initializer, a hook or a handler. Its message goes to the caller.
pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// The error of an SDK call. No message holds a payload or a credential.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum SdkError {
    /// The process does not run under a host.
    #[error(
        "cannot map /dev/sysgenid: {0}; a function runs only in a worker, so deploy it with `clonesafe deploy`"
    )]
    GenerationPage(io::Error),
    /// The calling process does not own the worker's counters.
    #[error(
        "IDs, nonces and the identity are available only in the process that called Function::init, not in its children"
    )]
    NotWorkerProcess,
    /// A counter has no unused value left.
    #[error("this worker's {0} counter is exhausted; retry the request on another worker")]
    CounterOverflow(&'static str),
    /// The connection to the host failed.
    #[error("the call to the host failed: {0}")]
    Connection(#[from] io::Error),
    /// The host's response does not follow the guest protocol.
    #[error("the host's response has a missing or invalid {0}")]
    InvalidResponse(&'static str),
    /// The host refused the call.
    #[error("the host answered with status {status}: {message}")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// The host's explanation.
        message: String,
    },
    /// The name cannot be that of a secret.
    #[error("a secret's name must consist of ASCII letters, digits, hyphens and underscores")]
    InvalidSecretName,
    /// A ledger entry has no JSON representation.
    #[error("cannot serialize the ledger entries: {0}")]
    InvalidEntries(serde_json::Error),
    /// The payload of a staged call has no JSON representation.
    #[error("cannot serialize the call's payload: {0}")]
    InvalidPayload(serde_json::Error),
}
