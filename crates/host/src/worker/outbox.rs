//! The calls, webhooks and cancellations that one run of the handler has staged.

use std::time::Duration;

use clonesafe_protocol::messages::{
    MAX_MESSAGE_BYTES, MAX_STAGED_COUNT, is_within_staging_limits, round_delay_up,
};
use clonesafe_protocol::rpc::{StagedKind, StagedMessage};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::guest::Response;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutboxError {
    #[error(
        "the body must be a JSON object with type, request_id and either function or endpoint, and for a call \
         or webhook with payload and an optional number delay_seconds (line {0}, column {1})"
    )]
    Malformed(usize, usize),
    #[error("{0}")]
    InvalidField(&'static str),
    #[error("function {0} is not listed in `calls` in function.toml")]
    UndeclaredTarget(String),
    #[error("one invocation can stage {MAX_STAGED_COUNT} messages and {MAX_MESSAGE_BYTES} bytes")]
    TooLarge,
}

impl OutboxError {
    pub fn create_response(&self) -> Response {
        match self {
            Self::TooLarge => {
                Response::create_error("413 Content Too Large", "MessagesTooLarge", self)
            }
            _ => Response::create_error("400 Bad Request", "InvalidMessage", self),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document<'a> {
    r#type: String,
    function: Option<String>,
    endpoint: Option<String>,
    request_id: String,
    #[serde(default, borrow, deserialize_with = "deserialize_payload")]
    payload: Option<&'a RawValue>,
    #[serde(default)]
    delay_seconds: f64,
}

/// `null` is a payload too.
fn deserialize_payload<'a, D: Deserializer<'a>>(
    input: D,
) -> Result<Option<&'a RawValue>, D::Error> {
    Deserialize::deserialize(input).map(Some)
}

/// Appends the message in `body` to `messages`, unless it names a function that `call_targets` lacks.
pub fn stage_message(
    messages: &mut Vec<StagedMessage>,
    call_targets: &[String],
    body: &[u8],
) -> Result<(), OutboxError> {
    // It bounds the cost of parsing.
    if body.len() > 2 * MAX_MESSAGE_BYTES {
        return Err(OutboxError::TooLarge);
    }
    let document: Document<'_> = serde_json::from_slice(body)
        .map_err(|error| OutboxError::Malformed(error.line(), error.column()))?;
    let delay_s =
        Duration::try_from_secs_f64(document.delay_seconds).map_or(u32::MAX, round_delay_up);
    let target = (&document.function, &document.endpoint);
    let (kind, payload) = match (&*document.r#type, target, document.payload, delay_s) {
        ("call", (Some(_), None), Some(payload), _)
        | ("webhook", (None, Some(_)), Some(payload), _) => (StagedKind::Call, payload.get()),
        ("cancellation", (Some(_), None) | (None, Some(_)), None, 0) => {
            (StagedKind::Cancellation, "")
        }
        _ => {
            return Err(OutboxError::InvalidField(
                "type must be call, with function and payload; webhook, with endpoint and payload; or \
                 cancellation, with function or endpoint and no payload or delay_seconds",
            ));
        }
    };
    let message = StagedMessage {
        kind: kind.into(),
        function_name: document.function.unwrap_or_default(),
        endpoint_name: document.endpoint,
        request_id: document.request_id,
        payload: payload.to_owned().into(),
        delay_s,
    };
    message.check_fields().map_err(OutboxError::InvalidField)?;
    if message.endpoint_name.is_none() && !call_targets.contains(&message.function_name) {
        return Err(OutboxError::UndeclaredTarget(message.function_name));
    }
    messages.push(message);
    if !is_within_staging_limits(messages) {
        messages.pop();
        return Err(OutboxError::TooLarge);
    }
    Ok(())
}

/// Returns the JSON text that the clone check compares for each call and webhook in `messages`.
pub fn describe_calls(messages: &[StagedMessage]) -> Vec<String> {
    let calls = messages
        .iter()
        .filter(|message| message.kind() == StagedKind::Call);
    let describe_call = |call: &StagedMessage| {
        let request_id = serde_json::Value::from(&*call.request_id);
        let payload = String::from_utf8_lossy(&call.payload);
        format!(r#"{{"request_id":{request_id},"payload":{payload}}}"#)
    };
    calls.map(describe_call).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stage_fields(messages: &mut Vec<StagedMessage>, fields: &str) -> Result<(), OutboxError> {
        let body = format!(r#"{{"function":"void","request_id":"r",{fields}}}"#);
        stage_message(messages, &["void".to_owned()], body.as_bytes())
    }

    #[test]
    fn payloads_keep_their_text() {
        for payload in ["null", r#"{"a": 1.50}"#, "18446744073709551617"] {
            let mut messages = Vec::new();
            stage_fields(
                &mut messages,
                &format!(r#""type":"call","payload":{payload}"#),
            )
            .unwrap();
            assert_eq!(messages[0].payload, payload);
        }
    }

    #[test]
    fn invalid_message_is_not_staged() {
        for fields in [
            r#""type":"call""#,
            r#""type":"webhook","payload":1"#,
            r#""type":"call","payload":1,"delay":1"#,
            r#""type":"call","payload":1,"delay_seconds":-1"#,
            r#""type":"call","payload":1,"delay_seconds":"1""#,
            r#""type":"call","payload":1,"delay_seconds":7776001"#,
            r#""type":"cancellation","delay_seconds":1"#,
        ] {
            let mut messages = Vec::new();
            assert!(stage_fields(&mut messages, fields).is_err(), "{fields}");
            assert_eq!(messages, []);
        }
    }

    #[test]
    fn webhook_needs_a_valid_endpoint_and_id() {
        for (fields, is_valid) in [
            (
                r#""type":"webhook","endpoint":"shop","request_id":"r","payload":1"#,
                true,
            ),
            (
                r#""type":"cancellation","endpoint":"shop","request_id":"r""#,
                true,
            ),
            (
                r#""type":"webhook","endpoint":"shop","request_id":"r.1","payload":1"#,
                false,
            ),
            (
                r#""type":"webhook","endpoint":"a shop","request_id":"r","payload":1"#,
                false,
            ),
            (
                r#""type":"webhook","endpoint":"","request_id":"r","payload":1"#,
                false,
            ),
            (
                r#""type":"call","endpoint":"shop","request_id":"r","payload":1"#,
                false,
            ),
            (
                r#""type":"cancellation","endpoint":"shop","function":"void","request_id":"r""#,
                false,
            ),
        ] {
            let result = stage_message(&mut Vec::new(), &[], format!("{{{fields}}}").as_bytes());
            assert_eq!(result.is_ok(), is_valid, "{fields}");
        }
    }

    #[test]
    fn limits_apply_to_the_whole_invocation() {
        for (count, length) in [(MAX_STAGED_COUNT, 1), (2, MAX_MESSAGE_BYTES / 2)] {
            let mut messages = Vec::new();
            let fields = format!(r#""type":"call","payload":{}"#, "1".repeat(length));
            (0..count).for_each(|_| stage_fields(&mut messages, &fields).unwrap());
            let result = stage_fields(&mut messages, r#""type":"call","payload":1"#);
            assert_eq!(
                (result, messages.len()),
                (Err(OutboxError::TooLarge), count)
            );
        }
    }
}
