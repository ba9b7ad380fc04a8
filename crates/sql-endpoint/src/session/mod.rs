//! One connection's transaction block and settings, as its driver expects them from a server.

mod builtin_calls;
mod execution;
mod setting_commands;

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::{create_command, write_message, write_report};
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};

use self::builtin_calls::create_unlock_result;
use self::setting_commands::SettingChange;
use crate::command::{Command, StatementKind};
use crate::endpoint::WorkerState;
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError};
use crate::held_cursor::HeldCursor;
use crate::invocation_boundary::ConnectionId;
use crate::settings::Settings;
use crate::transaction::{BackendPortal, SharedTransaction};

const MAX_SAVEPOINT_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq)]
enum BlockState {
    /// The statements since the last Sync, or those of one simple query.
    Implicit,
    Explicit,
    Failed,
}

/// The start of a block or one of its savepoints, with the state that a rollback to it restores.
#[derive(Default)]
struct Level {
    name: String,
    settings: Settings,
    is_read_only: bool,
}

pub(crate) struct Session {
    pub(crate) worker: Arc<WorkerState>,
    pub(crate) id: ConnectionId,
    state: BlockState,
    /// The current simple query has several statements.
    pub(crate) is_in_script: bool,
    is_read_only: bool,
    settings: Settings,
    levels: Vec<Level>,
    /// The transaction in which the block has run a statement.
    transaction: Option<SharedTransaction>,
    /// That transaction belongs to no invocation.
    is_standalone: bool,
    /// The block has run a statement that is no known change of a setting.
    may_have_run_code: bool,
    /// What the driver was last told.
    reported_settings: Settings,
    held_cursors: Vec<BackendPortal>,
}

impl Session {
    pub(crate) fn new(worker: Arc<WorkerState>, id: ConnectionId, settings: Settings) -> Self {
        Self {
            worker,
            id,
            state: BlockState::Implicit,
            is_read_only: false,
            levels: vec![Level {
                settings: settings.clone(),
                ..Level::default()
            }],
            settings,
            transaction: None,
            is_standalone: false,
            may_have_run_code: false,
            is_in_script: false,
            reported_settings: Settings::default(),
            held_cursors: Vec::new(),
        }
    }

    /// Writes a ParameterStatus message for each change since the last call.
    pub(crate) fn write_statuses(&mut self, output: &mut BytesMut) {
        self.settings
            .write_statuses(&self.reported_settings, output);
        self.reported_settings.clone_from(&self.settings);
    }

    pub(crate) fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns whether no block is open, and no command since the last Sync has left an effect.
    pub(crate) fn is_idle(&self) -> bool {
        self.state == BlockState::Implicit
            && !self.is_read_only
            && self.settings.has_same_values(&self.levels[0].settings)
    }

    /// Returns 1, plus the number of savepoints.
    pub(crate) fn get_depth(&self) -> usize {
        self.levels.len()
    }

    /// Returns the status for ReadyForQuery.
    pub(crate) fn get_status(&self) -> u8 {
        match self.state {
            BlockState::Implicit => b'I',
            BlockState::Explicit => b'T',
            BlockState::Failed => b'E',
        }
    }

    /// Returns the server's messages for `statement`. After an error, call [`Self::fail_block`].
    pub(crate) async fn run_command(
        &mut self,
        command: &Command,
        statement: SqlStatement,
    ) -> Result<Bytes, GuestError> {
        let can_run_after_failure = matches!(
            command,
            Command::Empty
                | Command::Commit { .. }
                | Command::Rollback { .. }
                | Command::RollbackTo(_)
        );
        if self.state == BlockState::Failed && !can_run_after_failure {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(GuestError::new("25P02", message));
        }
        let response = match command {
            Command::Unsupported(message) => Err(GuestError::new(FEATURE_NOT_SUPPORTED, message)),
            Command::Cancel(target) => return self.run_cancel_call(*target, &statement).await,
            Command::Other(_)
            | Command::BlockOnly(_)
            | Command::SetConfig(..)
            | Command::DeclareHeld(_)
            | Command::UnlockAll
            | Command::Refused(_)
                if !statement.is_executed && statement.portal_name.is_empty() =>
            {
                self.run_without_block(vec![statement]).await
            }
            Command::Refused(message) => Err(self.refuse_statement(message).await),
            Command::BlockOnly(_) if self.state == BlockState::Implicit && !self.is_in_script => {
                let message =
                    "LOCK TABLE and DECLARE CURSOR can only be used in transaction blocks";
                Err(GuestError::new("25P01", message).prepend_no_data())
            }
            Command::Other(kind) | Command::BlockOnly(kind) => {
                self.may_have_run_code = true;
                self.worker.record_statement(&statement);
                let statements = [statement]
                    .into_iter()
                    .chain(self.settings.create_startup_check());
                self.run_in_block(*kind, statements.collect()).await
            }
            Command::SetConfig(kind, calls) => {
                self.worker.record_statement(&statement);
                self.run_set_config(statement, *kind, calls).await
            }
            Command::DeclareHeld(cursor) => {
                self.worker.record_statement(&statement);
                self.declare_held_cursor(cursor, statement).await
            }
            Command::UnlockAll if self.lock_own_block().await?.is_some() => {
                self.run_in_block(StatementKind::Query, vec![statement])
                    .await
            }
            // It begins no block. A lock that the last one has left ends with the invocation.
            Command::UnlockAll => {
                self.set_session_lock_flag(false);
                return Ok(create_unlock_result(&statement));
            }
            _ => return self.run_session_command(command, statement).await,
        };
        let output = response?.outputs.into_iter().next();
        output.ok_or_else(GuestError::create_malformed)
    }

    fn set_session_lock_flag(&self, may_hold_lock: bool) {
        self.worker.boundary.update_member(self.id, |member, _| {
            member.may_hold_session_lock = may_hold_lock;
        });
    }

    async fn declare_held_cursor(
        &mut self,
        cursor: &HeldCursor,
        statement: SqlStatement,
    ) -> Result<SqlResponse, GuestError> {
        if self.state != BlockState::Implicit || !self.worker.boundary.is_in_invocation(self.id) {
            let message =
                "WITH HOLD is supported only in an invocation, and outside a transaction block";
            return Err(GuestError::new(FEATURE_NOT_SUPPORTED, message));
        }
        let [text, scan, rewind] = cursor.rewrite_statement(&statement.text);
        let statements = vec![
            SqlStatement { text, ..statement },
            create_command(scan),
            create_command(rewind),
        ];
        let response = self.run_in_block(StatementKind::Write, statements).await?;
        self.held_cursors.retain(BackendPortal::has_transaction);
        let portal = self.track_portal(cursor.name.clone().into()).await;
        self.held_cursors.extend(portal);
        Ok(response)
    }

    /// Fails the invocation, whatever the handler does with the returned error.
    async fn refuse_statement(&mut self, message: &str) -> GuestError {
        match self.join_transaction().await {
            Ok(mut transaction) => transaction.fail_invocation(message, true),
            Err(error) => error,
        }
    }

    /// Describes or executes a command that has neither parameters nor rows.
    async fn run_session_command(
        &mut self,
        command: &Command,
        statement: SqlStatement,
    ) -> Result<Bytes, GuestError> {
        let mut output = BytesMut::new();
        if statement.binding.is_empty() {
            write_message(&mut output, b't', &[&[0, 0]]);
        }
        write_message(&mut output, b'n', &[]);
        if statement.is_executed {
            let result = self.emulate_command(command, statement, &mut output).await;
            match result.map_err(GuestError::prepend_no_data)? {
                "" => write_message(&mut output, b'I', &[]),
                tag => write_message(&mut output, b'C', &[tag.as_bytes(), b"\0"]),
            }
        }
        Ok(output.freeze())
    }

    /// Returns the command tag.
    async fn emulate_command(
        &mut self,
        command: &Command,
        statement: SqlStatement,
        output: &mut BytesMut,
    ) -> Result<&'static str, GuestError> {
        let is_in_block = self.state != BlockState::Implicit;
        Ok(match command {
            Command::Begin { tag, is_read_only } if is_in_block => {
                self.set_access_mode(is_read_only.then_some(true)).await?;
                write_report(
                    output,
                    "WARNING",
                    "25001",
                    "there is already a transaction in progress",
                );
                tag
            }
            Command::Begin { tag, is_read_only } => {
                if let Some(mut transaction) = self.lock_own_block().await? {
                    transaction.make_block_explicit();
                }
                self.state = BlockState::Explicit;
                self.set_access_mode(is_read_only.then_some(true)).await?;
                tag
            }
            Command::Commit { is_chained: true } | Command::Rollback { is_chained: true }
                if !is_in_block =>
            {
                let message = "AND CHAIN can only be used in transaction blocks";
                return Err(GuestError::new("25P01", message));
            }
            Command::Commit { is_chained } | Command::Rollback { is_chained } => {
                if !is_in_block {
                    write_report(
                        output,
                        "WARNING",
                        "25P01",
                        "there is no transaction in progress",
                    );
                }
                let is_commit =
                    matches!(command, Command::Commit { .. }) && self.state != BlockState::Failed;
                let was_read_only = self.is_read_only;
                self.end_block(is_commit).await?;
                if *is_chained {
                    (self.state, self.is_read_only) = (BlockState::Explicit, was_read_only);
                    self.levels[0].is_read_only = was_read_only;
                }
                if is_commit { "COMMIT" } else { "ROLLBACK" }
            }
            Command::Savepoint(_) | Command::Release(_) | Command::RollbackTo(_)
                if !is_in_block =>
            {
                return Err(GuestError::new(
                    "25P01",
                    "savepoints can only be used in transaction blocks",
                ));
            }
            Command::Savepoint(_) if self.levels.len() > MAX_SAVEPOINT_COUNT => {
                let message = format!(
                    "a transaction block can have {MAX_SAVEPOINT_COUNT} open savepoints; send RELEASE after ROLLBACK TO, or use INSERT ... ON CONFLICT"
                );
                // A handler that skips failed savepoints would take the block's rollback for a commit.
                return Err(self.refuse_statement(&message).await);
            }
            Command::Savepoint(name) => {
                self.create_savepoint().await?;
                self.levels.push(Level {
                    name: name.clone(),
                    settings: self.settings.clone(),
                    is_read_only: self.is_read_only,
                });
                "SAVEPOINT"
            }
            Command::Release(name) => {
                let index = self.find_savepoint(name)?;
                if let Some(mut transaction) = self.lock_own_block().await? {
                    transaction.release_savepoint(index)?;
                }
                self.is_read_only = self.levels[index].is_read_only;
                self.levels.truncate(index);
                "RELEASE"
            }
            Command::RollbackTo(name) => {
                let index = self.find_savepoint(name)?;
                if let Some(mut transaction) = self.lock_own_block().await? {
                    transaction.roll_back_to_savepoint(index).await?;
                }
                self.levels.truncate(index + 1);
                self.restore_last_level();
                self.state = BlockState::Explicit;
                "ROLLBACK"
            }
            Command::SetTransaction { is_read_only } => {
                self.set_access_mode(*is_read_only).await?;
                "SET"
            }
            Command::Set {
                name,
                is_local,
                is_default,
            } => {
                let change = SettingChange::new(name.clone(), *is_local, *is_default);
                self.run_set(statement, &[change]).await?;
                "SET"
            }
            Command::Reset(name) => {
                self.run_reset(statement, name.as_deref()).await?;
                "RESET"
            }
            Command::DiscardAll
                if is_in_block || self.is_in_script || self.lock_own_block().await?.is_some() =>
            {
                let message = "DISCARD ALL cannot run inside a transaction block";
                return Err(GuestError::new("25001", message));
            }
            Command::DiscardAll => {
                self.settings = self.settings.get_startup_settings();
                self.held_cursors.clear();
                self.set_session_lock_flag(false);
                "DISCARD ALL"
            }
            Command::CloseAll => {
                self.held_cursors.clear();
                if self.lock_own_block().await?.is_some() {
                    let command = create_command("SELECT clonesafe_api.close_cursors()");
                    self.run_in_block(StatementKind::Query, vec![command])
                        .await?;
                }
                "CLOSE CURSOR ALL"
            }
            Command::Deallocate(None) => "DEALLOCATE ALL",
            Command::Deallocate(Some(_)) => "DEALLOCATE",
            Command::Ignored(tag) => tag,
            _ => "",
        })
    }

    async fn set_access_mode(&mut self, is_read_only: Option<bool>) -> Result<(), GuestError> {
        let Some(is_read_only) = is_read_only else {
            return Ok(());
        };
        if is_read_only
            && self.levels.len() == 1
            && let Some(mut transaction) = self.lock_own_block().await?
        {
            transaction.check_block_has_no_writes().await?;
        }
        // After the block's first statement, the server decides whether the mode may change.
        if self.lock_transaction().await?.is_some() {
            let mode = if is_read_only { "ONLY" } else { "WRITE" };
            let command = create_command(format!("SET TRANSACTION READ {mode}"));
            self.run_in_block(StatementKind::Query, vec![command])
                .await?;
        }
        self.is_read_only = is_read_only;
        Ok(())
    }

    /// Handles a Sync message, or the end of a simple query.
    pub(crate) async fn handle_sync(&mut self) -> Result<(), GuestError> {
        self.is_in_script = false;
        if self.state == BlockState::Implicit {
            return self.end_block(true).await;
        }
        // The block's next statement reports a failure of its transaction.
        let _ = self.release_standalone_backend().await;
        Ok(())
    }

    pub(crate) async fn fail_block(&mut self) {
        if self.state == BlockState::Implicit {
            return drop(self.end_block(false).await);
        }
        self.state = BlockState::Failed;
        self.restore_last_level();
        // Without a savepoint, nothing of the block can commit.
        if self.levels.len() == 1 {
            self.roll_back_block().await;
        }
    }

    fn restore_last_level(&mut self) {
        let level = &self.levels[self.levels.len() - 1];
        (self.settings, self.is_read_only) = (level.settings.clone(), level.is_read_only);
    }

    async fn commit_block(&mut self) -> Result<(), GuestError> {
        if let Some(mut transaction) = self.lock_own_block().await? {
            transaction.commit_block()?;
            if self.is_standalone && self.may_have_run_code {
                transaction.finish_standalone_block().await?;
            }
        }
        Ok(())
    }

    async fn roll_back_block(&mut self) {
        if let Ok(Some(mut transaction)) = self.lock_own_block().await {
            transaction.roll_back_block();
        }
        self.transaction = None;
    }

    pub(crate) async fn end_block(&mut self, is_commit: bool) -> Result<(), GuestError> {
        let mut result = Ok(());
        if is_commit {
            result = self.commit_block().await;
        } else {
            self.roll_back_block().await;
        }
        self.levels.truncate(1);
        (self.levels[0].is_read_only, self.may_have_run_code) = (false, false);
        if is_commit && result.is_ok() {
            self.settings.remove_local_settings();
            self.levels[0].settings.clone_from(&self.settings);
        } else {
            self.settings.clone_from(&self.levels[0].settings);
        }
        (self.state, self.is_read_only, self.transaction) = (BlockState::Implicit, false, None);
        result
    }

    fn find_savepoint(&self, name: &str) -> Result<usize, GuestError> {
        let index = self.levels[1..]
            .iter()
            .rposition(|level| level.name == name);
        let message = || format!("savepoint \"{name}\" does not exist");
        Ok(1 + index.ok_or_else(|| GuestError::new("3B001", &message()))?)
    }
}
