//! Commits or rolls back the transaction of an invocation whose handler has returned.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::{
    CommitItem, CommitResult, CommitStatus, RequestKey, SqlFailure, SqlRollback,
};

use tokio::time::Instant;

use super::{SharedTransaction, Transaction};
use crate::endpoint::WorkerState;
use crate::literals::list_values;
use crate::membership::Remainder;

/// A savepoint gets a transaction ID, and a lock on it, with its first write.
const WRITE_COUNT_SQL: &str = "SELECT pg_catalog.count(transactionid) FROM pg_catalog.pg_locks \
    WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()";

pub enum Conclusion {
    /// The ledger's result for the request. Its status is unspecified if the outcome is unknown.
    Decided(CommitResult),
    /// The transaction is rolled back, as it was asked to.
    RolledBack,
    /// The transaction is rolled back, whatever the handler has returned.
    Failed {
        failure: SqlFailure,
        is_worker_outdated: bool,
    },
}

/// The transaction of an invocation whose handler has returned.
pub struct UsedTransaction {
    worker: Arc<WorkerState>,
    transaction: SharedTransaction,
    remainder: Remainder,
}

impl UsedTransaction {
    pub(crate) fn new(
        worker: Arc<WorkerState>,
        transaction: SharedTransaction,
        remainder: Remainder,
    ) -> Self {
        Self {
            worker,
            transaction,
            remainder,
        }
    }

    pub async fn commit_item(self, item: CommitItem) -> Conclusion {
        self.conclude_transaction(End::Commit(item)).await
    }

    /// With a `key`, the conclusion is `Decided` if another execution has committed that request.
    pub async fn roll_back(self, key: Option<RequestKey>) -> Conclusion {
        self.conclude_transaction(End::Rollback(SqlRollback { key }))
            .await
    }

    async fn conclude_transaction(self, end: End) -> Conclusion {
        let mut transaction = self.transaction.lock().await;
        let has_lost_statement = transaction.close_blocks().await;
        if (has_lost_statement || self.remainder.has_lost_message) && matches!(end, End::Commit(_))
        {
            let message = "the handler returned before its driver had sent a whole statement and \
                its Sync message; wait for the result of each statement";
            let has_time_left = Instant::now() < transaction.remote.begin.deadline;
            transaction.fail_invocation(message, has_time_left);
        }
        // The handler's error is then the runner's, and an overloaded pool must not cause resumes.
        if !transaction.has_run_statement {
            self.worker.may_have_task.store(false, Ordering::Relaxed);
        }
        let conclusion = transaction.send_end(end).await;
        let is_committed = matches!(&conclusion, Conclusion::Decided(result) if result.status() == CommitStatus::Committed);
        if transaction.has_committed_writes
            && !is_committed
            && !self.worker.is_error_expected.load(Ordering::Relaxed)
        {
            self.worker.is_inconsistent.store(true, Ordering::Relaxed);
        }
        conclusion
    }
}

impl Transaction {
    async fn send_end(&mut self, end: End) -> Conclusion {
        let mut statements = Vec::new();
        if matches!(end, End::Commit(_))
            && self.verify_failures().await.is_ok()
            && let Ok(trigger_statements) = self.list_trigger_statements().await
        {
            statements = self.take_commands();
            statements.extend(trigger_statements);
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
            let retry_cause = self
                .transient_error
                .filter(|_| matches!(end, End::Rollback(_)));
            let Some(response) = self.remote.send_request(statements, Some(end)).await else {
                return Conclusion::Decided(CommitResult::default());
            };
            if let Some(result) = response.commit_result {
                return Conclusion::Decided(result);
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
        failure.map_or(Conclusion::RolledBack, |failure| Conclusion::Failed {
            failure,
            is_worker_outdated: self.is_worker_outdated,
        })
    }

    /// Rolls back the blocks that are still open, as a server does when their connections close.
    /// Returns whether that includes an implicit block's write, which the driver takes as committed.
    async fn close_blocks(&mut self) -> bool {
        let mut id_count = usize::MAX;
        self.discarded_ids = Some(self.locks.blocks.keys().copied().collect());
        if !self.locks.blocks.is_empty() {
            let mut statements = self.take_commands();
            statements.push(create_command(WRITE_COUNT_SQL));
            if let Ok(response) = self.send_statements(statements, None).await {
                let value = response
                    .outputs
                    .last()
                    .and_then(|output| list_values(output).next());
                id_count = value
                    .and_then(|value| value.parse().ok())
                    .unwrap_or(id_count);
            }
        }
        // The transaction has the first ID, and a savepoint gets one only after all below it.
        let has_written = |id| {
            self.frames
                .find_first_index(id)
                .is_some_and(|index| index + 1 < id_count)
        };
        let blocks = Vec::from_iter(
            self.locks
                .blocks
                .iter()
                .filter(|(id, block)| has_written(**id) || block.has_advisory_lock()),
        );
        let has_implicit_block = blocks.iter().any(|(_, block)| block.is_implicit);
        self.discarded_ids = Some(blocks.into_iter().map(|(id, _)| *id).collect());
        while let Some(owner) = self.frames.get_top_owner()
            && self.roll_back_block(owner, 0).is_ok()
        {}
        self.block_end_signal.send_replace(());
        has_implicit_block
    }
}
