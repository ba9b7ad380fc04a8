//! A copy in memory of the entries that the running server has written. It shows that a disk has lost
//! a page's write together with its entry's.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::map::fill_buffer;
use crate::page::hash_words;

/// 64 MiB, for 32 GiB of pages. A segment's pages have consecutive slots, and the last write to a slot wins.
const SLOT_COUNT: u64 = 1 << 22;
/// A version, and a tag that identifies its segment and rejects a torn slot.
const SLOT_BYTES: usize = 16;

/// One segment's view of the table that a server shares with its agent. Without one, it remembers nothing.
#[derive(Clone, Debug)]
pub(crate) struct RecentWrites {
    table: Option<Arc<File>>,
    path_hash: u64,
}

impl RecentWrites {
    pub(crate) fn new(table: Option<Arc<File>>, path: &str) -> Self {
        let path_hash = hash_words(path.bytes().chain([0; 4]).map(u64::from));
        Self { table, path_hash }
    }

    /// Returns 0 for each page at `indexes` whose version is unknown.
    pub(crate) fn read_versions(&self, indexes: Range<usize>) -> io::Result<Vec<u64>> {
        let mut slots = vec![[[0; 8]; 2]; indexes.len()];
        if let Some(table) = &self.table {
            let bytes = slots.as_flattened_mut().as_flattened_mut();
            fill_buffer(table, bytes, self.locate_slot(indexes.start))?;
        }
        let slots = slots.into_iter().map(|slot| slot.map(u64::from_le_bytes));
        Ok(Vec::from_iter(slots.map(|[version, tag]| {
            if tag == self.path_hash ^ version {
                version
            } else {
                0
            }
        })))
    }

    pub(crate) fn write_versions(&self, first_index: usize, versions: &[u64]) -> io::Result<()> {
        let Some(table) = &self.table else {
            return Ok(());
        };
        let words = versions
            .iter()
            .flat_map(|version| [*version, self.path_hash ^ version]);
        let bytes = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        table.write_all_at(&bytes, self.locate_slot(first_index) as u64)
    }

    fn locate_slot(&self, index: usize) -> usize {
        ((self.path_hash % SLOT_COUNT) as usize + index) * SLOT_BYTES
    }
}
