//! CPU masks, for kernels whose scheduler queues woken tasks on busy CPUs while others are idle.
//!
//! A node's thread is bound only while it waits, and a worker only until its first response.

use std::sync::LazyLock;

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::generation_page::CPU_MASK_SIZE;
use crate::procfs::{list_children, list_threads};
use crate::program::{Program, Routine};

/// Returns whether to choose the CPUs on which slots and the nodes' threads wake.
///
/// It is on by default only if the kernel packs wakeups. Other kernels look for an idle CPU at each
/// wakeup, which no fixed choice can do. `journal/decisions/cpu-affinity.md` has the gains.
pub fn is_cpu_affinity_enabled() -> bool {
    static IS_ENABLED: LazyLock<bool> =
        LazyLock::new(
            || match std::env::var("CLONESAFE_CPU_AFFINITY").as_deref() {
                Ok("on") => true,
                Ok("off") => false,
                _ => {
                    std::fs::read_to_string("/proc/cmdline").is_ok_and(|text| packs_wakeups(&text))
                }
            },
        );
    *IS_ENABLED
}

fn packs_wakeups(kernel_command_line: &str) -> bool {
    let mut parameters = kernel_command_line.split_whitespace();
    let value = parameters.find_map(|parameter| parameter.strip_prefix("sched_vcpu_pack="));
    value.is_some_and(|value| value != "0")
}

/// Returns the CPUs of the process's main thread, which is never bound. The list is empty on a
/// machine with more CPUs than a `CpuSet` holds.
pub fn list_process_cpus() -> Vec<usize> {
    let mask = sched_getaffinity(Some(getpid())).unwrap_or_default();
    let cpus = (0..CpuSet::MAX_CPU).filter(|cpu| mask.is_set(*cpu));
    cpus.take(mask.count() as usize).collect()
}

/// Binds the task with `pid`, or the calling thread, to `cpus`.
pub fn bind_to_cpus(pid: Option<Pid>, cpus: &[usize]) {
    // The task may have exited, or the CPUs may have left the cpuset. Either costs only speed.
    let _ = sched_setaffinity(pid, &build_mask(cpus));
}

fn build_mask(cpus: &[usize]) -> CpuSet {
    let mut mask = CpuSet::new();
    cpus.iter().for_each(|cpu| mask.set(*cpu));
    mask
}

/// Gives the calling thread the mask of the process's main thread.
pub fn unbind_thread() {
    let _ = sched_getaffinity(Some(getpid())).and_then(|mask| sched_setaffinity(None, &mask));
}

/// Gives the mask of the process's main thread to the worker's init process, and to every other
/// thread below `launcher_pid` that is still bound to `cpus`. A thread that starts meanwhile may stay
/// bound, which costs only speed.
pub fn unbind_guest(launcher_pid: u32, cpus: &[usize]) {
    let Ok(full_mask) = sched_getaffinity(Some(getpid())) else {
        return;
    };
    let (bound_mask, mut pids) = (build_mask(cpus), list_children(launcher_pid));
    let init_pid = pids.first().copied();
    while let Some(pid) = pids.pop() {
        for tid in list_threads(pid) {
            let is_init = Some(tid) == init_pid;
            if let Some(tid) = Pid::from_raw(tid.cast_signed())
                && (is_init || sched_getaffinity(Some(tid)) == Ok(bound_mask))
            {
                let _ = sched_setaffinity(Some(tid), &full_mask);
            }
        }
        pids.extend(list_children(pid));
    }
}

impl Routine {
    /// Appends `steps`, and then undoes their change of the thread's mask. The mask is stored in memory
    /// that a guest can write, so the thread must have no capabilities.
    pub fn append_steps_keeping_cpus(&mut self, program: &mut Program, steps: Self) {
        let arguments = [0, CPU_MASK_SIZE as u64, program.add_variable(CPU_MASK_SIZE)];
        self.add_optional_call(libc::SYS_sched_getaffinity, &arguments);
        self.append_steps(steps);
        self.add_optional_call(libc::SYS_sched_setaffinity, &arguments);
    }

    /// Keeps the task and its descendants from preempting the node thread that wakes them.
    pub(crate) fn disable_wakeup_preemption(&mut self, program: &mut Program) {
        if is_cpu_affinity_enabled() {
            let arguments = [0, libc::SCHED_BATCH as u64, program.add_words(&[0])];
            self.add_optional_call(libc::SYS_sched_setscheduler, &arguments);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_nonzero_parameter_means_packing() {
        assert!(packs_wakeups("quiet sched_vcpu_pack=15 preempt=none\n"));
        assert!(!packs_wakeups("quiet sched_vcpu_pack=0\n"));
        assert!(!packs_wakeups("root=/dev/vda1 ro\n"));
    }
}
