//! The content-addressed store for root filesystems and images.
//!
//! Both are *trees*: directories, files and symlinks whose content is split into objects of at most
//! [`MAX_OBJECT_BYTES`]. The ID of a tree authenticates all of its content.

mod anchors;
mod download;
mod error;
mod files;
mod layout;
mod link;
mod local_tree;
#[cfg(feature = "memory-store")]
mod memory_store;
mod object;
mod read_window;
mod remote;
mod source;
mod store;
mod swarm;
mod tree;
mod upload;
mod window;

pub use download::{TreeIndex, download_tree};
pub use error::{FileContext, FileError, FormatError, StoreError, TreeError};
pub use link::link_directory;
pub use local_tree::LocalTree;
#[cfg(feature = "memory-store")]
pub use memory_store::MemoryStore;
pub use object::{MAX_OBJECT_BYTES, ObjectId, ParseObjectIdError};
pub use remote::{RemoteStore, StoreService};
pub use source::{FileContent, SourceEntry, SourceFile, SourceTree};
pub use store::{ObjectSink, ObjectStore};
pub use swarm::{Distributor, Download, PeerDirectory, TransferCounters};
pub use tree::FileAttributes;
pub use upload::{UploadProgress, upload_directory, upload_tree};

/// Runs `operation` on a blocking thread, so that hashing and file I/O do not delay other tasks.
pub async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and drops the calling task too.
        Err(_) => std::future::pending().await,
    }
}
