//! One connection's transaction block and settings, as its driver expects them from a server.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use clonesafe_protocol::postgres::{create_command, write_message, write_report};
use clonesafe_protocol::rpc::SqlStatement;
use tokio::sync::OwnedMutexGuard;

use crate::command::Command;
use crate::endpoint::WorkerState;
use crate::error::{FEATURE_NOT_SUPPORTED, GuestError, LIMIT_EXCEEDED};
use crate::frames::ConnectionId;
use crate::settings::{Scope, Setting, Settings};
use crate::transaction::{Caller, SharedTransaction, Transaction};

const MAX_SAVEPOINT_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq)]
enum BlockState {
    /// The statements since the last Sync, or those of one simple query.
    Implicit,
    Explicit,
    Failed,
}

pub(crate) struct Session {
    pub(crate) worker: Arc<WorkerState>,
    id: ConnectionId,
    state: BlockState,
    is_read_only: bool,
    settings: Settings,
    /// The start of the block and then its savepoints, each with its name and the settings there.
    levels: Vec<(String, Settings)>,
    /// The transaction in which the block has run a statement.
    transaction: Option<SharedTransaction>,
    /// ParameterStatus messages for the driver.
    pub(crate) parameter_statuses: BytesMut,
}

impl Session {
    pub(crate) fn new(worker: Arc<WorkerState>, id: ConnectionId, settings: Settings) -> Self {
        Self {
            worker,
            id,
            state: BlockState::Implicit,
            is_read_only: false,
            levels: vec![(String::new(), settings.clone())],
            settings,
            transaction: None,
            parameter_statuses: BytesMut::new(),
        }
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
        let mut output = BytesMut::new();
        match command {
            Command::Unsupported(message) => {
                return Err(GuestError::new(FEATURE_NOT_SUPPORTED, message));
            }
            Command::Other => return self.run_statement(statement).await,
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
            Command::Begin { .. } if is_in_block => {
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
                let message =
                    format!("a transaction block can have {MAX_SAVEPOINT_COUNT} savepoints");
                return Err(GuestError::new(LIMIT_EXCEEDED, &message));
            }
            Command::Savepoint(name) => {
                self.levels.push((name.clone(), self.settings.clone()));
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
                    transaction.roll_back_frames(self.id, index)?;
                }
                self.levels.truncate(index + 1);
                (self.state, self.settings) = (BlockState::Explicit, self.levels[index].1.clone());
                "ROLLBACK"
            }
            Command::SetTransaction { is_read_only } => {
                self.is_read_only = is_read_only.unwrap_or(self.is_read_only);
                "SET"
            }
            Command::Set { name, is_local } => {
                self.apply_setting(name, *is_local, statement).await?;
                "SET"
            }
            Command::Reset(name) => {
                self.reset_settings(name.as_deref());
                "RESET"
            }
            Command::DiscardAll => {
                self.reset_settings(None);
                "DISCARD ALL"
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
            (Ok(Some(mut transaction)), true) => transaction.release_frames(self.id, 0),
            (Ok(Some(mut transaction)), false) => transaction.roll_back_frames(self.id, 0),
            (Err(error), true) => Err(error),
            _ => Ok(()),
        };
        self.levels.truncate(1);
        if is_commit && result.is_ok() {
            self.settings.remove_settings(Scope::Block, None);
            self.levels[0].1.clone_from(&self.settings);
        } else {
            self.settings.clone_from(&self.levels[0].1);
        }
        (self.state, self.is_read_only, self.transaction) = (BlockState::Implicit, false, None);
        result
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

    async fn run_statement(&mut self, statement: SqlStatement) -> Result<Bytes, GuestError> {
        if statement.is_executed {
            self.worker.record_statement(&statement);
        }
        let mut transaction = self.lock_transaction().await?;
        if transaction.is_none() {
            self.transaction = self.worker.join_transaction(self.id);
            if let Some(joined) = self.transaction.clone() {
                let joined = joined.lock_owned().await;
                transaction = joined.has_discarded_writes.is_none().then_some(joined);
                self.transaction.take_if(|_| transaction.is_none());
            }
        }
        let caller = Caller {
            id: self.id,
            depth: self.levels.len(),
            is_read_only: self.is_read_only,
            is_implicit: self.state == BlockState::Implicit,
            settings: &self.settings,
        };
        let output = match transaction {
            Some(mut transaction) => {
                let result = transaction.run_statement(&caller, statement).await;
                self.worker.membership.record_statement_end(self.id);
                result?
            }
            None => Transaction::run_standalone(&self.worker, &self.settings, statement).await?,
        };
        self.parameter_statuses.extend(output.parameter_statuses);
        Ok(output.messages)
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
        match transaction.has_discarded_writes {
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

    async fn apply_setting(
        &mut self,
        name: &str,
        is_local: bool,
        statement: SqlStatement,
    ) -> Result<(), GuestError> {
        let mut settings = self.settings.clone();
        settings.add_setting(Setting {
            scope: if is_local {
                Scope::Block
            } else {
                Scope::Session
            },
            name: name.to_owned(),
            _charge: self.worker.budget.charge_bytes(statement.text.len())?,
            text: Bytes::copy_from_slice(&statement.text),
        })?;
        // The server reports only net changes, so it must have this connection's values first.
        self.run_statement(create_command("")).await?;
        let previous = std::mem::replace(&mut self.settings, settings);
        // Applying the new list validates the setting.
        if let Err(error) = self.run_statement(create_command("")).await {
            self.settings = previous;
            return Err(error);
        }
        Ok(())
    }

    fn reset_settings(&mut self, name: Option<&str>) {
        self.settings.remove_settings(Scope::Session, name);
        self.settings.remove_settings(Scope::Block, name);
    }

    fn find_savepoint(&self, name: &str) -> Result<usize, GuestError> {
        let index = self.levels[1..].iter().rposition(|level| level.0 == name);
        let message = || format!("savepoint \"{name}\" does not exist");
        Ok(1 + index.ok_or_else(|| GuestError::new("3B001", &message()))?)
    }
}
