//! Reads pages outside the server, which finds damage that no query has met yet.

use std::fs::File;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use crate::error::{GuardError, Result, skip_missing};
use crate::page::{PAGE_BYTES, Versioning};
use crate::segment::Segment;

const PAGES_PER_READ: usize = 32;
const CONFIRMATION_DELAY: Duration = Duration::from_millis(500);
/// `EIO`, `EBADMSG` and `EUCLEAN`, with which filesystems report a bad block or a failed checksum.
const UNREADABLE_ERROR_CODES: [Option<i32>; 3] = [Some(5), Some(74), Some(117)];

impl Segment {
    /// Checks the pages at `indexes` beside a running server, and returns the index of one that
    /// PostgreSQL would refuse. A checkpoint that began at `redo_lsn` must have completed.
    ///
    /// It also fails if the map has lost entries, which [`Self::recover_map`] then restores.
    pub fn scan_pages(&self, indexes: Range<usize>, redo_lsn: u64) -> Result<Option<usize>> {
        let mut lock = None;
        for is_confirmation in [false, true] {
            if is_confirmation {
                // An entry follows its page's write, and a truncation follows the removal of its entries.
                thread::sleep(CONFIRMATION_DELAY);
                lock = self.lock_map()?;
            }
            let Some(file) = skip_missing(File::open(&self.data_path))? else {
                return Ok(None);
            };
            let mut pages = Vec::new();
            let unreadable_index =
                self.visit_pages(&file, indexes.clone(), &mut |index, version| {
                    pages.push((index, version))
                })?;
            let entries = self.read_entries(indexes.clone())?;
            let empty_version = self.versioning.compute_version(&[0; PAGE_BYTES]);
            let is_recorded = |(index, version): (usize, u64)| {
                let entry = entries[index - indexes.start];
                match self.versioning {
                    Versioning::Lsn => version <= entry || version > redo_lsn,
                    Versioning::Hash => entry != 0 || version == empty_version,
                }
            };
            if pages.into_iter().all(is_recorded) {
                return Ok(unreadable_index);
            }
        }
        drop(lock);
        Err(self.describe_damage(format!("the map of {} has lost entries", self.path)))
    }

    /// Checks the pages at `indexes`, as far as they exist, and passes each readable one's index and
    /// version to `visit_page`. Returns the index of an unreadable one.
    pub(crate) fn visit_pages(
        &self,
        file: &File,
        indexes: Range<usize>,
        visit_page: &mut dyn FnMut(usize, u64),
    ) -> Result<Option<usize>> {
        let mut unreadable_index = None;
        let mut buffer = vec![[0; PAGE_BYTES]; indexes.len().min(PAGES_PER_READ)];
        for first_index in indexes.clone().step_by(PAGES_PER_READ) {
            buffer.truncate(indexes.end - first_index);
            match self.read_pages(file, buffer.as_flattened_mut(), first_index * PAGE_BYTES) {
                Err(GuardError::Io(cause))
                    if UNREADABLE_ERROR_CODES.contains(&cause.raw_os_error()) =>
                {
                    if indexes.len() == 1 {
                        return Ok(Some(first_index));
                    }
                    for index in first_index..first_index + buffer.len() {
                        let result = self.visit_pages(file, index..index + 1, visit_page)?;
                        unreadable_index = unreadable_index.or(result);
                    }
                }
                result => {
                    for (index, page) in (first_index..).zip(&buffer[..result? / PAGE_BYTES]) {
                        if self.is_readable(page, index) {
                            visit_page(index, self.versioning.compute_version(page));
                        } else {
                            unreadable_index.get_or_insert(index);
                        }
                    }
                }
            }
        }
        Ok(unreadable_index)
    }
}
