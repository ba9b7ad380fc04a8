//! Removes the WAL that lies behind a hole and beyond a fork, before a member streams.
//!
//! At the end of an earlier timeline's stream, the server reads that timeline's files again. The stream has
//! filled the hole, so it would replay records that the primary lacks, and report their LSN as replicated.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use clonesafe_page_guard::skip_missing;

use super::context::Context;
use super::flush_record::NO_FOLLOW;
use super::page_lsns::read_page_lsns;
use super::retained_wal::read_file;
use super::timeline::format_lsn;
use super::wal_files::WalFiles;
use super::wal_reader::{WalReader, convert_size};
use crate::election::{Action, Incarnation, Position, WalEnd};
use crate::error::{IoContext, Result};
use crate::files::{create_private_directory, remove_path, sync_parent, write_private_file};

/// In a member's directory. It keeps each truncated segment as it was.
const DIVERGED_WAL_DIRECTORY: &str = "diverged-wal";

/// Makes the WAL of a detached server at `position` end at `truncation_points`, the forks of the primary
/// `source`. Returns the action that the member needs instead of streaming, if it had records beyond one.
pub(super) async fn truncate_diverged_wal(
    context: &Context,
    wal_files: &WalFiles,
    position: Position,
    truncation_points: Vec<WalEnd>,
    source: Incarnation,
) -> Result<Option<Action>> {
    let mut action = None;
    for point @ WalEnd { timeline, lsn } in truncation_points {
        let later_lsns = list_later_segments(wal_files, point).await?;
        let start_lsns = [&[lsn], &later_lsns[..]].concat();
        if has_any_record(wal_files, timeline, start_lsns.clone()).await? {
            let fork_lsn = format_lsn(lsn);
            tracing::warn!(
                timeline,
                fork_lsn,
                "the WAL has records behind a hole and beyond a fork"
            );
            // A primary's commit log and visibility maps can have their changes, and have no LSN that shows it.
            if read_page_lsns(context).is_some_and(|(led_timeline, _)| led_timeline == timeline) {
                return Ok(Some(Action::Copy { source }));
            }
            save_segments(context, wal_files, timeline, start_lsns).await?;
            for segment_lsn in later_lsns {
                let path = wal_files.get_path(&wal_files.format_name(timeline, segment_lsn));
                remove_path(&path)?;
                sync_parent(&path)?;
            }
            // The server may be waiting for the rest of a record that it has begun to read.
            action = Some(Action::Restart);
        } else if lsn == position.record_end_lsn {
            // The stream rewrites nothing before this fork, and a partial record is needed in `fork_segment`.
            continue;
        }
        // The stream can also repair the header of the fork's page, without which no record on it is found.
        (wal_files.read_files(move |files| clear_segment_from(files, point))).await?;
    }
    Ok(action)
}

/// Returns the start of each written segment of the timeline of `point` that begins after it.
async fn list_later_segments(wal_files: &WalFiles, point: WalEnd) -> Result<Vec<u64>> {
    let mut timelines = wal_files.list_written_segments().await?;
    let mut lsns = timelines.remove(&point.timeline).unwrap_or_default();
    lsns.retain(|lsn| *lsn > point.lsn);
    Ok(lsns)
}

async fn has_any_record(wal_files: &WalFiles, timeline: u32, start_lsns: Vec<u64>) -> Result<bool> {
    let find_record = move |files: &WalFiles| {
        let timelines = [(timeline, 0)];
        let mut reader = WalReader::new(files, &timelines);
        (start_lsns.into_iter()).try_fold(false, |is_found, lsn| {
            Ok(is_found || reader.has_record_from(lsn)?)
        })
    };
    wal_files.read_files(find_record).await
}

/// Copies the existing segments that have `lsns` into [`DIVERGED_WAL_DIRECTORY`].
async fn save_segments(
    context: &Context,
    wal_files: &WalFiles,
    timeline: u32,
    lsns: Vec<u64>,
) -> Result<()> {
    let directory = context.get_path(DIVERGED_WAL_DIRECTORY);
    tracing::warn!(path = %directory.display(), "keeping the diverged WAL; delete it when it is not needed");
    let (account, files) = (context.account.clone(), wal_files.clone());
    let copy_files = move || {
        create_private_directory(&directory, &account)?;
        for name in lsns.into_iter().map(|lsn| files.format_name(timeline, lsn)) {
            let path = files.get_path(&name);
            if let Some(contents) = skip_missing(read_file(&path)).with_path("read", &path)? {
                write_private_file(&directory.join(name), contents, &account)?;
            }
        }
        sync_parent(&directory)
    };
    let result = tokio::task::spawn_blocking(copy_files).await;
    result.with_path("copy", wal_files.get_path(""))?
}

/// Durably zeroes the segment that has `point`, if it exists, from there on. The server may have it open.
fn clear_segment_from(files: &WalFiles, point: WalEnd) -> io::Result<()> {
    let path = files.get_path(&files.format_name(point.timeline, point.lsn));
    let contents = skip_missing(read_file(&path))?.unwrap_or_default();
    let offset = point.lsn % files.segment_bytes;
    let suffix = contents.get(convert_size(offset)..).unwrap_or_default();
    let Some(last_index) = suffix.iter().rposition(|byte| *byte != 0) else {
        return Ok(());
    };
    let file = File::options()
        .write(true)
        .custom_flags(NO_FOLLOW)
        .open(path)?;
    file.write_all_at(&vec![0; last_index + 1], offset)?;
    file.sync_data()
}
