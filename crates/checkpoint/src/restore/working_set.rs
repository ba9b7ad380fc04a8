//! The pages that nearly every worker touches on its way to a first response.
//!
//! A slot that retains its address space faults them in once. Otherwise each restore does, while the
//! host still waits for the worker's generation. Written pages come first, while the worker has one
//! thread and a copy needs no TLB shootdown. The init process maps the other pages, beside the guest.
//! It shares a densely read region with the first thread.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::Path;

use clonesafe_sandbox::layout::PAGE_SIZE;
use clonesafe_sandbox::{Context, Routine};
use serde::{Deserialize, Serialize};

use crate::error::CheckpointError;
use crate::format::{Backing, Extent, MIN_HUGE_EXTENT_LENGTH, Mapping};
use crate::pagemap::{PageState, find_pages, merge_nearby_ranges, sum_lengths};

const FILE_NAME: &str = "working-set.json";
/// Each ready slot holds a copy of the written pages.
const MAX_WRITTEN_PAGE_COUNT: usize = 8192;
const MAX_READ_PAGE_COUNT: usize = 32_768;
/// Beyond this, faulting pages in during a restore would delay the hooks by milliseconds.
const MAX_RESTORE_READ_FAULT_COUNT: usize = 384;
/// One read fault maps all pages of an aligned block of this size.
const FAULT_AROUND_BYTES: u64 = 64 << 10;
/// A guest's `mmap` waits for at most one such block.
const DENSE_BLOCK_BYTES: usize = 32 << 20;
/// Fewer faults take less time than the init process's move to another CPU saves.
const MIN_PARALLEL_FAULT_COUNT: usize = 128;
/// Of a larger mapping, such as a reservation of address space, only the extents are sampled.
const MAX_SAMPLED_MAPPING_LENGTH: u64 = 64 << 20;

#[derive(Serialize, Deserialize, Default)]
pub struct WorkingSet {
    written_ranges: Vec<Range<u64>>,
    read_ranges: Vec<Range<u64>>,
    /// Large regions, such as a model, of which a request reads most huge pages. Which ones depends
    /// on the request, so such a region is mapped whole or not at all.
    dense_ranges: Vec<Range<u64>>,
}

impl WorkingSet {
    /// Returns the pages of `mappings` that the worker with `pid` has touched.
    pub(super) fn sample_worker(pid: u32, mappings: &[Mapping]) -> io::Result<Self> {
        let pagemap = File::open(format!("/proc/{pid}/pagemap"))?;
        let mut sample = Self::default();
        for mapping in mappings {
            if matches!(mapping.backing, Backing::TmpFile { .. }) || mapping.protection == 0 {
                continue;
            }
            let ranges = match mapping.length > MAX_SAMPLED_MAPPING_LENGTH {
                true => mapping.extents.iter().map(Extent::get_range).collect(),
                false => vec![mapping.get_range()],
            };
            for range in ranges {
                let written = find_pages(&pagemap, range.clone(), PageState::is_exclusive_copy)?;
                sample.written_ranges.extend(written);
                let read = find_pages(&pagemap, range.clone(), PageState::is_file_page)?;
                let length = range.end - range.start;
                if length < MIN_HUGE_EXTENT_LENGTH {
                    sample.read_ranges.extend(read);
                } else if 2 * sum_lengths(&read) > length {
                    sample.dense_ranges.push(range);
                }
            }
        }
        Ok(sample)
    }

    /// Returns the pages that all of `samples` have.
    pub(super) fn intersect_samples(samples: &[Self]) -> Self {
        let intersect = |get_ranges: fn(&Self) -> &[Range<u64>], max_page_count| {
            let mut counts = BTreeMap::<u64, usize>::new();
            for range in samples.iter().flat_map(get_ranges) {
                for page_index in range.start / PAGE_SIZE..range.end / PAGE_SIZE {
                    *counts.entry(page_index * PAGE_SIZE).or_default() += 1;
                }
            }
            let common = counts
                .into_iter()
                .filter(|(_, count)| *count == samples.len());
            let pages = common
                .take(max_page_count)
                .map(|(address, _)| address..address + PAGE_SIZE);
            merge_nearby_ranges(pages.collect(), 0)
        };
        let first_dense_ranges = samples
            .iter()
            .take(1)
            .flat_map(|sample| &sample.dense_ranges);
        let is_always_dense = |range: &&_| {
            samples
                .iter()
                .all(|sample| sample.dense_ranges.contains(range))
        };
        Self {
            dense_ranges: first_dense_ranges
                .filter(is_always_dense)
                .cloned()
                .collect(),
            written_ranges: intersect(|sample| &sample.written_ranges, MAX_WRITTEN_PAGE_COUNT),
            read_ranges: intersect(|sample| &sample.read_ranges, MAX_READ_PAGE_COUNT),
        }
    }

    /// An image that was built without probes has an empty working set.
    pub(super) fn read_from(directory: &Path) -> Result<Self, CheckpointError> {
        match fs::read(directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => (serde_json::from_slice(&result.context("read the working set")?).ok())
                .filter(Self::has_valid_written_ranges)
                .ok_or(CheckpointError::Corrupt("the working set is invalid")),
        }
    }

    fn has_valid_written_ranges(&self) -> bool {
        let mut bounds = (self.written_ranges.iter()).flat_map(|range| [range.start, range.end]);
        bounds.clone().is_sorted()
            && bounds.all(|address| address.is_multiple_of(PAGE_SIZE))
            && sum_lengths(&self.written_ranges) <= MAX_WRITTEN_PAGE_COUNT as u64 * PAGE_SIZE
    }

    pub(super) fn get_written_ranges(&self) -> &[Range<u64>] {
        &self.written_ranges
    }

    pub(super) fn write_to(&self, directory: &Path) -> Result<(), CheckpointError> {
        let json = serde_json::to_vec(self).expect("ranges are serializable");
        Ok(fs::write(directory.join(FILE_NAME), json).context("write the working set")?)
    }

    pub(super) fn add_write_faults(&self, routine: &mut Routine) {
        for range in &self.written_ranges {
            add_populate_step(routine, range.clone(), libc::MADV_POPULATE_WRITE);
        }
    }

    /// Returns the number of faults that it has added.
    pub(super) fn add_read_faults(&self, routine: &mut Routine, max_fault_count: usize) -> usize {
        let mut addresses = Vec::new();
        for range in &self.read_ranges {
            let mut address = range.start;
            while address < range.end {
                addresses.push(address);
                address = (address + 1).next_multiple_of(FAULT_AROUND_BYTES);
            }
        }
        addresses.truncate(max_fault_count);
        for &address in &addresses {
            let page = address..address + PAGE_SIZE;
            add_populate_step(routine, page, libc::MADV_POPULATE_READ);
        }
        addresses.len()
    }

    pub(super) fn build_read_faults(&self) -> ReadFaults {
        let (mut faults, mut steps) = (ReadFaults::default(), Routine::default());
        let fault_count = self.add_read_faults(&mut steps, MAX_RESTORE_READ_FAULT_COUNT);
        if fault_count >= MIN_PARALLEL_FAULT_COUNT || !self.dense_ranges.is_empty() {
            faults.init_steps.move_to_spare_cpu();
        }
        faults.init_steps.append_steps(steps);
        for range in &self.dense_ranges {
            let starts = (range.start..range.end).step_by(DENSE_BLOCK_BYTES);
            let blocks: Vec<_> = starts
                .map(|start| start..range.end.min(start + DENSE_BLOCK_BYTES as u64))
                .collect();
            let (lower_blocks, upper_blocks) = blocks.split_at(blocks.len() / 2);
            for block in lower_blocks.iter().cloned() {
                add_populate_step(
                    &mut faults.first_thread_steps,
                    block,
                    libc::MADV_POPULATE_READ,
                );
            }
            // Downwards, so that init does not fault on the same pages as a guest that scans upwards.
            for block in upper_blocks.iter().rev().cloned() {
                add_populate_step(&mut faults.init_steps, block, libc::MADV_POPULATE_READ);
            }
        }
        faults
    }
}

/// The steps that map the pages which a worker only reads.
#[derive(Default)]
pub(super) struct ReadFaults {
    /// Run before the first guest instruction.
    pub first_thread_steps: Routine,
    /// Run without capabilities, possibly while the guest runs.
    pub init_steps: Routine,
}

/// A sampled worker may have replaced or unprotected a mapping, so the call may fail.
pub(super) fn add_populate_step(routine: &mut Routine, range: Range<u64>, advice: i32) {
    let arguments = [
        range.start,
        range.end - range.start,
        advice.cast_unsigned().into(),
    ];
    routine.add_optional_call(libc::SYS_madvise, &arguments);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pages_of_every_sample_are_kept() {
        let create_sample = |ranges: &[(u64, u64)]| WorkingSet {
            written_ranges: ranges
                .iter()
                .map(|(start, end)| start * PAGE_SIZE..end * PAGE_SIZE)
                .collect(),
            ..WorkingSet::default()
        };
        let samples = [
            create_sample(&[(1, 5), (8, 9), (20, 21)]),
            create_sample(&[(3, 9)]),
        ];
        let expected = create_sample(&[(3, 5), (8, 9)]);
        assert_eq!(
            WorkingSet::intersect_samples(&samples).written_ranges,
            expected.written_ranges
        );
    }
}
