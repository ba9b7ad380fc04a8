//! Measures the bytes in the pipes of a slot's processes.
//!
//! A copy of a guest's descriptor would delay its removal from an epoll instance. Each pipe is opened
//! again instead, with the guest's access mode, so its other end sees at most a slightly later close.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{Mode, OFlags, open};

use crate::procfs::list_proc_entries;

/// The buffers of this many pipes are too small to be worth measuring.
const MAX_IGNORED_PIPE_COUNT: usize = 32;

/// Returns the unread bytes in the unnamed pipes that the processes with `tids` have open.
pub(crate) fn measure_pipe_buffers(tids: &[u32]) -> u64 {
    let mut paths_by_inode = HashMap::new();
    for &tid in tids {
        for fd in list_proc_entries(tid, "fd") {
            let path = format!("/proc/{tid}/fd/{fd}");
            paths_by_inode.extend(read_pipe_inode(&path).map(|inode| (inode, path)));
        }
    }
    if paths_by_inode.len() <= MAX_IGNORED_PIPE_COUNT {
        return 0;
    }
    (paths_by_inode.iter())
        .filter_map(|(inode, path)| measure_pipe(*inode, path).ok())
        .sum()
}

fn read_pipe_inode(path: &str) -> Option<u64> {
    let link = fs::read_link(path).ok()?;
    let inode = link.to_str()?.strip_prefix("pipe:[")?.strip_suffix(']')?;
    inode.parse().ok()
}

/// Returns 0 if the guest has replaced the descriptor at `path` meanwhile.
fn measure_pipe(inode: u64, path: &str) -> io::Result<u64> {
    // This opens nothing yet, and keeps the guest from substituting another file.
    let handle = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let handle_path = format!("/proc/self/fd/{}", handle.as_raw_fd());
    // The link's permissions are the descriptor's access mode.
    let access_mode = match fs::symlink_metadata(path)?.mode() & libc::S_IRUSR {
        0 => OFlags::WRONLY,
        _ => OFlags::RDONLY,
    };
    if read_pipe_inode(&handle_path) != Some(inode) {
        return Ok(0);
    }
    let flags = access_mode | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let pipe = open(handle_path, flags, Mode::empty())?;
    Ok(rustix::io::ioctl_fionread(pipe)?)
}
