//! Commits or rolls back the transaction of an invocation whose handler has returned.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::{CommitItem, CommitResult, RequestKey, SqlFailure, SqlRollback};
use tokio::time::Instant;

use super::block::BlockContents;
use super::{SharedTransaction, Transaction};
use crate::endpoint::WorkerState;
use crate::invocation_boundary::PendingStatements;

pub enum TransactionOutcome {
    /// The ledger's result for the request. Its status is unspecified if the outcome is unknown.
    Decided(CommitResult),
    /// The transaction is rolled back, as it was asked to.
    RolledBack,
    /// The transaction is rolled back, whatever the handler has returned.
    Failed(SqlFailure),
}

/// The transaction of an invocation whose handler has returned.
pub struct UsedTransaction {
    worker: Arc<WorkerState>,
    transaction: SharedTransaction,
    pending: PendingStatements,
    abort_cause: Option<&'static str>,
}

impl UsedTransaction {
    pub(crate) fn new(
        worker: Arc<WorkerState>,
        transaction: SharedTransaction,
        pending: PendingStatements,
        abort_cause: Option<&'static str>,
    ) -> Self {
        Self {
            worker,
            transaction,
            pending,
            abort_cause,
        }
    }

    pub async fn commit_item(self, item: CommitItem) -> TransactionOutcome {
        self.finish_transaction(End::Commit(item)).await
    }

    /// With a `key`, the outcome is `Decided` if another execution has committed that request.
    pub async fn roll_back(self, key: Option<RequestKey>) -> TransactionOutcome {
        self.finish_transaction(End::Rollback(SqlRollback { key }))
            .await
    }

    async fn finish_transaction(self, end: End) -> TransactionOutcome {
        let mut transaction = self.transaction.lock().await;
        if let Some(cause) = self.abort_cause {
            transaction.abort_invocation(cause);
        }
        for ((_, text), _) in self.worker.outdated_statements.lock().drain() {
            transaction.reject_outdated_worker(&self.worker, &text);
        }
        let has_lost_statement = transaction.discard_open_block(&self.worker).await;
        if (has_lost_statement || self.pending.has_lost_message) && matches!(end, End::Commit(_)) {
            let message = "the handler returned before its driver had sent a whole statement and \
                its Sync message; wait for the result of each statement";
            let has_time_left = Instant::now() < transaction.remote.begin.deadline;
            transaction.fail_invocation(message, has_time_left);
        }
        let is_connected = |id| self.worker.boundary.is_connected(id);
        if transaction.has_committed_block
            && transaction.last_owner_id.is_some_and(is_connected)
            && transaction.has_session_code().await
        {
            self.worker.is_inconsistent.store(true, Ordering::Relaxed);
        }
        // Any earlier block with such a lock has failed the invocation.
        if !is_injected("skip_sql_last_block_check")
            && (transaction.last_owner_id)
                .is_some_and(|id| self.worker.boundary.may_hold_session_lock(id))
        {
            transaction.queue_session_lock_check();
        }
        transaction.send_end(end).await
    }
}

impl Transaction {
    /// Has a new worker serve the request. That finds each connection reset that had prepared `text` in the image.
    pub(crate) fn reject_outdated_worker(&mut self, worker: &WorkerState, text: &[u8]) {
        worker.image_sessions.mark_outdated(text);
        let message = "a migration has changed the result of a prepared statement";
        self.fail_invocation(message, false);
    }

    /// Has another execution serve the request, even after a fault of the function.
    fn abort_invocation(&mut self, message: &str) {
        self.failure.take_if(|failure| failure.is_function_fault);
        self.fail_invocation(message, false);
    }

    async fn send_end(&mut self, end: End) -> TransactionOutcome {
        // The handler's result may depend on one, and `failure` records a difference.
        if !self.unverified_descriptions.is_empty() {
            let _ = self.send_pending_commands().await;
        }
        self.pending_commands.extend(self.create_constraint_check());
        if !self.remote.wait_for_read_confirmation().await {
            self.abort_invocation("the primary on which the transaction failed may be deposed");
        }
        let mut failure = self.failure.clone();
        // A function error is final, so the ledger must confirm that the request is not committed.
        let end = match (&failure, end) {
            (Some(failure), _) if !failure.is_function_fault => None,
            (Some(_), End::Commit(item)) => Some(End::Rollback(SqlRollback { key: item.key })),
            (_, end) => Some(end),
        };
        if let Some(end) = end {
            // The other party of a deadlock can commit only after this rollback. So the request is
            // retried, instead of answered with the handler's error.
            let (commands, retry_cause) = match end {
                End::Commit(_) => (std::mem::take(&mut self.pending_commands), None),
                // A read ends in a rollback, even if it succeeds.
                End::Rollback(_)
                    if self.is_read_only() && self.last_owner_id.is_some() && failure.is_none() =>
                {
                    (
                        std::mem::take(&mut self.pending_commands),
                        self.transient_error,
                    )
                }
                End::Rollback(_) => (Vec::new(), self.transient_error),
            };
            let Some(response) = self.remote.send_request(commands, Some(end)).await else {
                return TransactionOutcome::Decided(CommitResult::default());
            };
            if let Some(result) = response.commit_result {
                return TransactionOutcome::Decided(result);
            }
            if let Some(output) = response.outputs.last().filter(|_| response.has_error) {
                self.fail_by_command_error(output);
                failure.clone_from(&self.failure);
            }
            failure = response
                .failure
                .or(failure)
                .or(retry_cause.map(|cause| SqlFailure {
                    message: cause.to_owned(),
                    is_function_fault: false,
                }));
        }
        self.remote.roll_back_in_background();
        failure.map_or(TransactionOutcome::RolledBack, TransactionOutcome::Failed)
    }

    /// Returns whether the open block has an effect that its driver takes as committed, because only
    /// the Sync message is missing.
    pub(crate) async fn has_implicit_write(&mut self) -> bool {
        match &self.block {
            Some(block) if block.is_implicit => {
                block.has_command || self.find_final_contents().await == BlockContents::Writes
            }
            _ => false,
        }
    }

    async fn find_final_contents(&mut self) -> BlockContents {
        self.inspect_block().await.unwrap_or(BlockContents::Writes)
    }

    /// Rolls back the block that is still open, as a server does when its connection closes. Returns
    /// the earlier result of [`Self::has_implicit_write`].
    async fn discard_open_block(&mut self, worker: &WorkerState) -> bool {
        // These stay if the future is dropped.
        (self.is_finished, self.discarded_id) = (true, self.get_owner_id());
        self.queue_signal.send_replace(());
        if self.block.is_none() {
            return false;
        }
        let has_implicit_write = self.has_implicit_write().await;
        let contents = self.find_final_contents().await;
        self.discarded_id
            .take_if(|_| contents != BlockContents::Writes);
        if contents == BlockContents::State {
            worker.is_inconsistent.store(true, Ordering::Relaxed);
        }
        self.roll_back_block();
        has_implicit_write
    }
}
