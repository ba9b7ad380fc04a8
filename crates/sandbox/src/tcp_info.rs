//! The kernel's record of a TCP connection, which no safe wrapper offers.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Duration;

/// Returns the time since the kernel last received data for the socket, exact to one timer tick.
pub fn read_receipt_age(socket_fd: RawFd) -> io::Result<Duration> {
    let mut length = libc::socklen_t::try_from(size_of::<libc::tcp_info>()).unwrap_or(0);
    // SAFETY: `tcp_info` holds only integers, so zeros are valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (level, name, value) = (libc::SOL_TCP, libc::TCP_INFO, &raw mut info);
    // SAFETY: the kernel writes at most `length` bytes to `value`, and changes no descriptor.
    if unsafe { libc::getsockopt(socket_fd, level, name, value.cast(), &raw mut length) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(Duration::from_millis(info.tcpi_last_data_recv.into()))
}

/// Returns how many written bytes the peer has not acknowledged (`SIOCOUTQ`). A FIN counts as one.
pub fn count_unacknowledged_bytes(socket: impl AsFd) -> io::Result<usize> {
    read_queue_length(socket, libc::TIOCOUTQ)
}

/// Returns how many written bytes the kernel has not sent yet (`SIOCOUTQNSD`). A FIN counts as one.
pub fn count_unsent_bytes(socket: impl AsFd) -> io::Result<usize> {
    read_queue_length(socket, libc::SIOCOUTQNSD as libc::Ioctl)
}

fn read_queue_length(socket: impl AsFd, request: libc::Ioctl) -> io::Result<usize> {
    let mut byte_count: libc::c_uint = 0;
    // SAFETY: each caller's `request` writes one integer, to `byte_count`, and changes no descriptor.
    match unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), request, &raw mut byte_count) } {
        0 => Ok(byte_count as usize),
        _ => Err(io::Error::last_os_error()),
    }
}
