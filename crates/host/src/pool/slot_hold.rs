//! A worker's hold on its slot, which lasts until its last commit has a result.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::{CommitResult, CommitStatus};
use parking_lot::Mutex;
use tokio::time::{sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::invocation::Request;
use super::scheduler::Ticket;
use super::{IdleWorker, Slot};
use crate::gateway_link::GatewayLink;
use crate::version::Version;

pub(super) struct SlotHold {
    pub slot: Slot,
    pub version: Arc<Version>,
    /// Set from a deferred grant until its takeover is known to be durable.
    pub needs_takeover: AtomicBool,
    /// Cancelled once a commit's result has shown that the worker should get no further request.
    pub rejection: CancellationToken,
    pub availability: Mutex<Availability>,
}

/// A worker gets no request while a gateway commits its last one. Concurrent commits would share the
/// lock on its slot's row, which takes a multixact for each and can starve a revocation.
#[derive(Default)]
pub(super) enum Availability {
    #[default]
    Busy,
    /// Holds the worker once that is ready.
    Committing(Option<IdleWorker>),
    Idle(Ticket),
}

/// Ends [`Availability::Committing`] when it is dropped.
struct CommitGuard(Arc<SlotHold>);

impl Drop for CommitGuard {
    fn drop(&mut self) {
        let mut availability = self.0.availability.lock();
        if let Availability::Committing(Some(worker)) = std::mem::take(&mut *availability) {
            *availability = self.0.enter_pool(worker);
        }
    }
}

impl SlotHold {
    pub fn offer_worker(&self, worker: IdleWorker) {
        match &mut *self.availability.lock() {
            Availability::Committing(ready_worker) => *ready_worker = Some(worker),
            availability => *availability = self.enter_pool(worker),
        }
    }

    pub fn withdraw_worker(&self) {
        if let Availability::Idle(ticket) = std::mem::take(&mut *self.availability.lock()) {
            (self.slot.pool.scheduler.lock()).withdraw_worker(self.version.id, ticket);
        }
    }

    fn enter_pool(&self, worker: IdleWorker) -> Availability {
        let ticket = self.slot.pool.offer_worker(worker, self.slot.index);
        // The flag is read after the offer, so that either this call or the cache sees both.
        if self.version.is_retired.load(Ordering::SeqCst) {
            self.slot.pool.terminate_idle_workers(self.version.id);
        }
        ticket.map_or(Availability::Busy, Availability::Idle)
    }

    pub fn record_result(&self, request_id: &str, generation: u64, result: &CommitResult) {
        match result.status() {
            CommitStatus::Committed if !is_injected("acknowledge_before_commit") => {
                self.needs_takeover.store(false, Ordering::Relaxed)
            }
            CommitStatus::RepeatedValue => {
                tracing::error!(function = %self.version.function_name, generation, field = result.message, "a commit repeated a unique value");
                let text = format!(
                    "request {request_id} repeated a committed value at {}",
                    result.message
                );
                self.version
                    .log
                    .report_failure(Some(generation), Some(request_id), &text);
            }
            cause @ (CommitStatus::Fenced
            | CommitStatus::InvalidCredential
            | CommitStatus::DeadlineExceeded) => {
                tracing::warn!(function = %self.version.function_name, generation, ?cause, "a commit was rejected");
            }
            _ => {}
        }
        if result.ends_worker() {
            self.rejection.cancel();
        }
    }

    /// Keeps the slot from its next worker, and the host from releasing its lease, while a gateway
    /// commits an execution. Either would fence that commit, which is safe but runs the request again.
    pub fn await_gateway_commit(
        self: Arc<Self>,
        request: &Request,
        mut link: GatewayLink,
        generation: u64,
    ) {
        if is_injected("release_slot_before_commit") {
            return;
        }
        let (request_id, deadline) = (request.key.request_id.clone(), request.get_deadline());
        *self.availability.lock() = Availability::Committing(None);
        link.attach_guard(CommitGuard(Arc::clone(&self)));
        let drain_guard = request.drain_guard.clone();
        tokio::spawn(async move {
            let result = timeout_at(deadline, &mut link.commit_result).await;
            drop((link, drain_guard));
            match result {
                Ok(Ok(result)) if result.status() != CommitStatus::Unspecified => {
                    self.record_result(&request_id, generation, &result);
                }
                _ => sleep_until(deadline).await,
            }
        });
    }
}
