//! The empty slots of one image.
//!
//! A ready slot has its namespaces, the image's mappings and the sockets of its next generation.
//! It has no worker: that process is created when a request needs it.

mod spare_slots;

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clonesafe_checkpoint::{CheckpointError, GenerationFiles, Image, SlotPlan, WorkingSet};
use clonesafe_faults::is_injected;
use clonesafe_sandbox::{Context, ExtraAddress, Limits, Slot, SlotConfig};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use crate::engine::{CacheDirectory, Engine};
use crate::error::EngineError;
use crate::memory_calls::spawn_memory_call_task;
use crate::resume_cost::read_thread_time;
use crate::slot_handle::SlotHandle;

/// Renewal usually satisfies a waiter sooner than creation, so few slots are created at a time.
const MAX_CONCURRENT_CREATIONS: usize = 4;
/// After this time, no request waits for the slot of a killed worker.
const PROMPT_EXIT_TIMEOUT: Duration = Duration::from_millis(100);
/// Only a stopped launcher takes this long. A starved one must not cost its slot.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const BIND_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_BIND_ATTEMPT_COUNT: usize = 200;

pub(crate) struct ReadySlot {
    pub handle: SlotHandle,
    pub files: GenerationFiles,
}

type Waiter = oneshot::Sender<Result<ReadySlot, Arc<EngineError>>>;

#[derive(Default)]
struct PoolState {
    /// The most recently used slot is last, and is taken first.
    ready: VecDeque<(ReadySlot, Instant)>,
    waiters: VecDeque<Waiter>,
    creating_count: usize,
    /// Slots whose worker is killed, and which will be ready again.
    recycling_count: usize,
    /// Slots that were recycled since the last maintenance.
    recycled_count: usize,
    /// Spare slots that the last maintenance ordered and that are not being created yet.
    ordered_count: usize,
    /// Creating a slot has failed since the last request.
    has_failed: bool,
    /// No slot was taken since the spare ones were first ordered.
    is_unused: bool,
    /// What the address space of the last created slot holds while it is empty.
    retained_bytes: u64,
}

pub(crate) struct SlotPool {
    state: Mutex<PoolState>,
    pub image: Image,
    /// Only slots with this plan become ready. It is locked after `state`.
    plan: Mutex<Arc<SlotPlan>>,
    pub engine: Engine,
    directory: CacheDirectory,
    pub limits: Limits,
    extra_addresses: Vec<ExtraAddress>,
    /// Notified when a slot is taken.
    activity: Arc<Notify>,
}

impl SlotPool {
    /// Returns once one slot is ready, which shows that this host can map the image.
    pub(crate) async fn create(
        engine: Engine,
        image: Image,
        directory: CacheDirectory,
        limits: Limits,
        extra_addresses: Vec<ExtraAddress>,
    ) -> Result<Arc<Self>, EngineError> {
        let state = Mutex::default();
        let pool = Arc::new(Self {
            state,
            plan: Mutex::new(Arc::new(image.create_slot_plan()?)),
            image,
            engine,
            directory,
            limits,
            extra_addresses,
            activity: Arc::default(),
        });
        pool.add_ready_slot(pool.take_slot().await?);
        Ok(pool)
    }

    /// Cancel-safe.
    pub(crate) async fn take_slot(self: &Arc<Self>) -> Result<ReadySlot, EngineError> {
        loop {
            let taken = {
                let mut state = self.state.lock();
                (state.has_failed, state.is_unused) = (false, false);
                self.activity.notify_one();
                let taken = state.ready.pop_back().ok_or_else(|| {
                    let (waiter, receiver) = oneshot::channel();
                    state.waiters.push_back(waiter);
                    receiver
                });
                self.start_creations(&mut state);
                taken
            };
            let slot = match taken {
                Ok((slot, _)) => slot,
                Err(receiver) => {
                    let result = receiver.await.map_err(|_| EngineError::Stopped)?;
                    result.map_err(EngineError::SlotCreation)?
                }
            };
            // Anything may have stopped or killed the launcher while it waited.
            if slot.handle.get_slot().is_responsive() {
                return Ok(slot);
            }
        }
    }

    fn start_creations(self: &Arc<Self>, state: &mut PoolState) {
        while state.creating_count < MAX_CONCURRENT_CREATIONS {
            // A recycled slot comes sooner and costs less than a new one.
            if state.creating_count + state.recycling_count >= state.waiters.len() {
                // Beside requests, which need the kernel's locks, spare slots are created one at a time.
                if state.ordered_count == 0 || (state.creating_count > 0 && !state.is_unused) {
                    return;
                }
                state.ordered_count -= 1;
            }
            state.creating_count += 1;
            let pool = self.clone();
            self.engine
                .0
                .creation_threads
                .submit_job(move || pool.finish_creation(pool.create_slot()));
        }
    }

    fn create_slot(&self) -> Result<ReadySlot, EngineError> {
        let config = SlotConfig {
            root: &self.directory.get_root_path(),
            executable_path: self.image.get_executable_path(),
            limits: self.limits,
            clock_offsets: self.image.get_clock_offsets(),
            extra_addresses: &self.extra_addresses,
        };
        let mut slot = Slot::create(&self.engine.0.host, &config)?;
        let plan = self.plan.lock().clone();
        let installation = self.image.install_in_slot(&mut slot, &plan)?;
        if let Some(server) = installation.call_server {
            let _runtime = self.engine.0.runtime.enter();
            spawn_memory_call_task(server)?;
        }
        let files = self.image.prepare_generation(&mut slot)?;
        let mut handle = SlotHandle::new(slot, installation.entry, self.engine.clone())?;
        handle.plan = Some(plan);
        handle.retained_memory = installation.retained_memory.map(Box::new);
        Ok(ReadySlot { handle, files })
    }

    /// After a failure nothing is created until the next request, so a lasting one does not spin.
    fn finish_creation(self: &Arc<Self>, result: Result<ReadySlot, EngineError>) {
        match result {
            Ok(slot) => {
                let memory = slot.handle.retained_memory.as_ref();
                let retained_bytes = memory.map_or(0, |memory| memory.count_resident_bytes());
                self.add_ready_slot(slot);
                let mut state = self.state.lock();
                state.retained_bytes = retained_bytes;
                state.creating_count -= 1;
                self.start_creations(&mut state);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot create a slot");
                let (mut state, error) = (self.state.lock(), Arc::new(error));
                state.creating_count -= 1;
                state.ordered_count = 0;
                state.has_failed = true;
                if state.creating_count == 0 {
                    state
                        .waiters
                        .drain(..)
                        .for_each(|waiter| drop(waiter.send(Err(error.clone()))));
                }
            }
        }
    }

    fn add_ready_slot(&self, mut slot: ReadySlot) {
        let mut state = self.state.lock();
        if !(slot.handle.plan.as_ref()).is_some_and(|plan| Arc::ptr_eq(plan, &self.plan.lock())) {
            return;
        }
        while let Some(waiter) = state.waiters.pop_front() {
            match waiter.send(Ok(slot)) {
                Err(Ok(unwanted)) => slot = unwanted,
                _ => return,
            }
        }
        state.ready.push_back((slot, Instant::now()));
    }

    /// Removes the slots that were created with another plan.
    pub(crate) fn replace_plan(&self, plan: SlotPlan) {
        let mut state = self.state.lock();
        *self.plan.lock() = Arc::new(plan);
        state.ready.clear();
    }

    /// Stores the working set in the image, and uses it for all further workers.
    pub(crate) fn store_working_set(&self, samples: &[WorkingSet]) -> Result<(), EngineError> {
        self.image.store_working_set(samples)?;
        self.replace_plan(self.image.create_slot_plan()?);
        Ok(())
    }

    /// Returns the slot of a killed worker to the pool, if it proves to be empty.
    pub(crate) async fn recycle_slot(self: Arc<Self>, handle: SlotHandle) {
        let mut recycling = RecyclingGuard::new(&self);
        let mut cleanup = pin!(self.clean_slot(handle));
        let handle = match timeout(PROMPT_EXIT_TIMEOUT, &mut cleanup).await {
            Ok(handle) => handle,
            Err(_) => {
                drop(recycling);
                let handle = cleanup.await;
                recycling = RecyclingGuard::new(&self);
                handle
            }
        };
        if let Some(handle) = handle {
            self.clone().renew_slot(handle, recycling, 1);
        }
    }

    /// The reset precedes the renewal, because a worker's mappings keep its files and sockets open.
    pub(crate) async fn clean_slot(self: &Arc<Self>, mut handle: SlotHandle) -> Option<SlotHandle> {
        if timeout(EXIT_TIMEOUT, handle.wait_until_empty()).await != Ok(true) {
            return None;
        }
        (self.reset_memory(handle).await)
            .inspect_err(|error| tracing::warn!(%error, "cannot reset a slot"))
            .ok()
    }

    async fn reset_memory(
        self: &Arc<Self>,
        mut handle: SlotHandle,
    ) -> Result<SlotHandle, EngineError> {
        let Some(mut memory) = handle.retained_memory.take() else {
            return Ok(handle);
        };
        let mut is_clean = is_injected("skip_memory_reset");
        while !is_clean {
            let pool = self.clone();
            let start_reset = move || {
                let start_time = read_thread_time();
                memory.start_reset(handle.get_slot_mut(), &pool.image)?;
                handle.reset_cpu_time = read_thread_time().saturating_sub(start_time);
                Ok((handle, memory))
            };
            (handle, memory) = self.engine.0.renewal_threads.run_job(start_reset).await?;
            let report = timeout(EXIT_TIMEOUT, handle.wait_for_routine()).await;
            report.context("wait for the launcher")??;
            is_clean = memory.finish_reset(handle.get_slot_mut())?;
        }
        handle.retained_memory = Some(memory);
        Ok(handle)
    }

    fn renew_slot(
        self: Arc<Self>,
        mut handle: SlotHandle,
        recycling: RecyclingGuard,
        attempt_count: usize,
    ) {
        let engine = self.engine.clone();
        engine.0.renewal_threads.submit_job(move || {
            match self.image.prepare_generation(handle.get_slot_mut()) {
                Ok(files) => {
                    self.add_ready_slot(ReadySlot { handle, files });
                    drop(recycling);
                }
                // The last generation's listener is still open somewhere in the host.
                Err(CheckpointError::System(error))
                    if error.cause.kind() == io::ErrorKind::AddrInUse
                        && attempt_count < MAX_BIND_ATTEMPT_COUNT =>
                {
                    self.engine.0.runtime.clone().spawn(async move {
                        tokio::time::sleep(BIND_RETRY_DELAY).await;
                        self.renew_slot(handle, recycling, attempt_count + 1);
                    });
                }
                Err(error) => tracing::warn!(%error, "cannot renew a slot"),
            }
        });
    }
}

/// Counts a slot in `recycling_count` until it is dropped.
struct RecyclingGuard(Arc<SlotPool>);

impl RecyclingGuard {
    fn new(pool: &Arc<SlotPool>) -> Self {
        pool.state.lock().recycling_count += 1;
        Self(pool.clone())
    }
}

impl Drop for RecyclingGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.recycling_count -= 1;
        state.recycled_count += 1;
        self.0.start_creations(&mut state);
    }
}
