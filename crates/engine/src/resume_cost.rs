//! What a worker has used since its resume.

use std::fs;
use std::time::Duration;

use clonesafe_sandbox::{list_children, read_proc_number, read_stat_field};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;

#[derive(Clone, Copy)]
pub struct ResumeCost {
    /// User and system time.
    pub cpu_time: Duration,
    pub page_fault_count: u64,
    pub written_page_count: u64,
    /// With page tables.
    pub private_bytes: u64,
}

impl ResumeCost {
    /// Measures the worker and its init process. Returns `None` if the worker has exited.
    pub(crate) fn measure_worker(launcher_pid: u32) -> Option<Self> {
        let init_pid = *list_children(launcher_pid).first()?;
        let worker_pid = *list_children(init_pid).first()?;
        let status = fs::read_to_string(format!("/proc/{init_pid}/status")).ok()?;
        let anonymous_kib = read_proc_number(&status, "RssAnon:");
        let count_faults =
            |pid| read_stat_field(&fs::read_to_string(format!("/proc/{pid}/stat")).ok()?, 10);
        Some(Self {
            cpu_time: read_process_time(init_pid)? + read_process_time(worker_pid)?,
            page_fault_count: count_faults(init_pid)? + count_faults(worker_pid)?,
            written_page_count: anonymous_kib / 4,
            private_bytes: (anonymous_kib + read_proc_number(&status, "VmPTE:")) << 10,
        })
    }
}

/// `/proc/PID/stat` has a resolution of only 10 ms.
pub(crate) fn read_process_time(pid: u32) -> Option<Duration> {
    let clock = clock_getcpuclockid(Pid::from_raw(pid.cast_signed())).ok()?;
    Some(clock.now().ok()?.into())
}

pub(crate) fn read_thread_time() -> Duration {
    (ClockId::CLOCK_THREAD_CPUTIME_ID.now()).map_or(Duration::ZERO, Duration::from)
}
