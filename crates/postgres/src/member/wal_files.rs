//! Reads a member's WAL files, for facts that its server does not report.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::context::{Context, DATA_DIRECTORY};
use super::control_data::ControlData;
use super::data::run_in_data_directory;
use super::process_group::ProcessGroup;
use super::timeline::{format_lsn, read_history};
use crate::election::{History, Position};
use crate::error::{IoContext, PostgresError, Result};

pub(super) const PAGE_BYTES: u64 = 8192;
/// The offsets of `xlp_pageaddr` and `xlp_rem_len` in a page's header.
pub(super) const PAGE_ADDRESS_OFFSET: u64 = 8;
pub(super) const REMAINING_LENGTH_OFFSET: u64 = 16;
/// Timeline and segment number in hexadecimal.
pub(super) const SEGMENT_NAME_LENGTH: usize = 24;
pub(super) const DUMP_PROGRAM: &str = "pg_waldump";

#[derive(Clone)]
pub(super) struct WalFiles {
    directory: PathBuf,
    pub(super) segment_bytes: u64,
}

impl WalFiles {
    pub(super) fn new(context: &Context, control_data: &ControlData) -> Self {
        Self {
            directory: context.get_path(DATA_DIRECTORY).join("pg_wal"),
            segment_bytes: control_data.wal_segment_bytes,
        }
    }

    /// Returns the WAL files of a copy of the database in `data_directory`.
    pub(super) fn relocate(&self, data_directory: &Path) -> Self {
        Self {
            directory: data_directory.join("pg_wal"),
            segment_bytes: self.segment_bytes,
        }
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

    /// Returns whether at most the beginning of one record was flushed and not replayed.
    pub(super) fn has_replayed_all_records(&self, position: Position) -> io::Result<bool> {
        let read_length = |lsn| -> io::Result<u64> {
            Ok(u32::from_ne_bytes(self.read_bytes(position.timeline, lsn)?).into())
        };
        let mut lsn = position.replayed_lsn;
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
        control_data.is_incomplete || self.directory.with_file_name("backup_label").exists()
    }

    /// Returns by timeline the LSNs at which the segments start, without new and recycled files.
    pub(super) async fn list_written_segments(
        &self,
        context: &Context,
    ) -> Result<BTreeMap<u32, Vec<u64>>> {
        let files = self.clone();
        let list_lsns = move |_: &Path| {
            let parse_lsn = |timeline: u32, name: &str| {
                let number = u64::from_str_radix(&name[8..], 16).ok()?;
                let lsn = number >> 32 << 32 | ((number & 0xffff_ffff) * files.segment_bytes);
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
        run_in_data_directory(context, list_lsns).await
    }

    /// Returns the error in the WAL without which the data cannot become consistent. There is no
    /// result for a backup.
    pub(super) async fn find_damage(
        &self,
        context: &Context,
        control_data: &ControlData,
    ) -> Result<Option<String>> {
        let ControlData {
            checkpoint_timeline: timeline,
            checkpoint_lsn,
            redo_lsn,
            ..
        } = *control_data;
        if self.is_backup(control_data) {
            return Ok(None);
        }
        let end_lsn = control_data.minimum_recovery_lsn.max(checkpoint_lsn);
        let describe_range = |timeline, start_lsn, end_lsn: u64| {
            let limit = format!("--end={}", format_lsn(end_lsn));
            (end_lsn > start_lsn).then(|| (timeline, start_lsn, end_lsn - 1, limit))
        };
        // The server reads a segment from the newest timeline that has it.
        let newest = self.list_segments()?.pop_last();
        let ranges = match newest.filter(|(newest, _)| *newest > timeline) {
            Some((newest, names)) if !names.contains(&self.format_name(newest, redo_lsn)) => {
                let history = read_history(context, newest)?;
                let Some(&(_, fork_lsn)) = history.first() else {
                    return Ok(None);
                };
                let name = self.format_name(newest, fork_lsn);
                if !names.contains(&name) {
                    return Ok(Some(format!("pg_wal/{name} is missing")));
                }
                let ranges = self.split_by_timeline(redo_lsn..end_lsn, timeline, newest, &history);
                (ranges.into_iter())
                    .map(|(timeline, lsns)| describe_range(timeline, lsns.start, lsns.end))
                    .collect()
            }
            newest => {
                let timeline = newest.map_or(timeline, |(newest, _)| newest);
                let last_lsn = checkpoint_lsn + self.segment_bytes;
                vec![
                    Some((timeline, checkpoint_lsn, last_lsn, "--limit=1".to_owned())),
                    describe_range(timeline, redo_lsn, end_lsn),
                ]
            }
        };
        for (timeline, start_lsn, last_lsn, limit) in ranges.into_iter().flatten() {
            let first_path = self.get_path(&self.format_name(timeline, start_lsn));
            let mut command = context.create_command(context.program_directory.join(DUMP_PROGRAM));
            command.args([
                "--quiet",
                &format!("--start={}", format_lsn(start_lsn)),
                &limit,
            ]);
            command.arg(first_path);
            // The program requires that the last file exists.
            let last_name = self.format_name(timeline, last_lsn);
            if self.get_path(&last_name).exists() || last_lsn < end_lsn {
                command.arg(last_name);
            }
            match ProcessGroup::run_command(DUMP_PROGRAM, command).await {
                Err(PostgresError::ProgramFailed { output, .. }) if is_damage_message(&output) => {
                    return Ok(Some(output));
                }
                result => result?,
            };
        }
        Ok(None)
    }

    /// Returns the part of `lsns` that replay reads from each timeline's files, from `first_timeline`
    /// to `newest_timeline`, which has `history`. Parts without a complete record are omitted.
    fn split_by_timeline(
        &self,
        lsns: Range<u64>,
        first_timeline: u32,
        newest_timeline: u32,
        history: &History,
    ) -> Vec<(u32, Range<u64>)> {
        let mut parts = Vec::new();
        // A record starts at `record_lsn`. If that one is incomplete, `pg_waldump` reports no valid record.
        let mut add_part = |timeline, record_lsn: u64, part: Range<u64>| {
            let position = Position {
                timeline,
                flushed_lsn: part.end,
                replayed_lsn: record_lsn.max(lsns.start),
            };
            if !self.has_replayed_all_records(position).unwrap_or(false) {
                parts.insert(0, (timeline, part.start.max(lsns.start)..part.end));
            }
        };
        let (mut timeline, mut end_lsn) = (newest_timeline, lsns.end);
        for &(parent, fork_lsn) in history {
            let segment_lsn = fork_lsn - fork_lsn % self.segment_bytes;
            add_part(timeline, fork_lsn, segment_lsn..end_lsn);
            (timeline, end_lsn) = (parent, segment_lsn.min(end_lsn));
            if timeline == first_timeline {
                add_part(timeline, lsns.start, lsns.start..end_lsn);
            }
            if timeline <= first_timeline {
                break;
            }
        }
        parts
    }

    /// Returns the segments' names by timeline.
    fn list_segments(&self) -> Result<BTreeMap<u32, Vec<String>>> {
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
    fn get_header_bytes(&self, lsn: u64) -> u64 {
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

/// Any other failure of `pg_waldump`, such as a lack of memory or of permission, is no evidence.
fn is_damage_message(message: &str) -> bool {
    let texts = [
        "error in WAL record",
        "could not find a valid record",
        "No such file or directory",
        "could not locate WAL file",
        // The file is too short, as in "read 40 of 8192".
        ": read ",
    ];
    // Only for a missing last file does this message have no cause.
    let is_missing = message.contains("could not open file") && message.trim_end().ends_with('"');
    message.starts_with("pg_waldump: error:")
        && (is_missing || texts.iter().any(|text| message.contains(text)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_or_short_file_is_damage_and_another_failure_is_not() {
        for (text, expected) in [
            ("could not locate WAL file \"1\"", true),
            ("could not open file \"1\"\n", true),
            ("could not read file \"1\": read 40 of 8192", true),
            ("could not open file \"1\": Permission denied", false),
        ] {
            let message = format!("pg_waldump: error: {text}");
            assert_eq!(is_damage_message(&message), expected, "{text}");
        }
    }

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
    fn segment_with_a_fork_is_read_from_the_later_timeline() {
        let files = WalFiles {
            directory: PathBuf::from("/nonexistent"),
            segment_bytes: 100,
        };
        let history = vec![(5, 650), (4, 620), (2, 350), (1, 50)];
        let ancestors = [(2, 120..300), (4, 300..600)];
        for (lsns, expected) in [
            (120..700, [&ancestors[..], &[(7, 600..700)]].concat()),
            (120..640, ancestors.to_vec()),
            (300..500, vec![(4, 300..500)]),
            (320..500, vec![(4, 320..500)]),
            (120..340, vec![(2, 120..300)]),
        ] {
            let parts = files.split_by_timeline(lsns.clone(), 2, 7, &history);
            assert_eq!(parts, expected, "{lsns:?}");
        }
    }

    #[test]
    fn timeline_whose_first_record_ends_in_the_next_ones_segment_is_not_read() {
        const SEGMENT_BYTES: u64 = 1 << 20;
        let directory = tempfile::tempdir().unwrap();
        let files = WalFiles {
            directory: directory.path().to_owned(),
            segment_bytes: SEGMENT_BYTES,
        };
        let [redo_lsn, fork_lsn] = [1, 2].map(|number| number * SEGMENT_BYTES - 48);
        let history = vec![(3, fork_lsn + 200), (2, fork_lsn)];
        for (record_length, expected) in [(48_u32, vec![2, 3, 4]), (49, vec![4])] {
            for (timeline, lsn) in [(2, redo_lsn), (3, fork_lsn)] {
                let file = File::create(files.get_path(&files.format_name(timeline, lsn))).unwrap();
                let bytes = record_length.to_ne_bytes();
                file.write_all_at(&bytes, lsn % SEGMENT_BYTES).unwrap();
            }
            let parts = files.split_by_timeline(redo_lsn..fork_lsn + 400, 2, 4, &history);
            let timelines: Vec<u32> = parts.into_iter().map(|part| part.0).collect();
            assert_eq!(timelines, expected, "a record of {record_length} bytes");
        }
    }

    #[test]
    fn only_the_beginning_of_a_record_may_be_unreplayed() {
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
                replayed_lsn: 8000,
            };
            files.has_replayed_all_records(position).unwrap()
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
