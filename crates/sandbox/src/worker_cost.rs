//! What a worker has used since its resume.

use std::time::Duration;

use crate::procfs::{list_children, read_proc_file, read_proc_number, read_stat_field};
use crate::usage::measure_private_memory;

#[derive(Debug, Clone, Copy)]
pub struct WorkerCost {
    /// User and system time.
    pub cpu_time: Duration,
    pub page_fault_count: u64,
    /// With page tables.
    pub private_bytes: u64,
}

impl WorkerCost {
    /// Measures the worker and its init process. Returns `None` if the worker has exited.
    pub fn measure_worker(launcher_pid: u32) -> Option<Self> {
        let init_pid = *list_children(launcher_pid).first()?;
        let worker_pid = *list_children(init_pid).first()?;
        let status = read_proc_file(worker_pid, "status");
        let count_faults = |pid| read_stat_field(&read_proc_file(pid, "stat"), 10);
        Some(Self {
            cpu_time: read_cpu_time(init_pid)? + read_cpu_time(worker_pid)?,
            page_fault_count: count_faults(init_pid)? + count_faults(worker_pid)?,
            private_bytes: measure_private_memory(&status, read_proc_number(&status, "RssAnon:")),
        })
    }
}

/// `/proc/PID/stat` has a resolution of only 10 ms.
fn read_cpu_time(pid: u32) -> Option<Duration> {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid.cast_signed()));
    Some(clock.ok()?.now().ok()?.into())
}
