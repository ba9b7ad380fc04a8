//! One outbound connection. Both of its sockets are reset unless it ends in an orderly way, so
//! that neither peer mistakes a cut for the end of the data.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rustix::net::sockopt;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::delivery::{DELIVERY_TIMEOUT, Delivery};
use super::guest_socket::GuestSocket;
use super::peer::Peer;
use super::target::Target;
use crate::lease::Epoch;
use crate::metrics::record_outbound_drop;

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
    pub revocation: CancellationToken,
    pub recording: Option<Arc<Recording>>,
    pub target: Arc<Target>,
    /// Receives the guest's last bytes, unless the connection has ended by then.
    pub worker_end: Option<oneshot::Receiver<Delivery>>,
}

impl Relay {
    pub async fn forward_bytes(mut self, upstream: Peer) {
        let _ = (
            sockopt::set_socket_keepalive(&upstream.stream, true),
            sockopt::set_tcp_keepidle(&upstream.stream, KEEPALIVE_IDLE_TIME),
            sockopt::set_tcp_keepintvl(&upstream.stream, KEEPALIVE_INTERVAL),
        );
        let worker_end = OptionFuture::from(self.worker_end.take());
        let mut unsent_bytes = Bytes::new();
        let mut delivery = tokio::select! {
            biased;
            Some(Ok(delivery)) = worker_end => delivery,
            () = self.revocation.cancelled() => {
                self.guest.peer.discard_queue_at_close();
                return upstream.discard_queue_at_close();
            }
            () = self.exchange_bytes(&upstream, &mut unsent_bytes) => return,
        };
        let deliver = async {
            self.guest.read_final_bytes(&mut delivery).await;
            delivery.send_bytes(&upstream, unsent_bytes).await
        };
        // The selection polls this before each step of `deliver`.
        let lease_expiry = poll_fn(|_| match self.epoch.is_live() {
            true => Poll::Pending,
            false => Poll::Ready(()),
        });
        let cause = tokio::select! {
            biased;
            () = self.epoch.wait_for_end() => "the host's lease has ended",
            () = lease_expiry => "the host's lease has ended",
            () = self.revocation.cancelled() => {
                upstream.discard_queue_at_close();
                "the version is revoked"
            }
            result = timeout(DELIVERY_TIMEOUT, deliver) => match result {
                Ok(true) => return,
                Ok(false) => "the connection failed",
                Err(_) => "the delivery timed out",
            },
        };
        record_outbound_drop();
        tracing::warn!(destination = %self.target.name, cause, "dropped an ended worker's outbound bytes");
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

    /// A failed write is not an error, because what that peer sent before it stopped reading is
    /// still to be delivered.
    async fn exchange_bytes(&self, upstream: &Peer, unsent_bytes: &mut Bytes) {
        let send_end = Notify::new();
        let send = async {
            let result = self.send_bytes(upstream, unsent_bytes).await;
            // A reset would discard the socket's queue, as would input after it is closed.
            upstream.wait_for_acknowledgement().await;
            send_end.notify_one();
            result
        };
        let receive = async {
            self.receive_bytes(upstream).await?;
            upstream.discard_input_during(send_end.notified()).await;
            Ok(())
        };
        let _ = tokio::try_join!(send, receive);
    }

    async fn send_bytes(&self, upstream: &Peer, bytes: &mut Bytes) -> io::Result<()> {
        loop {
            let result = self.guest.read_bytes().await;
            *bytes = result.inspect_err(|_| self.guest.mark_half_closed())?;
            self.check_lease()?;
            if bytes.is_empty() {
                upstream.close_direction();
                self.guest.mark_half_closed();
                return Ok(());
            }
            if let Some(recording) = &self.recording {
                recording.append_bytes(bytes);
            }
            if !upstream.write_bytes(bytes).await {
                return Ok(());
            }
            // Releases the buffer.
            *bytes = Bytes::new();
        }
    }

    async fn receive_bytes(&self, upstream: &Peer) -> io::Result<()> {
        let guest = &self.guest.peer;
        loop {
            let mut bytes = upstream.read_bytes().await?;
            self.check_lease()?;
            if bytes.is_empty() {
                guest.close_direction();
                return Ok(());
            }
            if !guest.write_bytes(&mut bytes).await {
                return Ok(());
            }
        }
    }

    /// After a pause of the host, this task can run before the one that ends the worker.
    fn check_lease(&self) -> io::Result<()> {
        (self.epoch.is_live().then_some(())).ok_or(io::ErrorKind::ConnectionAborted.into())
    }
}
