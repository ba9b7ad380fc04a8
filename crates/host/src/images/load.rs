//! The loading of one version's image.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_engine::{EngineError, MANIFEST_FILE_NAME, MAX_MANIFEST_BYTES, check_manifest};
use clonesafe_image::{
    FormatError, LocalTree, ObjectId, ParseObjectIdError, StoreError, TreeError, TreeIndex,
};
use clonesafe_protocol::rpc::FunctionVersion;
use clonesafe_transport::Backoff;
use tokio::sync::watch;
use tokio::time::Instant;

use super::memory::{MemoryError, Reservation, compute_spare_slot_memory};
use super::{ImageCache, LoadFailure, LoadStatus};
use crate::version::{Version, VersionError};

/// A wait for memory costs no network traffic, so it ends soon after another image is dropped.
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A stalled load then releases its permit if all are taken, so that lost images cannot block others.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, thiserror::Error)]
enum LoadError {
    #[error(transparent)]
    ImageId(#[from] ParseObjectIdError),
    #[error(transparent)]
    Directory(#[from] EngineError),
    #[error(transparent)]
    Memory(#[from] MemoryError),
    #[error(transparent)]
    Download(#[from] TreeError),
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error("neither a peer nor the store has sent a chunk for {STALL_TIMEOUT:?}")]
    Stalled,
}

impl LoadError {
    /// Returns whether the image's content, which never changes, is the cause.
    fn is_permanent(&self) -> bool {
        match self {
            Self::ImageId(_)
            | Self::Version(VersionError::GuestState(_) | VersionError::Outbound(_)) => true,
            Self::Download(error) => matches!(
                error,
                TreeError::Format(FormatError::UnsupportedVersion(_) | FormatError::WrongMagic)
            ),
            Self::Version(VersionError::Engine(error)) => error.is_function_fault(),
            Self::Directory(_)
            | Self::Memory(_)
            | Self::Stalled
            | Self::Version(VersionError::Secrets(_)) => false,
        }
    }

    fn describe_failure(&self) -> LoadFailure {
        LoadFailure {
            message: self.to_string(),
            needed_bytes: match self {
                Self::Memory(error) => Some(error.get_needed_bytes()),
                _ => None,
            },
        }
    }
}

/// Keeps an image available to peers, and counted against the host's memory.
pub struct CachedTree {
    _tree: Arc<LocalTree>,
    _memory: Reservation,
}

impl ImageCache {
    /// Keeps the image that this host has built from `directory`, if it fits into the cache.
    pub async fn insert_built_version(
        &self,
        version: Arc<Version>,
        image_id: ObjectId,
        directory: &Path,
    ) -> Result<(), TreeError> {
        let tree = self
            .distributor
            .share_directory(image_id, directory)
            .await?;
        if let Ok(memory) = self
            .budget
            .adopt_memory(&version.function_name, tree.count_content_bytes())
        {
            let _ = version.cached_tree.set(CachedTree {
                _tree: tree,
                _memory: memory,
            });
            version
                .image
                .prepare_spare_slots(compute_spare_slot_memory())
                .await;
            self.insert_version(version);
        }
        Ok(())
    }

    /// Fetches only the manifest of `version`, and fails unless this host can run what it describes.
    /// It waits for the end of an outage of the store.
    pub(super) async fn check_compatibility(
        &self,
        version: &FunctionVersion,
    ) -> Result<(), LoadFailure> {
        loop {
            match self.check_stored_manifest(version).await {
                Err(LoadError::Download(TreeError::Store(StoreError::Unavailable(_)))) => {}
                result => return result.map_err(|error| error.describe_failure()),
            }
        }
    }

    async fn check_stored_manifest(&self, version: &FunctionVersion) -> Result<(), LoadError> {
        let store = self.distributor.get_store();
        let index = TreeIndex::fetch_metadata(store, version.image_id.parse()?).await?;
        let manifest = index
            .read_file(store, MANIFEST_FILE_NAME.as_ref(), MAX_MANIFEST_BYTES)
            .await?;
        let result = tokio::task::spawn_blocking(move || check_manifest(&manifest)).await;
        let result = result.map_err(|_| EngineError::Stopped)?;
        Ok(result.map_err(EngineError::from)?)
    }

    /// Retries until the image is loaded or refused for good. A lack of memory is reported only
    /// after `memory_timeout`.
    pub(super) async fn run_loader(
        self: Arc<Self>,
        version: FunctionVersion,
        status: watch::Sender<LoadStatus>,
        memory_timeout: Duration,
    ) {
        let (function, version_id) = (&version.function_name, version.version_id);
        let mut backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(10));
        let memory_deadline = Instant::now() + memory_timeout;
        let result = loop {
            self.wait_for_higher_priorities(version_id).await;
            let error = match self.fetch_image(&version).await {
                Ok(loaded) => break Ok(loaded),
                Err(error) => error,
            };
            let failure = error.describe_failure();
            if error.is_permanent() {
                tracing::error!(%function, version_id, %error, "refused an image");
                break Err(failure);
            }
            tracing::warn!(%function, version_id, %error, "cannot load an image");
            if let Some(needed_bytes) = failure.needed_bytes {
                while self.budget.reserve_memory(function, needed_bytes).is_err() {
                    if Instant::now() >= memory_deadline {
                        status.send_replace(Some(Err(failure.clone())));
                    }
                    tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
                }
                status.send_replace(None);
            } else if !matches!(error, LoadError::Stalled) {
                status.send_replace(Some(Err(failure)));
            }
            backoff.wait_for_retry().await;
        };
        status.send_replace(Some(result));
        self.ready_set_change.notify_one();
    }

    async fn fetch_image(&self, version: &FunctionVersion) -> Result<Arc<Version>, LoadError> {
        let _permit = self.load_permits.acquire().await;
        let started_at = Instant::now();
        let directory = self.engine.create_cache_directory()?;
        let mut download = self
            .distributor
            .start_download(version.image_id.parse()?, directory.get_path());
        let stall =
            download.wait_for_stall(STALL_TIMEOUT, || self.load_permits.available_permits() == 0);
        let transfer = async move {
            let index = download.fetch_index().await?;
            let image_bytes = index.count_content_bytes();
            let memory = self
                .budget
                .reserve_memory(&version.function_name, image_bytes)?;
            tokio::select! {
                result = download.fetch_content(index) => Ok::<_, LoadError>((result?, memory)),
                () = super::wait_for_memory_shortage() => Err(MemoryError::Unavailable(image_bytes).into()),
            }
        };
        let ((tree, counters), mut memory) = tokio::select! {
            result = transfer => result?,
            () = stall => return Err(LoadError::Stalled),
        };
        let image_bytes = memory.get_size();
        memory.finish_loading();
        let (version_id, function) = (version.version_id, &version.function_name);
        let config = version.config.clone().unwrap_or_default();
        let loaded = Version::load_image(
            &self.engine,
            &self.pool.grants.service,
            directory,
            version_id,
            version.number,
            function,
            &config,
        )
        .await?;
        if config.has_sql_endpoint {
            self.pool
                .sql
                .register_image(function, &loaded.guest.sql_sessions);
        }
        let _ = loaded.cached_tree.set(CachedTree {
            _tree: tree,
            _memory: memory,
        });
        loaded
            .image
            .prepare_spare_slots(compute_spare_slot_memory())
            .await;
        tracing::info!(
            %function,
            version_id,
            image_bytes,
            store_bytes = counters.store_bytes,
            peer_bytes = counters.peer_bytes,
            reused_bytes = counters.reused_bytes,
            load_ms = started_at.elapsed().as_millis(),
            "loaded an image"
        );
        Ok(loaded)
    }
}
