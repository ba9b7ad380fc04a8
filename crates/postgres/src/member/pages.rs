//! Reads the pages of table, index, commit log and multixact files, and gives each a version that never decreases.
//!
//! A relation page's version is its LSN, a commit log page's is its number of commits, and a multixact
//! page's is its number of bytes that are not zero. Replay can
//! undo only what came after the last checkpoint's start, so a version from before that is durable.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::io::Errno;

use super::control_data::ControlData;
use super::file_sizes::{
    COMMIT_LOG_DIRECTORY, MULTIXACT_MEMBER_DIRECTORY, MULTIXACT_OFFSET_DIRECTORY, skip_missing,
};
use super::visibility_map::has_unfrozen_row;

pub(super) const PAGE_BYTES: u64 = 8192;
/// A relation continues in another file after 1 GiB.
const PAGES_PER_RELATION_FILE: u64 = 1 << 17;
/// Of the commit log and the multixacts.
const PAGES_PER_LOG_FILE: u64 = 32;
/// Each transaction's status has two bits.
const TRANSACTIONS_PER_PAGE: u64 = PAGE_BYTES * 4;
const COMMITTED_STATUS: u8 = 1;
/// Pages that no WAL record describes yet have LSN 0 or, in a GiST build, this one.
const MAX_UNLOGGED_LSN: u64 = 1;
/// The initial values of the 32 lanes of PostgreSQL's page checksum.
const CHECKSUM_SEEDS: [u32; 32] = [
    0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
    0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
    0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
    0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
];
const CHECKSUM_RANGE: Range<usize> = 8..10;
const FLAGS_OFFSET: usize = 10;
const ALL_VISIBLE_FLAG: u16 = 4;
const HASH_PAGE_ID: u16 = 0xFF80;
/// The number of entries and of bytes in the smallest unit of a multixact page.
const OFFSET_GROUP: (u64, usize) = (1, 4);
const MEMBER_GROUP: (u64, usize) = (4, 20);
const DEFAULT_TABLESPACE_ID: u32 = 1663;
const GLOBAL_TABLESPACE_ID: u32 = 1664;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Page {
    /// It fails its checksum or its read, so PostgreSQL would not use it either.
    Unreadable,
    Readable {
        version: u64,
        /// No crash or replay leaves the page with a lower version.
        durable_version: u64,
        is_all_visible: bool,
        /// Whether an all-visible page has a row that a vacuum must still freeze.
        has_unfrozen_row: bool,
        /// A hash index writes an unused page at its new end before it flushes that WAL record.
        may_precede_wal: bool,
    },
}

/// Splits a file's path into its relation's path and the relation's block at which it starts.
pub(super) fn locate_file(path: &str) -> (&str, u64) {
    let (relation, number) = path.split_once('.').unwrap_or((path, "0"));
    let number: u64 = number.parse().unwrap_or(0);
    (relation, number.saturating_mul(PAGES_PER_RELATION_FILE))
}

/// Returns the IDs of the tablespace and the database, and the file number, of a relation's file. The
/// database of a shared catalog is 0.
pub(super) fn parse_relation_path(path: &str) -> Option<[u32; 3]> {
    let names: Vec<&str> = locate_file(path).0.split('/').collect();
    let (tablespace_id, database, file) = match names[..] {
        ["global", file] => (GLOBAL_TABLESPACE_ID, "0", file),
        ["base", database, file] => (DEFAULT_TABLESPACE_ID, database, file),
        ["pg_tblspc", id, _, database, file] => (id.parse().ok()?, database, file),
        _ => return None,
    };
    Some([tablespace_id, database.parse().ok()?, file.parse().ok()?])
}

/// Returns the pages at `indexes` of the file at `path`, as far as they exist. `control_data` must
/// have been read before this call. The multixacts before `durable_multixact` precede its redo LSN.
pub(super) fn read_pages(
    data_directory: &Path,
    path: &str,
    indexes: Range<u64>,
    control_data: &ControlData,
    durable_multixact: Option<(u32, u32)>,
) -> io::Result<Vec<Page>> {
    let Some(file) = skip_missing(File::open(data_directory.join(path)))? else {
        return Ok(Vec::new());
    };
    let (directory, name) = path.rsplit_once('/').unwrap_or_default();
    let first_log_page = u64::from_str_radix(name, 16)
        .unwrap_or(0)
        .wrapping_mul(PAGES_PER_LOG_FILE);
    let (multixact_id, member_offset) = durable_multixact.unzip();
    let first_block = locate_file(path).1;
    let (mut pages, mut bytes) = (Vec::new(), [0; 8192]);
    for index in indexes {
        pages.push(match file.read_exact_at(&mut bytes, index * PAGE_BYTES) {
            Err(cause) if cause.kind() == ErrorKind::UnexpectedEof => break,
            // Filesystems report a failed checksum of their own with any of these.
            Err(cause)
                if matches!(
                    Errno::from_io_error(&cause),
                    Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)
                ) =>
            {
                Page::Unreadable
            }
            Err(cause) => return Err(cause),
            Ok(()) => match (directory, first_log_page + index) {
                (COMMIT_LOG_DIRECTORY, number) => {
                    parse_commit_log_page(&bytes, number, control_data.oldest_active_xid)
                }
                (MULTIXACT_OFFSET_DIRECTORY, number) => {
                    parse_multixact_page(&bytes, number, OFFSET_GROUP, multixact_id)
                }
                (MULTIXACT_MEMBER_DIRECTORY, number) => {
                    parse_multixact_page(&bytes, number, MEMBER_GROUP, member_offset)
                }
                _ => parse_relation_page(&mut bytes, first_block + index, control_data),
            },
        });
    }
    Ok(pages)
}

pub(super) fn parse_relation_page(
    bytes: &mut [u8; 8192],
    block: u64,
    control_data: &ControlData,
) -> Page {
    let is_zero = *bytes == [0; 8192];
    if control_data.has_checksums && !is_zero {
        let stored_checksum = u16::from_ne_bytes([bytes[8], bytes[9]]);
        bytes[CHECKSUM_RANGE].fill(0);
        if compute_checksum(bytes, block) != u64::from(stored_checksum) {
            return Page::Unreadable;
        }
    }
    let (words, _) = bytes.as_chunks();
    let [high, low] = [words[0], words[1]].map(|word| u64::from(u32::from_ne_bytes(word)));
    let version = Some(high << 32 | low).filter(|lsn| *lsn > MAX_UNLOGGED_LSN);
    let durable_version = version.filter(|lsn| *lsn <= control_data.redo_lsn);
    let flags = u16::from_ne_bytes([bytes[FLAGS_OFFSET], bytes[FLAGS_OFFSET + 1]]);
    let is_all_visible = flags & ALL_VISIBLE_FLAG != 0;
    Page::Readable {
        may_precede_wal: is_unused_hash_page(bytes),
        is_all_visible,
        has_unfrozen_row: is_all_visible && has_unfrozen_row(bytes),
        version: version.unwrap_or(0),
        durable_version: durable_version.unwrap_or(0),
    }
}

fn is_unused_hash_page(bytes: &[u8; 8192]) -> bool {
    let read_word = |offset: usize| u16::from_ne_bytes([bytes[offset], bytes[offset + 1]]);
    // `pd_special`, and the special space's `hasho_flag` and `hasho_page_id`.
    [16, 8188, 8190].map(read_word) == [8176, 0, HASH_PAGE_ID]
}

/// Transactions before `oldest_active_xid` had ended when the last checkpoint began.
fn parse_commit_log_page(bytes: &[u8], page_number: u64, oldest_active_xid: Option<u32>) -> Page {
    let statuses = bytes
        .iter()
        .flat_map(|byte| [0, 2, 4, 6].map(|shift| byte >> shift & 3));
    let (mut version, mut durable_version) = (0, 0);
    for (status, xid) in statuses.zip(page_number * TRANSACTIONS_PER_PAGE..) {
        let is_committed = status == COMMITTED_STATUS;
        version += u64::from(is_committed);
        durable_version += u64::from(is_committed && is_older(xid, oldest_active_xid));
    }
    Page::Readable {
        version,
        durable_version,
        is_all_visible: false,
        has_unfrozen_row: false,
        may_precede_wal: false,
    }
}

/// Each entry is written once, and those before `durable_end` are durable.
fn parse_multixact_page(
    bytes: &[u8],
    page_number: u64,
    (entry_count, group_bytes): (u64, usize),
    durable_end: Option<u32>,
) -> Page {
    let groups = bytes.chunks_exact(group_bytes);
    let first_group = page_number * groups.len() as u64;
    let (mut version, mut durable_version) = (0, 0);
    for (group, number) in groups.zip(first_group..) {
        let byte_count = group.iter().filter(|byte| **byte != 0).count() as u64;
        let is_durable = is_older((number + 1) * entry_count - 1, durable_end);
        version += byte_count;
        durable_version += byte_count * u64::from(is_durable);
    }
    Page::Readable {
        version,
        durable_version,
        is_all_visible: false,
        has_unfrozen_row: false,
        may_precede_wal: false,
    }
}

/// IDs wrap around, and the 2^31 before `limit` are older than it.
fn is_older(id: u64, limit: Option<u32>) -> bool {
    limit.is_some_and(|limit| id.wrapping_sub(limit.into()) & (1 << 31) != 0)
}

/// The checksum's own field in `bytes` must be zero.
fn compute_checksum(bytes: &[u8; 8192], block: u64) -> u64 {
    let mut lanes = CHECKSUM_SEEDS;
    // Two rows of zeros spread the last row's bits.
    for row in bytes.as_chunks::<128>().0.iter().chain(&[[0; 128]; 2]) {
        for (lane, word) in lanes.iter_mut().zip(row.as_chunks().0) {
            let mixed = *lane ^ u32::from_ne_bytes(*word);
            *lane = mixed.wrapping_mul(16_777_619) ^ (mixed >> 17);
        }
    }
    let sum = lanes.iter().fold(block, |sum, lane| sum ^ u64::from(*lane));
    sum % 65_535 + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_complete_multixact_groups_before_the_end_are_durable() {
        for (page_number, group, durable_end, version, durable_version) in [
            (0, OFFSET_GROUP, None, 8192, 0),
            (1, OFFSET_GROUP, Some(2050), 8192, 8),
            (0, OFFSET_GROUP, Some(u32::MAX), 8192, 0),
            (1, MEMBER_GROUP, Some(1636 + 7), 8180, 20),
            (1, MEMBER_GROUP, Some(1636 + 8), 8180, 40),
        ] {
            let expected = Page::Readable {
                version,
                durable_version,
                is_all_visible: false,
                has_unfrozen_row: false,
                may_precede_wal: false,
            };
            let page = parse_multixact_page(&[1; 8192], page_number, group, durable_end);
            assert_eq!(page, expected, "{page_number}, {group:?}, {durable_end:?}");
        }
    }

    #[test]
    fn only_commits_before_the_oldest_active_transaction_are_durable() {
        // Committed, aborted, in progress and committed.
        let bytes = [0b01_00_10_01];
        let last_page_number = (1 << 32) / TRANSACTIONS_PER_PAGE - 1;
        for (page_number, oldest_active_xid, durable_version) in [
            (0, None, 0),
            (0, Some(3), 1),
            (0, Some(4), 2),
            (1, Some(4), 0),
            (last_page_number, Some(4), 2),
            (0, Some(u32::MAX), 0),
        ] {
            let expected = Page::Readable {
                version: 2,
                durable_version,
                is_all_visible: false,
                has_unfrozen_row: false,
                may_precede_wal: false,
            };
            let page = parse_commit_log_page(&bytes, page_number, oldest_active_xid);
            assert_eq!(page, expected, "{page_number}, {oldest_active_xid:?}");
        }
    }
}
