//! Finds a visibility map of release 0.2.0 that calls a changed page all-visible or all-frozen.
//!
//! Its record has no version of such a map, because PostgreSQL clears a bit without a new LSN. It clears
//! the table page's own flag at the same time, and a checkpoint writes both pages.

use std::fs::File;
use std::os::unix::fs::FileExt;

use super::wal_files::PAGE_BYTES;

/// `PD_ALL_VISIBLE`, and the offset of `pd_flags`.
const ALL_VISIBLE_FLAG: u16 = 4;
const FLAGS_OFFSET: usize = 10;
const HEADER_BYTES: u64 = 24;
/// Each block has two bits, which mean all-visible and all-frozen.
const BLOCKS_PER_BYTE: u64 = 4;
const ALL_VISIBLE_BIT: u8 = 1;
const ALL_FROZEN_BIT: u8 = 2;
const BLOCKS_PER_PAGE: u64 = (PAGE_BYTES - HEADER_BYTES) * BLOCKS_PER_BYTE;
/// The offset of `pd_lower`, at which a page's line pointers end, and the offset at which they start.
const POINTERS_END_OFFSET: usize = 12;
const POINTERS_OFFSET: usize = 24;
/// `LP_NORMAL`.
const ROW_POINTER_STATE: u32 = 1;
/// The offsets of `t_xmax` and `t_infomask` in a row, which starts with `t_xmin`.
const XMAX_OFFSET: usize = 4;
const INFOMASK_OFFSET: usize = 20;
const XMIN_FROZEN_MASK: u16 = 0x0300;
const XMAX_LOCK_ONLY_MASK: u16 = 0x0080;
const FIRST_NORMAL_XID: u32 = 3;

/// Returns whether the table page `bytes` has a row whose visibility depends on a transaction ID.
fn has_unfrozen_row(bytes: &[u8; 8192]) -> bool {
    let read_word = |offset: usize| Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?));
    let read_xid = |offset: usize| Some(u32::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?));
    let is_unfrozen = |pointer: &[u8; 4]| {
        // A line pointer has 15 bits for the row's offset, 2 for its state and 15 for its length.
        let pointer = u32::from_ne_bytes(*pointer);
        let offset = (pointer >> 15 & 3 == ROW_POINTER_STATE).then_some(pointer & 0x7fff)? as usize;
        let infomask = read_word(offset + INFOMASK_OFFSET)?;
        let is_used = |xid, unused_mask| xid >= FIRST_NORMAL_XID && !infomask & unused_mask != 0;
        Some(
            is_used(read_xid(offset)?, XMIN_FROZEN_MASK)
                || is_used(read_xid(offset + XMAX_OFFSET)?, XMAX_LOCK_ONLY_MASK),
        )
    };
    let end_offset = read_word(POINTERS_END_OFFSET).map_or(0, usize::from);
    let pointers = bytes.get(POINTERS_OFFSET..end_offset).unwrap_or_default();
    (pointers.as_chunks().0.iter()).any(|pointer| is_unfrozen(pointer) == Some(true))
}

pub(super) fn read_page_lsn(bytes: &[u8; 8192]) -> u64 {
    let (words, _) = bytes.as_chunks();
    u64::from(u32::from_ne_bytes(words[0])) << 32 | u64::from(u32::from_ne_bytes(words[1]))
}

/// Returns whether `map` contradicts the `page_count` pages of `table`, which start at `first_block`. Only
/// readable pages that have not changed since `redo_lsn` are compared.
pub(super) fn is_map_stale(
    map: &File,
    table: &File,
    first_block: u64,
    page_count: u64,
    redo_lsn: u64,
) -> bool {
    let read_durable_page = |file: &File, index: u64| {
        let mut bytes = [0; 8192];
        file.read_exact_at(&mut bytes, index * PAGE_BYTES).ok()?;
        (1..=redo_lsn)
            .contains(&read_page_lsn(&bytes))
            .then_some(bytes)
    };
    let has_wrong_bit = |index: u64| {
        let map_page = read_durable_page(map, (first_block + index) / BLOCKS_PER_PAGE)?;
        let offset = (first_block + index) % BLOCKS_PER_PAGE;
        let byte = map_page[usize::try_from(HEADER_BYTES + offset / BLOCKS_PER_BYTE).ok()?];
        let bits = byte >> (offset % BLOCKS_PER_BYTE * 2);
        let page = read_durable_page(table, index)?;
        let flags = u16::from_ne_bytes([page[FLAGS_OFFSET], page[FLAGS_OFFSET + 1]]);
        Some(match flags & ALL_VISIBLE_FLAG {
            0 => bits & ALL_VISIBLE_BIT != 0,
            _ => bits & ALL_FROZEN_BIT != 0 && has_unfrozen_row(&page),
        })
    };
    (0..page_count).any(|index| has_wrong_bit(index) == Some(true))
}
