//! The classification of a process's sockets.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;
use std::{fs, io};

use clonesafe_sandbox::{Context, RUNTIME_API_ADDRESS};
use rustix::net::{RecvFlags, recv};
use socket2::{Domain, SockAddr, SockRef, Type};

use super::DumpTarget;
use crate::error::CheckpointError;
use crate::format::{HexBytes, OpenFileKind, SocketAddress, UnpairedSocket};

/// A connection that the host does not replace is a `ResetConnection`, until its peer is found
/// inside the process.
pub(super) fn classify_socket(
    pid: u32,
    fd: BorrowedFd,
    target: &DumpTarget,
) -> Result<OpenFileKind, CheckpointError> {
    let socket = SockRef::from(&fd);
    let peer_name = socket
        .peer_addr()
        .ok()
        .as_ref()
        .and_then(convert_bound_address);
    if matches!(
        (socket.r#type(), peer_name),
        (Ok(Type::DGRAM), Some(SocketAddress::Unix(_)))
    ) {
        let description = "a Unix datagram socket that is connected to a name".to_owned();
        return Err(CheckpointError::Unsupported(description));
    }
    let local_address = socket.local_addr().context("inspect a socket")?;
    let file_mode = (local_address.as_pathname()).and_then(|path| read_file_mode(pid, path));
    // The restore binds a relative path in the final working directory.
    if let Some(path) = local_address
        .as_pathname()
        .filter(|path| path.is_relative() && file_mode.is_none())
    {
        let description =
            format!("a Unix socket at {path:?}, relative to a former working directory");
        return Err(CheckpointError::Unsupported(description));
    }
    if local_address.is_unix()
        && socket
            .r#type()
            .is_ok_and(|socket_type| socket_type == Type::DGRAM)
        && socket.peer_addr().is_err()
        && recv(fd, &mut [0u8; 0], RecvFlags::PEEK | RecvFlags::DONTWAIT).is_ok()
    {
        let description = "an unread datagram in a bound Unix socket".to_owned();
        return Err(CheckpointError::Unsupported(description));
    }
    let classify = || -> io::Result<OpenFileKind> {
        let (domain, socket_type) = (socket.domain()?, socket.r#type()?);
        let peer_address = read_peer_address(fd).ok();
        let internet_peer = peer_address.as_ref().and_then(SockAddr::as_socket);
        let peer_port = internet_peer.map(|peer| peer.port());
        let local_port = local_address.as_socket().map(|address| address.port());
        if (local_port, peer_port)
            == (
                Some(target.pending_call_port),
                Some(RUNTIME_API_ADDRESS.port()),
            )
        {
            return Ok(OpenFileKind::PendingCall);
        }
        if let (Type::STREAM, Some(peer)) = (socket_type, internet_peer)
            && let Some(unread_bytes) = (target.save_connection)(socket.try_clone()?.into())
        {
            return Ok(OpenFileKind::ReplacedConnection {
                listener_address: (peer.ip().to_canonical(), peer.port()).into(),
                unread_bytes: HexBytes(unread_bytes),
            });
        }
        if peer_address.is_some() && (socket_type == Type::STREAM || domain == Domain::UNIX) {
            return Ok(OpenFileKind::ResetConnection);
        }
        Ok(OpenFileKind::Socket(UnpairedSocket {
            domain: domain.into(),
            socket_type: socket_type.into(),
            local_address: convert_bound_address(&local_address),
            peer_address: internet_peer,
            is_listening: socket.is_listener()?,
            file_mode,
        }))
    };
    Ok(classify().context("inspect a socket")?)
}

/// Returns `None` unless the process has a socket's file at `path`.
fn read_file_mode(pid: u32, path: &Path) -> Option<u32> {
    let host_path = match path.strip_prefix("/") {
        Ok(path) => Path::new(&format!("/proc/{pid}/root")).join(path),
        Err(_) => Path::new(&format!("/proc/{pid}/cwd")).join(path),
    };
    let metadata = fs::symlink_metadata(host_path).ok()?;
    (metadata.file_type().is_socket()).then(|| metadata.mode() & 0o777)
}

/// Unlike `getpeername`, this also knows the peer of a TCP connection that has ended.
pub(super) fn read_peer_address(fd: BorrowedFd) -> io::Result<SockAddr> {
    let socket = SockRef::from(&fd);
    if socket.domain()? == Domain::UNIX {
        return socket.peer_addr();
    }
    // The kernel refuses a buffer that is longer than the address.
    let address_length = socket.local_addr()?.len();
    // SAFETY: the kernel writes at most `address_length` bytes, which the storage holds.
    let result = unsafe {
        SockAddr::try_init(|storage, length| {
            *length = address_length;
            let (level, name) = (libc::SOL_SOCKET, libc::SO_PEERNAME);
            match libc::getsockopt(fd.as_raw_fd(), level, name, storage.cast(), length) {
                0 => Ok(()),
                _ => Err(io::Error::last_os_error()),
            }
        })
    };
    result.map(|((), address)| address)
}

fn convert_bound_address(address: &SockAddr) -> Option<SocketAddress> {
    let path = address
        .as_pathname()
        .map(|path| path.as_os_str().as_bytes().to_vec());
    let abstract_name = address
        .as_abstract_namespace()
        .map(|name| [&[0], name].concat());
    match path.or(abstract_name) {
        Some(name) => Some(SocketAddress::Unix(HexBytes(name))),
        None => address
            .as_socket()
            .filter(|bound| bound.port() != 0)
            .map(SocketAddress::Internet),
    }
}
