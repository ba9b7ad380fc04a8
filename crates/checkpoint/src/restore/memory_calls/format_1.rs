//! The memory of an image of format 1 on which the calls still fail with `ENOSYS`, as they did when
//! the image was built.

use std::ops::Range;

use clonesafe_sandbox::layout::PAGE_SIZE;

use crate::format::{Backing, Mapping, ProcessImage, TmpEntryKind};

/// The size and alignment of the heaps of glibc's other arenas.
const ARENA_HEAP_SIZE: u64 = 64 << 20;

/// Returns the ranges in ascending order.
pub(super) fn list_denied_ranges(process: &ProcessImage) -> Vec<Range<u64>> {
    if process.file_copy_addresses.is_some() {
        return Vec::new();
    }
    let file_lengths = process.tmp_entries.iter().map(|entry| match entry.kind {
        TmpEntryKind::File { length, .. } => length,
        _ => 0,
    });
    let max_file_length = file_lengths.max().unwrap_or(0);
    let next_mappings = process.mappings.iter().skip(1).map(Some).chain([None]);
    (process.mappings.iter().zip(next_mappings))
        .filter(|(mapping, next_mapping)| {
            mapping.backing == Backing::Zeros
                && (can_be_file_copy(mapping, max_file_length)
                    || is_glibc_heap(process, mapping, *next_mapping))
        })
        .flat_map(|(mapping, _)| &mapping.extents)
        .map(|extent| extent.position..extent.position + extent.length)
        .collect()
}

/// Format 1 stores a private mapping of a file in `/tmp` like anonymous memory, as one extent up to
/// the file's end. A discard would zero the file's contents.
fn can_be_file_copy(mapping: &Mapping, max_file_length: u64) -> bool {
    let is_writable = mapping.protection & libc::PROT_WRITE as u64 != 0;
    matches!(mapping.extents[..], [extent] if extent.position == mapping.address
        && (extent.length == mapping.length || !is_writable
            || extent.length.saturating_sub(PAGE_SIZE) < max_file_length))
}

/// glibc takes no discarded page for zeros. Format 1 has not trimmed its heaps, so a `malloc_trim`
/// would replace each free chunk, and could exceed the handler's timeout.
fn is_glibc_heap(
    process: &ProcessImage,
    mapping: &Mapping,
    next_mapping: Option<&Mapping>,
) -> bool {
    let end_address = mapping.address + mapping.length;
    let [.., start_brk, brk, _, _, _, _, _] = process.memory_layout;
    let is_reserve = |next: &Mapping| next.address == end_address && next.protection == 0;
    (mapping.address < brk && start_brk < end_address)
        || (mapping.address.is_multiple_of(ARENA_HEAP_SIZE)
            && mapping.length < ARENA_HEAP_SIZE
            && next_mapping.is_some_and(is_reserve))
}
