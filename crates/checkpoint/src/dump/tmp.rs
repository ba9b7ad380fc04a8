//! The checkpoint of `/tmp`, `/dev/shm` and files that have no name.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::ops::Range;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use clonesafe_sandbox::{Context, SystemError, WRITABLE_DIRECTORIES};

use super::data_writer::DataWriter;
use super::require_utf8;
use crate::error::CheckpointError;
use crate::format::{Extent, TmpEntry, TmpEntryKind};

/// A device, as `/proc/PID/maps` spells it, and an inode.
type FileId = (String, u64);

fn get_file_id(metadata: &Metadata) -> FileId {
    let device = metadata.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    (format!("{major:02x}:{minor:02x}"), metadata.ino())
}

/// Returns whether each worker has its own file at `guest_path`.
pub(crate) fn is_writable_path(guest_path: &str) -> bool {
    let mut directories = WRITABLE_DIRECTORIES.iter();
    directories.any(|directory| Path::new(guest_path).starts_with(directory))
}

#[derive(Default)]
pub(super) struct TmpSnapshot {
    entries: Vec<TmpEntry>,
    /// The device of each writable directory.
    devices: Vec<String>,
    /// The index of each file's entry, and whether it has all of the file's content. Named files are
    /// included, because `sem_open` maps a file under one name and keeps it under another.
    files: HashMap<FileId, (usize, bool)>,
}

impl TmpSnapshot {
    /// `roots` are the host's paths to the writable directories.
    pub(super) fn create(
        roots: &[PathBuf],
        writer: &mut DataWriter,
    ) -> Result<Self, CheckpointError> {
        let mut snapshot = Self::default();
        for (directory_index, root) in roots.iter().enumerate() {
            snapshot.add_tree(directory_index, root, writer)?;
        }
        Ok(snapshot)
    }

    fn add_tree(
        &mut self,
        directory_index: usize,
        root: &Path,
        writer: &mut DataWriter,
    ) -> Result<(), CheckpointError> {
        let describe = || format!("list {}", WRITABLE_DIRECTORIES[directory_index]);
        let (device, _) = get_file_id(&fs::metadata(root).with_context(describe)?);
        self.devices.push(device);
        let mut pending_directories = vec![PathBuf::new()];
        while let Some(directory) = pending_directories.pop() {
            for child in fs::read_dir(root.join(&directory)).with_context(describe)? {
                let child = child.with_context(describe)?;
                let metadata = child.metadata().with_context(describe)?;
                let path = directory.join(child.file_name());
                if let Some(entry) = read_entry(directory_index, root, &path, &metadata, writer)? {
                    self.files
                        .insert(get_file_id(&metadata), (self.entries.len(), true));
                    self.entries.push(entry);
                }
                if metadata.is_dir() {
                    pending_directories.push(path);
                }
            }
        }
        Ok(())
    }

    /// Saves an open file that has no name, and returns the path at which a restore finds it.
    pub(super) fn add_unlinked_file(
        &mut self,
        file: &File,
        writer: &mut DataWriter,
    ) -> Result<String, SystemError> {
        let metadata = file.metadata().context("inspect an unlinked file")?;
        self.extend_unlinked_file(get_file_id(&metadata), true, metadata.len(), || {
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
        // Shared anonymous memory is on none of the devices, and becomes a file in `/tmp`.
        let directory_index = self.devices.iter().position(|device| *device == file_id.0);
        let inode = directory_index.map(|_| file_id.1);
        let (index, is_complete) = self.files.entry(file_id).or_insert_with(|| {
            self.entries.push(TmpEntry {
                directory_index: directory_index.unwrap_or(0),
                inode,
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
        Ok(entry.get_guest_path())
    }

    /// Returns the path at which a restore can read all of the file `file_id`.
    pub(super) fn find_readable_path(&self, file_id: &FileId) -> Option<String> {
        let (index, is_complete) = self.files.get(file_id)?;
        let entry = &self.entries[*index];
        (*is_complete && entry.mode & libc::S_IRUSR != 0).then(|| entry.get_guest_path())
    }

    pub(super) fn into_entries(self) -> Vec<TmpEntry> {
        self.entries
    }
}

/// Returns `None` for a socket's file, which the restore creates by binding the socket.
fn read_entry(
    directory_index: usize,
    root: &Path,
    relative_path: &Path,
    metadata: &Metadata,
    writer: &mut DataWriter,
) -> Result<Option<TmpEntry>, CheckpointError> {
    let (path, host_path) = (require_utf8(relative_path)?, root.join(relative_path));
    let guest_path = format!("{}/{path}", WRITABLE_DIRECTORIES[directory_index]);
    let describe = || format!("read {guest_path}");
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
            "a hard link, {guest_path}"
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
        directory_index,
        inode: Some(metadata.ino()),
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
