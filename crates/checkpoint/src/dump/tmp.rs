//! The checkpoint of `/tmp`, and of files that have no name.

use std::collections::HashMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use clonesafe_sandbox::{Context, SystemError};

use super::data_writer::DataWriter;
use super::require_utf8;
use crate::error::CheckpointError;
use crate::format::{Extent, TmpEntry, TmpEntryKind};

/// A device, as `/proc/PID/maps` spells it, and an inode.
type FileId = (String, u64);

#[derive(Default)]
pub(super) struct TmpSnapshot {
    entries: Vec<TmpEntry>,
    /// The index of each unlinked file's entry, and whether it has all of the file's content.
    unlinked_files: HashMap<FileId, (usize, bool)>,
}

impl TmpSnapshot {
    pub(super) fn create(root: &Path, writer: &mut DataWriter) -> Result<Self, CheckpointError> {
        let mut snapshot = Self::default();
        let mut pending_directories = vec![PathBuf::new()];
        while let Some(directory) = pending_directories.pop() {
            for entry in fs::read_dir(root.join(&directory)).context("list /tmp")? {
                let path = directory.join(entry.context("list /tmp")?.file_name());
                snapshot.entries.extend(read_entry(root, &path, writer)?);
                if !root.join(&path).is_symlink() && root.join(&path).is_dir() {
                    pending_directories.push(path);
                }
            }
        }
        Ok(snapshot)
    }

    /// Saves an open file that has no name, and returns the path at which a restore finds it.
    pub(super) fn add_unlinked_file(
        &mut self,
        file: &File,
        writer: &mut DataWriter,
    ) -> Result<String, SystemError> {
        let metadata = file.metadata().context("inspect an unlinked file")?;
        let (major, minor) = (
            rustix::fs::major(metadata.dev()),
            rustix::fs::minor(metadata.dev()),
        );
        let file_id = (format!("{major:02x}:{minor:02x}"), metadata.ino());
        self.extend_unlinked_file(file_id, true, metadata.len(), || {
            save_data_ranges(file, writer)
        })
    }

    /// Saves the `addresses` that map a file without a name, or shared anonymous memory, from
    /// `file_offset` on. Returns the path at which a restore finds the file.
    pub(super) fn add_unlinked_mapping(
        &mut self,
        file_id: FileId,
        file_offset: u64,
        memory: &File,
        addresses: Range<u64>,
        writer: &mut DataWriter,
    ) -> Result<String, SystemError> {
        let length = addresses.end - addresses.start;
        self.extend_unlinked_file(file_id, false, file_offset + length, || {
            let extent = writer.append_extent(memory, addresses.start, length)?;
            Ok(vec![Extent {
                position: file_offset,
                ..extent
            }])
        })
    }

    fn extend_unlinked_file(
        &mut self,
        file_id: FileId,
        is_whole_file: bool,
        min_length: u64,
        save_extents: impl FnOnce() -> Result<Vec<Extent>, SystemError>,
    ) -> Result<String, SystemError> {
        let (index, is_complete) = self.unlinked_files.entry(file_id).or_insert_with(|| {
            self.entries.push(TmpEntry {
                path: format!(".clonesafe-unlinked-{}", self.entries.len()),
                mode: 0o600,
                modified: SystemTime::now(),
                kind: TmpEntryKind::File {
                    length: 0,
                    extents: Vec::new(),
                    is_unlinked: true,
                },
            });
            (self.entries.len() - 1, false)
        });
        let entry = &mut self.entries[*index];
        if let (
            false,
            TmpEntryKind::File {
                length, extents, ..
            },
        ) = (*is_complete, &mut entry.kind)
        {
            *length = min_length.max(*length);
            extents.extend(save_extents()?);
            *is_complete = is_whole_file;
        }
        Ok(format!("/tmp/{}", entry.path))
    }

    pub(super) fn into_entries(self) -> Vec<TmpEntry> {
        self.entries
    }
}

/// Returns `None` for a socket's file, which the restore creates by binding the socket.
fn read_entry(
    root: &Path,
    relative_path: &Path,
    writer: &mut DataWriter,
) -> Result<Option<TmpEntry>, CheckpointError> {
    let (path, host_path) = (require_utf8(relative_path)?, root.join(relative_path));
    let describe = || format!("read /tmp/{path}");
    let metadata = fs::symlink_metadata(&host_path).with_context(describe)?;
    let kind = if metadata.is_dir() {
        TmpEntryKind::Directory
    } else if metadata.is_symlink() {
        let target = fs::read_link(&host_path).with_context(describe)?;
        TmpEntryKind::Symlink {
            target: require_utf8(&target)?,
        }
    } else if metadata.file_type().is_socket() {
        return Ok(None);
    } else if metadata.nlink() > 1 {
        return Err(CheckpointError::Unsupported(format!(
            "a hard link, /tmp/{path}"
        )));
    } else {
        let file = File::open(&host_path).with_context(describe)?;
        let extents = save_data_ranges(&file, writer)?;
        TmpEntryKind::File {
            length: metadata.len(),
            extents,
            is_unlinked: false,
        }
    };
    // Times before 1970 cannot be serialized.
    let modified = metadata
        .modified()
        .with_context(describe)?
        .max(SystemTime::UNIX_EPOCH);
    Ok(Some(TmpEntry {
        path,
        mode: metadata.mode() & 0o1777,
        modified,
        kind,
    }))
}

/// Saves `file` without its holes, which the size limit of `/tmp` does not bound.
fn save_data_ranges(file: &File, writer: &mut DataWriter) -> Result<Vec<Extent>, SystemError> {
    let seek = |position| rustix::fs::seek(file, position);
    let (mut extents, mut end) = (Vec::new(), 0);
    // SEEK_DATA fails with ENXIO after the last data.
    while let Ok(start) = seek(rustix::fs::SeekFrom::Data(end)) {
        end = seek(rustix::fs::SeekFrom::Hole(start)).context("find a hole in a file of /tmp")?;
        extents.push(writer.append_extent(file, start, end - start)?);
    }
    Ok(extents)
}
