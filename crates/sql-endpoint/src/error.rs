//! The errors that a guest's driver receives.

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::write_report;

pub(crate) const FEATURE_NOT_SUPPORTED: &str = "0A000";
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
