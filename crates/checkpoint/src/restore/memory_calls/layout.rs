//! What a worker's memory would map if it had never been checkpointed.

use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::{Context, MemoryCallFilter};
use rustix::fs::{fstat, major, minor};

use crate::dump::{convert_to_guest_path, find_retry_addresses};
use crate::error::CheckpointError;
use crate::format::{Backing, Extent, Mapping, ProcessImage};
use crate::proc_maps::{MemoryArea, read_overlapping_areas};

/// Comparing more would take longer than replacing the pages.
const MAX_COMPARED_LENGTH: usize = 512 << 10;

/// What a page holds before its first write.
#[derive(Clone, PartialEq)]
pub(super) enum Origin {
    Zeros,
    /// A page's offset in the file is its address plus `displacement`, modulo 2^64.
    File {
        path: String,
        displacement: u64,
    },
    /// Memory that cannot be mapped again: it is shared, or the image has the only copy of its file.
    Other,
}

/// A part of a call's range that lies in one area of the kernel and has one origin.
pub(super) struct Segment {
    pub range: Range<u64>,
    pub protection: u64,
    pub origin: Origin,
    pub maps_image: bool,
}

/// The addresses at which a new worker maps the image's files.
pub(crate) struct ImageLayout {
    pub(crate) filter: MemoryCallFilter,
    extents: Vec<(Range<u64>, Origin)>,
    /// The offset of each of `extents` in `data`.
    data_offsets: Vec<u64>,
    data: File,
    file_ids: Vec<(String, u64)>,
    /// The prefix of the names of the files that the launcher has mapped.
    root_path: String,
}

impl ImageLayout {
    pub(crate) fn create<'a>(
        process: &ProcessImage,
        mapped_extents: impl Iterator<Item = (&'a Mapping, Extent)>,
        files @ [data, _]: [&File; 2],
        root: &File,
    ) -> Result<Self, CheckpointError> {
        let mut mapped_extents = Vec::from_iter(mapped_extents);
        mapped_extents.sort_by_key(|(_, extent)| extent.position);
        let extents = Vec::from_iter(mapped_extents.iter().map(|(mapping, extent)| {
            let origin = match &mapping.backing {
                Backing::Zeros if !process.is_file_copy(mapping) => Origin::Zeros,
                Backing::RootFile { path, offset, .. } => Origin::File {
                    path: path.clone(),
                    displacement: offset.wrapping_sub(mapping.address),
                },
                _ => Origin::Other,
            };
            (extent.get_range(), origin)
        }));
        let ranges = Vec::from_iter(extents.iter().map(|(range, _)| range.clone()));
        let filter = if clonesafe_faults::is_injected("skip_memory_call_emulation") {
            MemoryCallFilter::default()
        } else {
            let retry_addresses = find_retry_addresses(&process.mappings, data)
                .context("read the image's trampolines")?;
            MemoryCallFilter::intercept_ranges(&ranges, retry_addresses)
        };
        let mut file_ids = Vec::new();
        for file in files {
            let status = fstat(file).context("read the status of an image's file")?;
            let device = format!("{:02x}:{:02x}", major(status.st_dev), minor(status.st_dev));
            file_ids.push((device, status.st_ino));
        }
        let root_path = fs::read_link(format!("/proc/self/fd/{}", root.as_raw_fd()));
        let root_path = root_path.context("resolve the image's root filesystem")?;
        Ok(Self {
            root_path: root_path.to_string_lossy().into_owned(),
            filter,
            extents,
            data_offsets: Vec::from_iter(
                mapped_extents.iter().map(|(_, extent)| extent.data_offset),
            ),
            data: data.try_clone().context("open the image's data")?,
            file_ids,
        })
    }

    fn find_extent_indexes(&self, range: &Range<u64>) -> Range<usize> {
        let start = self
            .extents
            .partition_point(|(part, _)| part.end <= range.start);
        start..start + self.extents[start..].partition_point(|(part, _)| part.start < range.end)
    }

    /// Returns whether the image has only zeros of anonymous memory in `range`. The kernel's own
    /// discard is then right, whatever the worker has mapped there since.
    pub(super) fn has_only_zeros(&self, range: &Range<u64>) -> bool {
        let mut remaining_length = MAX_COMPARED_LENGTH;
        self.find_extent_indexes(range).all(|index| {
            let (part, origin) = &self.extents[index];
            let (start, end) = (part.start.max(range.start), part.end.min(range.end));
            let length = usize::try_from(end - start).unwrap_or(usize::MAX);
            if *origin != Origin::Zeros || length > remaining_length {
                return false;
            }
            remaining_length -= length;
            let (mut bytes, offset) = (
                vec![0; length],
                self.data_offsets[index] + start - part.start,
            );
            self.data.read_exact_at(&mut bytes, offset).is_ok()
                && bytes.iter().fold(0, |bits, byte| bits | byte) == 0
        })
    }

    /// Returns the mapped parts of `range` in the process of `tid`, in ascending order.
    pub(super) fn read_segments(
        &self,
        tid: u32,
        range: &Range<u64>,
    ) -> Result<Vec<Segment>, CheckpointError> {
        let mut segments = Vec::new();
        for area in read_overlapping_areas(tid, range)? {
            let maps_image = self.file_ids.contains(&area.file_id);
            let parts = match maps_image {
                true => &self.extents[self.find_extent_indexes(range)],
                false => &[(area.start..area.end, find_origin(&area, &self.root_path))],
            };
            for (part, origin) in parts {
                let start = part.start.max(area.start).max(range.start);
                let end = part.end.min(area.end).min(range.end);
                if start < end {
                    segments.push(Segment {
                        range: start..end,
                        protection: area.protection,
                        origin: origin.clone(),
                        maps_image,
                    });
                }
            }
        }
        Ok(segments)
    }
}

fn find_origin(area: &MemoryArea, root_path: &str) -> Origin {
    let path = area.name.strip_prefix(root_path).map(str::to_owned);
    match path.or_else(|| convert_to_guest_path(&area.name)) {
        _ if area.is_shared => Origin::Other,
        Some(path) => Origin::File {
            path,
            displacement: area.offset.wrapping_sub(area.start),
        },
        None if area.file_id.1 == 0 => Origin::Zeros,
        None => Origin::Other,
    }
}
