//! Finds a visibility map that calls a changed page all-visible, so that index-only scans return deleted rows,
//! or all-frozen, so that no vacuum freezes its rows and they vanish when transaction IDs wrap around.
//!
//! PostgreSQL clears a bit of the map without a new LSN, so the map has no version. It clears the
//! table page's own flag at the same time, and a checkpoint writes both pages.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::control_data::ControlData;
use super::file_sizes::skip_missing;
use super::pages::{PAGE_BYTES, Page, locate_file, parse_relation_page};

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
pub(super) fn has_unfrozen_row(bytes: &[u8; 8192]) -> bool {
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

pub(super) fn format_map_path(path: &str) -> String {
    format!("{}_vm", locate_file(path).0)
}

/// Returns whether the map contradicts `pages`, which were read from `first_index` of the file at
/// `path`. Only pages that have not changed since the last checkpoint's start are compared.
pub(super) fn is_map_stale(
    data_directory: &Path,
    path: &str,
    first_index: u64,
    pages: &[Page],
    control_data: &ControlData,
) -> io::Result<bool> {
    let Some(file) = skip_missing(File::open(data_directory.join(format_map_path(path))))? else {
        return Ok(false);
    };
    let mut offsets_by_page = BTreeMap::<u64, Vec<(u64, u8)>>::new();
    for (block, page) in (locate_file(path).1 + first_index..).zip(pages) {
        let wrong_bit = match page {
            Page::Readable {
                durable_version: 1..,
                is_all_visible: false,
                ..
            } => ALL_VISIBLE_BIT,
            Page::Readable {
                durable_version: 1..,
                has_unfrozen_row: true,
                ..
            } => ALL_FROZEN_BIT,
            _ => continue,
        };
        let offsets = offsets_by_page.entry(block / BLOCKS_PER_PAGE).or_default();
        offsets.push((block % BLOCKS_PER_PAGE, wrong_bit));
    }
    Ok(offsets_by_page.into_iter().any(|(map_block, offsets)| {
        let mut bytes = [0; 8192];
        // PostgreSQL takes a missing or invalid page of the map for one without bits.
        let is_durable = file
            .read_exact_at(&mut bytes, map_block * PAGE_BYTES)
            .is_ok()
            && matches!(
                parse_relation_page(&mut bytes, map_block, control_data),
                Page::Readable {
                    durable_version: 1..,
                    ..
                }
            );
        let is_set = |(offset, bit): (u64, u8)| {
            let index = usize::try_from(HEADER_BYTES + offset / BLOCKS_PER_BYTE);
            bytes[index.expect("an offset in a page")] >> (offset % BLOCKS_PER_BYTE * 2) & bit != 0
        };
        is_durable && offsets.into_iter().any(is_set)
    }))
}
