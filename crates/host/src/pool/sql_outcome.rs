//! Ends the transaction of an invocation that has used the SQL endpoint.

use clonesafe_protocol::rpc::{CommitItem, RequestKey};
use clonesafe_sql_endpoint::{TransactionOutcome, UsedTransaction};

use crate::commit::CommitOutcome;

pub(super) async fn commit_transaction(
    transaction: UsedTransaction,
    item: CommitItem,
) -> CommitOutcome {
    convert_outcome(transaction.commit_item(item).await).unwrap_or(CommitOutcome::Unknown)
}

/// Returns the outcome that replaces the handler's error: the response of another execution, or a
/// failure of the transaction, which the handler's error is likely to be a consequence of.
pub(super) async fn roll_back_transaction(
    transaction: UsedTransaction,
    key: RequestKey,
) -> Option<CommitOutcome> {
    convert_outcome(transaction.roll_back(Some(key)).await)
}

fn convert_outcome(outcome: TransactionOutcome) -> Option<CommitOutcome> {
    match outcome {
        TransactionOutcome::Decided(result) => Some(result.into()),
        TransactionOutcome::RolledBack => None,
        TransactionOutcome::Failed(failure) => Some(CommitOutcome::SqlFailure(failure)),
    }
}
