//! Moves objects into and out of the files of a tree.

use std::collections::HashMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use memmap2::{Advice, MmapOptions};

use crate::layout::{Extent, map_extents};
use crate::tree::{EntryKind, Listing};
use crate::{FileAttributes, FileContext, FormatError, ObjectId, StoreError, TreeError};

const DIRECTORY_MODE: u32 = 0o755;
const HUGE_PAGE_BYTES: u64 = 2 * 1024 * 1024;

/// The files of one validated listing.
pub(crate) struct TreeFiles {
    listing: Listing,
    output_directory: PathBuf,
    chunk_extents: Vec<Vec<Extent>>,
    /// For each distinct object, the chunks that have its content.
    chunk_indices: HashMap<ObjectId, Vec<usize>>,
    /// For each entry, whether it is a file inside one chunk, which `write_chunk` creates.
    is_whole_in_chunk: Vec<bool>,
}

impl TreeFiles {
    pub fn new(listing: Listing, output_directory: PathBuf) -> Self {
        let chunk_extents = map_extents(
            &listing.entries,
            listing.chunks.iter().map(|chunk| chunk.length),
        );
        let mut is_whole_in_chunk = vec![false; listing.entries.len()];
        for extent in chunk_extents.iter().flatten() {
            // The last extent of a file decides.
            is_whole_in_chunk[extent.entry_index] = extent.file_offset == 0;
        }
        let mut chunk_indices: HashMap<_, Vec<_>> = HashMap::new();
        for (index, chunk) in listing.chunks.iter().enumerate() {
            chunk_indices
                .entry(chunk.object_id)
                .or_default()
                .push(index);
        }
        Self {
            listing,
            output_directory,
            chunk_extents,
            chunk_indices,
            is_whole_in_chunk,
        }
    }

    pub fn list_objects(&self) -> Vec<ObjectId> {
        self.chunk_indices.keys().copied().collect()
    }

    pub fn has_object(&self, object_id: ObjectId) -> bool {
        self.chunk_indices.contains_key(&object_id)
    }

    pub fn get_listing(&self) -> &Listing {
        &self.listing
    }

    pub fn write_object(&self, object_id: ObjectId, content: &[u8]) -> Result<(), TreeError> {
        let mut indices = self.chunk_indices.get(&object_id).into_iter().flatten();
        indices.try_for_each(|&index| self.write_chunk(index, content))
    }

    /// Returns the unverified content of an object that has been written.
    pub fn read_object(&self, object_id: ObjectId) -> Result<Bytes, TreeError> {
        let indices = self.chunk_indices.get(&object_id);
        let chunk_index = indices.ok_or(StoreError::NotFound(object_id))?[0];
        let mut content = vec![0; self.listing.chunks[chunk_index].length as usize];
        let mut chunk_offset = 0;
        for extent in &self.chunk_extents[chunk_index] {
            let entry = &self.listing.entries[extent.entry_index];
            let path = self.output_directory.join(&entry.path);
            let buffer = &mut content[chunk_offset..][..extent.length];
            File::open(&path)
                .and_then(|file| file.read_exact_at(buffer, extent.file_offset))
                .map_err(TreeError::from_read(&path))?;
            chunk_offset += extent.length;
        }
        Ok(content.into())
    }

    /// Creates the directories, the symlinks, and the files that no single chunk creates.
    pub fn create_entries(&self) -> Result<(), TreeError> {
        fs::create_dir_all(&self.output_directory)
            .map_err(TreeError::from_write(&self.output_directory))?;
        self.visit_remaining_entries(|path, kind| match kind {
            EntryKind::Directory => create_directory(path),
            // A tmpfs with `huge=within_size` allocates huge pages only below the file's length.
            EntryKind::File(attributes) => create_file(path)?.set_len(attributes.size),
            EntryKind::Symlink(target) => symlink(target, path),
        })
    }

    fn write_chunk(&self, chunk_index: usize, mut content: &[u8]) -> Result<(), TreeError> {
        if content.len() != self.listing.chunks[chunk_index].length as usize {
            return Err(FormatError::LengthMismatch.into());
        }
        for extent in &self.chunk_extents[chunk_index] {
            let extent_content;
            (extent_content, content) = content.split_at(extent.length);
            let entry = &self.listing.entries[extent.entry_index];
            let path = self.output_directory.join(&entry.path);
            let write_extent = || match entry.kind {
                EntryKind::File(attributes) if self.is_whole_in_chunk[extent.entry_index] => {
                    let file = create_file(&path)?;
                    file.write_all_at(extent_content, 0)?;
                    set_attributes(&file, attributes)
                }
                _ => {
                    let file = File::options().read(true).write(true).open(&path)?;
                    let _ = allocate_pages(&file, extent);
                    file.write_all_at(extent_content, extent.file_offset)
                }
            };
            write_extent().map_err(TreeError::from_write(&path))?;
        }
        Ok(())
    }

    pub fn finish_files(&self) -> Result<(), TreeError> {
        self.visit_remaining_entries(|path, kind| match kind {
            EntryKind::File(attributes) => set_attributes(&File::open(path)?, *attributes),
            EntryKind::Directory | EntryKind::Symlink(_) => Ok(()),
        })
    }

    /// Calls `visit` for each entry that `write_chunk` does not create, parents first.
    fn visit_remaining_entries(
        &self,
        visit: impl Fn(&Path, &EntryKind) -> io::Result<()>,
    ) -> Result<(), TreeError> {
        for (entry, &is_whole_in_chunk) in self.listing.entries.iter().zip(&self.is_whole_in_chunk)
        {
            if !is_whole_in_chunk {
                let path = self.output_directory.join(&entry.path);
                visit(&path, &entry.kind).map_err(TreeError::from_write(&path))?;
            }
        }
        Ok(())
    }
}

/// Allocates the pages of `extent` in parallel with other threads.
///
/// `pwrite` allocates under the inode's lock, and in a virtual machine the first use of a page costs
/// far more than the copy (`journal/decisions/image-store.md`). After a failure `pwrite` allocates or reports.
///
/// A fault allocates a huge page only if the mapping contains all of it, and one small page in its
/// range rules it out for good. The mapping therefore extends to huge page boundaries.
fn allocate_pages(file: &File, extent: &Extent) -> io::Result<()> {
    let start_offset = extent.file_offset / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    let end_offset = (extent.file_offset + extent.length as u64).next_multiple_of(HUGE_PAGE_BYTES);
    let length = end_offset
        .min(file.metadata()?.len())
        .saturating_sub(start_offset);
    MmapOptions::new()
        .offset(start_offset)
        .len(usize::try_from(length).map_err(io::Error::other)?)
        .map_raw(file)?
        .advise(Advice::PopulateWrite)
}

pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    fs::create_dir(path)?;
    fs::set_permissions(path, Permissions::from_mode(DIRECTORY_MODE))
}

fn create_file(path: &Path) -> io::Result<File> {
    File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
}

fn set_attributes(file: &File, attributes: FileAttributes) -> io::Result<()> {
    file.set_modified(UNIX_EPOCH + Duration::from_secs(attributes.modified_at_unix_s.into()))?;
    file.set_permissions(Permissions::from_mode(attributes.mode))
}
