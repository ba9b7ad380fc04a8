//! Ties a store to its database, so that neither a wrong store nor a restored copy of the database
//! makes a collector delete objects that are in use.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clonesafe_image::StoreError;
use clonesafe_protocol::keys::KeyPurpose;
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::RepeatFilter;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::ImageStore;
use super::bucket::Bucket;
use super::index::{Index, convert_database_error};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A copy of the database that is older than this lacks the owner's marker.
const OWNER_RENEWAL_MS: u64 = 60 * 1000;
const MAX_OWNER_BYTES: usize = 1024;

pub const WRONG_STORE_MESSAGE: &str = "this gateway's image store is not the cluster's; mount it, or \
    correct --store-dir or --store-s3-url. If the store is lost, run CALL \
    clonesafe.accept_empty_image_store() in the database, and deploy every function again";

const OTHER_OWNER_MESSAGE: &str = "revoked and deleted images stay in the store, because this database \
    is a trial restore, or another copy of it owns the store. If no other one uses the store, run \
    `clonesafe restore --online --live`";

pub(super) struct IdentityCheck {
    /// Has an empty file for the registered ID.
    ids: Bucket,
    /// Has an [`Owner`] for each cluster.
    owners: Bucket,
    known_id: Mutex<Option<String>>,
    is_wrong: AtomicBool,
}

/// The one history of a cluster's database that may delete objects.
#[derive(Serialize, Deserialize)]
struct Owner {
    restored_at_us: i64,
    renewed_at_unix_ms: u64,
    /// Tells the database from a snapshot of its disk that was started without a restore.
    marker: Option<Vec<i64>>,
}

impl IdentityCheck {
    pub fn new(bucket: &Bucket) -> Self {
        Self {
            ids: bucket.select_directory("ids"),
            owners: bucket.select_directory("owners"),
            known_id: Mutex::default(),
            is_wrong: AtomicBool::default(),
        }
    }
}

impl ImageStore {
    /// Returns a problem for a health check, if the last check found another store.
    pub fn find_problem(&self) -> Option<&'static str> {
        let is_wrong = self.0.identity.is_wrong.load(Ordering::Relaxed);
        is_wrong.then_some(WRONG_STORE_MESSAGE)
    }

    /// Checks the store and renews its ownership, also while no request uses it.
    pub async fn monitor_identity(&self) -> Infallible {
        let mut errors = RepeatFilter::default();
        loop {
            let error = match self.acquire_ownership().await {
                Ok(true) => None,
                Ok(false) => Some(OTHER_OWNER_MESSAGE.to_owned()),
                Err(error) => Some(error.to_string()),
            };
            if let Some(error) = errors.filter_error(error) {
                tracing::warn!(%error, "cannot verify the image store");
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Fails unless the bucket is the cluster's store. It asks the bucket each time, because a
    /// filesystem can be unmounted at any time.
    pub(super) async fn check_identity(&self) -> Result<(), StoreError> {
        let identity = &self.0.identity;
        let known_id = identity.known_id.lock().clone();
        let is_known = match known_id {
            Some(store_id) => identity.ids.has_object(&store_id).await?,
            None => false,
        };
        let is_recognized = is_known || self.recognize_store().await?;
        identity.is_wrong.store(!is_recognized, Ordering::Relaxed);
        if !is_recognized {
            return Err(StoreError::Unavailable(WRONG_STORE_MESSAGE.to_owned()));
        }
        Ok(())
    }

    /// Returns whether this database may erase and delete objects. What is garbage to a trial restore is in
    /// use in the live cluster, so only a claim moves the ownership, and no timeout does.
    pub(super) async fn acquire_ownership(&self) -> Result<bool, StoreError> {
        self.check_identity().await?;
        let (Index { database, keys, .. }, owners) = (self.get_index()?, &self.0.identity.owners);
        let identity = database.load_store_identity().await;
        let identity = identity.map_err(convert_database_error)?;
        let restored_at_us = identity.restored_at_us;
        // Every backup of a cluster has the first version of each key.
        let name = keys
            .get_ring()
            .compute_mac(KeyPurpose::Image, 1, &[b"store owner"]);
        let name = hex::encode(name.expect("every key has a first version"));
        let document = owners.read_object(&name, MAX_OWNER_BYTES).await?;
        let now_ms = get_unix_time_ms();
        let owner = document.and_then(|bytes| serde_json::from_slice::<Owner>(&bytes).ok());
        let is_owner = match owner {
            // The original can be of release 0.1.0, which records no owner.
            None => !identity.is_restored || identity.is_claimed,
            Some(owner) if owner.restored_at_us == restored_at_us => {
                if let Some(marker) = owner.marker
                    && !(database.has_marker(marker).await).map_err(convert_database_error)?
                {
                    return Ok(false);
                }
                if now_ms.saturating_sub(owner.renewed_at_unix_ms) < OWNER_RENEWAL_MS {
                    return Ok(true);
                }
                true
            }
            // A claim outranks only the histories that preceded it.
            Some(owner) => identity.is_claimed && owner.restored_at_us < restored_at_us,
        };
        if !is_owner {
            return Ok(false);
        }
        let owner = Owner {
            restored_at_us,
            renewed_at_unix_ms: now_ms,
            marker: Some((database.write_marker().await).map_err(convert_database_error)?),
        };
        let document = serde_json::to_vec(&owner).expect("an owner is serializable");
        owners
            .replace_document(&name, document, MAX_OWNER_BYTES)
            .await
            .map(|()| true)
    }

    /// A store without the ID is accepted if it has most of the indexed objects, as after an upgrade
    /// or a copy of the objects alone, or if the cluster has had no store yet.
    async fn recognize_store(&self) -> Result<bool, StoreError> {
        let (database, ids) = (&self.get_index()?.database, &self.0.identity.ids);
        let identity = database
            .load_store_identity()
            .await
            .map_err(convert_database_error)?;
        let store_id = match identity.store_id {
            Some(store_id) if ids.has_object(&store_id).await? => store_id,
            registered_id => {
                let names = database
                    .sample_store_names()
                    .await
                    .map_err(convert_database_error)?;
                let checks = names.iter().map(|name| self.0.bucket.has_object(name));
                let found_count = try_join_all(checks)
                    .await?
                    .into_iter()
                    .filter(|is_found| *is_found)
                    .count();
                let is_first =
                    registered_id.is_none() && (names.is_empty() || identity.is_loss_accepted);
                if !is_first && 2 * found_count <= names.len() {
                    return Ok(false);
                }
                let store_id =
                    registered_id.unwrap_or_else(|| uuid::Uuid::now_v7().simple().to_string());
                ids.write_object(&store_id, Vec::new()).await?;
                let store_id = database
                    .register_store(store_id)
                    .await
                    .map_err(convert_database_error)?;
                if !ids.has_object(&store_id).await? {
                    return Ok(false);
                }
                store_id
            }
        };
        *self.0.identity.known_id.lock() = Some(store_id);
        Ok(true)
    }
}
