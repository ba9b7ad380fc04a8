//! The checkpoint of pipes and of connections whose two ends are in the process.
//!
//! The process does not continue, so unread data is simply read.

use std::fs::File;
use std::io::{self, IoSliceMut, Read};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use clonesafe_sandbox::{Context, ExtraAddress, RUNTIME_API_ADDRESS, SystemError};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvAncillaryBuffer, RecvFlags, ReturnFlags, SendFlags, recvmsg, send};
use socket2::{Domain, SockRef, Type};

use super::sockets::read_peer_address;
use crate::error::CheckpointError;
use crate::format::{Channel, ChannelKind, FileTable, HexBytes, OpenFileKind};

/// Larger than any message that a socket's default buffer admits.
const MAX_MESSAGE_SIZE: usize = 1 << 20;
/// What a pipe still gets when the host's user has exhausted its quota of pipe pages.
const MIN_PIPE_CAPACITY: u64 = 8192;

/// Adds `file` to the channel of its pipe. `pipe_inodes` has the inode of each channel so far.
pub(super) fn add_pipe_end(
    file: &File,
    inode: u64,
    flags: i32,
    pipe_inodes: &mut Vec<u64>,
    channels: &mut Vec<Channel>,
) -> Result<OpenFileKind, CheckpointError> {
    let channel_index = pipe_inodes
        .iter()
        .position(|known| *known == inode)
        .unwrap_or(channels.len());
    if channel_index == channels.len() {
        let capacity = rustix::pipe::fcntl_getpipe_size(file).context("read a pipe's capacity")?;
        pipe_inodes.push(inode);
        channels.push(Channel {
            kind: ChannelKind::Pipe { capacity },
            unread_messages: Default::default(),
            has_shut_down_writes: [false; 2],
            addresses: None,
            peer_local_address: None,
        });
    }
    let side = usize::from(flags & libc::O_ACCMODE == libc::O_WRONLY);
    if side == 0 {
        let unread_length = rustix::io::ioctl_fionread(file).context("inspect a pipe")?;
        if unread_length > MIN_PIPE_CAPACITY && !clonesafe_faults::is_injected("skip_pipe_bound") {
            let description = format!("more than {MIN_PIPE_CAPACITY} unread bytes in a pipe");
            return Err(CheckpointError::Unsupported(description));
        }
        let mut bytes = Vec::new();
        file.take(unread_length)
            .read_to_end(&mut bytes)
            .context("read a pipe")?;
        channels[channel_index].unread_messages[0].push(HexBytes(bytes));
    }
    Ok(OpenFileKind::ChannelEnd {
        channel_index,
        side,
    })
}

/// Turns those of `connections` (open file indexes with their sockets) into channels that do not
/// lead to the host, which listens at `extra_addresses` and at that of the Runtime API.
pub(super) fn add_socket_channels(
    connections: &[(usize, BorrowedFd)],
    extra_addresses: &[ExtraAddress],
    table: &mut FileTable,
) -> Result<(), SystemError> {
    // This sends the bytes that a TCP socket holds back. The options have been saved.
    for (_, fd) in connections {
        let _ = SockRef::from(fd).set_tcp_nodelay(true);
    }
    let is_host = |address: SocketAddr| {
        (extra_addresses.iter().map(|extra| extra.address.into()))
            .chain([RUNTIME_API_ADDRESS])
            .any(|host| convert_to_canonical(address) == host)
    };
    let mut ends: Vec<_> = connections
        .iter()
        .map(|(index, fd)| SocketEnd::inspect(*index, *fd))
        .collect::<io::Result<_>>()
        .context("inspect a connection")?;
    while let Some(end) = ends.pop() {
        let peer = end.find_peer(&ends).map(|index| ends.remove(index));
        // Without a peer, a socket has seen it close. A TCP socket may instead lead to the host, to
        // a connection that was not accepted, or to one that was reset.
        if let (None, Some([_, peer_address])) = (&peer, end.addresses)
            && (is_host(peer_address) || !end.has_seen_shutdown || end.has_error)
        {
            continue;
        }
        let mut channel = Channel {
            kind: end.kind,
            unread_messages: Default::default(),
            has_shut_down_writes: [false; 2],
            addresses: end.addresses,
            peer_local_address: peer.as_ref().and_then(|peer| Some(peer.addresses?[0])),
        };
        for (side, end) in [end].into_iter().chain(peer).enumerate() {
            let channel_index = table.channels.len();
            table.open_files[end.open_file_index].kind = OpenFileKind::ChannelEnd {
                channel_index,
                side,
            };
            channel.unread_messages[side] = end.unread_messages;
            channel.has_shut_down_writes[1 - side] = end.has_seen_shutdown;
        }
        table.channels.push(channel);
    }
    Ok(())
}

struct SocketEnd<'a> {
    open_file_index: usize,
    fd: BorrowedFd<'a>,
    kind: ChannelKind,
    /// The local address and the peer's, for TCP.
    addresses: Option<[SocketAddr; 2]>,
    unread_messages: Vec<HexBytes>,
    has_seen_shutdown: bool,
    has_error: bool,
}

impl<'a> SocketEnd<'a> {
    fn inspect(open_file_index: usize, fd: BorrowedFd<'a>) -> io::Result<Self> {
        let socket = SockRef::from(&fd);
        let kind = match socket.domain()? {
            Domain::UNIX => ChannelKind::Unix {
                socket_type: socket.r#type()?.into(),
            },
            _ => ChannelKind::Tcp,
        };
        let addresses = socket
            .local_addr()?
            .as_socket()
            .zip(read_peer_address(fd)?.as_socket());
        // The options have been saved. A stream has credentials even at its end.
        if kind != ChannelKind::Tcp {
            socket.set_passcred(socket.r#type()? != Type::STREAM)?;
        }
        let has_error = socket.take_error()?.is_some();
        let unread_messages = receive_messages(fd);
        let mut poll_fds = [PollFd::new(&fd, PollFlags::RDHUP)];
        poll(&mut poll_fds, Some(&Timespec::default()))?;
        Ok(Self {
            open_file_index,
            fd,
            kind,
            addresses: addresses.map(Into::into),
            has_error,
            unread_messages,
            has_seen_shutdown: poll_fds[0].revents().contains(PollFlags::RDHUP),
        })
    }

    fn find_peer(&self, candidates: &[SocketEnd]) -> Option<usize> {
        candidates.iter().position(|other| match self.addresses {
            Some([local, peer]) => other.addresses.is_some_and(|addresses| {
                addresses.map(convert_to_canonical) == [peer, local].map(convert_to_canonical)
            }),
            // Either direction may be shut down.
            None => other.kind == self.kind && (self.can_reach(other) || other.can_reach(self)),
        })
    }

    /// Sends a byte and reports whether `other` got it. Unix sockets have no addresses to compare.
    fn can_reach(&self, other: &SocketEnd) -> bool {
        receive_messages(other.fd);
        // The send fails once earlier probes have filled the peer's queue. That peer is drained
        // above when its turn comes.
        let _ = send(self.fd, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        !receive_messages(other.fd).is_empty()
    }
}

fn convert_to_canonical(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}

/// An empty message and the end of a stream both have no bytes. With `SO_PASSCRED` a message also
/// has credentials, which the kernel reports as truncated.
fn receive_messages(fd: BorrowedFd) -> Vec<HexBytes> {
    let mut buffer = vec![0; MAX_MESSAGE_SIZE];
    let mut messages = Vec::new();
    while let Ok(received) = recvmsg(
        fd,
        &mut [IoSliceMut::new(&mut buffer)],
        &mut RecvAncillaryBuffer::default(),
        RecvFlags::DONTWAIT,
    ) && (received.bytes > 0 || received.flags.contains(ReturnFlags::CTRUNC))
    {
        messages.push(HexBytes(buffer[..received.bytes].to_vec()));
    }
    messages
}
