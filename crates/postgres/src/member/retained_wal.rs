//! Carries the WAL of unusable data over to a copy of a peer that has less.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use super::context::Context;
use super::flush_record::NO_FOLLOW;
use super::timeline::read_history;
use super::wal_files::WalFiles;
use crate::election::RetainedWal;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::write_private_file;
use crate::initdb::STAGING_DIRECTORY;

/// Marks a copy that has WAL of its own, relative to the data directory. Because of its name's
/// prefix, `pg_basebackup` omits it and `pg_rewind` removes it.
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
    let Some((timeline, mut start_lsn)) = find_last_segment(context, wal_files).await? else {
        return Ok(None);
    };
    let timelines = wal_files.list_written_segments(context).await?;
    while let Some(lsn) = start_lsn.checked_sub(wal_files.segment_bytes)
        && timelines.values().any(|lsns| lsns.contains(&lsn))
    {
        start_lsn = lsn;
    }
    Ok(Some(RetainedWal {
        start_lsn,
        timeline,
        // Without a history, only data on the same timeline is continued.
        history: read_history(context, timeline).unwrap_or_default(),
    }))
}

/// Appends the member's WAL to that of the staged copy, whose replay then reaches all its valid records.
pub(super) async fn append_retained_wal(context: &Context, wal_files: &WalFiles) -> Result<()> {
    let staged_files = wal_files.relocate(&context.get_path(STAGING_DIRECTORY));
    let staged_end = find_last_segment(context, &staged_files).await?;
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
    let timelines = wal_files.list_written_segments(context).await?;
    let segments = timelines.range(staged_timeline..).flat_map(|(id, lsns)| {
        let lsns = lsns.iter().filter(|lsn| **lsn >= staged_lsn);
        lsns.map(|lsn| wal_files.format_name(*id, *lsn))
    });
    let histories = (staged_timeline + 1..=wal.timeline).map(|id| format!("{id:08X}.history"));
    let histories = histories.filter(|name| wal_files.get_path(name).exists());
    let paths: Vec<_> = (segments.chain(histories))
        .map(|name| (wal_files.get_path(&name), staged_files.get_path(&name)))
        .collect();
    let marker_path = context.get_path(STAGING_DIRECTORY).join(REPAIR_MARKER);
    let account = context.account.clone();
    let copy_files = move || {
        for (source, target) in paths {
            let contents = merge_files(&source, &target).with_path("read", &source)?;
            write_private_file(&target, contents, &account)?;
        }
        write_private_file(&marker_path, "", &account)
    };
    let result = tokio::task::spawn_blocking(copy_files).await;
    result.with_path("copy", wal_files.get_path(""))?
}

/// Returns the newest timeline and the LSN at which its last written segment starts.
async fn find_last_segment(context: &Context, wal_files: &WalFiles) -> Result<Option<(u32, u64)>> {
    let timelines = wal_files.list_written_segments(context).await?.into_iter();
    let segments = timelines.filter_map(|(id, lsns)| Some((id, lsns.into_iter().max()?)));
    Ok(segments.max())
}

/// Returns `target`, if it exists, with the bytes of `source` in place of its trailing zeros. The
/// copy needs its own WAL to become consistent, and `source` may be damaged in that range.
fn merge_files(source: &Path, target: &Path) -> io::Result<Vec<u8>> {
    let read_file = |path: &Path| -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let mut options = File::options();
        (options.read(true).custom_flags(NO_FOLLOW).open(path)?).read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    let mut contents = read_file(source)?;
    if fs::exists(target)? {
        let staged = read_file(target)?;
        let length = staged
            .iter()
            .rposition(|byte| *byte != 0)
            .map_or(0, |index| index + 1);
        contents.resize(staged.len(), 0);
        contents[..length].copy_from_slice(&staged[..length]);
    }
    Ok(contents)
}
