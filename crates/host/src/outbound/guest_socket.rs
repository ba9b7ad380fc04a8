//! The host's end of a connection that the guest has opened.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use clonesafe_engine::ExitProbe;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::commit_offset::CommitOffset;
use super::delivery::Delivery;
use super::peer::{BUFFER_BYTES, Peer};

/// More than the buffers of both ends hold. Only a guest that writes during its termination reaches it.
const MAX_FINAL_BYTES: usize = 16 << 20;

pub struct GuestSocket {
    pub peer: Peer,
    pub commit_offset: Arc<CommitOffset>,
    /// The bytes that [`Self::read_bytes`] has returned.
    read_count: AtomicU64,
    /// Keeps the guest's socket open after the worker's end. If it has unread input, closing it
    /// discards its unsent bytes. Dropped after `peer`, whose reset ends any wait for `SO_LINGER`.
    guest_end: OnceLock<std::net::TcpStream>,
    exit_probe: Option<ExitProbe>,
    /// Taken at the worker's end. Its lock orders the reads of the relay and of the worker's task.
    delivery_sender: Mutex<Option<oneshot::Sender<Delivery>>>,
    /// The guest has ended its direction, and the relay has forwarded all bytes.
    is_half_closed: AtomicBool,
}

impl GuestSocket {
    pub fn new(
        peer: Peer,
        exit_probe: Option<ExitProbe>,
        sender: oneshot::Sender<Delivery>,
    ) -> Self {
        Self {
            peer,
            commit_offset: Arc::default(),
            read_count: AtomicU64::new(0),
            guest_end: OnceLock::new(),
            exit_probe,
            delivery_sender: Mutex::new(Some(sender)),
            is_half_closed: AtomicBool::new(false),
        }
    }

    /// Returns the next bytes, or none at an orderly end. Never returns after [`Self::start_delivery`].
    pub async fn read_bytes(&self) -> io::Result<Bytes> {
        loop {
            self.peer.stream.readable().await?;
            let sender = self.delivery_sender.lock();
            if sender.is_none() {
                break;
            }
            match self.peer.try_read_bytes()? {
                Some(bytes) if bytes.is_empty() && self.has_died() => {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                Some(bytes) => {
                    (self.read_count).fetch_add(bytes.len() as u64, Ordering::Relaxed);
                    return Ok(bytes);
                }
                None => {}
            }
        }
        std::future::pending().await
    }

    /// Returns how many bytes the host's kernel has received. Call it before [`Self::start_delivery`].
    pub fn count_received_bytes(&self) -> u64 {
        let _sender = self.delivery_sender.lock();
        let queue_length = rustix::io::ioctl_fionread(&self.peer.stream).unwrap_or(0);
        self.read_count.load(Ordering::Relaxed) + queue_length
    }

    /// Returns what [`read_addresses`] returns for the guest's socket.
    pub fn read_guest_addresses(&self) -> Option<Addresses> {
        let stream = &self.peer.stream;
        normalize_addresses([stream.peer_addr(), stream.local_addr()])
    }

    /// Reads what the guest has written into `delivery`, and passes that to the relay. Call it before
    /// the worker is killed. Each read opens the window, and the loopback interface normally delivers
    /// the guest's next bytes at once.
    ///
    /// `guest_end` is a copy of the guest's socket, unless the guest has closed it. If
    /// `may_be_writing`, a connection that the guest has not ended itself is reset after its bytes.
    pub fn start_delivery(
        &self,
        mut delivery: Delivery,
        guest_end: Option<std::net::TcpStream>,
        may_be_writing: bool,
    ) {
        let Some(sender) = self.delivery_sender.lock().take() else {
            return;
        };
        let mut buffer = [0; BUFFER_BYTES];
        delivery.is_complete = loop {
            self.acknowledge_promptly();
            // The runtime may not have seen these bytes arrive.
            match rustix::io::read(&self.peer.stream, &mut buffer) {
                Ok(0) => break !(may_be_writing && self.has_died()),
                Err(rustix::io::Errno::AGAIN) => break !may_be_writing,
                Ok(length) => delivery.append_bytes(&buffer[..length]),
                Err(_) => break false,
            }
            if delivery.count_bytes() >= MAX_FINAL_BYTES {
                break false;
            }
        };
        if let Some(socket) = guest_end {
            let _ = self.guest_end.set(socket);
        }
        let _ = sender.send(delivery);
    }

    /// Appends what the guest's socket had not sent at [`Self::start_delivery`], and closes both ends.
    /// They would count toward the limits of the next worker in their network namespace.
    pub async fn read_final_bytes(self: Arc<Self>, delivery: &mut Delivery) {
        if let Some(socket) = self.guest_end.get() {
            // This also sends what `TCP_CORK`, `MSG_MORE` or Nagle's algorithm has held back.
            let _ = socket.shutdown(Shutdown::Write);
        }
        while delivery.count_bytes() < MAX_FINAL_BYTES
            && let Ok(bytes) = self.peer.read_bytes().await
        {
            if bytes.is_empty() {
                return;
            }
            delivery.append_bytes(&bytes);
            self.acknowledge_promptly();
        }
        delivery.is_complete = false;
    }

    /// The kernel closes a dying process's sockets in an orderly way.
    fn has_died(&self) -> bool {
        self.exit_probe.is_some_and(ExitProbe::is_exiting)
    }

    /// The guest's congestion window opens with each acknowledgement.
    fn acknowledge_promptly(&self) {
        let _ = rustix::net::sockopt::set_tcp_quickack(&self.peer.stream, true);
    }

    pub fn mark_half_closed(&self) {
        self.is_half_closed.store(true, Ordering::Relaxed);
    }

    pub fn is_half_closed(&self) -> bool {
        self.is_half_closed.load(Ordering::Relaxed)
    }
}

/// The local and the peer address of a socket.
pub type Addresses = [SocketAddr; 2];

pub fn read_addresses(socket: &std::net::TcpStream) -> Option<Addresses> {
    normalize_addresses([socket.local_addr(), socket.peer_addr()])
}

/// The guest's socket can be IPv6, with mapped addresses.
fn normalize_addresses([local, peer]: [io::Result<SocketAddr>; 2]) -> Option<Addresses> {
    let normalize = |address: SocketAddr| (address.ip().to_canonical(), address.port()).into();
    Some([local.ok()?, peer.ok()?].map(normalize))
}
