//! Has a peer confirm data that a server has used without the page guard, as before an upgrade.
//!
//! The first page maps accept the files as they are. Replay restores each page that has changed since the
//! last checkpoint. A peer whose checkpoint is no older has all other pages in its files.

mod marker;
mod pages;
mod removals;

use std::time::Duration;

use tokio::time::timeout;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row};

pub(super) use self::marker::{is_unconfirmed, record_confirmation, update_marker};
pub(super) use self::pages::parse_page_lsn;
use super::context::Context;
use super::control_data::{parse_field, run_controldata};
use super::process_group::ProcessGroup;
use super::timeline::{parse_history, parse_lsn};
use super::wal_files::WalFiles;
use crate::error::{IoContext, PostgresError, Result};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);
const CHECKPOINT_SQL: &str =
    "SELECT timeline_id, (redo_lsn - '0/0')::bigint FROM pg_control_checkpoint()";

/// The result of a comparison with the peers.
pub(super) enum Comparison {
    Confirmed,
    /// Both peers have a change that this member lacks, or a history without its timeline.
    LostPage(String),
    /// Describes a difference from the only usable peer, which may be the member that has lost a write.
    Disputed(Difference),
    NoUsablePeer,
}

pub(super) struct Difference {
    pub(super) description: String,
    /// Whether a current peer has a change that this member lacks, so that a copy loses no page.
    pub(super) is_local_loss: bool,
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
        })
    }
}

/// A session on a peer's server, and the checkpoint that this server has just completed.
struct Peer {
    member_index: usize,
    client: Client,
    timeline: u32,
    redo_lsn: u64,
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
    async fn find_fork_lsn(&self, timeline: u32) -> Result<Option<u64>> {
        if self.timeline == timeline {
            return Ok(Some(u64::MAX));
        }
        let path = format!("pg_wal/{:08X}.history", self.timeline);
        let rows = self.query_rows("SELECT pg_read_file($1)", &[&path]).await?;
        let mut forks = parse_history(rows[0].get(0)).into_iter().flatten();
        Ok(forks.find(|(id, _)| *id == timeline).map(|(_, lsn)| lsn))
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
    let checkpoint = LocalCheckpoint::read_control_file(context).await?;
    let mut result = Comparison::NoUsablePeer;
    for peer_index in context.list_peer_indexes() {
        let is_eligible = can_confirm(peer_index);
        match compare_with_peer(context, wal_files, &checkpoint, peer_index).await {
            Ok(Comparison::Confirmed) if is_eligible && can_confirm(peer_index) => {
                return Ok(Comparison::Confirmed);
            }
            Ok(Comparison::Disputed(mut difference)) => {
                difference.is_local_loss &= is_eligible;
                result = match result {
                    Comparison::Disputed(_) => Comparison::LostPage(difference.description),
                    _ => Comparison::Disputed(difference),
                }
            }
            Ok(_) => {}
            Err(error) => {
                tracing::info!(peer_index, %error, "cannot compare the data with a peer's")
            }
        }
    }
    Ok(result)
}

async fn compare_with_peer(
    context: &Context,
    wal_files: &WalFiles,
    checkpoint: &LocalCheckpoint,
    peer_index: usize,
) -> Result<Comparison> {
    let peer = Peer::request_checkpoint(context, peer_index).await?;
    if peer.timeline < checkpoint.timeline {
        return Ok(Comparison::NoUsablePeer);
    }
    let difference = match peer.find_fork_lsn(checkpoint.timeline).await? {
        None => Some(Difference {
            description: format!("timeline {}", checkpoint.timeline),
            is_local_loss: true,
        }),
        Some(fork_lsn) if peer.redo_lsn < checkpoint.redo_lsn.min(fork_lsn) => {
            return Ok(Comparison::NoUsablePeer);
        }
        Some(fork_lsn) => {
            pages::find_lost_page(context, wal_files, &peer, checkpoint, fork_lsn).await?
        }
    };
    Ok(difference.map_or(Comparison::Confirmed, |mut difference| {
        difference.description += &format!(" differs on member {peer_index}");
        Comparison::Disputed(difference)
    }))
}
