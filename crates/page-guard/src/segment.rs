//! The operations on one guarded file, each with its effect on the map.
//!
//! The map never claims more than the file has: an entry is raised after its page's write, and is
//! lowered or removed, durably, before the write or the truncation. The recent writes relate to the
//! map in the same way.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use crate::error::{GuardError, Result, skip_missing};
use crate::layout::MAP_DIRECTORY;
use crate::map::{Header, Map, fill_buffer, measure_file};
use crate::page::{
    PAGE_BYTES, Page, Versioning, get_enforced_version, has_valid_checksum, is_marked_as_new,
};
use crate::recent_writes::RecentWrites;

/// A file of a relation, of the commit log or of the multixacts. It need not exist.
#[derive(Clone, Debug)]
pub struct Segment {
    /// Relative to the data directory.
    pub path: String,
    pub data_path: PathBuf,
    pub map_path: PathBuf,
    pub(crate) versioning: Versioning,
    pub(crate) recent_writes: RecentWrites,
    /// Whether the map ends with the server's run, and so needs no sync.
    pub(crate) is_volatile: bool,
    /// The relation's block at which the file starts, if PostgreSQL refuses a page with a wrong checksum.
    pub(crate) first_checksummed_block: Option<u64>,
}

impl Segment {
    /// Fails if the file lacks a page that it was given.
    pub fn check_size(&self) -> Result<()> {
        let earlier_count = Map::count_pages_at(&self.map_path)?;
        self.check_entries(earlier_count..earlier_count + 1, &[0])?;
        let size = measure_file(&self.data_path)?;
        if size / PAGE_BYTES >= earlier_count {
            return Ok(());
        }
        // The lock excludes a concurrent truncation.
        match self.lock_map()? {
            Some(map) => self.require_pages(map.count_pages()?),
            None => Ok(()),
        }
    }

    /// Returns the enforced version of each page that the file had at its last sync, or 0.
    pub fn read_synced_versions(&self) -> io::Result<Vec<u64>> {
        let map = Map::open(&self.map_path, false)?;
        let entries = map.read_entries(0..map.read_header()?.page_count.min(map.count_pages()?))?;
        Ok(entries.into_iter().map(get_enforced_version).collect())
    }

    pub fn count_pages(&self) -> io::Result<usize> {
        Ok(measure_file(&self.data_path)? / PAGE_BYTES)
    }

    /// Returns whether no checkpoint syncs the file, and a crash resets it.
    pub fn is_unlogged(&self) -> bool {
        let name = self.path.rsplit('/').next().unwrap_or_default();
        let file_number = name.split(['_', '.']).next().unwrap_or_default();
        let fork_path = self.data_path.with_file_name(format!("{file_number}_init"));
        self.is_volatile || (fork_path != self.data_path && fork_path.exists())
    }

    /// Removes the file and its map.
    pub fn remove_file(&self) -> io::Result<()> {
        self.truncate_file(0, || {
            fs::remove_file(&self.data_path)?;
            skip_missing(fs::remove_file(&self.map_path)).map(drop)
        })
    }

    /// Reads `file` from `offset`, checks the complete pages, and returns the number of bytes.
    pub(crate) fn read_pages(
        &self,
        file: &File,
        buffer: &mut [u8],
        offset: usize,
    ) -> Result<usize> {
        let indexes = offset.div_ceil(PAGE_BYTES)..(offset + buffer.len()) / PAGE_BYTES;
        loop {
            let entries = self.read_entries(indexes.clone())?;
            self.check_entries(indexes.clone(), &entries)?;
            let byte_count = fill_buffer(file, buffer, offset)?;
            if byte_count < buffer.len() {
                self.check_size()?;
            }
            let bytes = buffer.get(indexes.start * PAGE_BYTES - offset..byte_count);
            let pages = bytes.unwrap_or_default().as_chunks().0.iter();
            let mismatch =
                (indexes.clone().zip(pages.zip(&entries))).find(|(index, (page, entry))| {
                    let version = self.versioning.compute_version(page);
                    !self.versioning.is_acceptable(**entry, version)
                        && self.is_readable(page, *index)
                });
            match mismatch {
                None => return Ok(byte_count),
                // The map belongs to a later file with the same path.
                Some(_) if self.is_replaced(file)? => return Ok(byte_count),
                // A base backup and the agent read without buffer locks.
                Some(_) if self.read_entries(indexes.clone())? != entries => {}
                Some((index, _)) => {
                    return Err(self.describe_damage(format!(
                        "page {index} of {} is zeroed, or older than it was",
                        self.path
                    )));
                }
            }
        }
    }

    /// Writes `bytes` to `file` at `offset`. A page that it covers only in part gets no version.
    pub(crate) fn write_pages(&self, file: &File, bytes: &[u8], offset: usize) -> Result<()> {
        let map = Map::open(&self.map_path, true)?;
        let is_hashed = self.versioning == Versioning::Hash;
        let indexes = offset / PAGE_BYTES..(offset + bytes.len()).div_ceil(PAGE_BYTES);
        let compute_version = |index: usize| {
            let page = bytes.get((index * PAGE_BYTES).checked_sub(offset)?..)?;
            Some(self.versioning.compute_version(page.first_chunk()?))
        };
        let versions = indexes
            .clone()
            .map(|index| compute_version(index).unwrap_or(0));
        let versions: Vec<u64> = versions.collect();
        let entries = map.read_entries(indexes.clone())?;
        self.check_entries(indexes.clone(), &entries)?;
        let last_conflict = (entries.iter().zip(&versions))
            .rposition(|(entry, version)| !self.versioning.is_acceptable(*entry, *version));
        if is_hashed || last_conflict.is_some() {
            map.file.lock()?;
        }
        if let Some(position) = last_conflict {
            let zeros = vec![0; position + 1];
            self.recent_writes.write_versions(indexes.start, &zeros)?;
            map.write_entries(indexes.start, &zeros)?;
            self.sync_unless_volatile(&map.file)?;
        }
        file.write_all_at(bytes, offset as u64)?;
        // Unlike an LSN, a hash does not show after a power loss whether a checkpoint has synced its page.
        if is_hashed {
            self.sync_unless_volatile(file)?;
        }
        let complete_count = (offset + bytes.len()) / PAGE_BYTES - indexes.start;
        let versions = &versions[..complete_count];
        map.write_entries(indexes.start, versions)?;
        Ok(self.recent_writes.write_versions(indexes.start, versions)?)
    }

    /// Records `pages` of a new file that is discarded unless it is completed and synced.
    pub(crate) fn record_copied_pages(&self, first_index: usize, pages: &[Page]) -> io::Result<()> {
        let versions = pages
            .iter()
            .map(|page| self.versioning.compute_version(page));
        Map::open(&self.map_path, true)?.write_entries(first_index, &Vec::from_iter(versions))
    }

    /// Calls `extend`, which fills the file with zeros up to `size` bytes, under the relation's extension lock.
    pub(crate) fn extend_file(
        &self,
        size: usize,
        extend: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let map = Map::open(&self.map_path, true)?;
        extend()?;
        if map.count_pages()? < size / PAGE_BYTES {
            map.set_page_count(size / PAGE_BYTES)?;
        }
        Ok(())
    }

    /// Calls `truncate`, which leaves the file with `size` bytes.
    pub(crate) fn truncate_file<T>(
        &self,
        size: usize,
        truncate: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let (map, page_count) = (self.lock_map()?, size / PAGE_BYTES);
        if let Some(map) = &map
            && map.count_pages()? > page_count
        {
            let zeros = vec![0; map.count_pages()?.saturating_sub(page_count)];
            self.recent_writes.write_versions(page_count, &zeros)?;
            let mut header = map.read_header()?;
            header.page_count = header.page_count.min(page_count);
            map.write_header(header)?;
            map.set_page_count(page_count)?;
            self.sync_unless_volatile(&map.file)?;
        }
        truncate()
    }

    /// Syncs `file`, and records what has become durable. A checkpoint needs that record to be durable
    /// too (`syncs_map`), because replay no longer restores those pages.
    pub(crate) fn sync_file(&self, file: &File, syncs_map: bool) -> io::Result<()> {
        let Some(map) = self.lock_map()? else {
            return file.sync_all();
        };
        let header = Header::new(&map.read_entries(0..map.count_pages()?)?);
        file.sync_all()?;
        if header != map.read_header()? && !self.is_replaced(file)? {
            map.write_header(header)?;
            if syncs_map {
                map.file.sync_data()?;
            }
        }
        Ok(())
    }

    /// Returns whether PostgreSQL would use or copy `page` as the file's page `index`.
    pub(crate) fn is_readable(&self, page: &Page, index: usize) -> bool {
        (self.first_checksummed_block).is_none_or(|block| {
            is_marked_as_new(page) || has_valid_checksum(page, block + index as u64)
        })
    }

    /// A missing map has only zeros.
    pub(crate) fn read_entries(&self, indexes: Range<usize>) -> io::Result<Vec<u64>> {
        match skip_missing(Map::open(&self.map_path, false))? {
            Some(map) => map.read_entries(indexes),
            None => Ok(vec![0; indexes.len()]),
        }
    }

    /// Fails if the map, from which `entries` were read at `indexes`, has lost a recent write.
    pub(crate) fn check_entries(&self, indexes: Range<usize>, entries: &[u64]) -> Result<()> {
        let versions = self.recent_writes.read_versions(indexes.clone())?;
        let is_current = |entries: &[u64]| {
            (versions.iter().zip(entries))
                .all(|(version, entry)| self.versioning.is_acceptable(*version, *entry))
        };
        // Only entries that were read between two equal reads of the versions are evidence.
        if is_current(entries)
            || is_current(&self.read_entries(indexes.clone())?)
            || self.recent_writes.read_versions(indexes)? != versions
        {
            return Ok(());
        }
        Err(GuardError::Damage {
            path: MAP_DIRECTORY.to_owned(),
            description: format!("the map of {} is zeroed, or older than it was", self.path),
        })
    }

    pub(crate) fn require_pages(&self, page_count: usize) -> Result<()> {
        let size = measure_file(&self.data_path)?;
        let expected_size = page_count.saturating_mul(PAGE_BYTES);
        if size < expected_size {
            let description = format!("{} has {size} bytes instead of {expected_size}", self.path);
            return Err(self.describe_damage(description));
        }
        Ok(())
    }

    pub(crate) fn lock_map(&self) -> io::Result<Option<Map>> {
        let Some(map) = skip_missing(Map::open(&self.map_path, false))? else {
            return Ok(None);
        };
        map.file.lock()?;
        Ok(Some(map))
    }

    fn sync_unless_volatile(&self, file: &File) -> io::Result<()> {
        if self.is_volatile {
            Ok(())
        } else {
            file.sync_data()
        }
    }

    fn is_replaced(&self, file: &File) -> io::Result<bool> {
        Ok(file.metadata()?.nlink() == 0 && self.data_path.try_exists()?)
    }

    pub(crate) fn describe_damage(&self, description: String) -> GuardError {
        let path = self.path.clone();
        GuardError::Damage { path, description }
    }
}
