//! Images that are ready on this host, and the workers restored from them.

use std::sync::Arc;

use clonesafe_checkpoint::{Image, WorkingSet};
use clonesafe_sandbox::{Context, ExtraAddress, LimitViolation, Limits, list_children};
use tokio::net::TcpStream;

use crate::cpu_allocator::CpuClaim;
use crate::engine::{CacheDirectory, Engine};
use crate::error::EngineError;
use crate::guest::{ExitReason, GuestEndpoints, WorkerIdentity};
use crate::pid_allocator::WorkerIds;
use crate::resume_cost::{ResumeCost, read_process_time};
use crate::slot_handle::SlotHandle;
use crate::slot_pool::{ReadySlot, SlotPool};

/// The image leaves the cache when its last handle and its last worker are dropped.
#[derive(Clone)]
pub struct LoadedImage(Arc<SlotPool>);

impl Engine {
    /// Validates the image in `directory` and prepares one empty slot for it. Each worker gets a
    /// listener at each of the loopback addresses in `extra_addresses`.
    pub async fn load_image(
        &self,
        directory: CacheDirectory,
        limits: Limits,
        extra_addresses: Vec<ExtraAddress>,
    ) -> Result<LoadedImage, EngineError> {
        let (path, root) = (directory.get_path().to_owned(), directory.get_root_path());
        let image = tokio::task::spawn_blocking(move || Image::open(&path, &root));
        let image = image.await.map_err(|_| EngineError::Stopped)??;
        Ok(LoadedImage(
            SlotPool::create(self.clone(), image, directory, limits, extra_addresses).await?,
        ))
    }
}

impl LoadedImage {
    /// Returns whether some threads of a worker wait for [`Worker::release_threads`].
    pub fn holds_threads(&self) -> bool {
        self.0.image.holds_threads()
    }

    /// Creates the image's spare slots and keeps them ready. Call it once, before the image gets
    /// requests. `host_memory_bytes` is the memory for the empty slots of all images.
    pub async fn prepare_spare_slots(&self, host_memory_bytes: u64) {
        self.0.prepare_spare_slots(host_memory_bytes).await;
    }

    /// Prepares the workers up to [`Self::store_working_set`] for [`Worker::sample_working_set`].
    pub fn start_sampling(&self) -> Result<(), EngineError> {
        self.0.replace_plan(self.0.image.create_sampling_plan()?);
        Ok(())
    }

    /// Adds the pages that all of `samples` have to the image's files. Later workers find them mapped.
    pub fn store_working_set(&self, samples: &[WorkingSet]) -> Result<(), EngineError> {
        self.0.store_working_set(samples)
    }

    /// Restores a worker, which stays stopped until [`Worker::start_guest`]. Also returns the connection
    /// on which it awaits the response to the call that was pending at the checkpoint. Cancel-safe.
    pub async fn restore_worker(&self) -> Result<(Worker, GuestEndpoints, TcpStream), EngineError> {
        let ReadySlot { handle, files } = self.0.take_slot().await?;
        let is_allowed = |pid| !self.0.image.has_thread_id(pid);
        let ids = self.0.engine.0.pid_allocator.allocate_ids(is_allowed);
        let ids =
            (ids.ok_or(rustix::io::Errno::AGAIN)).context("allocate a PID below kernel.pid_max")?;
        let first_task_id = (ids.first_task_id.as_ref()).map_or(ids.pid.id + 1, |claim| claim.id);
        let page = handle.get_slot().get_generation_page();
        page.set_process_ids(ids.pid.id, first_task_id);
        // The worker exists before the launch, so that a cancelled restore returns its slot. An
        // overloaded host would otherwise lose slots faster than it can create them.
        let launcher_pid = handle.get_slot().get_launcher_pid();
        let allocator = &self.0.engine.0.cpu_allocator;
        let cpu_claim = allocator.bind_launcher(launcher_pid, self.0.limits.cpu_millicores);
        if cpu_claim.is_some()
            && let Some(cpu) = allocator.find_spare_cpu()
        {
            page.set_spare_cpu(cpu);
        }
        let mut worker = Worker {
            cpu_claim,
            _ids: ids,
            handle: Some(handle),
            pool: self.0.clone(),
        };
        worker
            .get_handle_mut()
            .launch_process(files.guest_fds)
            .await?;
        let mut endpoints =
            GuestEndpoints::register(files.listener, files.extra_listeners, files.output)?;
        endpoints.replaced_connections = files.replaced_connections;
        let pending_call =
            TcpStream::from_std(files.pending_call).context("register a connection")?;
        Ok((worker, endpoints, pending_call))
    }
}

/// Dropping a worker kills it. Its slot is reused once its endpoints are dropped too.
pub struct Worker {
    /// `None` only during the drop.
    handle: Option<SlotHandle>,
    cpu_claim: Option<CpuClaim>,
    _ids: WorkerIds,
    pool: Arc<SlotPool>,
}

impl Worker {
    fn get_handle(&self) -> &SlotHandle {
        self.handle
            .as_ref()
            .expect("the slot is present until the drop")
    }

    fn get_handle_mut(&mut self) -> &mut SlotHandle {
        self.handle
            .as_mut()
            .expect("the slot is present until the drop")
    }

    /// Writes the generation page, with fresh entropy, and lets the guest run.
    pub fn start_guest(&self, identity: &WorkerIdentity) -> Result<(), EngineError> {
        let page = self.get_handle().get_slot().get_generation_page();
        Ok(page.start_guest(identity.generation, &identity.worker_id, true)?)
    }

    /// Lets the image's other threads run. Later calls do nothing.
    pub fn release_threads(&self) {
        self.get_handle()
            .get_slot()
            .get_generation_page()
            .release_threads();
    }

    /// Lets a worker that will serve further requests run on all CPUs. Later calls do nothing.
    pub fn release_cpus(&mut self) {
        if let Some(claim) = self.cpu_claim.take() {
            let launcher_pid = self.get_handle().get_slot().get_launcher_pid();
            tokio::task::spawn_blocking(move || claim.unbind_worker(launcher_pid));
        }
    }

    /// Returns the pages of the image that the worker has touched, unless it has exited.
    pub async fn sample_working_set(&self) -> Option<WorkingSet> {
        let (pool, launcher_pid) = (
            self.pool.clone(),
            self.get_handle().get_slot().get_launcher_pid(),
        );
        let sample = move || {
            pool.image
                .sample_working_set(*list_children(launcher_pid).first()?)
                .ok()
        };
        tokio::task::spawn_blocking(sample).await.ok()?
    }

    /// Kills the worker and removes its slot. Returns what the worker and the reset of its memory
    /// have used, unless it had exited.
    pub async fn measure_cost(mut self) -> Option<ResumeCost> {
        let mut handle = self.handle.take()?;
        let launcher_pid = handle.get_slot().get_launcher_pid();
        let mut cost = ResumeCost::measure_worker(launcher_pid)?;
        let start_time = read_process_time(launcher_pid)?;
        handle.kill_process();
        let handle = self.pool.clean_slot(handle).await?;
        cost.cpu_time +=
            handle.reset_cpu_time + read_process_time(launcher_pid)?.checked_sub(start_time)?;
        Some(cost)
    }

    /// Cancel-safe.
    pub async fn wait_for_exit(&mut self) -> ExitReason {
        self.get_handle_mut().wait_for_exit().await
    }

    pub fn create_exit_probe(&self) -> crate::ExitProbe {
        let launcher_pid = self.get_handle().get_slot().get_launcher_pid();
        crate::ExitProbe { launcher_pid }
    }

    /// Returns the limit for which the worker was killed, even before its exit is reported.
    pub fn find_violation(&mut self) -> Option<LimitViolation> {
        self.get_handle_mut()
            .get_slot()
            .get_monitor()
            .find_violation()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some(mut handle) = self.handle.take() {
            handle.kill_process();
            self.pool
                .engine
                .0
                .runtime
                .spawn(self.pool.clone().recycle_slot(handle));
        }
    }
}
