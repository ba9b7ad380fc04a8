//! Makes the map of a stopped server's segment valid for the next start.
//!
//! A power loss keeps any subset of the unsynced writes to a segment and to its map. Only the entries
//! that no such subset contradicts stay enforced. Replay restores the other pages without reading them.

use std::fs::{self, File};

use crate::error::{Result, skip_missing};
use crate::map::{Header, Map};
use crate::page::{SUSPENDED_FLAG, Versioning, get_enforced_version};
use crate::segment::Segment;

impl Segment {
    /// Checks the file's size, and suspends the entries of the pages that replay from `redo_lsn` restores.
    /// If `reads_pages`, it also checks and records every page. Returns the highest LSN above `redo_lsn`.
    ///
    /// A second call has the same result, so a crash of the caller hides nothing.
    pub fn recover_map(&self, redo_lsn: u64, mut reads_pages: bool) -> Result<Option<u64>> {
        let page_count = self.count_pages()?;
        let Some(map) = skip_missing(Map::open(&self.map_path, page_count > 0))? else {
            return Ok(None);
        };
        let header = map.read_header()?;
        let old_entries = map.read_entries(0..page_count.max(map.count_pages()?))?;
        self.require_pages(header.page_count)?;
        // The file is newer than the last checkpoint, or its map is lost.
        reads_pages |= header.page_count == 0;
        let mut entries = old_entries[..page_count].to_vec();
        if self.versioning == Versioning::Hash {
            let last_index = old_entries.iter().rposition(|entry| *entry != 0);
            self.require_pages(last_index.map_or(0, |index| index + 1))?;
            reads_pages |= entries.contains(&0);
        } else {
            for (index, entry) in entries.iter_mut().enumerate() {
                let lsn = get_enforced_version(*entry);
                // An index build and the copy of a database write files that no checkpoint syncs.
                let is_synced = index < header.page_count && lsn <= header.highest_version;
                if lsn > redo_lsn || (lsn > 0 && !is_synced) {
                    *entry |= SUSPENDED_FLAG;
                    reads_pages |= lsn <= redo_lsn;
                }
            }
        }
        if map.count_pages()? != page_count {
            map.set_page_count(page_count)?;
        }
        if entries != old_entries {
            map.write_entries(0, &entries)?;
            map.file.sync_data()?;
        }
        if page_count == 0 {
            fs::remove_file(&self.map_path)?;
        } else if reads_pages {
            self.record_all_pages(&mut entries, redo_lsn)?;
            map.write_entries(0, &entries)?;
            map.write_header(Header::new(&entries))?;
        }
        let lsns = entries.iter().map(|entry| entry & !SUSPENDED_FLAG);
        Ok((lsns.max()).filter(|lsn| self.versioning == Versioning::Lsn && *lsn > redo_lsn))
    }

    fn record_all_pages(&self, entries: &mut [u64], redo_lsn: u64) -> Result<()> {
        let file = File::open(&self.data_path)?;
        // No server runs that would have to receive a write error.
        file.sync_data()?;
        self.visit_pages(&file, 0..entries.len(), &mut |index, version| {
            let is_replayed = self.versioning == Versioning::Lsn && version > redo_lsn;
            let entry = version | if is_replayed { SUSPENDED_FLAG } else { 0 };
            // A higher suspended LSN remains as evidence of how far the WAL was written.
            if entries[index] <= redo_lsn | SUSPENDED_FLAG || entry > entries[index] {
                entries[index] = entry;
            }
        })?;
        Ok(())
    }
}
