//! The restore of `/tmp` and `/dev/shm`.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt, lchown, symlink};
use std::path::Path;

use clonesafe_sandbox::{Context, Owner, Program, Routine, Slot, SystemError};
use rustix::fs::{Mode, OFlags, openat};

use crate::format::{Extent, ProcessImage, TmpEntry, TmpEntryKind};

const COPY_BLOCK_SIZE: u64 = 256 << 10;
/// A tmpfs numbers its inodes consecutively, and its root is 1.
const FIRST_INODE: u64 = 2;
/// Skipping an inode number creates a file, for each generation.
const MAX_SKIPPED_INODE_COUNT: u64 = 256;

/// Fills the slot's empty writable directories. No guest process exists that could change them meanwhile.
pub(super) fn write_entries(
    entries: &[TmpEntry],
    data: &File,
    slot: &Slot,
) -> Result<(), SystemError> {
    for (index, root) in slot.list_writable_paths().iter().enumerate() {
        let is_in_directory = |entry: &&TmpEntry| entry.directory_index == index;
        let entries: Vec<_> = entries.iter().filter(is_in_directory).collect();
        write_tree(&entries, root, data, slot.get_guest_owner())?;
    }
    Ok(())
}

/// Creates `entries` in the order of their inode numbers, so that they get the same numbers again.
fn write_tree(
    entries: &[&TmpEntry],
    root: &Path,
    data: &File,
    owner: Owner,
) -> Result<(), SystemError> {
    let describe = |entry: &TmpEntry| format!("restore {}", entry.get_guest_path());
    let mut creation_order: Vec<_> = entries.iter().enumerate().collect();
    creation_order.sort_by_key(|(_, entry)| entry.inode.unwrap_or(u64::MAX));
    let (mut created_paths, mut staged_paths) = (HashSet::from([Path::new("")]), BTreeMap::new());
    let mut skipped_count = 0;
    for ((index, entry), consecutive_inode) in creation_order.into_iter().zip(FIRST_INODE..) {
        let required_count = entry.inode.unwrap_or(0).saturating_sub(consecutive_inode);
        if (skipped_count + 1..=MAX_SKIPPED_INODE_COUNT).contains(&required_count) {
            skip_inodes(root, required_count - skipped_count).with_context(|| describe(entry))?;
            skipped_count = required_count;
        }
        let relative_path = Path::new(&entry.path);
        let mut path = root.join(relative_path);
        if (relative_path.parent()).is_some_and(|parent| created_paths.contains(parent)) {
            created_paths.insert(relative_path);
        } else {
            // The entry was moved into a directory that is newer than itself.
            path = root.join(format!(".clonesafe-staged-{index}"));
            staged_paths.insert(index, path.clone());
        }
        create_entry(entry, &path, data, owner).with_context(|| describe(entry))?;
    }
    for (index, path) in staged_paths {
        let entry = entries[index];
        fs::rename(path, root.join(&entry.path)).with_context(|| describe(entry))?;
    }
    // Creating a child changes the time of its directory, so attributes come last.
    for entry in entries
        .iter()
        .filter(|entry| !matches!(entry.kind, TmpEntryKind::Symlink { .. }))
    {
        let set_attributes = || -> io::Result<()> {
            let file = File::open(root.join(&entry.path))?;
            file.set_modified(entry.modified)?;
            file.set_permissions(Permissions::from_mode(entry.mode))
        };
        set_attributes().with_context(|| describe(entry))?;
    }
    Ok(())
}

fn skip_inodes(root: &Path, inode_count: u64) -> io::Result<()> {
    let directory = File::open(root)?;
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    for _ in 0..inode_count {
        openat(&directory, ".", flags, Mode::empty())?;
    }
    Ok(())
}

fn create_entry(entry: &TmpEntry, path: &Path, data: &File, owner: Owner) -> io::Result<()> {
    match &entry.kind {
        TmpEntryKind::Directory => fs::create_dir(path)?,
        TmpEntryKind::Symlink { target } => symlink(target, path)?,
        TmpEntryKind::File {
            length, extents, ..
        } => {
            let file = File::create_new(path)?;
            file.set_len(*length)?;
            extents
                .iter()
                .try_for_each(|extent| copy_extent(extent, data, &file))?;
        }
    }
    lchown(path, Some(owner.uid), Some(owner.gid))
}

fn copy_extent(extent: &Extent, data: &File, file: &File) -> io::Result<()> {
    let (mut buffer, mut offset) = (Vec::new(), 0);
    while offset < extent.length {
        let block_length = (extent.length - offset).min(COPY_BLOCK_SIZE);
        buffer.resize(usize::try_from(block_length).map_err(io::Error::other)?, 0);
        data.read_exact_at(&mut buffer, extent.data_offset + offset)?;
        file.write_all_at(&buffer, extent.position + offset)?;
        offset += block_length;
    }
    Ok(())
}

/// Removes the temporary names of unlinked files, once they are open and mapped.
pub(super) fn add_unlink_steps(
    process: &ProcessImage,
    program: &mut Program,
    routine: &mut Routine,
) {
    for entry in &process.tmp_entries {
        if matches!(
            entry.kind,
            TmpEntryKind::File {
                is_unlinked: true,
                ..
            }
        ) {
            let path = program.add_string(&entry.get_guest_path());
            routine.add_call("unlink a file", libc::SYS_unlink, &[path]);
        }
    }
}
