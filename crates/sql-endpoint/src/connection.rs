//! The simple and the extended query protocol of one guest connection.

use std::collections::{HashMap, HashSet};
use std::ffi::CStr;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::{EMPTY_BINDING, MAX_STATEMENT_BYTES, write_message};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::budget::MemoryPermit;
use crate::command::Command;
use crate::endpoint::WorkerState;
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError, LIMIT_EXCEEDED};
use crate::image_sessions::SavedSession;
use crate::invocation_boundary::ConnectionId;
use crate::parser::{inspect_script, parse_statement, take_statement};
use crate::portal::{Portal, PreparedStatement, Statements, parse_types};
use crate::session::Session;
use crate::startup::{accept_startup, read_startup_message};
use crate::stream::GuestStream;

const INPUT_BUFFER_BYTES: usize = 2048;
/// More output than this is sent before a Sync or Flush message asks for it.
const OUTPUT_BUFFER_BYTES: usize = 16 * 1024;

struct Message {
    body: Bytes,
    permit: MemoryPermit,
}

struct Connection {
    stream: BufReader<GuestStream>,
    output: BytesMut,
    session: Session,
    statements: Statements,
    portals: HashMap<Bytes, Portal>,
    /// The portals that have not run, and so have no snapshot yet.
    bound_names: HashSet<Bytes>,
    /// A Describe of this portal waits for the next message, which is usually its Execute.
    described_portal: Option<(Bytes, MemoryPermit)>,
    /// After an error, messages are ignored up to the next Sync.
    is_skipping: bool,
}

pub(crate) async fn serve_connection(
    mut stream: TcpStream,
    client_address: SocketAddr,
    id: ConnectionId,
    is_excess: bool,
    worker: Arc<WorkerState>,
) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    let (message, mut output) = (
        read_startup_message(&mut stream, &worker).await?,
        BytesMut::new(),
    );
    let settings =
        match accept_startup(&message, &stream, id, is_excess, &worker, &mut output).await {
            Ok(settings) => settings,
            Err(error) => return stream.write_all(&error.0).await.ok(),
        };
    let stream = buffer_input(GuestStream::new(stream, id, worker.clone()));
    let mut connection =
        Connection::new(stream, output, Session::new(worker.clone(), id, settings));
    if let Err(error) = connection.session.load_reported_settings().await {
        connection.output.put(error.remove_messages(b"Tn").0);
        return connection.flush_output().await;
    }
    let is_idle = connection.send_ready().await.is_some()
        && connection.serve_messages().await.is_some()
        && connection.is_idle();
    let request = worker.session_requests.lock().remove(&client_address);
    if let Some(sender) = request.filter(|_| is_idle || is_injected("replace_busy_connections")) {
        let settings = connection.session.get_settings();
        let _ = sender.send(SavedSession::new(id, settings, &connection.statements));
    }
    connection.end_session().await
}

/// Serves the connection that replaces one of the image. Its session is built when the guest first
/// uses it, from the one at `index` of the image's sessions.
pub(crate) async fn serve_replaced_connection(
    stream: GuestStream,
    index: usize,
    worker: Arc<WorkerState>,
) -> Option<()> {
    let mut stream = buffer_input(stream);
    stream.fill_buf().await.ok()?.first()?;
    // Boxed, so that the task of an unused connection is small.
    Box::pin(async move {
        let saved = &worker.image_sessions.0[index];
        let (settings, statements) = match saved.restore_state(&worker.budget).await {
            Ok(restored) => restored,
            Err(error) => return stream.get_mut().send_output(&mut error.0.into()).await.ok(),
        };
        let mut session = Session::new(worker.clone(), saved.id, settings);
        // The driver has received these before the checkpoint.
        session.write_statuses(&mut BytesMut::new());
        let mut connection = Connection::new(stream, BytesMut::new(), session);
        connection.statements = statements;
        connection.serve_messages().await;
        connection.end_session().await
    })
    .await
}

fn buffer_input(stream: GuestStream) -> BufReader<GuestStream> {
    BufReader::with_capacity(INPUT_BUFFER_BYTES, stream)
}

impl Connection {
    fn new(stream: BufReader<GuestStream>, output: BytesMut, session: Session) -> Self {
        Self {
            stream,
            output,
            session,
            statements: HashMap::new(),
            portals: HashMap::new(),
            bound_names: HashSet::new(),
            described_portal: None,
            is_skipping: false,
        }
    }

    /// Returns whether the settings and the prepared statements are all of the connection's state.
    /// That holds also after a Parse and a Describe with a Flush but no Sync, as asyncpg sends them.
    fn is_idle(&self) -> bool {
        self.session.is_idle()
            && self.output.is_empty()
            && self.portals.is_empty()
            && self.described_portal.is_none()
            && !self.is_skipping
    }

    async fn end_session(&mut self) -> Option<()> {
        self.session.end_block(false).await.ok()
    }

    /// Returns when the connection ends: `Some` if its input has ended between two messages.
    async fn serve_messages(&mut self) -> Option<()> {
        loop {
            let buffered_byte_count = self.stream.buffer().len();
            self.stream.get_ref().begin_message(buffered_byte_count);
            if self.stream.fill_buf().await.ok()?.is_empty() {
                return Some(());
            }
            let (tag, message) = self.read_message().await?;
            if tag == b'X' {
                return None;
            }
            if !self.is_skipping {
                let result = match message {
                    Ok(message) => self.handle_message(tag, message).await,
                    Err(error) => Err(error),
                };
                if let Err(error) = result {
                    self.output.put(error.0);
                    self.session.fail_block().await;
                    (self.is_skipping, self.described_portal) = (true, None);
                }
            }
            match tag {
                b'S' | b'Q' | b'F' => self.send_ready().await?,
                _ if tag == b'H' || self.is_skipping => self.flush_output().await?,
                _ => self.flush_large_output().await?,
            }
        }
    }

    async fn read_message(&mut self) -> Option<(u8, Result<Message, GuestError>)> {
        let tag = self.stream.read_u8().await.ok()?;
        let length = self.stream.read_u32().await.ok()?.checked_sub(4)? as usize;
        let permit = match length > MAX_STATEMENT_BYTES {
            true => {
                let text = format!("a message exceeds {MAX_STATEMENT_BYTES} bytes");
                Err(GuestError::new(LIMIT_EXCEEDED, &text))
            }
            false => self.session.worker.budget.reserve_bytes(length),
        };
        match permit {
            Ok(permit) => {
                if matches!(tag, b'Q' | b'P' | b'B') {
                    self.stream.get_ref().record_statement_message();
                }
                let mut body = vec![0; length];
                self.stream.read_exact(&mut body).await.ok()?;
                let body = body.into();
                Some((tag, Ok(Message { body, permit })))
            }
            Err(error) => {
                let mut body = (&mut self.stream).take(length as u64);
                tokio::io::copy(&mut body, &mut tokio::io::sink())
                    .await
                    .ok()?;
                Some((tag, Err(error)))
            }
        }
    }

    async fn handle_message(&mut self, tag: u8, message: Message) -> Result<(), GuestError> {
        let Message { mut body, permit } = message;
        if let Some((name, _permit)) = self.described_portal.take() {
            let mut rest = body.clone();
            let is_executed = tag == b'E' && take_string(&mut rest)? == name;
            let max_row_count = rest.try_get_u32().ok().filter(|_| is_executed);
            if is_executed {
                self.take_snapshots(Some(&name)).await?;
            }
            let mut cursor;
            let portal = match self.portals.get_mut(&name) {
                Some(portal) => portal,
                None if is_executed || name.is_empty() => return Err(describe_missing_portal()),
                None => {
                    cursor = Portal::from_cursor(&name);
                    &mut cursor
                }
            };
            self.output.put(
                portal
                    .describe_result(&mut self.session, max_row_count)
                    .await?,
            );
        }
        match tag {
            b'Q' => {
                self.portals.remove(&Bytes::new());
                self.take_snapshots(None).await?;
                self.run_simple_query(take_string(&mut body)?).await?;
            }
            b'P' => {
                let (name, text) = (take_string(&mut body)?, take_string(&mut body)?);
                if !name.is_empty() && self.statements.contains_key(&name) {
                    return Err(GuestError::new(
                        "42P05",
                        "the prepared statement already exists",
                    ));
                }
                let types = parse_types(body.get(2..).ok_or_else(GuestError::create_malformed)?);
                let parsed = parse_statement(text).await;
                // The key shares the message's buffer, so it must be replaced with the value.
                self.statements.remove(&name);
                self.statements
                    .insert(name, PreparedStatement::new(parsed, types, Some(permit)));
                write_message(&mut self.output, b'1', &[]);
            }
            b'B' => {
                let (name, statement_name) = (take_string(&mut body)?, take_string(&mut body)?);
                if body.len() < EMPTY_BINDING.len() {
                    return Err(GuestError::create_malformed());
                }
                let mut portal =
                    Portal::new(self.find_statement(&statement_name)?, body, Some(permit));
                (portal.depth, portal.is_named) = (self.session.get_depth(), !name.is_empty());
                self.portals.remove(&name);
                self.portals.insert(name.clone(), portal);
                self.bound_names.replace(name);
                write_message(&mut self.output, b'2', &[]);
            }
            b'D' | b'C' => {
                let kind = body
                    .try_get_u8()
                    .map_err(|_| GuestError::create_malformed())?;
                self.describe_or_close(tag, kind, take_string(&mut body)?, permit)
                    .await?;
            }
            b'E' => {
                let name = take_string(&mut body)?;
                self.take_snapshots(Some(&name)).await?;
                let portal = self.portals.get_mut(&name);
                let portal = portal.ok_or_else(describe_missing_portal)?;
                let max_row_count = body
                    .try_get_u32()
                    .map_err(|_| GuestError::create_malformed())?;
                portal
                    .write_rows(&mut self.session, max_row_count, &mut self.output)
                    .await?;
                let statement = portal.statement.clone();
                self.close_objects(&statement.command);
            }
            b'S' if self.session.get_status() == b'T' => self.take_snapshots(None).await?,
            // Sync and Flush are answered by the caller. A server ignores stray COPY messages.
            b'S' | b'H' | b'd' | b'c' | b'f' => {}
            b'F' => {
                let text =
                    "the fast-path interface is not supported; call the function with SELECT";
                return Err(GuestError::new(FEATURE_NOT_SUPPORTED, text));
            }
            _ => return Err(GuestError::create_malformed()),
        }
        Ok(())
    }

    /// Prepares for a statement: the portal `executed_name`, or one that is not known yet.
    async fn take_snapshots(&mut self, executed_name: Option<&Bytes>) -> Result<(), GuestError> {
        for name in std::mem::take(&mut self.bound_names) {
            if let Some(portal) = self.portals.get_mut(&name)
                && Some(&name) != executed_name
                && self.session.get_status() != b'E'
            {
                portal.take_snapshot(&mut self.session).await?;
            }
        }
        Ok(())
    }

    async fn describe_or_close(
        &mut self,
        tag: u8,
        kind: u8,
        name: Bytes,
        permit: MemoryPermit,
    ) -> Result<(), GuestError> {
        match (tag, kind) {
            (b'D', b'S') => {
                let statement = self.find_statement(&name)?;
                self.output
                    .put(statement.describe_result(&mut self.session).await?);
            }
            (b'D', b'P') => self.described_portal = Some((name, permit)),
            (_, b'S') => drop(self.statements.remove(&name)),
            (_, b'P') => drop((self.portals.remove(&name), self.bound_names.remove(&name))),
            _ => return Err(GuestError::create_malformed()),
        }
        if tag == b'C' {
            write_message(&mut self.output, b'3', &[]);
        }
        Ok(())
    }

    /// A server parses all of `script` before it runs any of it.
    async fn run_simple_query(&mut self, script: Bytes) -> Result<(), GuestError> {
        let shape = inspect_script(script.clone()).await;
        self.session.is_in_script = shape.has_several_statements;
        if shape.has_early_transaction_command {
            self.session.check_syntax(script.clone()).await?;
        }
        let (was_idle, mut output_offset) = (self.session.get_status() == b'I', self.output.len());
        let result = self.run_script(script.clone(), &mut output_offset).await;
        // A `BEGIN` can be undone, so only a failed script pays for this check.
        if result.is_err()
            && was_idle
            && self.session.get_status() != b'I'
            && let Err(error) = self.session.check_syntax(script).await
        {
            self.output.truncate(output_offset);
            return self.session.end_block(false).await.and(Err(error));
        }
        result
    }

    /// Keeps `output_offset` at the start of the script's unsent output.
    async fn run_script(
        &mut self,
        mut script: Bytes,
        output_offset: &mut usize,
    ) -> Result<(), GuestError> {
        let mut is_empty = true;
        while let Some(parsed) = take_statement(&mut script).await {
            is_empty = false;
            let statement = PreparedStatement::new(parsed, Vec::new(), None);
            let mut portal = Portal::new(statement, EMPTY_BINDING, None);
            let result = portal.describe_result(&mut self.session, Some(0)).await;
            // A simple query gets no NoData message.
            let description = result.map_err(|error| error.remove_messages(b"n"))?;
            if description.first() == Some(&b'T') {
                self.output.put(description);
            }
            portal
                .write_rows(&mut self.session, 0, &mut self.output)
                .await?;
            self.close_objects(&portal.statement.command);
            let flushed = self.flush_large_output().await;
            flushed.ok_or_else(|| GuestError::new("08006", "the connection is closed"))?;
            *output_offset = self.output.len().min(*output_offset);
        }
        if is_empty {
            write_message(&mut self.output, b'I', &[]);
        }
        Ok(())
    }

    /// Removes the prepared statements and the portals that `command` has ended.
    fn close_objects(&mut self, command: &Command) {
        let depth = self.session.get_depth();
        match command {
            Command::Deallocate(Some(name)) => drop(self.statements.remove(name.as_bytes())),
            Command::Deallocate(None) | Command::DiscardAll => self.statements.clear(),
            Command::Commit { .. } | Command::Rollback { .. } | Command::CloseAll => {
                self.portals.clear()
            }
            Command::RollbackTo(_) => self.portals.retain(|_, portal| portal.depth < depth),
            Command::Release(_) => (self.portals.values_mut())
                .for_each(|portal| portal.depth = portal.depth.min(depth)),
            _ => {}
        }
    }

    fn find_statement(&self, name: &Bytes) -> Result<Arc<PreparedStatement>, GuestError> {
        let statement = self.statements.get(name).cloned();
        statement.ok_or_else(|| GuestError::new("26000", "the prepared statement does not exist"))
    }

    async fn send_ready(&mut self) -> Option<()> {
        self.is_skipping = false;
        if let Err(error) = self.session.handle_sync().await {
            self.output.put(error.0);
        }
        self.session.write_statuses(&mut self.output);
        self.session
            .worker
            .boundary
            .take_cancel_request(self.session.id);
        let status = self.session.get_status();
        write_message(&mut self.output, b'Z', &[&[status]]);
        if status == b'I' {
            self.portals.clear();
            self.bound_names.clear();
        }
        self.flush_output().await
    }

    async fn flush_large_output(&mut self) -> Option<()> {
        if self.output.len() > OUTPUT_BUFFER_BYTES {
            self.flush_output().await?;
        }
        Some(())
    }

    async fn flush_output(&mut self) -> Option<()> {
        let stream = self.stream.get_mut();
        let result = stream.send_output(&mut self.output).await;
        // The driver can have read a row of the write, and have sent its Sync, before it closed.
        if result.is_err() && self.session.has_implicit_write().await {
            self.session
                .worker
                .boundary
                .record_lost_message(self.session.id);
        }
        result.ok()
    }
}

fn describe_missing_portal() -> GuestError {
    GuestError::new("34000", "the portal does not exist")
}

/// Takes a NUL-terminated string.
fn take_string(body: &mut Bytes) -> Result<Bytes, GuestError> {
    let string = CStr::from_bytes_until_nul(body).map_err(|_| GuestError::create_malformed())?;
    let text = body.split_to(string.count_bytes());
    body.advance(1);
    Ok(text)
}
