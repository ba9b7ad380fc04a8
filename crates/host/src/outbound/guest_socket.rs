//! The host's end of a connection that the guest has opened.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use clonesafe_engine::ExitProbe;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::relay::{BUFFER_BYTES, read_bytes};

/// The time for a relay that has connected to forward a short message and its end.
const START_DURATION: Duration = Duration::from_millis(250);

pub struct GuestSocket {
    /// Its `SO_LINGER` is zero.
    pub stream: TcpStream,
    exit_probe: Option<ExitProbe>,
    /// Set before a worker's planned end, which could discard what its own sockets have not sent.
    final_bytes: Mutex<Option<FinalBytes>>,
    /// The guest has closed its direction, and the destination knows that.
    is_half_closed: AtomicBool,
    /// When the host connected to the destination.
    connected_at: OnceLock<Instant>,
}

struct FinalBytes {
    bytes: BytesMut,
    /// False if the guest had written more.
    is_complete: bool,
    /// Keeps the guest's socket open until its FIN has arrived. If it has unread input, closing it
    /// resets the connection.
    guest_end: Option<std::net::TcpStream>,
}

impl GuestSocket {
    pub fn new(stream: TcpStream, exit_probe: Option<ExitProbe>) -> Self {
        Self {
            stream,
            exit_probe,
            final_bytes: Mutex::default(),
            is_half_closed: AtomicBool::new(false),
            connected_at: OnceLock::new(),
        }
    }

    /// Returns the next bytes, or none at an orderly end.
    pub async fn read_bytes(&self) -> io::Result<Bytes> {
        loop {
            // The worker's end, which follows `take_final_bytes`, makes the socket readable.
            self.stream.readable().await?;
            let mut final_bytes = self.final_bytes.lock();
            let is_finished = match &mut *final_bytes {
                Some(FinalBytes { bytes, .. }) if !bytes.is_empty() => {
                    return Ok(bytes.split().freeze());
                }
                Some(FinalBytes {
                    is_complete: false, ..
                }) => {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                final_bytes => final_bytes.is_some(),
            };
            let has_died = || !is_finished && self.exit_probe.is_some_and(ExitProbe::is_exiting);
            match read_bytes(&self.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                // The kernel closes a dying process's sockets in an orderly way.
                Ok(bytes) if bytes.is_empty() && has_died() => {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                result => {
                    if let Some(final_bytes) = &mut *final_bytes
                        && !result.as_ref().is_ok_and(|bytes| !bytes.is_empty())
                    {
                        final_bytes.guest_end = None;
                    }
                    return result;
                }
            }
        }
    }

    /// Returns what [`read_addresses`] returns for the guest's socket.
    pub fn read_guest_addresses(&self) -> Option<Addresses> {
        normalize_addresses([self.stream.peer_addr(), self.stream.local_addr()])
    }

    /// Reads everything that the guest has written, and subtracts that from `byte_budget`. Each
    /// read opens the window, and the loopback interface delivers the guest's next bytes at once.
    ///
    /// `guest_end` is a copy of the guest's socket, unless the guest has closed it. If
    /// `may_be_writing`, a connection that the guest has not ended itself is reset after its bytes.
    pub fn take_final_bytes(
        &self,
        mut guest_end: Option<std::net::TcpStream>,
        may_be_writing: bool,
        byte_budget: &mut usize,
    ) {
        let mut final_bytes = self.final_bytes.lock();
        if let Some(socket) = &guest_end {
            // This also sends what `TCP_CORK`, `MSG_MORE` or Nagle's algorithm has held back.
            let _ = socket.shutdown(Shutdown::Write);
        }
        let (mut bytes, mut buffer) = (BytesMut::new(), [0; BUFFER_BYTES]);
        let is_complete = loop {
            // The guest's congestion window opens with each acknowledgement.
            let _ = rustix::net::sockopt::set_tcp_quickack(&self.stream, true);
            // The runtime may not have seen these bytes arrive.
            match rustix::io::read(&self.stream, &mut buffer) {
                Ok(0) => {
                    guest_end = None;
                    break !(may_be_writing && self.exit_probe.is_some_and(ExitProbe::is_exiting));
                }
                Err(rustix::io::Errno::AGAIN) => break !may_be_writing,
                Ok(length) if length <= *byte_budget => {
                    *byte_budget -= length;
                    bytes.extend_from_slice(&buffer[..length]);
                }
                _ => break false,
            }
        };
        *final_bytes = Some(FinalBytes {
            bytes,
            is_complete,
            guest_end,
        });
    }

    pub fn has_final_bytes(&self) -> bool {
        self.final_bytes.lock().is_some()
    }

    pub fn mark_connected(&self) {
        self.connected_at.get_or_init(Instant::now);
    }

    /// Returns whether the relay may not have seen yet that the guest has closed the connection.
    pub fn is_starting(&self) -> bool {
        (self.connected_at.get()).is_none_or(|time| time.elapsed() < START_DURATION)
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
