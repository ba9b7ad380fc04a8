//! Compares a restored database with the store, which can be from before or after the backup.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use clonesafe_image::StoreError;
use clonesafe_transport::RepeatFilter;
use futures::{StreamExt, TryStreamExt, stream};

use super::index::convert_database_error;
use super::tombstones::TOMBSTONE_BYTES;
use super::{ImageStore, VERIFICATION_CONCURRENCY};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A check asks the store for each object.
const REPETITION_DELAY: Duration = Duration::from_secs(10);

pub const INCOMPLETE_STORE_REMEDY: &str = "The store is older than the restored database. Copy the \
    files of a later store into it, or deploy those functions again.";

impl ImageStore {
    /// Returns the functions with an active version whose objects the last check has not all found.
    pub fn list_incomplete_functions(&self) -> BTreeSet<String> {
        self.0.incomplete_functions.lock().clone()
    }

    /// Checks the store after each restore, until it has the image of every active version.
    pub(super) async fn monitor_restores(&self) -> Infallible {
        let mut errors = RepeatFilter::default();
        loop {
            let problem = match self.check_restore().await {
                Ok(names) => {
                    self.0.incomplete_functions.lock().clone_from(&names);
                    let names = Vec::from_iter(names).join(", ");
                    (!names.is_empty())
                        .then(|| format!("it lacks objects of {names}. {INCOMPLETE_STORE_REMEDY}"))
                }
                Err(error) => Some(error.to_string()),
            };
            let delay = problem.as_ref().map_or(POLL_INTERVAL, |_| REPETITION_DELAY);
            if let Some(problem) = errors.filter_error(problem) {
                tracing::warn!(problem, "cannot match the image store with the database");
            }
            tokio::time::sleep(delay).await;
        }
    }

    async fn check_restore(&self) -> Result<BTreeSet<String>, StoreError> {
        let Some(index) = self.0.index.get() else {
            return Ok(BTreeSet::new());
        };
        let database = &index.database;
        let identity = database.load_store_identity().await;
        let identity = identity.map_err(convert_database_error)?;
        if identity.is_restore_verified {
            return Ok(BTreeSet::new());
        }
        self.check_identity().await?;
        let names = database.list_published_store_names().await;
        let find_missing_name = |name: String| async move {
            let size = self.0.bucket.find_size(&name).await?;
            if size == Some(TOMBSTONE_BYTES as u64) {
                let stored = self.0.bucket.read_object(&name, TOMBSTONE_BYTES).await?;
                self.apply_tombstone(&name, &stored.unwrap_or_default())
                    .await?;
            }
            Ok::<_, StoreError>(size.is_none().then_some(name))
        };
        let missing_names = stream::iter(names.map_err(convert_database_error)?)
            .map(find_missing_name)
            .buffer_unordered(VERIFICATION_CONCURRENCY)
            .try_filter_map(futures::future::ok)
            .try_collect()
            .await?;
        let conclusion = database.conclude_store_check(identity.restored_at_us, missing_names);
        conclusion.await.map_err(convert_database_error)
    }
}
