//! The host's half of an invocation's transaction, which all of the worker's connections share.

mod block_end;
mod blocks;
pub(crate) mod conclusion;
mod cursors;
mod overlap;
mod reads;
mod row_check;
mod setting_values;
mod standalone;
mod temporary_tables;
mod usage;
mod waits;

use std::sync::Arc;

use bytes::Bytes;
use clonesafe_protocol::postgres::{create_command, is_transient_sqlstate};
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::{SqlFailure, SqlResponse, SqlStatement};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use self::block_end::BlockEnds;
use self::blocks::{Block, Capability, Locks};
use self::cursors::Cursors;
use self::overlap::Admission;
use self::temporary_tables::TemporaryTables;
use self::usage::{USAGE_SQL, Usage};
use crate::binding::Binding;
use crate::effects::{Effects, Kind};
use crate::endpoint::WorkerState;
use crate::error::{GuestError, QUERY_CANCELED, find_error_code};
use crate::frames::{ConnectionId, Frames};
use crate::remote::{Begin, RemoteTransaction};
use crate::setting_changes::{Setters, SettingQueries};
use crate::settings::{Scope, Settings};

/// Changes if a statement has taken a lock that the rollback of its savepoint would release. A first
/// write takes one on the savepoint's transaction ID. Reads take only locks in the listed modes.
const LOCK_COUNT_SQL: &str = "SELECT pg_catalog.count(*) FROM pg_catalog.pg_locks \
    WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() \
    AND mode OPERATOR(pg_catalog.<>) ALL ('{AccessShareLock,RowShareLock,RowExclusiveLock}')";

/// Owns the savepoints of the endpoint's own queries.
const ISOLATED_ID: ConnectionId = ConnectionId::MAX;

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
    pub(crate) worker: &'a WorkerState,
    pub(crate) effects: &'a Effects,
    /// The settings that the statement changes, as far as its text shows.
    pub(crate) setting_names: &'a [(Scope, String)],
    pub(crate) started_at: Instant,
}

pub(crate) enum Attempt {
    Finished(StatementOutput),
    /// The statement has had no effect. Repeat it when a block ends, or at this time.
    Blocked(Instant),
}

pub(crate) struct StatementOutput {
    pub(crate) messages: Bytes,
    /// The connection's settings after the statement.
    pub(crate) settings: Settings,
    /// It has queued a deferred trigger that can change a session value.
    has_deferred_setter: bool,
}

/// Dropping it rolls it back.
pub(crate) struct Transaction {
    remote: RemoteTransaction,
    frames: Frames<Settings>,
    applied_settings: Settings,
    locks: Locks,
    block_ends: BlockEnds,
    temporary_tables: TemporaryTables,
    cursors: Cursors,
    setters: Setters,
    /// The only connection that has run code since the backend has discarded its cached plans.
    plan_owner_id: Option<ConnectionId>,
    /// A statement may have changed the catalog.
    has_changed_schema: bool,
    /// The open block whose local settings another connection's statement would discard.
    unlisted_owner_id: Option<ConnectionId>,
    /// Changes when a block that may hold locks ends.
    pub(crate) block_end_signal: watch::Sender<()>,
    /// The connection to which `currval` and `lastval` would answer.
    sequence_user_id: Option<ConnectionId>,
    /// A driver has been told that a block with writes is committed.
    has_committed_writes: bool,
    /// The same for a block with any statement, which can hide a write.
    has_committed_block: bool,
    has_run_statement: bool,
    has_queued_trigger_round: bool,
    /// Once set, nothing of the invocation can commit.
    failure: Option<SqlFailure>,
    is_worker_outdated: bool,
    /// Set if a statement's error may not repeat in another execution.
    transient_error: Option<&'static str>,
    /// Set by the invocation's end: the connections whose open blocks lost writes by it.
    pub(crate) discarded_ids: Option<Vec<ConnectionId>>,
}

impl Transaction {
    pub(crate) fn new(worker: &WorkerState, begin: Begin) -> Self {
        Self {
            remote: RemoteTransaction::new(worker, begin),
            frames: Frames::new(),
            applied_settings: Settings::default(),
            locks: Locks::default(),
            block_ends: BlockEnds::default(),
            temporary_tables: TemporaryTables::default(),
            cursors: Cursors::default(),
            setters: Setters::default(),
            plan_owner_id: None,
            has_changed_schema: false,
            unlisted_owner_id: None,
            block_end_signal: watch::Sender::default(),
            sequence_user_id: None,
            has_committed_writes: false,
            has_committed_block: false,
            has_run_statement: false,
            has_queued_trigger_round: false,
            failure: None,
            is_worker_outdated: false,
            transient_error: None,
            discarded_ids: None,
        }
    }

    /// After an error, the caller's innermost level may be rolled back already.
    pub(crate) async fn run_statement(
        &mut self,
        caller: &Caller<'_>,
        statement: &SqlStatement,
    ) -> Result<Attempt, GuestError> {
        self.locks.waits.record_attempt(Instant::now());
        match self.try_statement(caller, statement).await? {
            Attempt::Blocked(time) => self.bypass_blocks(caller, statement, time).await,
            attempt => Ok(attempt),
        }
    }

    async fn try_statement(
        &mut self,
        caller: &Caller<'_>,
        statement: &SqlStatement,
    ) -> Result<Attempt, GuestError> {
        let closed_names = &mut self.cursors.closed_names;
        closed_names.append(&mut caller.worker.closed_portal_names.lock());
        self.verify_failures().await?;
        self.finish_blocks(caller).await?;
        // The checks of a statement that is then blocked can run its code too.
        self.plan_owner_id.take_if(|id| *id != caller.id);
        if let Some(time) = self.wait_for_triggers(caller)? {
            return Ok(Attempt::Blocked(time));
        }
        if self.unlisted_owner_id.is_some_and(|id| id != caller.id)
            && let Some(time) = self.find_long_grace_end(caller)
        {
            return Ok(Attempt::Blocked(time));
        }
        self.check_unlisted_settings(caller)?;
        let is_new_user = self.sequence_user_id.is_some_and(|id| id != caller.id);
        if !caller.effects.called_names.is_empty()
            && (is_new_user || self.frames.is_shared(caller.id))
        {
            self.has_foreign_block(caller).await?;
            self.resolve_calls(caller).await?;
        }
        let mut statement = statement.clone();
        let target_ids = match self.admit_statement(caller, &mut statement).await? {
            Admission::Blocked(time) => return Ok(Attempt::Blocked(time)),
            Admission::Alone => None,
            Admission::Overlapping { target_ids } => Some(target_ids),
        };
        let statement = &statement;
        let (id, is_overlapping) = (caller.id, target_ids.is_some());
        let may_take_locks = self.may_take_locks(caller);
        let is_first_lock = may_take_locks && !self.locks.blocks.contains_key(&id);
        // So far the block has nothing to undo, and newer savepoints have no other write above them.
        let is_verified = self.locks.verified_ids.remove(&id);
        if !self.locks.blocks.contains_key(&id)
            && (is_verified || !self.frames.can_roll_back(id, 0))
        {
            self.frames.release_frames(id, 0);
        }
        let (frames, frame_count) = (&self.frames, self.frames.count_frames(id));
        let is_write_recorded = frames.is_shared(id) && statement.is_executed;
        // An error must be undone before another connection continues. Where the caller's own frame
        // cannot do that, the statement gets one, whose end also lifts a read-only mode.
        let has_own_frame = frames.is_shared(id)
            || is_overlapping
            || caller.is_read_only
            // It is repeated if a migration has appended a column.
            || Binding::parse(&statement.binding).is_some_and(|binding| binding.result_formats.len() > 1)
            || !frames.can_roll_back(id, caller.depth - 1);
        let depth = caller.depth + usize::from(has_own_frame);
        for _ in frame_count..depth {
            self.frames.push_frame(id, self.applied_settings.clone());
        }
        let mut statements = self.take_commands();
        let command_count = statements.len();
        // Tells the block's tables from those of earlier blocks, if another one overlaps it later.
        let has_baseline =
            is_first_lock && !is_overlapping && !caller.is_implicit && self.has_committed_block;
        statements.extend(has_baseline.then(|| create_command(USAGE_SQL)));
        let called_names = &caller.effects.called_names;
        if (may_take_locks
            || self
                .locks
                .has_capability(called_names, Capability::UseSequence))
            && self
                .sequence_user_id
                .replace(id)
                .is_some_and(|user_id| user_id != id)
        {
            statements.push(create_command("DISCARD SEQUENCES"));
        }
        statements.extend(self.apply_settings(caller.settings));
        statements.extend(self.create_plan_reset(id));
        let mut setting_queries = SettingQueries::new(caller, statement, &self.setters);
        let watch_index = setting_queries.watch.is_some().then_some(statements.len());
        statements.extend(setting_queries.watch.take());
        let read_only = caller.is_read_only.then_some("SET TRANSACTION READ ONLY");
        statements.extend(read_only.map(create_command));
        let lock_count = is_write_recorded.then(|| create_command(LOCK_COUNT_SQL));
        statements.extend(lock_count.clone());
        let index = statements.len();
        statements.push(statement.clone());
        statements.extend(setting_queries.reads.iter().cloned());
        let table_query = self
            .temporary_tables
            .create_query(caller.effects, &statement.text);
        let table_index = table_query.is_some().then_some(statements.len());
        statements.extend(table_query);
        statements.extend(is_overlapping.then(|| create_command(USAGE_SQL)));
        let usage_index = statements.len() - 1;
        statements.extend(lock_count);

        let response = self.send_commands(statements, command_count).await?;
        let result = self.extract_output(caller, &setting_queries, &response, index);
        let output = match Self::check_cancellation(caller).and(result) {
            Ok(output) => output,
            Err(error) => {
                self.roll_back_frames(id, depth - 1)?;
                // The ledger node can shorten the timeouts only outside the failed state.
                let commands = self.take_commands();
                self.send_commands(commands, usize::MAX).await?;
                if response.has_error
                    && watch_index == response.outputs.len().checked_sub(1)
                    && self.load_setters(caller).await?
                {
                    return Ok(Attempt::Blocked(Instant::now()));
                }
                if let Some(target_ids) = &target_ids
                    && let Some(time) = self
                        .check_failed_read(caller, statement, target_ids, &error)
                        .await?
                {
                    self.undo_frames(id, frame_count)?;
                    return Ok(Attempt::Blocked(time));
                }
                self.record_error(caller, statement, &error, is_overlapping)?;
                return Err(error);
            }
        };
        self.plan_owner_id = Some(id);
        self.applied_settings.clone_from(&output.settings);
        self.record_settings(caller, &output.settings);
        let get_usage =
            |index: usize| Usage::parse(response.outputs.get(index).map_or(&[], |output| output));
        if let Some(target_ids) = &target_ids {
            let usage = get_usage(usage_index);
            if let Some(time) = self
                .check_overlap(caller, statement, target_ids, &output.messages, usage)
                .await?
            {
                self.undo_frames(id, frame_count)?;
                return Ok(Attempt::Blocked(time));
            }
        } else if may_take_locks {
            self.locks
                .record_unmeasured(id, has_baseline.then(|| get_usage(command_count)));
            if is_first_lock && self.has_committed_block && !has_baseline {
                self.locks.blocks.entry(id).or_default().has_foreign_counts = true;
            }
        }
        if may_take_locks || self.may_take_locks(caller) {
            self.locks.record_statement(caller, statement);
            self.block_ends.record_statement(caller.effects);
        }
        if let Some(block) = self.locks.blocks.get_mut(&id) {
            block.has_deferred_setter |= output.has_deferred_setter;
        }
        self.locks.reader_ids.insert(id);
        self.cursors.record_statement(caller);
        if caller.effects.kind == Kind::Other {
            (self.has_changed_schema, self.locks.has_locking_relations) = (true, None);
            self.setters = Setters::default();
        }
        if let Some(output) = table_index.and_then(|index| response.outputs.get(index))
            && self.temporary_tables.record_tables(id, output).is_err()
        {
            let message = "two connections have created a temporary table with one name; all connections \
                of an invocation share their temporary tables";
            return Err(self.fail_invocation(message, true));
        }
        // A statement that has changed no row can still have missed one that the other block deleted.
        if is_write_recorded
            && (response.outputs.get(index - 1) != response.outputs.last()
                || caller.effects.is_notifying
                || self.locks.has_capability(called_names, Capability::Notify)
                || is_overlapping && caller.effects.takes_locks())
        {
            self.frames.record_write(id);
        }
        self.frames.release_frames(id, caller.depth);
        self.check_lost_settings(caller, &output.settings).await?;
        Ok(Attempt::Finished(output))
    }

    /// Records that a blocked statement waits until `end`, unless a block ends earlier.
    pub(crate) fn record_wait(&mut self, end: Instant) {
        self.locks.waits.record_wait(Instant::now()..end);
    }

    /// The backend is not interrupted, so a cancelled statement is rolled back when it has ended.
    pub(crate) fn check_cancellation(caller: &Caller) -> Result<(), GuestError> {
        match caller.worker.membership.take_cancel_request(caller.id) {
            true => Err(GuestError::create_cancelled()),
            false => Ok(()),
        }
    }

    fn record_error(
        &mut self,
        caller: &Caller,
        statement: &SqlStatement,
        error: &GuestError,
        is_overlapping: bool,
    ) -> Result<(), GuestError> {
        match find_error_code(&error.0) {
            // A server would have released the locks of those blocks, so the handler must not answer by this error.
            Some("40P01") if self.has_committed_writes => {
                let message = "a deadlock has occurred after a transaction block had committed";
                return Err(self.fail_invocation(message, false));
            }
            Some("40P01") => self.transient_error = Some("the handler failed after a deadlock"),
            Some("XX000") => {
                self.transient_error =
                    Some("the handler failed after an internal error of the server (XX000)")
            }
            Some(QUERY_CANCELED | "55P03") | None => {}
            Some(code) if is_overlapping => return self.record_failure(caller, statement, code),
            Some(_) => {}
        }
        Ok(())
    }

    /// Runs `statements` in a savepoint that is rolled back, and returns only their outputs.
    pub(crate) async fn run_isolated(
        &mut self,
        settings: &Settings,
        is_read_only: bool,
        statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        self.frames
            .push_frame(ISOLATED_ID, self.applied_settings.clone());
        let mut request = self.take_commands();
        let command_count = request.len();
        request.extend(self.apply_settings(settings));
        request.extend(is_read_only.then(|| create_command("SET TRANSACTION READ ONLY")));
        let index = request.len();
        request.extend(statements);
        let mut response = self.send_commands(request, command_count).await?;
        self.undo_frames(ISOLATED_ID, 0)?;
        if response.outputs.len() <= index {
            return Err(get_error(&response));
        }
        response.outputs.drain(..index);
        Ok(response)
    }

    /// Returns the other connections whose pending input can change the result of a statement.
    pub(crate) fn list_stateful_ids(&self, id: ConnectionId) -> Vec<ConnectionId> {
        let ids = self
            .locks
            .blocks
            .keys()
            .copied()
            .chain(self.temporary_tables.list_owner_ids());
        ids.filter(|other| *other != id).collect()
    }

    /// Drops the connection's temporary tables before the next statement.
    pub(crate) fn discard_tables(&mut self, owner: ConnectionId) {
        self.temporary_tables.record_discard(owner);
    }

    pub(crate) fn commit_block(
        &mut self,
        owner: ConnectionId,
        settings: &Settings,
    ) -> Result<(), GuestError> {
        self.has_committed_block |=
            self.locks.reader_ids.contains(&owner) || self.locks.blocks.contains_key(&owner);
        if let Some(block) = self.end_block(owner).filter(|block| block.may_have_written) {
            self.has_committed_writes = true;
            if !block.has_run_triggers {
                self.block_ends.record_commit(owner, settings);
            }
            self.temporary_tables.record_commit(owner);
        }
        self.cursors.close_cursors(owner, 0);
        self.release_frames(owner, 0)
    }

    fn end_block(&mut self, owner: ConnectionId) -> Option<Block> {
        self.locks.reader_ids.remove(&owner);
        self.locks.verified_ids.remove(&owner);
        let has_settings = self.unlisted_owner_id.take_if(|id| *id == owner).is_some();
        let block = self.locks.remove_block(owner);
        if has_settings || block.is_some() {
            self.block_end_signal.send_replace(());
        }
        block
    }

    pub(crate) fn release_frames(
        &mut self,
        owner: ConnectionId,
        kept_count: usize,
    ) -> Result<(), GuestError> {
        self.cursors.record_release(owner, kept_count);
        self.frames.release_frames(owner, kept_count);
        self.check_failure()
    }

    /// Undoes the owner's levels after the first `kept_count`, unless that would undo another connection's write.
    pub(crate) fn roll_back_block(
        &mut self,
        owner: ConnectionId,
        kept_count: usize,
    ) -> Result<(), GuestError> {
        // A block that the database shows to have only read has nothing to undo, so other connections' later writes can stay.
        if self.locks.verified_ids.contains(&owner) && !self.frames.can_roll_back(owner, kept_count)
        {
            self.frames.release_frames(owner, kept_count);
        }
        self.roll_back_frames(owner, kept_count)
    }

    fn roll_back_frames(
        &mut self,
        owner: ConnectionId,
        kept_count: usize,
    ) -> Result<(), GuestError> {
        if let Some(block) = self.locks.blocks.get_mut(&owner) {
            self.locks
                .unverified_failures
                .append(&mut block.failed_statements);
        }
        if kept_count == 0 {
            self.end_block(owner);
        }
        if self.has_changed_schema {
            self.setters = Setters::default();
        }
        self.cursors.close_cursors(owner, kept_count);
        self.undo_frames(owner, kept_count)
    }

    fn undo_frames(&mut self, owner: ConnectionId, kept_count: usize) -> Result<(), GuestError> {
        match self.frames.roll_back_frames(owner, kept_count) {
            Ok(None) => {}
            Ok(Some(settings)) => self.applied_settings.clone_from(settings),
            Err(_) => {
                let message = "a connection rolled back after another one had written or taken a \
                    lock during its transaction block; all connections of an invocation share one transaction, so \
                    do not overlap such blocks";
                return Err(self.refuse_overlap(message));
            }
        }
        self.frames.release_frames(owner, kept_count);
        Ok(())
    }

    /// Returns the statement that gives the backend `settings`, unless it has them.
    fn apply_settings(&mut self, settings: &Settings) -> Option<SqlStatement> {
        settings.create_change(&std::mem::replace(
            &mut self.applied_settings,
            settings.clone(),
        ))
    }

    /// Returns the statement that discards the cached plans, unless they are those of the connection `id`.
    /// A routine's plan keeps constants that can depend on the time and on any setting.
    fn create_plan_reset(&mut self, id: ConnectionId) -> Option<SqlStatement> {
        self.plan_owner_id.take_if(|owner_id| *owner_id != id);
        let reset = create_command("SELECT clonesafe_api.discard_routine_plans()");
        self.plan_owner_id.is_none().then_some(reset)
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
    pub(crate) fn fail_invocation(&mut self, message: &str, is_function_fault: bool) -> GuestError {
        self.remote.roll_back_in_background();
        self.block_end_signal.send_replace(());
        describe_failure(self.failure.get_or_insert(SqlFailure {
            message: message.to_owned(),
            is_function_fault,
        }))
    }

    /// Fails the invocation because another connection's block was open.
    fn refuse_overlap(&mut self, message: &str) -> GuestError {
        self.fail_invocation(message, !self.locks.waits.is_overlap_transient)
    }

    fn fail_with_response(&mut self, message: &str, response: &SqlResponse) -> GuestError {
        let error = get_error(response);
        let code = find_error_code(&error.0).unwrap_or_default();
        self.fail_invocation(
            &format!("{message} with SQLSTATE {code}"),
            !is_transient_sqlstate(code),
        )
    }

    /// The invocation fails unless the first `command_count` of `statements` succeed.
    async fn send_commands(
        &mut self,
        statements: Vec<SqlStatement>,
        command_count: usize,
    ) -> Result<SqlResponse, GuestError> {
        let response = self.send_statements(statements, None).await?;
        if response.has_error && response.outputs.len() <= command_count {
            let message = "a savepoint of the invocation's transaction was lost";
            return Err(self.fail_with_response(message, &response));
        }
        Ok(response)
    }

    fn take_commands(&mut self) -> Vec<SqlStatement> {
        let commands = self.frames.take_commands().into_iter();
        // Its event must precede all savepoints, and all events of the function's deferred triggers.
        let round = (!std::mem::replace(&mut self.has_queued_trigger_round, true))
            .then(|| create_command("SELECT clonesafe_api.queue_trigger_round()"));
        round
            .into_iter()
            .chain(commands.map(create_command))
            .collect()
    }

    fn check_failure(&self) -> Result<(), GuestError> {
        self.failure
            .as_ref()
            .map_or(Ok(()), |failure| Err(describe_failure(failure)))
    }

    async fn send_statements(
        &mut self,
        mut statements: Vec<SqlStatement>,
        end: Option<End>,
    ) -> Result<SqlResponse, GuestError> {
        self.check_failure()?;
        if let Some(statement) = statements.first_mut() {
            statement.closed_portal_names = std::mem::take(&mut self.cursors.closed_names);
        }
        // This stays if the future is dropped, which cancels the call.
        self.failure = Some(SqlFailure {
            message: "no ledger node answered before the deadline".to_owned(),
            is_function_fault: false,
        });
        let mut response = self.remote.send_request(statements, end).await;
        if let Some(response) = &mut response {
            self.failure = response.failure.take();
            self.has_run_statement |= self.failure.is_none();
        }
        self.check_failure().map(|()| response.unwrap_or_default())
    }
}

fn get_error(response: &SqlResponse) -> GuestError {
    let output = response.outputs.last().cloned();
    output.map_or_else(GuestError::create_malformed, GuestError)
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
