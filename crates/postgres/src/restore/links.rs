//! Keeps a trial's server from writing through a link into its original's files.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use super::manifest::read_tablespace_map;
use crate::error::{IoContext, PostgresError, Result};
use crate::initdb::DATA_DIRECTORY;

/// Refuses the data in `directory` if its WAL, a tablespace or any other directory of it is outside `root`,
/// or if one of its files has another hard link.
pub fn check_trial_links(directory: &Path, root: &Path) -> Result<()> {
    let root = root.canonicalize().with_path("resolve", root)?;
    let data_directory = directory.join(DATA_DIRECTORY);
    let mut paths = vec![data_directory.clone()];
    paths.extend(list_paths(&data_directory)?);
    paths.extend(list_paths(&data_directory.join("base"))?);
    // The server replaces the links in `pg_tblspc` with those of the map.
    match read_tablespace_map(&data_directory) {
        map if map.is_empty() => paths.extend(list_paths(&data_directory.join("pg_tblspc"))?),
        map => paths.extend(
            map.into_iter()
                .map(|(_, location)| data_directory.join("pg_tblspc").join(location)),
        ),
    }
    for path in paths.into_iter().filter(|path| path.is_dir()) {
        let target = path.canonicalize().with_path("resolve", &path)?;
        if !target.starts_with(&root) {
            return Err(PostgresError::SharedDirectory { path, target, root });
        }
        // The server writes its files in place.
        let entries = WalkDir::new(&target).into_iter();
        for entry in entries.filter_entry(|entry| entry.file_name() != "lost+found") {
            let entry = entry.with_path("list", &target)?;
            let metadata = entry.metadata().with_path("inspect", entry.path())?;
            if metadata.is_file() && metadata.nlink() > 1 {
                return Err(PostgresError::SharedFile(entry.into_path()));
            }
        }
    }
    Ok(())
}

pub(super) fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory).with_path("list", directory)?;
    let paths = entries.map(|entry| Ok(entry.with_path("list", directory)?.path()));
    paths.collect()
}
