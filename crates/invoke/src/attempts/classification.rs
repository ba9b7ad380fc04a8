//! Decides how an attempt counts in its version's statistics.

use std::time::Duration;

use serde::Deserialize;

use super::outcome::{DispatchResult, Outcome};
use crate::version_counts::{AttemptClass, OTHER_ERROR_TYPE};

const MAX_ERROR_TYPE_BYTES: usize = 80;
/// Enough for `Base64Error`, and too few for a card number.
const MAX_ERROR_TYPE_DIGIT_COUNT: usize = 4;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct ErrorSummary {
    error_type: String,
    status_code: u16,
}

/// Returns `None` if the attempt's outcome decides. An aborted execution is a failure even if a later one commits.
pub(super) fn classify_dispatch(result: &DispatchResult) -> Option<AttemptClass> {
    match result {
        DispatchResult::FunctionError(document)
        | DispatchResult::RepeatedValue { document, .. } => {
            Some(classify_error_document(&document.body))
        }
        DispatchResult::Aborted(_) => Some(AttemptClass::Failure("aborted".to_owned())),
        DispatchResult::ResumeFailed(_) => Some(AttemptClass::Failure("failed resume".to_owned())),
        _ => None,
    }
}

/// Returns `None` if the ledger has answered with another attempt's commit.
pub(super) fn classify_outcome(
    outcome: &Outcome,
    attempt_id: u64,
    latency: Duration,
) -> Option<AttemptClass> {
    match outcome {
        Outcome::Acknowledged(item)
            if !item.is_replayed || item.response.attempt_id == attempt_id =>
        {
            let is_cold = item.response.is_cold_start;
            Some(AttemptClass::Success { latency, is_cold })
        }
        Outcome::Refused(_) => Some(AttemptClass::REFUSAL),
        Outcome::Unavailable(_) | Outcome::TimedOut => {
            Some(AttemptClass::ClusterError("unknown outcome"))
        }
        _ => None,
    }
}

fn classify_error_document(json: &[u8]) -> AttemptClass {
    let ErrorSummary {
        error_type,
        status_code,
    } = serde_json::from_slice(json).unwrap_or_default();
    AttemptClass::Failure(match (&*error_type, status_code) {
        ("Function.HttpErrorStatus", 400..500) => return AttemptClass::ClientError,
        ("Function.HttpErrorStatus", 500..600) => format!("HTTP {status_code}"),
        _ if is_type_name(&error_type) => error_type,
        _ => OTHER_ERROR_TYPE.to_owned(),
    })
}

/// Any other text can quote the payload.
fn is_type_name(text: &str) -> bool {
    (1..=MAX_ERROR_TYPE_BYTES).contains(&text.len())
        && (text.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"._:$".contains(&byte))
        && text.bytes().filter(u8::is_ascii_digit).count() <= MAX_ERROR_TYPE_DIGIT_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_type_name_leaves_an_error_document() {
        for (document, expected) in [
            (
                r#"{"errorType": "java.io.IOException", "errorMessage": "x"}"#,
                "java.io.IOException",
            ),
            (
                r#"{"errorType": "Function.HttpErrorStatus", "statusCode": 502}"#,
                "HTTP 502",
            ),
            (
                r#"{"errorType": "Declined", "statusCode": 404}"#,
                "Declined",
            ),
            (r#"{"errorType": "Card_4111_1111_1111_1111"}"#, "other"),
            (r#"{"errorType": "<b>\u001b"}"#, "other"),
            (r#"{"errorType": 1}"#, "other"),
            ("", "other"),
        ] {
            let class = classify_error_document(document.as_bytes());
            assert_eq!(class, AttemptClass::Failure(expected.to_owned()));
        }
    }
}
