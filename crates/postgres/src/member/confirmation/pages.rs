//! Finds a change that a peer's files have, and the local files lack.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use clonesafe_page_guard::{is_unreadable, parse_relation_path, skip_missing};
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::removals::Removals;
use super::{Difference, LocalCheckpoint, Peer, QUERY_TIMEOUT};
use crate::error::{IoContext, Result};
use crate::member::context::{Context, DATA_DIRECTORY};
use crate::member::wal_files::WalFiles;

const PAGE_BYTES: usize = 8192;
const CHUNK_BYTES: usize = 1024 * PAGE_BYTES;
type Page = [u8; PAGE_BYTES];

/// Omits temporary tables, and the maps of free space and visibility.
const FILES_SQL: &str = r"
    WITH RECURSIVE files (path) AS (
        SELECT unnest('{base,global,pg_tblspc,pg_xact,pg_multixact}'::text[])
        UNION ALL
        SELECT path || '/' || pg_ls_dir(path, true, false) FROM files
        WHERE (pg_stat_file(path, true)).isdir AND path !~ 'pgsql_tmp')
    SELECT path FROM files
    WHERE path ~ '/[0-9A-F]+(_init)?(\.\d+)?$' AND NOT (pg_stat_file(path, true)).isdir";
const LSNS_SQL: &str = "
    SELECT string_agg(substr(bytes, start, 8), '' ORDER BY start)
    FROM pg_read_binary_file($1, $2, $3, true) bytes, generate_series(1, length(bytes) - 8191, 8192) start";
const ABORTS_SQL: &str = "SELECT bool_or(pg_xact_status(id::xid8) IS NOT DISTINCT FROM 'aborted') FROM unnest($1::text[]) id";
const RETRY_DELAY: Duration = Duration::from_millis(200);
const BYTES_SQL: &str = "SELECT pg_read_binary_file($1, $2, $3, true)";

/// A page of `pg_multixact/members` has 409 groups, each with four flag bytes and four transaction IDs.
const MEMBER_GROUP_BYTES: usize = 20;
const MEMBERS_PER_PAGE: usize = 409 * 4;
const STATUS_SEGMENT_BYTES: usize = 32 * PAGE_BYTES;

/// Returns the first page that differs. The peer has the local WAL up to `fork_lsn`.
pub(super) async fn find_lost_page(
    context: &Context,
    wal_files: &WalFiles,
    peer: &Peer,
    checkpoint: &LocalCheckpoint,
    fork_lsn: u64,
) -> Result<Option<Difference>> {
    let rows = peer.query_rows(FILES_SQL, &[]).await?;
    let paths = BTreeSet::from_iter(rows.iter().map(|row| row.get::<_, &str>(0)));
    let [end_lsn, peer_lsn] = [checkpoint.redo_lsn, peer.redo_lsn].map(|lsn| lsn.min(fork_lsn));
    let timeline = checkpoint.timeline;
    let (local_removals, pending_removals) = (OnceCell::new(), OnceCell::new());
    let search_local_wal =
        || Removals::default().search_wal(context, wal_files, timeline, peer_lsn);
    let search_all_wal =
        || Removals::search_both_members(context, wal_files, peer, timeline, end_lsn, fork_lsn);
    for path in &paths {
        let relation = path.split('.').next().unwrap_or(path);
        let is_unlogged = paths.contains(&*format!("{relation}_init"));
        let mut is_local_loss = true;
        let offset = match parse_relation_path(path) {
            Some(_) if !is_unlogged => {
                let Some((offset, difference)) =
                    find_lost_change(context, peer, path, end_lsn).await?
                else {
                    continue;
                };
                is_local_loss = !matches!(difference, PageDifference::Extra);
                let removals = match difference {
                    PageDifference::Older => &Removals::default(),
                    PageDifference::Missing => {
                        local_removals.get_or_try_init(search_local_wal).await?
                    }
                    PageDifference::Extra => {
                        pending_removals.get_or_try_init(search_all_wal).await?
                    }
                };
                (!removals.has_page(path, offset / PAGE_BYTES)).then_some(offset)
            }
            // After a fork, the peer assigns the same IDs again, and the rewind replaces these files.
            None if checkpoint.redo_lsn < fork_lsn => {
                find_lost_status(context, peer, path, checkpoint).await?
            }
            _ => None,
        };
        if let Some(index) = offset.map(|offset| offset / PAGE_BYTES) {
            let description = format!("page {index} of {DATA_DIRECTORY}/{path}");
            return Ok(Some(Difference {
                description,
                is_local_loss,
            }));
        }
    }
    Ok(None)
}

enum PageDifference {
    Older,
    /// The local file ends before the page. A removal that the peer has yet to replay explains that.
    Missing,
    /// The peer lacks the page. A removal that this member has yet to replay explains that.
    Extra,
}

/// Returns the offset of the first page of a relation's file that lacks a change from before `end_lsn`.
async fn find_lost_change(
    context: &Context,
    peer: &Peer,
    path: &str,
    end_lsn: u64,
) -> Result<Option<(usize, PageDifference)>> {
    for start_offset in (0..).step_by(CHUNK_BYTES) {
        let peer_lsns = read_peer_chunk(peer, LSNS_SQL, path, start_offset).await?;
        let bytes = read_local_chunk(context, path, start_offset).await?;
        let page_count = (peer_lsns.len() / 8).max(bytes.len() / PAGE_BYTES);
        for index in 0..page_count {
            let peer_lsn = peer_lsns.chunks(8).nth(index).map_or(0, parse_page_lsn);
            let offset = start_offset + index * PAGE_BYTES;
            let page = bytes.as_chunks().0.get(index).unwrap_or(&[0; PAGE_BYTES]);
            // An interrupted build of a GiST index leaves unlogged pages with LSN 1, on either member.
            // A primary writes an init fork's page before it logs it, so only its standbys have that LSN.
            if peer_lsn == 0
                && (2..=end_lsn).contains(&parse_page_lsn(page))
                && (fetch_page(context, peer, path, offset).await?)
                    .is_none_or(|peer_page| is_uninitialized(&peer_page))
            {
                return Ok(Some((offset, PageDifference::Extra)));
            }
            // Two backends can log one page's hints, and the primary then keeps the lower LSN.
            if (2..=end_lsn).contains(&peer_lsn)
                && parse_page_lsn(page) < peer_lsn
                && (fetch_page(context, peer, path, offset).await?).is_some_and(|peer_page| {
                    parse_page_lsn(&peer_page) <= end_lsn
                        && clear_hints(peer_page) != clear_hints(*page)
                })
            {
                let difference = match bytes.len() > index * PAGE_BYTES {
                    true => PageDifference::Older,
                    false => PageDifference::Missing,
                };
                return Ok(Some((offset, difference)));
            }
        }
        if page_count < CHUNK_BYTES / PAGE_BYTES {
            break;
        }
    }
    Ok(None)
}

/// Returns the offset of a commit, or of a multixact's byte, from before `checkpoint` that the file lacks.
async fn find_lost_status(
    context: &Context,
    peer: &Peer,
    path: &str,
    checkpoint: &LocalCheckpoint,
) -> Result<Option<usize>> {
    let (directory, name) = path.rsplit_once('/').unwrap_or_default();
    let start_offset = usize::from_str_radix(name, 16).unwrap_or(0) * STATUS_SEGMENT_BYTES;
    let peer_bytes = read_peer_chunk(peer, BYTES_SQL, path, 0).await?;
    let mut bytes = read_local_chunk(context, path, 0).await?;
    bytes.resize(peer_bytes.len(), 0);
    if directory == "pg_xact" {
        let is_committed =
            |bytes: &[u8], index: usize| bytes[index / 4] >> (index % 4 * 2) & 3 == 1;
        let xids = (0..bytes.len() * 4)
            .filter(|index| is_committed(&peer_bytes, *index) && !is_committed(&bytes, *index))
            .map(|index| start_offset * 4 + index);
        let xid = find_lost_commit(context, checkpoint, xids.collect()).await;
        return Ok(xid.map(|xid| xid / 4 - start_offset));
    }
    let has_wide_offsets =
        read_local_chunk(context, "PG_VERSION", 0).await?.as_slice() >= b"19".as_slice();
    Ok((0..bytes.len()).find(|index| {
        let (byte, peer_byte, offset) = (bytes[*index], peer_bytes[*index], start_offset + index);
        match directory {
            _ if byte == peer_byte => false,
            "pg_multixact/offsets" => {
                let id = offset / if has_wide_offsets { 8 } else { 4 };
                byte == 0 && is_earlier_id(id, checkpoint.next_multixact_id.into())
            }
            _ => {
                byte == 0
                    && is_earlier_id(
                        locate_multixact_member(offset),
                        checkpoint.next_multixact_offset,
                    )
            }
        }
    }))
}

/// Compares the lower 32 bits of two IDs, which wrap around.
fn is_earlier_id(id: usize, end_id: u64) -> bool {
    (id as u64).wrapping_sub(end_id) & (1 << 31) != 0
}

/// Returns one of `xids`, which only the peer's file has as committed, if replay cannot restore them all.
async fn find_lost_commit(
    context: &Context,
    checkpoint: &LocalCheckpoint,
    mut xids: Vec<usize>,
) -> Option<usize> {
    let next_xid = checkpoint.next_xid;
    xids.retain(|xid| is_earlier_id(*xid, next_xid));
    let first_xid = *xids.first()?;
    if is_earlier_id(first_xid, checkpoint.oldest_active_xid.into()) {
        return Some(first_xid);
    }
    // The server knows which transactions have yet to end in its WAL, and takes a lost commit for an abort.
    let add_epoch = |xid| next_xid - (next_xid.wrapping_sub(xid as u64) & 0xffff_ffff);
    let xids = Vec::from_iter(xids.into_iter().map(|xid| add_epoch(xid).to_string()));
    let query_aborts = || async {
        let client = context.connect_member(context.member_index).await?;
        client.query_one(ABORTS_SQL, &[&xids]).await
    };
    let has_abort = timeout(QUERY_TIMEOUT, async {
        loop {
            match query_aborts().await {
                Ok(row) => return row.get(0),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    });
    has_abort.await.unwrap_or(true).then_some(first_xid)
}

/// Returns the number of the multixact member that has the byte at `offset`.
fn locate_multixact_member(offset: usize) -> usize {
    let page_offset = offset % PAGE_BYTES;
    let slot = match page_offset % MEMBER_GROUP_BYTES {
        flag_offset @ 0..4 => flag_offset,
        xid_offset => xid_offset / 4 - 1,
    };
    offset / PAGE_BYTES * MEMBERS_PER_PAGE + page_offset / MEMBER_GROUP_BYTES * 4 + slot
}

pub(in crate::member) fn parse_page_lsn(bytes: &[u8]) -> u64 {
    let (words, _) = bytes.as_chunks();
    u64::from(u32::from_ne_bytes(words[0])) << 32 | u64::from(u32::from_ne_bytes(words[1]))
}

/// Returns whether `pd_upper` is 0.
fn is_uninitialized(page: &Page) -> bool {
    page[14..16] == [0, 0]
}

/// Clears the bits of a table's or a B-tree's page that change without a WAL record.
fn clear_hints(mut page: Page) -> Page {
    let [lower, upper, special] = [12, 14, 16]
        .map(|offset| usize::from(u16::from_ne_bytes([page[offset], page[offset + 1]])));
    let is_index = special < PAGE_BYTES;
    // `pd_lsn`, `pd_checksum` and `pd_flags`, `pd_prune_xid`, and the free space.
    for range in [0..12, 20..24, lower..upper] {
        page.get_mut(range).unwrap_or_default().fill(0);
    }
    for offset in (24..lower.min(PAGE_BYTES)).step_by(4) {
        let pointer = usize::from(u16::from_ne_bytes([page[offset], page[offset + 1]]));
        if is_index {
            // `LP_DEAD` becomes `LP_NORMAL`.
            page[offset + 2] &= !1;
        } else if pointer >= 0x8000
            && let Some(flags) = page.get_mut(pointer - 0x8000 + 21)
        {
            // The hints in `t_infomask`. Both hints of `xmin` together mean that the row is frozen.
            *flags &= if *flags & 3 == 3 { 0xf3 } else { 0xf0 };
        }
    }
    if is_index {
        // `BTP_HAS_GARBAGE`.
        page[PAGE_BYTES - 4] &= !0x40;
    }
    page
}

async fn read_peer_chunk(peer: &Peer, sql: &str, path: &str, offset: usize) -> Result<Vec<u8>> {
    let [offset, length] = [offset, CHUNK_BYTES].map(|number| (number as u64).cast_signed());
    let rows = peer.query_rows(sql, &[&path, &offset, &length]).await?;
    Ok(rows[0].get::<_, Option<_>>(0).unwrap_or_default())
}

/// Returns `None` if the peer has removed the page.
async fn fetch_page(
    context: &Context,
    peer: &Peer,
    path: &str,
    offset: usize,
) -> Result<Option<Page>> {
    let bytes = peer.fetch_bytes(context, path, offset, PAGE_BYTES).await?;
    Ok(bytes.try_into().ok())
}

/// The result ends where the file does, or at its first unreadable block.
async fn read_local_chunk(context: &Context, path: &str, offset: usize) -> Result<Vec<u8>> {
    let path = context.get_path(DATA_DIRECTORY).join(path);
    let read_chunk = move || {
        let mut bytes = Vec::new();
        let result = File::open(&path).and_then(|mut file| {
            file.seek(SeekFrom::Start(offset as u64))?;
            file.take(CHUNK_BYTES as u64).read_to_end(&mut bytes)
        });
        match skip_missing(result) {
            Err(cause) if !is_unreadable(&cause) => Err(cause).with_path("read", path),
            _ => Ok(bytes),
        }
    };
    (tokio::task::spawn_blocking(read_chunk).await).expect("a read does not panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_are_cleared_but_a_deletion_and_a_freeze_are_not() {
        const ROW_OFFSET: usize = 8160;
        let mut page = [0; PAGE_BYTES];
        for (offset, value) in [(12, 28u16), (14, 8160), (16, 8192), (24, 0x8000 + 8160)] {
            page[offset..offset + 2].copy_from_slice(&value.to_ne_bytes());
        }
        for (offset, value, is_hint) in [
            (4, 9, true),
            (ROW_OFFSET + 21, 0x09, true),
            (ROW_OFFSET + 21, 0x03, false),
            (ROW_OFFSET + 4, 7, false),
        ] {
            let mut changed_page = page;
            changed_page[offset] = value;
            assert_eq!(
                clear_hints(changed_page) == clear_hints(page),
                is_hint,
                "{value} at {offset}"
            );
        }
    }
}
