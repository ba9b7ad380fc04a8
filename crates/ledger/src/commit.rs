//! Turns the outcome of one send into a result that holds for every copy of the item.
//!
//! An item can reach the database more than once: the pool resends a batch after a failover, and a
//! host resends to another replica. So a rejection is reported only after a lookup has shown that
//! no earlier copy committed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::{CommitItem, CommitResult, CommitStatus};
use clonesafe_transport::{ByteShares, GroupBatcher};
use futures::future::join_all;
use tonic::Status;

use crate::CALL_TIMEOUT;
use crate::commit_batch::{CommitRow, Outcome};
use crate::key_filter::KeyFilter;
use crate::lookup::{Lookups, Record};
use crate::unique_values::backfill::Backfill;
use crate::unique_values::reservations::ValueReserver;
use crate::validation::{ValidCommit, build_result, validate_item};

/// An item that is undecided after this many sends has an unknown outcome.
const MAX_ROUND_COUNT: usize = 4;

/// With the `crash_after_commit` fault, the first commit of such a request ID ends the process.
const CRASH_PREFIX: &str = "crash-after-commit";

/// With the `acknowledge_before_commit` fault, the time between the response and the write.
const WRITE_BEHIND_DELAY: Duration = Duration::from_millis(200);

/// A commit and its index in the call.
type Pending = (usize, Arc<ValidCommit>);
type Rejected = (usize, Arc<ValidCommit>, Outcome);

/// The items of a call that are valid and hold their unique values, and the results of the others.
pub(crate) struct PreparedItems {
    pending: Vec<Pending>,
    results: Vec<CommitResult>,
}

pub(crate) struct Commits {
    pub(crate) database: Database,
    pub(crate) keys: Keys,
    pub(crate) filter: Arc<KeyFilter>,
    pub(crate) batcher: GroupBatcher<CommitRow, Outcome>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) backfill: Arc<Backfill>,
    pub(crate) reserver: ValueReserver,
    pub(crate) shares: ByteShares,
}

impl Commits {
    /// It can wait for another cell.
    pub(crate) async fn prepare_items(
        &self,
        host_id: &str,
        items: Vec<CommitItem>,
    ) -> Result<PreparedItems, Status> {
        let mut results = vec![build_result(CommitStatus::Unspecified); items.len()];
        let (mut pending, mut rejected) = (Vec::with_capacity(items.len()), Vec::new());
        let keys = self.keys.get_ring();
        for (index, item) in items.into_iter().enumerate() {
            match validate_item(&keys, host_id, item) {
                Ok(commit) => match commit.check_entry_depths() {
                    Ok(()) => pending.push((index, Arc::new(commit))),
                    Err(outcome) => rejected.push((index, Arc::new(commit), outcome)),
                },
                Err(result) => results[index] = result,
            }
        }
        if !rejected.is_empty() {
            self.decide_results(rejected, &mut results).await?;
        }
        if (pending.iter()).any(|(_, commit)| self.reserver.may_need_reservation(commit)) {
            pending = self.reserve_values(pending, &mut results).await?;
        }
        Ok(PreparedItems { pending, results })
    }

    pub(crate) async fn commit_items(
        self: &Arc<Self>,
        items: PreparedItems,
    ) -> Result<Vec<CommitResult>, Status> {
        let PreparedItems {
            mut pending,
            mut results,
        } = items;
        if is_injected("acknowledge_before_commit") {
            for (index, _) in &pending {
                results[*index] = build_result(CommitStatus::Committed);
            }
            let (commits, mut unreported) = (Arc::clone(self), results.clone());
            tokio::spawn(async move {
                tokio::time::sleep(WRITE_BEHIND_DELAY).await;
                commits.run_round(pending, &mut unreported).await.map(drop)
            });
            return Ok(results);
        }
        for _ in 0..MAX_ROUND_COUNT {
            pending = self.run_round(pending, &mut results).await?;
            if pending.is_empty() {
                break;
            }
        }
        Ok(results)
    }

    /// Returns the items that hold each of their values. One whose reservation has no answer keeps its
    /// unknown result, and its host resends it.
    async fn reserve_values(
        &self,
        pending: Vec<Pending>,
        results: &mut [CommitResult],
    ) -> Result<Vec<Pending>, Status> {
        let reservations = (pending.iter()).map(|(_, commit)| self.reserver.reserve_values(commit));
        let reservations = join_all(reservations).await;
        let (mut reserved, mut rejected) = (Vec::new(), Vec::new());
        for ((index, commit), reservation) in pending.into_iter().zip(reservations) {
            match reservation {
                Ok(None) => reserved.push((index, commit)),
                Ok(Some(value_index)) => {
                    rejected.push((index, commit, Outcome::RepeatedValue(value_index)))
                }
                Err(_) => {}
            }
        }
        self.decide_results(rejected, results).await?;
        Ok(reserved)
    }

    /// Sends `pending` once, fills in the results that this decides, and returns the other items.
    async fn run_round(
        &self,
        pending: Vec<Pending>,
        results: &mut [CommitResult],
    ) -> Result<Vec<Pending>, Status> {
        let keys = self.keys.get_ring();
        let build_row = |(_, commit): &Pending| CommitRow::build_row(&keys, Arc::clone(commit));
        let rows: Vec<_> = pending.iter().map(build_row).collect();
        let byte_count = rows.iter().map(CommitRow::count_bytes).sum();
        let outcomes = self
            .batcher
            .submit_group(rows, byte_count, CALL_TIMEOUT)
            .await?;
        if !outcomes.is_empty() {
            self.database.sync_markers(CALL_TIMEOUT).await?;
        }

        let mut rejected = Vec::new();
        let mut expired_host_ids = BTreeSet::new();
        for ((index, commit), outcome) in pending.into_iter().zip(outcomes) {
            if outcome == Outcome::Committed {
                if is_injected("crash_after_commit")
                    && commit.key.request_id.starts_with(CRASH_PREFIX)
                {
                    std::process::exit(1);
                }
                results[index] = build_result(CommitStatus::Committed);
                continue;
            }
            if outcome == Outcome::LeaseExpired {
                expired_host_ids.insert(commit.host_id.clone());
            }
            rejected.push((index, commit, outcome));
        }
        // After this the lease is either revoked or renewed, and the next round is decisive.
        for host_id in expired_host_ids {
            self.database.expire_host(&host_id, CALL_TIMEOUT).await?;
        }
        let awaits_backfill = |item: &(_, _, Outcome)| item.2 == Outcome::IncompleteIndex;
        if rejected.iter().any(awaits_backfill) && !self.backfill.index_requests().await {
            // The host resends these items.
            rejected.retain(|item| !awaits_backfill(item));
        }
        if (rejected.iter()).any(|(_, commit, _)| self.reserver.may_need_reservation(commit)) {
            let items =
                Vec::from_iter(rejected.into_iter().map(|item| self.resolve_conflict(item)));
            rejected = join_all(items).await.into_iter().flatten().collect();
        }
        self.decide_results(rejected, results).await
    }

    /// A value whose key is stored may only be fenced. Returns `None` if the host must resend the item.
    async fn resolve_conflict(&self, (index, commit, mut outcome): Rejected) -> Option<Rejected> {
        if let Outcome::RepeatedValue(value_index) = outcome {
            let committed_index = self
                .reserver
                .resolve_conflict(&commit, value_index)
                .await
                .ok()?;
            // A duplicate is sent again, unless its request is stored.
            outcome = committed_index.map_or(Outcome::Duplicate, Outcome::RepeatedValue);
        }
        Some((index, commit, outcome))
    }

    /// Returns the items that must be sent again.
    async fn decide_results(
        &self,
        rejected: Vec<Rejected>,
        results: &mut [CommitResult],
    ) -> Result<Vec<Pending>, Status> {
        let keys = rejected.iter().map(|(_, commit, _)| commit.key.clone());
        let records = self.lookups.find_records(keys.collect()).await?;
        let mut undecided = Vec::new();
        for ((index, commit, outcome), record) in rejected.into_iter().zip(records) {
            match decide_result(&commit, outcome, record) {
                Some(result) => results[index] = result,
                None => undecided.push((index, commit)),
            }
        }
        Ok(undecided)
    }
}

/// Returns `None` if the item must be sent again.
pub(crate) fn decide_result(
    commit: &ValidCommit,
    outcome: Outcome,
    record: Record,
) -> Option<CommitResult> {
    let status = match (outcome, record) {
        (
            _,
            Record::Stored {
                response,
                deadline_ms,
            },
        ) if commit.is_stored_as(&response, deadline_ms) => CommitStatus::Committed,
        (Outcome::Committed, _) => CommitStatus::Committed,
        (_, Record::Deferred)
        | (Outcome::LeaseExpired | Outcome::IncompleteIndex, _)
        | (Outcome::Duplicate, Record::Absent) => {
            return None;
        }
        (Outcome::InvalidEntry(message), Record::Absent) => {
            return Some(CommitResult {
                message,
                ..build_result(CommitStatus::InvalidEntry)
            });
        }
        (Outcome::RepeatedValue(index), Record::Absent) => {
            return Some(CommitResult {
                message: commit.unique_values.get(index)?.pointer.clone(),
                ..build_result(CommitStatus::RepeatedValue)
            });
        }
        (
            Outcome::Duplicate | Outcome::InvalidEntry(_) | Outcome::RepeatedValue(_),
            Record::Stored { response, .. },
        ) => {
            return Some(CommitResult {
                stored_response: Some(response),
                ..build_result(CommitStatus::Duplicate)
            });
        }
        (
            Outcome::Duplicate | Outcome::InvalidEntry(_) | Outcome::RepeatedValue(_),
            Record::Conflict,
        ) => CommitStatus::Conflict,
        (
            Outcome::Duplicate | Outcome::InvalidEntry(_) | Outcome::RepeatedValue(_),
            Record::CallerConflict,
        ) => CommitStatus::CallerConflict,
        // It is not final: after an import, a restored cell accepts another copy.
        (Outcome::WrongCell, _) => CommitStatus::Unspecified,
        (Outcome::CredentialExpired, _) => CommitStatus::InvalidCredential,
        (Outcome::DeadlineExceeded, _) => CommitStatus::DeadlineExceeded,
        (Outcome::Fenced, _) => {
            tracing::info!(
                host = %commit.host_id,
                slot = commit.slot_index,
                generation = commit.response.generation,
                "the database fenced a commit"
            );
            CommitStatus::Fenced
        }
    };
    Some(build_result(status))
}
