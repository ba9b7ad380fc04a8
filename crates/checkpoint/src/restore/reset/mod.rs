//! The reset of an address space that a slot retains from one worker to the next.
//!
//! The host asks the kernel what differs from the image, and the launcher runs the calls that undo
//! it. Nothing that a guest wrote is read.
//!
//! | State | Found by | Undone by |
//! |---|---|---|
//! | Added, removed and changed mappings | `PROCMAP_QUERY` | `munmap` and `mmap` |
//! | Anonymous mappings, which a guest can imitate with other flags | | `mmap` of all of them |
//! | `MADV_DONTFORK` on other mappings | | `madvise` of all of them |
//! | Written pages of the working set | | `preadv` of all of them |
//! | Other written pages | `PAGEMAP_SCAN` | `MADV_DONTNEED_LOCKED` |
//! | The program break, the peak resident size | | `PR_SET_MM_MAP`, `clear_refs` |
//! | Other advice, locks of mapped files | seccomp | Replacing all mappings |
//! | `mlock`, surplus page tables | `/proc/PID/status` | Replacing all mappings |

mod ranges;
mod resident_pages;

use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;

use clonesafe_faults::is_injected;
use clonesafe_sandbox::layout::{PAGE_SIZE, RESERVED_ADDRESSES, USER_ADDRESS_END};
use clonesafe_sandbox::{AddressSpace, Area, Context, PageKind, Routine, Slot};

use self::ranges::{Ranges, find_intact_ranges, intersect_ranges, list_ranges, subtract_ranges};
pub(super) use self::resident_pages::ResidentPages;
use super::memory::{add_heap_bounds_step, add_madvise};
use super::memory_calls::{HiddenChange, SharedHiddenChange};
use super::working_set::add_populate_step;
use super::{Image, SlotPlan};
use crate::error::CheckpointError;
use crate::format::HUGE_PAGE_SIZE;
use crate::pagemap::merge_nearby_ranges;

/// Page tables of earlier workers count toward the memory limit, and each reset scans them.
const MAX_SURPLUS_PAGE_TABLE_BYTES: u64 = 1 << 20;
/// Each takes a step of the launcher's program. Beyond this, all mappings are replaced instead.
const MAX_DISCARD_COUNT: usize = 1 << 14;

/// A slot's retained address space.
pub struct RetainedMemory {
    space: AddressSpace,
    /// The mappings before the first worker, with the launcher's own.
    expected_areas: Vec<Area>,
    /// Those of them that a reset keeps if they look unchanged.
    verifiable_areas: Vec<Area>,
    /// The addresses with `MADV_DONTFORK`.
    uninherited_ranges: Ranges,
    pages: Arc<ResidentPages>,
    read_vectors: Vec<([u64; 4], u64)>,
    heap_bounds_address: u64,
    max_page_table_bytes: u64,
    hidden_change: SharedHiddenChange,
    /// The last reset replaced all mappings.
    is_replaced: bool,
    has_resident_pages: bool,
}

impl RetainedMemory {
    /// Call it once `slot` maps the image and its program has the launch.
    pub(super) fn create(
        slot: &mut Slot,
        image: &Image,
        plan: &SlotPlan,
        heap_bounds_address: u64,
        hidden_change: SharedHiddenChange,
    ) -> Result<Self, CheckpointError> {
        let space = slot.protect_launcher()?;
        let expected_areas = space.list_areas()?;
        let pages = match plan.resident_pages.get() {
            Some(pages) => pages,
            None => {
                let pages = ResidentPages::copy_from_launcher(
                    slot.get_launcher_pid(),
                    &image.directory,
                    &expected_areas,
                    plan.working_set.get_written_ranges(),
                    &image.memory_plan.list_large_extents(),
                );
                let pages = pages.context("copy the image's working set")?;
                plan.resident_pages.get_or_init(|| Arc::new(pages))
            }
        };
        let is_verifiable = |area: &&Area| {
            !area.attributes.is_anonymous()
                || RESERVED_ADDRESSES.contains(&area.range.start)
                || is_injected("keep_fork_advice")
        };
        Ok(Self {
            verifiable_areas: expected_areas
                .iter()
                .filter(is_verifiable)
                .cloned()
                .collect(),
            uninherited_ranges: image.memory_plan.list_uninherited_ranges(),
            read_vectors: pages.add_read_vectors(slot.get_program()),
            pages: pages.clone(),
            space,
            expected_areas,
            heap_bounds_address,
            max_page_table_bytes: 0,
            hidden_change,
            is_replaced: false,
            has_resident_pages: true,
        })
    }

    /// Takes the page faults of the slot's first worker ahead. The slot must be sealed.
    pub(super) fn populate_pages(
        &mut self,
        slot: &mut Slot,
        image: &Image,
        plan: &SlotPlan,
    ) -> Result<(), CheckpointError> {
        let mut run_routine = |routine| {
            self.start_routine(slot, image, routine)?;
            slot.wait_until_finished()?;
            Ok::<_, CheckpointError>(slot.erase_routines()?)
        };
        let mut routine = Routine::default();
        self.add_overwrite_steps(&mut routine);
        plan.working_set.add_read_faults(&mut routine, usize::MAX);
        let first_page = (self.pages.huge_ranges.first())
            .map_or(0..0, |range| range.start..range.start + PAGE_SIZE);
        add_populate_step(&mut routine, first_page.clone(), libc::MADV_POPULATE_READ);
        run_routine(routine)?;
        // Without huge pages, each fault below would only allocate a page table.
        let query = (PageKind::Small, std::slice::from_ref(&first_page));
        let [small_pages] = self.space.find_pages([query])?;
        if small_pages.is_empty() && !self.pages.huge_ranges.is_empty() {
            let mut routine = Routine::default();
            for range in &self.pages.huge_ranges {
                for index in range.start / HUGE_PAGE_SIZE..range.end / HUGE_PAGE_SIZE {
                    let page = index * HUGE_PAGE_SIZE..index * HUGE_PAGE_SIZE + PAGE_SIZE;
                    add_populate_step(&mut routine, page, libc::MADV_POPULATE_READ);
                }
            }
            run_routine(routine)?;
        }
        self.max_page_table_bytes =
            self.space.read_usage()?.page_table_bytes + MAX_SURPLUS_PAGE_TABLE_BYTES;
        Ok(())
    }

    /// Returns whether the slot holds private copies of the working set.
    pub fn has_resident_pages(&self) -> bool {
        self.has_resident_pages
    }

    /// Starts to undo what the last worker did. `slot` must be empty. [`Self::finish_reset`] must
    /// follow the launcher's report.
    pub fn start_reset(
        &mut self,
        slot: &mut Slot,
        image: &Image,
        keeps_resident_pages: bool,
    ) -> Result<(), CheckpointError> {
        // The lock also waits for a thread of the host that still writes to the worker's memory.
        let hidden_change = std::mem::take(&mut *self.hidden_change.lock());
        if hidden_change == HiddenChange::LauncherMappings {
            return Err(CheckpointError::IrreversibleChange);
        }
        self.has_resident_pages = keeps_resident_pages;
        let areas = self.space.list_areas()?;
        let mut intact_ranges = find_intact_ranges(&self.verifiable_areas, &areas);
        let mut discarded_ranges = self.find_discarded_ranges(&intact_ranges)?;
        self.is_replaced = hidden_change == HiddenChange::ImageMappings
            || discarded_ranges.len() > MAX_DISCARD_COUNT;
        if self.is_replaced {
            intact_ranges.retain(|range| RESERVED_ADDRESSES.contains(&range.start));
            discarded_ranges.clear();
        }
        let expected_ranges = list_ranges(&self.expected_areas);
        let missing_ranges = subtract_ranges(&expected_ranges, &intact_ranges);
        if !intersect_ranges(&missing_ranges, &[RESERVED_ADDRESSES]).is_empty() {
            return Err(CheckpointError::IrreversibleChange);
        }

        let mut routine = Routine::default();
        // `mmap` replaces a mapping too, but frees no page table that adjacent mappings share.
        let kept_ranges = if self.is_replaced {
            &intact_ranges
        } else {
            &expected_ranges
        };
        for range in merge_nearby_ranges(subtract_ranges(&list_ranges(&areas), kept_ranges), 0) {
            let arguments = [range.start, range.end - range.start];
            routine.add_call("unmap memory", libc::SYS_munmap, &arguments);
        }
        for range in merge_nearby_ranges(missing_ranges, 0) {
            let (plan, program) = (&image.memory_plan, slot.get_program());
            plan.add_retained_mappings(&image.process, range, program, &mut routine);
        }
        if !is_injected("keep_fork_advice") {
            self.add_inheritance_steps(&intact_ranges, &mut routine);
        }
        for range in discarded_ranges {
            add_madvise(&mut routine, &range, libc::MADV_DONTNEED_LOCKED);
        }
        if keeps_resident_pages {
            self.add_overwrite_steps(&mut routine);
        }
        add_heap_bounds_step(&mut routine, self.heap_bounds_address);
        self.start_routine(slot, image, routine)
    }

    /// Returns whether the address space equals the image. If not, another reset will achieve that.
    pub fn finish_reset(&mut self, slot: &mut Slot) -> Result<bool, CheckpointError> {
        slot.erase_routines()?;
        self.space.reset_peak_size()?;
        let usage = self.space.read_usage()?;
        if !usage.has_locked_areas && usage.page_table_bytes <= self.max_page_table_bytes {
            Ok(true)
        } else if self.is_replaced {
            Err(CheckpointError::IrreversibleChange)
        } else {
            *self.hidden_change.lock() = HiddenChange::ImageMappings;
            Ok(false)
        }
    }

    /// Returns ranges that cover every private page in `intact_ranges` that is not overwritten.
    fn find_discarded_ranges(
        &self,
        intact_ranges: &[Range<u64>],
    ) -> Result<Ranges, CheckpointError> {
        let image_ranges = subtract_ranges(intact_ranges, &[RESERVED_ADDRESSES]);
        let user_ranges = [
            0..RESERVED_ADDRESSES.start,
            RESERVED_ADDRESSES.end..USER_ADDRESS_END,
        ];
        let [mut private_ranges, small_ranges] = self.space.find_pages([
            (
                PageKind::Private,
                &subtract_ranges(&user_ranges, &self.pages.huge_ranges),
            ),
            (PageKind::Small, &self.pages.huge_ranges),
        ])?;
        if self.has_resident_pages {
            private_ranges = subtract_ranges(&private_ranges, &self.pages.ranges);
        }
        // A write splits a huge mapping of a file. Discarding all of it lets the next read map it again.
        private_ranges.extend(small_ranges.into_iter().map(|range| {
            range.start / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE
                ..range.end.next_multiple_of(HUGE_PAGE_SIZE)
        }));
        private_ranges.sort_by_key(|range| range.start);
        let image_ranges = merge_nearby_ranges(image_ranges, 0);
        Ok(intersect_ranges(
            &merge_nearby_ranges(private_ranges, 0),
            &image_ranges,
        ))
    }

    fn add_inheritance_steps(&self, intact_ranges: &[Range<u64>], routine: &mut Routine) {
        let ranges = merge_nearby_ranges(subtract_ranges(intact_ranges, &[RESERVED_ADDRESSES]), 0);
        for range in subtract_ranges(&ranges, &self.uninherited_ranges) {
            add_madvise(routine, &range, libc::MADV_DOFORK);
        }
        for range in intersect_ranges(&ranges, &self.uninherited_ranges) {
            add_madvise(routine, &range, libc::MADV_DONTFORK);
        }
    }

    fn add_overwrite_steps(&self, routine: &mut Routine) {
        for (arguments, length) in &self.read_vectors {
            routine.add_exact_call(
                "overwrite the working set",
                libc::SYS_preadv,
                arguments,
                *length,
            );
        }
    }

    fn start_routine(
        &self,
        slot: &mut Slot,
        image: &Image,
        routine: Routine,
    ) -> Result<(), CheckpointError> {
        let [data, small_pages] = image.memory_plan.list_fds(&image.data);
        Ok(slot.start_routine(routine, &[data, small_pages, self.pages.contents.as_fd()])?)
    }
}
