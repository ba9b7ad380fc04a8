//! The restore of `/tmp`.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt, lchown, symlink};
use std::path::Path;

use clonesafe_sandbox::{Context, Owner, Program, Routine, Slot, SystemError};

use crate::format::{Extent, ProcessImage, TmpEntry, TmpEntryKind};

const COPY_BLOCK_SIZE: u64 = 256 << 10;

/// Fills the slot's empty `/tmp`. No guest process exists that could change it meanwhile.
pub(super) fn write_entries(
    entries: &[TmpEntry],
    data: &File,
    slot: &Slot,
) -> Result<(), SystemError> {
    let root = slot.get_tmp_path();
    let describe = |entry: &TmpEntry| format!("restore /tmp/{}", entry.path);
    for entry in entries {
        create_entry(entry, &root.join(&entry.path), data, slot.get_guest_owner())
            .with_context(|| describe(entry))?;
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
            let path = program.add_string(&format!("/tmp/{}", entry.path));
            routine.add_call("unlink a file", libc::SYS_unlink, &[path]);
        }
    }
}
