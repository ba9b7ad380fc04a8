//! The transaction of one invocation. The database enforces that it is the only one.
//!
//! - It cannot commit early: `begin_invocation` queues a deferred trigger that refuses.
//! - Nothing runs after it. Each statement has a Parse message of its own, in which the server
//!   refuses a second command. After it comes a Describe message for a portal that ends with the
//!   transaction. If that fails, the server skips the remaining statements.

use std::io;
use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use clonesafe_database::{Parameters, PrimaryWatch};
use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::{EMPTY_BINDING, create_command, write_message};
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};
use postgres_protocol::escape::escape_literal;
use tokio::time::{Instant, timeout_at};
use tokio_postgres::types::{IsNull, ToSql, Type};

use crate::backend::Backend;
use crate::collector::Collector;
use crate::queue::Permit;
use crate::wire::{write_parse, write_statement};
use crate::{BackendPool, SqlError};

const GUARD_PORTAL: &[u8] = b"clonesafe_transaction\0";
/// `clonesafe.guard_commit` raises this with the outcome as its message.
const REJECTION_CODE: &str = "CS001";
/// It raises this if it cannot run as the last deferred trigger.
const GUARD_REFUSAL_CODE: &str = "2D000";
const LOCK_TIMEOUT_CODE: &str = "55P03";
const QUERY_CANCELED_CODE: &str = "57014";
/// Gives the ledger node's own deadline precedence over the server's timeouts.
const SERVER_TIMEOUT_MARGIN_MS: u128 = 100;

/// These settings could misread the authorization's arguments, log its secret or interrupt it. The
/// function's deferred triggers must see all others.
const COMMIT_RESET_SQL: &str = "SELECT pg_catalog.set_config('client_encoding', NULL, true), \
    pg_catalog.set_config('debug_print_plan', NULL, true), \
    pg_catalog.set_config('log_parameter_max_length_on_error', NULL, true), \
    pg_catalog.set_config('statement_timeout', NULL, true)";

/// The types of the parameters of `clonesafe_api.authorize_request_v2`.
const AUTHORIZATION_TYPES: [Type; 25] = [
    Type::BYTEA,
    Type::TEXT_ARRAY,
    Type::INT4_ARRAY,
    Type::INT8_ARRAY,
    Type::INT8_ARRAY,
    Type::INT8_ARRAY,
    Type::TEXT_ARRAY,
    Type::TEXT_ARRAY,
    Type::INT8_ARRAY,
    Type::BOOL_ARRAY,
    Type::INT4_ARRAY,
    Type::BYTEA_ARRAY,
    Type::BYTEA_ARRAY,
    Type::INT4_ARRAY,
    Type::INT4_ARRAY,
    Type::TEXT_ARRAY,
    Type::INT8_ARRAY,
    Type::BYTEA_ARRAY,
    Type::INT4_ARRAY,
    Type::UUID_ARRAY,
    Type::TEXT_ARRAY,
    Type::INT8,
    Type::UUID,
    Type::INT4_ARRAY,
    Type::INT8_ARRAY,
];
const AUTHORIZATION_SQL: &str = "SELECT clonesafe_api.authorize_request_v2(\
    $1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17, $18, $19, $20, \
    $21, $22, $23, $24, $25)";

pub enum CommitAttempt {
    /// The transaction has committed, or may have. A function can cancel the replication wait of
    /// its role's other backends, so only a lookup on the runner's own connection is proof.
    Unconfirmed,
    /// The fence rolled the transaction back. These are the results of `commit_requests`.
    Rejected { outcome: String, error: String },
    /// The transaction is rolled back.
    Failed(SqlError),
}

/// Dropping it rolls it back. After any error it must be dropped.
pub struct Transaction {
    pool: Arc<BackendPool>,
    /// `None` only during the drop.
    parts: Option<(Backend, Permit)>,
    deadline: Instant,
    /// The timeout that the server enforces. `None` until the transaction has begun.
    server_timeout_ms: Option<i32>,
    /// When the server's timeouts were last shortened.
    limited_at: Instant,
    request_id: Option<String>,
}

impl Transaction {
    pub(crate) fn new(
        pool: Arc<BackendPool>,
        backend: Backend,
        permit: Permit,
        deadline: Instant,
    ) -> Self {
        Self {
            pool,
            parts: Some((backend, permit)),
            deadline,
            server_timeout_ms: None,
            limited_at: Instant::now(),
            request_id: None,
        }
    }

    /// Makes the transaction begin only after every other one of `request_id` has ended, so that no
    /// statement's result depends on a lock of the same request.
    pub fn set_request_id(&mut self, request_id: String) {
        self.request_id = Some(request_id).filter(|_| !is_injected("skip_request_lock"));
    }

    /// Makes the row counts of `pg_stat_xact_all_tables` start at zero. Call it before any statement.
    pub async fn flush_statistics(&mut self) -> Result<(), SqlError> {
        let deadline = self.deadline;
        let flush = (self.get_backend()).run_query("SELECT pg_catalog.pg_stat_force_next_flush()");
        let result = timeout_at(deadline, flush).await;
        result.unwrap_or(Err(SqlError::Deadline)).map(drop)
    }

    /// Tells whether the selected primary is still the server on which the statements have run.
    pub fn watch_primary(&mut self) -> PrimaryWatch {
        self.get_backend().primary.clone()
    }

    fn get_backend(&mut self) -> &mut Backend {
        let parts = self.parts.as_mut();
        &mut parts.expect("the backend is present until the drop").0
    }

    /// Runs `statements` up to the first error, which leaves the transaction in its failed state.
    pub async fn run_statements(
        &mut self,
        statements: &[SqlStatement],
    ) -> Result<SqlResponse, SqlError> {
        let mut request = BytesMut::new();
        let mut prologue = self.write_prologue(&mut request);
        // The timeouts release the transaction's locks if this node is paused. The first limit is for
        // the statements, and the second for the time after them.
        let limit = self.create_timeout_limit();
        if prologue.is_empty() && self.is_limit_outdated() {
            prologue.push(limit.clone());
        }
        self.limited_at = Instant::now();
        let all_statements = || prologue.iter().chain(statements).chain([&limit]);
        all_statements().for_each(|statement| write_checked_statement(&mut request, statement));
        let mut collector = Collector::new(all_statements());
        self.exchange_messages(request, &mut collector).await?;
        let has_ended = collector.has_failed_check || self.get_backend().status == Some(b'I');
        if has_ended && !is_injected("skip_transaction_check") {
            return Err(SqlError::EndedByStatement);
        }
        let mut response = collector.response;
        match collector.error {
            Some(error)
                if response.outputs.len() <= prologue.len() && error.code == LOCK_TIMEOUT_CODE =>
            {
                Err(SqlError::OtherExecution)
            }
            // The function has not seen this error, or could not avoid it.
            Some(error) if response.outputs.len() <= prologue.len() => Err(SqlError::Begin(error)),
            // The handler would turn it into a function error or a response, which no client retries.
            Some(error) if error.is_server_failure() && !is_injected("skip_sql_server_failure") => {
                Err(SqlError::Server(error))
            }
            _ if Instant::now() >= self.deadline => Err(SqlError::Deadline),
            Some(error)
                if error.code == QUERY_CANCELED_CODE
                    && self.has_server_timeout_expired().await? =>
            {
                Err(SqlError::Deadline)
            }
            _ => {
                response.outputs.drain(..prologue.len());
                response.outputs.pop_if(|_| !response.has_error);
                Ok(response)
            }
        }
    }

    fn get_remaining_ms(&self) -> i32 {
        let remaining = self.deadline.saturating_duration_since(Instant::now());
        i32::try_from(remaining.as_millis() + SERVER_TIMEOUT_MARGIN_MS).unwrap_or(i32::MAX)
    }

    fn create_timeout_limit(&self) -> SqlStatement {
        let (timeout_ms, remaining_ms) = (
            self.server_timeout_ms.unwrap_or(i32::MAX),
            self.get_remaining_ms(),
        );
        create_command(format!(
            "SELECT clonesafe_api.limit_timeouts({timeout_ms}, {remaining_ms})"
        ))
    }

    /// No statement but a rollback can run in the failed state.
    fn is_limit_outdated(&mut self) -> bool {
        self.limited_at.elapsed().as_millis() > SERVER_TIMEOUT_MARGIN_MS
            && self.get_backend().status == Some(b'T')
    }

    /// The server's timers follow its real-time clock. After a jump of that clock, the runner's
    /// `statement_timeout` expires before the deadline, with the same error as a function's own.
    async fn has_server_timeout_expired(&mut self) -> Result<bool, SqlError> {
        if is_injected("skip_server_clock_check") {
            return Ok(false);
        }
        let database = self.pool.database.clone();
        let timeout_ms = self.server_timeout_ms.unwrap_or(i32::MAX);
        self.get_backend()
            .has_reached_age(&database, timeout_ms)
            .await
    }

    /// Runs `statements`, and commits with `arguments` for `commit_requests`.
    ///
    /// The fence is taken inside the COMMIT, which is one message. So no lock on a slot or on a
    /// request ID is held while the server waits for this node.
    pub async fn commit_request(
        mut self,
        statements: &[SqlStatement],
        arguments: Parameters,
    ) -> CommitAttempt {
        let mut request = BytesMut::new();
        let mut checked = self.write_prologue(&mut request);
        checked.extend_from_slice(statements);
        checked.push(create_command(
            match is_injected("reset_sql_before_commit") {
                true => "RESET ALL",
                false => COMMIT_RESET_SQL,
            },
        ));
        match create_authorization(&self.get_backend().login.commit_secret, &arguments) {
            Ok(authorization) => checked.push(authorization),
            Err(error) => return CommitAttempt::Failed(error.into()),
        }
        for statement in &checked {
            write_checked_statement(&mut request, statement);
        }
        let commit = create_command("COMMIT");
        write_statement(&mut request, &commit);
        let mut collector = Collector::new(checked.iter().chain([&commit]));
        let result = self.exchange_messages(request, &mut collector).await;
        match (result, collector.error) {
            (_, Some(error)) if error.code == REJECTION_CODE => CommitAttempt::Rejected {
                outcome: error.message,
                error: error.detail,
            },
            (_, Some(error)) if error.code == GUARD_REFUSAL_CODE => {
                CommitAttempt::Failed(SqlError::NestedTriggers)
            }
            // An error of this severity is never raised after the commit record.
            (_, Some(error)) => CommitAttempt::Failed(SqlError::Server(error)),
            (_, None) => CommitAttempt::Unconfirmed,
        }
    }

    /// Returns the statements that start the transaction, unless it has started.
    fn write_prologue(&mut self, request: &mut BytesMut) -> Vec<SqlStatement> {
        if self.server_timeout_ms.is_some() {
            return Vec::new();
        }
        write_parse(request, b"", &[]);
        write_message(request, b'B', &[GUARD_PORTAL, b"\0", &EMPTY_BINDING]);
        let timeout_ms = self.get_remaining_ms();
        self.server_timeout_ms = Some(timeout_ms);
        let guard = format!("SELECT clonesafe_api.begin_invocation({timeout_ms})");
        let mut prologue = vec![create_command("BEGIN"), create_command(guard)];
        prologue.extend(self.request_id.as_deref().map(|request_id| {
            let literal = escape_literal(request_id);
            create_command(format!("SELECT clonesafe_api.lock_request({literal})"))
        }));
        prologue
    }

    async fn exchange_messages(
        &mut self,
        mut request: BytesMut,
        collector: &mut Collector,
    ) -> Result<(), SqlError> {
        write_message(&mut request, b'S', &[]);
        let deadline = self.deadline;
        let add_message =
            |message: &[u8], is_truncated| collector.add_message(message, is_truncated);
        let exchange = self.get_backend().exchange_messages(&request, add_message);
        let result = timeout_at(deadline, exchange).await;
        result.unwrap_or(Err(SqlError::Deadline))
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if let Some((backend, permit)) = self.parts.take() {
            tokio::spawn(self.pool.clone().release_backend(backend, permit));
        }
    }
}

fn write_checked_statement(request: &mut BytesMut, statement: &SqlStatement) {
    write_statement(request, statement);
    if is_injected("skip_transaction_check") {
        // Gets the same answer from a portal that always exists.
        write_parse(request, b"", &[]);
        write_message(request, b'B', &[b"\0\0", &EMPTY_BINDING]);
        return write_message(request, b'D', &[b"P\0"]);
    }
    write_message(request, b'D', &[b"P", GUARD_PORTAL]);
}

fn create_authorization(secret: &[u8], arguments: &Parameters) -> io::Result<SqlStatement> {
    let values = arguments.iter().map(|value| &**value as &dyn ToSql);
    let mut binding = BytesMut::from(&[0, 1, 0, 1][..]);
    binding.put_u16(u16::try_from(1 + arguments.len()).map_err(io::Error::other)?);
    for (value, value_type) in [&secret as &dyn ToSql]
        .into_iter()
        .chain(values)
        .zip(&AUTHORIZATION_TYPES)
    {
        let mut encoded = BytesMut::new();
        let result = value.to_sql_checked(value_type, &mut encoded);
        binding.put_i32(match result.map_err(io::Error::other)? {
            IsNull::Yes => -1,
            IsNull::No => i32::try_from(encoded.len()).map_err(io::Error::other)?,
        });
        binding.put(encoded);
    }
    binding.put_u16(0);
    Ok(SqlStatement {
        text: Bytes::from_static(AUTHORIZATION_SQL.as_bytes()),
        parameter_types: AUTHORIZATION_TYPES.iter().map(Type::oid).collect(),
        binding: binding.freeze(),
        is_executed: true,
        ..SqlStatement::default()
    })
}
