//! Answers an invocation's first inserts before they run, so that they can commit in a batch.
//!
//! Nothing that depends on such an answer leaves the host until the server has confirmed it: the
//! inserts run before any other statement, and before the commit or the handler's error. If one has
//! another result, the worker terminates, and the request's next dispatch defers nothing.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::{CommitItem, CommitResult, SqlInserts, SqlStatement};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::descriptions::DescriptionKey;
use super::plain_insert::PlainInsert;
use super::policy::{DeferralPolicy, PolicyHandle};
use super::{SharedTransaction, StatementOutput, Transaction};
use crate::error::GuestError;
use crate::settings::Settings;

/// Bounds how late an insert takes its locks and reads the clock, if its handler goes on.
const MAX_DEFERRAL: Duration = Duration::from_millis(250);
const MAX_DEFERRED_BYTES: usize = 32 * 1024;

#[derive(Default)]
pub(super) struct DeferredInserts {
    /// What the transaction would have sent, with savepoint commands and settings.
    statements: Vec<SqlStatement>,
    /// Each with its index in `statements`.
    inserts: Vec<(usize, PlainInsert)>,
    byte_count: usize,
    /// A batch has no savepoints, so it cannot undo an insert.
    pub(super) has_rollback: bool,
}

fn count_bytes(statement: &SqlStatement) -> usize {
    statement.text.len() + statement.binding.len() + size_of_val(&statement.parameter_types[..])
}

impl Transaction {
    /// The transaction starts to defer only with a `policy`, and before `deferral_deadline`.
    pub(crate) fn into_shared(
        mut self,
        policy: Option<Arc<DeferralPolicy>>,
        deferral_deadline: Instant,
    ) -> SharedTransaction {
        self.deferral_deadline = deferral_deadline;
        self.policy = policy.map(PolicyHandle::new);
        Arc::new_cyclic(|shared| {
            self.shared = shared.clone();
            Mutex::new(self)
        })
    }

    /// Returns `None` once a statement has reached a ledger node.
    pub(super) fn get_initial_policy(&self) -> Option<&PolicyHandle> {
        let has_begun = self.failure.is_some() || self.remote.is_open();
        self.policy.as_ref().filter(|_| !has_begun)
    }

    pub(super) fn parse_leading_insert(&self, statement: &SqlStatement) -> Option<PlainInsert> {
        self.get_initial_policy()?;
        let is_candidate = statement.is_executed
            && self.deferred.byte_count + count_bytes(statement) <= MAX_DEFERRED_BYTES;
        is_candidate.then(|| PlainInsert::parse(&statement.text))?
    }

    pub(super) fn find_description(&self, key: &DescriptionKey) -> Option<StatementOutput> {
        let policy = self
            .policy
            .as_ref()
            .filter(|policy| policy.allows_deferral())?;
        Some(StatementOutput {
            messages: policy.lock_descriptions().find_description(key)?,
            parameter_statuses: Bytes::new(),
        })
    }

    pub(super) fn can_defer(&self, settings: &Settings) -> bool {
        match self.deferred.inserts.is_empty() {
            true => {
                Instant::now() < self.deferral_deadline
                    && self.policy.iter().any(PolicyHandle::allows_deferral)
            }
            false => *settings == self.applied_settings,
        }
    }

    pub(super) fn record_insert(&self, has_succeeded: bool) {
        if let Some(policy) = &self.policy {
            policy.record_insert(has_succeeded);
        }
    }

    /// The last of `statements` is `insert`.
    pub(super) fn defer_insert(
        &mut self,
        statements: Vec<SqlStatement>,
        insert: PlainInsert,
    ) -> StatementOutput {
        let deferred = &mut self.deferred;
        if deferred.inserts.is_empty() {
            tokio::spawn(limit_deferral(self.shared.clone()));
        }
        for statement in statements {
            deferred.byte_count += count_bytes(&statement);
            // A slice would keep the connection's whole buffer alive.
            deferred.statements.push(SqlStatement {
                text: Bytes::copy_from_slice(&statement.text),
                binding: Bytes::copy_from_slice(&statement.binding),
                ..statement
            });
        }
        let messages = insert.predict_output();
        let index = deferred.statements.len() - 1;
        deferred.inserts.push((index, insert));
        StatementOutput {
            messages,
            parameter_statuses: Bytes::new(),
        }
    }

    /// Runs the deferred inserts in the invocation's own transaction, and checks their results.
    pub(super) async fn run_deferred_inserts(&mut self) -> Result<(), GuestError> {
        let deferred = std::mem::take(&mut self.deferred);
        if deferred.inserts.is_empty() {
            return Ok(());
        }
        let response = self.send_statements(deferred.statements, None).await?;
        self.unsent_statuses = response.parameter_statuses;
        let is_as_predicted = (deferred.inserts.iter())
            .all(|(index, insert)| response.outputs.get(*index) == Some(&insert.predict_output()));
        self.record_insert(is_as_predicted);
        if is_as_predicted || is_injected("skip_prediction_check") {
            return Ok(());
        }
        self.is_worker_outdated = true;
        self.misprediction.notify_one();
        Err(self.fail_invocation("a deferred INSERT did not succeed as predicted", false))
    }

    /// Returns `None` if nothing has committed, and the invocation needs a transaction of its own.
    pub(super) async fn commit_in_batch(&mut self, item: &CommitItem) -> Option<CommitResult> {
        let deferred = &self.deferred;
        let needs_savepoints = deferred.has_rollback || self.frames.get_top_owner().is_some();
        if deferred.inserts.is_empty()
            || self.failure.is_some()
            || (needs_savepoints && !is_injected("batch_undone_inserts"))
        {
            return None;
        }
        let (statements, mut table_names): (_, Vec<_>) = (deferred.inserts.iter())
            .map(|(index, insert)| {
                (
                    deferred.statements[*index].clone(),
                    insert.table_name.clone(),
                )
            })
            .unzip();
        table_names.sort_unstable();
        table_names.dedup();
        let inserts = SqlInserts {
            settings: self.applied_settings.list_changes(&Settings::default()),
            table_names,
            statements,
            item: Some(item.clone()),
            timeout_ms: 0,
        };
        let result = match self.remote.commit_inserts(inserts).await {
            Some(response) => {
                self.record_insert(!response.has_error);
                response.commit_result?
            }
            None => CommitResult::default(),
        };
        self.deferred = DeferredInserts::default();
        self.has_discarded_writes = Some(false);
        Some(result)
    }
}

async fn limit_deferral(transaction: Weak<Mutex<Transaction>>) {
    tokio::time::sleep(MAX_DEFERRAL).await;
    if let Some(transaction) = transaction.upgrade() {
        // The transaction keeps the failure.
        let _ = transaction.lock().await.run_deferred_inserts().await;
    }
}
