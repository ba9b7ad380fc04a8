//! One outbound connection. Both of its sockets are reset unless it ends in an orderly way, so
//! that neither peer mistakes a cut for the end of the data.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::guest_socket::GuestSocket;
use super::target::{Target, WorkerQueue};
use crate::lease::Epoch;

pub(super) const BUFFER_BYTES: usize = 32 * 1024;
/// A guest's own keepalive covers only the loopback interface.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_RECORDED_BYTES: usize = 64 * 1024;
/// How long a blocked probe may take to send its first bytes, and to continue after them.
const FIRST_BYTES_TIMEOUT: Duration = Duration::from_millis(100);
const MORE_BYTES_TIMEOUT: Duration = Duration::from_millis(5);

/// What a clone sent to one destination. `None` until it has connected.
#[derive(Default)]
pub struct Recording(Mutex<Option<Vec<u8>>>);

impl Recording {
    pub fn is_used(&self) -> bool {
        self.0.lock().is_some()
    }

    pub fn take_bytes(&self) -> Vec<u8> {
        let mut recorded = self.0.lock();
        recorded.as_mut().map(std::mem::take).unwrap_or_default()
    }

    fn append_bytes(&self, bytes: &[u8]) {
        let mut recorded = self.0.lock();
        let recorded = recorded.get_or_insert_default();
        let length = bytes.len().min(MAX_RECORDED_BYTES - recorded.len());
        recorded.extend_from_slice(&bytes[..length]);
    }
}

pub struct Relay {
    pub guest: Arc<GuestSocket>,
    pub epoch: Arc<Epoch>,
    pub recording: Option<Arc<Recording>>,
}

impl Relay {
    pub async fn forward_bytes(self, target: Arc<Target>, queue: Arc<WorkerQueue>) {
        let Some(upstream) = target.open_connection(&queue, &self.epoch).await else {
            return;
        };
        self.guest.mark_connected();
        let _ = (
            self.guest.stream.set_nodelay(true),
            upstream.set_nodelay(true),
        );
        let _ = (
            upstream.set_zero_linger(),
            sockopt::set_socket_keepalive(&upstream, true),
            sockopt::set_tcp_keepidle(&upstream, KEEPALIVE_IDLE_TIME),
            sockopt::set_tcp_keepintvl(&upstream, KEEPALIVE_INTERVAL),
        );
        let (guest, upstream) = (Peer::new(&self.guest.stream), Peer::new(&upstream));
        let send = self.send_bytes(&guest, &upstream);
        let _ = tokio::try_join!(send, self.receive_bytes(&guest, &upstream));
    }

    /// Records what the guest sends before it waits for an answer, and connects to nothing.
    pub async fn record_first_bytes(self) {
        let recording = self.recording.unwrap_or_default();
        recording.append_bytes(&[]);
        let mut read_timeout = FIRST_BYTES_TIMEOUT;
        while let Ok(Ok(bytes)) = timeout(read_timeout, self.guest.read_bytes()).await
            && !bytes.is_empty()
        {
            recording.append_bytes(&bytes);
            read_timeout = MORE_BYTES_TIMEOUT;
        }
    }

    /// A failed write is not an error here or below, because what that peer sent before it stopped
    /// reading is still to be delivered.
    async fn send_bytes(&self, guest: &Peer<'_>, upstream: &Peer<'_>) -> io::Result<()> {
        loop {
            let bytes = self.guest.read_bytes().await?;
            self.check_lease()?;
            if bytes.is_empty() {
                guest.check_no_reset()?;
                upstream.close_direction();
                self.guest.mark_half_closed();
                return Ok(());
            }
            if let Some(recording) = &self.recording {
                recording.append_bytes(&bytes);
            }
            if !upstream.write_bytes(&bytes).await {
                return Ok(());
            }
        }
    }

    async fn receive_bytes(&self, guest: &Peer<'_>, upstream: &Peer<'_>) -> io::Result<()> {
        loop {
            upstream.stream.readable().await?;
            let bytes = match read_bytes(upstream.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                result => result?,
            };
            self.check_lease()?;
            if bytes.is_empty() {
                upstream.check_no_reset()?;
                guest.close_direction();
                return Ok(());
            }
            // Closing a socket with unread bytes would discard a finished worker's unsent ones.
            if !guest.write_bytes(&bytes).await && !self.guest.has_final_bytes() {
                return Ok(());
            }
        }
    }

    /// After a pause of the host, this task can run before the one that ends the worker.
    fn check_lease(&self) -> io::Result<()> {
        (self.epoch.is_live().then_some(())).ok_or(io::ErrorKind::ConnectionAborted.into())
    }
}

/// Reads without waiting. An idle connection holds no buffer.
pub(super) fn read_bytes(stream: &TcpStream) -> io::Result<Bytes> {
    let mut buffer = BytesMut::with_capacity(BUFFER_BYTES);
    stream.try_read_buf(&mut buffer)?;
    Ok(buffer.freeze())
}

/// One of a relay's two sockets.
struct Peer<'a> {
    stream: &'a TcpStream,
    /// A socket reports its error once. After a write has taken it, a read sees an orderly end.
    is_reset: AtomicBool,
}

impl<'a> Peer<'a> {
    fn new(stream: &'a TcpStream) -> Self {
        let is_reset = AtomicBool::new(false);
        Self { stream, is_reset }
    }

    /// Returns whether all of `bytes` were written.
    async fn write_bytes(&self, mut bytes: &[u8]) -> bool {
        while !bytes.is_empty() {
            let result = self.stream.writable().await;
            match result.and_then(|()| self.stream.try_write(bytes)) {
                Ok(length) => bytes = &bytes[length..],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => {
                    // EPIPE means that the peer's FIN came before its reset.
                    let is_reset = error.kind() != io::ErrorKind::BrokenPipe;
                    self.is_reset.fetch_or(is_reset, Ordering::Relaxed);
                    return false;
                }
            }
        }
        true
    }

    fn check_no_reset(&self) -> io::Result<()> {
        match self.is_reset.load(Ordering::Relaxed) {
            true => Err(io::ErrorKind::ConnectionReset.into()),
            false => Ok(()),
        }
    }

    fn close_direction(&self) {
        let _ = sockopt::set_socket_linger(self.stream, None);
        let _ = rustix::net::shutdown(self.stream, rustix::net::Shutdown::Write);
    }
}
