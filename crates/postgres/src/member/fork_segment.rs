//! Supplies the WAL segment that PostgreSQL omits when a timeline forks inside a partial record.
//!
//! A standby whose WAL ends with a segment, and inside a record, streams the next timeline from
//! the following segment. The new primary has overwritten the record, so the standby
//! then needs the new timeline's version of the earlier segment. It lacks that file and panics,
//! after it has acknowledged WAL that it cannot replay.

use std::io;
use std::time::{Duration, Instant};

use clonesafe_faults::is_injected;

use super::context::{Context, DATA_DIRECTORY};
use super::data::read_wal_segment_bytes;
use super::process_group::ProcessGroup;
use crate::election::{Position, Role, Status};
use crate::error::{IoContext, Result};
use crate::files::write_private_file;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Every segment size is a multiple of it.
const MIN_SEGMENT_BYTES: u64 = 1 << 20;

/// A primary that a standby is to follow, and whose WAL it cannot receive yet.
pub(super) struct PendingUpstream {
    pub(super) primary_index: usize,
    /// The standby's position and the primary's status, if the standby may lack the segment.
    fork: Option<(Position, Status)>,
    retry_time: Instant,
}

impl PendingUpstream {
    pub(super) fn new(primary_index: usize, fork: Option<(Position, Status)>) -> Self {
        let is_at_segment_end = |(position, _): &(Position, Status)| {
            position.flushed_lsn.is_multiple_of(MIN_SEGMENT_BYTES)
        };
        Self {
            primary_index,
            fork: fork.filter(|fork| is_at_segment_end(fork) && !is_injected("skip_fork_segment")),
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
        let fetch = fetch_missing_segment(context, *position, primary);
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

async fn fetch_missing_segment(
    context: &Context,
    position: Position,
    primary: &Status,
) -> Result<()> {
    let segment_bytes = read_wal_segment_bytes(context).await?;
    if let Some(name) = find_missing_segment(position, primary, segment_bytes) {
        copy_segment(context, primary.incarnation.member_index, &name).await?;
        tracing::info!(name, "copied the segment in which the timeline forks");
    }
    Ok(())
}

fn find_missing_segment(
    position: Position,
    primary: &Status,
    segment_bytes: u64,
) -> Option<String> {
    let Role::Primary { history, .. } = &primary.role else {
        return None;
    };
    let &(parent_timeline, fork_lsn) = history.first()?;
    let segment_number = fork_lsn / segment_bytes;
    let is_missing = parent_timeline == position.timeline
        && position.replayed_lsn <= fork_lsn
        && position.flushed_lsn == (segment_number + 1) * segment_bytes;
    is_missing.then(|| format_segment_name(primary.term.into(), segment_number, segment_bytes))
}

fn format_segment_name(timeline: u64, number: u64, segment_bytes: u64) -> String {
    let segments_per_log_id = (1 << 32) / segment_bytes;
    let (log_id, index) = (number / segments_per_log_id, number % segments_per_log_id);
    format!("{timeline:08X}{log_id:08X}{index:08X}")
}

async fn copy_segment(context: &Context, primary_index: usize, name: &str) -> Result<()> {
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
    let path = context.get_path(DATA_DIRECTORY).join("pg_wal").join(name);
    let contents = hex::decode(output.trim())
        .map_err(io::Error::other)
        .with_path("decode", &path)?;
    write_private_file(&path, contents, &context.account)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_name_depends_on_the_segment_size() {
        let lsn = 0x1_2340_0000;
        let names = [2 << 20, 16 << 20].map(|bytes| format_segment_name(3, lsn / bytes, bytes));
        assert_eq!(
            names,
            ["00000003000000010000011A", "000000030000000100000023"]
        );
    }
}
