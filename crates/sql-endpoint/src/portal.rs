//! Prepared statements and portals. They exist only in the host: a backend parses each execution
//! anew, so any backend can serve any connection and none keeps a plan that a migration outdates.

use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use clonesafe_protocol::postgres::{
    EMPTY_BINDING, HEADER_BYTES, get_message_size, split_messages, write_message,
};
use clonesafe_protocol::rpc::SqlStatement;
use postgres_protocol::escape::escape_identifier;

use crate::budget::Charge;
use crate::command::Command;
use crate::error::GuestError;
use crate::parser::ParsedStatement;
use crate::session::Session;

/// The bytes of a column's description after its name: table, column number, type and so on.
const COLUMN_SUFFIX_BYTES: usize = 18;

/// A column's name and type.
type Column<'a> = (&'a [u8], &'a [u8]);

pub(crate) struct PreparedStatement {
    text: Bytes,
    pub(crate) command: Command,
    declared_types: Vec<u32>,
    /// What the driver was told, and therefore relies on.
    description: OnceLock<Description>,
    _charge: Option<Charge>,
}

struct Description {
    parameter_types: Vec<u32>,
    /// The server's ParameterDescription, and its RowDescription or NoData.
    messages: Bytes,
    _charge: Charge,
}

impl PreparedStatement {
    pub(crate) fn new(
        parsed: ParsedStatement,
        declared_types: Vec<u32>,
        charge: Option<Charge>,
    ) -> Arc<Self> {
        Arc::new(Self {
            command: parsed.command,
            text: parsed.text,
            declared_types,
            description: OnceLock::new(),
            _charge: charge,
        })
    }

    pub(crate) async fn describe_result(&self, session: &mut Session) -> Result<Bytes, GuestError> {
        if let Some(description) = self.description.get() {
            return Ok(description.messages.clone());
        }
        let statement = self.create_statement(Bytes::new(), false);
        let messages = session.run_command(&self.command, statement).await?;
        let types = split_messages(&messages).find(|message| message[0] == b't');
        let types = types.and_then(|message| message.get(HEADER_BYTES + 2..));
        let description = Description {
            parameter_types: parse_types(types.unwrap_or_default()),
            _charge: session.worker.budget.charge_bytes(messages.len())?,
            // A slice would keep the whole buffer of the ledger's stream alive.
            messages: Bytes::copy_from_slice(&messages),
        };
        self.description.get_or_init(|| description);
        Ok(messages)
    }

    fn create_statement(&self, binding: Bytes, is_executed: bool) -> SqlStatement {
        let described_types = self.description.get().map(|known| &known.parameter_types);
        SqlStatement {
            text: self.text.clone(),
            parameter_types: described_types.unwrap_or(&self.declared_types).clone(),
            binding,
            is_executed,
        }
    }
}

pub(crate) fn parse_types(bytes: &[u8]) -> Vec<u32> {
    let chunks = bytes.as_chunks().0.iter();
    chunks.map(|oid| u32::from_be_bytes(*oid)).collect()
}

pub(crate) struct Portal {
    pub(crate) statement: Arc<PreparedStatement>,
    binding: Bytes,
    /// The driver has the portal's own description, so the statement's does not apply.
    is_described: bool,
    /// `None` until the portal has run, which it does to completion.
    result: Option<PortalResult>,
    _charge: Option<Charge>,
}

struct PortalResult {
    description: Bytes,
    unsent: Bytes,
    /// Set if a migration has appended columns that the driver does not know.
    known_column_count: Option<u16>,
    _charge: Charge,
}

impl Portal {
    pub(crate) fn new(
        statement: Arc<PreparedStatement>,
        binding: Bytes,
        charge: Option<Charge>,
    ) -> Self {
        Self {
            statement,
            binding,
            is_described: false,
            result: None,
            _charge: charge,
        }
    }

    /// Returns a portal with the columns of the cursor that `DECLARE name` has left on the backend.
    pub(crate) fn from_cursor(name: &[u8]) -> Self {
        let name = escape_identifier(&String::from_utf8_lossy(name));
        let parsed = ParsedStatement {
            text: format!("FETCH 0 FROM {name}").into(),
            command: Command::Other,
        };
        Self::new(
            PreparedStatement::new(parsed, Vec::new(), None),
            EMPTY_BINDING,
            None,
        )
    }

    /// Returns a RowDescription or NoData. With `is_executed`, the same round trip runs the portal.
    pub(crate) async fn describe_result(
        &mut self,
        session: &mut Session,
        is_executed: bool,
    ) -> Result<Bytes, GuestError> {
        self.is_described = true;
        if is_executed || self.result.is_some() {
            return Ok(self.run_once(session).await?.description.clone());
        }
        let statement = self.statement.create_statement(self.binding.clone(), false);
        session
            .run_command(&self.statement.command, statement)
            .await
    }

    /// Writes the next `max_row_count` rows, or all for 0, and the message that follows them.
    pub(crate) async fn write_rows(
        &mut self,
        session: &mut Session,
        max_row_count: u32,
        output: &mut BytesMut,
    ) -> Result<(), GuestError> {
        let result = self.run_once(session).await?;
        if result.unsent.is_empty() {
            write_message(output, b'C', &[b"SELECT 0\0"]);
        }
        let mut row_count = 0;
        while let Some(size) = get_message_size(&result.unsent) {
            let message = result
                .unsent
                .get(..size)
                .ok_or_else(GuestError::create_malformed)?;
            match (message[0], result.known_column_count) {
                (b'D', _) if row_count == max_row_count && max_row_count > 0 => {
                    write_message(output, b's', &[]);
                    break;
                }
                (b'T' | b'n', _) => {}
                (b'D', Some(count)) => {
                    let values =
                        take_values(message, count).ok_or_else(GuestError::create_malformed)?;
                    write_message(output, b'D', &[&count.to_be_bytes(), values]);
                }
                _ => output.put_slice(message),
            }
            row_count += u32::from(message[0] == b'D');
            result.unsent.advance(size);
        }
        Ok(())
    }

    async fn run_once(&mut self, session: &mut Session) -> Result<&mut PortalResult, GuestError> {
        if let Some(result) = self.result.take() {
            return Ok(self.result.insert(result));
        }
        let statement = self.statement.create_statement(self.binding.clone(), true);
        let messages = session
            .run_command(&self.statement.command, statement)
            .await?;
        let description = find_description(&messages);
        let mut known_column_count = None;
        if let Some(known) = self.statement.description.get()
            && !self.is_described
        {
            let known_columns = list_columns(find_description(&known.messages));
            let columns = list_columns(description);
            if !columns.starts_with(&known_columns)
                && !clonesafe_faults::is_injected("skip_result_type_check")
            {
                return Err(session.reject_outdated_statement().await);
            }
            if columns.len() > known_columns.len() {
                known_column_count = u16::try_from(known_columns.len()).ok();
            }
        }
        Ok(self.result.insert(PortalResult {
            description: messages.slice_ref(description),
            known_column_count,
            _charge: session.worker.budget.charge_bytes(messages.len())?,
            unsent: messages,
        }))
    }
}

fn find_description(messages: &[u8]) -> &[u8] {
    let description = split_messages(messages).find(|message| matches!(message[0], b'T' | b'n'));
    description.unwrap_or_default()
}

fn list_columns(description: &[u8]) -> Vec<Column<'_>> {
    let mut rest = description.get(HEADER_BYTES + 2..).unwrap_or_default();
    let take_column = || {
        let (name, suffix) = rest.split_at(1 + rest.iter().position(|byte| *byte == 0)?);
        rest = suffix.get(COLUMN_SUFFIX_BYTES..)?;
        Some((name, &suffix[6..10]))
    };
    std::iter::from_fn(take_column).collect()
}

/// Returns the first `count` values of a DataRow, each with its length.
fn take_values(row: &[u8], count: u16) -> Option<&[u8]> {
    let values = row.get(HEADER_BYTES + 2..)?;
    let length = (0..count).try_fold(0, |offset, _| {
        let length = i32::from_be_bytes(*values.get(offset..)?.first_chunk()?);
        // A negative length stands for NULL.
        Some(offset + 4 + usize::try_from(length).unwrap_or(0))
    })?;
    values.get(..length)
}
