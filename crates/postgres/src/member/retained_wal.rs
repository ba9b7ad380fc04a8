//! Carries the WAL of unusable data over to a copy of a peer that has less.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use clonesafe_page_guard::skip_missing;

use super::context::{Context, DATA_DIRECTORY};
use super::flush_record::{NO_FOLLOW, read_lsn_record};
use super::timeline::read_history;
use super::wal_end::find_last_record;
use super::wal_files::WalFiles;
use super::wal_reader::convert_size;
use crate::election::{Position, RetainedWal, WalEnd};
use crate::error::{IoContext, PostgresError, Result};
use crate::files::write_private_file;
use crate::initdb::STAGING_DIRECTORY;

/// Marks a copy that has WAL of its own, and has the position that its replay must reach. The path is
/// relative to the data directory. Because of its name's prefix, `pg_basebackup` omits it and
/// `pg_rewind` removes it.
pub(super) const REPAIR_MARKER: &str = "global/pgsql_tmp_clonesafe_retained_wal";

/// Returns `None` if the member has no WAL. No server may be running.
pub(super) async fn find_retained_wal(
    context: &Context,
    wal_files: &WalFiles,
) -> Result<Option<RetainedWal>> {
    let directory = wal_files.get_path("");
    if !directory.try_exists().with_path("find", &directory)? {
        return Ok(None);
    }
    let Some((timeline, mut start_lsn)) = find_last_segment(wal_files).await? else {
        return Ok(None);
    };
    let timelines = wal_files.list_written_segments().await?;
    while let Some(lsn) = start_lsn.checked_sub(wal_files.segment_bytes)
        && timelines.values().any(|lsns| lsns.contains(&lsn))
    {
        start_lsn = lsn;
    }
    Ok(Some(RetainedWal {
        start_lsn,
        timeline,
        // Without a history, only data on the same timeline is continued.
        history: read_history(context, timeline)
            .unwrap_or(None)
            .unwrap_or_default(),
    }))
}

/// Appends the member's WAL to that of the staged copy, whose replay then reaches all its valid records.
pub(super) async fn append_retained_wal(context: &Context, wal_files: &WalFiles) -> Result<()> {
    let staged_files = wal_files.relocate(&context.get_path(STAGING_DIRECTORY));
    let staged_end = find_last_segment(&staged_files).await?;
    let retained_wal = find_retained_wal(context, wal_files).await?;
    let is_continued = |((timeline, lsn), wal): &((u32, u64), RetainedWal)| {
        *timeline > wal.timeline || *lsn >= wal.start_lsn
    };
    let Some(((staged_timeline, staged_lsn), wal)) =
        staged_end.zip(retained_wal).filter(is_continued)
    else {
        return Err(PostgresError::ProgramFailed {
            program: "pg_basebackup".to_owned(),
            output: "the copy ends before this member's WAL starts".to_owned(),
        });
    };
    let timelines = wal_files.list_written_segments().await?;
    let fork = wal.history.iter().find(|entry| entry.0 == staged_timeline);
    let mut copies = Vec::new();
    for (timeline, lsn) in select_segments(&timelines, staged_timeline, staged_lsn) {
        // A later timeline's first segment repeats the staged one up to the fork.
        let shared_bytes = match timeline == staged_timeline {
            true => wal_files.segment_bytes,
            false => fork.map_or(0, |(_, fork_lsn)| fork_lsn.saturating_sub(lsn)),
        };
        let staged_path = staged_files.get_path(&wal_files.format_name(staged_timeline, lsn));
        let name = wal_files.format_name(timeline, lsn);
        copies.push((name, Some((staged_path, shared_bytes))));
    }
    let histories = (staged_timeline + 1..=wal.timeline).map(|id| format!("{id:08X}.history"));
    let histories = histories.filter(|name| wal_files.get_path(name).exists());
    copies.extend(histories.map(|name| (name, None)));
    let marker_path = context.get_path(STAGING_DIRECTORY).join(REPAIR_MARKER);
    let marker = match find_last_record(wal_files).await {
        Some(WalEnd { timeline, lsn }) => format!("{timeline} {lsn}"),
        None => String::new(),
    };
    let (account, files) = (context.account.clone(), wal_files.clone());
    let copy_files = move || {
        // Later timelines come first, while the staged segments that they repeat are unchanged.
        for (name, staged_segment) in copies.into_iter().rev() {
            let path = files.get_path(&name);
            let mut contents = read_file(&path).with_path("read", &path)?;
            if let Some((path, shared_bytes)) = staged_segment {
                let staged = skip_missing(read_file(&path)).with_path("read", &path)?;
                let staged = staged.unwrap_or_default();
                merge_segments(&mut contents, &staged, shared_bytes, files.segment_bytes);
            }
            write_private_file(&staged_files.get_path(&name), contents, &account)?;
        }
        write_private_file(&marker_path, marker, &account)
    };
    let result = tokio::task::spawn_blocking(copy_files).await;
    result.with_path("copy", wal_files.get_path(""))?
}

/// Returns the segments that continue a copy whose last one starts at `staged_lsn`. A later timeline can
/// fork before that segment, if it has only a part of a record.
fn select_segments(
    timelines: &BTreeMap<u32, Vec<u64>>,
    staged_timeline: u32,
    staged_lsn: u64,
) -> impl Iterator<Item = (u32, u64)> {
    let segments = (timelines.iter()).flat_map(|(id, lsns)| lsns.iter().map(|lsn| (*id, *lsn)));
    segments.filter(move |segment| *segment >= (staged_timeline, staged_lsn))
}

/// Returns whether replay ends at `position` before a valid record of the WAL that was appended.
pub(super) fn is_repair_incomplete(context: &Context, position: Position) -> bool {
    let path = context.get_path(DATA_DIRECTORY).join(REPAIR_MARKER);
    // A timeline's first segment also has records of the previous one.
    read_lsn_record(&path).is_some_and(|(timeline, lsn)| {
        position.timeline <= timeline && position.record_end_lsn < lsn
    })
}

/// Returns the newest timeline and the LSN at which its last written segment starts.
async fn find_last_segment(wal_files: &WalFiles) -> Result<Option<(u32, u64)>> {
    let timelines = wal_files.list_written_segments().await?.into_iter();
    let segments = timelines.filter_map(|(id, lsns)| Some((id, lsns.into_iter().max()?)));
    Ok(segments.max())
}

pub(super) fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    let (mut bytes, mut options) = (Vec::new(), File::options());
    (options.read(true).custom_flags(NO_FOLLOW).open(path)?).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Overwrites the start of `contents` with the first `shared_bytes` of `staged`, without its trailing
/// zeros. Those bytes were verified, and `contents` may be damaged there.
pub(super) fn merge_segments(
    contents: &mut Vec<u8>,
    staged: &[u8],
    shared_bytes: u64,
    segment_bytes: u64,
) {
    let last_index = staged.iter().rposition(|byte| *byte != 0);
    let length = last_index.map_or(0, |index| index + 1);
    let length = length.min(convert_size(shared_bytes.min(segment_bytes)));
    contents.resize(convert_size(segment_bytes), 0);
    contents[..length].copy_from_slice(&staged[..length]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn staged_bytes_replace_the_members_own_up_to_their_end_or_the_fork() {
        for (shared_bytes, expected) in [
            (0, [9, 9, 9, 9, 0]),
            (2, [1, 0, 9, 9, 0]),
            (7, [1, 0, 1, 9, 0]),
        ] {
            let mut contents = vec![9; 4];
            merge_segments(&mut contents, &[1, 0, 1, 0, 0], shared_bytes, 5);
            assert_eq!(contents, expected, "{shared_bytes} shared bytes");
        }
    }

    #[test]
    fn later_timeline_is_copied_from_its_fork_even_before_the_last_staged_segment() {
        let timelines = BTreeMap::from([(1, vec![0]), (2, vec![10, 20]), (3, vec![10, 20, 30])]);
        let segments: Vec<_> = select_segments(&timelines, 2, 20).collect();
        assert_eq!(segments, [(2, 20), (3, 10), (3, 20), (3, 30)]);
    }
}
