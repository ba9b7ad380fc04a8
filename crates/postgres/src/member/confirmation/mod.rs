//! Has a peer confirm data that a server has used without the page guard, as before an upgrade.
//!
//! The first page maps accept the files as they are. Replay restores each page that has changed since the
//! last checkpoint. A peer whose checkpoint is no older has all other pages in its files.

mod pages;
mod removals;

use std::time::Duration;

use tokio::time::timeout;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row};

use super::context::{Context, DATA_DIRECTORY};
use super::control_data::{parse_field, run_controldata};
use super::process_group::ProcessGroup;
use super::retained_wal::find_retained_wal;
use super::timeline::{format_lsn, parse_history, parse_lsn, read_history};
use super::wal_files::WalFiles;
use crate::election::{History, MEMBER_COUNT};
use crate::error::{IoContext, PostgresError, Result};
use crate::files::write_private_file;
use crate::restore::settings::LABEL_FILE;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);
const CHECKPOINT_SQL: &str = "SELECT timeline_id, (redo_lsn - '0/0')::bigint,
    (checkpoint_lsn - '0/0')::bigint FROM pg_control_checkpoint()";

/// The result of a comparison with the peers.
pub(super) enum Comparison {
    Confirmed,
    /// Both peers have a change that this member lacks, or neither can ever confirm its data.
    LostPage(String),
    /// Describes a difference from the only usable peer, which may be the member that has lost a write.
    Disputed(String),
    /// The next start replays from a peer's checkpoint, so that this peer can confirm the other pages.
    RestartRequired,
    NoUsablePeer,
}

/// The local files must have every change before `redo_lsn`, and the entries below these IDs.
struct LocalCheckpoint {
    timeline: u32,
    redo_lsn: u64,
    oldest_active_xid: u32,
    /// Has the epoch in its upper 32 bits.
    next_xid: u64,
    next_multixact_id: u32,
    next_multixact_offset: u64,
    /// Whether `pg_control` has a minimum recovery point, at which a repeated replay is consistent.
    is_in_archive_recovery: bool,
}

impl LocalCheckpoint {
    async fn read_control_file(context: &Context) -> Result<Self> {
        let text = run_controldata(context).await?;
        let parse_id = |label| {
            parse_field(&text, label, |value| {
                value.rsplit(':').next()?.parse::<u32>().ok()
            })
        };
        Ok(Self {
            timeline: parse_id("Latest checkpoint's TimeLineID:")?,
            redo_lsn: parse_field(&text, "Latest checkpoint's REDO location:", parse_lsn)?,
            oldest_active_xid: match parse_id("Latest checkpoint's oldestActiveXID:")? {
                0 => parse_id("Latest checkpoint's NextXID:")?,
                xid => xid,
            },
            next_xid: parse_field(&text, "Latest checkpoint's NextXID:", |value| {
                let (epoch, xid) = value.split_once(':')?;
                Some(epoch.parse::<u64>().ok()? << 32 | xid.parse::<u64>().ok()?)
            })?,
            next_multixact_id: parse_id("Latest checkpoint's NextMultiXactId:")?,
            next_multixact_offset: parse_field(
                &text,
                "Latest checkpoint's NextMultiOffset:",
                |value| value.parse().ok(),
            )?,
            is_in_archive_recovery: text.contains("in archive recovery"),
        })
    }
}

/// A session on a peer's server, and the checkpoint that this server has just completed.
struct Peer {
    member_index: usize,
    client: Client,
    timeline: u32,
    redo_lsn: u64,
    checkpoint_lsn: u64,
}

impl Peer {
    async fn request_checkpoint(context: &Context, peer_index: usize) -> Result<Self> {
        let client = limit_request(CONNECT_TIMEOUT, context.connect_member(peer_index)).await?;
        limit_request(QUERY_TIMEOUT, client.batch_execute("CHECKPOINT")).await?;
        let row = limit_request(QUERY_TIMEOUT, client.query_one(CHECKPOINT_SQL, &[])).await?;
        Ok(Self {
            member_index: peer_index,
            client,
            timeline: row.get::<_, i32>(0).cast_unsigned(),
            redo_lsn: row.get::<_, i64>(1).cast_unsigned(),
            checkpoint_lsn: row.get::<_, i64>(2).cast_unsigned(),
        })
    }

    async fn query_rows(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>> {
        limit_request(QUERY_TIMEOUT, self.client.query(sql, parameters)).await
    }

    /// Reads up to `length` bytes of the file at `path`. They can have rows, so this needs `psql`'s TLS.
    async fn fetch_bytes(
        &self,
        context: &Context,
        path: &str,
        offset: usize,
        length: usize,
    ) -> Result<Vec<u8>> {
        let mut command = context.create_client_command("psql", self.member_index);
        let literal = path.replace('\'', "''");
        command.arg("-XAtc").arg(format!(
            "SELECT encode(pg_read_binary_file('{literal}', {offset}, {length}, true), 'hex')"
        ));
        let output = timeout(QUERY_TIMEOUT, ProcessGroup::run_command("psql", command));
        let output = output.await.with_path("fetch", path)??;
        hex::decode(output.trim())
            .map_err(|error| PostgresError::ServerRequestFailed(error.to_string()))
    }

    /// Returns the LSN up to which this peer's timeline has the same WAL as the local `timeline`.
    async fn find_fork_lsn(&self, context: &Context, timeline: u32) -> Result<Option<u64>> {
        let history: Option<History> = match self.timeline.cmp(&timeline) {
            std::cmp::Ordering::Equal => return Ok(Some(u64::MAX)),
            std::cmp::Ordering::Less => read_history(context, timeline)?,
            std::cmp::Ordering::Greater => {
                let path = format!("pg_wal/{:08X}.history", self.timeline);
                let rows = self.query_rows("SELECT pg_read_file($1)", &[&path]).await?;
                parse_history(rows[0].get(0))
            }
        };
        let mut forks = history.into_iter().flatten();
        Ok((forks.find(|(id, _)| *id == timeline.min(self.timeline))).map(|(_, lsn)| lsn))
    }
}

async fn limit_request<T>(
    duration: Duration,
    request: impl Future<Output = std::result::Result<T, tokio_postgres::Error>>,
) -> Result<T> {
    let cause = |_| PostgresError::ServerRequestFailed(format!("no answer within {duration:?}"));
    Ok(timeout(duration, request).await.map_err(cause)??)
}

/// Compares the files of the local server, which must not stream, with those of each peer that answers.
/// One confirmation suffices, because only one of two disks is faulty. `can_confirm` takes a peer's index.
pub(super) async fn compare_with_peers(
    context: &Context,
    wal_files: &WalFiles,
    can_confirm: impl Fn(usize) -> bool,
) -> Result<Comparison> {
    let label_path = context.get_path(DATA_DIRECTORY).join(LABEL_FILE);
    // The server removes the label once `pg_control` has its checkpoint.
    if label_path.exists() {
        return Ok(Comparison::NoUsablePeer);
    }
    let checkpoint = LocalCheckpoint::read_control_file(context).await?;
    let (mut result, mut earlier_checkpoint) = (Comparison::NoUsablePeer, None);
    let mut earlier_peer_count = 0;
    for peer_index in context.list_peer_indexes() {
        let is_eligible = can_confirm(peer_index);
        let comparison = async {
            let peer = Peer::request_checkpoint(context, peer_index).await?;
            let Some(fork_lsn) = peer.find_fork_lsn(context, checkpoint.timeline).await? else {
                return Ok(false);
            };
            if peer.timeline < checkpoint.timeline
                || peer.redo_lsn < checkpoint.redo_lsn.min(fork_lsn)
            {
                earlier_peer_count += 1;
                let start = (peer.redo_lsn, peer.checkpoint_lsn, peer.timeline);
                earlier_checkpoint = earlier_checkpoint.max((start.1 < fork_lsn).then_some(start));
                return Ok(false);
            }
            let Some(page) =
                pages::find_lost_page(context, wal_files, &peer, &checkpoint, fork_lsn).await?
            else {
                return Ok(true);
            };
            let description =
                format!("{page} is missing, zeroed, or older than on member {peer_index}");
            result = match result {
                Comparison::Disputed(_) => Comparison::LostPage(description),
                _ => Comparison::Disputed(format!(
                    "no peer has confirmed the data, and {page} differs on member {peer_index}"
                )),
            };
            Ok::<_, PostgresError>(false)
        };
        match comparison.await {
            Ok(true) if is_eligible && can_confirm(peer_index) => return Ok(Comparison::Confirmed),
            Ok(_) => {}
            Err(error) => {
                tracing::info!(peer_index, %error, "cannot compare the data with a peer's")
            }
        }
    }
    let wal = find_retained_wal(context, wal_files).await?;
    match earlier_checkpoint.zip(wal) {
        Some(((redo_lsn, checkpoint_lsn, timeline), wal))
            if wal.start_lsn <= redo_lsn && checkpoint.is_in_archive_recovery =>
        {
            // `pg_rewind` writes the same label, for data that is likewise newer than that checkpoint.
            let label = format!(
                "START WAL LOCATION: {} (file {})\nCHECKPOINT LOCATION: {}\n\
                 BACKUP METHOD: pg_rewind\nBACKUP FROM: standby\n",
                format_lsn(redo_lsn),
                wal_files.format_name(timeline, redo_lsn),
                format_lsn(checkpoint_lsn),
            );
            write_private_file(&label_path, label, &context.account)?;
            Ok(Comparison::RestartRequired)
        }
        // The local WAL is then replayed on a copy of a peer.
        Some(((redo_lsn, ..), wal))
            if wal.start_lsn > redo_lsn && earlier_peer_count == MEMBER_COUNT - 1 =>
        {
            Ok(Comparison::LostPage(
                "no peer has confirmed the data, and the WAL since their checkpoints is gone"
                    .to_owned(),
            ))
        }
        _ => Ok(result),
    }
}
