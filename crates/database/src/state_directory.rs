//! The directory in which a node keeps its commit markers and its copy of the key ring.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use crate::DatabaseError;
use crate::marker_log::open_marker_log;

static STATE_DIRECTORY: OnceLock<PathBuf> = OnceLock::new();

/// Every node calls this once, before it opens a pool.
pub fn open_state_directory(directory: PathBuf) -> Result<(), DatabaseError> {
    open_marker_log(STATE_DIRECTORY.get_or_init(|| directory))
}

pub(crate) fn get_state_directory() -> Option<&'static Path> {
    STATE_DIRECTORY.get().map(PathBuf::as_path)
}
