//! One outbound connection. Both of its sockets are reset unless it ends in an orderly way, so
//! that neither peer mistakes a cut for the end of the data.

use std::future::{pending, poll_fn};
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
/// After a failed write to the destination, how long the guest may take to read more of its last bytes.
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(1);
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
    /// Cancelled after a rejected commit of the worker, or by [`Self::check_lease`].
    pub fence: CancellationToken,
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
        let mut worker_end = OptionFuture::from(self.worker_end.take());
        let (offset, mut unsent_bytes) = (self.guest.commit_offset.clone(), Bytes::new());
        let wait_for_delivery = async {
            tokio::select! {
                biased;
                Some(Ok(delivery)) = &mut worker_end => return Some(delivery),
                _ = wait_for_fence(&self.epoch, &self.fence) => self.discard_queues_at_close(&upstream),
                () = self.exchange_bytes(&upstream, &mut unsent_bytes) => return None,
            }
            if offset.is_acknowledged(&upstream) {
                return None;
            }
            worker_end.await?.ok()
        };
        let delivery = tokio::select! {
            biased;
            () = self.revocation.cancelled() => return self.discard_queues_at_close(&upstream),
            delivery = wait_for_delivery => delivery,
        };
        let Some(mut delivery) = delivery else { return };
        let deliver = async {
            self.guest.read_final_bytes(&mut delivery).await;
            let fence = wait_for_fence(&self.epoch, &self.fence);
            (delivery.send_bytes(&upstream, unsent_bytes, &offset, fence)).await
        };
        let cause = tokio::select! {
            biased;
            () = self.revocation.cancelled() => {
                upstream.discard_queue_at_close();
                "the version is revoked"
            }
            result = timeout(DELIVERY_TIMEOUT, deliver) => match result {
                Ok(Ok(())) => return,
                Ok(Err(cause)) => cause,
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

    fn discard_queues_at_close(&self, upstream: &Peer) {
        self.guest.peer.discard_queue_at_close();
        upstream.discard_queue_at_close();
    }

    /// A failed write does not end the relay at once, because what that peer sent before it stopped
    /// reading is still to be delivered.
    async fn exchange_bytes(&self, upstream: &Peer, unsent_bytes: &mut Bytes) {
        let guest = &self.guest.peer;
        let (send_end, write_failure) = (Notify::new(), Notify::new());
        let reset_guest = || {
            guest.discard_queue_at_close();
            Err(io::Error::from(io::ErrorKind::ConnectionReset))
        };
        let send = async {
            let result = self.send_bytes(upstream, unsent_bytes).await;
            if let Ok(false) = result {
                write_failure.notify_one();
                // A guest that is blocked in a write never reads those bytes.
                guest.wait_for_stall(FINAL_READ_TIMEOUT).await;
                return reset_guest();
            }
            // A reset would discard the socket's queue, as would input after it is closed.
            upstream.wait_for_acknowledgement().await;
            send_end.notify_one();
            result.map(drop)
        };
        let receive = async {
            self.receive_bytes(upstream).await?;
            tokio::select! {
                biased;
                () = upstream.discard_input_during(send_end.notified()) => return Ok(()),
                () = upstream.wait_for_error() => {}
                () = write_failure.notified() => {}
            }
            guest.wait_for_transmission().await;
            reset_guest()
        };
        let _ = tokio::try_join!(send, receive);
    }

    /// Returns true after the guest's FIN, and false after a failed write to `upstream`.
    async fn send_bytes(&self, upstream: &Peer, bytes: &mut Bytes) -> io::Result<bool> {
        loop {
            let result = self.guest.read_bytes().await;
            *bytes = result.inspect_err(|_| self.guest.mark_half_closed())?;
            self.check_lease().await;
            if bytes.is_empty() {
                upstream.close_direction();
                self.guest.mark_half_closed();
                return Ok(true);
            }
            if let Some(recording) = &self.recording {
                recording.append_bytes(bytes);
            }
            if !self.guest.commit_offset.write_bytes(upstream, bytes).await {
                return Ok(false);
            }
            // Releases the buffer.
            *bytes = Bytes::new();
        }
    }

    async fn receive_bytes(&self, upstream: &Peer) -> io::Result<()> {
        let guest = &self.guest.peer;
        loop {
            let mut bytes = upstream.read_bytes().await?;
            self.check_lease().await;
            if bytes.is_empty() {
                guest.close_direction();
                return Ok(());
            }
            if !guest.write_bytes(&mut bytes).await {
                return Ok(());
            }
        }
    }

    /// After a pause of the host, this task can run before the one that ends the worker. It then does
    /// not return, and [`wait_for_fence`] does.
    async fn check_lease(&self) {
        if !self.epoch.is_live() {
            self.fence.cancel();
            pending().await
        }
    }
}

/// Returns the cause. A biased selection polls it, and so reads the clock, before each step of a transfer.
async fn wait_for_fence(epoch: &Epoch, fence: &CancellationToken) -> &'static str {
    let lease_expiry = poll_fn(|_| match epoch.is_live() {
        true => Poll::Pending,
        false => Poll::Ready(()),
    });
    tokio::select! {
        biased;
        () = epoch.wait_for_end() => "the host's lease has ended",
        () = lease_expiry => "the host's lease has ended",
        () = fence.cancelled() => "the worker is fenced",
    }
}
