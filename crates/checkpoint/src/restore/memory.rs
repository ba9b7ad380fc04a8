//! The restore of an address space.
//!
//! An extent gets its pages in one of three ways, by size:
//! - A large one maps the image's data file, which has huge pages, so reading a model takes few
//!   faults and no page tables.
//! - A medium one maps a copy with 4 KiB pages. Such memory is written, and copy-on-write faults
//!   on one huge page do not scale across cores.
//! - A small one is copied into the launcher. A fork then copies its page table entries, which
//!   spares the worker the read faults and the lock on a file that all workers map. A retained
//!   address space has no such copies, so that discarding any page restores the image's bytes.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

use clonesafe_sandbox::layout::{
    PAGE_SIZE, RESERVED_ADDRESSES, USER_ADDRESS_END, VDSO_AREA_ADDRESS,
};
use clonesafe_sandbox::{Context, Program, Routine, Slot};
use rustix::fs::{MemfdFlags, memfd_create};

use super::memory_calls::ImageLayout;
use crate::error::CheckpointError;
use crate::format::{Backing, Extent, MIN_HUGE_EXTENT_LENGTH, Mapping, ProcessImage};
use crate::proc_maps::{MemoryArea, read_areas};
use crate::vdso::{read_vdso, redirect_vdso};

const MAX_COPIED_EXTENT_LENGTH: u64 = 160 << 10;
/// Each slot holds its own copies.
const MAX_COPIED_BYTES: u64 = 768 << 10;

// The launcher's descriptors while it maps the image.
const DATA_FD: u64 = 0;
const SMALL_PAGES_FD: u64 = 1;
/// Only during a reset.
pub(super) const RESIDENT_PAGES_FD: u64 = 2;

pub(super) const READ_WRITE: u64 = (libc::PROT_READ | libc::PROT_WRITE) as u64;
pub(super) const PRIVATE: u64 = (libc::MAP_PRIVATE | libc::MAP_NORESERVE) as u64;

/// Where a worker's address space comes from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum MemoryMode {
    Forked,
    Retained,
}

/// The part of the image that a routine maps.
struct MappingTarget {
    mode: MemoryMode,
    addresses: Range<u64>,
    /// The lowest descriptor number that the launcher has not opened.
    free_fd: u64,
}

pub(super) struct MemoryPlan {
    /// The image's mappings and its redirected vDSO, in ascending order. The data offsets of all but
    /// the large extents refer to `small_pages`.
    mappings: Vec<Mapping>,
    small_pages: File,
    /// Extents up to this length are copied.
    max_copied_length: u64,
}

impl MemoryPlan {
    pub(super) fn create(process: &ProcessImage, data: &File) -> Result<Self, CheckpointError> {
        let mut mappings = process.mappings.clone();
        let vdso_bytes = build_redirected_vdso(process)?;
        let mut copy_extents = || -> io::Result<File> {
            let mut small_pages = File::from(memfd_create("image", MemfdFlags::CLOEXEC)?);
            for extent in mappings.iter_mut().flat_map(|mapping| &mut mapping.extents) {
                if extent.length < MIN_HUGE_EXTENT_LENGTH {
                    let mut source = data;
                    source.seek(SeekFrom::Start(extent.data_offset))?;
                    extent.data_offset = small_pages.stream_position()?;
                    io::copy(&mut source.take(extent.length), &mut small_pages)?;
                }
            }
            let (address, length) = (process.vdso.address - PAGE_SIZE, vdso_bytes.len() as u64);
            let data_offset = small_pages.stream_position()?;
            small_pages.write_all(&vdso_bytes)?;
            mappings.push(Mapping {
                address,
                length,
                protection: (libc::PROT_READ | libc::PROT_EXEC) as u64,
                backing: Backing::Zeros,
                extents: vec![Extent {
                    position: address,
                    length,
                    data_offset,
                }],
                is_wiped_on_fork: false,
                is_omitted_on_fork: false,
            });
            Ok(small_pages)
        };
        let small_pages = copy_extents().context("copy the image's small extents")?;
        mappings.sort_by_key(|mapping| mapping.address);
        Ok(Self {
            max_copied_length: choose_max_copied_length(&mappings),
            mappings,
            small_pages,
        })
    }

    /// A copy of a file always maps the image, so that `MADV_DONTNEED` keeps its contents.
    fn is_copied(
        &self,
        process: &ProcessImage,
        mode: MemoryMode,
        mapping: &Mapping,
        extent: &Extent,
    ) -> bool {
        mode == MemoryMode::Forked
            && extent.length <= self.max_copied_length
            && !process.is_file_copy(mapping)
    }

    /// Returns the descriptors that a routine which maps the image needs.
    pub(super) fn list_fds<'a>(&'a self, data: &'a File) -> [BorrowedFd<'a>; 2] {
        [data.as_fd(), self.small_pages.as_fd()]
    }

    pub(super) fn list_uninherited_ranges(&self) -> Vec<Range<u64>> {
        let mappings = self
            .mappings
            .iter()
            .filter(|mapping| mapping.is_omitted_on_fork);
        mappings
            .map(|mapping| mapping.address..mapping.address + mapping.length)
            .collect()
    }

    pub(super) fn list_large_extents(&self) -> Vec<Range<u64>> {
        let extents = self.mappings.iter().flat_map(|mapping| &mapping.extents);
        extents
            .filter(|extent| extent.length >= MIN_HUGE_EXTENT_LENGTH)
            .map(|extent| extent.position..extent.position + extent.length)
            .collect()
    }

    pub(super) fn create_layout(
        &self,
        process: &ProcessImage,
        data: &File,
        mode: MemoryMode,
    ) -> Result<ImageLayout, CheckpointError> {
        let mapped_extents = process.mappings.iter().flat_map(|mapping| {
            (mapping.extents.iter())
                .filter(|extent| !self.is_copied(process, mode, mapping, extent))
                .map(move |extent| (mapping, extent.position..extent.position + extent.length))
        });
        let retained_ranges = (self.mappings.iter())
            .filter(|mapping| {
                mode == MemoryMode::Retained && !matches!(mapping.backing, Backing::TmpFile { .. })
            })
            .map(|mapping| mapping.address..mapping.address + mapping.length);
        ImageLayout::create(
            process,
            mapped_extents,
            retained_ranges.collect(),
            [data, &self.small_pages],
        )
    }

    /// Replaces the launcher's address space, outside the reserved range, with the image's. Returns
    /// the address for [`add_heap_bounds_step`].
    pub(super) fn install_mappings(
        &self,
        slot: &mut Slot,
        process: &ProcessImage,
        data: &File,
        mode: MemoryMode,
    ) -> Result<u64, CheckpointError> {
        let areas = read_areas(&format!("/proc/{}/maps", slot.get_launcher_pid()))?;
        let (mut routine, program) = (Routine::default(), slot.get_program());
        for area in areas.iter().filter(|area| area.belongs_to_vdso()) {
            let (length, flags) = (
                area.end - area.start,
                libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED,
            );
            let target = relocate_vdso_address(&areas, area.start);
            let arguments = [
                area.start,
                length,
                length,
                flags.cast_unsigned().into(),
                target,
            ];
            routine.add_call("move the vDSO", libc::SYS_mremap, &arguments);
        }
        let upper_range = [
            RESERVED_ADDRESSES.end,
            USER_ADDRESS_END - RESERVED_ADDRESSES.end,
        ];
        routine.add_call("unmap the launcher's stack", libc::SYS_munmap, &upper_range);
        let target = MappingTarget {
            mode,
            addresses: 0..USER_ADDRESS_END,
            free_fd: SMALL_PAGES_FD + 1,
        };
        for mapping in &self.mappings {
            self.add_mapping(process, mapping, &target, program, &mut routine);
        }
        // The last word is an auxv_size of 0 and an exe_fd of -1.
        let layout = [&process.memory_layout[..], &[0, u64::from(u32::MAX) << 32]].concat();
        let heap_bounds_address = program.add_words(&layout);
        add_heap_bounds_step(&mut routine, heap_bounds_address);
        slot.run_routine(routine, &self.list_fds(data))?;
        Ok(heap_bounds_address)
    }

    /// Adds the steps of a reset that map the image at `addresses` again.
    pub(super) fn add_retained_mappings(
        &self,
        process: &ProcessImage,
        addresses: Range<u64>,
        program: &mut Program,
        routine: &mut Routine,
    ) {
        let is_below = |mapping: &Mapping| mapping.address + mapping.length <= addresses.start;
        let mappings = &self.mappings[self.mappings.partition_point(is_below)..];
        let target = MappingTarget {
            mode: MemoryMode::Retained,
            addresses,
            free_fd: RESIDENT_PAGES_FD + 1,
        };
        for mapping in mappings
            .iter()
            .take_while(|mapping| mapping.address < target.addresses.end)
        {
            self.add_mapping(process, mapping, &target, program, routine);
        }
    }

    fn add_mapping(
        &self,
        process: &ProcessImage,
        mapping: &Mapping,
        target: &MappingTarget,
        program: &mut Program,
        routine: &mut Routine,
    ) {
        let clip_range = |address: u64, length: u64| {
            address.max(target.addresses.start)..(address + length).min(target.addresses.end)
        };
        let range = clip_range(mapping.address, mapping.length);
        let is_copied = |extent: &Extent| self.is_copied(process, target.mode, mapping, extent);
        let protection = match mapping.extents.iter().any(is_copied) {
            true => READ_WRITE,
            false => mapping.protection,
        };
        match &mapping.backing {
            _ if range.is_empty() => return,
            Backing::TmpFile { .. } => return,
            Backing::RootFile {
                path,
                offset,
                is_shared,
            } => {
                let flags = if *is_shared {
                    libc::MAP_SHARED as u64
                } else {
                    PRIVATE
                };
                let offset = offset.wrapping_add(range.start - mapping.address);
                routine.open_file(program, path, libc::O_RDONLY);
                add_mmap(routine, &range, [protection, flags, target.free_fd, offset]);
                routine.close_range(target.free_fd, target.free_fd);
            }
            Backing::Zeros => {
                let flags = PRIVATE | libc::MAP_ANONYMOUS as u64;
                add_mmap(routine, &range, [protection, flags, 0, 0]);
            }
        }
        if mapping.is_wiped_on_fork {
            add_madvise(routine, &range, libc::MADV_WIPEONFORK);
        }
        let is_below = |extent: &Extent| extent.position + extent.length <= range.start;
        let extents = &mapping.extents[mapping.extents.partition_point(is_below)..];
        for extent in extents
            .iter()
            .take_while(|extent| extent.position < range.end)
        {
            let part = clip_range(extent.position, extent.length);
            let offset = extent.data_offset + (part.start - extent.position);
            if is_copied(extent) {
                let arguments = [SMALL_PAGES_FD, part.start, part.end - part.start, offset];
                routine.add_call("copy memory", libc::SYS_pread64, &arguments);
            } else if extent.length < MIN_HUGE_EXTENT_LENGTH {
                add_mmap(
                    routine,
                    &part,
                    [protection, PRIVATE, SMALL_PAGES_FD, offset],
                );
            } else {
                add_mmap(routine, &part, [protection, PRIVATE, DATA_FD, offset]);
            }
        }
        if protection != mapping.protection {
            let arguments = [range.start, range.end - range.start, mapping.protection];
            routine.add_call("protect memory", libc::SYS_mprotect, &arguments);
        }
        if mapping.is_omitted_on_fork && target.mode == MemoryMode::Retained {
            add_madvise(routine, &range, libc::MADV_DONTFORK);
        }
    }
}

/// `address` is that of a `struct prctl_mm_map`.
pub(super) fn add_heap_bounds_step(routine: &mut Routine, address: u64) {
    const STRUCTURE_SIZE: u64 = 104;
    let arguments = [
        libc::PR_SET_MM as u64,
        libc::PR_SET_MM_MAP as u64,
        address,
        STRUCTURE_SIZE,
    ];
    routine.add_call("set the heap's bounds", libc::SYS_prctl, &arguments);
}

/// Adds what a worker cannot inherit from the launcher. Its descriptor table must be empty.
pub(super) fn add_worker_mappings(
    process: &ProcessImage,
    mode: MemoryMode,
    program: &mut Program,
    routine: &mut Routine,
) {
    for mapping in &process.mappings {
        let range = mapping.address..mapping.address + mapping.length;
        if let Backing::TmpFile { path, offset } = &mapping.backing {
            routine.open_file(program, path, libc::O_RDWR);
            add_mmap(
                routine,
                &range,
                [mapping.protection, libc::MAP_SHARED as u64, 0, *offset],
            );
            routine.close_range(0, 0);
        } else if mode == MemoryMode::Retained {
            continue;
        }
        if mapping.is_omitted_on_fork {
            add_madvise(routine, &range, libc::MADV_DONTFORK);
        }
    }
}

fn add_mmap(routine: &mut Routine, range: &Range<u64>, [protection, flags, fd, offset]: [u64; 4]) {
    let flags = flags | libc::MAP_FIXED as u64;
    let arguments = [
        range.start,
        range.end - range.start,
        protection,
        flags,
        fd,
        offset,
    ];
    routine.add_call("map memory", libc::SYS_mmap, &arguments);
}

pub(super) fn add_madvise(routine: &mut Routine, range: &Range<u64>, advice: i32) {
    let arguments = [
        range.start,
        range.end - range.start,
        advice.cast_unsigned().into(),
    ];
    routine.add_call("call madvise", libc::SYS_madvise, &arguments);
}

/// Returns the largest length for which all extents up to it fit into the budget of copies.
fn choose_max_copied_length(mappings: &[Mapping]) -> u64 {
    let extents = mappings.iter().flat_map(|mapping| &mapping.extents);
    let mut lengths: Vec<_> = extents.map(|extent| extent.length).collect();
    lengths.sort_unstable();
    let mut total = 0;
    let first_excess = lengths.into_iter().find(|length| {
        total += length;
        total > MAX_COPIED_BYTES
    });
    first_excess
        .map_or(u64::MAX, |length| length - 1)
        .min(MAX_COPIED_EXTENT_LENGTH)
}

/// The vDSO's code finds its data by relative addresses, so all its areas move together.
fn relocate_vdso_address(areas: &[MemoryArea], address: u64) -> u64 {
    let first_area = areas.iter().find(|area| area.belongs_to_vdso());
    VDSO_AREA_ADDRESS + address - first_area.map_or(address, |area| area.start)
}

/// Every process on this kernel has the same vDSO, so the host's own stands for the launcher's.
fn build_redirected_vdso(process: &ProcessImage) -> Result<Vec<u8>, CheckpointError> {
    let areas = read_areas("/proc/self/maps")?;
    let memory = File::open("/proc/self/mem").context("open the host's memory")?;
    let mut current = read_vdso(&memory, &areas)?;
    current.address = relocate_vdso_address(&areas, current.address);
    redirect_vdso(&process.vdso, &current)
}
