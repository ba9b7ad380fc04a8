//! The reset of an address space that a slot retains from one worker to the next.
//!
//! The host asks the kernel what differs from the image, and the launcher runs the calls that undo
//! it. Nothing that a guest wrote is read. If a call fails, the slot is removed.
//!
//! A guest can replace a mapping with one that differs only in hidden state, such as its flags or the
//! locks of its open file. So a reset keeps only mappings of files that no guest can open.
//!
//! | State | Found by | Undone by |
//! |---|---|---|
//! | Added, removed and changed mappings | `PROCMAP_QUERY` | `munmap` and `mmap` |
//! | Anonymous mappings | | `mmap` of all of them |
//! | Written pages of the working set | | `preadv` of all of them |
//! | Other written pages | `PAGEMAP_SCAN` | `MADV_DONTNEED` |
//! | `MADV_DONTFORK`, `mlock` | | `MADV_DOFORK`, `munlockall` |
//! | Other advice | | The seccomp filter ignores it |
//! | The program break, the peak resident size | | `brk`, `clear_refs` |
//! | Surplus page tables | `/proc/PID/status` | Replacing all mappings |

mod address_space;
mod ranges;
mod resident_pages;

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use clonesafe_sandbox::layout::{PAGE_SIZE, RESERVED_ADDRESSES};
use clonesafe_sandbox::{Context, Routine, Slot};

pub use self::address_space::is_memory_retention_enabled;
use self::address_space::{AddressSpace, Area, PageKind};
use self::ranges::{Ranges, find_intact_ranges, intersect_ranges, list_ranges, subtract_ranges};
pub(super) use self::resident_pages::ResidentPages;
use super::memory::add_madvise;
use super::memory_calls::CallLock;
use super::working_set::add_populate_step;
use super::{Image, SlotPlan};
use crate::error::CheckpointError;
use crate::format::HUGE_PAGE_SIZE;
use crate::pagemap::{merge_nearby_ranges, sum_lengths};

/// Page tables of earlier workers count toward the memory limit, and each reset scans them.
const MAX_SURPLUS_PAGE_TABLE_BYTES: u64 = 1 << 20;
/// Each takes a step of the launcher's program. Beyond this, all mappings are replaced instead.
const MAX_DISCARD_COUNT: usize = 1 << 14;

/// A slot's retained address space.
pub struct RetainedMemory {
    space: AddressSpace,
    /// The sealed mappings in the reserved range.
    launcher_areas: Vec<Area>,
    /// The mappings of the image that a reset keeps if they are unchanged.
    retained_areas: Vec<Area>,
    /// The addresses of all mappings of the image.
    image_ranges: Ranges,
    pages: Arc<ResidentPages>,
    overwrite_steps: Routine,
    initial_page_table_bytes: u64,
    call_lock: CallLock,
    replaces_all_mappings: bool,
}

impl RetainedMemory {
    /// Call it once `slot` maps the image and its program has the launch.
    pub(super) fn create(
        slot: &mut Slot,
        image: &Image,
        plan: &SlotPlan,
        call_lock: CallLock,
    ) -> Result<Self, CheckpointError> {
        let space = AddressSpace {
            pid: slot.get_launcher_pid(),
        };
        slot.protect_launcher(list_ranges(&space.list_areas()?))?;
        let (launcher_areas, mut image_areas): (Vec<_>, Vec<_>) = (space.list_areas()?.into_iter())
            .partition(|area| RESERVED_ADDRESSES.contains(&area.range.start));
        let pages = match plan.resident_pages.get() {
            Some(pages) => pages,
            None => {
                let (memory, ranges) = (
                    space.open_file("mem")?,
                    plan.working_set.get_written_ranges(),
                );
                let pages = ResidentPages::copy_from_launcher(&memory, image, &image_areas, ranges);
                let pages = pages.context("copy the image's working set")?;
                plan.resident_pages.get_or_init(|| Arc::new(pages))
            }
        };
        let image_ranges = merge_nearby_ranges(list_ranges(&image_areas), 0);
        image_areas.retain(|area| area.attributes.host_file.is_some());
        Ok(Self {
            space,
            launcher_areas,
            retained_areas: image_areas,
            image_ranges,
            overwrite_steps: pages.build_overwrite_steps(slot.get_program()),
            pages: pages.clone(),
            initial_page_table_bytes: 0,
            call_lock,
            replaces_all_mappings: false,
        })
    }

    /// Takes the page faults of the slot's first worker ahead. The slot must be sealed.
    pub(super) fn populate_pages(
        &mut self,
        slot: &mut Slot,
        image: &Image,
        plan: &SlotPlan,
    ) -> Result<(), CheckpointError> {
        let mut routine = self.overwrite_steps.clone();
        plan.working_set.add_read_faults(&mut routine, usize::MAX);
        let mut huge_pages = (self.pages.huge_ranges.iter())
            .flat_map(|range| range.start / HUGE_PAGE_SIZE..range.end / HUGE_PAGE_SIZE)
            .map(|index| index * HUGE_PAGE_SIZE..index * HUGE_PAGE_SIZE + PAGE_SIZE);
        let first_page = huge_pages.next();
        if let Some(page) = first_page.clone() {
            add_populate_step(&mut routine, page, libc::MADV_POPULATE_READ);
        }
        slot.run_routine(routine, &self.list_fds(image))?;
        // Without huge pages, each fault below would only allocate a page table.
        let [small_pages] = self
            .space
            .find_pages([(PageKind::Small, first_page.as_slice())])?;
        if first_page.is_some() && small_pages.is_empty() {
            let mut routine = Routine::default();
            for page in huge_pages {
                add_populate_step(&mut routine, page, libc::MADV_POPULATE_READ);
            }
            slot.run_routine(routine, &[])?;
        }
        self.initial_page_table_bytes = self.space.read_page_table_bytes()?;
        Ok(slot.erase_routines()?)
    }

    /// Returns the size of the private pages and page tables that the empty slot holds.
    pub fn count_resident_bytes(&self) -> u64 {
        sum_lengths(&self.pages.ranges) + self.initial_page_table_bytes
    }

    /// Starts to undo what the last worker did. `slot` must be empty. [`Self::finish_reset`] must
    /// follow the launcher's report.
    pub fn start_reset(&mut self, slot: &mut Slot, image: &Image) -> Result<(), CheckpointError> {
        // A thread of the host may still be writing to the worker's memory.
        drop(self.call_lock.lock());
        let areas = self.space.list_areas()?;
        let launcher_ranges = find_intact_ranges(&self.launcher_areas, &areas);
        if launcher_ranges.len() < self.launcher_areas.len() {
            return Err(CheckpointError::IrreversibleChange);
        }
        let mut unmapped_ranges = subtract_ranges(&list_ranges(&areas), &launcher_ranges);
        let mut intact_ranges = find_intact_ranges(&self.retained_areas, &areas);
        let mut discarded_ranges = intersect_ranges(&self.find_written_ranges()?, &intact_ranges);
        self.replaces_all_mappings |= discarded_ranges.len() > MAX_DISCARD_COUNT;
        if self.replaces_all_mappings {
            intact_ranges.clear();
            discarded_ranges.clear();
        } else {
            // `mmap` replaces a mapping too, but frees no page table that adjacent mappings share.
            unmapped_ranges = subtract_ranges(&unmapped_ranges, &self.image_ranges);
        }

        let mut routine = Routine::default();
        let program_break = image.process.get_program_break();
        routine.add_exact_call(
            "restore the program break",
            libc::SYS_brk,
            &[program_break],
            program_break,
        );
        for range in merge_nearby_ranges(unmapped_ranges, 0) {
            let arguments = [range.start, range.end - range.start];
            routine.add_call("unmap memory", libc::SYS_munmap, &arguments);
        }
        for range in subtract_ranges(&self.image_ranges, &intact_ranges) {
            let (plan, program) = (&image.memory_plan, slot.get_program());
            plan.add_retained_mappings(&image.process, range, program, &mut routine);
        }
        // This also fails if `brk` has unmapped a part of the image.
        for range in &self.image_ranges {
            add_madvise(&mut routine, range, libc::MADV_DOFORK);
        }
        routine.add_call("unlock memory", libc::SYS_munlockall, &[]);
        for range in &discarded_ranges {
            routine.discard_private_pages(range);
        }
        routine.append_steps(self.overwrite_steps.clone());
        Ok(slot.start_routine(routine, &self.list_fds(image))?)
    }

    /// Returns whether the slot can start a worker. If not, it needs another reset.
    pub fn finish_reset(&mut self, slot: &mut Slot) -> Result<bool, CheckpointError> {
        slot.erase_routines()?;
        self.space.reset_peak_size()?;
        let has_surplus = self.space.read_page_table_bytes()?
            > self.initial_page_table_bytes + MAX_SURPLUS_PAGE_TABLE_BYTES;
        if has_surplus && self.replaces_all_mappings {
            return Err(CheckpointError::IrreversibleChange);
        }
        self.replaces_all_mappings = has_surplus;
        Ok(!has_surplus)
    }

    /// Returns ranges that cover every private page of the image's addresses that is not resident.
    fn find_written_ranges(&self) -> Result<Ranges, CheckpointError> {
        let huge_ranges = &self.pages.huge_ranges;
        let [private_ranges, split_ranges] = self.space.find_pages([
            (
                PageKind::Private,
                &subtract_ranges(&self.image_ranges, huge_ranges),
            ),
            (PageKind::Small, huge_ranges),
        ])?;
        let mut ranges = subtract_ranges(&private_ranges, &self.pages.ranges);
        // A write splits a huge mapping of a file. Discarding all of it lets the next read map it again.
        ranges.extend(split_ranges.into_iter().map(|Range { start, end }| {
            start / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE..end.next_multiple_of(HUGE_PAGE_SIZE)
        }));
        ranges.sort_by_key(|range| range.start);
        Ok(merge_nearby_ranges(ranges, 0))
    }

    fn list_fds<'a>(&'a self, image: &'a Image) -> [BorrowedFd<'a>; 4] {
        let [data, small_pages, root] = image.memory_plan.list_fds(&image.data);
        [data, small_pages, root, self.pages.contents.as_fd()]
    }
}
