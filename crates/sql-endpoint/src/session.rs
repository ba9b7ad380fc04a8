//! One connection's transaction block and settings, as its driver expects them from a server.

use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::{create_command, write_message, write_report};
use clonesafe_protocol::rpc::SqlStatement;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, timeout_at};

use crate::command::Command;
use crate::effects::{CursorUse, Effects, Kind};
use crate::endpoint::WorkerState;
use crate::error::{
    FEATURE_NOT_SUPPORTED, GuestError, LIMIT_EXCEEDED, find_error_code, find_error_field,
};
use crate::frames::ConnectionId;
use crate::setting_changes::list_set_config_names;
use crate::settings::{REPORTED_SETTINGS, Scope, Settings, UNLISTED_NAME};
use crate::transaction::{Attempt, Caller, SharedTransaction, Transaction};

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
    is_read_only: bool,
    settings: Settings,
    levels: Vec<Level>,
    /// The transaction in which the block has run a statement.
    transaction: Option<SharedTransaction>,
    /// The block has a statement whose text shows a write.
    has_written: bool,
    /// What the driver was last told.
    reported_settings: Settings,
    /// The last transaction in which a statement may have created a temporary table.
    table_transaction: Weak<Mutex<Transaction>>,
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
            has_written: false,
            reported_settings: Settings::default(),
            table_transaction: Weak::new(),
        }
    }

    /// Has the server check and normalize those settings of the handshake that it would report. A
    /// driver encodes its values by them.
    pub(crate) async fn load_reported_settings(&mut self) -> Result<(), GuestError> {
        let names = REPORTED_SETTINGS
            .iter()
            .filter(|(name, _)| self.settings.get_value(name).is_some());
        let names = Vec::from_iter(names.map(|(name, _)| (Scope::Startup, (*name).to_owned())));
        if !names.is_empty() {
            self.run_statement(create_command(""), &Effects::default(), &names)
                .await?;
        }
        Ok(())
    }

    /// Writes a ParameterStatus message for each change since the last call.
    pub(crate) fn write_statuses(&mut self, output: &mut BytesMut) {
        self.settings
            .write_statuses(&self.reported_settings, output);
        self.reported_settings.clone_from(&self.settings);
    }

    /// Returns whether the block's statements run in an invocation's transaction.
    pub(crate) fn has_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    /// A server parses all of `script` before it runs any of it.
    pub(crate) async fn check_syntax(&mut self, script: Bytes) -> Result<(), GuestError> {
        let Some(mut transaction) = self.join_transaction().await.unwrap_or_default() else {
            return Ok(());
        };
        let describe = SqlStatement {
            text: script,
            ..SqlStatement::default()
        };
        let response = transaction
            .run_isolated(&self.settings, true, vec![describe])
            .await?;
        // The server refuses a valid script too, for having several statements, but names no position.
        match response.outputs.into_iter().next_back() {
            Some(output)
                if find_error_code(&output) == Some("42601")
                    && find_error_field(&output, b'P').is_some() =>
            {
                Err(GuestError(output))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns whether no block is open, and no command since the last Sync has left an effect.
    pub(crate) fn is_idle(&self) -> bool {
        self.state == BlockState::Implicit
            && !self.is_read_only
            && self
                .settings
                .create_change(&self.levels[0].settings)
                .is_none()
    }

    /// Returns whether a write would commit with the next Sync.
    pub(crate) fn has_implicit_write(&self) -> bool {
        self.state == BlockState::Implicit && self.has_written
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
        effects: &Effects,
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
        let mut output = BytesMut::new();
        match command {
            Command::Unsupported(message) => {
                return Err(GuestError::new(FEATURE_NOT_SUPPORTED, message));
            }
            Command::Other if statement.is_executed => {
                self.worker.record_statement(&statement);
                let names = list_set_config_names(effects, &statement)?;
                self.has_written |= effects.kind >= Kind::Write;
                return self.run_statement(statement, effects, &names).await;
            }
            Command::Other => {
                // A portal on the backend takes its snapshot here, as a cursor does.
                let is_opened = !statement.portal_name.is_empty()
                    && !statement.is_continued
                    && effects.kind == Kind::Read;
                let effects = Effects {
                    cursor_use: is_opened.then_some(CursorUse::Declare),
                    has_from_clause: is_opened,
                    ..Effects::default()
                };
                return self.run_statement(statement, &effects, &[]).await;
            }
            _ if statement.binding.is_empty() => write_message(&mut output, b't', &[&[0, 0]]),
            _ => {}
        }
        write_message(&mut output, b'n', &[]);
        if statement.is_executed {
            match self
                .emulate_command(command, statement, &mut output)
                .await?
            {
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
            Command::Begin { is_read_only } if is_in_block => {
                self.is_read_only |= *is_read_only;
                write_report(
                    output,
                    "WARNING",
                    "25001",
                    "there is already a transaction in progress",
                );
                "BEGIN"
            }
            Command::Begin { is_read_only } => {
                (self.state, self.is_read_only) = (BlockState::Explicit, *is_read_only);
                "BEGIN"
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
                if *is_chained && is_in_block {
                    (self.state, self.is_read_only) = (BlockState::Explicit, was_read_only);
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
                return Err(match self.join_transaction().await? {
                    Some(mut transaction) => transaction.fail_invocation(&message, true),
                    None => GuestError::new(LIMIT_EXCEEDED, &message),
                });
            }
            Command::Savepoint(name) => {
                self.levels.push(Level {
                    name: name.clone(),
                    settings: self.settings.clone(),
                    is_read_only: self.is_read_only,
                });
                "SAVEPOINT"
            }
            Command::Release(name) => {
                let index = self.find_savepoint(name)?;
                if let Some(mut transaction) = self.lock_transaction().await? {
                    transaction.release_frames(self.id, index)?;
                }
                self.levels.truncate(index);
                "RELEASE"
            }
            Command::RollbackTo(name) => {
                let index = self.find_savepoint(name)?;
                if let Some(mut transaction) = self.lock_transaction().await? {
                    transaction.roll_back_block(self.id, index)?;
                }
                self.levels.truncate(index + 1);
                let level = &self.levels[index];
                (self.settings, self.is_read_only) = (level.settings.clone(), level.is_read_only);
                self.state = BlockState::Explicit;
                "ROLLBACK"
            }
            Command::SetTransaction { is_read_only } => {
                self.is_read_only = is_read_only.unwrap_or(self.is_read_only);
                "SET"
            }
            Command::Set {
                name,
                is_local,
                is_default,
            } => {
                let scope = if *is_local {
                    Scope::Block
                } else {
                    Scope::Session
                };
                match self
                    .settings
                    .get_startup_value(name)
                    .filter(|_| *is_default)
                {
                    Some(value) => {
                        let value = value.to_owned();
                        self.settings
                            .add_setting(scope, name, &value, &self.worker.budget)?;
                    }
                    None => {
                        let names = [(scope, name.clone())];
                        self.run_statement(statement, &Effects::default(), &names)
                            .await?;
                    }
                }
                "SET"
            }
            Command::Reset(name) => {
                if name.is_some() && self.settings.get_value(UNLISTED_NAME).is_some() {
                    self.run_statement(statement, &Effects::default(), &[])
                        .await?;
                }
                self.reset_settings(name.as_deref());
                "RESET"
            }
            Command::DiscardAll => {
                self.reset_settings(None);
                self.discard_tables().await;
                "DISCARD ALL"
            }
            Command::CloseAll => {
                if let Some(mut transaction) = self.lock_transaction().await? {
                    transaction.close_cursors(self.id);
                }
                "CLOSE CURSOR ALL"
            }
            Command::Deallocate(None) => "DEALLOCATE ALL",
            Command::Deallocate(Some(_)) => "DEALLOCATE",
            Command::Ignored(tag) => tag,
            Command::Empty | Command::Other | Command::Unsupported(_) => "",
        })
    }

    /// Handles a Sync message, or the end of a simple query.
    pub(crate) async fn end_implicit_block(&mut self) -> Result<(), GuestError> {
        match self.state {
            BlockState::Implicit => self.end_block(true).await,
            _ => Ok(()),
        }
    }

    pub(crate) async fn fail_block(&mut self) {
        match self.state {
            BlockState::Implicit => drop(self.end_block(false).await),
            _ => self.state = BlockState::Failed,
        }
    }

    pub(crate) async fn end_block(&mut self, is_commit: bool) -> Result<(), GuestError> {
        let result = match (self.lock_transaction().await, is_commit) {
            (Ok(Some(transaction)), true) => self.commit_block(transaction).await,
            (Ok(Some(mut transaction)), false) => transaction.roll_back_block(self.id, 0),
            (Err(error), true) => Err(error),
            _ => Ok(()),
        };
        self.levels.truncate(1);
        self.has_written = false;
        if is_commit && result.is_ok() {
            self.settings.remove_settings(Scope::Block, None);
            self.levels[0].settings.clone_from(&self.settings);
        } else {
            self.settings.clone_from(&self.levels[0].settings);
        }
        (self.state, self.is_read_only, self.transaction) = (BlockState::Implicit, false, None);
        result
    }

    /// Commits the block once its deferred triggers need no lock of another one.
    async fn commit_block(
        &mut self,
        mut transaction: OwnedMutexGuard<Transaction>,
    ) -> Result<(), GuestError> {
        let started_at = Instant::now();
        let effects = Effects {
            kind: Kind::Other,
            ..Effects::default()
        };
        loop {
            let caller = self.create_caller(&effects, &[], started_at);
            let retry_time = match transaction.prepare_commit(&caller).await {
                Ok(Some(time)) => time,
                Ok(None) => {
                    if let Some(settings) = transaction.take_final_settings(self.id) {
                        self.settings = settings;
                    }
                    return transaction.commit_block(self.id, &self.settings);
                }
                Err(error) => {
                    return transaction.roll_back_block(self.id, 0).and(Err(error));
                }
            };
            self.set_in_statement(true);
            wait_for_block_end(transaction, retry_time).await;
            self.set_in_statement(false);
            match self.lock_transaction().await? {
                Some(locked) => transaction = locked,
                None => return Ok(()),
            }
        }
    }

    fn create_caller<'a>(
        &'a self,
        effects: &'a Effects,
        setting_names: &'a [(Scope, String)],
        started_at: Instant,
    ) -> Caller<'a> {
        Caller {
            id: self.id,
            depth: self.levels.len(),
            is_read_only: self.is_read_only,
            is_implicit: self.state == BlockState::Implicit,
            settings: &self.settings,
            worker: &self.worker,
            effects,
            setting_names,
            started_at,
        }
    }

    fn set_in_statement(&self, value: bool) {
        let membership = &self.worker.membership;
        membership.update_member(self.id, |member, _| member.is_in_statement = value);
    }

    pub(crate) async fn discard_tables(&mut self) {
        if let Some(transaction) = std::mem::take(&mut self.table_transaction).upgrade() {
            transaction.lock().await.discard_tables(self.id);
        }
    }

    /// Returns the error for a statement whose result no longer has its described columns.
    pub(crate) async fn reject_outdated_statement(&mut self) -> GuestError {
        if let Ok(Some(mut transaction)) = self.lock_transaction().await {
            transaction.reject_outdated_worker();
        }
        GuestError::new(
            FEATURE_NOT_SUPPORTED,
            "cached plan must not change result type",
        )
    }

    async fn run_statement(
        &mut self,
        statement: SqlStatement,
        effects: &Effects,
        setting_names: &[(Scope, String)],
    ) -> Result<Bytes, GuestError> {
        self.set_in_statement(true);
        let result = async {
            self.load_unlisted_values(setting_names).await?;
            self.repeat_statement(statement, effects, setting_names)
                .await
        }
        .await;
        self.set_in_statement(false);
        self.worker.membership.record_statement_end(self.id);
        result
    }

    /// Reads the session values that only the backend knows, before local ones hide them.
    async fn load_unlisted_values(&mut self, names: &[(Scope, String)]) -> Result<(), GuestError> {
        let settings = &self.settings;
        if settings.get_value(UNLISTED_NAME).is_none() || settings.has_unknown_values(Scope::Block)
        {
            return Ok(());
        }
        let is_new = |(scope, name): &&(Scope, String)| {
            *scope == Scope::Block && settings.list_local_names().all(|local| local != name)
        };
        let names = Vec::from_iter(
            names
                .iter()
                .filter(is_new)
                .map(|(_, name)| (Scope::Session, name.clone())),
        );
        if !names.is_empty() {
            self.repeat_statement(create_command(""), &Effects::default(), &names)
                .await?;
        }
        Ok(())
    }

    /// Runs the statement once no other connection's block is in its way.
    async fn repeat_statement(
        &mut self,
        mut statement: SqlStatement,
        effects: &Effects,
        setting_names: &[(Scope, String)],
    ) -> Result<Bytes, GuestError> {
        let (started_at, mut has_waited_for_input) = (Instant::now(), false);
        let output = loop {
            let transaction = self.join_transaction().await?;
            let fetch_effects = (transaction.as_ref())
                .and_then(|locked| locked.find_fetch_effects(self.id, effects));
            let caller = self.create_caller(
                fetch_effects.as_ref().unwrap_or(effects),
                setting_names,
                started_at,
            );
            let Some(mut transaction) = transaction else {
                // The portal would end with this statement's own transaction.
                if !statement.is_continued {
                    (statement.portal_name, statement.max_row_count) = Default::default();
                }
                break Transaction::run_standalone(&caller, statement).await?;
            };
            let (membership, stateful_ids) = (
                &self.worker.membership,
                transaction.list_stateful_ids(self.id),
            );
            if !stateful_ids.is_empty() && !std::mem::replace(&mut has_waited_for_input, true) {
                drop(transaction);
                membership.wait_for_input(&stateful_ids).await;
                continue;
            }
            Transaction::check_cancellation(&caller)?;
            let retry_time = match transaction.run_statement(&caller, &statement).await? {
                Attempt::Finished(output) => break output,
                Attempt::Blocked(time) => time,
            };
            tokio::select! {
                () = wait_for_block_end(transaction, retry_time) => {}
                () = membership.wait_for_cancel(self.id) => {}
            }
        };
        if let Some(transaction) = self
            .transaction
            .as_ref()
            .filter(|_| effects.may_take_locks())
        {
            self.table_transaction = Arc::downgrade(transaction);
        }
        self.settings = output.settings;
        Ok(output.messages)
    }

    /// Returns the transaction for the current message, or `None` outside an invocation.
    async fn join_transaction(
        &mut self,
    ) -> Result<Option<OwnedMutexGuard<Transaction>>, GuestError> {
        if let Some(transaction) = self.lock_transaction().await? {
            return Ok(Some(transaction));
        }
        self.transaction = self.worker.join_transaction(self.id);
        self.lock_transaction().await
    }

    /// Returns the transaction that holds the block's frames. A block that only read continues
    /// after the end of that invocation. One that wrote can then only be rolled back.
    async fn lock_transaction(
        &mut self,
    ) -> Result<Option<OwnedMutexGuard<Transaction>>, GuestError> {
        let Some(transaction) = self.transaction.clone() else {
            return Ok(None);
        };
        let transaction = transaction.lock_owned().await;
        let discarded_ids = transaction.discarded_ids.as_ref();
        match discarded_ids.map(|ids| ids.contains(&self.id)) {
            None => Ok(Some(transaction)),
            Some(false) => {
                self.transaction = None;
                Ok(None)
            }
            Some(true) => {
                let message = "this transaction block was still open when an earlier invocation \
                    ended, and its writes were rolled back; commit before the handler returns";
                Err(GuestError::new("25P02", message))
            }
        }
    }

    fn reset_settings(&mut self, name: Option<&str>) {
        self.settings.remove_settings(Scope::Session, name);
        self.settings.remove_settings(Scope::Block, name);
    }

    fn find_savepoint(&self, name: &str) -> Result<usize, GuestError> {
        let index = self.levels[1..]
            .iter()
            .rposition(|level| level.name == name);
        let message = || format!("savepoint \"{name}\" does not exist");
        Ok(1 + index.ok_or_else(|| GuestError::new("3B001", &message()))?)
    }
}

/// Unlocks `transaction`, and returns when one of its blocks ends or at `deadline`.
async fn wait_for_block_end(mut transaction: OwnedMutexGuard<Transaction>, deadline: Instant) {
    transaction.record_wait(deadline);
    let mut block_end = transaction.block_end_signal.subscribe();
    drop(transaction);
    let _ = timeout_at(deadline, block_end.changed()).await;
}
