//! The task of a pooled worker: resume, then serve and commit one request at a time.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clonesafe_engine::ExitReason;
use clonesafe_faults::is_injected;
use clonesafe_protocol::messages::is_message_id;
use clonesafe_protocol::phase::{Phase, find_duration};
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::{Acknowledgement, CommitItem, PhaseTiming, StoredResponse};
use clonesafe_sql_endpoint::UsedTransaction;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::invocation::{Invocation, Request};
use super::scheduler::{Scheduler, Ticket};
use super::sql_outcome::{commit_transaction, roll_back_transaction};
use super::{Pool, Slot};
use crate::commit::{CommitOutcome, Rejection};
use crate::guest::{HandlerResult, encode_error_document};
use crate::lease::{GrantError, GrantKind, Takeover};
use crate::version::{DISABLED_TIMEOUT, Version};
use crate::worker::{SQL_ERROR_TYPE, StartTimings, Worker, WorkerError};

/// Hooks that run for this long are presumably blocked, and stop counting toward `max_starts`.
const START_PERMIT_TIMEOUT: Duration = Duration::from_millis(100);

/// How long an outcome waits for the guest's next `invocation/next`. A worker that is idle before
/// its client has the response is the one that serves that client's next request.
const READY_GRACE_PERIOD: Duration = Duration::from_millis(50);

/// A worker whose request's lookup takes longer terminates, so that a stalled gateway holds no slots.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// Under the fault `crash_before_response`, the host exits after it commits such a request ID.
const CRASH_REQUEST_ID_PREFIX: &str = "crash-";

pub(super) async fn run_worker(pool: Arc<Pool>, invocation: Invocation, index: u32) {
    let version = invocation.request.version.clone();
    let slot = Slot { pool, index };
    let mut task = WorkerTask {
        slot,
        version,
        worker: None,
        takeover: None,
        timings: Vec::new(),
    };
    let last_reply = match task.resume_worker(invocation).await {
        (Ok(()), invocation) => task.serve_requests(invocation).await,
        (Err(error), invocation) => {
            tracing::warn!(function = %task.version.function_name, %error, "a resume failed");
            task.version
                .log
                .report_failure(None, format!("a resume failed: {error}"));
            invocation.map(|invocation| (invocation, Outcome::Refused(error.to_string())))
        }
    };
    // The slot is free before the client can send its next request.
    drop(task);
    if let Some((invocation, outcome)) = last_reply {
        invocation.send_outcome(outcome);
    }
}

struct WorkerTask {
    /// `None` once the worker is terminated.
    worker: Option<Worker>,
    /// Outlives the worker until its last commit is resolved.
    slot: Slot,
    /// Set until it is known to be durable.
    takeover: Option<Takeover>,
    version: Arc<Version>,
    /// The phases of the current request.
    timings: Vec<PhaseTiming>,
}

/// The worker's entry in the pool.
struct Offer {
    receiver: oneshot::Receiver<Invocation>,
    ticket: Option<Ticket>,
}

impl WorkerTask {
    /// Returns once the hooks have finished, with the invocation unless another worker took it.
    async fn resume_worker(
        &mut self,
        invocation: Invocation,
    ) -> (Result<(), WorkerError>, Option<Invocation>) {
        let received_at = invocation.request.received_at;
        let deadline = invocation.request.get_resume_deadline();
        self.record_phase(Phase::Queue, received_at.elapsed());
        let (pool, version_id) = (&self.slot.pool, self.version.id);
        let ticket = pool.scheduler.lock().park_request(version_id, invocation);
        let grant = pool.grants.acquire_grant(
            self.slot.index,
            version_id,
            self.choose_grant_kind(),
            deadline,
        );
        let mut is_waiting = false;
        let begin_grant_wait = || is_waiting = pool.update_scheduler(Scheduler::begin_grant_wait);
        let resumed = Worker::resume(&self.version, &pool.sql, grant, begin_grant_wait).await;
        if is_waiting {
            pool.scheduler.lock().end_grant_wait();
        }
        let invocation = pool.scheduler.lock().reclaim_request(version_id, ticket);
        let mut result = match resumed {
            Ok((worker, start)) => {
                self.takeover = worker.get_grant().takeover.clone();
                self.wait_for_hooks(worker, start, deadline).await
            }
            Err(error) => {
                self.release_start_permit();
                Err(error)
            }
        };
        // These errors quote the guest.
        if let Err(WorkerError::HookFailed(_) | WorkerError::HookTimeout(..)) = result
            && let Err(error) = self.commit_takeover(deadline).await
        {
            result = Err(error.into());
        }
        let duration = received_at.elapsed();
        self.record_phase(Phase::Resume, duration);
        crate::metrics::record_resume(result.is_ok(), duration);
        (result, invocation)
    }

    fn choose_grant_kind(&self) -> GrantKind {
        let has_early_output =
            self.version.has_early_output && !is_injected("defer_every_takeover");
        match !has_early_output && self.slot.pool.commits.can_carry_takeovers() {
            true => GrantKind::Deferred,
            false => GrantKind::Durable,
        }
    }

    /// Must succeed before any output of the worker but a commit or its log leaves the host.
    async fn commit_takeover(&mut self, deadline: Instant) -> Result<(), GrantError> {
        let Some(takeover) = self
            .takeover
            .take_if(|_| !is_injected("skip_separate_takeover"))
        else {
            return Ok(());
        };
        let pool = self.slot.pool.clone();
        let commit = pool.grants.commit_takeover(&takeover, deadline);
        let result = Box::pin(self.serve_during(commit)).await;
        result.inspect_err(|_| self.worker = None)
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
        self.worker = Some(worker);
        self.record_phase(Phase::Restore, start.restore);
        self.record_phase(Phase::Lease, start.lease);
        self.record_phase(Phase::Hooks, start.started_at.elapsed());
        Ok(())
    }

    fn release_start_permit(&self) {
        let pool = &self.slot.pool;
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
            let lookup_miss = &mut invocation.request.lookup_miss;
            if lookup_miss.is_pending()
                && !self
                    .serve_during(lookup_miss.wait_until(Instant::now() + LOOKUP_TIMEOUT))
                    .await
            {
                invocation.decline_request();
                return None;
            }
            let outcome = if invocation.reply.is_closed() {
                if self.version.limits.max_invocations == 1 {
                    return None;
                }
                Outcome::Refused("the call was cancelled".to_owned())
            } else if let Some(outcome) =
                self.serve_request(&invocation.request, is_cold_start).await
            {
                if (matches!(outcome, Outcome::FunctionError(_))
                    || invocation.request.options.is_read_only())
                    && let Err(error) = self
                        .commit_takeover(invocation.request.get_deadline())
                        .await
                {
                    Outcome::Aborted(error.to_string())
                } else {
                    outcome
                }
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

    /// Returns `None` if the worker terminated before it delivered the request.
    async fn serve_request(&mut self, request: &Request, is_cold_start: bool) -> Option<Outcome> {
        let worker = self.worker.as_mut()?;
        if request.log_tail.is_some() {
            worker.session.server.output.start_capture();
        }
        let (delivered_at, deadline) = (Instant::now(), request.get_deadline());
        let delivery = worker.deliver_request(
            &request.key.request_id,
            &request.key.caller,
            request.payload.clone(),
            &request.options,
            deadline,
        );
        delivery.ok()?;
        let output = worker.wait_for_output().await;
        let hook_duration = find_duration(&self.timings, Phase::Hooks).unwrap_or_default();
        (self.version).record_execution(hook_duration + delivered_at.elapsed());
        let output = match output {
            Ok(output) => output,
            Err(error) => {
                let (function, id) = (
                    &self.version.function_name,
                    worker.get_grant().create_identity(),
                );
                tracing::warn!(%function, worker = %id.worker_id, %error, "a request was aborted");
                let text = format!("request {} was aborted: {error}", request.key.request_id);
                self.version.log.report_failure(Some(id.generation), text);
                self.worker = None;
                // The relay retries a message, after a delay and at most `max_retries` times.
                return Some(match error.get_function_error_type() {
                    Some(error_type) if is_message_id(request.key.attempt_id) => {
                        Outcome::FunctionError(encode_error_document(error_type, error))
                    }
                    _ => Outcome::Aborted(error.to_string()),
                });
            }
        };
        if let Some(log_tail) = &request.log_tail {
            let _ = log_tail.set(worker.session.server.output.finish_capture());
        }
        let response = StoredResponse {
            generation: worker.get_grant().claims.generation,
            version_id: self.version.id,
            is_cold_start,
            attempt_id: request.key.attempt_id,
            body: match output.result {
                HandlerResult::Response(body) => body,
                HandlerResult::Error(document) => {
                    let outcome = self.roll_back_execution(request, output.transaction).await;
                    return Some(outcome.unwrap_or(Outcome::FunctionError(document)));
                }
            },
        };
        if request.options.is_read_only() {
            self.record_phase(Phase::Handler, delivered_at.elapsed());
            let outcome = self.roll_back_execution(request, output.transaction).await;
            return Some(outcome.unwrap_or_else(|| {
                output.offset_update.keep_offsets();
                self.conclude_read(response)
            }));
        }
        let mut item = CommitItem {
            key: Some(request.key.clone()),
            response: Some(response.clone()),
            credential: worker.session.credentials.issue_credential().text.clone(),
            entries: output.entries,
            deadline_unix_ms: request.get_commit_deadline_ms(),
            unique_fields: self.version.unique_fields.clone(),
            takeover_sequence: self.takeover.as_ref().map_or(0, Takeover::get_sequence),
            share_timeout_ms: 0,
            staged: None,
        };
        item.attach_messages(output.messages);
        self.record_phase(Phase::Handler, delivered_at.elapsed());
        let submitted_at = Instant::now();
        let outcome = match output.transaction {
            Some(transaction) => {
                self.serve_during(Box::pin(commit_transaction(transaction, item)))
                    .await
            }
            None => {
                let (pool, takeover) = (&self.slot.pool.clone(), &self.takeover.clone());
                let commit_takeover = || {
                    Box::pin(async move {
                        let Some(takeover) = takeover else {
                            return true;
                        };
                        pool.grants
                            .commit_takeover(takeover, deadline)
                            .await
                            .is_ok()
                    })
                };
                self.serve_during(pool.commits.commit_item(item, deadline, commit_takeover))
                    .await
            }
        };
        self.record_phase(Phase::Commit, submitted_at.elapsed());
        if outcome.may_have_committed(response.generation) {
            output.offset_update.keep_offsets();
        } else {
            drop(output.offset_update);
        }
        Some(self.conclude_request(request, response, outcome))
    }

    /// Returns the outcome that replaces the handler's, as when its reads came from a deposed primary.
    async fn roll_back_execution(
        &mut self,
        request: &Request,
        transaction: Option<UsedTransaction>,
    ) -> Option<Outcome> {
        let rollback = Box::pin(roll_back_transaction(transaction?, request.key.clone()));
        let outcome = self.serve_during(rollback).await?;
        Some(self.conclude_request(request, StoredResponse::default(), outcome))
    }

    /// A read that has succeeded leaves its worker as reusable as a commit does.
    fn conclude_read(&mut self, response: StoredResponse) -> Outcome {
        self.worker.iter_mut().for_each(Worker::record_commit);
        Outcome::Acknowledgement(Acknowledgement {
            response: Some(response),
            is_replayed: false,
            timings: std::mem::take(&mut self.timings),
        })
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
        if let CommitOutcome::Rejected(cause) = outcome {
            let (function, generation) = (&self.version.function_name, response.generation);
            tracing::warn!(%function, generation, %cause, "a commit was rejected");
            if cause != Rejection::Deadline
                && !is_injected("skip_local_fence")
                && let Some(mut worker) = self.worker.take()
            {
                worker.outbound.reset_connections();
            }
        }
        let (response, is_replayed) = match outcome {
            CommitOutcome::Committed => {
                // That fault must lose only the writes of a killed node, and fence no later ones.
                self.takeover
                    .take_if(|_| !is_injected("acknowledge_before_commit"));
                self.worker.iter_mut().for_each(Worker::record_commit);
                (response, false)
            }
            CommitOutcome::Replayed(stored) => (stored, true),
            CommitOutcome::Conflict => return Outcome::Conflict(true),
            CommitOutcome::CallerConflict => return Outcome::CallerConflict(true),
            CommitOutcome::InvalidEntry(message) => {
                let document = encode_error_document("Function.InvalidLedgerEntry", message);
                return Outcome::FunctionError(document);
            }
            CommitOutcome::RepeatedValue(pointer) => {
                let (function, generation) = (&self.version.function_name, response.generation);
                tracing::error!(%function, generation, pointer, "a commit repeated a unique value");
                let text = format!("request {request_id} repeated a committed value at {pointer}");
                self.version.log.report_failure(Some(generation), text);
                // Its later values are likely to repeat too.
                self.worker = None;
                return Outcome::RepeatedField(pointer);
            }
            CommitOutcome::SqlFailure(failure) if failure.is_function_fault => {
                return Outcome::FunctionError(encode_error_document(
                    SQL_ERROR_TYPE,
                    failure.message,
                ));
            }
            CommitOutcome::SqlFailure(failure) => {
                let (function, cause) = (&self.version.function_name, failure.message);
                tracing::warn!(%function, cause, "an invocation's SQL was rolled back");
                return Outcome::Aborted(cause);
            }
            CommitOutcome::Rejected(cause) if cause.is_final() => {
                return Outcome::Aborted(cause.to_string());
            }
            CommitOutcome::Rejected(cause) => return Outcome::Unknown(cause.to_string()),
            CommitOutcome::Unknown => return Outcome::Unknown(Rejection::Deadline.to_string()),
        };
        if is_injected("crash_before_response")
            && !is_replayed
            && request_id.starts_with(CRASH_REQUEST_ID_PREFIX)
        {
            std::process::exit(1);
        }
        Outcome::Acknowledgement(Acknowledgement {
            response: Some(response),
            is_replayed,
            timings: std::mem::take(&mut self.timings),
        })
    }

    /// Waits until the worker is ready and offers it to the pool. Cancel-safe.
    async fn offer_worker(&mut self) -> Option<Offer> {
        self.worker.take_if(|worker| !worker.is_reusable());
        if let Err(error) = self.worker.as_mut()?.wait_until_ready().await {
            self.drop_worker(&error);
            return None;
        }
        // The guest reports its background work when it becomes ready.
        self.worker.take_if(|worker| !worker.is_reusable());
        let is_reader = self.worker.as_ref()?.is_reader();
        let (sender, receiver) = oneshot::channel();
        let ticket = self
            .slot
            .pool
            .offer_worker(sender, self.slot.index, is_reader);
        // The flag is read after the offer, so that either this task or the cache sees both.
        if self.version.is_retired.load(Ordering::SeqCst) {
            self.slot.pool.terminate_idle_workers(self.version.id);
        }
        Some(Offer { receiver, ticket })
    }

    async fn wait_for_invocation(&mut self, mut offer: Offer) -> Option<Invocation> {
        let receive_invocation = async {
            // A warm worker must not need the lease service to return a function error.
            if let Some(takeover) = &self.takeover
                && !is_injected("skip_idle_takeover")
            {
                let deadline = Instant::now() + self.version.limits.idle_timeout;
                let commit = Box::pin(self.slot.pool.grants.commit_takeover(takeover, deadline));
                tokio::select! {
                    biased;
                    invocation = &mut offer.receiver => return invocation,
                    Ok(()) = commit => self.takeover = None,
                }
            }
            (&mut offer.receiver).await
        };
        let error = match self.worker.as_mut()?.serve_until(receive_invocation).await {
            // The scheduler has evicted the worker.
            Ok(Err(_)) => return None,
            Ok(Ok(invocation)) => {
                self.timings.clear();
                self.record_phase(Phase::Queue, invocation.request.received_at.elapsed());
                return Some(invocation);
            }
            Err(error) => error,
        };
        self.drop_worker(&error);
        if let Some(ticket) = offer.ticket {
            let mut scheduler = self.slot.pool.scheduler.lock();
            scheduler.withdraw_worker(self.version.id, ticket);
        }
        offer.receiver.close();
        offer.receiver.try_recv().ok()?.decline_request();
        None
    }

    /// For a worker that ended between two handlers, where no request reports the cause.
    fn drop_worker(&mut self, error: &WorkerError) {
        self.worker = None;
        let function = &self.version.function_name;
        if matches!(error, WorkerError::Exited(ExitReason::ExceededLimit(_))) {
            tracing::warn!(%function, %error, "a worker exceeded a limit");
            self.version.log.report_failure(None, error.to_string());
        } else {
            tracing::debug!(%function, %error, "a worker ended");
        }
    }

    fn record_phase(&mut self, phase: Phase, duration: Duration) {
        self.timings.push(PhaseTiming::new(phase, duration));
    }
}
