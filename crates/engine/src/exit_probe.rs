//! Tells whether a worker is exiting, before its exit is reported.

use std::net::TcpStream;

use clonesafe_sandbox::{copy_guest_fds, list_children, list_threads, read_stat_field};

/// The field of `/proc/PID/stat` with the kernel's flags, and its flag `PF_EXITING`.
const FLAGS_FIELD: usize = 9;
const EXITING_FLAG: u64 = 4;

/// Valid for as long as its worker exists.
#[derive(Clone, Copy)]
pub struct ExitProbe {
    pub(crate) launcher_pid: u32,
}

impl ExitProbe {
    /// Returns copies of the worker's sockets, which its exit does not close. Some may not be TCP.
    pub fn copy_sockets(self) -> impl Iterator<Item = TcpStream> {
        copy_guest_fds(self.launcher_pid, &["socket:"]).map(TcpStream::from)
    }

    /// The launcher's child is the init process, whose first child is the worker.
    fn find_worker_pid(self) -> Option<u32> {
        let find_first_child = |pid| list_children(pid).first().copied();
        find_first_child(self.launcher_pid).and_then(find_first_child)
    }

    /// The kernel closes a process's sockets after it has set the flag of every thread. So this is
    /// true once the worker's death has closed one.
    pub fn is_exiting(self) -> bool {
        let is_thread_exiting = |tid: u32| {
            let stat = std::fs::read_to_string(format!("/proc/{tid}/stat")).unwrap_or_default();
            read_stat_field(&stat, FLAGS_FIELD).is_none_or(|flags| flags & EXITING_FLAG != 0)
        };
        let worker_pid = self.find_worker_pid();
        worker_pid.is_none_or(|pid| list_threads(pid).into_iter().all(is_thread_exiting))
    }
}
