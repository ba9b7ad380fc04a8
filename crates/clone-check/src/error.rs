//! The result of a failed check. No type here holds an output's value.

use std::fmt::{self, Display, Formatter, Write};

use crate::CLONE_COUNT;

const MAX_LISTED_FINDINGS: usize = 20;

#[derive(Debug, thiserror::Error)]
pub enum CloneCheckError {
    #[error("the clone check needs outputs from exactly {CLONE_COUNT} clones of each image")]
    WrongCloneCount,
    #[error("the clone check failed:{}", format_findings(.0))]
    Rejected(Vec<Finding>),
    /// Only the permutation test has findings, as for up to 1 in 10,000 checks of a clone-safe function.
    #[error("the clone check failed:{}", format_findings(.0))]
    Suspected(Vec<Finding>),
}

/// One reason to reject an image.
#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    /// Clones share a value only with the clones of their own image.
    FrozenValue(Location),
    /// A token has a part that advances alike in all clones, and none that identifies the worker.
    CounterNonce(Location),
    /// The field at this pointer of `unique_fields` had one value in two responses.
    RepeatedUniqueField(String),
    /// No successful response had a value at this pointer of `unique_fields`.
    MissingUniqueField(String),
}

/// A field of an output. Array indexes, and keys that may be data, appear as `*` in `pointer`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location {
    pub kind: OutputKind,
    pub pointer: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum OutputKind {
    Response,
    FunctionError,
    LedgerEntry,
    StagedCall,
    /// The pointer has one segment, the destination.
    SentBytes,
}

impl Display for Location {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let kind = match self.kind {
            OutputKind::Response => "response",
            OutputKind::FunctionError => "function error",
            OutputKind::LedgerEntry => "ledger entry",
            OutputKind::StagedCall => "staged call",
            OutputKind::SentBytes => {
                let destination = self.pointer.trim_start_matches('/');
                return write!(formatter, "data sent to {destination}");
            }
        };
        match self.pointer.as_str() {
            "" => write!(formatter, "{kind} body"),
            pointer => write!(formatter, "{kind} field {pointer}"),
        }
    }
}

impl Display for Finding {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::FrozenValue(location) => write!(
                formatter,
                "{location} repeats across clones of one image and changes when the function is \
                 initialized again, so it comes from a value or random generator that is frozen \
                 into the image. Create the value or reseed the generator in an after-restore \
                 hook, or use the SDK's generator. If workers may share the value, add {:?} to \
                 intended_repeats under [clone_check] in function.toml.",
                location.pointer
            ),
            Self::CounterNonce(location) => write!(
                formatter,
                "{location} contains a part that advances alike in all clones, next to what looks \
                 like ciphertext. A counter from initialization restarts in every worker, so if it \
                 is a nonce, workers reuse it under one key. Use the SDK's generate_nonce, or add \
                 the worker's generation to the counter in an after-restore hook. If workers may \
                 share the part, add {:?} to intended_repeats under [clone_check] in function.toml.",
                location.pointer
            ),
            Self::RepeatedUniqueField(pointer) => write!(
                formatter,
                "response field {pointer} is listed in unique_fields, but two responses had the \
                 same value. A counter or seed from initialization restarts in every clone, and \
                 concurrent clones read the same time. Use an SDK ID, or derive the counter, seed \
                 or node ID from the worker's generation in an after-restore hook."
            ),
            Self::MissingUniqueField(pointer) => write!(
                formatter,
                "response field {pointer} is listed in unique_fields, but no probe's response \
                 contains it. Correct the JSON pointer, or add a probe that succeeds and returns \
                 the field."
            ),
        }
    }
}

fn format_findings(findings: &[Finding]) -> String {
    let mut text = String::new();
    // Writing to a `String` cannot fail.
    for finding in findings.iter().take(MAX_LISTED_FINDINGS) {
        let _ = write!(text, "\n- {finding}");
    }
    if findings.len() > MAX_LISTED_FINDINGS {
        let _ = write!(text, "\n- {} more", findings.len() - MAX_LISTED_FINDINGS);
    }
    text
}
