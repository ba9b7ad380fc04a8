//! The outbound connections of one generation.
//!
//! The sandbox has one listener for each destination in the manifest, and no other route. The host
//! completes a handshake there once it has connected to the destination, and then relays the bytes.

mod commit_offset;
mod connection;
mod delivery;
mod guest_socket;
mod peer;
mod relay;
mod target;

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::task::Poll;
use std::time::Duration;

use clonesafe_engine::{
    ExitProbe, ExtraAddress, GuestEndpoints, HandshakeSegment, HandshakeSocket,
};
use clonesafe_faults::is_injected;
use clonesafe_protocol::outbound::{Destination, OutboundError, parse_destinations};
use clonesafe_protocol::rpc::FunctionConfig;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use self::commit_offset::OffsetUpdate;
use self::connection::{Connection, Handshake};
pub use self::delivery::PendingDeliveries;
use self::delivery::{DELIVERY_TIMEOUT, Delivery};
use self::guest_socket::{GuestSocket, read_addresses};
use self::peer::Peer;
use self::relay::{Recording, Relay};
use self::target::{Target, WorkerQueue};
use crate::guest::RateLimit;
use crate::lease::Epoch;

const MAX_CONNECTION_COUNT: usize = 128;
const LIMIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// More than the handshake socket holds. Only a guest that keeps connecting reaches it.
const MAX_QUEUED_SEGMENT_COUNT: usize = 5000;
const SEGMENT_BUDGET: usize = 200;
const SEGMENT_WINDOW: Duration = Duration::from_millis(100);

/// The relays of all workers, live or ended.
static RELAYS: LazyLock<TaskTracker> = LazyLock::new(TaskTracker::new);

/// Waits until this host has no outbound connection, for as long as a delivery can take.
pub async fn finish_relays(terminate_idle_workers: impl Fn()) {
    let deadline = Instant::now() + DELIVERY_TIMEOUT;
    while !RELAYS.is_empty() && Instant::now() < deadline {
        terminate_idle_workers();
        sleep(LIMIT_POLL_INTERVAL).await;
    }
}

/// The destinations of one version.
#[derive(Clone)]
pub struct Routes {
    targets: Arc<[(Destination, Arc<Target>)]>,
    pub deliveries: Arc<PendingDeliveries>,
}

impl Routes {
    pub fn new(config: &FunctionConfig) -> Result<Self, OutboundError> {
        let routes = parse_destinations(config)?.into_iter().map(|destination| {
            let target = Target::find_or_create(&destination.target);
            (destination, target)
        });
        Ok(Self {
            targets: routes.collect(),
            deliveries: Arc::default(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.targets.is_empty()
    }

    pub fn list_guest_addresses(&self) -> impl Iterator<Item = ExtraAddress> {
        self.targets.iter().map(|(destination, _)| ExtraAddress {
            address: destination.guest_address,
            is_outbound: true,
        })
    }
}

/// Drop it before the guest is killed. What that has written is then delivered in the background.
pub struct Outbound {
    routes: Routes,
    /// In the order of `routes`, as are `queues`.
    listeners: Vec<TcpListener>,
    queues: Vec<Arc<WorkerQueue>>,
    /// Set unless `routes` is empty.
    handshake_socket: Option<Arc<AsyncFd<HandshakeSocket>>>,
    epoch: Arc<Epoch>,
    fence: CancellationToken,
    is_open: bool,
    /// Set for a clone of the clone check, with one element for each route.
    recordings: Option<Vec<Arc<Recording>>>,
    relays: JoinSet<()>,
    /// The connections that count toward the limit. The oldest is first.
    connections: Vec<Connection>,
    /// Set for a worker.
    pub exit_probe: Option<ExitProbe>,
    segment_limit: RateLimit,
    throttled_until: Option<Instant>,
}

impl Drop for Outbound {
    fn drop(&mut self) {
        self.start_deliveries(true);
    }
}

impl Outbound {
    /// Takes the listeners of `routes`. They refuse every connection until [`Self::open_gate`].
    pub fn new(routes: &Routes, endpoints: &mut GuestEndpoints, epoch: &Arc<Epoch>) -> Self {
        Self {
            routes: routes.clone(),
            listeners: endpoints
                .extra_listeners
                .drain(..routes.targets.len())
                .collect(),
            queues: (routes.targets.iter())
                .map(|(destination, _)| WorkerQueue::new(destination.connections_per_second).into())
                .collect(),
            handshake_socket: endpoints.handshake_socket.take().map(Arc::new),
            epoch: epoch.clone(),
            fence: CancellationToken::new(),
            is_open: is_injected("skip_outbound_gate"),
            recordings: None,
            relays: JoinSet::new(),
            connections: Vec::new(),
            exit_probe: None,
            segment_limit: RateLimit::new(SEGMENT_BUDGET, SEGMENT_WINDOW),
            throttled_until: None,
        }
    }

    /// Lets later connections out. The guest may have prepared the bytes of an earlier one with a
    /// generator that was not reseeded yet, so that is refused.
    pub fn open_gate(&mut self) {
        if let (false, Some(socket)) = (self.is_open, self.handshake_socket.clone()) {
            let segments = std::iter::from_fn(|| socket.get_ref().receive_segment().ok());
            for segment in segments.take(MAX_QUEUED_SEGMENT_COUNT) {
                self.handle_segment(segment);
            }
        }
        self.is_open = true;
    }

    /// Records what the guest sends, and keeps it from destinations that do not allow probes.
    pub fn start_probing(&mut self) {
        self.recordings = Some(self.listeners.iter().map(|_| Arc::default()).collect());
    }

    /// Returns each destination's bytes since the last call.
    pub fn take_sent_bytes(&self) -> Vec<(String, Vec<u8>)> {
        let recordings = self.iterate_recordings();
        recordings
            .map(|(destination, recording)| (destination.name.to_string(), recording.take_bytes()))
            .filter(|(_, bytes)| !bytes.is_empty())
            .collect()
    }

    /// Returns a destination that the guest connected to although it is closed to probes.
    pub fn find_blocked_destination(&self) -> Option<&Destination> {
        let mut recordings = self.iterate_recordings();
        let found = recordings.find(|(item, recording)| !item.allows_probes && recording.is_used());
        found.map(|(destination, _)| destination)
    }

    /// Accepts connections and never returns. Cancel-safe.
    pub async fn serve_connections(&mut self) -> std::convert::Infallible {
        let Some(socket) = self.handshake_socket.clone() else {
            return std::future::pending().await;
        };
        loop {
            let accept = poll_fn(|context| {
                let mut results = self.listeners.iter().map(|item| item.poll_accept(context));
                results.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            tokio::select! {
                biased;
                result = accept => if let Ok((stream, source)) = result {
                    self.start_relay(stream, source);
                },
                result = self.receive_segment(&socket) => {
                    let is_throttled = !self.segment_limit.try_spend(1, Instant::now());
                    self.throttled_until = is_throttled.then(|| self.segment_limit.get_window_end());
                    if let Ok(segment) = result {
                        self.handle_segment(segment);
                    }
                }
            }
        }
    }

    /// Starts to deliver what the worker has written. If `may_be_writing`, the connections that it has
    /// left open end with a reset, since their data may be incomplete.
    pub fn start_deliveries(&mut self, may_be_writing: bool) {
        // Nothing depends on the side effects of probes.
        if self.recordings.is_some() || is_injected("skip_outbound_delivery") {
            self.is_open = false;
            self.connections.clear();
            return self.relays.abort_all();
        }
        self.drain_backlogs();
        self.abort_handshakes(|_| true);
        let guests = Vec::from_iter(self.connections.drain(..).filter_map(|connection| {
            let guest = connection.guest.upgrade()?;
            Some((guest.read_guest_addresses(), guest))
        }));
        let exit_probe = self.exit_probe.filter(|_| !guests.is_empty());
        let mut guest_ends: HashMap<_, _> = (exit_probe.into_iter())
            .flat_map(ExitProbe::copy_sockets)
            .filter_map(|socket| Some((read_addresses(&socket)?, socket)))
            .filter(|(addresses, _)| guests.iter().any(|guest| guest.0 == Some(*addresses)))
            .collect();
        for (addresses, guest) in guests {
            let guest_end = addresses.and_then(|addresses| guest_ends.remove(&addresses));
            let delivery = Delivery::new(&self.routes.deliveries);
            guest.start_delivery(delivery, guest_end, may_be_writing);
        }
        self.relays.detach_all();
    }

    /// Includes all that the guest has written in each connection's commit offset. Call it when a
    /// handler has succeeded, and check the lease again before the commit.
    pub fn advance_commit_offsets(&mut self) -> OffsetUpdate {
        let mut update = OffsetUpdate::default();
        if !self.connections.iter().all(Connection::is_accepted) {
            self.drain_backlogs();
        }
        for connection in &self.connections {
            if let (Some(guest), Some(socket)) =
                (connection.guest.upgrade(), &self.handshake_socket)
            {
                let byte_count = (socket.get_ref().count_written_bytes(&connection.syn))
                    .unwrap_or_else(|| guest.count_received_bytes());
                if self.epoch.is_live() {
                    update.advance_offset(guest.commit_offset.clone(), byte_count);
                }
            }
        }
        update
    }

    /// Resets all present and later connections on both sides, and drops their unsent bytes beyond the
    /// commit offset. A connection with unsent bytes before that offset waits for the worker's end.
    pub fn reset_connections(&mut self) {
        self.is_open = false;
        self.fence.cancel();
    }

    async fn receive_segment(
        &self,
        socket: &AsyncFd<HandshakeSocket>,
    ) -> std::io::Result<HandshakeSegment> {
        if let Some(deadline) = self.throttled_until {
            sleep_until(deadline).await;
        }
        while self.must_delay_connection() {
            sleep(LIMIT_POLL_INTERVAL).await;
        }
        (socket.async_io(Interest::READABLE, HandshakeSocket::receive_segment)).await
    }

    fn handle_segment(&mut self, segment: HandshakeSegment) {
        let route_index = (self.routes.list_guest_addresses())
            .position(|extra| extra.address == segment.destination);
        let (Some(route_index), Some(socket)) = (route_index, self.handshake_socket.clone()) else {
            return;
        };
        let has_addresses = |syn: &HandshakeSegment| {
            (syn.source, syn.destination) == (segment.source, segment.destination)
        };
        let is_same_connection = |syn: &HandshakeSegment| {
            has_addresses(syn) && syn.initial_sequence_number == segment.initial_sequence_number
        };
        while self.relays.try_join_next().is_some() {}
        self.connections.retain(|item| !item.task.is_finished());
        if segment.is_reset {
            return self.abort_handshakes(is_same_connection);
        }
        match self
            .connections
            .iter()
            .rfind(|item| has_addresses(&item.syn))
        {
            Some(known) if is_same_connection(&known.syn) => {
                if known.admitted_at.get().is_some() && !known.is_accepted() {
                    socket.get_ref().admit_connection(&segment);
                }
                return;
            }
            // The guest has reused the port, so an earlier handshake is complete or abandoned.
            Some(_) => {
                self.drain_backlogs();
                self.abort_handshakes(has_addresses);
            }
            None => {}
        }
        // Without room, the SYN is dropped, as by a full backlog, and the guest retransmits it.
        if !self.is_open || self.routes.deliveries.revocation.is_cancelled() {
            socket.get_ref().refuse_connection(&segment);
        } else if self.make_room() {
            self.start_handshake(socket, route_index, segment);
        }
    }

    fn start_handshake(
        &mut self,
        socket: Arc<AsyncFd<HandshakeSocket>>,
        route_index: usize,
        syn: HandshakeSegment,
    ) {
        let (relay_sender, relay_receiver) = oneshot::channel();
        let admitted_at = Arc::new(OnceLock::new());
        let handshake = Handshake {
            socket,
            syn: syn.clone(),
            admitted_at: admitted_at.clone(),
            relay_receiver,
        };
        let (destination, target) = &self.routes.targets[route_index];
        let is_blocked = self.recordings.is_some() && !destination.allows_probes;
        let task = if is_blocked && !is_injected("let_probes_out") {
            self.relays.spawn(handshake.record_first_bytes())
        } else {
            let queue = self.queues[route_index].clone();
            let relay = handshake.connect_and_relay(target.clone(), queue, self.epoch.clone());
            self.relays.spawn(RELAYS.track_future(relay))
        };
        self.connections.push(Connection {
            syn,
            route_index,
            task,
            admitted_at,
            relay_sender: Some(relay_sender),
            guest: Weak::new(),
        });
    }

    /// Ends the connections that no listener has returned and whose SYN `is_selected`.
    fn abort_handshakes(&mut self, is_selected: impl Fn(&HandshakeSegment) -> bool) {
        (self.connections)
            .extract_if(.., |item| !item.is_accepted() && is_selected(&item.syn))
            .for_each(|connection| connection.task.abort());
    }

    /// Calls `accept` directly, because the runtime may not have seen a connection yet.
    fn drain_backlogs(&mut self) {
        use rustix::net::{SocketFlags, acceptfrom_with};
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        for index in 0..self.listeners.len() {
            while let Ok((socket, source)) = acceptfrom_with(&self.listeners[index], flags) {
                if let Some(Ok(source)) = source.map(SocketAddr::try_from)
                    && let Ok(stream) = TcpStream::from_std(socket.into())
                {
                    self.start_relay(stream, source);
                }
            }
        }
    }

    fn start_relay(&mut self, guest: TcpStream, source: SocketAddr) {
        let guest = Peer::new(guest);
        let addresses = (source, guest.stream.local_addr().ok());
        let connection = self.connections.iter_mut().rfind(|Connection { syn, .. }| {
            (syn.source.into(), Some(syn.destination.into())) == addresses
        });
        let Some((relay_sender, connection)) =
            connection.and_then(|item| Some((item.relay_sender.take()?, item)))
        else {
            return;
        };
        let (sender, worker_end) = oneshot::channel();
        let guest = Arc::new(GuestSocket::new(guest, self.exit_probe, sender));
        connection.guest = Arc::downgrade(&guest);
        let index = connection.route_index;
        let _ = relay_sender.send(Relay {
            guest,
            epoch: self.epoch.clone(),
            revocation: self.routes.deliveries.revocation.clone(),
            fence: self.fence.child_token(),
            recording: (self.recordings.as_ref()).map(|recordings| recordings[index].clone()),
            target: self.routes.targets[index].1.clone(),
            worker_end: Some(worker_end),
        });
    }

    /// Returns whether a new connection would be dropped, although an earlier one may only be waiting
    /// for its turn.
    fn must_delay_connection(&self) -> bool {
        let connections = || (self.connections.iter()).filter(|item| !item.task.is_finished());
        connections().count() >= MAX_CONNECTION_COUNT
            && self.find_closed_connection().is_none()
            && connections().any(Connection::is_starting)
    }

    /// Returns whether another connection fits. At the limit, this ends the oldest one that the
    /// guest has closed, because a stalled destination never closes its direction.
    fn make_room(&mut self) -> bool {
        if self.connections.len() >= MAX_CONNECTION_COUNT {
            let Some(index) = self.find_closed_connection() else {
                return false;
            };
            self.connections.remove(index).task.abort();
        }
        true
    }

    /// Returns the index of a connection that the guest has closed. Only the oldest handshake is queried.
    fn find_closed_connection(&self) -> Option<usize> {
        self.connections
            .iter()
            .position(Connection::is_half_closed)
            .or_else(|| {
                let is_waiting = |item: &Connection| item.admitted_at.get().is_none();
                let index = self.connections.iter().position(is_waiting)?;
                let (socket, connection) =
                    (self.handshake_socket.as_ref()?, &self.connections[index]);
                // If it was admitted meanwhile, the guest may have written before it closed.
                (socket.get_ref().is_abandoned(&connection.syn) && is_waiting(connection))
                    .then_some(index)
            })
    }

    fn iterate_recordings(&self) -> impl Iterator<Item = (&Destination, &Arc<Recording>)> {
        let destinations = self
            .routes
            .targets
            .iter()
            .map(|(destination, _)| destination);
        destinations.zip(self.recordings.iter().flatten())
    }
}
