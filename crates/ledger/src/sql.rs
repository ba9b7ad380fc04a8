//! The Sql service: runs each invocation's statements on one backend, and commits them with its
//! request through the same procedure as a batch.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clonesafe_database::PrimaryWatch;
use clonesafe_faults::is_injected;
use clonesafe_protocol::identifiers::is_valid_function_name;
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::sql_server::Sql;
use clonesafe_protocol::rpc::{
    CommitItem, CommitResult, CommitStatus, RequestKey, SqlBegin, SqlCall, SqlFailure, SqlReply,
    SqlRequest, SqlResponse, SqlStatement,
};
use clonesafe_sql::{BackendPool, CommitAttempt, SqlError, Transaction};
use clonesafe_transport::{CallMessage, Role, authorize_peer, serve_calls};
use futures::future::ready;
use futures::stream::{BoxStream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};
use tonic::{Request, Response, Status, Streaming};

use crate::CALL_TIMEOUT;
use crate::commit::{Commits, decide_result};
use crate::commit_batch::{CommitRow, Outcome, build_parameters};
use crate::fairness::commit_transaction_in_share;
use crate::lookup::{MissProof, Record};
use crate::sql_drain::SqlDrain;
use crate::validation::{ValidCommit, build_result, validate_item};

/// Hosts prefer other nodes once this one's disk or primary has not answered for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

type Call = (SqlRequest, oneshot::Sender<SqlResponse>);

/// The open transactions of one stream. A transaction ends when its sender is dropped.
type Transactions = Mutex<HashMap<u64, mpsc::Sender<Call>>>;

#[derive(Clone)]
pub(crate) struct SqlService {
    pub(crate) pool: Arc<BackendPool>,
    pub(crate) commits: Arc<Commits>,
    pub(crate) server_version: Arc<str>,
    pub(crate) drain: Arc<SqlDrain>,
}

#[tonic::async_trait]
impl Sql for SqlService {
    type ExchangeStream = BoxStream<'static, Result<SqlReply, Status>>;

    async fn exchange(
        &self,
        request: Request<Streaming<SqlCall>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        let host_id: Arc<str> = authorize_peer(&request, Role::Host)?.into();
        self.drain.has_served_host.store(true, Ordering::Relaxed);
        let calls = request.into_inner().scan((), |(), call| {
            ready(
                call.ok()
                    .map(|call| (call.call_id, CallMessage::from_request(call.request))),
            )
        });
        let (service, transactions) = (self.clone(), Arc::default());
        let replies = serve_calls(calls, move |request, _| {
            service.start_call(&host_id, &transactions, request)
        });
        let replies = replies.map(|(call_id, response)| {
            let response = Some(SqlResponse {
                keeps_settings_at_commit: true,
                ..response.unwrap_or_else(|_| report_failure(SqlError::Deadline))
            });
            Ok(SqlReply { call_id, response })
        });
        let end = self.drain.finished.clone().cancelled_owned();
        Ok(Response::new(replies.take_until(end).boxed()))
    }
}

impl SqlService {
    /// The receiver fails if the transaction has ended before the call, so without a commit.
    fn start_call(
        &self,
        host_id: &Arc<str>,
        transactions: &Arc<Transactions>,
        mut request: SqlRequest,
    ) -> oneshot::Receiver<SqlResponse> {
        let (reply, response) = oneshot::channel();
        let id = request.transaction_id;
        if id == 0 {
            let mut names = request.loaded_function_names;
            names.retain(|name| is_valid_function_name(name));
            if !names.is_empty() && !self.drain.shutdown.is_cancelled() {
                self.pool.prepare_backends(names);
            }
            let _ = reply.send(SqlResponse {
                server_version: self.server_version.to_string(),
                is_shutting_down: self.drain.shutdown.is_cancelled(),
                is_commit_path_stalled: (self.commits.database)
                    .is_commit_path_stalled(STALL_TIMEOUT),
                ..SqlResponse::default()
            });
            return response;
        }
        if request.begin.is_some() && self.drain.transactions.is_closed() {
            let _ = reply.send(report_failure(SqlError::ShuttingDown));
            return response;
        }
        let mut senders = transactions.lock();
        if let Some(begin) = request.begin.take() {
            let (sender, calls) = mpsc::channel(1);
            senders.insert(id, sender);
            let (service, host_id) = (self.clone(), host_id.clone());
            let transactions = Arc::downgrade(transactions);
            self.drain.transactions.spawn(async move {
                service.serve_transaction(&host_id, begin, calls).await;
                transactions.upgrade().map(|map| map.lock().remove(&id));
            });
        }
        if let Some(sender) = senders.get(&id) {
            let _ = sender.try_send((request, reply));
        }
        response
    }

    async fn serve_transaction(
        &self,
        host_id: &str,
        begin: SqlBegin,
        mut calls: mpsc::Receiver<Call>,
    ) -> Option<()> {
        let timeout_ms = match is_injected("skip_sql_deadline") {
            true => u32::MAX,
            false => begin.timeout_ms,
        };
        let deadline = Instant::now() + Duration::from_millis(timeout_ms.into());
        let (mut request, mut reply) = calls.recv().await?;
        if let (Some(End::Rollback(rollback)), []) = (&request.end, &request.statements[..]) {
            let response =
                self.add_stored_result(SqlResponse::default(), rollback.key.clone(), None);
            return reply.send(response.await).ok();
        }
        let function_name = &begin.function_name;
        let handler_timeout = Duration::from_millis(begin.handler_timeout_ms.into());
        let primary = self.commits.database.watch_primary();
        let result = tokio::select! {
            result = self.pool.begin_transaction(function_name, deadline, handler_timeout),
                if is_valid_function_name(function_name) => result,
            () = reply.closed() => return None,
        };
        let mut transaction = match result {
            Ok(transaction) => transaction,
            Err(error) => {
                let response = self.confirm_response(report_failure(error), &begin, primary);
                return reply.send(response.await).ok();
            }
        };
        if !begin.ignores_statistics
            && let Err(error) = transaction.flush_statistics().await
        {
            return reply.send(report_failure(error)).ok();
        }
        if !begin.request_id.is_empty() {
            transaction.set_request_id(begin.request_id.clone());
        }
        loop {
            if let Some(End::Commit(item)) = request.end {
                let commit = self.commit_transaction(
                    host_id,
                    transaction,
                    &request.statements,
                    item,
                    deadline,
                );
                return reply.send(commit.await).ok();
            }
            let result = tokio::select! {
                result = transaction.run_statements(&request.statements),
                    if !request.statements.is_empty() => result,
                () = ready(()), if request.statements.is_empty() => Ok(SqlResponse::default()),
                () = reply.closed() => return None,
            };
            if matches!(result, Err(SqlError::OtherExecution)) && request.end.is_none() {
                drop(transaction);
                tokio::select! {
                    _ = self.pool.wait_for_request(function_name, &begin.request_id, deadline) => {}
                    () = reply.closed() => return None,
                }
                return reply.send(report_failure(SqlError::OtherExecution)).ok();
            }
            let response = result.unwrap_or_else(report_failure);
            if let Some(End::Rollback(rollback)) = request.end {
                let primary = transaction.watch_primary();
                drop(transaction);
                return reply
                    .send(
                        self.add_stored_result(response, rollback.key, Some(primary))
                            .await,
                    )
                    .ok();
            }
            let primary = transaction.watch_primary();
            if response.failure.is_some() {
                drop(transaction);
                return reply
                    .send(self.confirm_response(response, &begin, primary).await)
                    .ok();
            }
            let response = tokio::select! {
                biased;
                response = self.confirm_response(response, &begin, primary) => response,
                () = reply.closed() => return None,
            };
            let has_failed = response.failure.is_some();
            reply.send(response).ok().filter(|()| !has_failed)?;
            (request, reply) = timeout_at(deadline, calls.recv()).await.ok()??;
        }
    }

    /// Replaces a response that may come from a deposed primary, unless the end of its transaction
    /// will show that. A transaction has no such end outside an invocation, or after a failure.
    async fn confirm_response(
        &self,
        response: SqlResponse,
        begin: &SqlBegin,
        primary: PrimaryWatch,
    ) -> SqlResponse {
        let needs_confirmation = match &response.failure {
            Some(failure) => failure.is_function_fault,
            None => begin.request_id.is_empty(),
        };
        if !needs_confirmation {
            return response;
        }
        // The empty key is never committed.
        let keys = vec![RequestKey::default()];
        let lookup = self
            .commits
            .lookups
            .submit_keys(keys, true, MissProof::Confirmation);
        match lookup.await {
            Ok(_) if primary.has_changed() => report_failure(SqlError::PrimaryChanged),
            Ok(_) => response,
            Err(_) => report_failure(SqlError::UnconfirmedPrimary),
        }
    }

    /// The item is sent once, so unlike in a batch no other copy of it can commit.
    async fn commit_transaction(
        &self,
        host_id: &str,
        mut transaction: Transaction,
        statements: &[SqlStatement],
        item: CommitItem,
        deadline: Instant,
    ) -> SqlResponse {
        let keys = self.commits.keys.get_ring();
        let commit = match validate_item(&keys, host_id, item) {
            Ok(commit) => Arc::new(commit),
            Err(result) => return report_result(result),
        };
        if let Err(outcome) = commit.check_entry_depths() {
            drop(transaction);
            return self.resolve_outcome(&commit, outcome).await;
        }
        let row = CommitRow::build_row(&keys, commit.clone());
        let (function_name, byte_count) = (&commit.key.function_name, row.count_bytes());
        let primary = transaction.watch_primary();
        let parameters = build_parameters(vec![row], &self.commits.filter);
        let attempt = transaction.commit_request(statements, parameters);
        let attempt = commit_transaction_in_share(
            &self.commits.shares,
            &self.commits.database,
            function_name,
            byte_count,
            deadline,
            attempt,
        );
        let outcome = match attempt
            .await
            .unwrap_or(CommitAttempt::Failed(SqlError::Deadline))
        {
            CommitAttempt::Committed => {
                let sync = self.commits.database.sync_markers(CALL_TIMEOUT);
                let status =
                    (sync.await).map_or(CommitStatus::Unspecified, |()| CommitStatus::Committed);
                return report_result(build_result(status));
            }
            CommitAttempt::Unconfirmed if is_injected("skip_sql_confirmation") => {
                return report_result(build_result(CommitStatus::Committed));
            }
            // Like a duplicate, it is decided by the stored row, which may be its own.
            CommitAttempt::Unconfirmed => Outcome::Duplicate,
            // A function's trigger can raise the fence's error with any text.
            CommitAttempt::Rejected { outcome, error } => {
                match Outcome::parse_outcome(&outcome, Some(error)) {
                    Some(Outcome::LeaseExpired | Outcome::Committed) | None => Outcome::Fenced,
                    Some(Outcome::IncompleteIndex) => {
                        return report_failure(SqlError::IncompleteIndex);
                    }
                    Some(outcome) => outcome,
                }
            }
            CommitAttempt::Failed(error) => {
                let key = Some(commit.key.clone());
                return self
                    .add_stored_result(report_failure(error), key, Some(primary))
                    .await;
            }
        };
        self.resolve_outcome(&commit, outcome).await
    }

    async fn resolve_outcome(&self, commit: &ValidCommit, outcome: Outcome) -> SqlResponse {
        let record = self.find_record(commit.key.clone()).await;
        let result = record.and_then(|record| decide_result(commit, outcome, record));
        report_result(result.unwrap_or_else(|| build_result(CommitStatus::Unspecified)))
    }

    /// An execution can fail because another one of the same request has committed, for example on
    /// a unique constraint. Its client gets that one's response instead of the failure.
    ///
    /// The failure can also come from reads on a deposed primary. The lookup's replication barrier
    /// rules that out only if it ran on the same server, which `primary` tells.
    async fn add_stored_result(
        &self,
        mut response: SqlResponse,
        key: Option<RequestKey>,
        primary: Option<PrimaryWatch>,
    ) -> SqlResponse {
        let Some(key) = key.filter(|_| !is_injected("skip_sql_replay")) else {
            return response;
        };
        response.commit_result = match self.find_record(key).await {
            Some(Record::Absent) if primary.is_some_and(|primary| primary.has_changed()) => {
                return report_failure(SqlError::PrimaryChanged);
            }
            Some(Record::Absent) => None,
            Some(Record::Stored { response, .. }) => Some(CommitResult {
                stored_response: Some(response),
                ..build_result(CommitStatus::Duplicate)
            }),
            Some(Record::Conflict) => Some(build_result(CommitStatus::Conflict)),
            Some(Record::CallerConflict) => Some(build_result(CommitStatus::CallerConflict)),
            Some(Record::Deferred) | None => Some(build_result(CommitStatus::Unspecified)),
        };
        response
    }

    /// The lookup writes a commit marker and waits for its replication, and so for the record's.
    async fn find_record(&self, key: RequestKey) -> Option<Record> {
        self.commits
            .lookups
            .find_records(vec![key])
            .await
            .ok()?
            .pop()
    }
}

fn report_failure(error: SqlError) -> SqlResponse {
    SqlResponse {
        failure: Some(SqlFailure::from(error)),
        ..SqlResponse::default()
    }
}

fn report_result(result: CommitResult) -> SqlResponse {
    crate::metrics::record_commit(&result);
    SqlResponse {
        commit_result: Some(result),
        ..SqlResponse::default()
    }
}
