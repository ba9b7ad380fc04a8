//! Writes guest text to the host's log, redacted and at a bounded rate.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_protocol::identifiers::format_worker_id;
use clonesafe_protocol::rpc::LogRecord;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::rate_limit::RateLimit;
use super::recent_logs::RECENT_LOGS;
use super::redaction::redact_card_numbers;
use crate::secrets::FunctionSecrets;

pub(super) const MAX_LINE_BYTES: usize = 2048;
/// The log volume of all workers of one version on one host.
const LOG_BYTES_PER_SECOND: usize = 256 * 1024;
/// The cost of a record's timestamp and fields.
const RECORD_OVERHEAD_BYTES: usize = 128;

/// The log budget that the workers of one version share.
pub struct FunctionLog {
    function_name: String,
    version_number: u32,
    pub(super) secrets: Arc<FunctionSecrets>,
    /// The limit, and the number of lines dropped since the last logged one.
    budget: Mutex<(RateLimit, u64)>,
}

impl FunctionLog {
    pub fn new(function_name: &str, version_number: u32, secrets: Arc<FunctionSecrets>) -> Self {
        let limit = RateLimit::new(LOG_BYTES_PER_SECOND, Duration::from_secs(1));
        Self {
            function_name: function_name.to_owned(),
            version_number,
            secrets,
            budget: Mutex::new((limit, 0)),
        }
    }

    /// Returns guest text as one line of bounded length, without control characters, card numbers
    /// or secrets.
    pub fn sanitize_text(&self, bytes: &[u8]) -> String {
        self.sanitize_output(None, bytes)
    }

    /// [`Self::sanitize_text`] for the output of the worker with `generation`, whose own IDs stay.
    pub(super) fn sanitize_output(&self, generation: Option<u64>, bytes: &[u8]) -> String {
        if is_injected("skip_redaction") {
            return String::from_utf8_lossy(bytes).into_owned();
        }
        let is_truncated = bytes.len() > MAX_LINE_BYTES;
        let bytes = &bytes[..bytes.len().min(MAX_LINE_BYTES)];
        let redacted = self.secrets.redact_text(bytes, is_truncated);
        redact_card_numbers(
            redacted.as_deref().unwrap_or(bytes),
            is_truncated,
            generation,
        )
    }

    pub(super) fn write_line(&self, generation: u64, request_id: Option<&str>, line: &[u8]) {
        let dropped_line_count = {
            let (limit, dropped_line_count) = &mut *self.budget.lock();
            if !limit.try_spend(line.len() + RECORD_OVERHEAD_BYTES, Instant::now()) {
                *dropped_line_count += 1;
                return;
            }
            std::mem::take(dropped_line_count)
        };
        let function = &self.function_name;
        if dropped_line_count > 0 {
            tracing::warn!(%function, dropped_line_count, "guest output exceeded its rate limit");
            self.report_failure(
                None,
                None,
                format!("{dropped_line_count} lines exceeded the rate limit"),
            );
        }
        let worker = format_worker_id(generation);
        let text = self.sanitize_output(Some(generation), line);
        let record = self.create_record(Some(generation), request_id, text);
        let (version, request) = (self.version_number, record.request_id.as_deref());
        tracing::info!(target: "guest", %function, %worker, version, request, "{}", record.text);
        (RECENT_LOGS.lock()).append_record(function, request_id, record);
    }

    /// Adds a failure of a worker to what `clonesafe logs` shows. `text` has no raw guest output. With a
    /// `request_id`, it follows the words "request ID".
    pub fn report_failure(&self, generation: Option<u64>, request_id: Option<&str>, text: String) {
        let mut record = self.create_record(generation, request_id, text);
        record.is_from_host = true;
        if let Some(redacted_id) = &record.request_id {
            record.text = format!("request {redacted_id} {}", record.text);
        }
        (RECENT_LOGS.lock()).append_record(&self.function_name, request_id, record);
    }

    fn create_record(
        &self,
        generation: Option<u64>,
        request_id: Option<&str>,
        text: String,
    ) -> LogRecord {
        LogRecord {
            generation,
            version_number: Some(self.version_number),
            // A client can put a card number into its request ID.
            request_id: request_id.map(|id| self.sanitize_text(id.as_bytes())),
            text,
            ..LogRecord::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;

    use super::*;

    fn sanitize_text(bytes: &[u8]) -> String {
        FunctionLog::new("function", 1, Arc::default()).sanitize_text(bytes)
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn card_number_leaves_no_digit_at_any_offset(
            card in "[0-9]([ -]?[0-9]){12,18}",
            offset in prop_oneof![0..20usize, MAX_LINE_BYTES - 40..MAX_LINE_BYTES + 5],
        ) {
            let text = sanitize_text(format!("{}{card} end", "x".repeat(offset)).as_bytes());
            assert!(!text.contains(|character: char| character.is_ascii_digit()), "{text}");
        }

        #[test]
        fn output_has_no_control_character(bytes: Vec<u8>) {
            assert!(!sanitize_text(&bytes).contains(char::is_control));
        }
    }

    #[test]
    fn ordinary_text_is_unchanged() {
        let text = r#"2027-01-07 03:31:44 {"amount": 1250, "name": "Zoë's"}"#;
        assert_eq!(sanitize_text(text.as_bytes()), text);
    }

    #[test]
    fn lines_over_the_rate_are_dropped() {
        let log = FunctionLog::new("function", 1, Arc::default());
        (0..10_000).for_each(|_| log.write_line(1, None, b"line"));
        assert!(log.budget.lock().1 > 0);
    }
}
