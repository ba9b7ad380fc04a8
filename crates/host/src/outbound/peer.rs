//! One of a relay's two sockets. Dropping it resets the connection, unless its direction is closed.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use clonesafe_engine::{count_unacknowledged_bytes, count_unsent_bytes};
use clonesafe_transport::Backoff;
use rustix::net::{Shutdown, sockopt};
use tokio::io::Interest;
use tokio::net::TcpStream;

pub const BUFFER_BYTES: usize = 32 * 1024;

/// For the state of a send queue, for which the kernel has no event.
pub fn create_poll_backoff() -> Backoff {
    Backoff::new(Duration::from_millis(1), Duration::from_millis(100))
}

pub struct Peer {
    pub stream: TcpStream,
    /// A socket reports its error once. After that, a read sees an orderly end.
    is_reset: AtomicBool,
    written_count: AtomicU64,
    has_written_fin: AtomicBool,
}

impl Peer {
    pub fn new(stream: TcpStream) -> Self {
        let _ = (stream.set_zero_linger(), stream.set_nodelay(true));
        Self {
            stream,
            is_reset: AtomicBool::new(false),
            written_count: AtomicU64::new(0),
            has_written_fin: AtomicBool::new(false),
        }
    }

    /// Returns the next bytes, or none at an orderly end. An idle connection holds no buffer.
    pub async fn read_bytes(&self) -> io::Result<Bytes> {
        loop {
            self.stream.readable().await?;
            if let Some(bytes) = self.try_read_bytes()? {
                return Ok(bytes);
            }
        }
    }

    /// Returns `None` where [`Self::read_bytes`] would wait.
    pub fn try_read_bytes(&self) -> io::Result<Option<Bytes>> {
        let mut buffer = BytesMut::with_capacity(BUFFER_BYTES);
        match self.stream.try_read_buf(&mut buffer) {
            Ok(0) if self.is_reset.load(Ordering::Relaxed) => {
                Err(io::ErrorKind::ConnectionReset.into())
            }
            Ok(_) => Ok(Some(buffer.freeze())),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            Err(error) => {
                self.is_reset.store(true, Ordering::Relaxed);
                Err(error)
            }
        }
    }

    /// Returns whether all of `bytes` were written. The others stay in it, also after a cancellation.
    pub async fn write_bytes(&self, bytes: &mut impl Buf) -> bool {
        while bytes.has_remaining() {
            let result = self.stream.writable().await;
            match result.and_then(|()| self.stream.try_write(bytes.chunk())) {
                Ok(length) => {
                    bytes.advance(length);
                    (self.written_count).fetch_add(length as u64, Ordering::Relaxed);
                }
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

    pub fn count_written_bytes(&self) -> u64 {
        self.written_count.load(Ordering::Relaxed)
    }

    /// A FIN counts as one.
    pub fn count_acknowledged_bytes(&self) -> u64 {
        let fin_count = u64::from(self.has_written_fin.load(Ordering::Relaxed));
        let queue_length = count_unacknowledged_bytes(&self.stream).unwrap_or(0);
        (self.count_written_bytes() + fin_count).saturating_sub(queue_length as u64)
    }

    pub fn is_connected(&self) -> bool {
        self.stream.peer_addr().is_ok()
    }

    /// Returns whether the kernel has unsent bytes, which a reset would discard.
    pub fn is_transmitting(&self) -> bool {
        count_unsent_bytes(&self.stream).is_ok_and(|length| length > 0) && self.is_connected()
    }

    pub async fn wait_for_transmission(&self) {
        let mut backoff = create_poll_backoff();
        while self.is_transmitting() {
            backoff.wait_for_retry().await;
        }
    }

    /// Returns once the peer has acknowledged no byte for `duration`.
    pub async fn wait_for_stall(&self, duration: Duration) {
        loop {
            let previous_count = self.count_acknowledged_bytes();
            tokio::time::sleep(duration).await;
            if self.count_acknowledged_bytes() == previous_count {
                return;
            }
        }
    }

    /// After the peer's FIN, a read no longer reports its reset.
    pub async fn wait_for_error(&self) {
        let _ = self.stream.ready(Interest::ERROR).await;
    }

    /// Returns false if the connection fails before the peer has acknowledged all bytes.
    pub async fn wait_for_acknowledgement(&self) -> bool {
        let mut backoff = create_poll_backoff();
        loop {
            let is_connected = self.is_connected();
            match count_unacknowledged_bytes(&self.stream) {
                Ok(0) => return true,
                Ok(_) if is_connected => backoff.wait_for_retry().await,
                _ => return false,
            }
        }
    }

    /// Discards input until `future` completes. A peer may not read until it has written.
    pub async fn discard_input_during<T>(&self, future: impl Future<Output = T>) -> T {
        let discard_input = async {
            while self.read_bytes().await.is_ok_and(|bytes| !bytes.is_empty()) {}
            std::future::pending().await
        };
        tokio::select! {
            output = future => output,
            never = discard_input => never,
        }
    }

    /// Makes the drop a reset also after [`Self::close_direction`].
    pub fn discard_queue_at_close(&self) {
        let _ = self.stream.set_zero_linger();
    }

    pub fn close_direction(&self) {
        let _ = sockopt::set_socket_linger(&self.stream, None);
        let result = rustix::net::shutdown(&self.stream, Shutdown::Write);
        (self.has_written_fin).fetch_or(result.is_ok(), Ordering::Relaxed);
    }
}
