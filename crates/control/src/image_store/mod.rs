//! The cluster's image store: encrypted objects in a bucket, and their index in the database.

mod bucket;
mod cipher;
mod collector;
mod credentials;
mod identity;
mod index;
mod peers;
mod restore_check;
mod s3_client;
#[cfg(test)]
mod s3_tests;
mod tombstones;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use clonesafe_database::{Database, IndexChange, Keys};
use clonesafe_image::{
    ObjectId, ObjectSink, ObjectStore, StoreError, TreeError, TreeIndex, run_blocking,
};
use clonesafe_protocol::keys::KeyPurpose;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::bucket::Bucket;
pub use self::bucket::{BucketError, S3Location, StoreLocation};
use self::cipher::{MAX_STORED_BYTES, decrypt_object, encrypt_object};
use self::identity::IdentityCheck;
pub use self::identity::WRONG_STORE_MESSAGE;
use self::index::{Index, convert_database_error};
pub use self::peers::LiveHosts;
pub(crate) use self::restore_check::INCOMPLETE_STORE_REMEDY;

/// Bounds the memory of the objects that are being read or written.
const MAX_CONCURRENT_TRANSFERS: usize = 64;
const VERIFICATION_CONCURRENCY: usize = 8;

#[derive(Clone)]
pub struct ImageStore(Arc<StoreState>);

struct StoreState {
    bucket: Bucket,
    identity: IdentityCheck,
    /// Empty until the gateway has reached the database.
    index: OnceLock<Index>,
    transfer_permits: Semaphore,
    incomplete_functions: Mutex<BTreeSet<String>>,
}

impl ImageStore {
    pub fn open_location(location: StoreLocation) -> Result<Self, BucketError> {
        let bucket = Bucket::open_location(location)?;
        Ok(Self(Arc::new(StoreState {
            identity: IdentityCheck::new(&bucket),
            bucket,
            index: OnceLock::new(),
            transfer_permits: Semaphore::new(MAX_CONCURRENT_TRANSFERS),
            incomplete_functions: Mutex::default(),
        })))
    }

    pub fn set_index(&self, database: Database, keys: Keys) {
        let _ = self.0.index.set(Index::spawn_batcher(database, keys));
    }

    /// Keeps the objects of `tree_ids` until the version is deleted or revoked.
    pub async fn pin_version(&self, version_id: u64, tree_ids: [&str; 2]) -> Result<(), TreeError> {
        let mut object_ids = Vec::new();
        for tree_id in tree_ids {
            let index = TreeIndex::fetch_metadata(self, tree_id.parse()?).await?;
            let tree_objects = index.list_objects();
            object_ids.extend(BTreeSet::from_iter(
                tree_objects.iter().map(ObjectId::to_string),
            ));
        }
        let database = &self.get_index()?.database;
        let pin = database.pin_image_objects(version_id, object_ids);
        if !pin.await.map_err(convert_database_error)? {
            let message = "an object was collected during the deploy; deploy again";
            return Err(StoreError::Refused(message.to_owned()).into());
        }
        Ok(())
    }

    fn get_index(&self) -> Result<&Index, StoreError> {
        let create_error = || StoreError::Unavailable("the database is unavailable".to_owned());
        self.0.index.get().ok_or_else(create_error)
    }

    /// Returns the object's name in the bucket, and its content.
    async fn read_object(&self, object_id: ObjectId) -> Result<(String, Bytes), StoreError> {
        self.try_read_object(object_id).await?
    }

    /// The inner error is the bucket's failure to read this object, and the outer one is any other.
    async fn try_read_object(
        &self,
        object_id: ObjectId,
    ) -> Result<Result<(String, Bytes), StoreError>, StoreError> {
        let Index { database, keys, .. } = self.get_index()?;
        let _permit = self.0.transfer_permits.acquire().await;
        let mut missing_name = None;
        // A re-encryption can move the object between the lookup and the read.
        loop {
            let name = database.find_store_name(&object_id.to_string()).await;
            let name = name.map_err(convert_database_error)?;
            let name = name.filter(|name| missing_name.as_ref() != Some(name));
            let name = name.ok_or(StoreError::NotFound(object_id))?;
            let stored = match self.0.bucket.read_object(&name, MAX_STORED_BYTES).await {
                Ok(stored) => stored,
                Err(error) => return Ok(Err(error)),
            };
            if let Some(stored) = stored
                && !self.apply_tombstone(&name, &stored).await?
            {
                let ring = keys.get_ring();
                let content = run_blocking(move || decrypt_object(&ring, object_id, &stored));
                return Ok(Ok((name, content.await?)));
            }
            self.check_identity().await?;
            missing_name = Some(name);
        }
    }

    /// Stores verified `content` under a new name, and returns whether the index took that name.
    async fn write_object(
        &self,
        object_id: ObjectId,
        content: Bytes,
        expected_name: Option<String>,
    ) -> Result<bool, StoreError> {
        let index = self.get_index()?;
        let _permit = self.0.transfer_permits.acquire().await;
        self.check_identity().await?;
        let ring = index.keys.get_ring();
        let key_version = ring.get_current_version(KeyPurpose::Image);
        let store_name = uuid::Uuid::now_v7().simple().to_string();
        let (stored, _) = tokio::try_join!(
            run_blocking(move || encrypt_object(&ring, object_id, &content)),
            index.apply_change(IndexChange::Reserve {
                object_id: object_id.to_string(),
                store_name: store_name.clone(),
            })
        )?;
        self.0.bucket.write_object(&store_name, stored).await?;
        // The store may have been unmounted since the first check.
        self.check_identity().await?;
        let record = IndexChange::Record {
            object_id: object_id.to_string(),
            store_name,
            key_version,
            expected_name,
        };
        index.apply_change(record).await
    }

    async fn is_missing(&self, object_id: ObjectId) -> Result<bool, StoreError> {
        let renewal = IndexChange::Renew {
            object_id: object_id.to_string(),
        };
        let is_intact = match self.try_read_object(object_id).await {
            // The store answers, so the fault may be this object's. A needless copy does no harm.
            Ok(Err(error)) => {
                self.check_identity().await?;
                tracing::warn!(%object_id, %error, "replacing an unreadable object");
                false
            }
            result => classify_read(result.flatten())?,
        };
        // An object that has to be written costs no commit here, and its write counts as the upload.
        Ok(!is_intact || !self.get_index()?.apply_change(renewal).await?)
    }

    /// Unlike the calls of an upload, this does not keep the object from being collected.
    pub async fn is_intact(&self, object_id: ObjectId) -> Result<bool, StoreError> {
        classify_read(self.read_object(object_id).await)
    }
}

/// Returns whether the object is intact, unless the read has failed for another cause.
fn classify_read<T>(result: Result<T, StoreError>) -> Result<bool, StoreError> {
    match result {
        Ok(_) => Ok(true),
        Err(StoreError::NotFound(_) | StoreError::Corrupt(_)) => Ok(false),
        Err(error) => Err(error),
    }
}

impl ObjectSink for ImageStore {
    async fn put_object(&self, object_id: ObjectId, content: Bytes) -> Result<(), StoreError> {
        let content = object_id.verify_content(content).await?;
        // A second copy would replace the name that backups have.
        if !self.is_missing(object_id).await? {
            return Ok(());
        }
        match self.write_object(object_id, content, None).await? {
            true => Ok(()),
            false => Err(StoreError::Unavailable("a write took too long".to_owned())),
        }
    }

    /// Verifies each stored object, so that an upload repairs damage that no read has found yet.
    async fn find_missing(&self, object_ids: &[ObjectId]) -> Result<Vec<ObjectId>, StoreError> {
        stream::iter(object_ids.to_vec())
            .map(|id| async move { Ok(self.is_missing(id).await?.then_some(id)) })
            .buffered(VERIFICATION_CONCURRENCY)
            .try_filter_map(futures::future::ok)
            .try_collect()
            .await
    }
}

impl ObjectStore for ImageStore {
    async fn get_object(&self, object_id: ObjectId) -> Result<Bytes, StoreError> {
        Ok(self.read_object(object_id).await?.1)
    }
}
