//! Prepared statements and portals. They exist in the host: a backend parses each execution anew, so
//! any backend can serve any connection and none keeps a plan that a migration outdates. Only a portal
//! that does not run at once and as a whole has a counterpart on the backend.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use clonesafe_protocol::postgres::{
    EMPTY_BINDING, HEADER_BYTES, get_message_size, split_messages, write_message,
};
use clonesafe_protocol::rpc::SqlStatement;
use parking_lot::Mutex;
use postgres_protocol::escape::escape_identifier;

use crate::binding::{Binding, TEXT_FORMAT};
use crate::budget::{Budget, MemoryPermit};
use crate::command::Command;
use crate::error::{GuestError, find_error_code};
use crate::image_sessions::{SavedBytes, SavedStatement};
use crate::parser::{ParsedStatement, parse_statement};
use crate::session::Session;
use crate::transaction::BackendPortal;

/// The bytes of a column's description after its name: table, column number, type and so on.
const COLUMN_SUFFIX_BYTES: usize = 18;

/// A column's name and type.
type Column<'a> = (&'a [u8], &'a [u8]);

/// A connection's prepared statements, by name.
pub(crate) type Statements = HashMap<Bytes, Arc<PreparedStatement>>;

pub(crate) struct PreparedStatement {
    text: Bytes,
    pub(crate) command: Command,
    declared_types: Vec<u32>,
    /// What the driver was told, and therefore relies on.
    description: OnceLock<Description>,
    /// The columns of the last portal that was described. Some drivers rely on these instead.
    portal_description: Mutex<Option<Description>>,
    permit: Option<MemoryPermit>,
}

struct Description {
    parameter_types: Vec<u32>,
    /// The server's ParameterDescription, and its RowDescription or NoData.
    messages: Bytes,
    _permit: MemoryPermit,
}

impl Description {
    fn new(messages: Bytes, budget: &Budget) -> Result<Self, GuestError> {
        Ok(Self {
            parameter_types: parse_parameter_types(&messages),
            _permit: budget.reserve_bytes(messages.len())?,
            messages,
        })
    }

    /// A slice would keep the whole buffer of the ledger's stream alive.
    fn copy_messages(messages: &[u8], session: &Session) -> Result<Self, GuestError> {
        Self::new(Bytes::copy_from_slice(messages), &session.worker.budget)
    }
}

impl PreparedStatement {
    pub(crate) async fn from_saved(
        saved: &SavedStatement,
        budget: &Budget,
    ) -> Result<Arc<Self>, GuestError> {
        let (text, types) = (&saved.text.0, &saved.declared_types);
        let permit = budget.reserve_bytes(text.len() + size_of_val(&types[..]))?;
        let parsed = saved.parsed.get_or_init(|| parse_statement(text.clone()));
        let statement = Self::new(parsed.await.clone(), types.clone(), Some(permit));
        let restore = |saved: &SavedBytes| Description::new(saved.0.clone(), budget);
        if let Some(description) = saved.description.as_ref().map(restore).transpose()? {
            statement.description.get_or_init(|| description);
        }
        *statement.portal_description.lock() =
            saved.portal_description.as_ref().map(restore).transpose()?;
        Ok(statement)
    }

    pub(crate) fn to_saved(&self, name: &Bytes) -> SavedStatement {
        let save = |known: &Description| SavedBytes(known.messages.clone());
        SavedStatement {
            name: SavedBytes(name.clone()),
            text: SavedBytes(self.text.clone()),
            declared_types: self.declared_types.clone(),
            description: self.description.get().map(save),
            portal_description: self.portal_description.lock().as_ref().map(save),
            parsed: Default::default(),
        }
    }

    pub(crate) fn new(
        parsed: ParsedStatement,
        declared_types: Vec<u32>,
        permit: Option<MemoryPermit>,
    ) -> Arc<Self> {
        Arc::new(Self {
            command: parsed.command,
            text: parsed.text,
            portal_description: Mutex::default(),
            declared_types,
            description: OnceLock::new(),
            permit,
        })
    }

    pub(crate) async fn describe_result(&self, session: &mut Session) -> Result<Bytes, GuestError> {
        if let Some(description) = self.description.get() {
            return Ok(description.messages.clone());
        }
        let statement = self.create_statement(Bytes::new(), false);
        let messages = self.run_command(session, statement).await?;
        let description = Description::copy_messages(&messages, session)?;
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
            ..SqlStatement::default()
        }
    }

    async fn run_command(
        &self,
        session: &mut Session,
        statement: SqlStatement,
    ) -> Result<Bytes, GuestError> {
        session.run_command(&self.command, statement).await
    }

    /// Returns the RowDescription or NoData that the driver has last received.
    fn get_known_description(&self) -> Option<Bytes> {
        let portal_description = self.portal_description.lock();
        let known = portal_description.as_ref().or(self.description.get());
        known.map(|known| known.messages.clone())
    }
}

/// Returns the types in the ParameterDescription among `messages`.
pub(crate) fn parse_parameter_types(messages: &[u8]) -> Vec<u32> {
    let description = split_messages(messages).find(|message| message[0] == b't');
    parse_types(
        description
            .and_then(|message| message.get(HEADER_BYTES + 2..))
            .unwrap_or_default(),
    )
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
    /// `None` until the portal has run, and again once a suspended one has sent its rows.
    result: Option<PortalResult>,
    backend_portal: Option<BackendPortal>,
    /// The depth of the savepoint whose rollback closes it.
    pub(crate) depth: usize,
    /// A suspended portal with a name keeps its block from yielding the session.
    pub(crate) is_named: bool,
    _permit: Option<MemoryPermit>,
}

struct PortalResult {
    description: Bytes,
    unsent: Bytes,
    /// Set if a migration has appended columns that the driver does not know.
    known_column_count: Option<u16>,
    _permit: MemoryPermit,
}

impl Portal {
    pub(crate) fn new(
        statement: Arc<PreparedStatement>,
        binding: Bytes,
        permit: Option<MemoryPermit>,
    ) -> Self {
        // One format for all columns also fits those that a migration appends.
        let uniform_binding =
            Binding::parse(&binding).and_then(|parsed| match parsed.result_formats {
                [first, rest @ ..]
                    if !rest.is_empty() && rest.iter().all(|format| format == first) =>
                {
                    Some(parsed.encode_with_formats(&[*first]))
                }
                _ => None,
            });
        Self {
            statement,
            binding: uniform_binding.unwrap_or(binding),
            backend_portal: None,
            depth: 0,
            is_named: false,
            is_described: false,
            result: None,
            _permit: permit,
        }
    }

    /// Returns a portal with the columns of the cursor that `DECLARE name` has left on the backend.
    pub(crate) fn from_cursor(name: &[u8]) -> Self {
        let name = escape_identifier(&String::from_utf8_lossy(name));
        let parsed = ParsedStatement::new(format!("FETCH 0 FROM {name}").into());
        Self::new(
            PreparedStatement::new(parsed, Vec::new(), None),
            EMPTY_BINDING,
            None,
        )
    }

    /// Returns a RowDescription or NoData. With the `max_row_count` of an Execute that follows, the
    /// same round trip runs the portal.
    pub(crate) async fn describe_result(
        &mut self,
        session: &mut Session,
        max_row_count: Option<u32>,
    ) -> Result<Bytes, GuestError> {
        self.is_described = true;
        let result = if max_row_count.is_some() || self.result.is_some() {
            let result = self.run_once(session, max_row_count.unwrap_or(0)).await;
            result.map(|result| result.description.clone())
        } else {
            let statement = self.statement.create_statement(self.binding.clone(), false);
            self.run_statement(session, statement).await
        };
        // The driver also keeps the description that precedes the error of an execution.
        let (Ok(messages) | Err(GuestError(messages))) = &result;
        let description = find_description(messages);
        // Only a statement that has a permit outlives its portal.
        if self.statement.permit.is_some() && !description.is_empty() {
            *self.statement.portal_description.lock() =
                Some(Description::copy_messages(description, session)?);
        }
        result
    }

    /// A server takes a query's snapshot at Bind. Call this before any other statement can run.
    pub(crate) async fn take_snapshot(&mut self, session: &mut Session) -> Result<(), GuestError> {
        if self.can_open_on_backend() && self.result.is_none() {
            let mut statement = self.statement.create_statement(self.binding.clone(), false);
            statement.portal_name = self.create_backend_name();
            let name = statement.portal_name.clone();
            let result = self.run_statement(session, statement).await;
            result.map_err(|error| error.remove_messages(b"Tn"))?;
            self.backend_portal = session.track_portal(name).await;
        }
        Ok(())
    }

    fn can_open_on_backend(&self) -> bool {
        self.backend_portal.is_none() && matches!(self.statement.command, Command::Other(_))
    }

    /// `clonesafe_api.inspect_block` depends on the prefix.
    fn create_backend_name(&self) -> Bytes {
        static PORTAL_COUNT: AtomicU64 = AtomicU64::new(0);
        let kind = if self.is_named { "named" } else { "unnamed" };
        let number = PORTAL_COUNT.fetch_add(1, Ordering::Relaxed);
        format!("clonesafe_{kind}_portal_{number}").into()
    }

    /// Writes the next `max_row_count` rows, or all for 0, and the message that follows them.
    pub(crate) async fn write_rows(
        &mut self,
        session: &mut Session,
        max_row_count: u32,
        output: &mut BytesMut,
    ) -> Result<(), GuestError> {
        let result = self.run_once(session, max_row_count).await;
        // The backend describes each portal, but an Execute message gets no description.
        let result = result.map_err(|error| error.remove_messages(b"Tn"))?;
        if result.unsent.is_empty() {
            write_message(output, b'C', &[b"SELECT 0\0"]);
        }
        let (mut row_count, mut is_suspended) = (0, false);
        while let Some(size) = get_message_size(&result.unsent) {
            let message = result
                .unsent
                .get(..size)
                .ok_or_else(GuestError::create_malformed)?;
            match message[0] {
                tag @ (b'D' | b'C') if row_count == max_row_count && max_row_count > 0 => {
                    result.unsent.advance(if tag == b'C' { size } else { 0 });
                    write_message(output, b's', &[]);
                    break;
                }
                b'T' | b'n' => {}
                _ => write_known_columns(output, message, result.known_column_count)?,
            }
            row_count += u32::from(message[0] == b'D');
            is_suspended = message[0] == b's';
            result.unsent.advance(size);
        }
        self.result.take_if(|_| is_suspended);
        Ok(())
    }

    async fn run_statement(
        &self,
        session: &mut Session,
        statement: SqlStatement,
    ) -> Result<Bytes, GuestError> {
        let error = match self.statement.run_command(session, statement.clone()).await {
            Err(error) if find_error_code(&error.0) == Some("08P01") => error,
            result => return result,
        };
        // The server refuses one format for each column once their number has changed.
        let known = self.statement.get_known_description().unwrap_or_default();
        let known_count = list_columns(find_description(&known)).len();
        let binding = Binding::parse(&self.binding);
        let Some(binding) = binding
            .filter(|binding| known_count > 1 && binding.result_formats.len() == known_count)
        else {
            return Err(error);
        };
        let describe = self.statement.create_statement(Bytes::new(), false);
        let description = self.statement.run_command(session, describe).await?;
        let column_count = list_columns(find_description(&description)).len();
        if column_count < known_count {
            return Err(session
                .reject_outdated_statement(&self.statement.text)
                .await);
        }
        let mut formats = binding.result_formats.to_vec();
        formats.resize(column_count, TEXT_FORMAT);
        let binding = binding.encode_with_formats(&formats);
        self.statement
            .run_command(
                session,
                SqlStatement {
                    binding,
                    ..statement
                },
            )
            .await
    }

    /// Fetches `max_row_count` rows, or all for 0, unless the portal has a result.
    async fn run_once(
        &mut self,
        session: &mut Session,
        max_row_count: u32,
    ) -> Result<&mut PortalResult, GuestError> {
        if let Some(result) = self.result.take() {
            return Ok(self.result.insert(result));
        }
        let mut statement = self.statement.create_statement(self.binding.clone(), true);
        if let Some(portal) = &self.backend_portal {
            (statement.portal_name, statement.is_continued) = (portal.name.clone(), true);
            statement.max_row_count = max_row_count;
        } else if max_row_count > 0 && self.can_open_on_backend() {
            (statement.portal_name, statement.max_row_count) =
                (self.create_backend_name(), max_row_count);
        }
        let name = statement.portal_name.clone();
        let messages = match self.run_statement(session, statement).await {
            // A driver that streams rows would misread those before the error.
            Err(error) if split_messages(&error.0).any(|message| message[0] == b'D') => {
                let known_column_count = self.check_columns(session, &error.0).await?;
                let mut output = BytesMut::new();
                for message in split_messages(&error.0) {
                    write_known_columns(&mut output, message, known_column_count)?;
                }
                return Err(GuestError(output.freeze()));
            }
            result => result?,
        };
        if !name.is_empty() && self.backend_portal.is_none() {
            self.backend_portal = session.track_portal(name).await;
        }
        let is_suspended = split_messages(&messages)
            .last()
            .is_some_and(|message| message[0] == b's');
        self.backend_portal.take_if(|_| !is_suspended);
        let description = find_description(&messages);
        let known_column_count = self.check_columns(session, &messages).await?;
        session.record_current_statement(&self.statement.text);
        Ok(self.result.insert(PortalResult {
            description: messages.slice_ref(description),
            known_column_count,
            _permit: session.worker.budget.reserve_bytes(messages.len())?,
            unsent: messages,
        }))
    }

    /// Fails unless the result in `messages` starts with the columns that the driver knows. Returns
    /// their number if it has more.
    async fn check_columns(
        &self,
        session: &mut Session,
        messages: &[u8],
    ) -> Result<Option<u16>, GuestError> {
        let known = self.statement.get_known_description();
        let Some(known) = known.filter(|_| !self.is_described) else {
            return Ok(None);
        };
        let known_columns = list_columns(find_description(&known));
        let columns = list_columns(find_description(messages));
        if !columns.starts_with(&known_columns)
            && !clonesafe_faults::is_injected("skip_result_type_check")
        {
            return Err(session
                .reject_outdated_statement(&self.statement.text)
                .await);
        }
        let known_count = u16::try_from(known_columns.len()).ok();
        Ok(known_count.filter(|_| columns.len() > known_columns.len()))
    }
}

/// Appends `message`, but of a DataRow only the first `known_column_count` values.
fn write_known_columns(
    output: &mut BytesMut,
    message: &[u8],
    known_column_count: Option<u16>,
) -> Result<(), GuestError> {
    match (message[0], known_column_count) {
        (b'D', Some(count)) => {
            let values = take_values(message, count).ok_or_else(GuestError::create_malformed)?;
            write_message(output, b'D', &[&count.to_be_bytes(), values]);
        }
        _ => output.put_slice(message),
    }
    Ok(())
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
