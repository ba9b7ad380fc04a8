//! Supplies the WAL segment that PostgreSQL omits when a timeline forks inside a partial record.
//!
//! A standby whose WAL ends with a segment, and inside a record, streams the next timeline from
//! the following segment. The new primary has overwritten the record, so the standby
//! then needs the new timeline's version of the earlier segment. It lacks that file and panics,
//! after it has acknowledged WAL that it cannot replay.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clonesafe_faults::is_injected;

use super::context::{Context, DATA_DIRECTORY};
use super::process_group::ProcessGroup;
use crate::election::{History, Position, Role, Status};
use crate::error::{IoContext, Result};
use crate::files::write_private_file;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const WAL_PAGE_BYTES: u64 = 8192;
/// The offset of `xlp_pageaddr`, the LSN of a WAL page, in that page's header.
const PAGE_ADDRESS_OFFSET: u64 = 8;

/// A primary that a standby is to follow, and whose WAL it cannot receive yet.
pub(super) struct PendingUpstream {
    pub(super) primary_index: usize,
    /// The standby's position and the primary's status, unless the data was just rewound.
    fork: Option<(Position, Status)>,
    segment_bytes: u64,
    retry_time: Instant,
}

impl PendingUpstream {
    pub(super) fn new(
        primary_index: usize,
        fork: Option<(Position, Status)>,
        segment_bytes: u64,
    ) -> Self {
        Self {
            primary_index,
            fork: fork.filter(|_| !is_injected("skip_fork_segment")),
            segment_bytes,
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
        let fetch = fetch_missing_segments(context, *position, primary, self.segment_bytes);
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
    segment_bytes: u64,
) -> Result<()> {
    let Role::Primary { history, .. } = &primary.role else {
        return Ok(());
    };
    let Some((_, fork_lsn)) = history.iter().find(|entry| entry.0 == position.timeline) else {
        return Ok(());
    };
    for number in fork_lsn / segment_bytes.. {
        let end_lsn = (number + 1) * segment_bytes;
        let local_name = format_segment_name(position.timeline.into(), number, segment_bytes);
        let path = get_segment_path(context, &local_name);
        if !has_last_page(&path, end_lsn, segment_bytes).with_path("read", &path)? {
            break;
        }
        let timeline = find_timeline_before(end_lsn, primary.term, history);
        let name = format_segment_name(timeline.into(), number, segment_bytes);
        copy_segment(context, primary.incarnation.member_index, &name).await?;
        tracing::info!(name, "copied the segment in which the timeline forks");
    }
    Ok(())
}

/// Returns whether the WAL in the file at `path` reaches the page that ends at `end_lsn`. In a new or
/// recycled file, that page has another address.
fn has_last_page(path: &Path, end_lsn: u64, segment_bytes: u64) -> io::Result<bool> {
    let file = match File::open(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(false),
        file => file?,
    };
    let mut address = [0; size_of::<u64>()];
    file.read_exact_at(
        &mut address,
        segment_bytes - WAL_PAGE_BYTES + PAGE_ADDRESS_OFFSET,
    )?;
    Ok(u64::from_ne_bytes(address) == end_lsn - WAL_PAGE_BYTES)
}

/// Returns the timeline that wrote the last byte before `end_lsn`, in the history of `term`.
fn find_timeline_before(end_lsn: u64, term: u32, history: &History) -> u32 {
    let later_forks = history.iter().filter(|(_, fork_lsn)| *fork_lsn >= end_lsn);
    later_forks.map(|entry| entry.0).min().unwrap_or(term)
}

fn get_segment_path(context: &Context, name: &str) -> PathBuf {
    context.get_path(DATA_DIRECTORY).join("pg_wal").join(name)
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
    let path = get_segment_path(context, name);
    let contents = hex::decode(output.trim())
        .map_err(io::Error::other)
        .with_path("decode", &path)?;
    write_private_file(&path, contents, &context.account)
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
