//! The content-addressed store for root filesystems and images.
//!
//! Both are *trees*: directories, files and symlinks whose content is split into objects of at most
//! [`MAX_OBJECT_BYTES`]. The ID of a tree authenticates all of its content.

mod directory_store;
mod download;
mod error;
mod layout;
mod link;
mod object;
mod remote;
mod source;
mod store;
mod tree;
mod upload;

pub use directory_store::DirectoryStore;
pub use download::download_tree;
pub use error::{FormatError, StoreError, TreeError};
pub use link::link_directory;
pub use object::{MAX_OBJECT_BYTES, ObjectId, ParseObjectIdError};
pub use remote::{RemoteStore, StoreService};
pub use source::{FileContent, SourceEntry, SourceFile, SourceTree};
pub use store::{ObjectSink, ObjectStore};
pub use tree::FileAttributes;
pub use upload::{UploadProgress, upload_directory, upload_tree};

/// Runs `operation` on a blocking thread, so that hashing and file I/O do not delay other tasks.
async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and drops the calling task too.
        Err(_) => std::future::pending().await,
    }
}
