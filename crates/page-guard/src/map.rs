//! A segment's map: the version of each page at the file's last sync.
//!
//! It never claims more than the disk has. It is raised after a sync, and lowered, durably, before a write
//! or a truncation that contradicts it. So it holds after any power loss.

use std::fs::File;

use crate::error::Result;
use crate::map_contents::MapContents;
use crate::page::{get_lsn, is_acceptable};
use crate::record::Record;
use crate::segment::Segment;

impl Segment {
    /// Returns the version of each page that the file had at its last sync, or 0.
    pub fn read_synced_versions(&self) -> Result<Vec<u64>> {
        Ok(self.read_map()?.list_encoded_versions())
    }

    pub(crate) fn read_map(&self) -> Result<MapContents> {
        Ok(MapContents::decode(&self.get_map().read_contents()?.1))
    }

    /// Writes the map of a file that `pg_basebackup` or `pg_rewind` has completed and synced.
    pub fn complete_staged_map(&self) -> Result<()> {
        self.require_pages(self.region.read_page_count()?)?;
        if self.is_unlogged() {
            return Ok(self.region.clear_all()?);
        }
        if self.data_path.try_exists()? {
            self.record_presence()?;
        }
        let versions = self.region.read_all_versions()?;
        if let (generation @ 1.., _) = self.get_map().read_contents()? {
            self.region.write_generation(generation)?;
            // The LSNs from before a rewind are of another history.
            self.open_lsn_file()?.sync_data()?;
            self.update_map(|map| {
                let old_versions = map.versions.iter().enumerate();
                let discarded =
                    old_versions.filter(|(index, old)| versions.get(*index) != Some(old));
                map.removed_lsn = discarded
                    .map(|(_, old)| get_lsn(*old))
                    .fold(map.removed_lsn, u64::max);
            })?;
        }
        self.store_versions(versions).map(drop)
    }

    /// Syncs `file` under the segment's lock, and has the result of [`Self::store_versions`].
    pub(crate) fn sync_pages(&self, file: &File) -> Result<Option<u64>> {
        let versions = self.region.read_all_versions()?;
        file.sync_all()?;
        if self.is_staged || self.is_unlogged() || self.is_replaced(file)? {
            return Ok(None);
        }
        self.store_versions(versions)
    }

    /// Records that exactly the pages with `versions` are on disk. Returns the lowest LSN that the map did not have.
    pub(crate) fn store_versions(&self, mut versions: Vec<u64>) -> Result<Option<u64>> {
        for version in &mut versions {
            *version = self.versioning.get_durable_version(*version);
        }
        let (mut lowest_lsn, is_present) = (None, self.region.read_inode()?.is_some());
        self.update_map(|map| {
            let is_new = |(index, version): &(usize, &u64)| {
                get_lsn(**version) != 0 && map.versions.get(*index) != Some(version)
            };
            lowest_lsn = (versions.iter().enumerate().filter(is_new))
                .map(|(_, lsn)| *lsn)
                .min();
            *map = MapContents {
                versions,
                is_present,
                removed_lsn: if is_present { map.removed_lsn } else { 0 },
                has_unsynced_truncation: false,
            };
        })?;
        Ok(lowest_lsn)
    }

    /// Durably clears each entry that a write of pages with `versions` at `first_index` would contradict.
    pub(crate) fn clear_conflicts(&self, first_index: usize, versions: &[u64]) -> Result<()> {
        self.lower_map(|map| {
            for (entry, version) in map.versions.iter_mut().skip(first_index).zip(versions) {
                if !is_acceptable(*entry, self.versioning.get_durable_version(*version)) {
                    *entry = 0;
                }
            }
        })
    }

    /// A removed file's map stays, without contents, until a manifest omits it.
    pub(crate) fn lower_map(&self, change_map: impl FnOnce(&mut MapContents)) -> Result<()> {
        if !self.is_volatile && !self.is_staged && self.update_map(change_map)? {
            self.get_map().open_directory()?.sync_all()?;
        }
        Ok(())
    }

    pub(crate) fn get_map(&self) -> Record<'_> {
        Record {
            subject: &self.path,
            path: &self.map_path,
            region: &self.region,
        }
    }

    /// Returns whether the contents have changed.
    fn update_map(&self, change_map: impl FnOnce(&mut MapContents)) -> Result<bool> {
        let (generation, old_contents) = self.get_map().read_contents()?;
        let mut map = MapContents::decode(&old_contents);
        change_map(&mut map);
        let contents = map.encode();
        if contents != old_contents {
            self.get_map().replace_contents(generation + 1, &contents)?;
        }
        Ok(contents != old_contents)
    }
}
