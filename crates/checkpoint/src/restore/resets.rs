//! Tells whether a worker has noticed that the connections of its image are reset.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::format::{Descriptor, FileTable, OpenFileKind};

/// Returns `None` if the worker has exited. Unlike `SO_ERROR`, `poll` leaves the error pending.
pub(super) fn count_unread_resets(files: &FileTable, pid: u32) -> Option<usize> {
    let pidfd = pidfd_open(Pid::from_raw(pid.cast_signed())?, PidfdFlags::empty()).ok()?;
    let is_connection = |descriptor: &&Descriptor| {
        matches!(
            files.open_files[descriptor.open_file_index].kind,
            OpenFileKind::ResetConnection | OpenFileKind::ReplacedConnection { .. }
        )
    };
    let has_error = |descriptor: &Descriptor| {
        let fd = descriptor.fd.try_into().ok()?;
        let socket = pidfd_getfd(&pidfd, fd, PidfdGetfdFlags::empty()).ok()?;
        let mut polled = [PollFd::new(&socket, PollFlags::empty())];
        poll(&mut polled, Some(&Timespec::default())).ok()?;
        polled[0].revents().contains(PollFlags::ERR).then_some(())
    };
    let connections = files.descriptors.iter().filter(is_connection);
    Some(connections.filter_map(has_error).count())
}
