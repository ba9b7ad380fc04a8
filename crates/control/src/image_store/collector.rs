//! Deletes the objects that no version needs, and re-encrypts those under an earlier key.
//!
//! Every gateway runs a collector. The database divides the work between them.

use std::convert::Infallible;
use std::time::Duration;

use clonesafe_image::StoreError;
use clonesafe_protocol::keys::KeyPurpose;
use clonesafe_transport::RepeatFilter;
use futures::{StreamExt, stream};

use super::ImageStore;
use super::index::{Index, convert_database_error};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const DELETION_CONCURRENCY: usize = 8;
/// Leaves most of a gateway's processor and link to requests.
const REENCRYPTION_CONCURRENCY: usize = 2;

impl ImageStore {
    /// Never returns.
    pub async fn run_collector(&self) {
        tokio::select! {
            never = self.collect_continuously() => match never {},
            never = self.monitor_restores() => match never {},
        }
    }

    async fn collect_continuously(&self) -> Infallible {
        let mut errors = RepeatFilter::default();
        loop {
            let error = self
                .collect_objects()
                .await
                .err()
                .map(|error| error.to_string());
            if let Some(error) = errors.filter_error(error) {
                tracing::warn!(%error, "cannot collect the image store");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once no work is due.
    async fn collect_objects(&self) -> Result<(), StoreError> {
        let Some(Index { database, keys, .. }) = self.0.index.get() else {
            return Ok(());
        };
        if self.find_problem().is_some() {
            return Ok(());
        }
        let mut deleted_names = Vec::new();
        loop {
            let key_version = keys.get_ring().get_current_version(KeyPurpose::Image);
            let work = database
                .collect_image_objects(key_version, deleted_names)
                .await;
            let work = work.map_err(convert_database_error)?;
            self.erase_objects().await?;
            let Some(work) = work else {
                return Ok(());
            };
            let mut garbage_names = work.garbage_names;
            if !garbage_names.is_empty() && !self.acquire_ownership().await? {
                garbage_names.clear();
            }
            let deletions = stream::iter(garbage_names)
                .map(|name| async move { self.0.bucket.delete_object(&name).await.map(|()| name) })
                .buffer_unordered(DELETION_CONCURRENCY);
            deleted_names = keep_successes(deletions.collect().await, "deleted");
            let reencryptions = stream::iter(work.stale_ids)
                .map(|object_id| self.reencrypt_object(object_id))
                .buffer_unordered(REENCRYPTION_CONCURRENCY);
            let reencrypted = keep_successes(reencryptions.collect().await, "re-encrypted");
            if deleted_names.is_empty() && reencrypted.is_empty() {
                return Ok(());
            }
        }
    }

    async fn reencrypt_object(&self, object_id: String) -> Result<(), StoreError> {
        let object_id = object_id
            .parse()
            .map_err(|_| StoreError::Refused(object_id))?;
        let (store_name, content) = self.read_object(object_id).await?;
        self.write_object(object_id, content, Some(store_name))
            .await
            .map(drop)
    }
}

/// Logs the first failure. The database offers the failed items again later.
pub(super) fn keep_successes<T>(results: Vec<Result<T, StoreError>>, action: &str) -> Vec<T> {
    if let Some(error) = results.iter().find_map(|result| result.as_ref().err()) {
        tracing::warn!(%error, "a stored object could not be {action}");
    }
    results.into_iter().flatten().collect()
}
