//! The errors that a guest's driver receives.

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::{HEADER_BYTES, split_messages, write_report};

pub(crate) const FEATURE_NOT_SUPPORTED: &str = "0A000";
pub(crate) const READ_ONLY_TRANSACTION: &str = "25006";
pub(crate) const LIMIT_EXCEEDED: &str = "54000";

/// Encoded messages, of which the last is an ErrorResponse.
#[derive(Debug)]
pub(crate) struct GuestError(pub(crate) Bytes);

impl GuestError {
    pub(crate) fn new(code: &str, message: &str) -> Self {
        Self::with_severity("ERROR", code, message)
    }

    pub(crate) fn with_severity(severity: &str, code: &str, message: &str) -> Self {
        let mut output = BytesMut::new();
        write_report(&mut output, severity, code, message);
        Self(output.freeze())
    }

    pub(crate) fn create_malformed() -> Self {
        Self::new("08P01", "invalid message format")
    }
}

/// The last of `messages` must be an ErrorResponse.
pub(crate) fn has_error_code(messages: &[u8], expected_code: &str) -> bool {
    let mut fields = split_messages(messages)
        .last()
        .map_or(&[][..], |error| &error[HEADER_BYTES..])
        .split(|byte| *byte == 0);
    fields.any(|field| field.strip_prefix(b"C") == Some(expected_code.as_bytes()))
}
