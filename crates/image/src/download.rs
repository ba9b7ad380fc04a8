//! Writes a stored tree to a directory.

use std::collections::HashMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use memmap2::{Advice, MmapOptions};
use tokio_util::task::TaskTracker;

use crate::layout::{Extent, map_extents};
use crate::store::{TRANSFER_CONCURRENCY, retry_call};
use crate::tree::{EntryKind, Listing, decode_header};
use crate::{FileAttributes, FormatError, ObjectId, ObjectStore, TreeError, run_blocking};

const DIRECTORY_MODE: u32 = 0o755;

/// Writes the tree `tree_id` into `output_directory`, which is created if it does not exist.
///
/// The tree is untrusted: nothing is written outside `output_directory`, no symlink leads out of it,
/// and no existing entry is replaced. After an error no write is in progress, and the caller must
/// discard the directory.
pub async fn download_tree(
    store: &impl ObjectStore,
    tree_id: ObjectId,
    output_directory: &Path,
) -> Result<(), TreeError> {
    let header = retry_call(|| store.get(tree_id)).await?;
    let mut encoded_listing = Vec::new();
    for object_id in decode_header(&header)? {
        encoded_listing.extend_from_slice(&retry_call(|| store.get(object_id)).await?);
    }
    let output_directory = output_directory.to_owned();
    let (writer, objects) = run_blocking(move || {
        let writer = TreeWriter::new(Listing::decode(&encoded_listing)?, output_directory);
        writer.create_entries()?;
        let objects = writer.group_chunks_by_object();
        Ok::<_, TreeError>((Arc::new(writer), objects))
    })
    .await?;

    let writes = TaskTracker::new();
    let download_object = async |object_id: ObjectId, chunk_indices: Vec<usize>| {
        let content = retry_call(|| store.get(object_id)).await?;
        let (writer, write_token) = (Arc::clone(&writer), writes.token());
        run_blocking(move || {
            let _write_token = write_token;
            chunk_indices
                .iter()
                .try_for_each(|&index| writer.write_chunk(index, &content))
        })
        .await
    };
    let result = stream::iter(objects)
        .map(|(object_id, chunk_indices)| download_object(object_id, chunk_indices))
        .buffer_unordered(TRANSFER_CONCURRENCY)
        .try_collect::<()>()
        .await;
    writes.close();
    writes.wait().await;
    result?;
    let writer = Arc::clone(&writer);
    run_blocking(move || writer.finish_files()).await
}

/// Creates the entries of one validated listing.
struct TreeWriter {
    listing: Listing,
    output_directory: PathBuf,
    chunk_extents: Vec<Vec<Extent>>,
    /// For each entry, whether it is a file inside one chunk, which `write_chunk` creates.
    is_whole_in_chunk: Vec<bool>,
}

impl TreeWriter {
    fn new(listing: Listing, output_directory: PathBuf) -> Self {
        let chunk_extents = map_extents(
            &listing.entries,
            listing.chunks.iter().map(|chunk| chunk.length),
        );
        let mut is_whole_in_chunk = vec![false; listing.entries.len()];
        for extent in chunk_extents.iter().flatten() {
            // The last extent of a file decides.
            is_whole_in_chunk[extent.entry_index] = extent.file_offset == 0;
        }
        Self {
            listing,
            output_directory,
            chunk_extents,
            is_whole_in_chunk,
        }
    }

    /// Returns each distinct object with the indices of the chunks that have its content.
    fn group_chunks_by_object(&self) -> HashMap<ObjectId, Vec<usize>> {
        let mut objects: HashMap<_, Vec<_>> = HashMap::new();
        for (chunk_index, chunk) in self.listing.chunks.iter().enumerate() {
            objects
                .entry(chunk.object_id)
                .or_default()
                .push(chunk_index);
        }
        objects
    }

    /// Creates the directories, the symlinks, and the files that no single chunk creates.
    fn create_entries(&self) -> Result<(), TreeError> {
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
                    allocate_pages(&file, extent);
                    file.write_all_at(extent_content, extent.file_offset)
                }
            };
            write_extent().map_err(TreeError::from_write(&path))?;
        }
        Ok(())
    }

    fn finish_files(&self) -> Result<(), TreeError> {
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
/// far more than the copy (`journal/image-store.md`). After a failure `pwrite` allocates or reports.
fn allocate_pages(file: &File, extent: &Extent) {
    let _ = MmapOptions::new()
        .offset(extent.file_offset)
        .len(extent.length)
        .map_raw(file)
        .and_then(|mapping| mapping.advise(Advice::PopulateWrite));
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
