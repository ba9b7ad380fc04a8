//! The operations on one guarded file, each with its effect on the table.
//!
//! The table never claims more than the file has: a version is raised after its page's write, and is
//! lowered or removed before the write or the truncation.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use crate::error::{GuardError, Result, skip_missing};
use crate::files::{WORD_BYTES, decode_words, encode_words, fill_buffer, measure_file, open_file};
use crate::manifest::read_redo_lsn;
use crate::map_contents::MapContents;
use crate::page::{
    EMPTY_VERSION, MINIMUM_VERSION, PAGE_BYTES, Page, Versioning, find_newer_lsn, get_lsn,
    has_valid_checksum, is_acceptable, is_marked_as_new, satisfies_entry,
};
use crate::table::Region;

/// How often, and for how long, a read waits for the entry of a page that is being written.
const MAX_WAIT_COUNT: u32 = 20;
const WAIT_INTERVAL: Duration = Duration::from_millis(50);

/// What reads a segment's pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reader {
    /// The server, which reads no page that replay has yet to restore on disk.
    BufferPool,
    /// The server as the source of a base backup or a rewind, which bypasses the buffer pool.
    CopySource,
    /// Any program other than the server.
    Agent,
}

/// A file of a relation, of the commit log or of the multixacts. It need not exist.
#[derive(Clone, Debug)]
pub struct Segment {
    /// Relative to the data directory.
    pub path: String,
    pub data_path: PathBuf,
    pub map_path: PathBuf,
    /// This file has the LSN of each page's last write, which shows after a crash how far the WAL was
    /// written. No check of a page uses it. Its lock is the segment's, which excludes truncations, syncs,
    /// and writes that do more than raise an LSN.
    pub lsn_path: PathBuf,
    /// The path of `pg_control`.
    pub(crate) control_path: PathBuf,
    pub(crate) reader: Reader,
    pub(crate) versioning: Versioning,
    pub(crate) region: Region,
    /// Whether the file's contents end with the server's run, so that it needs no map.
    pub(crate) is_volatile: bool,
    /// Whether the data is discarded unless the running program completes it. The agent then writes the map.
    pub(crate) is_staged: bool,
    /// The relation's block at which the file starts, if PostgreSQL refuses a page with a wrong checksum.
    pub(crate) first_checksummed_block: Option<u64>,
}

impl Segment {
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

    pub fn remove_file(&self) -> Result<()> {
        self.forget_file(|| fs::remove_file(&self.data_path))
    }

    /// Forgets the file and every page, and then calls `remove`.
    pub(crate) fn forget_file<T>(&self, remove: impl FnOnce() -> io::Result<T>) -> Result<T> {
        let _lock = self.lock_existing_segment()?;
        self.lower_map(|map| *map = MapContents::default())?;
        self.region.clear_all()?;
        skip_missing(fs::remove_file(&self.lsn_path))?;
        Ok(remove()?)
    }

    /// Reads `file` from `offset`, checks the complete pages, and returns the number of bytes.
    pub(crate) fn read_pages(
        &self,
        file: &File,
        buffer: &mut [u8],
        offset: usize,
    ) -> Result<usize> {
        let indexes = offset.div_ceil(PAGE_BYTES)..(offset + buffer.len()) / PAGE_BYTES;
        let mut wait_count = 0;
        loop {
            let entries = self.region.read_versions(indexes.clone())?;
            let byte_count = fill_buffer(file, buffer, offset)?;
            if byte_count < buffer.len() {
                self.check_size()?;
            }
            let bytes = buffer.get(indexes.start * PAGE_BYTES - offset..byte_count);
            let pages = bytes.unwrap_or_default().as_chunks().0.iter();
            let has_newer_page = (pages.clone().zip(&entries))
                .any(|(page, entry)| find_newer_lsn(page, *entry).is_some());
            let (removed_lsn, redo_lsn) = if has_newer_page {
                self.read_removed_and_redo_lsns()?
            } else {
                (0, 0)
            };
            let mismatch =
                (indexes.clone().zip(pages.zip(&entries))).find(|(index, (page, entry))| {
                    let is_discarded = find_newer_lsn(page, **entry).is_some_and(|lsn| {
                        lsn <= removed_lsn && (lsn <= redo_lsn || !self.may_precede_replay(**entry))
                    });
                    (is_discarded || !satisfies_entry(page, **entry))
                        && self.is_readable(page, *index)
                });
            match mismatch {
                None => return Ok(byte_count),
                // The region belongs to a later file with the same path.
                Some(_) if self.is_replaced(file)? => return Ok(byte_count),
                // A base backup and the agent read without buffer locks.
                Some(_) if self.region.read_versions(indexes.clone())? != entries => {}
                // A write raises its entry afterwards, and takes no lock.
                Some((_, (page, entry)))
                    if satisfies_entry(page, *entry) && wait_count < MAX_WAIT_COUNT =>
                {
                    wait_count += 1;
                    thread::sleep(WAIT_INTERVAL);
                }
                Some((index, _)) => {
                    return Err(self.describe_damage(format!(
                        "page {index} of {} is zeroed, or older than it was",
                        self.path
                    )));
                }
            }
        }
    }

    /// Returns the LSN up to which a page that is newer than its entry is from before a truncation or a rewind,
    /// and the redo LSN. Both are 0 if the file has had neither.
    fn read_removed_and_redo_lsns(&self) -> Result<(u64, u64)> {
        Ok(match self.read_map()?.removed_lsn {
            0 => (0, 0),
            removed_lsn => (removed_lsn, read_redo_lsn(&self.control_path)?),
        })
    }

    /// Returns whether the reader accepts a page above the redo LSN that is newer than `entry`, because a crashed
    /// server can have written it. Replay restores that page without a read, and before a checkpoint passes it.
    fn may_precede_replay(&self, entry: u64) -> bool {
        match self.reader {
            Reader::BufferPool => false,
            // The copy's own replay repeats a truncation above the redo LSN.
            Reader::CopySource => entry == EMPTY_VERSION,
            Reader::Agent => true,
        }
    }

    /// Writes `bytes` to `file` at `offset`. A page that it covers only in part gets no version.
    pub(crate) fn write_pages(&self, file: &File, bytes: &[u8], offset: usize) -> Result<()> {
        let lsn_file = self.open_lsn_file()?;
        let indexes = offset / PAGE_BYTES..(offset + bytes.len()).div_ceil(PAGE_BYTES);
        let is_unlogged = self.is_unlogged();
        let compute_version = |index: usize| {
            let page = bytes
                .get((index * PAGE_BYTES).checked_sub(offset)?..)?
                .first_chunk()?;
            Some(self.compute_entry(page, is_unlogged))
        };
        let versions = Vec::from_iter(
            indexes
                .clone()
                .map(|index| compute_version(index).unwrap_or(0)),
        );
        let entries = self.region.read_versions(indexes.clone())?;
        let last_conflict = (entries.iter().zip(&versions))
            .rposition(|(entry, version)| !is_acceptable(*entry, *version));
        // Until the count is raised, such a page looks like one that a truncation has removed.
        let appends_initialized_page = entries.last() == Some(&0)
            && versions
                .iter()
                .any(|version| !matches!(*version, 0 | EMPTY_VERSION))
            && indexes.end > self.region.read_page_count()?;
        if self.is_hashed() || last_conflict.is_some() || appends_initialized_page {
            lsn_file.lock()?;
        }
        if let Some(position) = last_conflict {
            self.clear_conflicts(indexes.start, &versions)?;
            self.region
                .write_versions(indexes.start, &vec![0; position + 1])?;
        }
        file.write_all_at(bytes, offset as u64)?;
        let complete_count = (offset + bytes.len()) / PAGE_BYTES - indexes.start;
        self.record_versions(&lsn_file, indexes.start, &versions[..complete_count])?;
        // Replay does not restore such a page, so its entry must not stay cleared until a checkpoint.
        if self.is_hashed() && !is_unlogged && !self.is_staged {
            self.sync_pages(file)?;
        }
        Ok(())
    }

    /// Returns the table's entry for `page` after its write.
    fn compute_entry(&self, page: &Page, is_unlogged: bool) -> u64 {
        let version = self.versioning.compute_version(page);
        let needs_hash = match version {
            // An index gets its first pages before its init fork.
            MINIMUM_VERSION => true,
            // No map records an unlogged file's truncations. A rewind can still remove its init fork.
            EMPTY_VERSION => is_unlogged && !self.is_staged,
            // An unlogged page changes without a new LSN.
            _ => is_unlogged && !self.is_hashed(),
        };
        match needs_hash {
            true => Versioning::Hash.compute_version(page),
            false => version,
        }
    }

    /// Records `pages` of a staged file.
    pub(crate) fn record_copied_pages(&self, first_index: usize, pages: &[Page]) -> io::Result<()> {
        let versions = pages
            .iter()
            .map(|page| self.versioning.compute_version(page));
        self.record_versions(
            &self.open_lsn_file()?,
            first_index,
            &Vec::from_iter(versions),
        )
    }

    /// Records that the file has pages with `versions` from `first_index` on.
    pub(crate) fn record_versions(
        &self,
        lsn_file: &File,
        first_index: usize,
        versions: &[u64],
    ) -> io::Result<()> {
        self.region.write_versions(first_index, versions)?;
        self.region.raise_page_count(first_index + versions.len())?;
        let lsns = Vec::from_iter(versions.iter().copied().map(get_lsn));
        lsn_file.write_all_at(&encode_words(&lsns), (first_index * WORD_BYTES) as u64)
    }

    /// Calls `extend`, which fills the file with zeros up to `size` bytes, under the relation's extension lock.
    pub(crate) fn extend_file(
        &self,
        size: usize,
        extend: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        // A segment with pages needs its lock.
        self.open_lsn_file()?;
        let new_indexes = measure_file(&self.data_path)?.div_ceil(PAGE_BYTES)..size / PAGE_BYTES;
        extend()?;
        let entry = self.compute_entry(&[0; PAGE_BYTES], self.is_unlogged());
        (self.region).write_versions(new_indexes.start, &vec![entry; new_indexes.len()])?;
        self.region.raise_page_count(size / PAGE_BYTES)
    }

    /// Calls `truncate`, which leaves the file with `size` bytes.
    pub(crate) fn truncate_file<T>(
        &self,
        size: usize,
        truncate: impl FnOnce() -> io::Result<T>,
    ) -> Result<T> {
        let (lsn_file, page_count) = (self.lock_existing_segment()?, size / PAGE_BYTES);
        let is_shortened = page_count < self.region.read_page_count()? && !self.is_unlogged();
        let mut lsn_bytes = Vec::new();
        if let Some(mut lsn_file) = lsn_file.as_ref().filter(|_| is_shortened) {
            lsn_file.read_to_end(&mut lsn_bytes)?;
        }
        self.lower_map(|map| {
            let versions = map.versions.split_off(page_count.min(map.versions.len()));
            if is_shortened {
                let lsns = decode_words(&lsn_bytes).into_iter().skip(page_count);
                let lsns = lsns.chain(versions.into_iter().map(get_lsn));
                map.removed_lsn = lsns.fold(map.removed_lsn.max(MINIMUM_VERSION), u64::max);
                map.has_unsynced_truncation = true;
            }
        })?;
        self.region.truncate_pages(page_count)?;
        if let Some(lsn_file) = &lsn_file {
            lsn_file.set_len((page_count * WORD_BYTES) as u64)?;
        }
        Ok(truncate()?)
    }

    /// Syncs `file`, and records what has become durable. Returns the lowest LSN that is new in the map.
    pub(crate) fn sync_file(&self, file: &File) -> Result<Option<u64>> {
        let lsn_file = self.open_lsn_file()?;
        lsn_file.lock()?;
        self.sync_pages(file)
    }

    /// Returns whether PostgreSQL would use or copy `page` as the file's page `index`.
    pub(crate) fn is_readable(&self, page: &Page, index: usize) -> bool {
        (self.first_checksummed_block).is_none_or(|block| {
            is_marked_as_new(page) || has_valid_checksum(page, block + index as u64)
        })
    }

    pub(crate) fn is_hashed(&self) -> bool {
        self.versioning == Versioning::Hash
    }

    pub(crate) fn open_lsn_file(&self) -> io::Result<File> {
        open_file(&self.lsn_path, true)
    }

    pub(crate) fn lock_existing_segment(&self) -> io::Result<Option<File>> {
        let lsn_file = skip_missing(open_file(&self.lsn_path, false))?;
        lsn_file.map(|file| file.lock().map(|()| file)).transpose()
    }

    /// Returns whether a guarded program has removed `file`, and its path has a later one.
    pub(crate) fn is_replaced(&self, file: &File) -> io::Result<bool> {
        let metadata = file.metadata()?;
        Ok(metadata.nlink() == 0
            && self.region.read_inode()? != Some(metadata.ino())
            && self.data_path.try_exists()?)
    }

    pub(crate) fn describe_damage(&self, description: String) -> GuardError {
        let path = self.path.clone();
        GuardError::Damage { path, description }
    }
}
