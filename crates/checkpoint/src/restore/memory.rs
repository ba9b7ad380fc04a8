//! The restore of an address space.
//!
//! An extent gets its pages in one of three ways, by size:
//! - A large one maps the image's data file, which has huge pages, so reading a model takes few
//!   faults and no page tables.
//! - A medium one maps a copy with 4 KiB pages. Such memory is written, and copy-on-write faults
//!   on one huge page do not scale across cores.
//! - A small one is copied into the launcher. A fork then copies its page table entries, which
//!   spares the worker the read faults and the lock on a file that all workers map.
//!
//! In a retained address space all extents map the data file. Discarding any page then restores the
//! image's bytes, and a reset's scan reads adjacent page descriptors.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;

use clonesafe_sandbox::layout::{
    PAGE_SIZE, RESERVED_ADDRESSES, USER_ADDRESS_END, VDSO_AREA_ADDRESS,
};
use clonesafe_sandbox::{Context, Program, Routine, Slot};
use rustix::fs::{MemfdFlags, memfd_create};

use super::memory_calls::ImageLayout;
use super::reset::is_memory_retention_enabled;
use crate::error::CheckpointError;
use crate::format::{Backing, Extent, MIN_HUGE_EXTENT_LENGTH, Mapping, ProcessImage};
use crate::proc_maps::{MemoryArea, read_areas};
use crate::vdso::{read_vdso, redirect_vdso};

const MAX_COPIED_EXTENT_LENGTH: u64 = 160 << 10;
/// Each slot holds its own copies.
const MAX_COPIED_BYTES: u64 = 768 << 10;

/// Above every offset in a file.
const SMALL_PAGES_OFFSET: u64 = 1 << 63;

// The launcher's descriptors while it maps the image.
const DATA_FD: u64 = 0;
const SMALL_PAGES_FD: u64 = 1;
const ROOT_FD: u64 = 2;
/// Open only after the slot is sealed.
pub(super) const RESIDENT_PAGES_FD: u64 = 3;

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
    /// The image's mappings and its redirected vDSO, in ascending order. Data offsets from
    /// `SMALL_PAGES_OFFSET` on refer to `small_pages`.
    mappings: Vec<Mapping>,
    small_pages: File,
    /// The image's root filesystem, through the host's mount.
    root: File,
    /// Extents up to this length are copied.
    max_copied_length: u64,
}

impl MemoryPlan {
    pub(super) fn create(
        process: &ProcessImage,
        data: &File,
        root: &Path,
    ) -> Result<Self, CheckpointError> {
        let mut mappings = process.mappings.clone();
        let vdso_bytes = build_redirected_vdso(process)?;
        let mut copy_extents = || -> io::Result<File> {
            let mut small_pages = File::from(memfd_create("image", MemfdFlags::CLOEXEC)?);
            for extent in mappings.iter_mut().flat_map(|mapping| &mut mapping.extents) {
                if extent.length < MIN_HUGE_EXTENT_LENGTH && !is_memory_retention_enabled() {
                    let mut source = data;
                    source.seek(SeekFrom::Start(extent.data_offset))?;
                    extent.data_offset = SMALL_PAGES_OFFSET + small_pages.stream_position()?;
                    io::copy(&mut source.take(extent.length), &mut small_pages)?;
                }
            }
            let (address, length) = (process.vdso.address - PAGE_SIZE, vdso_bytes.len() as u64);
            let data_offset = SMALL_PAGES_OFFSET + small_pages.stream_position()?;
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
            root: File::open(root).context("open the image's root filesystem")?,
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
    pub(super) fn list_fds<'a>(&'a self, data: &'a File) -> [BorrowedFd<'a>; 3] {
        [data, &self.small_pages, &self.root].map(File::as_fd)
    }

    pub(super) fn list_large_extents(&self) -> Vec<Range<u64>> {
        (self.mappings.iter().flat_map(|mapping| &mapping.extents))
            .filter(|extent| extent.length >= MIN_HUGE_EXTENT_LENGTH)
            .map(Extent::get_range)
            .collect()
    }

    /// Returns the addresses at which the launcher maps a file.
    fn list_file_ranges(&self) -> Vec<Range<u64>> {
        let list_ranges = |mapping: &Mapping| match mapping.backing {
            Backing::RootFile { .. } => vec![mapping.get_range()],
            _ => mapping.extents.iter().map(Extent::get_range).collect(),
        };
        self.mappings.iter().flat_map(list_ranges).collect()
    }

    pub(super) fn create_layout(
        &self,
        process: &ProcessImage,
        data: &File,
        mode: MemoryMode,
    ) -> Result<ImageLayout, CheckpointError> {
        let mapped_extents = process.mappings.iter().flat_map(|mapping| {
            (mapping.extents.iter())
                .filter(move |extent| !self.is_copied(process, mode, mapping, extent))
                .map(move |extent| (mapping, *extent))
        });
        let mut layout = ImageLayout::create(
            process,
            mapped_extents,
            [data, &self.small_pages],
            &self.root,
        )?;
        if mode == MemoryMode::Retained {
            layout.filter.set_retained_ranges(self.list_file_ranges());
        }
        Ok(layout)
    }

    /// Replaces the launcher's address space, outside the reserved range, with the image's.
    pub(super) fn install_mappings(
        &self,
        slot: &mut Slot,
        process: &ProcessImage,
        data: &File,
        mode: MemoryMode,
    ) -> Result<(), CheckpointError> {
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
            free_fd: ROOT_FD + 1,
        };
        for mapping in &self.mappings {
            self.add_mapping(process, mapping, &target, program, &mut routine);
        }
        // The last word is an auxv_size of 0 and an exe_fd of -1.
        let layout = [&process.memory_layout[..], &[0, u64::from(u32::MAX) << 32]].concat();
        let (option, address) = (libc::PR_SET_MM as u64, program.add_words(&layout));
        let arguments = [
            option,
            libc::PR_SET_MM_MAP as u64,
            address,
            8 * layout.len() as u64,
        ];
        routine.add_call("set the heap's bounds", libc::SYS_prctl, &arguments);
        Ok(slot.run_routine(routine, &self.list_fds(data))?)
    }

    /// Adds the steps of a reset that map the image at `addresses` again.
    pub(super) fn add_retained_mappings(
        &self,
        process: &ProcessImage,
        addresses: Range<u64>,
        program: &mut Program,
        routine: &mut Routine,
    ) {
        let target = MappingTarget {
            mode: MemoryMode::Retained,
            addresses,
            free_fd: RESIDENT_PAGES_FD + 1,
        };
        for mapping in select_overlapping(&self.mappings, &target.addresses, Mapping::get_range) {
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
        let clip_range = |range: Range<u64>| {
            range.start.max(target.addresses.start)..range.end.min(target.addresses.end)
        };
        let range = clip_range(mapping.get_range());
        let extents = select_overlapping(&mapping.extents, &range, Extent::get_range);
        let is_copied = |extent: &Extent| self.is_copied(process, target.mode, mapping, extent);
        let protection = match extents.iter().any(is_copied) {
            true => READ_WRITE,
            false => mapping.protection,
        };
        match &mapping.backing {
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
                add_open_step(routine, program, path);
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
        for extent in extents {
            let part = clip_range(extent.get_range());
            let offset = extent.data_offset + (part.start - extent.position);
            let (fd, offset) = match offset.checked_sub(SMALL_PAGES_OFFSET) {
                Some(offset) => (SMALL_PAGES_FD, offset),
                None => (DATA_FD, offset),
            };
            if is_copied(extent) {
                let arguments = [fd, part.start, part.end - part.start, offset];
                routine.add_call("copy memory", libc::SYS_pread64, &arguments);
            } else {
                add_mmap(routine, &part, [protection, PRIVATE, fd, offset]);
            }
        }
        if protection != mapping.protection {
            let arguments = [range.start, range.end - range.start, mapping.protection];
            routine.add_call("protect memory", libc::SYS_mprotect, &arguments);
        }
    }
}

/// Returns those of `items`, which are in ascending order, that overlap `range`.
fn select_overlapping<'a, T>(
    items: &'a [T],
    range: &Range<u64>,
    get_range: fn(&T) -> Range<u64>,
) -> &'a [T] {
    let items = &items[items.partition_point(|item| get_range(item).end <= range.start)..];
    &items[..items.partition_point(|item| get_range(item).start < range.end)]
}

/// Opens the guest's `path` through the host's mount, by which a reset tells the launcher's mapping
/// from a guest's. `/dev` and `/proc` have mounts of the slot.
fn add_open_step(routine: &mut Routine, program: &mut Program, path: &str) {
    if path.starts_with("/dev/") || path.starts_with("/proc/") {
        return routine.open_file(program, path, libc::O_RDONLY);
    }
    // A `struct open_how`.
    let options = [libc::O_RDONLY as u64, 0, libc::RESOLVE_IN_ROOT];
    let (address, size) = (program.add_words(&options), size_of_val(&options) as u64);
    let arguments = [ROOT_FD, program.add_string(path), address, size];
    routine.add_call(format!("open {path}"), libc::SYS_openat2, &arguments);
}

/// Adds what a worker cannot inherit from the launcher. Its descriptor table must be empty.
pub(super) fn add_worker_mappings(
    process: &ProcessImage,
    program: &mut Program,
    routine: &mut Routine,
) {
    for range in &process.unwritten_file_ranges {
        routine.open_file(program, &range.path, libc::O_RDONLY);
        let arguments = [range.protection, PRIVATE, 0, range.offset];
        add_mmap(routine, &range.addresses, arguments);
        routine.close_range(0, 0);
    }
    for mapping in &process.mappings {
        if let Backing::TmpFile { path, offset } = &mapping.backing {
            routine.open_file(program, path, libc::O_RDWR);
            let arguments = [mapping.protection, libc::MAP_SHARED as u64, 0, *offset];
            add_mmap(routine, &mapping.get_range(), arguments);
            routine.close_range(0, 0);
        }
        if mapping.is_omitted_on_fork {
            add_madvise(routine, &mapping.get_range(), libc::MADV_DONTFORK);
        }
    }
}

fn add_mmap(routine: &mut Routine, range: &Range<u64>, [protection, flags, fd, offset]: [u64; 4]) {
    let (length, flags) = (range.end - range.start, flags | libc::MAP_FIXED as u64);
    let arguments = [range.start, length, protection, flags, fd, offset];
    routine.add_call("map memory", libc::SYS_mmap, &arguments);
}

pub(super) fn add_madvise(routine: &mut Routine, range: &Range<u64>, advice: i32) {
    let arguments = [
        range.start,
        range.end - range.start,
        advice.cast_unsigned().into(),
    ];
    routine.add_call("mark memory", libc::SYS_madvise, &arguments);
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
