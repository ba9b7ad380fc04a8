//! Finds a visibility map that calls a changed page all-visible, so that index-only scans return deleted rows.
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
/// Each block has two bits, of which the lower one means all-visible.
const BLOCKS_PER_BYTE: u64 = 4;
const BLOCKS_PER_PAGE: u64 = (PAGE_BYTES - HEADER_BYTES) * BLOCKS_PER_BYTE;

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
    let mut offsets_by_page = BTreeMap::<u64, Vec<u64>>::new();
    for (block, page) in (locate_file(path).1 + first_index..).zip(pages) {
        if matches!(
            page,
            Page::Readable {
                durable_version: 1..,
                is_all_visible: false,
                ..
            }
        ) {
            let offsets = offsets_by_page.entry(block / BLOCKS_PER_PAGE).or_default();
            offsets.push(block % BLOCKS_PER_PAGE);
        }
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
        let is_set = |offset: u64| {
            let index = usize::try_from(HEADER_BYTES + offset / BLOCKS_PER_BYTE);
            bytes[index.expect("an offset in a page")] >> (offset % BLOCKS_PER_BYTE * 2) & 1 != 0
        };
        is_durable && offsets.into_iter().any(is_set)
    }))
}
