//! The checkpoint of an address space.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::layout::{GUEST_STACK_BYTES, PAGE_SIZE, RESERVED_ADDRESSES};
use clonesafe_sandbox::{Context, SystemError, read_stat_field};

use super::data_writer::DataWriter;
use super::tmp::{TmpSnapshot, is_writable_path};
use super::tracer::Tracer;
use super::{convert_to_guest_path, read_proc_file};
use crate::error::CheckpointError;
use crate::format::{Backing, Mapping, PrivateFileRange, ProcessImage};
use crate::pagemap::{PageState, find_pages, merge_nearby_ranges};
use crate::proc_maps::MemoryArea;
use crate::vdso::read_vdso;

/// Each extent costs a mapping in every worker, so smaller gaps between pages are stored too.
const MAX_STORED_GAP: u64 = 256 << 10;
/// Each range costs every worker three system calls.
const MAX_UNWRITTEN_RANGE_COUNT: usize = 256;

pub(super) fn dump_memory(
    tracer: &Tracer,
    areas: &[MemoryArea],
    tmp: &mut TmpSnapshot,
    writer: &mut DataWriter,
    image: &mut ProcessImage,
) -> Result<(), CheckpointError> {
    image.memory_layout = read_memory_layout(tracer)?;
    image.vdso = read_vdso(&tracer.memory, areas)?;
    let pagemap =
        File::open(format!("/proc/{}/pagemap", tracer.pid)).context("open the pagemap")?;
    let mut previous_end = 0;
    for area in areas {
        if area.start < RESERVED_ADDRESSES.end && RESERVED_ADDRESSES.start < area.end {
            let description = format!("memory in the reserved range {RESERVED_ADDRESSES:#x?}");
            return Err(CheckpointError::Unsupported(description));
        }
        if !area.belongs_to_vdso() && area.name != "[vsyscall]" {
            let mut mapping = dump_area(&tracer.memory, &pagemap, area, tmp, writer)?;
            if area.name == "[stack]" {
                // The restored stack cannot grow, so it starts at its full size.
                let lowest_address = (area.end - GUEST_STACK_BYTES).max(previous_end + PAGE_SIZE);
                mapping.address = lowest_address.min(area.start);
                mapping.length = area.end - mapping.address;
            }
            if matches!(mapping.backing, Backing::Zeros) && find_file_path(area).is_some() {
                image.file_copy_addresses.push(mapping.address);
                (image.unwritten_file_ranges)
                    .extend(list_unwritten_ranges(&pagemap, area, areas, tmp)?);
                (image.unwritten_file_ranges).truncate(MAX_UNWRITTEN_RANGE_COUNT);
            }
            image.mappings.push(mapping);
        }
        previous_end = area.end;
    }
    Ok(())
}

fn dump_area(
    memory: &File,
    pagemap: &File,
    area: &MemoryArea,
    tmp: &mut TmpSnapshot,
    writer: &mut DataWriter,
) -> Result<Mapping, CheckpointError> {
    // Droppable mappings, which hold the state of the vDSO's getrandom, are wiped on fork as well.
    let is_wiped_on_fork =
        area.has_flag("wf") && !clonesafe_faults::is_injected("keep_wiped_pages");
    let path = find_file_path(area);
    let is_in_tmp = path.as_deref().is_some_and(is_writable_path);
    let mut stored_ranges = Vec::new();
    if area.has_private_pages && !is_wiped_on_fork {
        let pages = find_pages(pagemap, area.start..area.end, PageState::is_private)
            .context("read the pagemap")?;
        stored_ranges = merge_nearby_ranges(pages, MAX_STORED_GAP);
    }
    let offset = area.offset;
    let backing = match path {
        Some(path) if !is_in_tmp => Backing::RootFile {
            path,
            offset,
            is_shared: area.is_shared,
        },
        Some(path) if area.is_shared && !super::is_unlinked(&path) => {
            Backing::TmpFile { path, offset }
        }
        _ if area.is_shared => {
            let range = find_readable_range(memory, area);
            let path =
                tmp.add_unlinked_mapping(area.file_id.clone(), offset, memory, range, writer)?;
            Backing::TmpFile { path, offset }
        }
        // A private mapping of a file in /tmp, such as an extracted library, becomes plain memory.
        Some(_) => {
            stored_ranges = vec![find_readable_range(memory, area)];
            Backing::Zeros
        }
        None => Backing::Zeros,
    };
    let ranges = stored_ranges.into_iter().filter(|range| !range.is_empty());
    let extents =
        ranges.map(|range| writer.append_extent(memory, range.start, range.end - range.start));
    Ok(Mapping {
        address: area.start,
        length: area.end - area.start,
        protection: area.protection,
        backing,
        extents: extents.collect::<Result<_, SystemError>>()?,
        is_wiped_on_fork,
        is_omitted_on_fork: area.has_flag("dc"),
    })
}

/// `area` is a private mapping of a file in `/tmp`. A library's pages stay shared between workers.
fn list_unwritten_ranges(
    pagemap: &File,
    area: &MemoryArea,
    areas: &[MemoryArea],
    tmp: &TmpSnapshot,
) -> Result<Vec<PrivateFileRange>, SystemError> {
    let is_code = |other: &MemoryArea| {
        other.file_id == area.file_id && other.protection & libc::PROT_EXEC as u64 != 0
    };
    let path = tmp.find_readable_path(&area.file_id);
    let Some(path) = path.filter(|_| !areas.iter().any(is_code)) else {
        return Ok(Vec::new());
    };
    let mut written_ranges = Vec::new();
    if area.has_private_pages {
        written_ranges = find_pages(pagemap, area.start..area.end, PageState::is_private)
            .context("read the pagemap")?;
    }
    let starts = std::iter::once(area.start).chain(written_ranges.iter().map(|range| range.end));
    let ends = (written_ranges.iter().map(|range| range.start)).chain([area.end]);
    let create_range = |(start, end)| PrivateFileRange {
        addresses: start..end,
        protection: area.protection,
        path: path.clone(),
        offset: area.offset + (start - area.start),
    };
    let gaps = starts.zip(ends).filter(|(start, end)| start < end);
    Ok(gaps.map(create_range).collect())
}

fn find_file_path(area: &MemoryArea) -> Option<String> {
    convert_to_guest_path(&area.name).filter(|path| path != "/dev/zero")
}

/// Returns the part of a file mapping that is not beyond the file's end. The search is binary,
/// because a guest can map terabytes of an empty file.
fn find_readable_range(memory: &File, area: &MemoryArea) -> Range<u64> {
    let (mut readable_end, mut unreadable_start) = (area.start, area.end);
    while readable_end < unreadable_start {
        let page = readable_end.midpoint(unreadable_start) / PAGE_SIZE * PAGE_SIZE;
        match memory.read_exact_at(&mut [0], page) {
            Ok(()) => readable_end = page + PAGE_SIZE,
            Err(_) => unreadable_start = page,
        }
    }
    area.start..readable_end
}

fn read_memory_layout(tracer: &Tracer) -> Result<[u64; 11], CheckpointError> {
    let stat = read_proc_file(tracer.pid, "stat")?;
    let mut layout = [0; 11];
    for (value, number) in layout
        .iter_mut()
        .zip([26, 27, 45, 46, 47, 47, 28, 48, 49, 50, 51])
    {
        *value = read_stat_field(&stat, number)
            .ok_or(CheckpointError::KernelFormat("process status"))?;
    }
    // The status has only the start of the heap.
    layout[5] = tracer.inject_call(&tracer.threads[0], libc::SYS_brk, &[0])?;
    Ok(layout)
}
