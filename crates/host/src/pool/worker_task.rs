//! The task of a pooled worker: resume, then serve one request at a time.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use clonesafe_engine::ExitReason;
use clonesafe_faults::is_injected;
use clonesafe_protocol::credential::FIRST_DEFERRED_SLOT_INDEX;
use clonesafe_protocol::limits::MAX_SMALL_COMMIT_BYTES;
use clonesafe_protocol::phase::Phase;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::{
    CommitItem, CommitStatus, Execution, PhaseTiming, StoredResponse, TakeOverSlotRequest,
};
use clonesafe_sql_endpoint::UsedTransaction;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::invocation::{Invocation, Request};
use super::slot_hold::SlotHold;
use super::sql_conclusion::{commit_transaction, roll_back_transaction};
use super::{Pool, Slot};
use crate::commit::CommitOutcome;
use crate::guest::{HandlerResult, encode_error_document};
use crate::version::{DISABLED_TIMEOUT, Version};
use crate::worker::{SQL_ERROR_TYPE, StartTimings, Worker, WorkerError};

/// Hooks that run for this long are presumably blocked, and stop counting toward `max_starts`. A
/// start that waits for its restore counts, so a stall causes no further restores.
const START_PERMIT_TIMEOUT: Duration = Duration::from_millis(100);

/// How long an outcome waits for the guest's next `invocation/next`. A worker that is idle before
/// its client has the response is the one that serves that client's next request.
const READY_GRACE_PERIOD: Duration = Duration::from_millis(50);

/// Under the fault `crash_before_response`, the host exits after it commits such a request ID.
const CRASH_REQUEST_ID_PREFIX: &str = "crash-";

pub(super) async fn run_worker(pool: Arc<Pool>, invocation: Invocation, index: u32) {
    let version = invocation.request.version.clone();
    let mut task = WorkerTask {
        hold: Arc::new(SlotHold {
            slot: Slot { pool, index },
            version: Arc::clone(&version),
            needs_takeover: false.into(),
            rejection: Default::default(),
            availability: Default::default(),
        }),
        version,
        worker: None,
        timings: Vec::new(),
    };
    let last_reply = match task.resume_worker(invocation).await {
        (Ok(()), invocation) => task.serve_requests(invocation).await,
        (Err(error), invocation) => {
            tracing::warn!(function = %task.version.function_name, %error, "a resume failed");
            task.version
                .log
                .report_failure(None, None, &format!("a resume failed: {error}"));
            invocation.map(|invocation| (invocation, Outcome::Refused(error.to_string())))
        }
    };
    // The slot is free before the client can send its next request.
    drop(task.worker);
    (task.hold.slot.pool).update_scheduler(|scheduler| scheduler.uncount_slot(index));
    drop(task.hold);
    if let Some((invocation, outcome)) = last_reply {
        invocation.send_outcome(outcome);
    }
}

struct WorkerTask {
    /// `None` once the worker is terminated.
    worker: Option<Worker>,
    hold: Arc<SlotHold>,
    version: Arc<Version>,
    /// The phases of the current request.
    timings: Vec<PhaseTiming>,
}

/// The worker's entry in the pool.
type Offer = oneshot::Receiver<Invocation>;

impl WorkerTask {
    /// Returns once the hooks have finished, with the invocation unless another worker took it.
    async fn resume_worker(
        &mut self,
        invocation: Invocation,
    ) -> (Result<(), WorkerError>, Option<Invocation>) {
        let received_at = invocation.request.received_at;
        let deadline = invocation.request.get_resume_deadline();
        self.record_phase(Phase::Queue, received_at.elapsed());
        let (pool, version_id) = (&self.hold.slot.pool, self.version.id);
        let ticket = pool.scheduler.lock().park_request(version_id, invocation);
        let first_index = if self.version.defers_takeovers {
            FIRST_DEFERRED_SLOT_INDEX
        } else {
            0
        };
        let slot_index = first_index + self.hold.slot.index;
        let [is_granted, is_suspended] = [false; 2].map(AtomicBool::new);
        let grant = async {
            let grant = pool
                .grants
                .acquire_grant(slot_index, version_id, deadline)
                .await;
            is_granted.store(true, Ordering::Relaxed);
            grant
        };
        let suspend_start = || {
            if !is_granted.load(Ordering::Relaxed) {
                let is_allowed =
                    pool.update_scheduler(|scheduler| scheduler.suspend_start(version_id));
                is_suspended.store(is_allowed, Ordering::Relaxed);
            }
        };
        let resumed = Worker::resume(&self.version, &pool.sql, grant, suspend_start).await;
        if is_suspended.into_inner() {
            pool.scheduler.lock().continue_start(version_id);
        }
        let invocation = pool.scheduler.lock().reclaim_request(version_id, ticket);
        let result = match resumed {
            Ok((worker, start)) => self.wait_for_hooks(worker, start, deadline).await,
            Err(error) => {
                self.release_start_permit();
                Err(error)
            }
        };
        let duration = received_at.elapsed();
        self.record_phase(Phase::Resume, duration);
        crate::metrics::record_resume(result.is_ok(), duration);
        (result, invocation)
    }

    async fn wait_for_hooks(
        &mut self,
        mut worker: Worker,
        start: StartTimings,
        deadline: Instant,
    ) -> Result<(), WorkerError> {
        let early_result = timeout(START_PERMIT_TIMEOUT, worker.wait_until_ready()).await;
        self.release_start_permit();
        match early_result {
            Ok(result) => result?,
            Err(_) => timeout_at(deadline, worker.wait_until_ready())
                .await
                .or(Err(WorkerError::ResumeDeadline))??,
        }
        (self.hold.needs_takeover).store(worker.get_grant().is_deferred(), Ordering::Relaxed);
        self.worker = Some(worker);
        self.record_phase(Phase::Restore, start.restore);
        self.record_phase(Phase::Lease, start.lease);
        self.record_phase(Phase::Hooks, start.started_at.elapsed());
        Ok(())
    }

    fn release_start_permit(&self) {
        let pool = &self.hold.slot.pool;
        pool.update_scheduler(|scheduler| scheduler.finish_start(self.version.id));
    }

    /// Returns when the worker is terminated, with the reply that is still to be sent.
    async fn serve_requests(
        &mut self,
        cold_invocation: Option<Invocation>,
    ) -> Option<(Invocation, Outcome)> {
        let mut is_cold_start = cold_invocation.is_some();
        let mut invocation = match cold_invocation {
            Some(invocation) => invocation,
            None => {
                let offer = self.offer_worker().await?;
                self.wait_for_invocation(offer).await?
            }
        };
        loop {
            let is_new = self.wait_for_lookup(&mut invocation.request).await;
            let outcome = if !is_new || invocation.reply.is_closed() {
                let outcome = Outcome::Refused("the call was cancelled".to_owned());
                if self.version.limits.max_invocations == 1 {
                    return Some((invocation, outcome));
                }
                outcome
            } else if let Some(outcome) = self
                .serve_request(&mut invocation.request, is_cold_start)
                .await
            {
                outcome
            } else {
                invocation.decline_request();
                return None;
            };
            let grace_period = match is_injected("extend_ready_grace_period") {
                true => DISABLED_TIMEOUT,
                false => READY_GRACE_PERIOD,
            };
            let offer = match timeout(grace_period, self.offer_worker()).await {
                Ok(None) => return Some((invocation, outcome)),
                Ok(Some(offer)) => {
                    invocation.send_outcome(outcome);
                    offer
                }
                Err(_) => {
                    invocation.send_outcome(outcome);
                    self.offer_worker().await?
                }
            };
            invocation = self.wait_for_invocation(offer).await?;
            is_cold_start = false;
        }
    }

    /// Returns whether the gateway has found that the request ID is not committed.
    async fn wait_for_lookup(&mut self, request: &mut Request) -> bool {
        match request
            .link
            .as_mut()
            .and_then(|link| link.lookup_miss.take())
        {
            Some(miss) if !is_injected("run_before_lookup") => {
                let miss = timeout_at(request.get_resume_deadline(), miss);
                matches!(self.serve_during(miss).await, Ok(Ok(())))
            }
            _ => true,
        }
    }

    /// Returns `None` if the worker terminated before it delivered the request.
    async fn serve_request(
        &mut self,
        request: &mut Request,
        is_cold_start: bool,
    ) -> Option<Outcome> {
        let worker = self.worker.as_mut()?;
        worker.configure_deferral(request.is_first_dispatch);
        (worker.session.server.output).start_request(&request.key.request_id);
        if request.log_tail.is_some() {
            worker.session.server.output.start_capture();
        }
        let (delivered_at, deadline) = (Instant::now(), request.get_deadline());
        let delivery =
            worker.deliver_request(&request.key.request_id, request.payload.clone(), deadline);
        delivery.ok()?;
        let output = match worker.wait_for_output().await {
            Ok(output) => output,
            Err(error) => {
                let (function, id) = (
                    &self.version.function_name,
                    worker.get_grant().create_identity(),
                );
                tracing::warn!(%function, worker = %id.worker_id, %error, "a request was aborted");
                let text = format!("request {} was aborted: {error}", request.key.request_id);
                self.version.log.report_failure(
                    Some(id.generation),
                    Some(&request.key.request_id),
                    &text,
                );
                self.worker = None;
                return Some(Outcome::Aborted(error.to_string()));
            }
        };
        if let Some(log_tail) = &request.log_tail {
            let _ = log_tail.set(worker.session.server.output.finish_capture());
        }
        let response = StoredResponse {
            generation: worker.get_grant().claims.generation,
            version_id: self.version.id,
            is_cold_start,
            attempt_id: 0,
            body: match output.result {
                HandlerResult::Response(body) => body,
                HandlerResult::Error(document) => {
                    return Some(
                        self.conclude_error(request, document, output.transaction)
                            .await,
                    );
                }
            },
        };
        let is_worker_reusable = !worker.is_terminated();
        let mut item = CommitItem {
            response: Some(response.clone()),
            credential: worker.session.credentials.issue_credential().text.clone(),
            entries: output.entries,
            deadline_unix_ms: worker.get_grant().epoch.convert_to_database_ms(deadline),
            takes_over_slot: self.hold.needs_takeover.load(Ordering::Relaxed),
            ..CommitItem::default()
        };
        self.record_phase(Phase::Handler, delivered_at.elapsed());
        if output.transaction.is_none()
            && item.count_content_bytes() <= MAX_SMALL_COMMIT_BYTES
            && let Some(link) = request.link.take_if(|link| link.accepts_execution)
        {
            Arc::clone(&self.hold).await_gateway_commit(request, link, response.generation);
            return Some(Outcome::Execution(Execution {
                item: Some(item),
                is_worker_reusable,
                timings: std::mem::take(&mut self.timings),
            }));
        }
        item.key = Some(request.key.clone());
        item.unique_fields = self.version.unique_fields.clone();
        let submitted_at = Instant::now();
        let outcome = match output.transaction {
            Some(transaction) => {
                self.serve_during(Box::pin(commit_transaction(transaction, item)))
                    .await
            }
            None => {
                let pool = self.hold.slot.pool.clone();
                self.serve_during(pool.commits.commit_item(item, deadline))
                    .await
            }
        };
        self.record_phase(Phase::Commit, submitted_at.elapsed());
        Some(self.conclude_request(request, response, outcome))
    }

    async fn conclude_error(
        &mut self,
        request: &Request,
        document: Bytes,
        transaction: Option<UsedTransaction>,
    ) -> Outcome {
        if let Some(transaction) = transaction
            && let rollback = Box::pin(roll_back_transaction(transaction, request.key.clone()))
            && let Some(outcome) = self.serve_during(rollback).await
        {
            return self.conclude_request(request, StoredResponse::default(), outcome);
        }
        if self.hold.needs_takeover.load(Ordering::Relaxed) && !is_injected("skip_error_takeover") {
            let worker = self.worker.as_mut();
            let takeover = TakeOverSlotRequest {
                credential: worker.map_or_else(String::new, |worker| {
                    worker.session.credentials.issue_credential().text.clone()
                }),
                version_id: self.version.id,
            };
            let pool = Arc::clone(&self.hold.slot.pool);
            if let Err(error) = self
                .serve_during(Box::pin(pool.grants.take_over_slot(takeover)))
                .await
            {
                self.worker = None;
                return Outcome::Aborted(format!("cannot take over the worker's slot: {error}"));
            }
            self.hold.needs_takeover.store(false, Ordering::Relaxed);
        }
        Outcome::FunctionError(document)
    }

    /// Serves the guest meanwhile. A worker that terminates is killed at once; its commit goes on.
    async fn serve_during<T>(&mut self, commit: impl Future<Output = T>) -> T {
        let mut commit = pin!(commit);
        if let Some(worker) = &mut self.worker {
            match worker.serve_until(&mut commit).await {
                Ok(outcome) => return outcome,
                Err(error) => self.drop_worker(&error),
            }
        }
        commit.await
    }

    fn conclude_request(
        &mut self,
        request: &Request,
        response: StoredResponse,
        outcome: CommitOutcome,
    ) -> Outcome {
        let request_id = &request.key.request_id;
        let result = match outcome {
            CommitOutcome::Sent(result) => result,
            CommitOutcome::NotSent => {
                return Outcome::Aborted(
                    "the commit was not sent before the request's deadline".to_owned(),
                );
            }
            CommitOutcome::SqlFailure { failure, .. } if failure.is_function_fault => {
                return Outcome::FunctionError(encode_error_document(
                    SQL_ERROR_TYPE,
                    failure.message,
                ));
            }
            CommitOutcome::SqlFailure {
                failure,
                is_worker_outdated,
            } => {
                let (function, cause) = (&self.version.function_name, failure.message);
                tracing::warn!(%function, cause, "an invocation's SQL was rolled back");
                self.worker.take_if(|_| is_worker_outdated);
                return Outcome::Aborted(cause);
            }
        };
        if is_injected("crash_before_response")
            && result.status() == CommitStatus::Committed
            && request_id.starts_with(CRASH_REQUEST_ID_PREFIX)
        {
            std::process::exit(1);
        }
        self.hold
            .record_result(request_id, response.generation, &result);
        result.into_outcome(response, std::mem::take(&mut self.timings))
    }

    /// Waits until the worker is ready and offers it to the pool. Cancel-safe.
    async fn offer_worker(&mut self) -> Option<Offer> {
        self.worker.take_if(|_| self.hold.rejection.is_cancelled());
        if let Err(error) = self.worker.as_mut()?.wait_until_ready().await {
            self.drop_worker(&error);
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        self.hold.offer_worker(sender);
        Some(receiver)
    }

    async fn wait_for_invocation(&mut self, mut offer: Offer) -> Option<Invocation> {
        let invocation = self.hold.rejection.run_until_cancelled(&mut offer);
        match self.worker.as_mut()?.serve_until(invocation).await {
            Ok(Some(invocation)) => {
                let invocation = invocation.ok()?;
                self.timings.clear();
                self.record_phase(Phase::Queue, invocation.request.received_at.elapsed());
                return Some(invocation);
            }
            Ok(None) => self.worker = None,
            Err(error) => self.drop_worker(&error),
        }
        self.hold.withdraw_worker();
        offer.close();
        offer.try_recv().ok()?.decline_request();
        None
    }

    /// For a worker that ended between two handlers, where no request reports the cause.
    fn drop_worker(&mut self, error: &WorkerError) {
        self.worker = None;
        let function = &self.version.function_name;
        if matches!(error, WorkerError::Exited(ExitReason::ExceededLimit(_))) {
            tracing::warn!(%function, %error, "a worker exceeded a limit");
            self.version
                .log
                .report_failure(None, None, &error.to_string());
        } else {
            tracing::debug!(%function, %error, "a worker ended");
        }
    }

    fn record_phase(&mut self, phase: Phase, duration: Duration) {
        self.timings.push(PhaseTiming::new(phase, duration));
    }
}
