//! The restore of an address space.
//!
//! An extent gets its pages in one of three ways, by size:
//! - A large one maps the image's data file, which has huge pages, so reading a model takes few
//!   faults and no page tables.
//! - A medium one maps a copy with 4 KiB pages. Such memory is written, and copy-on-write faults
//!   on one huge page do not scale across cores.
//! - A small one is copied into the launcher. A fork then copies its page table entries, which
//!   spares the worker the read faults and the lock on a file that all workers map.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::AsFd;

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
const MAPPED_FILE_FD: u64 = 2;

pub(super) const READ_WRITE: u64 = (libc::PROT_READ | libc::PROT_WRITE) as u64;
pub(super) const PRIVATE: u64 = (libc::MAP_PRIVATE | libc::MAP_NORESERVE) as u64;

pub(super) struct MemoryPlan {
    /// The image's mappings and its redirected vDSO. The data offsets of all but the large extents
    /// refer to `small_pages`.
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
        Ok(Self {
            max_copied_length: choose_max_copied_length(&mappings),
            mappings,
            small_pages,
        })
    }

    /// A copy of a file always maps the image, so that `MADV_DONTNEED` keeps its contents.
    fn is_copied(&self, process: &ProcessImage, mapping: &Mapping, extent: &Extent) -> bool {
        extent.length <= self.max_copied_length && !process.is_file_copy(mapping)
    }

    pub(super) fn create_layout(
        &self,
        process: &ProcessImage,
        data: &File,
    ) -> Result<ImageLayout, CheckpointError> {
        let mapped_extents = process.mappings.iter().flat_map(|mapping| {
            (mapping.extents.iter())
                .filter(|extent| !self.is_copied(process, mapping, extent))
                .map(move |extent| (mapping, *extent))
        });
        ImageLayout::create(process, mapped_extents, [data, &self.small_pages])
    }

    /// Replaces the launcher's address space, outside the reserved range, with the image's.
    pub(super) fn install_mappings(
        &self,
        slot: &mut Slot,
        process: &ProcessImage,
        data: &File,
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
        for mapping in &self.mappings {
            self.add_mapping(process, mapping, program, &mut routine);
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
        Ok(slot.run_routine(routine, &[data.as_fd(), self.small_pages.as_fd()])?)
    }

    fn add_mapping(
        &self,
        process: &ProcessImage,
        mapping: &Mapping,
        program: &mut Program,
        routine: &mut Routine,
    ) {
        let Mapping {
            address, length, ..
        } = *mapping;
        let is_copied = |extent: &Extent| self.is_copied(process, mapping, extent);
        let has_copies = mapping.extents.iter().any(is_copied);
        let protection = if has_copies {
            READ_WRITE
        } else {
            mapping.protection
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
                routine.open_file(program, path, libc::O_RDONLY);
                add_mmap(
                    routine,
                    [address, length, protection, flags, MAPPED_FILE_FD, *offset],
                );
                routine.close_range(MAPPED_FILE_FD, MAPPED_FILE_FD);
            }
            Backing::Zeros => {
                let flags = PRIVATE | libc::MAP_ANONYMOUS as u64;
                add_mmap(routine, [address, length, protection, flags, 0, 0]);
            }
        }
        if mapping.is_wiped_on_fork {
            add_madvise(routine, mapping, libc::MADV_WIPEONFORK);
        }
        for extent @ &Extent {
            position,
            length,
            data_offset,
        } in &mapping.extents
        {
            if is_copied(extent) {
                let arguments = [SMALL_PAGES_FD, position, length, data_offset];
                routine.add_call("copy memory", libc::SYS_pread64, &arguments);
            } else {
                let fd = if length < MIN_HUGE_EXTENT_LENGTH {
                    SMALL_PAGES_FD
                } else {
                    DATA_FD
                };
                add_mmap(
                    routine,
                    [position, length, protection, PRIVATE, fd, data_offset],
                );
            }
        }
        if protection != mapping.protection {
            routine.add_call(
                "protect memory",
                libc::SYS_mprotect,
                &[address, length, mapping.protection],
            );
        }
    }
}

/// Adds what a worker cannot inherit from the launcher. Its descriptor table must be empty.
pub(super) fn add_worker_mappings(
    process: &ProcessImage,
    program: &mut Program,
    routine: &mut Routine,
) {
    for mapping in &process.mappings {
        if let Backing::TmpFile { path, offset } = &mapping.backing {
            let Mapping {
                address,
                length,
                protection,
                ..
            } = *mapping;
            routine.open_file(program, path, libc::O_RDWR);
            add_mmap(
                routine,
                [
                    address,
                    length,
                    protection,
                    libc::MAP_SHARED as u64,
                    0,
                    *offset,
                ],
            );
            routine.close_range(0, 0);
        }
        if mapping.is_omitted_on_fork {
            add_madvise(routine, mapping, libc::MADV_DONTFORK);
        }
    }
}

fn add_mmap(routine: &mut Routine, mut arguments: [u64; 6]) {
    arguments[3] |= libc::MAP_FIXED as u64;
    routine.add_call("map memory", libc::SYS_mmap, &arguments);
}

fn add_madvise(routine: &mut Routine, mapping: &Mapping, advice: i32) {
    let arguments = [
        mapping.address,
        mapping.length,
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
