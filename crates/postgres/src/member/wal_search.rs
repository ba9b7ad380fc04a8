//! Searches the WAL with `pg_waldump`, and continues where the previous search ended.

use std::collections::BTreeMap;

use super::context::Context;
use super::process_group::ProcessGroup;
use super::timeline::format_lsn;
use super::wal_files::{DUMP_PROGRAM, WalFiles};
use crate::error::{PostgresError, Result};

/// Prints the lines that match its first argument. `pg_waldump` exits with 1 at the end of the WAL.
const SEARCH_SCRIPT: &str = r#"pattern=$1; shift
{ "$0" "$@"; test $? -le 1 || printf '\nfailed\n'; } | grep -E "^failed$|$pattern"
test $? -le 1"#;

/// Selects the records that shorten or remove files.
pub(super) const REMOVAL_FILTER: [&str; 6] = [
    "desc: (TRUNCATE|DROP|CREATE_FILE_COPY)| rels:",
    "--rmgr=Storage",
    "--rmgr=CLOG",
    "--rmgr=MultiXact",
    "--rmgr=Transaction",
    "--rmgr=Database",
];

pub(super) struct WalCursor {
    start_lsn: u64,
    /// The start of the last segment that was read, by timeline.
    last_lsns: BTreeMap<u32, u64>,
}

impl WalCursor {
    pub(super) fn new(start_lsn: u64) -> Self {
        Self {
            start_lsn,
            last_lsns: BTreeMap::new(),
        }
    }

    /// Returns the further records that match `filter`, a pattern followed by options of `pg_waldump`,
    /// or `None` if PostgreSQL has removed some of that WAL. Unless `is_forced`, it reads only
    /// timelines that have a further segment. A record can be returned repeatedly.
    pub(super) async fn search_records(
        &mut self,
        context: &Context,
        wal_files: &WalFiles,
        filter: &[&str],
        is_forced: bool,
    ) -> Result<Option<String>> {
        let (mut descriptions, mut last_lsns) = (String::new(), self.last_lsns.clone());
        for (timeline, mut lsns) in wal_files.list_written_segments(context).await? {
            wal_files.exclude_abandoned_segments(timeline, &mut lsns);
            let start_lsn = self.get_start_lsn(timeline, wal_files.segment_bytes);
            let lsns = lsns.iter().filter(|lsn| **lsn >= start_lsn);
            let Some((first_lsn, last_lsn)) = lsns.clone().min().zip(lsns.max()) else {
                continue;
            };
            if last_lsns.insert(timeline, *last_lsn) == Some(*last_lsn) && !is_forced {
                continue;
            }
            let mut command = context.create_command("sh");
            command.args(["-c", SEARCH_SCRIPT]);
            command.arg(context.program_directory.join(DUMP_PROGRAM));
            command.args(filter);
            if *first_lsn < self.start_lsn {
                command.arg(format!("--start={}", format_lsn(self.start_lsn)));
            }
            command.arg(wal_files.get_path(&wal_files.format_name(timeline, *first_lsn)));
            command.arg(wal_files.format_name(timeline, *last_lsn));
            descriptions += &ProcessGroup::run_command(DUMP_PROGRAM, command).await?;
        }
        if descriptions.lines().any(|line| line == "failed") {
            return Err(PostgresError::ProgramFailed {
                program: DUMP_PROGRAM.to_owned(),
                output: "it was killed, or did not start".to_owned(),
            });
        }
        // PostgreSQL removes the oldest segments first, so this also covers the time of the reads.
        // A gap after an older segment is damage, and must not end the checks.
        let newest_timeline = self.last_lsns.keys().max().copied().unwrap_or(0);
        let start_lsn = self.get_start_lsn(newest_timeline, wal_files.segment_bytes);
        let timelines = wal_files.list_written_segments(context).await?;
        let is_complete = timelines.values().flatten().any(|lsn| *lsn <= start_lsn);
        self.last_lsns = last_lsns;
        Ok(is_complete.then_some(descriptions))
    }

    /// A record that was incomplete in the last segment can start in the one before.
    fn get_start_lsn(&self, timeline: u32, segment_bytes: u64) -> u64 {
        let last_lsn = self.last_lsns.get(&timeline).copied().unwrap_or(0);
        (last_lsn.saturating_sub(segment_bytes)).max(self.start_lsn / segment_bytes * segment_bytes)
    }
}
