//! Polling of a slot's memory, threads, sockets and share of its user's quotas.
//!
//! Resource limits do not bound the pages that a process copies from a private mapping, and a task
//! limit only makes `clone` fail. Cgroups bound memory; without them it is polled too.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use crate::cgroup::SlotCgroup;
use crate::guest_user::{SlotUser, find_exceeded_quota};
use crate::launcher::Launcher;
use crate::pipe_memory::measure_pipe_buffers;
use crate::procfs::{
    list_children, list_live_threads, list_shared_anonymous_inodes, read_proc_file,
    read_proc_number, read_stat_field, shares_address_space,
};
use crate::slot::Limits;
use crate::socket_memory::{GUARANTEED_SOCKET_COUNT, MAX_SOCKET_COUNT, count_sockets};
use crate::socket_queues::measure_socket_queues;

/// The launcher, a worker's init process, and the idle leader that some workers have.
pub(crate) const OVERHEAD_TASK_COUNT: u64 = 3;
/// Without cgroups, seccomp limits a shared anonymous mapping to this size.
pub(crate) const MAX_SHARED_OBJECT_BYTES: u64 = 4 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum LimitViolation {
    #[error("its memory limit of {} MiB", .0 >> 20)]
    Memory(u64),
    #[error("its limit of {0} threads")]
    Threads(u32),
    #[error("its limit of {0} unreceived descriptors in Unix sockets")]
    DescriptorsInFlight(u64),
    #[error("its limit of {0} epoll watches")]
    EpollWatches(u64),
    #[error("its limit of {0} sockets")]
    Sockets(u64),
    #[error("{0} sockets while the machine was short of memory for socket buffers (tcp_mem)")]
    SocketBudget(u64),
}

/// The part of a slot that a polling thread shares.
pub struct UsageMonitor {
    // The launcher is declared first, so it is dropped first: only an empty cgroup can be removed.
    pub(crate) launcher: Launcher,
    pub(crate) cgroup: Option<SlotCgroup>,
    limits: Limits,
    pub(crate) user: SlotUser,
    violation: OnceLock<LimitViolation>,
    /// The worker's page faults and threads at the last poll, if it was a single process.
    last_activity: AtomicU64,
    /// The PID of that process.
    last_worker_pid: AtomicU32,
}

#[derive(Default)]
struct Usage {
    thread_count: u64,
    memory_bytes: u64,
}

impl UsageMonitor {
    pub(crate) fn new(
        launcher: Launcher,
        cgroup: Option<SlotCgroup>,
        limits: Limits,
        user: SlotUser,
    ) -> Self {
        Self {
            launcher,
            cgroup,
            limits,
            user,
            violation: OnceLock::new(),
            last_activity: 0.into(),
            last_worker_pid: 0.into(),
        }
    }

    /// Kills the slot's processes if they exceed a limit. Unless `is_thorough` is set, cgroups, sockets, pipes
    /// and quotas are not checked, and a worker with no page fault and no new thread is not measured again.
    pub fn enforce_limits(&self, is_thorough: bool) {
        if let Some(violation) = self.detect_violation(is_thorough) {
            self.kill_for_violation(violation);
        }
    }

    fn kill_for_violation(&self, violation: LimitViolation) {
        self.violation.get_or_init(|| violation);
        self.launcher.kill_process();
    }

    fn detect_violation(&self, is_thorough: bool) -> Option<LimitViolation> {
        let usage = match &self.cgroup {
            // The kernel bounds memory and threads meanwhile.
            Some(_) if !is_thorough => return None,
            // The kernel may have killed only a child of the worker.
            Some(cgroup) if cgroup.has_killed_for_memory() => {
                return Some(LimitViolation::Memory(self.limits.memory_bytes));
            }
            Some(cgroup) => Usage {
                thread_count: cgroup.read_task_count().unwrap_or(0),
                memory_bytes: 0,
            },
            None => self.measure_processes(is_thorough),
        };
        if usage.memory_bytes > self.limits.memory_bytes {
            Some(LimitViolation::Memory(self.limits.memory_bytes))
        } else if usage.thread_count > u64::from(self.limits.thread_count) + OVERHEAD_TASK_COUNT {
            Some(LimitViolation::Threads(self.limits.thread_count))
        } else if !is_thorough {
            None
        } else {
            (self.detect_exceeded_buffer_limit(usage.memory_bytes))
                .or_else(|| self.detect_exceeded_quota())
        }
    }

    /// A cgroup counts the buffers itself. Those of a few sockets are too small to be worth a query.
    fn detect_exceeded_buffer_limit(&self, memory_bytes: u64) -> Option<LimitViolation> {
        let (pid, limit_bytes) = (self.launcher.pid, self.limits.memory_bytes);
        let socket_count = count_sockets(pid);
        if socket_count > MAX_SOCKET_COUNT {
            return Some(LimitViolation::Sockets(MAX_SOCKET_COUNT));
        }
        if self.cgroup.is_some() {
            return None;
        }
        let mut buffer_bytes = measure_pipe_buffers(&list_live_threads(list_children(pid)));
        if socket_count > GUARANTEED_SOCKET_COUNT {
            buffer_bytes += measure_socket_queues(pid);
        }
        (memory_bytes + buffer_bytes > limit_bytes).then_some(LimitViolation::Memory(limit_bytes))
    }

    /// A user's epoll watches can take 4% of the machine's memory, so without a cgroup they are
    /// checked even if the slot has its own user.
    fn detect_exceeded_quota(&self) -> Option<LimitViolation> {
        let is_user_shared = self.user.is_shared();
        let is_bounded_by_kernel = !is_user_shared && self.cgroup.is_some();
        if is_bounded_by_kernel || clonesafe_faults::is_injected("share_user_quotas") {
            return None;
        }
        let tids = list_live_threads(list_children(self.launcher.pid));
        find_exceeded_quota(&tids, is_user_shared)
    }

    /// Returns the limit for which a process of this slot was killed.
    pub fn find_violation(&self) -> Option<LimitViolation> {
        let is_out_of_memory = || {
            self.cgroup
                .as_ref()
                .is_some_and(SlotCgroup::has_killed_for_memory)
        };
        let memory_violation = LimitViolation::Memory(self.limits.memory_bytes);
        self.violation
            .get()
            .copied()
            .or_else(|| is_out_of_memory().then_some(memory_violation))
    }

    fn measure_processes(&self, is_thorough: bool) -> Usage {
        let pids = list_children(self.launcher.pid);
        let activity = if let [pid] = pids[..] {
            let worker_activity = read_activity(self.last_worker_pid.load(Ordering::Relaxed));
            (read_activity(pid).zip(worker_activity)).map_or(0, |pair| pair.0.wrapping_add(pair.1))
        } else {
            0
        };
        if activity != 0 && !is_thorough && activity == self.last_activity.load(Ordering::Relaxed) {
            return Usage::default();
        }
        let mut tids = list_live_threads(pids);
        let mut statuses: Vec<_> = tids
            .iter()
            .map(|tid| read_proc_file(*tid, "status"))
            .collect();
        let count_threads = |status: &String| read_proc_number(status, "Threads:");
        let thread_count = 1 + statuses.iter().map(count_threads).sum::<u64>();
        // An init process has its worker's memory, until one of them calls exec.
        if let [init_tid, other_tids @ ..] = &tids[..]
            && other_tids
                .iter()
                .any(|tid| shares_address_space(*init_tid, *tid))
        {
            tids.remove(0);
            statuses.remove(0);
        }
        let worker_pid = match &statuses[..] {
            [status] => u32::try_from(read_proc_number(status, "Tgid:")).unwrap_or(0),
            _ => 0,
        };
        self.last_worker_pid.store(worker_pid, Ordering::Relaxed);
        self.last_activity.store(activity, Ordering::Relaxed);
        let mut private_bytes: u64 = (statuses.iter())
            .map(|status| measure_private_memory(status, read_proc_number(status, "RssAnon:")))
            .sum();
        let shared_bytes = measure_shared_memory(&tids);
        if private_bytes + shared_bytes > self.limits.memory_bytes && tids.len() > 1 {
            // The sum counts pages that a fork shares twice. Proportional sizes are slower to read.
            let measure = |tid: &u32| {
                let rollup = read_proc_file(*tid, "smaps_rollup");
                let anonymous_kib = read_proc_number(&rollup, "Pss_Anon:");
                measure_private_memory(&read_proc_file(*tid, "status"), anonymous_kib)
            };
            private_bytes = tids.iter().map(measure).sum();
        }
        Usage {
            thread_count,
            memory_bytes: private_bytes + shared_bytes,
        }
    }
}

/// Kills the slot with the most sockets, unless none has more than every worker may.
pub fn kill_largest_socket_holder(monitors: impl Iterator<Item = Arc<UsageMonitor>>) {
    let holders = monitors.map(|monitor| (count_sockets(monitor.launcher.pid), monitor));
    if let Some((socket_count, monitor)) = holders.max_by_key(|holder| holder.0)
        && socket_count > GUARANTEED_SOCKET_COUNT
    {
        monitor.kill_for_violation(LimitViolation::SocketBudget(GUARANTEED_SOCKET_COUNT));
    }
}

/// Adds page tables and swap to `anonymous_kib`, and returns bytes.
fn measure_private_memory(status: &str, anonymous_kib: u64) -> u64 {
    let table_kib = read_proc_number(status, "VmPTE:");
    (anonymous_kib + table_kib + read_proc_number(status, "VmSwap:")) * 1024
}

/// A shared anonymous object keeps all of its pages while any part of it is mapped, and only root
/// can read its size. Each therefore counts as the largest that a guest can create.
fn measure_shared_memory(tids: &[u32]) -> u64 {
    let inodes: HashSet<_> = tids
        .iter()
        .copied()
        .flat_map(list_shared_anonymous_inodes)
        .collect();
    inodes.len() as u64 * MAX_SHARED_OBJECT_BYTES
}

/// Returns a value that changes with the PID, the minor fault count and the thread count.
fn read_activity(pid: u32) -> Option<u64> {
    let stat = read_proc_file(pid, "stat");
    let (fault_count, thread_count) = (read_stat_field(&stat, 10)?, read_stat_field(&stat, 20)?);
    Some((u64::from(pid) << 42) ^ (thread_count << 28) ^ fault_count)
}
