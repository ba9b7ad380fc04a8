//! The host's side of `docs/reference/guest-protocol.md`. Everything that a guest sends is untrusted.

mod api;
mod card_numbers;
mod credentials;
mod function_log;
mod output;
mod parser;
mod rate_limit;
mod recent_logs;
mod redaction;
#[cfg(test)]
mod redaction_tests;
mod response;
mod server;

pub use api::{Call, HandlerResult, Session, describe_error_document, encode_error_document};
pub use function_log::FunctionLog;
pub use rate_limit::RateLimit;
pub use recent_logs::RECENT_LOGS;
pub use redaction::redact_card_numbers;
pub use response::Response;
pub use server::{ConnectionId, ServerError};
