//! Keeps a node's latest marker on its own disk, so that it detects lost commits after a restart.
//!
//! A primary that has one commit has all earlier ones, so one marker is enough. The pools of a node
//! share the file.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use clonesafe_transport::write_private_file;

use crate::DatabaseError;

/// Names the directory for the file. Without it, a node keeps its markers only in memory.
pub const STATE_DIRECTORY_VARIABLE: &str = "CLONESAFE_STATE_DIRECTORY";
const FILE_NAME: &str = "commit-marker.json";

/// The marker of an acknowledged commit, and the last restore before it.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct SavedMarker {
    pub(crate) writer_id: i64,
    pub(crate) sequence: i64,
    pub(crate) restored_at_us: i64,
}

#[derive(Clone)]
pub(crate) struct MarkerFile {
    path: PathBuf,
}

impl MarkerFile {
    pub(crate) fn find_file() -> Option<Self> {
        let directory = PathBuf::from(std::env::var_os(STATE_DIRECTORY_VARIABLE)?);
        Some(Self {
            path: directory.join(FILE_NAME),
        })
    }

    pub(crate) fn read_marker(&self) -> Result<Option<SavedMarker>, DatabaseError> {
        let marker = match std::fs::read(&self.path) {
            Err(error)
                if error.kind() == ErrorKind::NotFound && self.path.with_file_name("").is_dir() =>
            {
                return Ok(None);
            }
            bytes => bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        marker.map_err(|error| {
            DatabaseError::UnreadableMarker(format!("{}: {error}", self.path.display()))
        })
    }

    pub(crate) async fn write_marker(&self, marker: SavedMarker) -> io::Result<()> {
        let (path, bytes) = (self.path.clone(), serde_json::to_vec(&marker)?);
        tokio::task::spawn_blocking(move || write_private_file(&path, &bytes)).await?
    }
}
