//! Reads pages outside the server, which finds damage that no query has met yet.

use std::fs::File;
use std::ops::Range;

use crate::error::{GuardError, Result, is_unreadable, skip_missing};
use crate::page::PAGE_BYTES;
use crate::segment::Segment;

const PAGES_PER_READ: usize = 32;

impl Segment {
    /// Checks the pages at `indexes` beside a running server, and returns the index of one that
    /// PostgreSQL would refuse. With the first page, it checks the map.
    pub fn scan_pages(&self, indexes: Range<usize>) -> Result<Option<usize>> {
        if indexes.start == 0 && self.get_map().read_contents().is_err() {
            // The file can have been removed after its generation was read.
            let _lock = self.lock_existing_segment()?;
            self.get_map().read_contents()?;
        }
        match skip_missing(File::open(&self.data_path))? {
            Some(file) => self.visit_pages(&file, indexes, &mut |_, _| {}),
            None => Ok(None),
        }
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
                Err(GuardError::Io(cause)) if is_unreadable(&cause) => {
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
