//! One of a relay's two sockets. Dropping it resets the connection, unless its direction is closed.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use clonesafe_engine::count_unacknowledged_bytes;
use clonesafe_transport::Backoff;
use rustix::net::{Shutdown, sockopt};
use tokio::net::TcpStream;

pub const BUFFER_BYTES: usize = 32 * 1024;

pub struct Peer {
    pub stream: TcpStream,
    /// A socket reports its error once. After that, a read sees an orderly end.
    is_reset: AtomicBool,
}

impl Peer {
    pub fn new(stream: TcpStream) -> Self {
        let _ = (stream.set_zero_linger(), stream.set_nodelay(true));
        let is_reset = AtomicBool::new(false);
        Self { stream, is_reset }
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
                Ok(length) => bytes.advance(length),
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

    /// Returns false if the connection fails before the peer has acknowledged all bytes. The kernel
    /// has no event for an empty send queue.
    pub async fn wait_for_acknowledgement(&self) -> bool {
        let mut backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(100));
        loop {
            let is_connected = self.stream.peer_addr().is_ok();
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
        let _ = rustix::net::shutdown(&self.stream, Shutdown::Write);
    }
}
