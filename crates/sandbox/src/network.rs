//! A slot's network namespace, which has only a loopback interface.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::OnceLock;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space};

use crate::error::{Context, SystemError};
use crate::handshake::{HandshakeSocket, defer_handshakes};
use crate::host::unshare_namespaces;
use crate::socket_memory::list_tcp_buffer_limits;
use crate::tcp_settings::write_tcp_settings;

/// The address is part of every image's memory, so it can never change.
pub const RUNTIME_API_ADDRESS: SocketAddr =
    SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 9001));

/// An address inside the sandbox at which the host listens, besides [`RUNTIME_API_ADDRESS`].
#[derive(Clone, Copy, Debug)]
pub struct ExtraAddress {
    pub address: SocketAddrV4,
    /// The guest's `connect` waits for the host's decision on the [`HandshakeSocket`].
    pub is_outbound: bool,
}

pub struct ExtraListeners {
    /// One for each extra address, in that order. They are non-blocking.
    pub listeners: Vec<TcpListener>,
    /// Set if any of them is outbound.
    pub handshake_socket: Option<HandshakeSocket>,
}

pub(crate) struct NetworkNamespace {
    file: File,
    extra_addresses: Vec<ExtraAddress>,
    /// Set only under the fault `keep_listener`.
    kept_listener: OnceLock<TcpListener>,
}

impl NetworkNamespace {
    /// Moves the calling thread into a new network namespace.
    pub(crate) fn create(extra_addresses: &[ExtraAddress]) -> Result<Self, SystemError> {
        unshare_namespaces(UnshareFlags::NEWNET).context("create a network namespace")?;
        enable_loopback().context("enable the loopback interface")?;
        let foreign_addresses = extra_addresses
            .iter()
            .map(|extra| extra.address)
            .filter(|item| !item.ip().is_loopback());
        for (index, address) in foreign_addresses.enumerate() {
            add_loopback_alias(index, *address.ip()).context("add an address to the sandbox")?;
        }
        // Keeps a dead worker's connections out of TIME_WAIT. Where /proc/sys is read-only they
        // linger for a minute, which costs memory only.
        let mut settings = vec![("tcp_max_tw_buckets", "0".to_owned())];
        settings.extend(list_tcp_buffer_limits());
        let _ = write_tcp_settings(&settings);
        Ok(Self {
            file: File::open("/proc/thread-self/ns/net").context("open the network namespace")?,
            extra_addresses: extra_addresses.to_vec(),
            kept_listener: OnceLock::new(),
        })
    }

    pub(crate) fn enter_and_listen(&self) -> Result<SlotNetwork, SystemError> {
        move_into_link_name_space(self.file.as_fd(), Some(LinkNameSpaceType::Network))
            .context("enter the slot's network namespace")?;
        let listener = self.bind_listener().context("bind the Runtime API")?;
        let extra_listeners: io::Result<_> =
            self.extra_addresses.iter().map(bind_nonblocking).collect();
        let has_outbound_address = self.extra_addresses.iter().any(|extra| extra.is_outbound);
        let handshake_socket = has_outbound_address.then(HandshakeSocket::create).transpose()
            .context("create a raw socket for outbound connections (a host that runs as root needs CAP_NET_RAW)")?;
        Ok(SlotNetwork {
            listener,
            extra_listeners: ExtraListeners {
                listeners: extra_listeners.context("bind an extra listener")?,
                handshake_socket,
            },
            thread_bound: PhantomData,
        })
    }

    /// Each generation needs its own listener, whose accept backlog ends with it.
    fn bind_listener(&self) -> io::Result<TcpListener> {
        if let Some(listener) = self.kept_listener.get() {
            listener.set_nonblocking(false)?;
            return listener.try_clone();
        }
        let listener = TcpListener::bind(RUNTIME_API_ADDRESS)?;
        if clonesafe_faults::is_injected("keep_listener") {
            return self.kept_listener.get_or_init(|| listener).try_clone();
        }
        Ok(listener)
    }
}

fn bind_nonblocking(extra: &ExtraAddress) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(extra.address)?;
    if extra.is_outbound {
        defer_handshakes(&listener)?;
    }
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn enable_loopback() -> io::Result<()> {
    configure_interface(libc::SIOCSIFFLAGS, "lo", &libc::IFF_UP.to_le_bytes())
}

fn add_loopback_alias(index: usize, address: Ipv4Addr) -> io::Result<()> {
    // struct sockaddr_in: the family, a port of 0, then the address.
    let encode = |address: Ipv4Addr| [libc::AF_INET.to_le_bytes(), address.octets()].concat();
    let name = format!("lo:{index}");
    match configure_interface(libc::SIOCSIFADDR, &name, &encode(address)) {
        // Another port of the same address has added it.
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result.and_then(|()| {
            configure_interface(libc::SIOCSIFNETMASK, &name, &encode(Ipv4Addr::BROADCAST))
        }),
    }
}

fn configure_interface(operation: libc::Ioctl, name: &str, value: &[u8]) -> io::Result<()> {
    assert!([libc::SIOCSIFFLAGS, libc::SIOCSIFADDR, libc::SIOCSIFNETMASK].contains(&operation));
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    // struct ifreq: the name, then the value.
    let mut request = [0u8; size_of::<libc::ifreq>()];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[libc::IFNAMSIZ..][..value.len()].copy_from_slice(value);
    // SAFETY: these operations read one ifreq, the size of `request`, and follow no pointer in it.
    match unsafe { libc::ioctl(socket.as_raw_fd(), operation, request.as_ptr()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// One generation's listeners. While it exists, the calling thread's new sockets belong to the
/// slot's namespace.
pub struct SlotNetwork {
    listener: TcpListener,
    extra_listeners: ExtraListeners,
    thread_bound: PhantomData<*const ()>,
}

impl SlotNetwork {
    /// Returns the client's end and the server's end of a new connection to the listener.
    pub fn create_connection(&self) -> io::Result<(TcpStream, TcpStream)> {
        let client = TcpStream::connect(RUNTIME_API_ADDRESS)?;
        Ok((client, self.listener.accept()?.0))
    }

    /// The same for the extra listener at `address`. Any other address is an error.
    pub fn create_extra_connection(
        &self,
        address: SocketAddr,
    ) -> io::Result<(TcpStream, TcpStream)> {
        let has_address = |listener: &&TcpListener| listener.local_addr().ok() == Some(address);
        let listener = self.extra_listeners.listeners.iter().rfind(has_address);
        let listener = listener.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let client = TcpStream::connect(address)?;
        loop {
            match listener.accept() {
                // The kernel may defer the last segment of the handshake.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    retry_on_intr(|| poll(&mut [PollFd::new(listener, PollFlags::IN)], None))?;
                }
                result => return Ok((client, result?.0)),
            }
        }
    }

    /// Returns the Runtime API's listener, which blocks, and the non-blocking extra ones.
    pub fn into_listeners(self) -> (TcpListener, ExtraListeners) {
        (self.listener, self.extra_listeners)
    }
}
