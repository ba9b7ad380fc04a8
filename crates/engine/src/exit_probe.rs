//! Tells whether a worker is exiting, before its exit is reported.

use clonesafe_sandbox::{list_children, read_stat_field};

/// The field of `/proc/PID/stat` with the kernel's flags, and its flag `PF_EXITING`.
const FLAGS_FIELD: usize = 9;
const EXITING_FLAG: u64 = 4;

/// Valid for as long as its worker exists.
#[derive(Clone, Copy)]
pub struct ExitProbe {
    pub(crate) launcher_pid: u32,
}

impl ExitProbe {
    /// The kernel sets the flag before it closes a process's sockets, so this is true once the
    /// worker's death has closed one. The worker is the first child of its namespace's init.
    pub fn is_exiting(self) -> bool {
        let find_first_child = |pid: u32| list_children(pid).first().copied();
        let read_flags = |pid: u32| {
            let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            read_stat_field(&stat, FLAGS_FIELD)
        };
        let worker_pid = find_first_child(self.launcher_pid).and_then(find_first_child);
        (worker_pid.and_then(read_flags)).is_none_or(|flags| flags & EXITING_FLAG != 0)
    }
}
