//! Commits or rolls back the transaction of an invocation whose handler has returned.

use clonesafe_protocol::postgres::{create_command, split_messages};
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::{CommitItem, CommitResult, RequestKey, SqlFailure, SqlRollback};

use tokio::time::Instant;

use super::{SharedTransaction, Transaction};
use crate::membership::Remainder;

/// A savepoint gets a transaction ID, and a lock on it, with its first write.
const WRITE_COUNT_SQL: &str = "SELECT pg_catalog.count(transactionid) FROM pg_catalog.pg_locks \
    WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()";
/// The DataRow of that query when only the outermost transaction has an ID.
const SINGLE_WRITER_ROW: &[u8] = b"D\0\0\0\x0b\0\x01\0\0\0\x011";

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
    transaction: SharedTransaction,
    remainder: Remainder,
    returned_at: Instant,
}

impl UsedTransaction {
    pub(crate) fn new(
        transaction: SharedTransaction,
        remainder: Remainder,
        returned_at: Instant,
    ) -> Self {
        Self {
            transaction,
            remainder,
            returned_at,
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
        if transaction.remote.was_waiting_at(self.returned_at) {
            // Its result would be a consequence of another execution's lock.
            let message = "the handler returned while its transaction was waiting to begin";
            transaction.fail_invocation(message, false);
        }
        if (has_lost_statement || self.remainder.has_lost_message) && matches!(end, End::Commit(_))
        {
            let message = "the handler returned before its driver had sent a whole statement and \
                its Sync message; wait for the result of each statement";
            let has_time_left = Instant::now() < transaction.remote.begin.deadline;
            transaction.fail_invocation(message, has_time_left);
        }
        let mut failure = transaction.failure.clone();
        if failure.is_none() {
            let statements = match end {
                End::Commit(_) => transaction.take_commands(),
                End::Rollback(_) => Vec::new(),
            };
            // The other party can be an execution of the same request, which commits only after
            // this rollback. So the request is retried, instead of answered with the handler's error.
            let is_retried = transaction.is_deadlock_victim && matches!(end, End::Rollback(_));
            let Some(response) = transaction.remote.send_request(statements, Some(end)).await
            else {
                return Conclusion::Decided(CommitResult::default());
            };
            if let Some(result) = response.commit_result {
                return Conclusion::Decided(result);
            }
            failure = response.failure.or(is_retried.then(|| SqlFailure {
                message: "the handler failed after a deadlock".to_owned(),
                is_function_fault: false,
            }));
        }
        transaction.remote.roll_back_in_background();
        failure.map_or(Conclusion::RolledBack, |failure| Conclusion::Failed {
            failure,
            is_worker_outdated: transaction.is_worker_outdated,
        })
    }
}

impl Transaction {
    /// Rolls back the blocks that are still open, as a server does when their connections close.
    /// Returns whether that includes an implicit block's write, which the driver takes as committed.
    async fn close_blocks(&mut self) -> bool {
        let has_open_block = self.frames.get_top_owner().is_some();
        self.has_discarded_writes = Some(has_open_block);
        if has_open_block {
            let mut statements = self.take_commands();
            statements.push(create_command(WRITE_COUNT_SQL));
            if let Ok(response) = self.send_statements(statements, None).await {
                let mut rows = response
                    .outputs
                    .last()
                    .into_iter()
                    .flat_map(|output| split_messages(output));
                self.has_discarded_writes = Some(!rows.any(|row| row == SINGLE_WRITER_ROW));
            }
        }
        let has_implicit_block =
            (self.implicit_ids.iter()).any(|id| self.frames.count_frames(*id) > 0);
        while let Some(owner) = self.frames.get_top_owner()
            && self.roll_back_frames(owner, 0).is_ok()
        {}
        has_implicit_block && self.has_discarded_writes == Some(true)
    }
}
