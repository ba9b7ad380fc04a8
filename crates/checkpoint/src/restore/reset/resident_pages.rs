//! The pages of which a slot keeps private copies between workers, because each worker writes them.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use clonesafe_sandbox::layout::RESERVED_ADDRESSES;
use clonesafe_sandbox::{Area, Program};
use rustix::fs::{Mode, OFlags, open};

use super::ranges::{Ranges, intersect_ranges, list_ranges, subtract_ranges};
use crate::format::HUGE_PAGE_SIZE;
use crate::restore::memory::RESIDENT_PAGES_FD;

pub(in crate::restore) struct ResidentPages {
    pub(super) ranges: Ranges,
    /// The image's bytes of `ranges`, concatenated.
    pub(super) contents: File,
    /// The huge pages of the image that contain none of `ranges`.
    pub(super) huge_ranges: Ranges,
}

impl ResidentPages {
    /// Reads `written_ranges` from a launcher that has mapped `areas` and has never run a guest.
    pub(super) fn copy_from_launcher(
        launcher_pid: u32,
        image_directory: &Path,
        areas: &[Area],
        written_ranges: &[Range<u64>],
        large_extents: &[Range<u64>],
    ) -> io::Result<Self> {
        let memory = File::open(format!("/proc/{launcher_pid}/mem"))?;
        // The image's tmpfs gives a file of known length huge pages, of which a read looks up fewer.
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let mut contents = File::from(open(image_directory, flags, Mode::RUSR)?);
        let length: u64 = written_ranges
            .iter()
            .map(|range| range.end - range.start)
            .sum();
        contents.set_len(length)?;
        let writable_areas = (areas.iter()).filter(|area| {
            area.attributes.is_private_and_writable()
                && !RESERVED_ADDRESSES.contains(&area.range.start)
        });
        let mut ranges = Vec::new();
        for range in intersect_ranges(written_ranges, &list_ranges(writable_areas)) {
            let mut bytes =
                vec![0; usize::try_from(range.end - range.start).map_err(io::Error::other)?];
            // A sampled worker may have replaced a mapping whose file ends earlier.
            if memory.read_exact_at(&mut bytes, range.start).is_ok() {
                contents.write_all(&bytes)?;
                ranges.push(range);
            }
        }
        let align_inwards = |range: Range<u64>| {
            range.start.next_multiple_of(HUGE_PAGE_SIZE)
                ..range.end / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE
        };
        let huge_ranges = subtract_ranges(large_extents, &ranges)
            .into_iter()
            .map(align_inwards);
        Ok(Self {
            huge_ranges: huge_ranges.filter(|range| !range.is_empty()).collect(),
            ranges,
            contents,
        })
    }

    /// Returns the arguments of the `preadv` calls that overwrite the pages, each with its length.
    pub(super) fn add_read_vectors(&self, program: &mut Program) -> Vec<([u64; 4], u64)> {
        let mut offset = 0;
        Vec::from_iter(self.ranges.chunks(libc::UIO_MAXIOV as usize).map(|ranges| {
            let vector = Vec::from_iter(
                ranges
                    .iter()
                    .map(|range| [range.start, range.end - range.start]),
            );
            let address = program.add_words(vector.as_flattened());
            let length: u64 = vector.iter().map(|[_, length]| length).sum();
            offset += length;
            (
                [
                    RESIDENT_PAGES_FD,
                    address,
                    ranges.len() as u64,
                    offset - length,
                ],
                length,
            )
        }))
    }
}
