//! The workers of all versions on this host, and the requests that wait for them.

mod invocation;
mod queue_meter;
mod scheduler;
#[cfg(test)]
mod scheduler_tests;
mod slots;
mod sql_outcome;
mod worker_task;

use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_sql_endpoint::SqlClient;
pub use invocation::Request;
use invocation::{Invocation, Reply};
use parking_lot::Mutex;
pub use scheduler::PoolLimits;
use scheduler::{Admission, Demand, Placement, Refusal, Scheduler, Ticket};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::commit::CommitClient;
use crate::lease::GrantClient;

/// The memory of a queued request apart from its payload.
const REQUEST_OVERHEAD_BYTES: usize = 4096;

/// Dropping the sender terminates the idle worker.
type IdleWorker = oneshot::Sender<Invocation>;

pub struct Pool {
    scheduler: Mutex<Scheduler<Invocation, IdleWorker>>,
    pub grants: GrantClient,
    pub commits: CommitClient,
    pub sql: Arc<SqlClient>,
}

impl Pool {
    pub fn new(
        limits: PoolLimits,
        grants: GrantClient,
        commits: CommitClient,
        sql: Arc<SqlClient>,
    ) -> Self {
        Self {
            scheduler: Mutex::new(Scheduler::new(limits)),
            grants,
            commits,
            sql,
        }
    }

    /// Runs the request's handler at most once. An error means that the queue did not admit it.
    ///
    /// Dropping the future withdraws a request that no handler has seen. A handler that has started
    /// runs to its end in the worker's task, and its result is committed.
    pub async fn run_request(self: &Arc<Self>, mut request: Request) -> Result<Outcome, Refusal> {
        // Only a resume gains from an early start, and a warm worker has other requests to serve.
        let mut may_start_early = request.lookup_miss.is_pending()
            && !self.scheduler.lock().reuses_workers(request.version.id);
        loop {
            let deadline = request.get_queue_deadline();
            if !std::mem::take(&mut may_start_early)
                && !request.lookup_miss.wait_until(deadline).await
            {
                return Ok(Outcome::Refused(
                    "the lookup did not finish in time".to_owned(),
                ));
            }
            match self.submit_request(request).await? {
                Reply::Finished(outcome) => return Ok(outcome),
                Reply::Declined(declined) => request = *declined,
            }
        }
    }

    pub fn allow_starts(self: &Arc<Self>, are_allowed: bool) {
        self.update_scheduler(|scheduler| scheduler.allow_starts(are_allowed, Instant::now()));
    }

    pub fn count_idle_workers(&self, version_id: u64) -> usize {
        self.scheduler.lock().count_idle_workers(version_id)
    }

    /// Returns how long the oldest queued request has waited.
    pub fn get_queue_delay(&self) -> Duration {
        let scheduler = self.scheduler.lock();
        let oldest = scheduler.list_oldest_requests();
        let receipt_time = oldest
            .map(|invocation| invocation.request.received_at)
            .min();
        receipt_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    pub fn get_usage(&self) -> scheduler::Usage {
        self.scheduler.lock().get_usage()
    }

    pub fn terminate_idle_workers(&self, version_id: u64) {
        self.scheduler.lock().drop_idle_workers(version_id);
    }

    /// Returns a slot for an initializer or a clone under test.
    pub fn reserve_slot(self: &Arc<Self>) -> Slot {
        let index = self.scheduler.lock().reserve_slot();
        let pool = self.clone();
        Slot { pool, index }
    }

    async fn submit_request(self: &Arc<Self>, request: Request) -> Result<Reply, Refusal> {
        let refuse = |refusal: Refusal| Ok(Reply::Finished(Outcome::Refused(refusal.to_string())));
        let (now, queue_deadline) = (Instant::now(), request.get_queue_deadline());
        if now >= queue_deadline {
            return refuse(Refusal::Expired);
        }
        let demand = Demand {
            version_id: request.version.id,
            byte_count: request.payload.len() + REQUEST_OVERHEAD_BYTES,
            execution_time: request.version.get_execution_time(),
            max_wait: queue_deadline - now,
            skips_idle_workers: request.requires_new_worker,
            is_read_only: request.options.is_read_only(),
        };
        let (reply, mut receiver) = oneshot::channel();
        let invocation = Invocation { request, reply };
        let admission =
            self.update_scheduler(|scheduler| scheduler.submit_request(invocation, &demand, now));
        let reply = match admission {
            Admission::Refused(refusal) => return Err(refusal),
            Admission::Assigned(invocation, worker) => {
                assign_invocation(invocation, worker);
                receiver.await
            }
            Admission::Queued(ticket) => {
                let mut queued = QueuedRequest {
                    pool: self,
                    version_id: demand.version_id,
                    ticket: Some(ticket),
                };
                if let Ok(reply) = timeout_at(queue_deadline, &mut receiver).await {
                    queued.ticket = None;
                    reply
                } else if let Some(refusal) = queued.withdraw_request() {
                    return refuse(refusal);
                } else {
                    receiver.await
                }
            }
        };
        let lost = || Outcome::Unknown("the worker's task ended without a result".to_owned());
        Ok(reply.unwrap_or_else(|_| Reply::Finished(lost())))
    }

    /// Returns the ticket if the worker became idle.
    fn offer_worker(
        self: &Arc<Self>,
        worker: IdleWorker,
        slot_index: u32,
        is_reader: bool,
    ) -> Option<Ticket> {
        let is_read = |invocation: &Invocation| invocation.request.options.is_read_only();
        let placement = self.update_scheduler(|scheduler| match is_reader {
            true => scheduler.offer_reader(worker, slot_index, is_read),
            false => scheduler.offer_worker(worker, slot_index),
        });
        match placement {
            Placement::Idle(ticket) => return Some(ticket),
            Placement::Assigned(invocation, worker) => assign_invocation(invocation, worker),
            Placement::Evicted => {}
        }
        None
    }

    /// Applies `change`, and begins the cold starts that it has made possible.
    fn update_scheduler<T>(
        self: &Arc<Self>,
        change: impl FnOnce(&mut Scheduler<Invocation, IdleWorker>) -> T,
    ) -> T {
        let mut scheduler = self.scheduler.lock();
        let output = change(&mut scheduler);
        let starts: Vec<_> = std::iter::from_fn(|| scheduler.take_start()).collect();
        drop(scheduler);
        for (invocation, slot_index) in starts {
            tokio::spawn(worker_task::run_worker(
                self.clone(),
                invocation,
                slot_index,
            ));
        }
        output
    }
}

fn assign_invocation(invocation: Invocation, worker: IdleWorker) {
    if let Err(invocation) = worker.send(invocation) {
        invocation.decline_request();
    }
}

/// The exclusive use of a slot index. The next grant for it fences this holder's commits.
pub struct Slot {
    pool: Arc<Pool>,
    pub index: u32,
}

impl Drop for Slot {
    fn drop(&mut self) {
        let index = self.index;
        self.pool
            .update_scheduler(|scheduler| scheduler.release_slot(index));
    }
}

/// Removes a request from the queue if its call is cancelled.
struct QueuedRequest<'a> {
    pool: &'a Pool,
    version_id: u64,
    ticket: Option<Ticket>,
}

impl QueuedRequest<'_> {
    fn withdraw_request(&mut self) -> Option<Refusal> {
        let ticket = self.ticket.take()?;
        let mut scheduler = self.pool.scheduler.lock();
        scheduler.withdraw_request(self.version_id, ticket)
    }
}

impl Drop for QueuedRequest<'_> {
    fn drop(&mut self) {
        self.withdraw_request();
    }
}
