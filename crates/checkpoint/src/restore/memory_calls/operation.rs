//! The calls that replace a guest's memory call.

use std::io;
use std::ops::Range;

use clonesafe_sandbox::layout::{PAGE_SIZE, USER_ADDRESS_END};
use clonesafe_sandbox::{Context, MemoryCall, MemoryCallFilter};
use rustix::io::Errno;

use super::caller::{CallError, Caller, Completion};
use super::layout::{ImageLayout, Origin, Segment};
use crate::error::CheckpointError;
use crate::pagemap::{PageState, find_pages};
use crate::restore::memory::{PRIVATE, READ_WRITE};

const MAY_MOVE: u64 = libc::MREMAP_MAYMOVE as u64;
const FIXED_TARGET: u64 = libc::MREMAP_FIXED as u64;
const KEEP_SOURCE: u64 = libc::MREMAP_DONTUNMAP as u64;
const MAP_FIXED: u64 = libc::MAP_FIXED as u64;
const COPY_BUFFER_LENGTH: usize = 256 << 10;

pub(super) enum Operation {
    Discard {
        segments: Vec<Segment>,
        is_whole_range: bool,
    },
    Remap(Remap),
}

/// An `mremap` that grows or moves what would be one area without the checkpoint.
pub(super) struct Remap {
    /// Adjacent, with one protection and one origin. They omit what the call truncates.
    segments: Vec<Segment>,
    source: Range<u64>,
    new_length: u64,
    flags: u64,
    target_address: u64,
}

/// `None` if the kernel's own result is right.
type Plan = Result<Option<Operation>, Errno>;

impl Operation {
    pub(super) fn plan_call(
        layout: &ImageLayout,
        call: &MemoryCall,
    ) -> Result<Plan, CheckpointError> {
        let [address, length, advice, ..] = call.arguments;
        let Some(range) = convert_to_page_range(address, length) else {
            return Ok(Err(Errno::INVAL));
        };
        if call.number == libc::SYS_mremap {
            return Remap::plan_call(layout, call, range);
        }
        let is_lazy = advice & u64::from(u32::MAX) == libc::MADV_FREE as u64;
        // The kernel refuses `MADV_FREE` on a mapping of a file.
        if !is_lazy && layout.has_only_zeros(&range) {
            return Ok(Ok(None));
        }
        let mut segments = layout.read_segments(call.tid, &range)?;
        segments.retain(|segment| match segment.origin {
            Origin::Zeros => segment.maps_image,
            Origin::File { .. } => segment.maps_image && !is_lazy,
            Origin::Other => false,
        });
        Ok(Ok((!segments.is_empty()).then(|| Self::Discard {
            is_whole_range: is_covered(&range, &segments),
            segments,
        })))
    }

    pub(super) fn apply_to(
        &self,
        caller: &Caller,
        filter: &MemoryCallFilter,
    ) -> Result<Completion, CallError> {
        match self {
            Self::Remap(remap) => remap.apply_to(caller, filter).map(Completion::Return),
            Self::Discard {
                segments,
                is_whole_range,
            } => {
                let result = discard_segments(caller, segments);
                // Allocators ignore an error, so the process must not continue.
                if let Err(CallError::Guest(errno)) = result {
                    Err(errno).context("discard pages")?;
                }
                result?;
                Ok(match is_whole_range {
                    true => Completion::Return(0),
                    false => Completion::Restart,
                })
            }
        }
    }
}

impl Remap {
    fn plan_call(
        layout: &ImageLayout,
        call: &MemoryCall,
        source: Range<u64>,
    ) -> Result<Plan, CheckpointError> {
        let [_, _, new_length, flags, new_address, _] = call.arguments;
        let old_length = source.end - source.start;
        let must_move = flags & (FIXED_TARGET | KEEP_SOURCE) != 0;
        let target = convert_to_page_range(if must_move { new_address } else { 0 }, new_length);
        let Some(target) = target.filter(|target| target.end <= USER_ADDRESS_END) else {
            return Ok(Err(Errno::INVAL));
        };
        let new_length = target.end - target.start;
        let is_overlapping = target.start < source.end && source.start < target.end;
        if new_length == 0
            || flags & !(MAY_MOVE | FIXED_TARGET | KEEP_SOURCE) != 0
            || (must_move && (flags & MAY_MOVE == 0 || is_overlapping))
            || (flags & KEEP_SOURCE != 0 && new_length != old_length)
        {
            return Ok(Err(Errno::INVAL));
        }
        if !must_move && new_length <= old_length {
            return Ok(Ok(None));
        }
        let kept_range = source.start..source.start + old_length.min(new_length);
        let segments = layout.read_segments(call.tid, &kept_range)?;
        let is_one_area = is_covered(&kept_range, &segments)
            && segments.windows(2).all(|pair| {
                pair[0].protection == pair[1].protection && pair[0].origin == pair[1].origin
            });
        let can_map_origin = segments
            .iter()
            .all(|segment| segment.origin != Origin::Other);
        let is_split = segments.len() > 1 && is_one_area && can_map_origin;
        Ok(
            if !is_split && !segments.iter().any(|segment| segment.maps_image) {
                Ok(None)
            } else if !is_one_area {
                Err(Errno::FAULT)
            } else if !can_map_origin {
                Err(Errno::NOMEM)
            } else {
                Ok(Some(Operation::Remap(Self {
                    segments,
                    source,
                    new_length,
                    flags,
                    target_address: target.start,
                })))
            },
        )
    }

    fn apply_to(&self, caller: &Caller, filter: &MemoryCallFilter) -> Result<u64, CallError> {
        if self.flags & (FIXED_TARGET | KEEP_SOURCE) != 0 {
            return self.move_pages(caller);
        }
        match self.grow_in_place(caller, filter) {
            Err(CallError::Guest(_)) if self.flags & MAY_MOVE != 0 => self.move_pages(caller),
            Err(CallError::Guest(_)) => Err(CallError::Guest(Errno::NOMEM)),
            result => result.map(|_| self.source.start),
        }
    }

    /// Adds an area only where `filter` selects every later call that spans its start.
    fn grow_in_place(&self, caller: &Caller, filter: &MemoryCallFilter) -> Result<u64, CallError> {
        let added_range = self.source.end..self.source.start + self.new_length;
        let last_page = self.source.end - PAGE_SIZE;
        if filter.is_selected(last_page, PAGE_SIZE) {
            let Segment {
                origin, protection, ..
            } = &self.segments[0];
            let placement = (added_range.start, libc::MAP_FIXED_NOREPLACE as u64);
            map_origin(caller, origin, &added_range, *protection, placement)
        } else {
            let arguments = [last_page, PAGE_SIZE, added_range.end - last_page];
            caller.inject_call(libc::SYS_mremap, &arguments)
        }
    }

    fn move_pages(&self, caller: &Caller) -> Result<u64, CallError> {
        let Segment {
            origin, protection, ..
        } = &self.segments[0];
        let Range { start, end } = self.source;
        let is_fixed = self.flags & FIXED_TARGET != 0;
        let placement = (self.target_address, if is_fixed { MAP_FIXED } else { 0 });
        let pages = start..start + self.new_length;
        let address = map_origin(caller, origin, &pages, READ_WRITE, placement)?;
        if self.copy_pages(caller, address).is_err() {
            caller.inject_call(libc::SYS_munmap, &[address, self.new_length])?;
            return Err(CallError::Guest(Errno::NOMEM));
        }
        if *protection != READ_WRITE {
            caller.inject_call(libc::SYS_mprotect, &[address, self.new_length, *protection])?;
        }
        if self.flags & KEEP_SOURCE == 0 {
            caller.inject_call(libc::SYS_munmap, &[start, end - start])?;
        } else {
            discard_segments(caller, &self.segments)?;
        }
        Ok(address)
    }

    /// Copies the pages that may differ from their origin. The kernel charges them to the worker.
    fn copy_pages(&self, caller: &Caller, target_address: u64) -> io::Result<()> {
        let (memory, pagemap) = (caller.open_memory()?, caller.open_pagemap()?);
        let mut buffer = vec![0; COPY_BUFFER_LENGTH];
        for segment in &self.segments {
            let ranges = match segment.maps_image {
                true => vec![segment.range.clone()],
                false => find_pages(&pagemap, segment.range.clone(), PageState::is_private)?,
            };
            for range in ranges {
                for address in range.clone().step_by(COPY_BUFFER_LENGTH) {
                    let length = usize::try_from(range.end - address).map_err(io::Error::other)?;
                    let block = &mut buffer[..length.min(COPY_BUFFER_LENGTH)];
                    memory.read_bytes(block, address)?;
                    memory.write_bytes(block, target_address + (address - self.source.start))?;
                }
            }
        }
        Ok(())
    }
}

fn discard_segments(caller: &Caller, segments: &[Segment]) -> Result<(), CallError> {
    for Segment {
        range,
        protection,
        origin,
        ..
    } in segments
    {
        map_origin(caller, origin, range, *protection, (range.start, MAP_FIXED))?;
    }
    Ok(())
}

/// Maps what `origin` holds for the addresses `pages`. `address` and `flags` are those of `mmap`.
fn map_origin(
    caller: &Caller,
    origin: &Origin,
    pages: &Range<u64>,
    protection: u64,
    (address, flags): (u64, u64),
) -> Result<u64, CallError> {
    let map_pages = |backing_flags: u64, fd, offset| {
        let (length, flags) = (pages.end - pages.start, PRIVATE | flags | backing_flags);
        caller.inject_call(
            libc::SYS_mmap,
            &[address, length, protection, flags, fd, offset],
        )
    };
    let Origin::File { path, displacement } = origin else {
        return map_pages(libc::MAP_ANONYMOUS as u64, 0, 0);
    };
    let fd = open_guest_file(caller, path)?;
    let result = map_pages(0, fd, pages.start.wrapping_add(*displacement));
    caller.inject_call(libc::SYS_close, &[fd])?;
    result
}

fn open_guest_file(caller: &Caller, path: &str) -> Result<u64, CallError> {
    const OPEN_FLAGS: u64 = (libc::O_RDONLY | libc::O_CLOEXEC | libc::O_NONBLOCK) as u64;
    let length = path.len() as u64 + 1;
    let address = map_origin(caller, &Origin::Zeros, &(0..length), READ_WRITE, (0, 0))?;
    let result = (caller.open_memory())
        .and_then(|memory| memory.write_bytes(path.as_bytes(), address))
        .or(Err(CallError::Guest(Errno::NOMEM)))
        .and_then(|()| caller.inject_call(libc::SYS_open, &[address, OPEN_FLAGS]));
    caller.inject_call(libc::SYS_munmap, &[address, length])?;
    result
}

fn convert_to_page_range(address: u64, length: u64) -> Option<Range<u64>> {
    let end = address.checked_add(length.checked_next_multiple_of(PAGE_SIZE)?)?;
    address.is_multiple_of(PAGE_SIZE).then_some(address..end)
}

fn is_covered(range: &Range<u64>, segments: &[Segment]) -> bool {
    let lengths = segments
        .iter()
        .map(|segment| segment.range.end - segment.range.start);
    lengths.sum::<u64>() == range.end - range.start
}
