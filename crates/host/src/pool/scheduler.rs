//! Decides which request gets which worker. It does no I/O and reads no clock.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tokio::time::Instant;

use super::queue_meter::QueueMeter;
use super::slots::SlotAllocator;

#[derive(Clone, Copy, Debug)]
pub struct PoolLimits {
    pub max_workers: usize,
    /// Concurrent cold starts that use a CPU.
    pub max_starts: usize,
    /// Further ones that are restored and wait for their grant. While the lease service stalls, more
    /// of them would only evict idle workers.
    pub max_waiting_starts: usize,
    /// For each version that reuses workers. Its queue also drains without starts, and a short stall
    /// of its commits must not occupy every core with resumes.
    pub max_warm_version_starts: usize,
    /// For each version.
    pub max_queued_requests: usize,
    /// For all versions. Each may hold no more than remains free, so one cannot exclude the rest.
    pub max_queued_bytes: usize,
}

/// Names a queued request or an idle worker. Later ones have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the host's queue is full")]
    QueueFull,
    #[error("the host's queue is too long to serve the request in time")]
    WaitTooLong,
    #[error("no worker became available in time")]
    Expired,
    #[error("no worker can be resumed while the lease service is unreachable")]
    StartsSuspended,
}

pub struct Demand {
    pub version_id: u64,
    pub byte_count: usize,
    pub max_wait: Duration,
    /// The typical duration of the version's hooks and handler.
    pub execution_time: Duration,
    pub skips_idle_workers: bool,
    pub is_read_only: bool,
}

pub struct Usage {
    pub worker_count: usize,
    pub max_workers: usize,
    pub queued_count: usize,
}

pub enum Admission<Request, Worker> {
    Assigned(Request, Worker),
    Queued(Ticket),
    Refused(Refusal),
}

pub enum Placement<Request, Worker> {
    Assigned(Request, Worker),
    Idle(Ticket),
    /// The worker was dropped in favor of another version, or of a write.
    Evicted,
}

struct VersionState<Request, Worker> {
    /// Requests with their sizes.
    queue: BTreeMap<Ticket, (Request, usize)>,
    queued_bytes: usize,
    /// Requests whose own worker is not restored and granted yet.
    parked: BTreeMap<Ticket, Request>,
    /// Workers with their slot indexes.
    idle: BTreeMap<Ticket, (Worker, u32)>,
    /// The same for the workers that can serve only reads.
    idle_readers: BTreeMap<Ticket, (Worker, u32)>,
    worker_count: usize,
    start_count: usize,
    reuses_workers: bool,
    meter: QueueMeter,
}

pub struct Scheduler<Request, Worker> {
    limits: PoolLimits,
    versions: HashMap<u64, VersionState<Request, Worker>>,
    slots: SlotAllocator,
    /// The version in each slot that counts toward `max_workers`. An evicted worker keeps its slot
    /// until it has terminated, but no longer counts.
    counted_slots: HashMap<u32, u64>,
    start_count: usize,
    waiting_start_count: usize,
    queued_count: usize,
    queued_bytes: usize,
    last_ticket: u64,
    are_starts_allowed: bool,
}

impl<Request, Worker> Scheduler<Request, Worker> {
    /// Starts are suspended at first.
    pub fn new(limits: PoolLimits) -> Self {
        Self {
            limits,
            versions: HashMap::new(),
            slots: SlotAllocator::default(),
            counted_slots: HashMap::new(),
            start_count: 0,
            waiting_start_count: 0,
            queued_count: 0,
            queued_bytes: 0,
            last_ticket: 0,
            are_starts_allowed: false,
        }
    }

    pub fn allow_starts(&mut self, are_allowed: bool, now: Instant) {
        if std::mem::replace(&mut self.are_starts_allowed, are_allowed) != are_allowed {
            let versions = self.versions.values_mut();
            versions.for_each(|version| version.meter = QueueMeter::new(now));
        }
    }

    /// Gives the request the most recently used idle worker, so that surplus workers time out.
    pub fn submit_request(
        &mut self,
        request: Request,
        demand: &Demand,
        now: Instant,
    ) -> Admission<Request, Worker> {
        let ticket = self.issue_ticket();
        let entry = self.versions.entry(demand.version_id);
        let version = entry.or_insert_with(|| VersionState {
            queue: BTreeMap::new(),
            queued_bytes: 0,
            parked: BTreeMap::new(),
            idle: BTreeMap::new(),
            idle_readers: BTreeMap::new(),
            worker_count: 0,
            start_count: 0,
            reuses_workers: false,
            meter: QueueMeter::new(now),
        });
        let idle = match demand.is_read_only && !version.idle_readers.is_empty() {
            true => &mut version.idle_readers,
            false => &mut version.idle,
        };
        if !demand.skips_idle_workers
            && let Some((_, (worker, _))) = idle.pop_last()
        {
            return Admission::Assigned(request, worker);
        }
        let free_bytes = self.limits.max_queued_bytes - self.queued_bytes;
        if version.queue.len() >= self.limits.max_queued_requests
            || version.queued_bytes + demand.byte_count > free_bytes
        {
            self.forget_unused_version(demand.version_id);
            return Admission::Refused(Refusal::QueueFull);
        }
        if !(version.meter).admit_request(version.queue.len(), demand, now) {
            return Admission::Refused(Refusal::WaitTooLong);
        }
        version.queue.insert(ticket, (request, demand.byte_count));
        version.queued_bytes += demand.byte_count;
        self.queued_bytes += demand.byte_count;
        self.queued_count += 1;
        Admission::Queued(ticket)
    }

    /// Returns the first request in each version's queue.
    pub fn list_oldest_requests(&self) -> impl Iterator<Item = &Request> {
        (self.versions.values()).filter_map(|version| Some(&version.queue.first_key_value()?.1.0))
    }

    /// Returns why the request was not served, or `None` if it has already left the queue.
    pub fn withdraw_request(&mut self, version_id: u64, ticket: Ticket) -> Option<Refusal> {
        self.remove_request(version_id, ticket)?;
        self.forget_unused_version(version_id);
        Some(match self.are_starts_allowed {
            true => Refusal::Expired,
            false => Refusal::StartsSuspended,
        })
    }

    /// Returns a request that may resume a worker now, and the worker's slot index. The caller
    /// calls this after every other change, and later `finish_start` and `release_slot`.
    ///
    /// The version with the fewest starts goes first, so slow starts do not delay other versions.
    pub fn take_start(&mut self) -> Option<(Request, u32)> {
        if self.start_count - self.waiting_start_count >= self.limits.max_starts
            || !self.has_startable_requests()
        {
            return None;
        }
        let candidates = self.versions.iter().filter_map(|(id, version)| {
            let oldest = *version.queue.first_key_value()?.0;
            let is_limited = version.reuses_workers
                && version.start_count >= self.limits.max_warm_version_starts;
            (!is_limited).then_some((version.start_count, version.worker_count, oldest, *id))
        });
        let (.., version_id) = candidates.min()?;
        if self.is_full() {
            self.evict_oldest_idle_worker()?;
        }
        let request = self.take_oldest_request(version_id, |_| true)?;
        let version = self.versions.get_mut(&version_id)?;
        version.worker_count += 1;
        version.start_count += 1;
        self.start_count += 1;
        let slot_index = self.slots.allocate_index();
        self.counted_slots.insert(slot_index, version_id);
        Some((request, slot_index))
    }

    /// Lets any worker of the version take the request of a start, until `reclaim_request`. Both
    /// calls come before that start's `finish_start`.
    pub fn park_request(&mut self, version_id: u64, request: Request) -> Ticket {
        let ticket = self.issue_ticket();
        if let Some(version) = self.versions.get_mut(&version_id) {
            version.parked.insert(ticket, request);
        }
        ticket
    }

    /// Returns `None` if another worker has taken the request.
    pub fn reclaim_request(&mut self, version_id: u64, ticket: Ticket) -> Option<Request> {
        self.versions.get_mut(&version_id)?.parked.remove(&ticket)
    }

    /// Stops counting a start that only waits for its grant toward `max_starts`. If this returns true,
    /// the caller calls `end_grant_wait` before `finish_start`.
    pub fn begin_grant_wait(&mut self) -> bool {
        let is_allowed = self.waiting_start_count < self.limits.max_waiting_starts;
        self.waiting_start_count += usize::from(is_allowed);
        is_allowed
    }

    /// The start goes before every queued request, so the count can exceed `max_starts`.
    pub fn end_grant_wait(&mut self) {
        self.waiting_start_count -= 1;
    }

    pub fn finish_start(&mut self, version_id: u64) {
        self.start_count -= 1;
        if let Some(version) = self.versions.get_mut(&version_id) {
            version.start_count -= 1;
        }
        self.forget_unused_version(version_id);
    }

    /// Returns a slot index that does not count toward `max_workers`.
    pub fn reserve_slot(&mut self) -> u32 {
        self.slots.allocate_index()
    }

    pub fn release_slot(&mut self, slot_index: u32) {
        self.uncount_slot(slot_index);
        self.slots.release_index(slot_index);
    }

    /// Takes a worker that is ready for any request.
    pub fn offer_worker(&mut self, worker: Worker, slot_index: u32) -> Placement<Request, Worker> {
        self.place_worker(worker, slot_index, None)
    }

    /// Takes a worker that is ready, and may serve only the requests for which `is_read` holds.
    pub fn offer_reader(
        &mut self,
        worker: Worker,
        slot_index: u32,
        is_read: fn(&Request) -> bool,
    ) -> Placement<Request, Worker> {
        self.place_worker(worker, slot_index, Some(is_read))
    }

    fn place_worker(
        &mut self,
        worker: Worker,
        slot_index: u32,
        is_read: Option<fn(&Request) -> bool>,
    ) -> Placement<Request, Worker> {
        let Some(&version_id) = self.counted_slots.get(&slot_index) else {
            return Placement::Evicted;
        };
        let can_serve = |request: &Request| is_read.is_none_or(|is_read| is_read(request));
        let version = &self.versions[&version_id];
        // Readers with a standing queue would otherwise keep a full host from every write.
        let blocks_write = self.is_full()
            && self.has_startable_requests()
            && (version.queue.values().next()).is_some_and(|(request, _)| !can_serve(request));
        if blocks_write || self.exceeds_fair_share(version_id) {
            self.uncount_slot(slot_index);
            return Placement::Evicted;
        }
        // A parked request is older than any queued one.
        let parked = self.versions.get_mut(&version_id).and_then(|version| {
            version.reuses_workers = true;
            let mut requests = version.parked.iter();
            let ticket = *requests.find(|(_, request)| can_serve(request))?.0;
            version.parked.remove(&ticket)
        });
        if let Some(request) = parked.or_else(|| self.take_oldest_request(version_id, can_serve)) {
            return Placement::Assigned(request, worker);
        }
        let ticket = self.issue_ticket();
        if let Some(version) = self.versions.get_mut(&version_id) {
            let idle = match is_read {
                Some(_) => &mut version.idle_readers,
                None => &mut version.idle,
            };
            idle.insert(ticket, (worker, slot_index));
        }
        Placement::Idle(ticket)
    }

    pub fn withdraw_worker(&mut self, version_id: u64, ticket: Ticket) {
        if let Some(version) = self.versions.get_mut(&version_id) {
            version.idle.remove(&ticket);
            version.idle_readers.remove(&ticket);
        }
    }

    pub fn drop_idle_workers(&mut self, version_id: u64) {
        if let Some(version) = self.versions.get_mut(&version_id) {
            version.idle.clear();
            version.idle_readers.clear();
        }
    }

    pub fn get_usage(&self) -> Usage {
        Usage {
            worker_count: self.counted_slots.len(),
            max_workers: self.limits.max_workers,
            queued_count: self.queued_count,
        }
    }

    pub fn reuses_workers(&self, version_id: u64) -> bool {
        (self.versions.get(&version_id)).is_some_and(|version| version.reuses_workers)
    }

    pub fn count_idle_workers(&self, version_id: u64) -> usize {
        let version = self.versions.get(&version_id);
        version.map_or(0, |version| version.idle.len() + version.idle_readers.len())
    }

    fn issue_ticket(&mut self) -> Ticket {
        self.last_ticket += 1;
        Ticket(self.last_ticket)
    }

    fn is_full(&self) -> bool {
        self.counted_slots.len() >= self.limits.max_workers
    }

    fn has_startable_requests(&self) -> bool {
        self.queued_count > 0 && self.are_starts_allowed
    }

    /// Workers of a version with a standing queue never become idle. Without this rule, such a
    /// version would keep a full host to itself.
    fn exceeds_fair_share(&self, version_id: u64) -> bool {
        if !self.is_full() || !self.has_startable_requests() {
            return false;
        }
        let own_count = self.versions[&version_id].worker_count;
        self.versions.values().any(|other| {
            let has_fewer = other.worker_count == 0 || other.worker_count + 1 < own_count;
            has_fewer && !other.queue.is_empty()
        })
    }

    fn evict_oldest_idle_worker(&mut self) -> Option<()> {
        let idle_sets = (self.versions.values_mut())
            .flat_map(|version| [&mut version.idle, &mut version.idle_readers]);
        let oldest_entries = idle_sets.filter_map(BTreeMap::first_entry);
        let (_, slot_index) = oldest_entries.min_by_key(|entry| *entry.key())?.remove();
        self.uncount_slot(slot_index);
        Some(())
    }

    fn take_oldest_request(
        &mut self,
        version_id: u64,
        can_serve: impl Fn(&Request) -> bool,
    ) -> Option<Request> {
        let version = self.versions.get_mut(&version_id)?;
        let mut requests = version.queue.iter();
        let ticket = *requests.find(|(_, (request, _))| can_serve(request))?.0;
        version.meter.record_service();
        self.remove_request(version_id, ticket)
    }

    fn remove_request(&mut self, version_id: u64, ticket: Ticket) -> Option<Request> {
        let version = self.versions.get_mut(&version_id)?;
        let (request, byte_count) = version.queue.remove(&ticket)?;
        version.queued_bytes -= byte_count;
        self.queued_bytes -= byte_count;
        self.queued_count -= 1;
        Some(request)
    }

    fn uncount_slot(&mut self, slot_index: u32) {
        if let Some(version_id) = self.counted_slots.remove(&slot_index)
            && let Some(version) = self.versions.get_mut(&version_id)
        {
            version.worker_count -= 1;
            self.forget_unused_version(version_id);
        }
    }

    fn forget_unused_version(&mut self, version_id: u64) {
        if let Some(version) = self.versions.get(&version_id)
            && version.worker_count + version.start_count + version.queue.len() == 0
        {
            self.versions.remove(&version_id);
        }
    }
}
