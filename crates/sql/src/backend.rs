//! One connection that is logged in as a function's role.

use std::io;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use clonesafe_database::{Database, PrimaryWatch, RoleLogin, Socket, parameters};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::postgres::{
    HEADER_BYTES, MAX_STATEMENT_BYTES, get_message_size, write_message,
};
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::{Instant, timeout};

use crate::wire::{read_first_column, write_query};
use crate::{ServerError, SqlError};

const READ_BYTES: usize = 16 * 1024;
const UNDEFINED_TABLE_CODE: &str = "42P01";
const EXIT_TIMEOUT: Duration = Duration::from_millis(200);
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Migrations and invocations must read a value in the same way. The endpoint reports the first four
/// settings to its clients.
const COMMON_OPTIONS: &str = "-c DateStyle=ISO,MDY -c IntervalStyle=postgres -c TimeZone=UTC \
    -c standard_conforming_strings=on -c search_path=\"$user\",public \
    -c client_connection_check_interval=1s";

/// Has no row on a standby, to which the primary's address can lead during a switchover. The process ID
/// could be reused, but not by the same role with the same start time.
const IDENTITY_SQL: &str = "
    SELECT pid || ' ' || extract(epoch FROM backend_start)
    FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())
    WHERE NOT pg_catalog.pg_is_in_recovery()";
/// The runner's connections have checked their server's settings and history. One that sees a backend
/// therefore shows that the backend is on the same run of such a server.
const VISIBILITY_SQL: &str = "
    SELECT FROM pg_stat_get_activity(split_part($1, ' ', 1)::integer)
    WHERE pid || ' ' || extract(epoch FROM backend_start) = $1";
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(5);
const TERMINATION_SQL: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(split_part($1, ' ', 1)::integer)
    WHERE pid || ' ' || extract(epoch FROM backend_start) = $1";

/// An error outside a savepoint clears `xact_start`, and `least` ignores NULL.
const AGE_CHECK_SQL: &str = "
    SELECT FROM pg_stat_get_activity(split_part($1, ' ', 1)::integer)
    WHERE clock_timestamp() - least(xact_start, query_start) >= $2::integer * interval '1 ms'";
const AGE_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Backend {
    reader: ReadHalf<Box<dyn Socket>>,
    writer: WriteHalf<Box<dyn Socket>>,
    input: BytesMut,
    pub(crate) primary: PrimaryWatch,
    identity: String,
    pub(crate) login: RoleLogin,
    /// The status from the last ReadyForQuery, or `None` while an exchange is unfinished.
    pub(crate) status: Option<u8>,
    /// Set by [`Self::check_server`].
    pub(crate) is_server_checked: bool,
    /// When its last transaction began. `None` for a spare backend.
    pub(crate) last_used_at: Option<Instant>,
}

impl Backend {
    pub(crate) async fn open(
        database: &Database,
        ring: &KeyRing,
        function_name: &str,
        options: &str,
    ) -> Result<Self, SqlError> {
        let login = database.get_role_login(ring, function_name).await?;
        let login = login.ok_or(SqlError::NoRole)?;
        if login.is_privileged {
            return Err(SqlError::PrivilegedRole(login.role_name));
        }
        if login.is_suspended {
            return Err(SqlError::Suspended);
        }
        let options = format!("{COMMON_OPTIONS} {options}");
        let (socket, primary) = database.open_role_socket(&login, &options).await?;
        let (reader, writer) = tokio::io::split(socket);
        let mut backend = Self {
            reader,
            writer,
            input: BytesMut::new(),
            primary,
            identity: String::new(),
            login,
            status: None,
            is_server_checked: false,
            last_used_at: None,
        };
        backend.identity = backend.run_query(IDENTITY_SQL).await?.concat();
        if backend.identity.is_empty() {
            return Err(SqlError::PrimaryChanged);
        }
        Ok(backend)
    }

    /// After a restart, the primary's address can lead to a server that this node has not checked yet.
    pub(crate) async fn check_server(&mut self, database: &Database) -> Result<(), SqlError> {
        let identity = parameters![self.identity.clone()];
        let rows = database.query_rows(VISIBILITY_SQL, identity, VISIBILITY_TIMEOUT);
        self.is_server_checked = !rows.await?.is_empty();
        Ok(())
    }

    /// A restore of one cell can undo migrations on which the catalog's current version depends.
    pub(crate) async fn check_migration_count(&mut self) -> Result<(), SqlError> {
        if self.login.awaits_catalog {
            return Err(SqlError::OutdatedCell);
        }
        let Some(required_count) = self.login.required_migration_count else {
            return Ok(());
        };
        let rows = match self.run_query("SELECT 1 FROM clonesafe_migrations").await {
            Err(SqlError::Server(error)) if error.code == UNDEFINED_TABLE_CODE => Vec::new(),
            result => result?,
        };
        match i32::try_from(rows.len()) {
            Ok(applied_count) if applied_count < required_count => {
                Err(SqlError::MissingMigrations {
                    applied_count,
                    required_count,
                })
            }
            _ => Ok(()),
        }
    }

    /// Runs `text` as a simple query, and returns the first column of its rows.
    pub(crate) async fn run_query(&mut self, text: &str) -> Result<Vec<String>, SqlError> {
        let mut request = BytesMut::new();
        write_query(&mut request, text);
        self.complete_query(&request).await
    }

    /// As [`Self::run_query`]. `request` is empty if the query was sent with the previous exchange.
    pub(crate) async fn complete_query(&mut self, request: &[u8]) -> Result<Vec<String>, SqlError> {
        let (mut values, mut error) = (Vec::new(), None);
        let handle_message = |message: &[u8], _| {
            match message[0] {
                b'D' => values.extend(read_first_column(message).map(str::to_owned)),
                b'E' => error = Some(ServerError::parse(message)?),
                _ => {}
            }
            Ok(())
        };
        self.exchange_messages(request, handle_message).await?;
        error.map_or(Ok(values), |error| Err(SqlError::Server(error)))
    }

    /// Sends `request`, and passes each message before the next ReadyForQuery to `handle_message`.
    /// Its second argument is true for an oversized message, of which it gets only the header.
    pub(crate) async fn exchange_messages(
        &mut self,
        request: &[u8],
        mut handle_message: impl FnMut(&[u8], bool) -> io::Result<()>,
    ) -> Result<(), SqlError> {
        self.status = None;
        let (reader, writer, input) = (&mut self.reader, &mut self.writer, &mut self.input);
        // The server can fill its output buffer before it has read the whole request.
        let write = async {
            writer.write_all(request).await?;
            Ok(writer.flush().await?)
        };
        let read = async {
            loop {
                fill_input(reader, input, HEADER_BYTES).await?;
                let size = get_message_size(input).unwrap_or(HEADER_BYTES);
                if size > MAX_STATEMENT_BYTES {
                    handle_message(&input[..HEADER_BYTES], true)?;
                    skip_input(reader, input, size).await?;
                    continue;
                }
                fill_input(reader, input, size).await?;
                let message = input.split_to(size);
                match message[0] {
                    b'Z' => return Ok(message[size - 1]),
                    b'E' => match ServerError::parse(&message)? {
                        error if error.is_fatal => return Err(SqlError::Server(error)),
                        _ => handle_message(&message, false)?,
                    },
                    _ => handle_message(&message, false)?,
                }
            }
        };
        let ((), status) = tokio::select! {
            biased;
            result = async { tokio::try_join!(biased; write, read) } => result?,
            () = self.primary.wait_for_change() => return Err(SqlError::PrimaryChanged),
        };
        if self.input.capacity() > 4 * READ_BYTES {
            self.input = BytesMut::from(&self.input[..]);
        }
        self.status = Some(status);
        Ok(())
    }

    /// Returns whether the transaction or its last statement began at least `age_ms` ago, by the
    /// server's clock.
    pub(crate) async fn has_reached_age(
        &mut self,
        database: &Database,
        age_ms: i32,
    ) -> Result<bool, SqlError> {
        let parameters = parameters![self.identity.clone(), age_ms];
        let rows = database.query_rows(AGE_CHECK_SQL, parameters, AGE_CHECK_TIMEOUT);
        Ok(!rows.await?.is_empty())
    }

    /// A server sends nothing to an idle client, except before it closes the connection.
    pub(crate) fn is_usable(&mut self) -> bool {
        let read = self.reader.read_buf(&mut self.input).now_or_never();
        read.is_none() && self.input.is_empty() && !self.primary.has_changed()
    }

    /// Returns once the server's process has exited, so that it counts toward the pool's bound for
    /// as long as it exists. A function can catch a cancellation, but not a termination.
    pub(crate) async fn close_connection(mut self, database: &Database) {
        let close = async {
            let mut is_busy = self.status.is_none();
            if !is_busy {
                let mut request = BytesMut::new();
                write_message(&mut request, b'X', &[]);
                let _ = self.writer.write_all(&request).await;
                let _ = self.writer.flush().await;
            }
            loop {
                if is_busy {
                    let identity = parameters![self.identity.clone()];
                    let termination =
                        database.query_rows(TERMINATION_SQL, identity, TERMINATION_TIMEOUT);
                    if let Err(error) = termination.await {
                        let role = &self.login.role_name;
                        tracing::warn!(role, %error, "cannot terminate a function's backend");
                    }
                    let _ = timeout(EXIT_TIMEOUT, self.writer.shutdown()).await;
                }
                let mut sink = tokio::io::sink();
                let end_of_input = tokio::io::copy(&mut self.reader, &mut sink);
                let exit_timeout = if is_busy {
                    TERMINATION_TIMEOUT
                } else {
                    EXIT_TIMEOUT
                };
                if timeout(exit_timeout, end_of_input).await.is_ok() {
                    return;
                }
                is_busy = true;
            }
        };
        tokio::select! {
            () = self.primary.wait_for_change() => {}
            () = close => {}
        }
    }
}

async fn fill_input(
    reader: &mut ReadHalf<Box<dyn Socket>>,
    input: &mut BytesMut,
    size: usize,
) -> io::Result<()> {
    while input.len() < size {
        input.reserve(READ_BYTES.max(size - input.len()));
        if reader.read_buf(input).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

async fn skip_input(
    reader: &mut ReadHalf<Box<dyn Socket>>,
    input: &mut BytesMut,
    mut size: usize,
) -> io::Result<()> {
    while size > 0 {
        fill_input(reader, input, 1).await?;
        let count = size.min(input.len());
        input.advance(count);
        size -= count;
    }
    Ok(())
}
