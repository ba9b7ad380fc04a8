//! The images that this host holds in memory.

mod load;
mod memory;
mod priority;

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use clonesafe_engine::Engine;
use clonesafe_faults::is_injected;
use clonesafe_image::Distributor;
use clonesafe_protocol::rpc::{Catalog, FunctionVersion};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

pub use self::load::CachedTree;
use self::memory::MemoryBudget;
pub use self::memory::{get_available_memory, wait_for_memory_shortage};
use self::priority::Priority;
use crate::outbound::PendingDeliveries;
use crate::pool::Pool;
use crate::version::Version;

/// A deployment has this long to publish a version that the host has built or loaded for it.
const UNPUBLISHED_RETENTION: Duration = Duration::from_secs(600);
/// Gateways may route to a version for this long after it is superseded.
const SUPERSEDED_RETENTION: Duration = Duration::from_secs(10);
/// A replaced version serves for this long after the host has stopped reporting it as ready.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(2);
/// How long the busy workers of a replaced version may keep its memory before the load is refused.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_LOADS: usize = 4;

#[derive(Clone)]
pub struct LoadFailure {
    message: String,
    /// The size of the image, if a lack of memory is the cause.
    needed_bytes: Option<u64>,
}

impl LoadFailure {
    fn new(message: &str) -> Self {
        Self {
            message: message.to_owned(),
            needed_bytes: None,
        }
    }
}

impl From<LoadFailure> for Status {
    fn from(failure: LoadFailure) -> Self {
        match failure.needed_bytes {
            Some(_) => Self::resource_exhausted(failure.message),
            None => Self::failed_precondition(failure.message),
        }
    }
}

/// `None` while the image is being fetched or no source is reachable.
type LoadStatus = Option<Result<Arc<Version>, LoadFailure>>;

struct Entry {
    function_name: String,
    status: watch::Sender<LoadStatus>,
    retained_until: Instant,
    priority: Priority,
    /// The version that took this one's memory. This one is loaded again once that is dropped.
    replaced_by: Option<u64>,
    /// Loads the image, or retires it after a replacement.
    task: Option<AbortOnDropHandle<()>>,
}

impl Entry {
    fn get_version(&self) -> Option<Arc<Version>> {
        self.status.borrow().as_ref()?.as_ref().ok().cloned()
    }
}

pub struct ImageCache {
    pub engine: Engine,
    pub distributor: Distributor,
    budget: MemoryBudget,
    pool: Arc<Pool>,
    entries: RwLock<HashMap<u64, Entry>>,
    /// By version ID. A dropped version's handlers and outbound connections can still be revoked.
    retired_deliveries: Mutex<Vec<(u64, Weak<PendingDeliveries>)>>,
    load_permits: Semaphore,
    ready_set_change: Notify,
}

impl ImageCache {
    pub fn new(
        engine: Engine,
        distributor: Distributor,
        limit_mib: Option<u32>,
        pool: Arc<Pool>,
    ) -> Self {
        Self {
            engine,
            distributor,
            budget: MemoryBudget::new(limit_mib),
            pool,
            entries: RwLock::default(),
            retired_deliveries: Mutex::default(),
            load_permits: Semaphore::new(MAX_CONCURRENT_LOADS),
            ready_set_change: Notify::new(),
        }
    }

    pub fn get_version(&self, version_id: u64) -> Option<Arc<Version>> {
        self.entries.read().get(&version_id)?.get_version()
    }

    pub fn list_ready_versions(&self) -> Vec<u64> {
        let entries = self.entries.read();
        let entries = entries.values().filter(|entry| entry.replaced_by.is_none());
        let versions = entries.filter_map(Entry::get_version);
        versions.map(|version| version.id).collect()
    }

    /// Returns once the ready versions have changed since the previous return.
    pub async fn wait_for_change(&self) {
        self.ready_set_change.notified().await;
    }

    /// Returns once the version is ready, or with the failure of an attempt. Unless that failure is
    /// permanent, the attempts go on in the background.
    pub async fn load_version(
        self: &Arc<Self>,
        version: FunctionVersion,
    ) -> Result<(), LoadFailure> {
        let status = {
            let mut entries = self.entries.write();
            let entry = (entries.entry(version.version_id))
                .or_insert_with(|| self.start_loader(&version, Duration::ZERO));
            if entry.replaced_by.is_some() {
                let replaced =
                    std::mem::replace(entry, self.start_loader(&version, Duration::ZERO));
                replaced
                    .get_version()
                    .inspect(|version| self.retire_version(version));
            }
            entry.retained_until = Instant::now() + UNPUBLISHED_RETENTION;
            entry.status.subscribe()
        };
        wait_for_load(status).await
    }

    /// Like [`Self::load_version`], but drops the function's other versions, loaded or not, if that
    /// makes room for an image that this host can run.
    pub async fn replace_versions(
        self: &Arc<Self>,
        version: FunctionVersion,
    ) -> Result<(), LoadFailure> {
        let result = self.load_version(version.clone()).await;
        let Some(needed_bytes) = result
            .as_ref()
            .err()
            .and_then(|failure| failure.needed_bytes)
        else {
            return result;
        };
        let has_room = || {
            let freed_bytes = self.budget.get_function_bytes(&version.function_name);
            self.budget.has_room_after(needed_bytes, freed_bytes)
        };
        if !has_room() {
            return result;
        }
        if !is_injected("replace_before_check") {
            self.check_compatibility(&version).await?;
        }
        let status = {
            let mut entries = self.entries.write();
            // The host may have found room meanwhile.
            if (entries.get(&version.version_id))
                .is_some_and(|entry| entry.replaced_by.is_none() && entry.get_version().is_some())
            {
                return Ok(());
            }
            if !has_room() {
                return result;
            }
            let others = entries.iter_mut().filter(|(version_id, entry)| {
                entry.function_name == version.function_name && **version_id != version.version_id
            });
            for (_, entry) in others {
                entry.replaced_by = Some(version.version_id);
                let Some(other) = entry.get_version() else {
                    // Its loader would take the memory first. A result that it still sends is dropped.
                    (entry.status, entry.task) = (watch::Sender::new(None), None);
                    continue;
                };
                let (cache, status) = (Arc::clone(self), entry.status.clone());
                entry.task = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                    tokio::time::sleep(REPLACEMENT_DELAY).await;
                    status.send_replace(None);
                    cache.retire_version(&other);
                })));
            }
            let entry = self.start_loader(&version, DRAIN_TIMEOUT);
            let status = entry.status.subscribe();
            let previous = entries.insert(version.version_id, entry);
            previous
                .and_then(|entry| entry.get_version())
                .inspect(|version| self.retire_version(version));
            status
        };
        self.ready_set_change.notify_one();
        wait_for_load(status).await
    }

    /// Loads the active versions, drops the revoked ones, and drops the others once their retention
    /// has ended.
    ///
    /// Nothing is dropped while the host hears nothing from the lease service.
    pub fn apply_catalog(self: &Arc<Self>, catalog: &Catalog) {
        let now = Instant::now();
        let mut entries = self.entries.write();
        for entry in entries.values_mut() {
            entry.priority = Priority::default();
        }
        for version in &catalog.versions {
            let entry = (entries.entry(version.version_id))
                .or_insert_with(|| self.start_loader(version, Duration::ZERO));
            entry.retained_until = now + SUPERSEDED_RETENTION;
            entry.priority = Priority::find_in_catalog(catalog, version);
        }
        let is_expired = |(version_id, entry): &(&u64, &Entry)| {
            let is_revoked = catalog.revoked_version_ids.contains(version_id);
            entry.retained_until < now
                || (is_revoked && !is_injected("keep_revoked_image"))
                || entry
                    .replaced_by
                    .is_some_and(|id| !entries.contains_key(&id))
        };
        let expired_ids: Vec<u64> = entries
            .iter()
            .filter(is_expired)
            .map(|(id, _)| *id)
            .collect();
        let expired: Vec<_> = expired_ids
            .iter()
            .filter_map(|id| entries.remove(id))
            .collect();
        drop(entries);
        for version in expired.iter().filter_map(Entry::get_version) {
            self.retire_version(&version);
        }
        (self.retired_deliveries.lock()).retain(|(version_id, deliveries)| {
            let is_revoked = catalog.revoked_version_ids.contains(version_id);
            if let Some(deliveries) = deliveries.upgrade().filter(|_| is_revoked) {
                deliveries.revocation.cancel();
            }
            deliveries.strong_count() > 0
        });
    }

    /// For a drained host, which would not learn that a version is revoked.
    pub fn drop_all_versions(&self) {
        let entries = std::mem::take(&mut *self.entries.write());
        for version in entries.values().filter_map(Entry::get_version) {
            self.retire_version(&version);
        }
    }

    fn insert_version(&self, version: Arc<Version>) {
        let version_id = version.id;
        let entry = Entry {
            function_name: version.function_name.clone(),
            status: watch::Sender::new(Some(Ok(version))),
            retained_until: Instant::now() + UNPUBLISHED_RETENTION,
            priority: Priority::default(),
            replaced_by: None,
            task: None,
        };
        self.entries.write().insert(version_id, entry);
        self.ready_set_change.notify_one();
    }

    fn start_loader(
        self: &Arc<Self>,
        version: &FunctionVersion,
        memory_timeout: Duration,
    ) -> Entry {
        let status = watch::Sender::new(None);
        let loader = Arc::clone(self).run_loader(version.clone(), status.clone(), memory_timeout);
        Entry {
            function_name: version.function_name.clone(),
            status,
            retained_until: Instant::now() + UNPUBLISHED_RETENTION,
            priority: Priority::default(),
            replaced_by: None,
            task: Some(AbortOnDropHandle::new(tokio::spawn(loader))),
        }
    }

    /// The image's memory is released when its last busy worker has finished.
    fn retire_version(&self, version: &Version) {
        tracing::info!(function = %version.function_name, version.id, "dropped an image");
        version.is_retired.store(true, Ordering::SeqCst);
        let deliveries = Arc::downgrade(&version.routes.deliveries);
        (self.retired_deliveries.lock()).push((version.id, deliveries));
        self.pool.terminate_idle_workers(version.id);
        self.ready_set_change.notify_one();
    }
}

async fn wait_for_load(mut status: watch::Receiver<LoadStatus>) -> Result<(), LoadFailure> {
    match status.wait_for(Option::is_some).await.as_deref() {
        Ok(Some(result)) => result.clone().map(drop),
        _ => Err(LoadFailure::new(
            "the version was dropped while it was loading",
        )),
    }
}
