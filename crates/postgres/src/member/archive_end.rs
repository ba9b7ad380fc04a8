//! Checks that a recovery has reached the end of its archive. To PostgreSQL, a missing or damaged
//! segment is that end, and no error.

use std::collections::BTreeSet;
use std::fs;
use std::iter::successors;

use super::archive_recovery::{ArchiveRecovery, FETCH_DIRECTORY, format_segment_name};
use super::control_data::ControlData;
use super::timeline::{format_lsn, parse_history, parse_lsn};
use super::wal_files::{
    DUMP_PROGRAM, PAGE_ADDRESS_OFFSET, PAGE_BYTES, REMAINING_LENGTH_OFFSET, SEGMENT_NAME_LENGTH,
};
use crate::election::History;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{create_private_directory, remove_path, write_private_file};
use crate::installation::run_program;
use crate::restored_settings::{is_base_backup, remove_settings};

/// This many segments after the end of a recovery are all probed, and later ones at growing distances.
const DENSE_PROBE_COUNT: u64 = 64;
const MAX_PROBE_OFFSET: u64 = 1 << 16;
/// The size of the header of a segment's first page.
const MAX_HEADER_BYTES: u64 = 40;
/// The size of a record's header, which ends with its checksum.
const RECORD_HEADER_BYTES: usize = 24;
/// Has an LSN that the archive is known to reach. Because of its prefix, `pg_basebackup` omits it.
const REQUIRED_LSN_FILE: &str = "data/global/pgsql_tmp_clonesafe_archive_end";
/// Has the target timeline of a recovery that has started, and has not passed its checks.
const TARGET_TIMELINE_FILE: &str = "data/global/pgsql_tmp_clonesafe_target_timeline";

/// The start or the end of a recovery without a target.
pub(super) struct RecoveryPosition {
    pub(super) lsn: u64,
    /// The timeline that the recovery is heading for, also if it has ended on an earlier one.
    pub(super) target_timeline: u32,
    /// Of `target_timeline`.
    pub(super) history: History,
    pub(super) control_data: ControlData,
}

impl RecoveryPosition {
    /// Returns whether a whole segment lies between the end and the start of the target timeline.
    pub(super) fn is_before_target_timeline(&self) -> bool {
        let segment_bytes = self.control_data.wal_segment_bytes;
        (self.history.first())
            .is_some_and(|(_, lsn)| self.lsn + segment_bytes <= lsn - lsn % segment_bytes)
    }

    fn get_segment_number(&self, lsn: u64) -> u64 {
        lsn / self.control_data.wal_segment_bytes
    }

    /// The segment of a switch belongs to the later timeline.
    fn format_name(&self, number: u64) -> String {
        let entries = self.history.iter();
        let entries = entries.take_while(|(_, lsn)| self.get_segment_number(*lsn) > number);
        let timeline = entries.last().map_or(self.target_timeline, |entry| entry.0);
        format_segment_name(timeline, number, &self.control_data)
    }

    /// Returns the number of the segment of this history whose name `file_name` starts with.
    fn parse_number(&self, file_name: &str) -> Option<u64> {
        let segments_per_id = (1 << 32) / self.control_data.wal_segment_bytes;
        let id = u64::from_str_radix(file_name.get(8..SEGMENT_NAME_LENGTH)?, 16).ok()?;
        let number = (id >> 32) * segments_per_id + (id & 0xffff_ffff);
        (file_name.starts_with(&self.format_name(number))).then_some(number)
    }

    /// Returns an LSN in the segment's last later page in which a record starts. A segment that was copied
    /// from `pg_wal` can end in an incomplete record, or have the pages of an earlier segment.
    #[allow(clippy::cast_possible_truncation, reason = "offsets within a page")]
    fn find_later_page(&self, number: u64, content: &[u8]) -> Option<u64> {
        let first_lsn = number * self.control_data.wal_segment_bytes;
        let pages = content.as_chunks::<{ PAGE_BYTES as usize }>().0;
        let page_lsns = (first_lsn..).step_by(PAGE_BYTES as usize);
        // A recovery that has not read the segment can end exactly at its start. So does one whose first
        // record is incomplete, which one within the first page cannot be.
        let length_bytes = content.get(MAX_HEADER_BYTES as usize..)?.first_chunk()?;
        let first_length = u64::from(u32::from_ne_bytes(*length_bytes));
        let is_complete = (1..=PAGE_BYTES - MAX_HEADER_BYTES).contains(&first_length);
        let move_past_start = |lsn: u64| lsn.max(first_lsn + u64::from(is_complete));
        let pages = pages.iter().zip(page_lsns).filter(|(page, page_lsn)| {
            let read_field = |offset: u64| &page[offset as usize..];
            let remaining_length = read_field(REMAINING_LENGTH_OFFSET).first_chunk().copied();
            move_past_start(*page_lsn) > self.lsn
                && read_field(PAGE_ADDRESS_OFFSET).starts_with(&page_lsn.to_ne_bytes())
                && (remaining_length.map(u32::from_ne_bytes))
                    .is_some_and(|length| u64::from(length) < PAGE_BYTES - MAX_HEADER_BYTES)
        });
        pages.map(|(_, page_lsn)| move_past_start(page_lsn)).max()
    }

    /// Returns the LSN of an intact record that follows the one at `self.lsn`, even in a damaged page. A
    /// segment that was copied before its end has none, and a recycled one's records link to earlier LSNs.
    fn find_later_record(&self, number: u64, content: &[u8]) -> Option<u64> {
        let parse_record = |(offset, lsn): (usize, u64)| {
            let bytes = &content[offset..];
            let previous_lsn = u64::from_ne_bytes(*bytes.get(8..)?.first_chunk()?);
            (self.lsn..lsn).contains(&previous_lsn).then_some(())?;
            let length = u32::from_ne_bytes(*bytes.first_chunk()?);
            // A page's header would interrupt a longer record.
            (u64::from(length) <= PAGE_BYTES).then_some(())?;
            let record = bytes.get(..length as usize)?;
            let (header, body) = record.split_at_checked(RECORD_HEADER_BYTES)?;
            let (fields, checksum) = header.split_last_chunk()?;
            let expected_checksum = crc_fast::crc32_iscsi(&[body, fields].concat());
            (u32::from_ne_bytes(*checksum) == expected_checksum).then_some(lsn)
        };
        let first_lsn = number * self.control_data.wal_segment_bytes;
        let offsets = (0..content.len()).step_by(8);
        offsets.zip((first_lsn..).step_by(8)).find_map(parse_record)
    }
}

impl ArchiveRecovery {
    pub(super) fn read_recovery_end(&self) -> Option<RecoveryPosition> {
        if is_base_backup(&self.directory) {
            return None;
        }
        // The caller refuses data without a valid control file.
        let control_data = self.read_control_data().ok()?;
        let timeline = control_data.checkpoint_timeline;
        let name = format!("data/pg_wal/{timeline:08X}.history");
        let text = fs::read_to_string(self.directory.join(name)).ok()?;
        let history = parse_history(&text)?;
        let (&(target_timeline, lsn), history) = history.split_first()?;
        let is_untargeted = text.trim_end().ends_with("no recovery target specified");
        is_untargeted.then(|| RecoveryPosition {
            lsn,
            target_timeline,
            history: history.to_vec(),
            control_data,
        })
    }

    /// Refuses data whose archive has WAL after the end of its recovery.
    pub(crate) fn check_recovered_history(&self) -> Result<()> {
        let Some(end) = self.read_recovery_end() else {
            return Ok(());
        };
        let text = fs::read_to_string(self.directory.join(REQUIRED_LSN_FILE)).unwrap_or_default();
        let required_lsn = parse_lsn(&text).filter(|lsn| *lsn > end.lsn);
        let later_lsn = match required_lsn {
            None => self.find_later_wal(&end)?,
            lsn => lsn,
        };
        let Some(later_lsn) = later_lsn else {
            return Ok(());
        };
        let cause = match self.describe_unreadable_wal(&end, later_lsn)? {
            Some(cause) => cause,
            None if required_lsn.is_some() => {
                "where restore_command failed or the archive was incomplete at that time".to_owned()
            }
            // The archive of a database that still runs has grown since the recovery.
            None => return Ok(()),
        };
        // A repair of the archive does not complete this data.
        self.write_required_lsn(later_lsn)?;
        let remedy = match end.is_before_target_timeline() {
            true => "also set recovery_target_timeline to the timeline of that segment",
            false => "remove restore_command",
        };
        Err(PostgresError::IncompleteRecovery(format!(
            "the archive reaches {}, but the recovery ended at {}, {cause}; start again from the base \
             backup with recovery.signal and a complete archive. To do without the later commits, {remedy}",
            format_lsn(later_lsn),
            format_lsn(end.lsn)
        )))
    }

    /// Records how far the archive reaches before a recovery, by a binary search that can end at a gap.
    /// Afterwards, a segment that `restore_command` failed to fetch looks like one that was added since.
    /// Returns the number of the last segment that it has found.
    pub(super) fn record_archive_end(&self, start: &RecoveryPosition) -> Result<u64> {
        let mut number = start.get_segment_number(start.lsn);
        let known_name = match start.target_timeline {
            timeline if timeline > start.control_data.checkpoint_timeline => {
                format!("{timeline:08X}.history")
            }
            _ => start.format_name(number),
        };
        let mut required_lsn = 0;
        // One outage cannot end both searches without failing the fetch between them.
        for _ in 0..2 {
            let (mut step, mut is_bounded) = (1, false);
            while step > 0 {
                match self.fetch_later_page(start, number + step)? {
                    Some(lsn) => (number, required_lsn) = (number + step, lsn),
                    None => is_bounded = true,
                }
                step = if is_bounded { step / 2 } else { step * 2 };
            }
            if self.fetch_file(&known_name)?.is_none() {
                return Err(PostgresError::IncompleteRecovery(format!(
                    "restore_command fails for {known_name}; try again once it finds that file"
                )));
            }
        }
        self.write_required_lsn(required_lsn).map(|()| number)
    }

    /// Refuses an archive whose listing continues after `last_number` with a segment that `restore_command`
    /// cannot fetch, such as one that the database account may not read.
    pub(super) fn check_next_listed_segment(
        &self,
        start: &RecoveryPosition,
        last_number: u64,
    ) -> Result<()> {
        let is_later_segment = |name: &String| {
            name.len() == SEGMENT_NAME_LENGTH && start.parse_number(name) > Some(last_number)
        };
        match self
            .list_archive()?
            .into_iter()
            .filter(is_later_segment)
            .min()
        {
            Some(name) if self.fetch_file(&name)?.is_none() => {
                Err(PostgresError::IncompleteRecovery(format!(
                    "restore_command fails for {name}, which its directory has; check that the \
                     database account can read it"
                )))
            }
            _ => Ok(()),
        }
    }

    fn write_required_lsn(&self, lsn: u64) -> Result<()> {
        let path = self.directory.join(REQUIRED_LSN_FILE);
        write_private_file(&path, format_lsn(lsn), &self.account)
    }

    pub(super) fn record_target_timeline(&self, timeline: u32) -> Result<()> {
        let path = self.directory.join(TARGET_TIMELINE_FILE);
        write_private_file(&path, timeline.to_string(), &self.account)
    }

    /// Refuses data that lacks the end-of-recovery checkpoint, which is on a new timeline. PostgreSQL removes
    /// `recovery.signal` before that checkpoint, and its next start replays no WAL from the archive.
    pub(crate) fn check_final_checkpoint(&self) -> Result<()> {
        let path = self.directory.join(TARGET_TIMELINE_FILE);
        if !path.exists() || is_base_backup(&self.directory) {
            return Ok(());
        }
        let text = fs::read_to_string(&path).with_path("read", &path)?;
        let checkpoint_timeline = self.read_control_data()?.checkpoint_timeline;
        if (text.parse::<u32>()).is_ok_and(|timeline| timeline < checkpoint_timeline) {
            return Ok(());
        }
        Err(PostgresError::IncompleteRecovery(
            "the recovery was interrupted before its final checkpoint; start again from the base \
             backup with recovery.signal"
                .to_owned(),
        ))
    }

    /// Follows a check that has passed.
    pub(crate) fn forget_archive(&self) -> Result<()> {
        remove_settings(&self.directory, &self.account, &["restore_command"])?;
        remove_path(&self.directory.join(TARGET_TIMELINE_FILE))?;
        remove_path(&self.directory.join(REQUIRED_LSN_FILE))
    }

    fn fetch_later_page(&self, position: &RecoveryPosition, number: u64) -> Result<Option<u64>> {
        let content = self.fetch_file(&position.format_name(number))?;
        Ok(content.and_then(|content| position.find_later_page(number, &content)))
    }

    fn find_later_wal(&self, end: &RecoveryPosition) -> Result<Option<u64>> {
        let first_number = end.get_segment_number(end.lsn);
        let get_step = |offset| match offset < DENSE_PROBE_COUNT {
            true => 1,
            false => offset / 8,
        };
        let offsets = successors(Some(0), |offset| Some(offset + get_step(*offset)));
        let offsets = offsets.take_while(|offset| *offset <= MAX_PROBE_OFFSET);
        let mut numbers = BTreeSet::from_iter(offsets.map(|offset| first_number + offset));
        for (_, switch_lsn) in end.history.iter().filter(|(_, lsn)| *lsn > end.lsn) {
            let number = end.get_segment_number(*switch_lsn);
            numbers.extend(number..number + DENSE_PROBE_COUNT);
        }
        let parse_number = |name: &String| {
            end.parse_number(name)
                .filter(|number| *number > first_number)
        };
        numbers.extend(self.list_archive()?.iter().filter_map(parse_number));
        for number in numbers {
            let content = self
                .fetch_file(&end.format_name(number))?
                .unwrap_or_default();
            let later_lsn = end.find_later_page(number, &content).or_else(|| {
                (number <= first_number + 1).then(|| end.find_later_record(number, &content))?
            });
            if later_lsn.is_some() {
                return Ok(later_lsn);
            }
        }
        Ok(None)
    }

    /// Returns why the archive has no valid record at `end`, or `None` if it has one.
    fn describe_unreadable_wal(
        &self,
        end: &RecoveryPosition,
        later_lsn: u64,
    ) -> Result<Option<String>> {
        let end_number = end.get_segment_number(end.lsn);
        let (mut segments, mut missing_name) = (Vec::new(), None);
        // If a switch's segment is missing, the recovery reads the earlier timeline's to its end.
        for number in end.get_segment_number(end.lsn - 1)..=end_number + 2 {
            let name = end.format_name(number);
            let Some(content) = self.fetch_file(&name)? else {
                missing_name = Some(name).filter(|_| number <= end.get_segment_number(later_lsn));
                break;
            };
            segments.push((number, content));
        }
        let describe_gap =
            |name| format!("before {name}, which the archive lacks although it has later WAL");
        if segments.iter().all(|(number, _)| *number < end_number) {
            return Ok(missing_name.map(describe_gap));
        }
        let directory = self.directory.join(FETCH_DIRECTORY);
        create_private_directory(&directory, &self.account)?;
        // `pg_waldump` reads the files of one timeline.
        for (number, content) in segments {
            let name = format_segment_name(1, number, &end.control_data);
            write_private_file(&directory.join(name), content, &self.account)?;
        }
        let program = self.program_directory.join(DUMP_PROGRAM);
        let mut command = self.account.create_command(program, "KILL");
        command.args(["--limit=1", "--start", &format_lsn(end.lsn), "--path"]);
        let result = run_program(DUMP_PROGRAM, command.arg(&directory));
        remove_path(&directory)?;
        let Err(error) = result else { return Ok(None) };
        Ok(Some(match missing_name {
            Some(name) => describe_gap(name),
            None => format!(
                "because the archive's {} or the next segment is damaged ({error})",
                end.format_name(end_number)
            ),
        }))
    }
}
