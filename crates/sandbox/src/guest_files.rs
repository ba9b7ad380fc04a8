//! Copies of the descriptors of a slot's processes.

use std::os::fd::OwnedFd;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::procfs::{list_children, list_proc_entries};

/// Returns a copy of each descriptor of the launcher's descendants whose link in `/proc` starts with
/// one of `prefixes`, such as `socket:`. A copy keeps its file open after the guest has closed it.
pub fn copy_guest_fds(launcher_pid: u32, prefixes: &[&str]) -> impl Iterator<Item = OwnedFd> {
    let mut pending_pids = list_children(launcher_pid);
    let pids = std::iter::from_fn(move || {
        let pid = pending_pids.pop()?;
        pending_pids.extend(list_children(pid));
        Some(pid)
    });
    pids.flat_map(move |pid| {
        let pidfd = Pid::from_raw(pid.cast_signed())
            .and_then(|id| pidfd_open(id, PidfdFlags::empty()).ok());
        let copy_fd = move |fd: u32| {
            let link = std::fs::read_link(format!("/proc/{pid}/fd/{fd}")).ok()?;
            let link = link.to_str()?;
            prefixes.iter().find(|prefix| link.starts_with(**prefix))?;
            pidfd_getfd(pidfd.as_ref()?, fd.cast_signed(), PidfdGetfdFlags::empty()).ok()
        };
        list_proc_entries(pid, "fd").into_iter().filter_map(copy_fd)
    })
}
