//! The errors that a guest's driver receives.

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::{HEADER_BYTES, split_messages, write_message, write_report};

pub(crate) const FEATURE_NOT_SUPPORTED: &str = "0A000";
pub(crate) const QUERY_CANCELED: &str = "57014";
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

    pub(crate) fn create_cancelled() -> Self {
        Self::new(QUERY_CANCELED, "canceling statement due to user request")
    }

    /// asyncpg and the JDBC driver recognize this error by the name of the server's routine.
    pub(crate) fn create_outdated() -> Self {
        let fields = b"SERROR\0VERROR\0C0A000\0Mcached plan must not change result type\0RRevalidateCachedQuery\0\0";
        let mut output = BytesMut::new();
        write_message(&mut output, b'E', &[fields]);
        Self(output.freeze())
    }

    /// Returns the error without the messages that have one of `tags`.
    pub(crate) fn remove_messages(self, tags: &[u8]) -> Self {
        let messages = split_messages(&self.0).filter(|message| !tags.contains(&message[0]));
        Self(Vec::from_iter(messages).concat().into())
    }

    /// Returns the messages of a command without rows that was described and has then failed.
    pub(crate) fn prepend_no_data(self) -> Self {
        let mut output = BytesMut::new();
        write_message(&mut output, b'n', &[]);
        output.extend_from_slice(&self.remove_messages(b"Tn").0);
        Self(output.freeze())
    }

    pub(crate) fn create_malformed() -> Self {
        Self::new("08P01", "invalid message format")
    }
}

/// Returns a field of the ErrorResponse that ends `messages`.
pub(crate) fn find_error_field(messages: &[u8], field_type: u8) -> Option<&str> {
    let error = split_messages(messages)
        .last()
        .filter(|message| message[0] == b'E')?;
    find_report_field(error, field_type)
}

/// Returns a field of one ErrorResponse or NoticeResponse.
pub(crate) fn find_report_field(message: &[u8], field_type: u8) -> Option<&str> {
    let mut fields = message[HEADER_BYTES..].split(|byte| *byte == 0);
    str::from_utf8(fields.find_map(|field| field.strip_prefix(&[field_type]))?).ok()
}

pub(crate) fn find_error_code(messages: &[u8]) -> Option<&str> {
    find_error_field(messages, b'C')
}
