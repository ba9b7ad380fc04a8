//! The state that all of a host's workers share.

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use clonesafe_sandbox::{Context, Host};

use crate::cpu_allocator::CpuAllocator;
use crate::error::EngineError;
use crate::limit_poller::LimitPoller;
use crate::pid_allocator::PidAllocator;
use crate::slot_threads::SlotThreads;
use crate::spare_budget::SpareBudget;

/// The kernel serializes most of the work of creating and destroying namespaces.
const MAX_CREATION_THREAD_COUNT: usize = 4;
const MAX_RENEWAL_THREAD_COUNT: usize = 16;

/// Gives the process the namespaces that an [`Engine`] needs. Call it before any thread exists.
pub fn enter_host_namespaces() -> Result<(), EngineError> {
    Ok(clonesafe_sandbox::enter_host_namespaces()?)
}

pub struct EngineConfig {
    /// Holds only a mount point. Images are cached in memory.
    pub state_directory: PathBuf,
    /// Cgroups are used only if they are also writable.
    pub use_cgroups: bool,
    /// The empty slots to keep ready, for all images together. The default depends on the cores.
    pub spare_slot_count: Option<NonZero<usize>>,
}

#[derive(Clone)]
pub struct Engine(pub(crate) Arc<EngineState>);

pub(crate) struct EngineState {
    pub host: Arc<Host>,
    pub spare_budget: SpareBudget,
    pub cpu_allocator: CpuAllocator,
    pub pid_allocator: PidAllocator,
    pub creation_threads: SlotThreads,
    /// Separate threads, so that the slow creation of slots never delays their reuse.
    pub renewal_threads: SlotThreads,
    pub removal_thread: SlotThreads,
    pub limit_poller: LimitPoller,
    pub runtime: tokio::runtime::Handle,
    next_directory_index: AtomicU64,
}

impl Engine {
    pub fn start(config: EngineConfig) -> Result<Self, EngineError> {
        let memory_directory = std::path::absolute(config.state_directory.join("memory"));
        let host = Host::create(
            memory_directory.context("resolve the state directory")?,
            config.use_cgroups,
        )?;
        tracing::info!(
            uses_cgroups = host.uses_cgroups(),
            retains_memory = clonesafe_checkpoint::is_memory_retention_enabled(),
            "started the engine"
        );
        if let Some(cause) = host.explain_shared_user() {
            tracing::warn!(
                cause,
                "all workers share one user's kernel quotas; `clonesafe doctor` has the remedy"
            );
        }
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        // A host that shares its machine with many others has few runtime threads.
        let runtime = tokio::runtime::Handle::current();
        let thread_count = core_count.min(2 * runtime.metrics().num_workers());
        Ok(Self(Arc::new(EngineState {
            host: Arc::new(host),
            spare_budget: SpareBudget::new(config.spare_slot_count, core_count),
            cpu_allocator: CpuAllocator::new(),
            pid_allocator: PidAllocator::create_for_host()?,
            creation_threads: SlotThreads::start(
                "slot-create",
                thread_count.min(MAX_CREATION_THREAD_COUNT),
            )?,
            renewal_threads: SlotThreads::start(
                "slot-renew",
                thread_count.min(MAX_RENEWAL_THREAD_COUNT),
            )?,
            removal_thread: SlotThreads::start("slot-remove", 1)?,
            limit_poller: LimitPoller::start()?,
            runtime,
            next_directory_index: AtomicU64::new(0),
        })))
    }

    /// Kills the workers and removes what the exit of the process would leave behind.
    pub async fn shut_down(&self) {
        let host = self.0.host.clone();
        let _ = tokio::task::spawn_blocking(move || host.remove_cgroups()).await;
    }

    pub fn create_cache_directory(&self) -> Result<CacheDirectory, EngineError> {
        let index = self.0.next_directory_index.fetch_add(1, Ordering::Relaxed);
        let path = self
            .0
            .host
            .get_memory_directory()
            .join(format!("image-{index}"));
        fs::create_dir(&path).context("create a cache directory")?;
        Ok(CacheDirectory {
            path,
            engine: self.clone(),
        })
    }
}

/// A directory in memory for one image. It is removed in the background when dropped.
pub struct CacheDirectory {
    path: PathBuf,
    engine: Engine,
}

impl CacheDirectory {
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the path of the image's root filesystem.
    pub fn get_root_path(&self) -> PathBuf {
        self.path.join("root")
    }
}

impl Drop for CacheDirectory {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.path);
        self.engine.0.removal_thread.submit_job(move || {
            if let Err(error) = fs::remove_dir_all(&path)
                && error.kind() != std::io::ErrorKind::NotFound
            {
                tracing::warn!(%error, path = %path.display(), "cannot remove a cached image");
            }
        });
    }
}
