//! The search of a stopped process's private memory for a structure.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::tracer::Tracer;
use crate::format::Mapping;
use crate::pagemap::{PageState, find_pages};

const BLOCK_SIZE: u64 = 256 << 10;

/// Calls `visit` with each aligned address of stored, writable memory and the words from there on.
pub(super) fn scan_words<const WORD_COUNT: usize>(
    memory: &File,
    mappings: &[Mapping],
    visit: impl FnMut(u64, [u64; WORD_COUNT]),
) -> io::Result<()> {
    let is_writable = |mapping: &&Mapping| mapping.protection & libc::PROT_WRITE as u64 != 0;
    let writable_mappings = mappings.iter().filter(is_writable);
    let extents = writable_mappings.flat_map(|mapping| &mapping.extents);
    let ranges = extents.map(|extent| extent.position..extent.position + extent.length);
    scan_ranges(memory, ranges, visit)
}

/// As [`scan_words`], for the pages in `ranges` that the process has written.
pub(super) fn scan_written_pages<const WORD_COUNT: usize>(
    tracer: &Tracer,
    ranges: Vec<Range<u64>>,
    mut visit: impl FnMut(u64, [u64; WORD_COUNT]),
) -> io::Result<()> {
    let pagemap = File::open(format!("/proc/{}/pagemap", tracer.pid))?;
    ranges.into_iter().try_for_each(|range| {
        let written_ranges = find_pages(&pagemap, range, PageState::is_private)?;
        scan_ranges(&tracer.memory, written_ranges, &mut visit)
    })
}

/// As [`scan_words`], for the addresses in `ranges`.
pub(super) fn scan_ranges<const WORD_COUNT: usize>(
    memory: &File,
    ranges: impl IntoIterator<Item = Range<u64>>,
    mut visit: impl FnMut(u64, [u64; WORD_COUNT]),
) -> io::Result<()> {
    let (mut block, mut window) = (Vec::new(), [0; WORD_COUNT]);
    let window_length = size_of_val(&window) as u64;
    // A structure can span two blocks, and two mappings of one heap.
    let mut scanned = 0..0;
    for range in ranges {
        if range.start != scanned.end {
            scanned = range.start..range.start;
        }
        while let remaining_length @ 1.. = range.end - scanned.end {
            let block_length = remaining_length.min(BLOCK_SIZE);
            block.resize(usize::try_from(block_length).map_err(io::Error::other)?, 0);
            memory.read_exact_at(&mut block, scanned.end)?;
            for bytes in block.as_chunks().0 {
                let word = u64::from_le_bytes(*bytes);
                window = std::array::from_fn(|index| *window.get(index + 1).unwrap_or(&word));
                scanned.end += 8;
                if scanned.end - scanned.start >= window_length {
                    visit(scanned.end - window_length, window);
                }
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::format::{Backing, Extent};

    #[test]
    fn window_spans_blocks_and_adjacent_extents_but_no_gap() {
        let mut memory = tempfile::tempfile().unwrap();
        let addresses = (0..4 * BLOCK_SIZE).step_by(8);
        let bytes: Vec<_> = addresses.flat_map(u64::to_le_bytes).collect();
        memory.write_all(&bytes).unwrap();
        let ranges = [(0, 64), (64, 2 * BLOCK_SIZE), (3 * BLOCK_SIZE, 16)];
        let extents = ranges.map(|(position, length)| Extent {
            position,
            length,
            data_offset: 0,
        });
        let mapping = Mapping {
            address: 0,
            length: 4 * BLOCK_SIZE,
            protection: libc::PROT_WRITE as u64,
            backing: Backing::Zeros,
            extents: extents.to_vec(),
            is_wiped_on_fork: false,
            is_omitted_on_fork: false,
        };
        let mut visited = Vec::new();
        scan_words(&memory, &[mapping], |address, words| {
            assert_eq!(words, [address, address + 8]);
            visited.push(address);
        })
        .unwrap();
        let expected = (0..56 + 2 * BLOCK_SIZE).step_by(8).chain([3 * BLOCK_SIZE]);
        assert!(expected.eq(visited));
    }
}
