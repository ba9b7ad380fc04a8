//! The files of the ledger's archive. They have a directory of their own, which no collector reads.

use bytes::Bytes;
use clonesafe_image::StoreError;

use super::ImageStore;
use super::bucket::Bucket;

pub const ARCHIVE_DIRECTORY: &str = "ledger";
/// PostgreSQL's limit for a value, and so for a file's content.
const MAX_FILE_BYTES: usize = 1 << 30;

impl ImageStore {
    /// Returns once `stored` is durable.
    pub async fn write_archive_file(&self, name: &str, stored: Vec<u8>) -> Result<(), StoreError> {
        self.check_identity().await?;
        self.select_archive().write_object(name, stored).await?;
        // The store may have been unmounted since the first check.
        self.check_identity().await
    }

    /// Returns `None` if the cluster's store lacks the file.
    pub async fn read_archive_file(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        let stored = self
            .select_archive()
            .read_object(name, MAX_FILE_BYTES)
            .await?;
        if stored.is_none() {
            self.check_identity().await?;
        }
        Ok(stored)
    }

    pub async fn delete_archive_file(&self, name: &str) -> Result<(), StoreError> {
        self.select_archive().delete_object(name).await
    }

    fn select_archive(&self) -> Bucket {
        self.0.bucket.select_directory(ARCHIVE_DIRECTORY)
    }
}
