//! The limits, identifiers and JSON documents of messages, which are stored invocations.

use std::ops::RangeInclusive;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::identifiers::{is_valid_function_name, is_valid_request_id};
use crate::keys::{KeyError, KeyPurpose, KeyRing, generate_random_bytes};
use crate::rpc::{
    CommitItem, FunctionVersion, MessageConfig, StagedKind, StagedMessage, StagedMessages,
};

/// The largest payload of a message, and the most payload that one invocation can stage.
pub const MAX_MESSAGE_BYTES: usize = 1024 * 1024;
/// The most calls and cancellations that one invocation can stage.
pub const MAX_STAGED_COUNT: usize = 100;
pub const MAX_DELAY_S: u32 = 90 * 24 * 3600;
pub const MAX_CALL_TARGET_COUNT: usize = 64;
/// The caller of a staged call is this prefix and the name of the function that staged it.
pub const FUNCTION_CALLER_PREFIX: &str = "function:";
pub const DELAY_HEADER: &str = "Clonesafe-Delay-Seconds";
/// A response of `GET /v1/functions/{name}/messages` with fewer messages is the last.
pub const MESSAGE_PAGE_SIZE: usize = 1000;

/// A message's ID is the attempt ID of each of its deliveries, and no other attempt has an ID in this range.
/// Nodes of every release forward that field, so the database recognizes each commit that it must fence.
const MESSAGE_IDS: RangeInclusive<u64> = MIN_MESSAGE_ID..=i64::MAX.cast_unsigned();
const MIN_MESSAGE_ID: u64 = 9_223_372_032_559_808_512;

pub fn generate_message_id() -> u64 {
    MIN_MESSAGE_ID + u64::from(u32::from_ne_bytes(generate_random_bytes()))
}

pub fn is_message_id(attempt_id: u64) -> bool {
    MESSAGE_IDS.contains(&attempt_id)
}

/// Returns a random ID for an attempt that is no delivery.
pub fn generate_attempt_id() -> u64 {
    match u64::from_ne_bytes(generate_random_bytes()) {
        attempt_id if attempt_id == 0 || is_message_id(attempt_id) => generate_attempt_id(),
        attempt_id => attempt_id,
    }
}

/// Returns `delay` in whole seconds, or `u32::MAX` if that is less.
pub fn round_delay_up(delay: Duration) -> u32 {
    u32::try_from(delay.as_nanos().div_ceil(1_000_000_000)).unwrap_or(u32::MAX)
}

impl KeyRing {
    /// Encrypts a message's payload so that it decrypts only for the same function and request ID.
    pub fn encrypt_payload(
        &self,
        function_name: &str,
        request_id: &str,
        payload: &[u8],
    ) -> Vec<u8> {
        let context = build_payload_context(function_name, request_id);
        self.encrypt_value(KeyPurpose::Response, &context, payload)
    }

    pub fn decrypt_payload(
        &self,
        function_name: &str,
        request_id: &str,
        encrypted_payload: &[u8],
    ) -> Result<Vec<u8>, KeyError> {
        let context = build_payload_context(function_name, request_id);
        self.decrypt_value(KeyPurpose::Response, &context, encrypted_payload)
    }
}

fn build_payload_context<'a>(function_name: &'a str, request_id: &'a str) -> [&'a [u8]; 3] {
    ["message", function_name, request_id].map(str::as_bytes)
}

impl MessageConfig {
    /// The retries and the age are AWS Lambda's defaults.
    pub const DEFAULT: Self = Self {
        max_retries: 2,
        max_age_s: 6 * 3600,
        max_concurrency: 64,
    };

    /// A function with `[sql]` gets 24 backends of a ledger node, and a backlog must leave most to its other requests.
    pub fn create_default(has_sql: bool) -> Self {
        let max_concurrency = if has_sql {
            8
        } else {
            Self::DEFAULT.max_concurrency
        };
        Self {
            max_concurrency,
            ..Self::DEFAULT
        }
    }

    /// Returns the requirement that a setting violates.
    pub fn check_limits(&self) -> Result<(), &'static str> {
        if self.max_retries > 100 {
            Err("max_retries must be from 0 to 100")
        } else if !(60..=7 * 24 * 3600).contains(&self.max_age_s) {
            Err("max_age must be from 1 minute to 7 days")
        } else if !(1..=4096).contains(&self.max_concurrency) {
            Err("max_concurrency must be from 1 to 4096")
        } else {
            Ok(())
        }
    }
}

impl FunctionVersion {
    /// Deliveries count toward `max_concurrent_requests`, so more than that would only be refused.
    pub fn get_message_config(&self) -> MessageConfig {
        let Some(config) = &self.config else {
            return MessageConfig::DEFAULT;
        };
        let mut messages =
            (config.messages).unwrap_or(MessageConfig::create_default(config.has_sql_endpoint));
        messages.max_concurrency = messages.max_concurrency.min(config.max_concurrent_requests);
        messages
    }
}

impl StagedMessage {
    /// Returns the requirement that a field violates.
    pub fn check_fields(&self) -> Result<(), &'static str> {
        if self.kind() == StagedKind::Unspecified {
            Err("type must be call or cancellation")
        } else if !is_valid_function_name(&self.function_name) {
            Err("function must be a valid function name")
        } else if !is_valid_request_id(&self.request_id) {
            Err("request_id must have 1 to 255 visible ASCII characters")
        } else if self.delay_s > MAX_DELAY_S {
            Err("delay_seconds must be from 0 to 7776000, which is 90 days")
        } else {
            Ok(())
        }
    }
}

pub fn count_payload_bytes(messages: &[StagedMessage]) -> usize {
    messages.iter().map(|message| message.payload.len()).sum()
}

/// Returns whether one invocation may stage `messages`.
pub fn is_within_staging_limits(messages: &[StagedMessage]) -> bool {
    messages.len() <= MAX_STAGED_COUNT && count_payload_bytes(messages) <= MAX_MESSAGE_BYTES
}

impl CommitItem {
    /// Adds `messages`, and moves the credential beside them. See [`StagedMessages`].
    pub fn attach_messages(&mut self, messages: Vec<StagedMessage>) {
        if !messages.is_empty() {
            let credential = std::mem::take(&mut self.credential);
            self.staged = Some(StagedMessages {
                credential,
                messages,
            });
        }
    }

    /// Reverses [`Self::attach_messages`].
    pub fn detach_messages(&mut self) -> Vec<StagedMessage> {
        let Some(staged) = self.staged.take() else {
            return Vec::new();
        };
        self.credential = staged.credential;
        staged.messages
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum MessageState {
    Pending,
    /// A dead letter.
    Dead,
}

impl std::fmt::Display for MessageState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The query of `GET /v1/functions/{name}/messages`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MessageQuery {
    /// The default is both states.
    pub state: Option<MessageState>,
    /// The last request ID of the previous page.
    pub after: Option<String>,
}

/// An element of the response of `GET /v1/functions/{name}/messages`, which is ordered by request ID.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct MessageStatus {
    pub request_id: String,
    pub state: MessageState,
    /// The time of the next attempt. Null for a dead letter.
    pub due_at_unix_ms: Option<u64>,
    /// The attempts that have counted toward `max_retries`.
    pub failure_count: u32,
    /// The error type of the last attempt.
    pub last_error: Option<String>,
    /// `retries_exhausted`, `max_age_exceeded`, `target_not_found`, `request_id_conflict`, `repeated_after_restore` or `corrupt_payload`.
    pub dead_letter_cause: Option<String>,
}

/// The request of `POST /v1/functions/{name}/messages/redrives`. It needs either `request_id` or `all`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RedriveRequest {
    pub request_id: Option<String>,
    #[serde(default)]
    pub all: bool,
}

/// The response to a [`RedriveRequest`].
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct Redrive {
    pub message_count: u64,
}

/// The request of `POST /v1/functions/{name}/messages/cancellations`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CancellationRequest {
    pub request_id: String,
}

/// The response to a change that has no other result. A proxy can send an empty response too.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ChangeConfirmation {
    /// Always true.
    pub is_applied: bool,
}

/// The stored messages of one function, as counted some seconds ago.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct QueueStatus {
    pub function: String,
    /// Includes those that are not due yet.
    pub pending_count: u64,
    pub dead_letter_count: u64,
    /// How long the oldest pending message has been due.
    pub backlog_age_s: u64,
    /// Whether a restore has stopped the deliveries.
    pub is_suspended: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::FunctionConfig;

    #[test]
    fn default_concurrency_fits_the_functions_backends_and_request_limit() {
        for (has_sql_endpoint, max_concurrent_requests, expected_count) in
            [(false, 100, 64), (true, 100, 8), (false, 3, 3)]
        {
            let config = FunctionConfig {
                has_sql_endpoint,
                max_concurrent_requests,
                ..FunctionConfig::default()
            };
            let version = FunctionVersion {
                config: Some(config),
                ..FunctionVersion::default()
            };
            assert_eq!(version.get_message_config().max_concurrency, expected_count);
        }
    }
}
