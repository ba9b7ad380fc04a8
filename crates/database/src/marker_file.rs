//! Keeps a node's latest marker on its own disk, where it outlasts a failed write to the marker log.
//!
//! A primary that has one commit has all earlier ones, so one marker is enough. The pools of a node
//! share the file.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use clonesafe_transport::write_private_file;

const FILE_NAME: &str = "commit-marker.json";

static STATE_DIRECTORY: OnceLock<PathBuf> = OnceLock::new();

/// Makes the later pools of this process keep their markers in `directory`. Every node calls it once.
pub fn set_state_directory(directory: PathBuf) {
    let _ = STATE_DIRECTORY.set(directory);
}

pub(crate) fn get_state_directory() -> Option<&'static Path> {
    STATE_DIRECTORY.get().map(PathBuf::as_path)
}

/// The marker of an acknowledged commit, and the last restore before it.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct SavedMarker {
    pub(crate) writer_id: i64,
    pub(crate) sequence: i64,
    pub(crate) restored_at_us: i64,
    /// 0 in a file from before the database had an ID.
    #[serde(default)]
    pub(crate) cluster_id: i64,
}

#[derive(Clone)]
pub(crate) struct MarkerFile {
    path: PathBuf,
}

impl MarkerFile {
    /// Also returns the stored marker.
    pub(crate) fn open_file(directory: &Path) -> io::Result<(Self, Option<SavedMarker>)> {
        let path = directory.join(FILE_NAME);
        let marker = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => serde_json::from_slice(&bytes?)?,
        };
        Ok((Self { path }, marker))
    }

    pub(crate) async fn write_marker(&self, marker: SavedMarker) -> io::Result<()> {
        let (path, bytes) = (self.path.clone(), serde_json::to_vec(&marker)?);
        tokio::task::spawn_blocking(move || write_private_file(&path, &bytes)).await?
    }
}
