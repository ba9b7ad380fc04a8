//! Lists the WAL records that truncate or drop files.

use std::io;

use super::context::Context;
use super::process_group::ProcessGroup;
use super::timeline::format_lsn;
use super::wal_files::WalFiles;
use crate::error::{IoContext, Result};

const DUMP_PROGRAM: &str = "pg_waldump";
/// `pg_waldump` exits with 1 at the end of the WAL.
const SEARCH_SCRIPT: &str = r#"
{ "$0" -r Storage -r CLOG -r MultiXact -r Transaction -r Database "$@"; test $? -le 1 || printf '\nfailed\n'; } |
    grep -E '^failed$|desc: (TRUNCATE|DROP|CREATE_FILE_COPY)| rels:'
test $? -le 1"#;

/// Returns the line of `pg_waldump` for each such record in `files` from `start_lsn`, on `start_timeline`
/// and later timelines.
pub(super) async fn list_removal_records(
    context: &Context,
    files: &WalFiles,
    start_timeline: u32,
    start_lsn: u64,
) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for (timeline, mut lsns) in files
        .list_written_segments()
        .await?
        .split_off(&start_timeline)
    {
        lsns.retain(|lsn| lsn + files.segment_bytes > start_lsn);
        lsns.sort_unstable();
        // `pg_waldump` stops at a missing segment.
        for range in lsns.chunk_by(|lsn, next_lsn| lsn + files.segment_bytes == *next_lsn) {
            let mut command = context.create_command("sh");
            command.args(["-c", SEARCH_SCRIPT]);
            command.arg(context.program_directory.join(DUMP_PROGRAM));
            command.args(["--start", &format_lsn(start_lsn.max(range[0]))]);
            let path = files.get_path(&files.format_name(timeline, range[0]));
            command.arg(&path);
            command.arg(files.format_name(timeline, range[range.len() - 1]));
            let output = ProcessGroup::run_command(DUMP_PROGRAM, command).await?;
            if output.lines().any(|line| line == "failed") {
                let cause = io::Error::other("pg_waldump was killed, or did not start");
                return Err(cause).with_path("search the WAL from", path);
            }
            lines.extend(output.lines().map(str::to_owned));
        }
    }
    Ok(lines)
}
