//! The host's half of an invocation's transaction, which all of the worker's connections share.

pub(crate) mod conclusion;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::postgres::{HEADER_BYTES, create_command, split_messages};
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::{SqlFailure, SqlResponse, SqlRollback, SqlStatement};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::endpoint::WorkerState;
use crate::error::GuestError;
use crate::frames::{ConnectionId, Frames};
use crate::remote::{Begin, RemoteTransaction};
use crate::settings::Settings;

/// Bounds a statement outside an invocation.
const STANDALONE_TIMEOUT: Duration = Duration::from_secs(30);

/// Changes if a statement has taken a lock that the rollback of its savepoint would release. A first
/// write takes one on the savepoint's transaction ID. Reads take only locks in the listed modes.
const LOCK_COUNT_SQL: &str = "SELECT pg_catalog.count(*) FROM pg_catalog.pg_locks \
    WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() \
    AND mode OPERATOR(pg_catalog.<>) ALL ('{AccessShareLock,RowShareLock,RowExclusiveLock}')";

pub(crate) type SharedTransaction = Arc<Mutex<Transaction>>;

/// The state of the connection that runs a statement.
pub(crate) struct Caller<'a> {
    pub(crate) id: ConnectionId,
    /// 1, plus the number of its savepoints.
    pub(crate) depth: usize,
    pub(crate) is_read_only: bool,
    /// Its block ends with the next Sync.
    pub(crate) is_implicit: bool,
    pub(crate) settings: &'a Settings,
}

pub(crate) struct StatementOutput {
    pub(crate) messages: Bytes,
    pub(crate) parameter_statuses: Bytes,
}

/// Dropping it rolls it back.
pub(crate) struct Transaction {
    remote: RemoteTransaction,
    frames: Frames<Settings>,
    applied_settings: Settings,
    /// The connections whose last statement was in an implicit block.
    implicit_ids: HashSet<ConnectionId>,
    /// Once set, nothing of the invocation can commit.
    failure: Option<SqlFailure>,
    is_worker_outdated: bool,
    /// The server has failed a statement to end a deadlock.
    is_deadlock_victim: bool,
    /// Set by the invocation's end: whether that rolled back writes of a block that was still open.
    pub(crate) has_discarded_writes: Option<bool>,
}

impl Transaction {
    pub(crate) fn new(worker: &WorkerState, begin: Begin) -> Self {
        Self {
            remote: RemoteTransaction::new(worker, begin),
            frames: Frames::new(),
            applied_settings: Settings::default(),
            implicit_ids: HashSet::new(),
            failure: None,
            is_worker_outdated: false,
            is_deadlock_victim: false,
            has_discarded_writes: None,
        }
    }

    /// Runs `statement` outside an invocation, in a transaction that the same request rolls back.
    /// It is read-only so that a write fails instead of disappearing.
    pub(crate) async fn run_standalone(
        worker: &WorkerState,
        settings: &Settings,
        statement: SqlStatement,
    ) -> Result<StatementOutput, GuestError> {
        let deadline = Instant::now() + STANDALONE_TIMEOUT;
        let begin = Begin {
            request_id: String::new(),
            deadline,
            handler_deadline: deadline,
        };
        let mut transaction = Self::new(worker, begin);
        let mut statements = match clonesafe_faults::is_injected("skip_sql_read_only") {
            true => Vec::new(),
            false => vec![create_command("SET TRANSACTION READ ONLY")],
        };
        let changes = settings.list_changes(&Settings::default());
        statements.extend(changes.into_iter().map(create_command));
        let index = statements.len();
        statements.push(statement);
        let end = End::Rollback(SqlRollback::default());
        let response = transaction.send_statements(statements, Some(end)).await?;
        extract_output(response, index)
    }

    /// After an error, the caller's innermost level may be rolled back already.
    pub(crate) async fn run_statement(
        &mut self,
        caller: &Caller<'_>,
        statement: SqlStatement,
    ) -> Result<StatementOutput, GuestError> {
        match caller.is_implicit {
            true => self.implicit_ids.insert(caller.id),
            false => self.implicit_ids.remove(&caller.id),
        };
        let (id, frames) = (caller.id, &mut self.frames);
        let is_write_recorded = frames.is_shared(id) && statement.is_executed;
        // An error must be undone before another connection continues. Where the caller's own frame
        // cannot do that, the statement gets one, whose end also lifts a read-only mode.
        let has_own_frame = frames.is_shared(id)
            || caller.is_read_only
            || !frames.can_roll_back(id, caller.depth - 1);
        let depth = caller.depth + usize::from(has_own_frame);
        for _ in frames.count_frames(id)..depth {
            frames.push_frame(id, self.applied_settings.clone());
        }
        let mut statements = self.take_commands();
        let command_count = statements.len();
        let changes = caller.settings.list_changes(&self.applied_settings);
        statements.extend(changes.into_iter().map(create_command));
        self.applied_settings.clone_from(caller.settings);
        let lock_count = is_write_recorded.then(|| create_command(LOCK_COUNT_SQL));
        statements.extend(
            caller
                .is_read_only
                .then(|| create_command("SET TRANSACTION READ ONLY")),
        );
        statements.extend(lock_count.clone());
        let index = statements.len();
        statements.extend([statement].into_iter().chain(lock_count));

        let response = self.send_statements(statements, None).await?;
        if response.has_error && response.outputs.len() <= command_count {
            let is_cancelled = has_error_code(&response, "57014");
            let message = "a savepoint of the invocation's transaction was lost";
            return Err(self.fail_invocation(message, !is_cancelled));
        }
        if response.has_error {
            self.is_deadlock_victim |= has_error_code(&response, "40P01");
            self.roll_back_frames(id, depth - 1)?;
        } else {
            if is_write_recorded
                && response.outputs.get(index - 1) != response.outputs.get(index + 1)
            {
                self.frames.record_write(id);
            }
            self.frames.release_frames(id, caller.depth);
        }
        extract_output(response, index)
    }

    pub(crate) fn release_frames(
        &mut self,
        owner: ConnectionId,
        kept_count: usize,
    ) -> Result<(), GuestError> {
        self.frames.release_frames(owner, kept_count);
        self.check_failure()
    }

    pub(crate) fn roll_back_frames(
        &mut self,
        owner: ConnectionId,
        kept_count: usize,
    ) -> Result<(), GuestError> {
        match self.frames.roll_back_frames(owner, kept_count) {
            Ok(None) => {}
            Ok(Some(settings)) => self.applied_settings.clone_from(settings),
            Err(_) => {
                let message = "a connection rolled back after another one had written or taken a \
                    lock during its transaction block; all connections of an invocation share one transaction, so \
                    do not overlap such blocks";
                return Err(self.fail_invocation(message, true));
            }
        }
        self.frames.release_frames(owner, kept_count);
        Ok(())
    }

    /// Has the request served by a new worker, whose driver prepares its statements again.
    pub(crate) fn reject_outdated_worker(&mut self) {
        self.is_worker_outdated = true;
        self.fail_invocation(
            "a migration has changed the result of a prepared statement",
            false,
        );
    }

    /// Ends the transaction, and returns the error for the guest.
    fn fail_invocation(&mut self, message: &str, is_function_fault: bool) -> GuestError {
        self.remote.roll_back_in_background();
        describe_failure(self.failure.get_or_insert(SqlFailure {
            message: message.to_owned(),
            is_function_fault,
        }))
    }

    fn take_commands(&mut self) -> Vec<SqlStatement> {
        let commands = self.frames.take_commands().into_iter();
        commands.map(create_command).collect()
    }

    fn check_failure(&self) -> Result<(), GuestError> {
        self.failure
            .as_ref()
            .map_or(Ok(()), |failure| Err(describe_failure(failure)))
    }

    async fn send_statements(
        &mut self,
        statements: Vec<SqlStatement>,
        end: Option<End>,
    ) -> Result<SqlResponse, GuestError> {
        self.check_failure()?;
        // This stays if the future is dropped, which cancels the call.
        self.failure = Some(SqlFailure {
            message: "no ledger node answered before the deadline".to_owned(),
            is_function_fault: false,
        });
        let mut response = self.remote.send_request(statements, end).await;
        if let Some(response) = &mut response {
            self.failure = response.failure.take();
        }
        self.check_failure().map(|()| response.unwrap_or_default())
    }
}

fn has_error_code(response: &SqlResponse, expected_code: &str) -> bool {
    let error = response
        .outputs
        .last()
        .and_then(|output| split_messages(output).last());
    let mut fields = error
        .map_or(&[][..], |error| &error[HEADER_BYTES..])
        .split(|byte| *byte == 0);
    fields.any(|field| field.strip_prefix(b"C") == Some(expected_code.as_bytes()))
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

fn extract_output(mut response: SqlResponse, index: usize) -> Result<StatementOutput, GuestError> {
    match response
        .outputs
        .get_mut(index)
        .filter(|_| !response.has_error)
    {
        Some(messages) => Ok(StatementOutput {
            messages: std::mem::take(messages),
            parameter_statuses: response.parameter_statuses,
        }),
        None => Err(response
            .outputs
            .pop()
            .map_or_else(GuestError::create_malformed, GuestError)),
    }
}
