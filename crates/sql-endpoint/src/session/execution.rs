//! Runs a connection's statements in the transaction to which its current message belongs.

use std::sync::Arc;

use bytes::Bytes;
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout_at};

use super::{BlockState, Session};
use crate::command::StatementKind;
use crate::error::{GuestError, find_error_code, find_error_field};
use crate::settings::{Scope, Settings};
use crate::transaction::{BackendPortal, Caller, Transaction, create_notification_error};

const EARLY_BLOCK_MESSAGE: &str = "SQL rule 2: a block was open when the invocation began, and cannot \
    join its transaction; end each block of a hook or a background thread";
const DISCARDED_BLOCK_MESSAGE: &str = "this transaction block was still open when an earlier \
    invocation ended, and its writes were rolled back; commit before the handler returns";

type LockedTransaction = OwnedMutexGuard<Transaction>;

impl Session {
    /// Runs `statements` in the connection's block, once that has the session.
    pub(super) async fn run_in_block(
        &mut self,
        kind: StatementKind,
        statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        let worker = self.worker.clone();
        let _statement = worker.boundary.begin_statement(self.id);
        let mut transaction = self.acquire_session().await?;
        if kind == StatementKind::Notification && transaction.is_read_only() {
            return Err(create_notification_error());
        }
        self.set_session_lock_flag(true);
        let result = (transaction.run_in_block(&self.create_caller(), kind, statements)).await;
        let response = self.check_cancellation().and(result)?;
        self.settings
            .add_reported_settings(&response.parameter_statuses, &worker.budget)?;
        Ok(response)
    }

    /// Runs `statements`, which read no table and change at most settings, without beginning a block.
    pub(super) async fn run_without_block(
        &mut self,
        statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        if self.lock_own_block().await?.is_some() {
            return self.run_in_block(StatementKind::Query, statements).await;
        }
        self.run_isolated(&self.settings.clone(), statements).await
    }

    async fn run_isolated(
        &mut self,
        settings: &Settings,
        statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        let worker = self.worker.clone();
        let _statement = worker.boundary.begin_statement(self.id);
        let mut transaction = self.join_transaction().await?;
        let result = transaction
            .describe_or_run_isolated(settings, statements)
            .await;
        self.transaction
            .take_if(|_| transaction.get_owner_id() != Some(self.id));
        result
    }

    pub(super) async fn create_savepoint(&mut self) -> Result<(), GuestError> {
        let worker = self.worker.clone();
        let _statement = worker.boundary.begin_statement(self.id);
        let mut transaction = self.acquire_session().await?;
        transaction.create_savepoint(&self.create_caller()).await
    }

    /// Has the server parse all of `script`.
    pub(crate) async fn check_syntax(&mut self, script: Bytes) -> Result<(), GuestError> {
        let describe = SqlStatement {
            text: script,
            ..SqlStatement::default()
        };
        // The server refuses a valid script too, for having several statements, but names no position.
        let mut settings = self.settings.clone();
        if settings.get_value("exit_on_error").is_some() {
            settings.push_setting(Scope::Block, "exit_on_error", "off", &self.worker.budget)?;
        }
        match self.run_isolated(&settings, vec![describe]).await {
            Err(error)
                if find_error_code(&error.0) == Some("42601")
                    && find_error_field(&error.0, b'P').is_some() =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Returns the handle for a portal that the last statement has opened.
    pub(crate) async fn track_portal(&self, name: Bytes) -> Option<BackendPortal> {
        Some(self.transaction.as_ref()?.lock().await.track_portal(name))
    }

    /// Returns whether a write would commit with the next Sync.
    pub(crate) async fn has_implicit_write(&mut self) -> bool {
        match self.lock_own_block().await {
            Ok(Some(mut transaction)) => transaction.has_implicit_write().await,
            _ => false,
        }
    }

    /// Returns a server's error for the statement `text`, whose result no longer has its described columns.
    /// Unless the driver then prepares and runs it again, a new worker serves the request.
    pub(crate) async fn reject_outdated_statement(&mut self, text: &Bytes) -> GuestError {
        let worker = self.worker.clone();
        match worker.budget.reserve_bytes(text.len()) {
            Ok(permit) if worker.boundary.is_in_invocation(self.id) => {
                (worker.outdated_statements.lock()).insert((self.id, text.clone()), permit);
            }
            _ => {
                if let Ok(mut transaction) = self.join_transaction().await {
                    transaction.reject_outdated_worker(&worker, text);
                }
            }
        }
        GuestError::create_outdated()
    }

    /// Records that the statement `text` has run with the columns that the driver expects.
    pub(crate) fn record_current_statement(&self, text: &Bytes) {
        let mut statements = self.worker.outdated_statements.lock();
        statements.retain(|(id, outdated_text), _| *id != self.id || outdated_text != text);
    }

    /// Outside an invocation, an open block keeps a backend only if it cannot yield.
    pub(super) async fn release_standalone_backend(&mut self) -> Result<(), GuestError> {
        if let Some(transaction) = self.transaction.clone().filter(|_| self.is_standalone)
            && transaction.lock().await.yield_block().await?
        {
            self.transaction = None;
        }
        Ok(())
    }

    fn create_caller(&self) -> Caller<'_> {
        Caller {
            id: self.id,
            depth: self.levels.len(),
            is_read_only: self.is_read_only,
            is_implicit: self.state == BlockState::Implicit,
            settings: &self.settings,
        }
    }

    /// The backend is not interrupted, so a cancelled statement is rolled back when it has ended.
    fn check_cancellation(&self) -> Result<(), GuestError> {
        match self.worker.boundary.take_cancel_request(self.id) {
            true => Err(GuestError::create_cancelled()),
            false => Ok(()),
        }
    }

    /// Waits until no other connection's block has the session.
    async fn acquire_session(&mut self) -> Result<LockedTransaction, GuestError> {
        let (started_at, worker) = (Instant::now(), self.worker.clone());
        loop {
            let mut transaction = self.join_transaction().await?;
            if let Some(owner_id) = transaction.get_owner_id().filter(|id| *id != self.id) {
                drop(transaction);
                worker.boundary.wait_for_input(owner_id).await;
                transaction = self.join_transaction().await?;
            }
            self.check_cancellation()
                .inspect_err(|_| transaction.leave_queue(self.id))?;
            let Some((mut receiver, time)) =
                transaction.request_session(self.id, started_at).await?
            else {
                return Ok(transaction);
            };
            drop(transaction);
            tokio::select! {
                _ = timeout_at(time, receiver.changed()) => {}
                () = worker.boundary.wait_for_cancel(self.id) => {}
            }
        }
    }

    /// Returns the transaction for the current message.
    pub(super) async fn join_transaction(&mut self) -> Result<LockedTransaction, GuestError> {
        if self.is_standalone
            && self.transaction.is_some()
            && let Some(invocation) = self.worker.join_transaction(self.id)
        {
            let is_function_fault = self.release_standalone_backend().await.is_ok();
            if self.transaction.is_some() {
                let mut invocation = invocation.lock().await;
                return Err(invocation.fail_invocation(EARLY_BLOCK_MESSAGE, is_function_fault));
            }
        }
        loop {
            if let Some(transaction) = self.lock_transaction().await? {
                return Ok(transaction);
            }
            let invocation = self.worker.join_transaction(self.id);
            self.is_standalone = invocation.is_none();
            let create_standalone =
                || Arc::new(Transaction::create_standalone(&self.worker).into());
            self.transaction = Some(invocation.unwrap_or_else(create_standalone));
        }
    }

    /// Returns the transaction if the connection's block has its session.
    pub(super) async fn lock_own_block(&mut self) -> Result<Option<LockedTransaction>, GuestError> {
        let transaction = self.lock_transaction().await?;
        Ok(transaction.filter(|transaction| transaction.get_owner_id() == Some(self.id)))
    }

    /// Returns the transaction that the block has joined. A block that only read continues after the
    /// end of that invocation. One that wrote can then only be rolled back.
    pub(super) async fn lock_transaction(
        &mut self,
    ) -> Result<Option<LockedTransaction>, GuestError> {
        let Some(transaction) = self.transaction.clone() else {
            return Ok(None);
        };
        let transaction = transaction.lock_owned().await;
        if transaction.discarded_id == Some(self.id) {
            return Err(GuestError::new("25P02", DISCARDED_BLOCK_MESSAGE));
        }
        self.transaction.take_if(|_| transaction.is_finished);
        Ok(Some(transaction).filter(|transaction| !transaction.is_finished))
    }
}
