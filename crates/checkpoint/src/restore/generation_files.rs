//! The sockets, pipes and other open files of one generation.

use std::fs::File;
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::time::Duration;

use clonesafe_sandbox::{Context, ExtraListeners, SlotNetwork, SystemError};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::pipe::{PipeFlags, fcntl_setpipe_size, pipe_with};
use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
use socket2::{Domain, SockRef, Socket, Type};

use super::descriptors::is_passed_by_host;
use crate::format::{
    Channel, ChannelKind, FileTable, OpenFile, OpenFileKind, SocketAddress, UnpairedSocket,
};
use crate::socket_options::apply_options;

/// None of these files is ever used by a second worker. The host's ends are non-blocking.
pub struct GenerationFiles {
    pub guest_fds: Vec<OwnedFd>,
    pub listener: TcpListener,
    pub extra_listeners: ExtraListeners,
    /// The host's end of the connection on which the guest awaits its response.
    pub pending_call: TcpStream,
    /// The host's ends of the replaced connections, in the order in which they were saved.
    pub replaced_connections: Vec<TcpStream>,
    /// The read end of the guest's stdout and stderr.
    pub output: OwnedFd,
}

struct Factory {
    network: SlotNetwork,
    channel_ends: Vec<[Option<OwnedFd>; 2]>,
    output_writer: Option<OwnedFd>,
    pending_call_client: Option<OwnedFd>,
    replaced_connections: Vec<TcpStream>,
}

impl GenerationFiles {
    pub(super) fn create(table: &FileTable, network: SlotNetwork) -> Result<Self, SystemError> {
        let create = || -> io::Result<Self> {
            let files: Vec<_> = table
                .open_files
                .iter()
                .filter(|file| is_passed_by_host(file))
                .collect();
            // These need the ports that listeners will take.
            let bound_channels: Vec<_> =
                (table.channels.iter().map(create_bound_connection)).collect::<io::Result<_>>()?;
            // These are bound next, so that no connection takes their ports as its ephemeral one.
            let create_if_unpaired = |file: &&OpenFile| match &file.kind {
                OpenFileKind::Socket(socket) => create_unpaired_socket(socket, file).map(Some),
                _ => Ok(None),
            };
            let sockets: Vec<_> = files
                .iter()
                .map(create_if_unpaired)
                .collect::<io::Result<_>>()?;
            let (output, output_writer) = pipe_with(PipeFlags::CLOEXEC)?;
            let (pending_call_client, pending_call) = network.create_connection()?;
            let channels = (table.channels.iter().zip(bound_channels))
                .map(|(channel, ends)| create_channel(channel, ends, &network));
            let mut factory = Factory {
                channel_ends: channels.collect::<io::Result<_>>()?,
                network,
                output_writer: Some(output_writer),
                pending_call_client: Some(pending_call_client.into()),
                replaced_connections: Vec::new(),
            };
            let mut guest_fds = Vec::new();
            for (file, socket) in files.into_iter().zip(sockets) {
                let fd = socket.map_or_else(|| factory.create_file(file), Ok)?;
                fcntl_setfl(&fd, OFlags::from_bits_retain(file.flags.cast_unsigned()))?;
                guest_fds.push(fd);
            }
            let (listener, extra_listeners) = factory.network.into_listeners();
            for fd in [listener.as_fd(), pending_call.as_fd(), output.as_fd()] {
                rustix::io::ioctl_fionbio(fd, true)?;
            }
            Ok(Self {
                guest_fds,
                listener,
                extra_listeners,
                pending_call,
                replaced_connections: factory.replaced_connections,
                output,
            })
        };
        create().context("create the worker's open files")
    }
}

impl Factory {
    fn create_file(&mut self, file: &OpenFile) -> io::Result<OwnedFd> {
        let fd = match &file.kind {
            OpenFileKind::Output => self.output_writer.take(),
            OpenFileKind::PendingCall => self.pending_call_client.take(),
            OpenFileKind::ChannelEnd {
                channel_index,
                side,
            } => self
                .channel_ends
                .get_mut(*channel_index)
                .and_then(|ends| ends.get_mut(*side)?.take()),
            OpenFileKind::ResetConnection => Some(self.create_reset_connection()?),
            OpenFileKind::ReplacedConnection {
                listener_address,
                unread_bytes,
            } => Some(self.create_replaced_connection(*listener_address, &unread_bytes.0)?),
            OpenFileKind::Event {
                count,
                is_semaphore,
            } => Some(create_eventfd(*count, *is_semaphore)?),
            OpenFileKind::Timer { clock_id, .. } => Some(create_timerfd(*clock_id)?),
            OpenFileKind::Signal { mask } => Some(create_signalfd(*mask)?),
            OpenFileKind::Path { .. } | OpenFileKind::Epoll { .. } | OpenFileKind::Socket(_) => {
                None
            }
        };
        let fd = fd.ok_or(io::ErrorKind::InvalidData)?;
        // The IPv6 options cannot be set on a connection.
        let options = file
            .socket_options
            .iter()
            .filter(|option| option.level != libc::IPPROTO_IPV6);
        apply_options(fd.as_fd(), options)?;
        Ok(fd)
    }

    fn create_replaced_connection(
        &mut self,
        listener_address: SocketAddr,
        unread_bytes: &[u8],
    ) -> io::Result<OwnedFd> {
        let (client, mut server) = self.network.create_extra_connection(listener_address)?;
        server.set_nonblocking(true)?;
        server.write_all(unread_bytes)?;
        self.replaced_connections.push(server);
        Ok(client.into())
    }

    /// A socket that was merely closed would read as a complete, empty response.
    fn create_reset_connection(&self) -> io::Result<OwnedFd> {
        let (client, server) = self.network.create_connection()?;
        SockRef::from(&server).set_linger(Some(Duration::ZERO))?;
        if clonesafe_faults::is_injected("skip_connection_reset") {
            // The peer accepts bytes and never answers.
            std::mem::forget(server);
        }
        Ok(client.into())
    }
}

/// A Unix socket is bound by the worker, which can resolve its path.
fn create_unpaired_socket(saved: &UnpairedSocket, file: &OpenFile) -> io::Result<OwnedFd> {
    let socket = Socket::new(saved.domain.into(), saved.socket_type.into(), None)?;
    apply_options(socket.as_fd(), &file.socket_options)?;
    if let Some(SocketAddress::Internet(address)) = saved.local_address {
        // A restored connection may have the same port.
        let reuses_address = socket.reuse_address()?;
        socket.set_reuse_address(reuses_address || socket.r#type()? == Type::STREAM)?;
        socket.bind(&address.into())?;
        if saved.is_listening {
            socket.listen(libc::SOMAXCONN)?;
        }
        socket.set_reuse_address(reuses_address)?;
    }
    if let Some(address) = saved.peer_address {
        socket.connect(&address.into())?;
    }
    Ok(socket.into())
}

/// Connects the two ends of `channel` at their addresses, if the image has those.
fn create_bound_connection(channel: &Channel) -> io::Result<Option<[Socket; 2]>> {
    let Some([local_address, peer_address]) = channel.addresses else {
        return Ok(None);
    };
    let bind_socket = |address: SocketAddr| {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into()).map(|()| socket)
    };
    let listener = bind_socket(channel.peer_local_address.unwrap_or(peer_address))?;
    let client = bind_socket(local_address)?;
    listener.listen(1)?;
    client.connect(&peer_address.into())?;
    Ok(Some([client, listener.accept()?.0]))
}

fn create_channel(
    channel: &Channel,
    bound_ends: Option<[Socket; 2]>,
    network: &SlotNetwork,
) -> io::Result<[Option<OwnedFd>; 2]> {
    let ends: [OwnedFd; 2] = match channel.kind {
        ChannelKind::Pipe { capacity } => {
            let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
            // An ordinary user has a quota of pipe pages. A smaller pipe still works.
            let _ = fcntl_setpipe_size(&writer, capacity);
            [reader, writer]
        }
        ChannelKind::Unix { socket_type } => {
            <[Socket; 2]>::from(Socket::pair(Domain::UNIX, socket_type.into(), None)?)
                .map(Into::into)
        }
        ChannelKind::Tcp => match bound_ends {
            Some(ends) => ends.map(Into::into),
            None => <[TcpStream; 2]>::from(network.create_connection()?).map(Into::into),
        },
    };
    let mut ends = ends.map(File::from);
    for (side, end) in ends.iter_mut().enumerate() {
        // Data that does not fit is an error, never a blocked thread.
        rustix::io::ioctl_fionbio(&end, true)?;
        for message in &channel.unread_messages[1 - side] {
            // `write_all` alone would not send an empty datagram.
            let written_length = end.write(&message.0)?;
            end.write_all(&message.0[written_length..])?;
        }
        if channel.has_shut_down_writes[side] {
            SockRef::from(&end).shutdown(Shutdown::Write)?;
        }
    }
    Ok(ends.map(|end| Some(end.into())))
}

fn create_eventfd(count: u64, is_semaphore: bool) -> io::Result<OwnedFd> {
    let mode = if is_semaphore {
        EventfdFlags::SEMAPHORE
    } else {
        EventfdFlags::empty()
    };
    let fd = eventfd(0, EventfdFlags::CLOEXEC | mode)?;
    rustix::io::write(&fd, &count.to_ne_bytes())?;
    Ok(fd)
}

fn create_timerfd(clock_id: i32) -> io::Result<OwnedFd> {
    let clock = match clock_id {
        libc::CLOCK_MONOTONIC => TimerfdClockId::Monotonic,
        libc::CLOCK_BOOTTIME => TimerfdClockId::Boottime,
        _ => TimerfdClockId::Realtime,
    };
    Ok(timerfd_create(clock, TimerfdFlags::CLOEXEC)?)
}

/// A signalfd reads the signals of whichever process uses it.
fn create_signalfd(mask: u64) -> io::Result<OwnedFd> {
    // SAFETY: the kernel reads 8 bytes from `mask`.
    let fd = unsafe {
        libc::syscall(
            libc::SYS_signalfd4,
            -1,
            &raw const mask,
            8,
            libc::SFD_CLOEXEC,
        )
    };
    match i32::try_from(fd) {
        // SAFETY: the descriptor is new, so nothing else owns it.
        Ok(fd @ 0..) => Ok(unsafe { OwnedFd::from_raw_fd(fd) }),
        _ => Err(io::Error::last_os_error()),
    }
}
