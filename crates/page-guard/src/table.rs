//! The table in memory with every page's current version. The agent loads it from the maps before each
//! start, and reads are checked against it alone, so they depend on nothing that a disk can lose.

use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::files::{fill_buffer, punch_hole};
use crate::page::hash_words;

/// The table is a sparse file, in which the upper 40 bits of a path's hash select a region.
const REGION_BYTES: usize = 1 << 22;
/// A value, and a tag that identifies its path and rejects a torn slot.
const SLOT_BYTES: usize = 16;
/// The offsets in a region, which starts with its path.
const PAGE_COUNT_OFFSET: usize = 224;
const GENERATION_OFFSET: usize = PAGE_COUNT_OFFSET + SLOT_BYTES;
const INODE_OFFSET: usize = GENERATION_OFFSET + SLOT_BYTES;
const VERSIONS_OFFSET: usize = INODE_OFFSET + SLOT_BYTES;
const MAX_READ_ATTEMPTS: usize = 3;
const SEEK_DATA: c_int = 3;
const ENXIO: i32 = 6;

// SAFETY: This is libc's signature on x86-64, and the function takes no pointer.
#[allow(unsafe_code)]
unsafe extern "C" {
    safe fn lseek(descriptor: c_int, offset: usize, origin: c_int) -> isize;
}

/// One path's part of the table. An unknown value is 0, as is every value without a table.
#[derive(Clone, Debug)]
pub(crate) struct Region {
    table: Option<Arc<File>>,
    path: String,
    path_hash: u64,
}

impl Region {
    pub(crate) fn new(table: Option<Arc<File>>, path: &str) -> Self {
        Self {
            table,
            path: path.to_owned(),
            path_hash: hash_path(path),
        }
    }

    pub(crate) fn read_versions(&self, indexes: Range<usize>) -> io::Result<Vec<u64>> {
        self.read_slots(VERSIONS_OFFSET + indexes.start * SLOT_BYTES, indexes.len())
    }

    pub(crate) fn read_all_versions(&self) -> io::Result<Vec<u64>> {
        self.read_versions(0..self.read_page_count()?)
    }

    pub(crate) fn write_versions(&self, first_index: usize, versions: &[u64]) -> io::Result<()> {
        self.write_slots(VERSIONS_OFFSET + first_index * SLOT_BYTES, versions)
    }

    pub(crate) fn read_page_count(&self) -> io::Result<usize> {
        let page_count = self.read_slots(PAGE_COUNT_OFFSET, 1)?[0];
        Ok(usize::try_from(page_count).expect("a 64-bit machine"))
    }

    /// PostgreSQL's extension lock, or the segment's lock, must exclude a concurrent call.
    pub(crate) fn raise_page_count(&self, page_count: usize) -> io::Result<()> {
        match self.read_page_count()? {
            old_count if old_count >= page_count => return Ok(()),
            0 => self.write_bytes(0, self.path.as_bytes())?,
            _ => {}
        }
        self.write_slots(PAGE_COUNT_OFFSET, &[page_count as u64])
    }

    /// Forgets the pages from `page_count` on.
    pub(crate) fn truncate_pages(&self, page_count: usize) -> io::Result<()> {
        if self.read_page_count()? > page_count {
            self.write_slots(PAGE_COUNT_OFFSET, &[page_count as u64])?;
        }
        self.clear_from(VERSIONS_OFFSET + page_count * SLOT_BYTES)
    }

    /// Forgets the file, and frees the whole region.
    pub(crate) fn clear_all(&self) -> io::Result<()> {
        self.clear_from(0)
    }

    /// Returns the file's inode number if it must exist, and have no initialized page beyond the page count.
    pub(crate) fn read_inode(&self) -> io::Result<Option<u64>> {
        Ok(Some(self.read_slots(INODE_OFFSET, 1)?[0]).filter(|inode| *inode != 0))
    }

    pub(crate) fn write_inode(&self, inode: u64) -> io::Result<()> {
        self.write_bytes(0, self.path.as_bytes())?;
        self.write_slots(INODE_OFFSET, &[inode])
    }

    /// Returns the lowest generation that the path's record on disk may have.
    pub(crate) fn read_generation(&self) -> io::Result<u64> {
        Ok(self.read_slots(GENERATION_OFFSET, 1)?[0])
    }

    pub(crate) fn write_generation(&self, generation: u64) -> io::Result<()> {
        self.write_bytes(0, self.path.as_bytes())?;
        self.write_slots(GENERATION_OFFSET, &[generation])
    }

    fn clear_from(&self, offset: usize) -> io::Result<()> {
        let (start, length) = (
            self.locate_offset(offset),
            REGION_BYTES - offset % REGION_BYTES,
        );
        (self.table.as_ref()).map_or(Ok(()), |table| punch_hole(table, start, length))
    }

    fn read_slots(&self, offset: usize, slot_count: usize) -> io::Result<Vec<u64>> {
        let decode_slot = |slot: &[[u8; 8]; 2]| {
            let [value, tag] = slot.map(u64::from_le_bytes);
            (value == 0 || tag == self.path_hash ^ value).then_some(value)
        };
        let mut slots = vec![[[0; 8]; 2]; slot_count];
        if let Some(table) = &self.table {
            for _ in 0..MAX_READ_ATTEMPTS {
                let bytes = slots.as_flattened_mut().as_flattened_mut();
                fill_buffer(table, bytes, self.locate_offset(offset))?;
                if slots.iter().all(|slot| decode_slot(slot).is_some()) {
                    break;
                }
            }
        }
        Ok(Vec::from_iter(
            slots.iter().map(|slot| decode_slot(slot).unwrap_or(0)),
        ))
    }

    fn write_slots(&self, offset: usize, values: &[u64]) -> io::Result<()> {
        let encode_slot = |value: &u64| [*value, self.path_hash ^ value].map(u64::to_le_bytes);
        let slots = Vec::from_iter(values.iter().map(encode_slot));
        self.write_bytes(offset, slots.as_flattened().as_flattened())
    }

    fn write_bytes(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let offset = self.locate_offset(offset) as u64;
        (self.table.as_ref()).map_or(Ok(()), |table| table.write_all_at(bytes, offset))
    }

    fn locate_offset(&self, offset: usize) -> usize {
        (self.path_hash >> 24) as usize * REGION_BYTES + offset
    }
}

/// Returns the path of each region of `table` that is in use.
pub(crate) fn list_paths(table: &File) -> io::Result<Vec<String>> {
    let (mut paths, mut offset) = (Vec::new(), 0);
    loop {
        let Ok(data_offset) = usize::try_from(lseek(table.as_raw_fd(), offset, SEEK_DATA)) else {
            let cause = io::Error::last_os_error();
            return match cause.raw_os_error() {
                Some(ENXIO) => Ok(paths),
                _ => Err(cause),
            };
        };
        offset = data_offset / REGION_BYTES * REGION_BYTES;
        let mut bytes = [0; PAGE_COUNT_OFFSET];
        fill_buffer(table, &mut bytes, offset)?;
        let path = bytes.split(|byte| *byte == 0).next().unwrap_or_default();
        paths.push(String::from_utf8_lossy(path).into_owned());
        offset += REGION_BYTES;
    }
}

pub(crate) fn hash_path(path: &str) -> u64 {
    hash_words(path.bytes().chain([0; 4]).map(u64::from))
}
