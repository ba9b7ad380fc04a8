//! Finds how much WAL a member has without its server, which may fail or replay for a long time.

use super::context::Context;
use super::flush_record::read_flushed_lsn;
use super::page_lsns::read_page_lsns;
use super::process_group::ProcessGroup;
use super::timeline::parse_lsn;
use super::wal_files::{DUMP_PROGRAM, WalFiles};
use crate::election::WalEnd;
use crate::error::PostgresError;

/// Returns `None` if the files do not show it. No server may be running.
pub(super) async fn find_wal_end(context: &Context, wal_files: &WalFiles) -> Option<WalEnd> {
    let (WalEnd { timeline, lsn }, _) = find_last_record(context, wal_files).await?;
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

/// Returns the end of the WAL files, and whether it is inside a valid record. Otherwise it is the end
/// of a segment, which can be inside a partial record.
pub(super) async fn find_last_record(
    context: &Context,
    wal_files: &WalFiles,
) -> Option<(WalEnd, bool)> {
    let mut timelines = wal_files.list_written_segments(context).await.ok()?;
    let (timeline, mut lsns) = timelines.pop_last()?;
    lsns.sort_unstable();
    // The last complete record can start in the segment before the last one.
    let (first_lsn, last_lsn) = (*lsns.get(lsns.len().saturating_sub(2))?, *lsns.last()?);
    let mut command = context.create_command(context.program_directory.join(DUMP_PROGRAM));
    command.arg("--quiet");
    command.arg(wal_files.get_path(&wal_files.format_name(timeline, first_lsn)));
    command.arg(wal_files.format_name(timeline, last_lsn));
    let (lsn, is_record) = match ProcessGroup::run_command(DUMP_PROGRAM, command).await {
        Ok(_) => (last_lsn + wal_files.segment_bytes, false),
        // The message has the start of the last valid record. Any other failure is no evidence.
        Err(PostgresError::ProgramFailed { output, .. }) => {
            let text = output.split_once("error in WAL record at ")?.1;
            let lsn = parse_lsn(text.split_once(':')?.0).filter(|lsn| *lsn >= first_lsn)?;
            (lsn + 1, true)
        }
        Err(_) => return None,
    };
    Some((WalEnd { timeline, lsn }, is_record))
}
