//! Erases collected objects at once, without damaging a backup that is copying the store.
//!
//! A tombstone takes the place of the object's content. An object is collected only after every version
//! that had it was revoked or deleted, so a restored cluster that finds one revokes those versions.

use clonesafe_image::StoreError;
use clonesafe_protocol::keys::{KeyPurpose, KeyRing};
use futures::{StreamExt, stream};

use super::ImageStore;
use super::collector::{DELETION_CONCURRENCY, keep_successes};
use super::index::{Index, convert_database_error};

/// A MAC of the file's name follows, so that no damage and no writer without the key causes a revocation.
const HEADER: &[u8] = b"clonesafe erased object 1\n";
pub(super) const TOMBSTONE_BYTES: usize = HEADER.len() + 32;

impl ImageStore {
    /// Returns once no erasure is due.
    pub(super) async fn erase_objects(&self) -> Result<(), StoreError> {
        let Index { database, keys, .. } = self.get_index()?;
        let mut erased_names = Vec::new();
        loop {
            let names = database.claim_image_erasures(erased_names).await;
            let names = names.map_err(convert_database_error)?;
            if names.is_empty() || !self.acquire_ownership().await? {
                return Ok(());
            }
            let erase_object = |name: String| async move {
                let tombstone = build_tombstone(&keys.get_ring(), &name);
                let write = self.0.bucket.replace_garbage(&name, tombstone);
                write.await.map(|()| name)
            };
            let erasures = stream::iter(names).map(erase_object);
            let results = erasures.buffer_unordered(DELETION_CONCURRENCY).collect();
            erased_names = keep_successes(results.await, "erased");
            // The store may have been unmounted meanwhile.
            self.check_identity().await?;
        }
    }

    /// Returns whether `stored` is the tombstone of `name`, and then revokes the published versions that
    /// have an object of that name. Only a restored database has any.
    pub(super) async fn apply_tombstone(
        &self,
        name: &str,
        stored: &[u8],
    ) -> Result<bool, StoreError> {
        let Index { database, keys, .. } = self.get_index()?;
        if stored.len() != TOMBSTONE_BYTES || stored != build_tombstone(&keys.get_ring(), name) {
            return Ok(false);
        }
        let version_ids = database.list_versions_of_store_name(name).await;
        for version_id in version_ids.map_err(convert_database_error)? {
            tracing::warn!(
                version_id,
                "revoking a version that was revoked or deleted after the backup"
            );
            let delay = database.delay_collection(version_id);
            delay.await.map_err(convert_database_error)?;
            let revocation = database.revoke_version(version_id);
            revocation.await.map_err(convert_database_error)?;
        }
        Ok(true)
    }
}

fn build_tombstone(ring: &KeyRing, name: &str) -> Vec<u8> {
    // Every backup of a cluster has the first version of each key.
    let mac = ring.compute_mac(KeyPurpose::Image, 1, &[b"tombstone", name.as_bytes()]);
    [HEADER, &mac.expect("every key has a first version")].concat()
}
