//! The calls of built-in functions that the endpoint answers without the session.

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::{write_message, write_report};
use clonesafe_protocol::rpc::SqlStatement;

use super::Session;
use crate::binding::{Binding, TEXT_FORMAT};
use crate::cancellation::{CancelTarget, SIGNAL_MESSAGE};
use crate::error::GuestError;
use crate::invocation_boundary::CancelResult;

const INTEGER_OID: u32 = 23;
/// The OID and the size of a type.
const BOOLEAN_TYPE: [u8; 6] = [0, 0, 0, 16, 0, 1];
const VOID_TYPE: [u8; 6] = [0, 0, 8, 230, 0, 4];

impl Session {
    /// Describes or executes `SELECT pg_cancel_backend(target)`.
    pub(super) async fn run_cancel_call(
        &mut self,
        target: CancelTarget,
        statement: &SqlStatement,
    ) -> Result<Bytes, GuestError> {
        let mut output = BytesMut::new();
        if statement.binding.is_empty() {
            let parts: [&[u8]; 2] = match target {
                CancelTarget::Parameter => [&[0, 1], &INTEGER_OID.to_be_bytes()],
                CancelTarget::Pid(_) => [&[0, 0], &[]],
            };
            write_message(&mut output, b't', &parts);
        }
        write_description(&mut output, "pg_cancel_backend", BOOLEAN_TYPE, statement);
        if statement.is_executed {
            let result = match target.find_connection(&statement.binding) {
                None => return Err(self.refuse_statement(SIGNAL_MESSAGE).await),
                Some(id) if id == self.id => return Err(GuestError::create_cancelled()),
                Some(id) => self.worker.boundary.request_cancel(id),
            };
            let is_signalled = match result {
                CancelResult::Requested => true,
                CancelResult::UnknownConnection => {
                    let message = "the PID is not a PostgreSQL backend process";
                    write_report(&mut output, "WARNING", "01000", message);
                    false
                }
                // On a server, the statement would still have been running.
                CancelResult::Delayed => {
                    let message = "a cancellation has waited for the statement that it targets";
                    let mut transaction = self.join_transaction().await?;
                    return Err(transaction.fail_invocation(message, false));
                }
            };
            let value = match get_result_format(statement) {
                TEXT_FORMAT => b"ft"[usize::from(is_signalled)],
                _ => is_signalled.into(),
            };
            write_result(&mut output, &[value]);
        }
        Ok(output.freeze())
    }
}

/// Returns a server's messages for `SELECT pg_advisory_unlock_all()`.
pub(super) fn create_unlock_result(statement: &SqlStatement) -> Bytes {
    let mut output = BytesMut::new();
    write_description(&mut output, "pg_advisory_unlock_all", VOID_TYPE, statement);
    write_result(&mut output, &[]);
    output.freeze()
}

fn get_result_format(statement: &SqlStatement) -> [u8; 2] {
    let binding = Binding::parse(&statement.binding);
    let format = binding.and_then(|binding| binding.result_formats.first());
    *format.unwrap_or(&TEXT_FORMAT)
}

/// Writes the RowDescription of one column that has no table and no type modifier.
fn write_description(
    output: &mut BytesMut,
    column_name: &str,
    column_type: [u8; 6],
    statement: &SqlStatement,
) {
    let (name, format) = (column_name.as_bytes(), get_result_format(statement));
    let parts: [&[u8]; 6] = [&[0, 1], name, &[0; 7], &column_type, &[255; 4], &format];
    write_message(output, b'T', &parts);
}

/// Writes one row with one `value` of at most one byte, and the command tag.
fn write_result(output: &mut BytesMut, value: &[u8]) {
    let length = u32::from(!value.is_empty()).to_be_bytes();
    write_message(output, b'D', &[&[0, 1], &length, value]);
    write_message(output, b'C', &[b"SELECT 1\0"]);
}
