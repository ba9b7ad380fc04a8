//! The directory or S3 bucket that holds the encrypted objects.

use std::error::Error;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_image::{StoreError, run_blocking};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};

use super::credentials::CredentialFile;
use super::s3_client::S3Connector;

const OBJECT_DIRECTORY: &str = "objects";
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// Hosts and uploads retry too, so this covers only a dropped connection.
const MAX_RETRY_COUNT: usize = 2;

/// Where a cluster's images are stored. All of its gateways need the same location.
pub enum StoreLocation {
    Directory(PathBuf),
    S3(S3Location),
}

/// Nothing is taken from the environment or from an instance metadata service.
#[derive(Debug)]
pub struct S3Location {
    url: String,
    pub(super) region: String,
    pub(super) credentials: CredentialFile,
}

impl S3Location {
    /// `url` is `https://HOST[:PORT]/BUCKET[/PREFIX]`, or the same with `http`.
    pub fn new(
        url: &str,
        region: &str,
        credentials_path: &std::path::Path,
    ) -> Result<Self, BucketError> {
        Ok(Self {
            url: url.to_owned(),
            region: region.to_owned(),
            credentials: CredentialFile::open_path(credentials_path)?,
        })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum BucketError {
    #[error("cannot create the image store's directory {}: {error}", path.display())]
    Directory {
        path: PathBuf,
        error: std::io::Error,
    },
    #[error(
        "the S3 URL must be https://HOST[:PORT]/BUCKET[/PREFIX], or the same with http, \
         without a user name or a query"
    )]
    InvalidUrl,
    #[error("cannot read --store-s3-credentials {}: {error}", path.display())]
    UnreadableCredentials {
        path: PathBuf,
        error: std::io::Error,
    },
    #[error(
        "{} must have exactly the lines access_key_id = \"...\" and secret_access_key = \"...\", \
         and optionally session_token = \"...\"",
        .0.display()
    )]
    InvalidCredentials(PathBuf),
    #[error("cannot open the image store: {0}")]
    Open(#[from] object_store::Error),
}

pub(super) struct Bucket {
    store: Arc<dyn ObjectStore>,
    prefix: Path,
    directory_name: &'static str,
    /// Set for a directory store.
    root_path: Option<PathBuf>,
}

impl Bucket {
    pub fn open_location(location: StoreLocation) -> Result<Self, BucketError> {
        match location {
            StoreLocation::Directory(path) => {
                let result = DirBuilder::new().recursive(true).mode(0o700).create(&path);
                result.map_err(|error| BucketError::Directory {
                    path: path.clone(),
                    error,
                })?;
                Ok(Self {
                    store: Arc::new(LocalFileSystem::new_with_prefix(&path)?.with_fsync(true)),
                    root_path: Some(path),
                    prefix: Path::default(),
                    directory_name: OBJECT_DIRECTORY,
                })
            }
            StoreLocation::S3(location) => Self::open_s3(location),
        }
    }

    fn open_s3(location: S3Location) -> Result<Self, BucketError> {
        let (endpoint, bucket_name, prefix) =
            split_url(&location.url).ok_or(BucketError::InvalidUrl)?;
        // With an explicit endpoint and keys, the builder consults no other address.
        let store = AmazonS3Builder::new()
            .with_allow_http(endpoint.starts_with("http:"))
            .with_endpoint(endpoint)
            .with_bucket_name(bucket_name)
            .with_region(&location.region)
            // The connector replaces each signature.
            .with_access_key_id("unused")
            .with_secret_access_key("unused")
            .with_http_connector(S3Connector(Arc::new(location)))
            // Every S3-compatible store has the single deletion.
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig {
                max_retries: MAX_RETRY_COUNT,
                retry_timeout: REQUEST_TIMEOUT,
                ..RetryConfig::default()
            })
            .build()?;
        Ok(Self {
            store: Arc::new(store),
            root_path: None,
            prefix,
            directory_name: OBJECT_DIRECTORY,
        })
    }

    /// Returns a handle to another directory of the same store.
    pub fn select_directory(&self, directory_name: &'static str) -> Self {
        Self {
            store: Arc::clone(&self.store),
            prefix: self.prefix.clone(),
            root_path: self.root_path.clone(),
            directory_name,
        }
    }

    pub async fn has_object(&self, name: &str) -> Result<bool, StoreError> {
        Ok(self.find_size(name).await?.is_some())
    }

    pub async fn find_size(&self, name: &str) -> Result<Option<u64>, StoreError> {
        match self.store.head(&self.get_path(name)).await {
            Ok(metadata) => Ok(Some(metadata.size)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(convert_error(error)),
        }
    }

    /// Returns `None` if the name does not exist, and no bytes if it has more than `max_length`.
    pub async fn read_object(
        &self,
        name: &str,
        max_length: usize,
    ) -> Result<Option<Bytes>, StoreError> {
        match self.store.get(&self.get_path(name)).await {
            Ok(result) if result.meta.size > max_length as u64 => Ok(Some(Bytes::new())),
            Ok(result) => result.bytes().await.map(Some).map_err(convert_error),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(convert_error(error)),
        }
    }

    /// Returns once `content` is durable.
    pub async fn write_object(&self, name: &str, content: Vec<u8>) -> Result<(), StoreError> {
        let result = self.store.put(&self.get_path(name), content.into()).await;
        result.map(drop).map_err(convert_error)
    }

    /// [`Self::write_object`] for an object whose content is garbage. On a full filesystem, it deletes
    /// that content first.
    pub async fn replace_garbage(&self, name: &str, content: Vec<u8>) -> Result<(), StoreError> {
        match self
            .store
            .put(&self.get_path(name), content.clone().into())
            .await
        {
            Err(error) if is_storage_full(&error) => {
                self.delete_object(name).await?;
                self.write_object(name, content).await
            }
            result => result.map(drop).map_err(convert_error),
        }
    }

    /// [`Self::write_object`] for a JSON document of at most `max_length` bytes, which fit into one block.
    /// On a full filesystem, it overwrites the previous document in place.
    pub async fn replace_document(
        &self,
        name: &str,
        mut content: Vec<u8>,
        max_length: usize,
    ) -> Result<(), StoreError> {
        let result = self
            .store
            .put(&self.get_path(name), content.clone().into())
            .await;
        match (result, &self.root_path) {
            (Err(error), Some(root_path)) if is_storage_full(&error) => {
                let path = root_path.join(self.directory_name).join(name);
                content.resize(max_length.max(content.len()), b' ');
                let overwrite_file = move || {
                    let file = File::options().write(true).open(path)?;
                    file.write_all_at(&content, 0)?;
                    file.sync_data()
                };
                run_blocking(move || overwrite_file().map_err(|_| convert_error(error))).await
            }
            (result, _) => result.map(drop).map_err(convert_error),
        }
    }

    pub async fn delete_object(&self, name: &str) -> Result<(), StoreError> {
        match self.store.delete(&self.get_path(name)).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(convert_error(error)),
        }
    }

    fn get_path(&self, name: &str) -> Path {
        self.prefix.clone().join(self.directory_name).join(name)
    }
}

/// Returns the endpoint, the bucket's name and the prefix.
fn split_url(text: &str) -> Option<(String, String, Path)> {
    let url = url::Url::parse(text).ok()?;
    let is_plain = matches!(url.scheme(), "http" | "https")
        && url.username().is_empty()
        && url.password().or(url.query()).or(url.fragment()).is_none();
    let path = Path::from_url_path(url.path()).ok().filter(|_| is_plain)?;
    let mut parts = path.parts();
    let bucket_name = parts.next()?.as_ref().to_owned();
    Some((
        url.origin().ascii_serialization(),
        bucket_name,
        parts.collect(),
    ))
}

fn is_storage_full(error: &object_store::Error) -> bool {
    std::iter::successors(error.source(), |&cause| cause.source())
        .filter_map(|cause| cause.downcast_ref::<io::Error>())
        .any(|cause| {
            matches!(
                cause.kind(),
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded
            )
        })
}

fn convert_error(error: object_store::Error) -> StoreError {
    StoreError::Unavailable(match error {
        // The response to such a request can quote its credentials.
        object_store::Error::PermissionDenied { .. }
        | object_store::Error::Unauthenticated { .. } => {
            "access was denied; check the gateway's store credentials".to_owned()
        }
        error => error.to_string(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_must_name_its_endpoint_and_bucket() {
        let parts = split_url(" http://127.0.0.1:8333/images/cluster/a/\r\n");
        let expected = (
            "http://127.0.0.1:8333".into(),
            "images".into(),
            "cluster/a".into(),
        );
        assert_eq!(parts, Some(expected));
        for url in [
            "",
            "images",
            "s3://images/a",
            "https://host",
            "https://host/",
            "https://user:secret@host/images",
            "https://host/images?a",
        ] {
            assert_eq!(split_url(url), None, "{url}");
        }
    }
}
