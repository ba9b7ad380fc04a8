//! Queries of `/proc/PID/pagemap`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::layout::PAGE_SIZE;

const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const FILE_OR_SHARED: u64 = 1 << 61;
const EXCLUSIVE: u64 = 1 << 56;
const ENTRIES_PER_READ: u64 = 1 << 16;

/// An entry of the pagemap.
#[derive(Clone, Copy)]
pub(crate) struct PageState(u64);

impl PageState {
    /// The process has touched the page, and no file backs it.
    pub(crate) fn is_private(self) -> bool {
        self.0 & (PRESENT | SWAPPED) != 0 && self.0 & FILE_OR_SHARED == 0
    }

    /// The page is private and no longer shared with the parent process.
    pub(crate) fn is_exclusive_copy(self) -> bool {
        self.is_private() && self.0 & EXCLUSIVE != 0
    }

    pub(crate) fn is_file_page(self) -> bool {
        self.0 & PRESENT != 0 && self.0 & FILE_OR_SHARED != 0
    }
}

/// Returns the runs of pages in `addresses` for which `is_selected` holds.
pub(crate) fn find_pages(
    pagemap: &File,
    addresses: Range<u64>,
    is_selected: fn(PageState) -> bool,
) -> io::Result<Vec<Range<u64>>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    let mut entries = Vec::new();
    let mut address = addresses.start;
    while address < addresses.end {
        let entry_count = ((addresses.end - address) / PAGE_SIZE).min(ENTRIES_PER_READ);
        entries.resize(
            usize::try_from(entry_count).map_err(io::Error::other)?,
            [0; 8],
        );
        pagemap.read_exact_at(entries.as_flattened_mut(), address / PAGE_SIZE * 8)?;
        for entry in entries.iter().copied().map(u64::from_le_bytes) {
            if is_selected(PageState(entry)) {
                append_range(&mut runs, address..address + PAGE_SIZE, 0);
            }
            address += PAGE_SIZE;
        }
    }
    Ok(runs)
}

/// Joins sorted ranges that overlap or are at most `max_gap` apart.
pub(crate) fn merge_nearby_ranges(ranges: Vec<Range<u64>>, max_gap: u64) -> Vec<Range<u64>> {
    let mut merged = Vec::new();
    ranges
        .into_iter()
        .for_each(|range| append_range(&mut merged, range, max_gap));
    merged
}

pub(crate) fn sum_lengths(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

fn append_range(ranges: &mut Vec<Range<u64>>, range: Range<u64>, max_gap: u64) {
    match ranges.last_mut() {
        Some(last) if range.start.saturating_sub(last.end) <= max_gap => {
            last.end = last.end.max(range.end)
        }
        _ => ranges.push(range),
    }
}
