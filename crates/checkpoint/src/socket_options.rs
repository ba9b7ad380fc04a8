//! The socket options that survive a restore.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use libc::{IPPROTO_IPV6, IPPROTO_TCP, SOL_SOCKET};

use crate::format::{HexBytes, SocketOption};

/// Options whose default is all zeros.
const SAVED_OPTIONS: [(i32, i32); 11] = [
    (SOL_SOCKET, libc::SO_REUSEADDR),
    (SOL_SOCKET, libc::SO_REUSEPORT),
    (SOL_SOCKET, libc::SO_KEEPALIVE),
    (SOL_SOCKET, libc::SO_BROADCAST),
    (SOL_SOCKET, libc::SO_PASSCRED),
    (SOL_SOCKET, libc::SO_LINGER),
    (SOL_SOCKET, libc::SO_RCVTIMEO),
    (SOL_SOCKET, libc::SO_SNDTIMEO),
    (IPPROTO_TCP, libc::TCP_NODELAY),
    (IPPROTO_TCP, libc::TCP_CORK),
    (IPPROTO_IPV6, libc::IPV6_V6ONLY),
];

pub(crate) fn is_saved_option(option: &SocketOption) -> bool {
    SAVED_OPTIONS.contains(&(option.level, option.name))
}

/// Returns the options that apply to `socket` and are set.
pub(crate) fn read_options(socket: BorrowedFd) -> Vec<SocketOption> {
    let read_option = |(level, name)| {
        let (mut value, mut length) = ([0u8; 16], 16);
        // SAFETY: the kernel writes at most `length` bytes to `value`.
        let result = unsafe {
            libc::getsockopt(
                socket.as_raw_fd(),
                level,
                name,
                value.as_mut_ptr().cast(),
                &mut length,
            )
        };
        let is_set = result == 0 && value != [0; 16];
        is_set.then(|| SocketOption {
            level,
            name,
            value: HexBytes(value[..length as usize].into()),
        })
    };
    SAVED_OPTIONS.into_iter().filter_map(read_option).collect()
}

pub(crate) fn apply_options<'a>(
    socket: BorrowedFd,
    options: impl IntoIterator<Item = &'a SocketOption>,
) -> io::Result<()> {
    for SocketOption {
        level,
        name,
        value: HexBytes(value),
    } in options
    {
        let length = u32::try_from(value.len()).map_err(io::Error::other)?;
        // SAFETY: the kernel reads at most `length` bytes from `value`. A validated image has only
        // SAVED_OPTIONS, whose values hold no pointer.
        let result = unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                *level,
                *name,
                value.as_ptr().cast(),
                length,
            )
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
