//! The transaction of one invocation. The database enforces that it is the only one.
//!
//! - It cannot commit early: `begin_transaction` queues a deferred trigger that refuses.
//! - Nothing runs after it. Each statement has a Parse message of its own, in which the server
//!   refuses a second command. After it comes a Describe message for a portal that ends with the
//!   transaction. If that fails, the server skips the remaining statements.

use std::sync::Arc;

use bytes::BytesMut;
use clonesafe_database::{Parameters, PrimaryWatch, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::{
    EMPTY_BINDING, REFUSAL_SQLSTATE, create_command, write_message,
};
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};
use postgres_protocol::escape::escape_literal;
use tokio::time::{Instant, timeout_at};

use crate::authorization::create_authorization;
use crate::backend::Backend;
use crate::collector::Collector;
use crate::pool::MarkerWriter;
use crate::queue::Permit;
use crate::reset::format_reset_script;
use crate::wire::{write_parse, write_query, write_statement};
use crate::{BackendPool, SqlError};

pub(crate) const BEGIN_SQL: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
const GUARD_PORTAL: &[u8] = b"clonesafe_transaction\0";
/// `clonesafe.guard_transaction` raises this with the outcome as its message.
const REJECTION_CODE: &str = "CS001";
/// It raises this if it cannot run as the last deferred trigger.
const GUARD_REFUSAL_CODE: &str = "2D000";
const LOCK_TIMEOUT_CODE: &str = "55P03";
const QUERY_CANCELED_CODE: &str = "57014";
/// Gives the ledger node's own deadline precedence over the server's timeouts.
const SERVER_TIMEOUT_MARGIN_MS: u128 = 100;

/// Clearing `synchronous_standby_names` ends every replication wait without a warning. A backend
/// reloads its configuration between messages, so only the one after the COMMIT can tell.
const COMMIT_CHECK_SQL: &str =
    "SHOW clonesafe.has_passed_fence; SHOW fsync; SHOW synchronous_standby_names";

pub enum CommitAttempt {
    /// The transaction is committed and replicated. `Database::sync_markers` must precede its acknowledgement.
    Committed,
    /// The transaction has committed, or may have, but its replication wait may have been cancelled.
    /// Only a lookup on the runner's own connection is proof.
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
    /// The transaction has ended, and its session has been reset since.
    is_reset: bool,
}

impl Transaction {
    pub(crate) fn new(
        pool: Arc<BackendPool>,
        mut backend: Backend,
        permit: Permit,
        deadline: Instant,
    ) -> Self {
        backend.last_used_at = Some(Instant::now());
        Self {
            pool,
            parts: Some((backend, permit)),
            deadline,
            server_timeout_ms: None,
            limited_at: Instant::now(),
            request_id: None,
            is_reset: false,
        }
    }

    /// Makes the transaction fail with [`SqlError::OtherExecution`] if another one of `request_id` stays
    /// open, so that no statement's result depends on a lock of the same request.
    pub fn set_request_id(&mut self, request_id: String) {
        self.request_id = Some(request_id).filter(|_| !is_injected("skip_request_lock"));
    }

    /// Makes the row counts of `pg_stat_xact_all_tables` start at zero. Call it before any statement.
    pub async fn flush_statistics(&mut self) -> Result<(), SqlError> {
        self.run_query("SELECT pg_catalog.pg_stat_force_next_flush()")
            .await
    }

    /// Runs the runner's own `text` before the transaction has begun.
    pub(crate) async fn run_query(&mut self, text: &str) -> Result<(), SqlError> {
        let deadline = self.deadline;
        let result = timeout_at(deadline, self.get_backend().run_query(text)).await;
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
        self.exchange_messages(request, None, &mut collector)
            .await?;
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
            Some(error)
                if response.outputs.len() <= prologue.len() && error.code == REFUSAL_SQLSTATE =>
            {
                Err(SqlError::Server(error))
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
        let writer = self.pool.take_marker_writer();
        let attempt = self.send_commit(statements, &arguments, &writer).await;
        self.pool.return_marker_writer(writer);
        attempt
    }

    /// Fills a spare backend's caches with a commit that the fence rejects, because it has no slot.
    pub(crate) async fn warm_up_backend(mut self, function_name: &str) -> Result<(), SqlError> {
        self.get_backend().last_used_at = None;
        self.run_statements(&[]).await?;
        let (zero, names) = (|| vec![0_i64], vec![function_name.to_owned()]);
        let arguments = parameters![vec![""], vec![0_i32], zero(), zero(), zero(), names];
        match self.commit_request(&[], arguments).await {
            CommitAttempt::Failed(error) => Err(error),
            _ => Ok(()),
        }
    }

    /// Sends the statements, the authorization, the COMMIT and the session's reset in one write.
    async fn send_commit(
        &mut self,
        statements: &[SqlStatement],
        arguments: &Parameters,
        writer: &MarkerWriter,
    ) -> CommitAttempt {
        // On a server that has lost this writer's commits, a later marker would hide the loss.
        let is_server_checked = self.get_backend().is_server_checked;
        let sequence = if is_server_checked {
            writer.sequence
        } else {
            0
        };
        let marker = self.pool.database.build_marker(writer.index, sequence);
        let mut request = BytesMut::new();
        let mut checked = self.write_prologue(&mut request);
        checked.extend_from_slice(statements);
        match create_authorization(&self.get_backend().login.commit_secret, &marker, arguments) {
            Ok(authorization) => checked.extend(authorization),
            Err(error) => return CommitAttempt::Failed(error.into()),
        }
        for statement in &checked {
            write_checked_statement(&mut request, statement);
        }
        let commit = create_command("COMMIT");
        write_statement(&mut request, &commit);
        let mut collector = Collector::new(checked.iter().chain([&commit]));
        // After an error before the COMMIT, this script fails too, and the drop rolls back.
        let reload_query = self.pool.database.get_reload_query();
        let queries = [COMMIT_CHECK_SQL, reload_query.unwrap_or_default()];
        let script = format!("{}; {}", queries.join("; "), format_reset_script());
        let result = self.exchange_messages(request, Some(&script), &mut collector);
        let is_confirmed =
            result.await.is_ok() && self.receive_commit_check(reload_query.is_some()).await;
        match collector.error {
            Some(error) if error.code == REJECTION_CODE => CommitAttempt::Rejected {
                outcome: error.message,
                error: error.detail,
            },
            Some(error) if error.code == GUARD_REFUSAL_CODE => {
                CommitAttempt::Failed(SqlError::NestedTriggers)
            }
            // An error of this severity is never raised after the commit record.
            Some(error) => CommitAttempt::Failed(SqlError::Server(error)),
            // A cancelled replication wait reports success, and only a warning tells it apart. The collector
            // stops assigning messages once they exceed its limit.
            None if collector.has_final_notice || collector.response.has_error => {
                CommitAttempt::Unconfirmed
            }
            None if is_confirmed
                && is_server_checked
                && !self.get_backend().primary.has_changed() =>
            {
                self.pool.database.record_commit(writer.index, sequence);
                CommitAttempt::Committed
            }
            None => CommitAttempt::Unconfirmed,
        }
    }

    /// Returns whether the results of [`COMMIT_CHECK_SQL`] show a fenced and durable commit.
    async fn receive_commit_check(&mut self, has_load_time: bool) -> bool {
        let deadline = self.deadline;
        let result = timeout_at(deadline, self.get_backend().complete_query(&[])).await;
        let Ok(Ok(values)) = result else { return false };
        let is_probed = |time: &String| self.pool.database.is_reload_probed(time);
        if has_load_time && !values.get(3).is_some_and(is_probed) {
            // No probe will have this backend's own load time, so it must be closed.
            self.get_backend().status = None;
            return false;
        }
        self.is_reset = self.get_backend().status == Some(b'I');
        matches!(&values[..], [has_passed_fence, fsync, standby_names, ..]
            if has_passed_fence == "on" && fsync == "on"
                && !(standby_names.is_empty() && self.pool.database.requires_standbys()))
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
        let request_id =
            (self.request_id.as_deref()).map_or_else(|| "NULL".to_owned(), escape_literal);
        let guard = format!("CALL clonesafe_api.begin_transaction({timeout_ms}, {request_id})");
        vec![create_command(BEGIN_SQL), create_command(guard)]
    }

    /// The results of `next_query` stay unread.
    async fn exchange_messages(
        &mut self,
        mut request: BytesMut,
        next_query: Option<&str>,
        collector: &mut Collector,
    ) -> Result<(), SqlError> {
        write_message(&mut request, b'S', &[]);
        if let Some(text) = next_query {
            write_query(&mut request, text);
        }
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
        match self.parts.take() {
            Some((backend, permit)) if self.is_reset => self.pool.add_idle_backend(backend, permit),
            Some((backend, permit)) => {
                tokio::spawn(self.pool.clone().release_backend(backend, permit));
            }
            None => {}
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
