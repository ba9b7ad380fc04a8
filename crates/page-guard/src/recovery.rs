//! Loads the map of a stopped server's segment into the table for the next one.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt, fchown};

use crate::error::{Result, skip_missing};
use crate::files::{WORD_BYTES, decode_words, encode_words, fill_buffer, open_file};
use crate::map_contents::MapContents;
use crate::page::{EMPTY_VERSION, MINIMUM_VERSION, get_lsn};
use crate::segment::Segment;

impl Segment {
    /// Checks the map and the file's size, and loads the versions of the pages that replay from `redo_lsn`
    /// does not restore. If `reads_pages`, it also checks and records every page. Returns the highest LSN
    /// above `redo_lsn`.
    ///
    /// A second call has the same result, so a crash of the caller hides nothing.
    pub fn recover_map(&self, redo_lsn: u64, mut reads_pages: bool) -> Result<Option<u64>> {
        let (generation, contents) = self.get_map().read_contents()?;
        let map = MapContents::decode(&contents);
        if self.is_unlogged() {
            return self.forget_file(|| Ok(None));
        }
        self.require_pages(map.versions.len())?;
        if !self.data_path.try_exists()? {
            if !map.is_present {
                return self.forget_file(|| Ok(None));
            }
            self.create_empty_file()?;
        }
        self.check_truncation(&map, redo_lsn)?;
        let (mut versions, page_count) = (map.versions, self.count_pages()?);
        // The pages that the file has now become the map's.
        let is_map_outdated = map.has_unsynced_truncation || !map.is_present;
        let (lsn_file, mut lsn_bytes) = (self.open_lsn_file()?, vec![0; page_count * WORD_BYTES]);
        let has_lsns = fill_buffer(&lsn_file, &mut lsn_bytes, 0)? > 0;
        // A file without entries is newer than the last checkpoint.
        reads_pages |= is_map_outdated || (page_count > 0 && (versions.is_empty() || !has_lsns));
        versions.resize(page_count, 0);
        let mut lsns = decode_words(&lsn_bytes);
        for (version, lsn) in versions.iter_mut().zip(&mut lsns) {
            // An index build and the copy of a database write files that no checkpoint syncs.
            reads_pages |= (get_lsn(*version) < *lsn && *lsn <= redo_lsn)
                || (*version == 0 && self.is_hashed());
            *lsn = get_lsn(*version).max(*lsn);
            if get_lsn(*version) > redo_lsn {
                *version = 0;
            }
        }
        self.region.write_generation(generation)?;
        self.region.write_versions(0, &versions)?;
        self.region.raise_page_count(page_count)?;
        self.record_presence()?;
        if reads_pages {
            let (file, old_versions) = (File::open(&self.data_path)?, versions.clone());
            // No server runs that would have to receive a write error.
            file.sync_data()?;
            self.visit_pages(&file, 0..page_count, &mut |index, version| {
                if get_lsn(version) <= redo_lsn {
                    versions[index] = version;
                }
                // A higher LSN remains as evidence of how far the WAL was written.
                if lsns[index] <= redo_lsn.max(get_lsn(version)) {
                    lsns[index] = get_lsn(version);
                }
            })?;
            if versions != old_versions || is_map_outdated {
                self.region.write_versions(0, &versions)?;
                self.store_versions(versions)?;
            }
        } else {
            self.record_empty_pages(versions, &lsns)?;
        }
        if !has_lsns || encode_words(&lsns) != lsn_bytes {
            lsn_file.write_all_at(&encode_words(&lsns), 0)?;
        }
        lsn_file.set_len(lsn_bytes.len() as u64)?;
        Ok(lsns.into_iter().max().filter(|lsn| *lsn > redo_lsn))
    }

    /// Reads each page that is 0 in both `versions` and `lsns`, and records the empty ones in the table. Replay
    /// need not write such a page, so its version would stay unknown.
    fn record_empty_pages(&self, mut versions: Vec<u64>, lsns: &[u64]) -> Result<()> {
        let is_unknown = |index: &usize| versions[*index] == 0 && lsns[*index] == 0;
        let indexes = Vec::from_iter((0..versions.len()).filter(is_unknown));
        if indexes.is_empty() {
            return Ok(());
        }
        let file = File::open(&self.data_path)?;
        for run in indexes.chunk_by(|index, next_index| index + 1 == *next_index) {
            self.visit_pages(&file, run[0]..run[0] + run.len(), &mut |index, version| {
                if version == EMPTY_VERSION {
                    versions[index] = version;
                }
            })?;
        }
        Ok(self.region.write_versions(0, &versions)?)
    }

    /// Fails if a page beyond the end of `map` is from before a synced truncation, which replay from
    /// `redo_lsn` may not repeat. If that page is newer than `redo_lsn`, so is the truncation.
    fn check_truncation(&self, map: &MapContents, redo_lsn: u64) -> Result<()> {
        if map.removed_lsn == 0 || map.has_unsynced_truncation {
            return Ok(());
        }
        // Each write of a visibility map is synced, and its LSNs show no age.
        let lsns = match self.is_hashed() {
            true => MINIMUM_VERSION..=u64::MAX,
            // A later index build can have written pages without an LSN.
            false => MINIMUM_VERSION + 1..=map.removed_lsn.min(redo_lsn),
        };
        let index = self.find_initialized_page(map.versions.len(), lsns)?;
        index.map_or(Ok(()), |index| Err(self.describe_removed_page(index)))
    }

    /// Restores a lost file that had no page at its last sync. Replay writes any later one.
    fn create_empty_file(&self) -> Result<()> {
        let directory = skip_missing(File::open(self.data_path.parent().expect("a directory")))?;
        let directory = directory.ok_or_else(|| self.describe_missing_file())?;
        let (file, metadata) = (open_file(&self.data_path, true)?, directory.metadata()?);
        fchown(&file, Some(metadata.uid()), Some(metadata.gid()))?;
        Ok(directory.sync_all()?)
    }
}
