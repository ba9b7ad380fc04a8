//! The PIDs that workers have inside their namespaces.
//!
//! Libraries derive IDs from the PID, and often from its low bits alone. The host therefore
//! allocates as Linux does: consecutively below its `pid_max`, and skipping those in use. It starts
//! at a random PID, so that hosts differ.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use clonesafe_sandbox::{Context, SystemError};
use parking_lot::Mutex;

/// The kernel's `RESERVED_PIDS`.
const FIRST_PID: u32 = 300;
/// The distance between the first task IDs of consecutive workers. It is odd, so that their low
/// bits take all values.
const TASK_ID_STRIDE: u32 = 17;

pub(crate) struct PidAllocator {
    pids: Arc<Mutex<IdRange>>,
    task_ids: Arc<Mutex<IdRange>>,
}

pub(crate) struct WorkerIds {
    pub pid: IdClaim,
    /// The ID of the first thread or process that the worker starts.
    pub first_task_id: Option<IdClaim>,
}

impl PidAllocator {
    pub(crate) fn create_for_host() -> Result<Self, SystemError> {
        let text = fs::read_to_string("/proc/sys/kernel/pid_max");
        let pid_max = text.and_then(|text| text.trim().parse().map_err(io::Error::other));
        Ok(Self::new(pid_max.context("read kernel.pid_max")?))
    }

    /// The last eighth of the range is for the tasks that workers start.
    fn new(pid_max: u32) -> Self {
        let end = pid_max.max(2 * FIRST_PID);
        let boundary = end - end / 8;
        Self {
            pids: IdRange::create_shared(FIRST_PID..boundary, 1),
            task_ids: IdRange::create_shared(boundary..end - TASK_ID_STRIDE, TASK_ID_STRIDE),
        }
    }

    /// Returns `None` if every PID is in use or fails `is_allowed`.
    pub(crate) fn allocate_ids(&self, is_allowed: impl Fn(u32) -> bool) -> Option<WorkerIds> {
        Some(WorkerIds {
            pid: IdClaim::acquire_next(&self.pids, is_allowed)?,
            first_task_id: IdClaim::acquire_next(&self.task_ids, |_| true),
        })
    }
}

struct IdRange {
    ids: Range<u32>,
    stride: u32,
    next_id: u32,
    used_ids: HashSet<u32>,
}

impl IdRange {
    fn create_shared(ids: Range<u32>, stride: u32) -> Arc<Mutex<Self>> {
        // `fastrand` is seeded from the clock, and this hasher from the kernel's entropy.
        let random_value = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ());
        Arc::new(Mutex::new(Self {
            next_id: fastrand::Rng::with_seed(random_value).u32(ids.clone()),
            ids,
            stride,
            used_ids: HashSet::new(),
        }))
    }
}

/// An ID that is in use until this is dropped.
pub(crate) struct IdClaim {
    pub id: u32,
    range: Arc<Mutex<IdRange>>,
}

impl IdClaim {
    fn acquire_next(range: &Arc<Mutex<IdRange>>, is_allowed: impl Fn(u32) -> bool) -> Option<Self> {
        let mut state = range.lock();
        let Range { start, end } = state.ids;
        let mut candidates = (state.next_id..end).chain(start..state.next_id);
        let id = candidates.find(|id| is_allowed(*id) && state.used_ids.insert(*id))?;
        state.next_id = start + (id - start + state.stride) % (end - start);
        Some(Self {
            id,
            range: range.clone(),
        })
    }
}

impl Drop for IdClaim {
    fn drop(&mut self) {
        self.range.lock().used_ids.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PID_MAX: u32 = 1024;
    const PIDS: Range<u32> = FIRST_PID..896;

    #[test]
    fn freed_pid_is_reused_only_after_all_others() {
        let allocator = PidAllocator::new(PID_MAX);
        let pids = PIDS.map(|_| allocator.allocate_ids(|_| true).unwrap().pid.id);
        assert_eq!(pids.collect::<HashSet<_>>(), PIDS.collect());
    }

    #[test]
    fn live_and_disallowed_pids_are_skipped() {
        let allocator = PidAllocator::new(PID_MAX);
        let allocate = || allocator.allocate_ids(|pid| pid != 500);
        let mut live_ids: Vec<_> = std::iter::from_fn(allocate).collect();
        let pids: HashSet<_> = live_ids.iter().map(|ids| ids.pid.id).collect();
        assert_eq!(pids.len(), live_ids.len());
        assert_eq!(pids, PIDS.filter(|pid| *pid != 500).collect());
        let freed_pid = live_ids.remove(7).pid.id;
        assert_eq!(allocate().unwrap().pid.id, freed_pid);
    }

    #[test]
    fn hosts_start_in_every_part_of_the_range() {
        let get_first_pid = |_| PidAllocator::new(1 << 22).allocate_ids(|_| true);
        let first_pids = (0..1000).filter_map(get_first_pid);
        let eighths: HashSet<_> = first_pids.map(|ids| ids.pid.id >> 19).collect();
        assert_eq!(eighths, (0..7).collect());
    }
}
