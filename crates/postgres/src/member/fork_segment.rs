//! Supplies the WAL segment that PostgreSQL omits when a timeline forks inside a partial record.
//!
//! A standby whose WAL ends with a segment, and inside a record, streams the next timeline from
//! the following segment. The new primary has overwritten the record, so the standby
//! then needs the new timeline's version of the earlier segment. It lacks that file and panics,
//! after it has acknowledged WAL that it cannot replay.

use std::io;
use std::time::{Duration, Instant};

use clonesafe_faults::is_injected;

use super::context::Context;
use super::process_group::ProcessGroup;
use super::retained_wal::{merge_segments, read_file};
use super::wal_files::WalFiles;
use crate::election::{History, Incarnation, Position, Role, Status};
use crate::error::{IoContext, Result};
use crate::files::write_private_file;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A primary that a standby is to follow, and whose WAL it cannot receive yet.
pub(super) struct PendingUpstream {
    pub(super) source: Incarnation,
    /// The standby's position and the primary's status, unless the data was just rewound.
    fork: Option<(Position, Status)>,
    wal_files: WalFiles,
    retry_time: Instant,
}

impl PendingUpstream {
    pub(super) fn new(
        source: Incarnation,
        fork: Option<(Position, Status)>,
        wal_files: WalFiles,
    ) -> Self {
        Self {
            source,
            fork: fork.filter(|_| !is_injected("skip_fork_segment")),
            wal_files,
            retry_time: Instant::now(),
        }
    }

    /// Returns whether the standby may stream, because it has or does not need the segment. While
    /// copies keep failing, its replay stalls, and so the elector has it rebuilt.
    pub(super) async fn prepare_streaming(&mut self, context: &Context) -> bool {
        let Some((position, primary)) = &self.fork else {
            return true;
        };
        if Instant::now() < self.retry_time {
            return false;
        }
        let fetch = fetch_missing_segments(context, *position, primary, &self.wal_files);
        let cause = match tokio::time::timeout(FETCH_TIMEOUT, fetch).await {
            Ok(Ok(())) => return true,
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no answer within {FETCH_TIMEOUT:?}"),
        };
        tracing::warn!(cause, "cannot copy the segment in which the timeline forks");
        self.retry_time = Instant::now() + RETRY_DELAY;
        false
    }
}

/// Copies the primary's version of each segment that the local partial record fills. The files
/// decide, because a server that has restarted does not know how far its WAL extends past replay.
async fn fetch_missing_segments(
    context: &Context,
    position: Position,
    primary: &Status,
    wal_files: &WalFiles,
) -> Result<()> {
    let Role::Primary { history, .. } = &primary.role else {
        return Ok(());
    };
    let Some((_, fork_lsn)) = history.iter().find(|entry| entry.0 == position.timeline) else {
        return Ok(());
    };
    for number in fork_lsn / wal_files.segment_bytes.. {
        let end_lsn = (number + 1) * wal_files.segment_bytes;
        if !wal_files.has_page_before(position.timeline, end_lsn)? {
            break;
        }
        let timeline = find_timeline_before(end_lsn, primary.term, history);
        let name = wal_files.format_name(timeline, end_lsn - 1);
        let mut contents = fetch_segment(context, primary.incarnation.member_index, &name).await?;
        // Replay will not verify the primary's version of the records that this member has.
        let own_path = wal_files.get_path(&wal_files.format_name(position.timeline, end_lsn - 1));
        let own_bytes = (position.record_end_lsn).saturating_sub(end_lsn - wal_files.segment_bytes);
        let own_contents = read_file(&own_path).with_path("read", &own_path)?;
        merge_segments(
            &mut contents,
            &own_contents,
            own_bytes,
            wal_files.segment_bytes,
        );
        write_private_file(&wal_files.get_path(&name), contents, &context.account)?;
        tracing::info!(name, "copied the segment in which the timeline forks");
    }
    Ok(())
}

/// Returns the timeline that wrote the last byte before `end_lsn`, in the history of `term`.
fn find_timeline_before(end_lsn: u64, term: u32, history: &History) -> u32 {
    let later_forks = history.iter().filter(|(_, fork_lsn)| *fork_lsn >= end_lsn);
    later_forks.map(|entry| entry.0).min().unwrap_or(term)
}

async fn fetch_segment(context: &Context, primary_index: usize, name: &str) -> Result<Vec<u8>> {
    let mut command = context.create_client_command("psql", primary_index);
    if is_injected("fail_fork_segment_copy") {
        command.arg("--command=SELECT 1 / 0");
    }
    // The standby never streams this segment, so the primary must not add to it after the copy.
    command.args(["-XAtq", "--command=DO 'BEGIN PERFORM pg_switch_wal(); END'"]);
    command.arg(format!(
        "--command=SELECT encode(pg_read_binary_file('pg_wal/{name}'), 'hex')"
    ));
    command.arg("--set=ON_ERROR_STOP=1");
    let output = ProcessGroup::run_command("psql", command).await?;
    hex::decode(output.trim())
        .map_err(io::Error::other)
        .with_path("decode", name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_belongs_to_the_last_timeline_that_begins_in_it() {
        let history = vec![(5, 250), (4, 160), (2, 150)];
        let timelines = [200, 300].map(|end_lsn| find_timeline_before(end_lsn, 7, &history));
        assert_eq!(timelines, [5, 7]);
    }
}
