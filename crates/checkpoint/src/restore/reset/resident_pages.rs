//! The pages of which a slot keeps private copies between workers, because each worker writes them.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::{Program, Routine};

use super::address_space::Area;
use super::ranges::{Ranges, intersect_ranges, list_ranges, subtract_ranges};
use crate::format::HUGE_PAGE_SIZE;
use crate::pagemap::{merge_nearby_ranges, sum_lengths};
use crate::restore::Image;
use crate::restore::memory::RESIDENT_PAGES_FD;
use crate::restore::stored_values::list_slot_id_pages;

pub(in crate::restore) struct ResidentPages {
    pub(super) ranges: Ranges,
    /// The image's bytes of `ranges`, concatenated.
    pub(super) contents: File,
    /// The huge pages of the image that contain none of `ranges`.
    pub(super) huge_ranges: Ranges,
}

impl ResidentPages {
    /// Reads `written_ranges` from the `memory` of a launcher that has mapped `areas` and has never
    /// run a guest.
    pub(super) fn copy_from_launcher(
        memory: &File,
        image: &Image,
        areas: &[Area],
        written_ranges: &[Range<u64>],
    ) -> io::Result<Self> {
        let mut written_ranges = [written_ranges, &list_slot_id_pages(&image.process)].concat();
        written_ranges.sort_by_key(|range| range.start);
        let written_ranges = merge_nearby_ranges(written_ranges, 0);
        // The image's tmpfs gives a file of known length huge pages, of which a read looks up fewer.
        let mut contents = tempfile::tempfile_in(&image.directory)?;
        contents.set_len(sum_lengths(&written_ranges))?;
        let writable_areas =
            (areas.iter()).filter(|area| area.attributes.is_private_and_writable());
        let mut ranges = Vec::new();
        for range in intersect_ranges(&written_ranges, &list_ranges(writable_areas)) {
            let length = usize::try_from(range.end - range.start).map_err(io::Error::other)?;
            let mut bytes = vec![0; length];
            // A sampled worker may have replaced a mapping whose file ends earlier.
            if memory.read_exact_at(&mut bytes, range.start).is_ok() {
                contents.write_all(&bytes)?;
                ranges.push(range);
            }
        }
        let unwritten_ranges = subtract_ranges(&image.memory_plan.list_large_extents(), &ranges);
        let huge_ranges = unwritten_ranges.into_iter().map(|Range { start, end }| {
            start.next_multiple_of(HUGE_PAGE_SIZE)..end / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE
        });
        Ok(Self {
            huge_ranges: huge_ranges.filter(|range| !range.is_empty()).collect(),
            ranges,
            contents,
        })
    }

    /// Returns the steps that overwrite the pages with `contents`.
    pub(super) fn build_overwrite_steps(&self, program: &mut Program) -> Routine {
        let (mut routine, mut offset) = (Routine::default(), 0);
        for ranges in self.ranges.chunks(libc::UIO_MAXIOV as usize) {
            let vector = (ranges.iter()).flat_map(|range| [range.start, range.end - range.start]);
            let (address, length) = (
                program.add_words(&Vec::from_iter(vector)),
                sum_lengths(ranges),
            );
            let arguments = [RESIDENT_PAGES_FD, address, ranges.len() as u64, offset];
            routine.add_exact_call("overwrite pages", libc::SYS_preadv, &arguments, length);
            offset += length;
        }
        routine
    }
}
