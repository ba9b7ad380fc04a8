//! A store in a local or shared directory.
//!
//! `objects/<ID>` holds each object, and `incoming/` holds writes in progress. Objects are replaced
//! by `rename` and never removed, so several processes can share the directory without locks.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::store::TRANSFER_CONCURRENCY;
use crate::{MAX_OBJECT_BYTES, ObjectId, ObjectSink, ObjectStore, StoreError, run_blocking};

/// A file in `incoming/` of this age belongs to a process that crashed.
const ABANDONED_WRITE_AGE: Duration = Duration::from_secs(3600);

/// A store in a directory that only its owner can read, because images hold keys.
#[derive(Clone, Debug)]
pub struct DirectoryStore {
    objects_directory: PathBuf,
    incoming_directory: PathBuf,
}

impl DirectoryStore {
    /// Opens the store at `path`, and creates it if it does not exist.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        let path = path.as_ref();
        let store = Self {
            objects_directory: path.join("objects"),
            incoming_directory: path.join("incoming"),
        };
        create_directory_durably(&store.objects_directory)
            .and_then(|()| create_directory_durably(&store.incoming_directory))
            .and_then(|()| store.remove_abandoned_writes())
            .map_err(convert_io_error(path))?;
        Ok(store)
    }

    /// Returns the file that holds `object_id` if the store has it.
    pub fn get_object_path(&self, object_id: ObjectId) -> PathBuf {
        self.objects_directory.join(object_id.to_string())
    }

    fn remove_abandoned_writes(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.incoming_directory)? {
            let entry = entry?;
            let modified_at = entry.metadata().and_then(|metadata| metadata.modified());
            if modified_at
                .is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ABANDONED_WRITE_AGE))
            {
                // Another process that opens the store may have removed the file first.
                let _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }

    fn write_object(&self, object_id: ObjectId, content: &[u8]) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.incoming_directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(self.get_object_path(object_id))?;
        sync_directory(&self.objects_directory)
    }

    async fn is_missing(&self, object_id: ObjectId) -> Result<bool, StoreError> {
        match self.get(object_id).await {
            Ok(_) => Ok(false),
            Err(StoreError::NotFound(_) | StoreError::Corrupt(_)) => Ok(true),
            Err(error) => Err(error),
        }
    }
}

impl ObjectSink for DirectoryStore {
    async fn put(&self, object_id: ObjectId, content: Bytes) -> Result<(), StoreError> {
        if content.len() > MAX_OBJECT_BYTES {
            return Err(StoreError::TooLarge(object_id));
        }
        let content = object_id.verify_content(content).await?;
        let store = self.clone();
        run_blocking(move || store.write_object(object_id, &content))
            .await
            .map_err(convert_io_error(&self.get_object_path(object_id)))
    }

    /// Verifies each stored object, so that an upload repairs damage that no read has found yet.
    async fn find_missing(&self, object_ids: &[ObjectId]) -> Result<Vec<ObjectId>, StoreError> {
        let missing_ids: Vec<ObjectId> = stream::iter(object_ids.to_vec())
            .map(|id| async move { Ok(self.is_missing(id).await?.then_some(id)) })
            .buffered(TRANSFER_CONCURRENCY)
            .try_filter_map(futures::future::ok)
            .try_collect()
            .await?;
        if missing_ids.len() < object_ids.len() {
            // The writer of a present object may not have synchronized its `rename` yet.
            let directory = self.objects_directory.clone();
            run_blocking(move || sync_directory(&directory).map_err(convert_io_error(&directory)))
                .await?;
        }
        Ok(missing_ids)
    }
}

impl ObjectStore for DirectoryStore {
    async fn get(&self, object_id: ObjectId) -> Result<Bytes, StoreError> {
        let path = self.get_object_path(object_id);
        let content = run_blocking(move || {
            read_object(&path).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => StoreError::NotFound(object_id),
                _ => convert_io_error(&path)(error),
            })
        })
        .await?;
        object_id.verify_content(content).await
    }
}

/// Reads at most one byte more than an object can hold, which is enough to fail verification.
fn read_object(path: &Path) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let file_size = usize::try_from(file.metadata()?.len()).unwrap_or(usize::MAX);
    let read_length = file_size.min(MAX_OBJECT_BYTES + 1);
    let mut content = Vec::with_capacity(read_length);
    file.take(read_length as u64).read_to_end(&mut content)?;
    Ok(content.into())
}

fn create_directory_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_directory_durably(parent)?;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path)?;
    sync_directory(parent)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn convert_io_error(path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |error| StoreError::Io {
        path: path.to_owned(),
        error,
    }
}
