//! The host's half of a transaction. An invocation has one, in which the transaction blocks of all
//! connections run one after another, each inside a savepoint.
//!
//! Outside an invocation, each block has a read-only transaction of its own.

mod block;
pub(crate) mod descriptions;
pub(crate) mod outcome;
mod queue;
mod read_only;
pub(crate) mod session_code;

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::{
    REFUSAL_SQLSTATE, create_command, is_transient_sqlstate, split_messages,
};
use clonesafe_protocol::rpc::{SqlFailure, SqlResponse, SqlStatement};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use self::block::Block;
pub(crate) use self::block::Caller;
use self::descriptions::UnverifiedDescription;
pub(crate) use self::read_only::create_notification_error;
use self::session_code::names_lock_source;
use crate::cancellation::{FIRST_PID, SIGNAL_MESSAGE};
use crate::endpoint::WorkerState;
use crate::error::{GuestError, find_error_code, find_error_field, find_report_field};
use crate::invocation_boundary::ConnectionId;
use crate::remote::{Begin, RemoteTransaction};
use crate::server_failures::ServerFailures;
use crate::settings::Settings;

/// Bounds a block outside an invocation.
const STANDALONE_TIMEOUT: Duration = Duration::from_secs(30);
/// Gives the host's deadline precedence over the server's timeouts.
const SERVER_TIMEOUT_MARGIN: Duration = Duration::from_millis(100);

pub(crate) type SharedTransaction = Arc<Mutex<Transaction>>;

type PortalNames = parking_lot::Mutex<Vec<Bytes>>;

/// Dropping it rolls it back.
pub(crate) struct Transaction {
    remote: RemoteTransaction,
    server_failures: Arc<ServerFailures>,
    /// They precede the next request's statements. The transaction fails if one of them does.
    pending_commands: Vec<SqlStatement>,
    unverified_descriptions: Vec<UnverifiedDescription>,
    /// The backend closes these portals before its next statement.
    closed_portal_names: Arc<PortalNames>,
    /// The block that has the session.
    block: Option<Block>,
    /// The connection of the last block that has begun.
    last_owner_id: Option<ConnectionId>,
    /// The connections that wait for the session, in the order of arrival.
    waiter_ids: VecDeque<ConnectionId>,
    /// Changes when the first waiter may get the session.
    queue_signal: watch::Sender<()>,
    /// A driver has been told that a block is committed.
    has_committed_block: bool,
    has_several_blocks: bool,
    /// The database has had no code that changes a session setting, and no statement since can have created any.
    is_code_checked: bool,
    /// A statement may have taken a session lock without stored code.
    has_lock_source: bool,
    /// Once set, nothing of the invocation can commit.
    failure: Option<SqlFailure>,
    /// Set if a statement's error may not repeat in another execution.
    transient_error: Option<&'static str>,
    /// The invocation has ended.
    pub(crate) is_finished: bool,
    /// The connection whose open block has lost its writes at the invocation's end.
    pub(crate) discarded_id: Option<ConnectionId>,
}

/// A portal or a cursor on a transaction's backend. Dropping it closes that.
pub(crate) struct BackendPortal {
    pub(crate) name: Bytes,
    closed_names: Weak<PortalNames>,
}

impl BackendPortal {
    pub(crate) fn has_transaction(&self) -> bool {
        self.closed_names.strong_count() > 0
    }
}

impl Drop for BackendPortal {
    fn drop(&mut self) {
        if let Some(names) = self.closed_names.upgrade() {
            names.lock().push(self.name.clone());
        }
    }
}

impl Transaction {
    pub(crate) fn new(worker: &WorkerState, begin: Begin) -> Self {
        let mode_command = (begin.is_read_only && !is_injected("skip_sql_read_only"))
            .then(|| create_command("SET TRANSACTION READ ONLY"));
        Self {
            remote: RemoteTransaction::new(worker, begin),
            server_failures: worker.server_failures.clone(),
            pending_commands: Vec::from_iter(mode_command),
            unverified_descriptions: Vec::new(),
            closed_portal_names: Arc::default(),
            block: None,
            last_owner_id: None,
            waiter_ids: VecDeque::new(),
            queue_signal: watch::Sender::default(),
            has_committed_block: false,
            has_several_blocks: false,
            is_code_checked: false,
            has_lock_source: false,
            failure: None,
            transient_error: None,
            is_finished: false,
            discarded_id: None,
        }
    }

    /// Returns the transaction for a block outside an invocation. A write fails instead of disappearing.
    pub(crate) fn create_standalone(worker: &WorkerState) -> Self {
        let deadline = Instant::now() + STANDALONE_TIMEOUT;
        let begin = Begin {
            request_id: None,
            is_read_only: true,
            deadline,
            handler_deadline: deadline,
        };
        Self::new(worker, begin)
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.remote.begin.is_read_only
    }

    pub(crate) fn track_portal(&self, name: Bytes) -> BackendPortal {
        let closed_names = Arc::downgrade(&self.closed_portal_names);
        BackendPortal { name, closed_names }
    }

    /// Runs `statements` with `settings` in a savepoint that is rolled back, which leaves an open
    /// block as it was. They would see that block's writes, so they must not read the function's tables.
    pub(crate) async fn run_isolated(
        &mut self,
        settings: &Settings,
        statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        let savepoint_index = self.count_savepoints();
        self.queue_command(format_savepoint(savepoint_index));
        if self.last_owner_id.is_some() {
            self.queue_settings_reset();
        }
        let setup = self.list_setting_commands(settings);
        let result = self.send_statements(setup, statements).await?;
        self.queue_rollback(savepoint_index);
        self.queue_release(savepoint_index);
        self.leave_failed_state(result).await
    }

    /// Ends the transaction, and returns the error for the guest.
    pub(crate) fn fail_invocation(&mut self, message: &str, is_function_fault: bool) -> GuestError {
        match (&self.remote.begin.request_id, is_function_fault) {
            // A function error is final, so it must not rest on reads from a deposed primary.
            (Some(_), true) => self.remote.roll_back_and_confirm_reads(),
            (None, false) => self.server_failures.record_standalone_failure(),
            _ => {}
        }
        self.remote.roll_back_in_background();
        self.queue_signal.send_replace(());
        describe_failure(self.failure.get_or_insert(SqlFailure {
            message: message.to_owned(),
            is_function_fault,
        }))
    }

    fn check_failure(&self) -> Result<(), GuestError> {
        self.failure
            .as_ref()
            .map_or(Ok(()), |failure| Err(describe_failure(failure)))
    }

    fn queue_command(&mut self, text: impl Into<Bytes>) {
        self.pending_commands.push(create_command(text));
    }

    fn queue_rollback(&mut self, savepoint_index: usize) {
        self.queue_command(format!("ROLLBACK TO {}", format_savepoint(savepoint_index)));
    }

    fn queue_release(&mut self, savepoint_index: usize) {
        self.queue_command(format!("RELEASE {}", format_savepoint(savepoint_index)));
    }

    /// Ends every setting, whatever code has changed it. `RELEASE` keeps even the local ones.
    fn queue_settings_reset(&mut self) {
        self.queue_command("RESET ALL");
        self.queue_command("RESET ROLE");
        // The backend's default would limit a long handler's statements.
        self.queue_command("SET LOCAL statement_timeout = 0");
        self.pending_commands.push(self.create_timeout_limit());
    }

    /// Returns the commands that give `settings` to a backend that has its defaults.
    fn list_setting_commands(&self, settings: &Settings) -> Vec<SqlStatement> {
        let command = settings.create_assignment(None);
        command.map_or_else(Vec::new, |command| {
            vec![command, self.create_timeout_limit()]
        })
    }

    /// Returns the command that restores the runner's timeouts, which release the locks of a paused ledger node.
    fn create_timeout_limit(&self) -> SqlStatement {
        let remaining = self.remote.begin.deadline - Instant::now() + SERVER_TIMEOUT_MARGIN;
        let remaining_ms = i32::try_from(remaining.as_millis()).unwrap_or(i32::MAX);
        create_command(format!(
            "SELECT clonesafe_api.limit_timeouts({}, {remaining_ms})",
            i32::MAX
        ))
    }

    /// Sends the pending commands, `setup` and `statements`, and returns the outputs of the last.
    /// The outer error ends the transaction. The inner one leaves the backend in the failed state.
    async fn send_statements(
        &mut self,
        setup: Vec<SqlStatement>,
        statements: Vec<SqlStatement>,
    ) -> Result<Result<SqlResponse, StatementError>, GuestError> {
        self.has_lock_source |=
            (statements.iter()).any(|statement| names_lock_source(&statement.text));
        let mut request = std::mem::take(&mut self.pending_commands);
        let (command_count, first_index) = (request.len(), request.len() + setup.len());
        request.extend(setup.into_iter().chain(statements));
        let mut response = self.send_request(request).await?;
        self.verify_descriptions(&response.outputs)?;
        if (response.outputs.iter()).any(|output| has_undelivered_signal(output)) {
            return Err(self.fail_invocation(SIGNAL_MESSAGE, true));
        }
        let output_count = response.outputs.len();
        let Some(output) = response.outputs.pop_if(|_| response.has_error) else {
            response.outputs.drain(..first_index.min(output_count));
            return Ok(Ok(response));
        };
        if output_count <= command_count {
            return Err(self.fail_by_command_error(&output));
        }
        let mut error = GuestError(output);
        if output_count != first_index + 1 {
            // The guest has not sent the failed statement, and must not get its description or its rows.
            error = error.remove_messages(b"tTnD");
        }
        Ok(Err(StatementError {
            error,
            is_in_setup: output_count <= first_index,
        }))
    }

    /// Sends the queued rollback of a failed statement at once. Until then the ledger node could not
    /// shorten the timeouts.
    async fn leave_failed_state(
        &mut self,
        result: Result<SqlResponse, StatementError>,
    ) -> Result<SqlResponse, GuestError> {
        if result.is_err() {
            self.send_pending_commands().await?;
        }
        result.map_err(|failed| failed.error)
    }

    async fn send_pending_commands(&mut self) -> Result<(), GuestError> {
        self.send_statements(Vec::new(), Vec::new()).await.map(drop)
    }

    fn fail_by_command_error(&mut self, output: &[u8]) -> GuestError {
        let code = find_error_code(output).unwrap_or_default();
        // Any other message of the server can quote a value.
        let message = match (code, find_error_field(output, b'n')) {
            (REFUSAL_SQLSTATE, _) => find_error_field(output, b'M')
                .unwrap_or_default()
                .to_owned(),
            (_, Some(constraint_name)) => format!(
                "SQL rule 3: a deferred constraint failed with SQLSTATE {code} in the constraint {constraint_name}"
            ),
            _ => {
                format!("the end of a transaction block or a savepoint failed with SQLSTATE {code}")
            }
        };
        self.fail_invocation(&message, !is_transient_sqlstate(code))
    }

    async fn send_request(
        &mut self,
        mut statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        self.check_failure()?;
        if let Some(statement) = statements.first_mut() {
            statement.closed_portal_names = std::mem::take(&mut self.closed_portal_names.lock());
        }
        const TIMEOUT_MESSAGE: &str = "no ledger node answered before the deadline";
        // This stays if the future is dropped, which cancels the call.
        self.failure = Some(SqlFailure {
            message: TIMEOUT_MESSAGE.to_owned(),
            is_function_fault: false,
        });
        let response = self.remote.send_request(statements, None).await;
        self.failure = None;
        match response {
            None => Err(self.fail_invocation(TIMEOUT_MESSAGE, false)),
            Some(SqlResponse {
                failure: Some(failure),
                ..
            }) => Err(self.fail_invocation(&failure.message, failure.is_function_fault)),
            Some(response) if !response.keeps_settings_at_commit => {
                let message =
                    "the ledger node is older than this host; upgrade the ledger nodes first";
                Err(self.fail_invocation(message, false))
            }
            Some(response) => Ok(response),
        }
    }
}

struct StatementError {
    error: GuestError,
    /// It precedes the caller's statements.
    is_in_setup: bool,
}

/// Returns whether `output` has the server's warning that a signal's target does not exist, for a
/// process ID that a handshake can have reported. Only a routine's call reaches the server.
fn has_undelivered_signal(output: &[u8]) -> bool {
    let is_connection_pid = |word: &str| word.parse().is_ok_and(|pid: u64| pid >= FIRST_PID);
    split_messages(output)
        .filter(|message| message[0] == b'N')
        .filter(|notice| find_report_field(notice, b'R') == Some("pg_signal_backend"))
        .filter_map(|notice| find_report_field(notice, b'M'))
        .flat_map(|text| text.split(|character: char| !character.is_ascii_digit()))
        .any(is_connection_pid)
}

fn format_savepoint(index: usize) -> String {
    format!("SAVEPOINT clonesafe_{index}")
}

fn describe_failure(failure: &SqlFailure) -> GuestError {
    // Class 40 would make a driver's own retry loop repeat a statement that can only fail again.
    let code = if failure.is_function_fault {
        "25000"
    } else {
        "57014"
    };
    GuestError::new(
        code,
        &format!("{}; nothing of this invocation commits", failure.message),
    )
}
