//! Checks that a file exists, and has neither fewer pages than it was given nor those that a truncation removed.

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;

use crate::error::{GuardError, Result, is_unreadable, skip_missing};
use crate::files::{convert_length, fill_buffer, measure_file};
use crate::layout::parse_relation_path;
use crate::page::{MINIMUM_VERSION, PAGE_BYTES, Versioning, get_lsn};
use crate::segment::Segment;

impl Segment {
    /// Fails if the file is missing or replaced, lacks a page that it was given, or has one that it was not given.
    pub fn check_size(&self) -> Result<()> {
        // This can fail beside a truncation or an extension, which the lock excludes.
        self.compare_size().or_else(|_| {
            let _lock = self.lock_existing_segment()?;
            self.compare_size()
        })
    }

    /// Records that the file exists, if it belongs to a relation that outlasts the server.
    pub(crate) fn record_presence(&self) -> io::Result<()> {
        if parse_relation_path(&self.path).is_none() || self.region.read_inode()?.is_some() {
            return Ok(());
        }
        // Its removal needs the lock.
        self.open_lsn_file()?;
        self.region.write_inode(self.data_path.metadata()?.ino())
    }

    pub(crate) fn require_pages(&self, page_count: usize) -> Result<()> {
        self.require_bytes(measure_file(&self.data_path)?, page_count)
    }

    /// Returns the index of the first readable and initialized page from `first_index` on whose LSN is in
    /// `lsns`.
    pub(crate) fn find_initialized_page(
        &self,
        first_index: usize,
        lsns: RangeInclusive<u64>,
    ) -> io::Result<Option<usize>> {
        let (file, mut page) = (File::open(&self.data_path)?, [0; PAGE_BYTES]);
        for index in first_index..self.count_pages()? {
            match fill_buffer(&file, &mut page, index * PAGE_BYTES) {
                Err(cause) if is_unreadable(&cause) => continue,
                Err(cause) => return Err(cause),
                Ok(PAGE_BYTES) => {}
                Ok(_) => break,
            }
            let lsn = get_lsn(Versioning::Lsn.compute_version(&page));
            if lsns.contains(&lsn) && self.is_readable(&page, index) {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    pub(crate) fn describe_removed_page(&self, index: usize) -> GuardError {
        self.describe_damage(format!(
            "page {index} of {} has returned after a truncation",
            self.path
        ))
    }

    pub(crate) fn describe_missing_file(&self) -> GuardError {
        self.describe_damage(format!("{} no longer exists", self.path))
    }

    fn compare_size(&self) -> Result<()> {
        let (page_count, inode) = (self.region.read_page_count()?, self.region.read_inode()?);
        let metadata = skip_missing(self.data_path.metadata())?;
        let size = convert_length(metadata.as_ref());
        self.require_bytes(size, page_count)?;
        // A staged file can have pages that were written in parts.
        if inode.is_none() || self.is_staged {
            return Ok(());
        }
        // Other processes keep using the replaced file, so they would not see each other's writes.
        if Some(metadata.ok_or_else(|| self.describe_missing_file())?.ino()) != inode {
            return Err(self.describe_damage(format!("{} was replaced by another file", self.path)));
        }
        if size / PAGE_BYTES == page_count {
            return Ok(());
        }
        // An extension with zeros takes no lock, and raises the count before that page is initialized.
        match self.find_initialized_page(page_count, MINIMUM_VERSION..=u64::MAX)? {
            Some(index) if index >= self.region.read_page_count()? => {
                Err(self.describe_removed_page(index))
            }
            _ => Ok(()),
        }
    }

    fn require_bytes(&self, size: usize, page_count: usize) -> Result<()> {
        let expected_size = page_count.saturating_mul(PAGE_BYTES);
        if size < expected_size {
            let description = format!("{} has {size} bytes instead of {expected_size}", self.path);
            return Err(self.describe_damage(description));
        }
        Ok(())
    }
}
