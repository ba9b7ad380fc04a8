//! Reads a member's WAL files, for facts that its server does not report.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::context::{Context, DATA_DIRECTORY};
use super::control_data::ControlData;
use crate::election::Position;
use crate::error::{IoContext, Result};
use crate::files::{remove_path, sync_parent};

pub(super) const PAGE_BYTES: u64 = 8192;
/// The offsets of `xlp_tli`, `xlp_pageaddr` and `xlp_rem_len` in a page's header.
pub(super) const PAGE_TIMELINE_OFFSET: u64 = 4;
pub(super) const PAGE_ADDRESS_OFFSET: u64 = 8;
pub(super) const REMAINING_LENGTH_OFFSET: u64 = 16;
/// Timeline and segment number in hexadecimal.
pub(super) const SEGMENT_NAME_LENGTH: usize = 24;

#[derive(Clone)]
pub(super) struct WalFiles {
    directory: PathBuf,
    pub(super) segment_bytes: u64,
}

impl WalFiles {
    pub(super) fn new(context: &Context, control_data: &ControlData) -> Self {
        let directory = context.get_path(DATA_DIRECTORY).join("pg_wal");
        Self::open_directory(directory, control_data.wal_segment_bytes)
    }

    pub(super) fn open_directory(directory: PathBuf, segment_bytes: u64) -> Self {
        Self {
            directory,
            segment_bytes,
        }
    }

    /// Returns the WAL files of a copy of the database in `data_directory`.
    pub(super) fn relocate(&self, data_directory: &Path) -> Self {
        Self::open_directory(data_directory.join("pg_wal"), self.segment_bytes)
    }

    /// Runs `operation` on a thread that may block.
    pub(super) async fn read_files<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let files = self.clone();
        let result = tokio::task::spawn_blocking(move || operation(&files)).await;
        (result.unwrap_or_else(|error| Err(error.into()))).with_path("read", &self.directory)
    }

    /// Returns the LSN at which the segment `name` starts.
    pub(super) fn parse_name(&self, name: &str) -> Option<u64> {
        let number = u64::from_str_radix(name.get(8..SEGMENT_NAME_LENGTH)?, 16).ok()?;
        Some(number >> 32 << 32 | ((number & 0xffff_ffff) * self.segment_bytes))
    }

    /// Returns the name of the segment that has `lsn`.
    pub(super) fn format_name(&self, timeline: u32, lsn: u64) -> String {
        let (log_id, index) = (lsn >> 32, (lsn & 0xffff_ffff) / self.segment_bytes);
        format!("{timeline:08X}{log_id:08X}{index:08X}")
    }

    pub(super) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.join(name)
    }

    /// Returns whether the WAL reaches the page that ends at `end_lsn`. In a new or recycled file,
    /// that page has another address.
    pub(super) fn has_page_before(&self, timeline: u32, end_lsn: u64) -> Result<bool> {
        let page_lsn = end_lsn - PAGE_BYTES;
        match self.read_bytes(timeline, page_lsn + PAGE_ADDRESS_OFFSET) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(false),
            bytes => Ok(u64::from_ne_bytes(bytes.with_path("read", &self.directory)?) == page_lsn),
        }
    }

    /// Returns whether at most the beginning of one record was flushed after the last valid one.
    pub(super) fn has_only_partial_record(&self, position: Position) -> io::Result<bool> {
        let read_length = |lsn| -> io::Result<u64> {
            Ok(u32::from_ne_bytes(self.read_bytes(position.timeline, lsn)?).into())
        };
        let mut lsn = position.record_end_lsn;
        let mut remaining_bytes = None;
        loop {
            let start_lsn = lsn + self.get_header_bytes(lsn);
            if start_lsn >= position.flushed_lsn {
                return Ok(true);
            }
            // Each further page repeats what remains of the length, which may itself be damaged.
            let length = match remaining_bytes {
                None => read_length(start_lsn)?,
                Some(bytes) if read_length(lsn + REMAINING_LENGTH_OFFSET)? == bytes => bytes,
                Some(_) => return Ok(false),
            };
            lsn = (start_lsn + 1)
                .next_multiple_of(PAGE_BYTES)
                .min(position.flushed_lsn);
            if length <= lsn - start_lsn {
                return Ok(false);
            }
            remaining_bytes = Some(length - (lsn - start_lsn));
        }
    }

    /// Returns whether the data was copied or rewound, so that its control file does not describe it.
    pub(super) fn is_backup(&self, control_data: &ControlData) -> bool {
        control_data.is_incomplete || self.has_backup_label()
    }

    pub(super) fn has_backup_label(&self) -> bool {
        self.directory.with_file_name("backup_label").exists()
    }

    /// Returns by timeline the LSNs at which the segments start, without new and recycled files.
    pub(super) async fn list_written_segments(&self) -> Result<BTreeMap<u32, Vec<u64>>> {
        let list_lsns = |files: &Self| {
            let parse_lsn = |timeline: u32, name: &str| {
                let lsn = files.parse_name(name)?;
                let address = files.read_bytes(timeline, lsn + PAGE_ADDRESS_OFFSET).ok()?;
                (u64::from_ne_bytes(address) == lsn).then_some(lsn)
            };
            let timelines = files.list_segments().map_err(io::Error::other)?.into_iter();
            let timelines = timelines.map(|(timeline, names)| {
                let lsns = names.iter().filter_map(|name| parse_lsn(timeline, name));
                (timeline, lsns.collect())
            });
            Ok(timelines.collect())
        };
        self.read_files(list_lsns).await
    }

    /// Removes the segments of all timelines after `timeline`. No server may be running.
    pub(super) fn remove_later_timelines(&self, timeline: u32) -> Result<()> {
        let later_timelines = self.list_segments()?.split_off(&(timeline + 1));
        for name in later_timelines.into_values().flatten() {
            tracing::warn!(
                name,
                "removing a segment of a timeline that this member does not continue"
            );
            let path = self.get_path(&name);
            remove_path(&path)?;
            sync_parent(&path)?;
        }
        Ok(())
    }

    /// Returns the segments' names by timeline.
    pub(super) fn list_segments(&self) -> Result<BTreeMap<u32, Vec<String>>> {
        let mut timelines = BTreeMap::<_, Vec<_>>::new();
        for entry in fs::read_dir(&self.directory).with_path("list", &self.directory)? {
            let name = entry.with_path("list", &self.directory)?.file_name();
            if let Some(name) = name
                .to_str()
                .filter(|name| name.len() == SEGMENT_NAME_LENGTH && name.is_ascii())
                && let Ok(timeline) = u32::from_str_radix(&name[..8], 16)
            {
                timelines.entry(timeline).or_default().push(name.to_owned());
            }
        }
        Ok(timelines)
    }

    /// Returns the size of the page header at `lsn`, or 0 inside a page.
    pub(super) fn get_header_bytes(&self, lsn: u64) -> u64 {
        match (lsn % self.segment_bytes, lsn % PAGE_BYTES) {
            (0, _) => 40,
            (_, 0) => 24,
            _ => 0,
        }
    }

    fn read_bytes<const N: usize>(&self, timeline: u32, lsn: u64) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        let file = File::open(self.get_path(&self.format_name(timeline, lsn)))?;
        file.read_exact_at(&mut bytes, lsn % self.segment_bytes)?;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_name_depends_on_the_segment_size() {
        let names = [2 << 20, 16 << 20].map(|segment_bytes| {
            let directory = PathBuf::new();
            WalFiles {
                directory,
                segment_bytes,
            }
            .format_name(3, 0x1_2340_0000)
        });
        assert_eq!(
            names,
            ["00000003000000010000011A", "000000030000000100000023"]
        );
    }

    #[test]
    fn only_the_beginning_of_a_record_may_follow_the_last_valid_one() {
        let directory = tempfile::tempdir().unwrap();
        let files = WalFiles {
            directory: directory.path().to_owned(),
            segment_bytes: 1 << 20,
        };
        let file = File::create(files.get_path(&files.format_name(2, 0))).unwrap();
        let write_length =
            |lsn, length: u32| file.write_all_at(&length.to_ne_bytes(), lsn).unwrap();
        let is_final = |flushed_lsn| {
            let position = Position {
                timeline: 2,
                flushed_lsn,
                record_end_lsn: 8000,
            };
            files.has_only_partial_record(position).unwrap()
        };
        // The record has 192 bytes on its first page, and 808 after the next one's header.
        write_length(8000, 1000);
        write_length(PAGE_BYTES + REMAINING_LENGTH_OFFSET, 808);
        let results = [8000, 8192, 8216, 9016, 9024, 16384].map(is_final);
        assert_eq!(results, [true, true, true, true, false, false]);
        write_length(8000, 100_000);
        assert!(!is_final(16384), "a damaged length hid complete records");
    }
}
