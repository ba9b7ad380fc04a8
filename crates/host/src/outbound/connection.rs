//! One connection from its SYN on. The guest's `connect` succeeds only after the host's.

use std::io::ErrorKind;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use clonesafe_engine::{HandshakeSegment, HandshakeSocket};
use clonesafe_faults::is_injected;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};

use super::guest_socket::GuestSocket;
use super::peer::Peer;
use super::relay::Relay;
use super::target::{Target, WorkerQueue};
use crate::lease::Epoch;
use crate::metrics::record_outbound_drop;

/// The time for a relay that has connected to forward a short message and its end.
const START_DURATION: Duration = Duration::from_millis(250);
/// Ends an abandoned connection whose reset did not fit into the handshake socket's buffer.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(60);

/// The worker's record of a connection.
pub struct Connection {
    pub syn: HandshakeSegment,
    pub route_index: usize,
    pub task: AbortHandle,
    pub admitted_at: Arc<OnceLock<Instant>>,
    /// Taken when the listener returns the connection, which also sets `guest`.
    pub relay_sender: Option<oneshot::Sender<Relay>>,
    pub guest: Weak<GuestSocket>,
}

impl Connection {
    pub fn is_accepted(&self) -> bool {
        self.relay_sender.is_none()
    }

    /// Returns whether the relay may not have seen yet that the guest has closed the connection.
    pub fn is_starting(&self) -> bool {
        (self.admitted_at.get()).is_none_or(|time| time.elapsed() < START_DURATION)
    }

    pub fn is_half_closed(&self) -> bool {
        (self.guest.upgrade()).is_some_and(|guest| guest.is_half_closed())
    }
}

/// The state of a connection's task until it has a [`Relay`].
pub struct Handshake {
    pub socket: Arc<AsyncFd<HandshakeSocket>>,
    pub syn: HandshakeSegment,
    pub admitted_at: Arc<OnceLock<Instant>>,
    pub relay_receiver: oneshot::Receiver<Relay>,
}

impl Handshake {
    pub async fn connect_and_relay(
        self,
        target: Arc<Target>,
        queue: Arc<WorkerQueue>,
        epoch: Arc<Epoch>,
    ) {
        let is_abandoned = || self.socket.get_ref().is_abandoned(&self.syn);
        if !target.wait_for_turn(&queue, is_abandoned).await {
            return;
        }
        if is_injected("admit_before_connecting") {
            self.socket.get_ref().admit_connection(&self.syn);
        }
        let upstream = match target.open_connection(&epoch).await {
            Ok(stream) => Peer::new(stream),
            Err(error) => {
                // After a timeout, the guest's next SYN starts another attempt.
                if error.kind() != ErrorKind::TimedOut {
                    self.socket.get_ref().refuse_connection(&self.syn);
                }
                return record_outbound_drop();
            }
        };
        if let Some(relay) = self.admit_guest().await {
            relay.forward_bytes(upstream).await;
        }
    }

    /// For a probe that must not reach the destination.
    pub async fn record_first_bytes(self) {
        if let Some(relay) = self.admit_guest().await {
            relay.record_first_bytes().await;
        }
    }

    async fn admit_guest(self) -> Option<Relay> {
        self.admitted_at.get_or_init(Instant::now);
        self.socket.get_ref().admit_connection(&self.syn);
        timeout(ACCEPT_TIMEOUT, self.relay_receiver)
            .await
            .ok()?
            .ok()
    }
}
