//! Commits the inserts of several invocations of a function in one transaction, with their requests.
//!
//! The transaction commits only if every insert succeeds and the fence accepts every request.
//! Otherwise it is repeated without the invocations at fault, whose hosts then run them alone.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_database::Keys;
use clonesafe_protocol::rpc::{SqlInserts, SqlStatement};
use clonesafe_sql::{BackendPool, CommitVerdict, SqlError, list_batch_prologue};
use clonesafe_transport::{BatchError, Batcher};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::commit_batch::{BATCH_LIMITS, CommitRow, build_parameters};
use crate::validation::ValidCommit;

/// After this many transactions, the rest of a batch runs alone.
const MAX_TRANSACTION_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub(crate) enum BatchOutcome {
    Committed,
    /// The invocation may have committed. Only a lookup tells.
    Unconfirmed,
    /// Nothing of the invocation has committed.
    Excluded {
        has_statement_error: bool,
    },
}

/// What the invocations of a batch have in common.
#[derive(Clone, PartialEq, Eq, Hash)]
struct BatchKey {
    function_name: String,
    settings: Vec<Bytes>,
    table_names: Vec<Bytes>,
}

struct Invocation {
    statements: Vec<SqlStatement>,
    commit: Arc<ValidCommit>,
    deadline: Instant,
}

type InvocationBatcher = Batcher<Invocation, BatchOutcome>;

pub(crate) struct InsertBatchers {
    pool: Arc<BackendPool>,
    keys: Keys,
    /// Only those for which an invocation waits.
    batchers: Mutex<HashMap<BatchKey, Arc<InvocationBatcher>>>,
}

impl InsertBatchers {
    pub(crate) fn new(pool: Arc<BackendPool>, keys: Keys) -> Arc<Self> {
        let batchers = Mutex::default();
        Arc::new(Self {
            pool,
            keys,
            batchers,
        })
    }

    /// Not cancel-safe: the last invocation removes its batcher.
    pub(crate) async fn commit_inserts(
        self: &Arc<Self>,
        inserts: SqlInserts,
        commit: Arc<ValidCommit>,
        byte_count: usize,
    ) -> BatchOutcome {
        let key = BatchKey {
            function_name: commit.key.function_name.clone(),
            settings: inserts.settings,
            table_names: inserts.table_names,
        };
        let deadline = Instant::now() + Duration::from_millis(inserts.timeout_ms.into());
        let statements = inserts.statements;
        let invocation = Invocation {
            statements,
            commit,
            deadline,
        };
        let batcher = (self.batchers.lock().entry(key.clone()))
            .or_insert_with(|| self.start_batcher(key.clone()))
            .clone();
        let result = batcher.submit_item(invocation, byte_count, deadline).await;
        let mut batchers = self.batchers.lock();
        drop(batcher);
        if Arc::strong_count(&batchers[&key]) == 1 {
            batchers.remove(&key);
        }
        match result {
            Ok(outcome) => outcome,
            Err(BatchError::Abandoned) => BatchOutcome::Unconfirmed,
            Err(BatchError::QueueFull | BatchError::Expired) => BatchOutcome::Excluded {
                has_statement_error: false,
            },
        }
    }

    fn start_batcher(self: &Arc<Self>, key: BatchKey) -> Arc<InvocationBatcher> {
        let owner = self.clone();
        Arc::new(Batcher::spawn(BATCH_LIMITS, move |invocations| {
            owner.clone().commit_batch(key.clone(), invocations)
        }))
    }

    async fn commit_batch(
        self: Arc<Self>,
        key: BatchKey,
        invocations: Vec<Invocation>,
    ) -> Vec<BatchOutcome> {
        let exclude = |has_statement_error| BatchOutcome::Excluded {
            has_statement_error,
        };
        let mut outcomes = vec![exclude(false); invocations.len()];
        let mut pending = Vec::from_iter(invocations.iter().zip(&mut outcomes));
        for _ in 0..MAX_TRANSACTION_COUNT {
            // The fence rejects an invocation whose own deadline has passed.
            let Some(deadline) = pending.iter().map(|(item, _)| item.deadline).max() else {
                break;
            };
            let begin = (self.pool).begin_transaction(&key.function_name, deadline, Duration::MAX);
            let Ok(transaction) = begin.await else { break };
            let ring = self.keys.get_ring();
            let mut statements = list_batch_prologue(&key.settings, &key.table_names);
            let (mut rows, mut first_indexes) = (Vec::new(), Vec::new());
            for (item, _) in &pending {
                first_indexes.push(statements.len());
                statements.extend_from_slice(&item.statements);
                rows.push(CommitRow::build_row(&ring, item.commit.clone()));
            }
            let commit = transaction.commit_request(&statements, build_parameters(rows));
            let outcome = match commit.await {
                CommitVerdict::Committed => BatchOutcome::Committed,
                CommitVerdict::Unconfirmed => BatchOutcome::Unconfirmed,
                CommitVerdict::Rejected { outcome, .. } => {
                    let mut item_outcomes = outcome.split(' ');
                    pending.retain(|_| item_outcomes.next() == Some("committed"));
                    continue;
                }
                CommitVerdict::Failed(SqlError::Server(error)) => {
                    let has_started = |first: &usize| Some(*first) <= error.statement_index;
                    match first_indexes.iter().rposition(has_started) {
                        Some(index) => {
                            *pending.remove(index).1 = exclude(true);
                            continue;
                        }
                        None => exclude(true),
                    }
                }
                CommitVerdict::Failed(_) => exclude(false),
            };
            pending.drain(..).for_each(|(_, output)| *output = outcome);
        }
        outcomes
    }
}
