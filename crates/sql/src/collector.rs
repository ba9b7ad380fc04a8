//! Assigns the server's messages to the statements of one request.

use std::io;

use bytes::{BufMut, BytesMut};
use clonesafe_protocol::postgres::{MAX_STATEMENT_BYTES, write_report};
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};

use crate::ServerError;

/// Debug messages have their own limit, beyond which they are dropped. In a read-only transaction, the
/// endpoint turns them on for a guest that has not asked for them.
const MAX_DEBUG_BYTES: usize = 1024 * 1024;

pub(crate) struct Collector {
    /// For each statement, whether it is executed.
    executions: Vec<bool>,
    pub(crate) response: SqlResponse,
    output: BytesMut,
    /// The size of all outputs so far, including what was left out.
    byte_count: usize,
    debug_byte_count: usize,
    is_check_next: bool,
    pub(crate) has_failed_check: bool,
    /// The server has sent a notice during or after the last statement.
    pub(crate) has_final_notice: bool,
    /// The server's error, if it sent one.
    pub(crate) error: Option<ServerError>,
}

impl Collector {
    pub(crate) fn new<'a>(statements: impl Iterator<Item = &'a SqlStatement>) -> Self {
        Self {
            executions: statements.map(|statement| statement.is_executed).collect(),
            response: SqlResponse::default(),
            output: BytesMut::new(),
            byte_count: 0,
            debug_byte_count: 0,
            is_check_next: false,
            has_failed_check: false,
            has_final_notice: false,
            error: None,
        }
    }

    pub(crate) fn add_message(&mut self, message: &[u8], is_truncated: bool) -> io::Result<()> {
        let tag = message[0];
        if tag == b'E' {
            self.has_failed_check = self.is_check_next;
            self.error = Some(match is_truncated {
                true => ServerError::default(),
                false => ServerError::parse(message)?,
            });
        }
        self.has_final_notice |=
            tag == b'N' && self.response.outputs.len() + 1 >= self.executions.len();
        match tag {
            b'S' if !is_truncated => {
                let statuses = &mut self.response.parameter_statuses;
                *statuses = [statuses, message].concat().into();
            }
            // ParseComplete, BindComplete, CloseComplete, NotificationResponse.
            b'1' | b'2' | b'3' | b'A' => {}
            _ if self.response.has_error => {}
            b'N' if is_debug_message(message) => {
                self.debug_byte_count += message.len();
                if self.debug_byte_count <= MAX_DEBUG_BYTES {
                    self.output.put_slice(message);
                }
            }
            b'n' if self.is_check_next => self.is_check_next = false,
            _ => self.add_output(message, is_truncated),
        }
        Ok(())
    }

    fn add_output(&mut self, message: &[u8], is_truncated: bool) {
        let size = if is_truncated {
            usize::MAX
        } else {
            message.len()
        };
        self.byte_count = self.byte_count.saturating_add(size);
        let is_too_large = self.byte_count > MAX_STATEMENT_BYTES;
        if is_too_large {
            let text = format!(
                "the result exceeds {MAX_STATEMENT_BYTES} bytes; read it in parts, with a cursor or \
                 with LIMIT"
            );
            self.output.clear();
            write_report(&mut self.output, "ERROR", "54000", &text);
        } else {
            self.output.put_slice(message);
        }
        self.response.has_error = is_too_large || message[0] == b'E';
        let last_tags: &[u8] = match self.executions.get(self.response.outputs.len()) {
            // CommandComplete, EmptyQueryResponse, PortalSuspended.
            Some(true) => b"CIs",
            // RowDescription, NoData.
            _ => b"Tn",
        };
        let is_complete = last_tags.contains(&message[0]);
        if is_complete || self.response.has_error {
            self.is_check_next = is_complete;
            self.response.outputs.push(self.output.split().freeze());
        }
    }
}

/// The endpoint depends on the message that reports a notification, so that one does not count.
fn is_debug_message(notice: &[u8]) -> bool {
    let has_field = |field: &[u8]| notice.split(|byte| *byte == 0).any(|other| other == field);
    (has_field(b"VDEBUG") || has_field(b"VLOG")) && !has_field(b"RAsync_Notify")
}
