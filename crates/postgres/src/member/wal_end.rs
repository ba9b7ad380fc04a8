//! Finds in a member's files how much WAL it has.

use std::io::{self, ErrorKind};

use clonesafe_faults::is_injected;

use super::context::Context;
use super::control_data::ControlData;
use super::flush_record::read_flushed_lsn;
use super::page_lsns::read_page_lsns;
use super::timeline::{format_lsn, list_replayed_timelines, read_history};
use super::wal_files::{PAGE_BYTES, WalFiles};
use super::wal_reader::WalReader;
use crate::election::{Position, WalEnd};
use crate::error::{IoContext, Result};

/// The end of the WAL that a member can replay.
pub(super) struct ReplayEnd {
    pub(super) end: WalEnd,
    /// The newest timeline whose files replay needs to get there.
    pub(super) file_timeline: u32,
}

/// `replayed` is a lower bound for the replay of a running server. No WAL receiver may be
/// running, and the data must not be a backup.
///
/// A new timeline is streamed from the start of the segment in which it forks. Until that file is
/// complete, a server that reads it misses the acknowledged records in the previous timeline's file.
pub(super) async fn find_replay_end(
    context: &Context,
    control_data: ControlData,
    replayed: Option<WalEnd>,
) -> Result<ReplayEnd> {
    let wal_files = WalFiles::new(context, &control_data);
    let timeline = control_data.checkpoint_timeline;
    let timelines = list_replayed_timelines(context, &wal_files, timeline)?;
    let (timeline, replayed_lsn) = replayed.map_or((timeline, 0), |end| (end.timeline, end.lsn));
    let find_end = move |files: &WalFiles| {
        let mut ends = Vec::new();
        for (index, &(file_timeline, _)) in timelines.iter().enumerate() {
            let mut reader = WalReader::new(files, &timelines[index..]);
            let lsn = find_start(&mut reader, control_data.redo_lsn, replayed_lsn)?;
            let end = reader.find_end(WalEnd { timeline, lsn })?;
            ends.push(ReplayEnd { end, file_timeline });
            if end.timeline >= file_timeline || is_injected("keep_unreached_timeline") {
                break;
            }
        }
        // Among equal ends this is the last one, which needs the fewest timelines.
        let mut longest = ends
            .into_iter()
            .max_by_key(|entry| entry.end)
            .expect("a timeline");
        longest.end.lsn = longest.end.lsn.max(replayed_lsn);
        Ok(longest)
    };
    wal_files.read_files(find_end).await
}

/// Returns the start of a record shortly before `replayed_lsn`, or else `redo_lsn`.
fn find_start(reader: &mut WalReader<'_>, redo_lsn: u64, replayed_lsn: u64) -> io::Result<u64> {
    for page_number in (redo_lsn.div_ceil(PAGE_BYTES)..replayed_lsn.div_ceil(PAGE_BYTES)).rev() {
        let record_lsn = reader.find_first_record(page_number * PAGE_BYTES)?;
        if let Some(lsn) = record_lsn.filter(|lsn| *lsn < replayed_lsn) {
            return Ok(lsn);
        }
    }
    Ok(redo_lsn)
}

/// Describes the evidence, other than table pages, that the member has had records after `end`.
pub(super) fn describe_lost_wal(
    context: &Context,
    control_data: &ControlData,
    end: WalEnd,
) -> Result<Option<String>> {
    let describe = |limit| {
        Some(format!(
            "the WAL ends at {}, before {limit}",
            format_lsn(end.lsn)
        ))
    };
    if end.lsn <= control_data.checkpoint_lsn || end.lsn < control_data.minimum_recovery_lsn {
        return Ok(describe("the data is consistent"));
    }
    let flushed_end = read_flushed_lsn(context).map(|(timeline, lsn)| WalEnd { timeline, lsn });
    let wal_files = WalFiles::new(context, control_data);
    Ok(match extend_to_flushed_lsn(&wal_files, end, flushed_end)? {
        Some(_) => None,
        None => describe("the LSN that was flushed"),
    })
}

/// Returns the position of WAL whose valid records reach `end`, and that was flushed up to
/// `flushed_end`. Returns `None` if more than the beginning of one record lies between the two.
pub(super) fn extend_to_flushed_lsn(
    wal_files: &WalFiles,
    end: WalEnd,
    flushed_end: Option<WalEnd>,
) -> Result<Option<Position>> {
    let Some(flushed_end) = flushed_end.filter(|flushed_end| *flushed_end > end) else {
        return Ok(Some(end.into()));
    };
    let position = Position {
        flushed_lsn: flushed_end.lsn,
        ..end.into()
    };
    let is_complete = flushed_end.timeline == end.timeline
        && match wal_files.has_only_partial_record(position) {
            Err(cause)
                if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
            {
                false
            }
            result => result.with_path("read", wal_files.get_path(""))?,
        };
    Ok(is_complete.then_some(position))
}

/// Returns an upper bound for the WAL that unusable data has had, or `None` if the files show none.
/// No server may be running.
pub(super) async fn find_wal_end(context: &Context, wal_files: &WalFiles) -> Option<WalEnd> {
    let WalEnd { timeline, lsn } = find_last_record(wal_files).await?;
    // WAL that the member has lost may have had acknowledged commits too.
    let (page_timeline, page_lsns) = read_page_lsns(context).unwrap_or_default();
    let page_end = page_lsns
        .into_values()
        .max()
        .map(|lsn| (page_timeline, lsn));
    let ends = [read_flushed_lsn(context), page_end];
    let (timeline, lsn) = ends.into_iter().flatten().fold((timeline, lsn), Ord::max);
    Some(WalEnd { timeline, lsn })
}

/// Returns the end of the valid records in the newest segments, whatever gaps precede them.
pub(super) async fn find_last_record(wal_files: &WalFiles) -> Option<WalEnd> {
    let (timeline, lsns) = wal_files.list_written_segments().await.ok()?.pop_last()?;
    let lsn = read_last_segments(wal_files, timeline, &lsns).await?.lsn;
    Some(WalEnd { timeline, lsn })
}

/// Describes a timeline that the member has received beyond its fork, and that replay would not reach.
pub(super) async fn describe_unreachable_timeline(
    context: &Context,
    wal_files: &WalFiles,
    end: WalEnd,
) -> Result<Option<String>> {
    let later_timelines = wal_files
        .list_written_segments()
        .await?
        .split_off(&(end.timeline + 1));
    for (timeline, lsns) in later_timelines {
        let last_end = read_last_segments(wal_files, timeline, &lsns).await;
        // The agent copies a fork's segments before the server fetches the history.
        if (lsns.len() > 1 || last_end.is_some_and(|end| end.timeline == timeline))
            && read_history(context, timeline)?.is_some()
        {
            return Ok(Some(format!(
                "the WAL has a gap before timeline {timeline}"
            )));
        }
    }
    Ok(None)
}

/// Reads the last of the segments at `lsns`. The result's timeline is 0 unless a record begins one.
async fn read_last_segments(wal_files: &WalFiles, timeline: u32, lsns: &[u64]) -> Option<WalEnd> {
    let last_lsn = *lsns.iter().max()?;
    // The last complete record can start in the segment before the last one.
    let previous_lsn = last_lsn.checked_sub(wal_files.segment_bytes);
    let first_lsn = (previous_lsn.filter(|lsn| lsns.contains(lsn))).unwrap_or(last_lsn);
    let find_end = move |files: &WalFiles| {
        let timelines = [(timeline, 0)];
        let mut reader = WalReader::new(files, &timelines);
        for page_number in first_lsn / PAGE_BYTES..(last_lsn + files.segment_bytes) / PAGE_BYTES {
            if let Some(lsn) = reader.find_first_record(page_number * PAGE_BYTES)? {
                return reader.find_end(WalEnd { timeline: 0, lsn }).map(Some);
            }
        }
        Ok(None)
    };
    wal_files.read_files(find_end).await.ok()?
}
