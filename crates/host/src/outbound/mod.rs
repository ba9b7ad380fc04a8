//! The outbound connections of one generation.
//!
//! The sandbox has one listener for each destination in the manifest, and no other route. The host
//! relays what it accepts there.

mod delivery;
mod guest_socket;
mod peer;
mod relay;
mod target;

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::SocketAddrV4;
use std::sync::{Arc, LazyLock, Weak};
use std::task::Poll;
use std::time::Duration;

use clonesafe_engine::{ExitProbe, GuestEndpoints};
use clonesafe_faults::is_injected;
use clonesafe_protocol::outbound::{Destination, OutboundError, parse_destinations};
use clonesafe_protocol::rpc::FunctionConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::TaskTracker;

use self::delivery::{DELIVERY_TIMEOUT, Delivery, PendingDeliveries};
use self::guest_socket::{GuestSocket, read_addresses};
use self::peer::Peer;
use self::relay::{Recording, Relay};
use self::target::{Target, WorkerQueue};
use crate::guest::RateLimit;
use crate::lease::Epoch;

const MAX_CONNECTION_COUNT: usize = 128;
const LIMIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Above the default of `net.core.somaxconn`, which a guest cannot change.
const MAX_BACKLOG_LENGTH: usize = 5000;
const ACCEPT_BUDGET: usize = 200;
const ACCEPT_WINDOW: Duration = Duration::from_millis(100);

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

    pub fn list_guest_addresses(&self) -> impl Iterator<Item = SocketAddrV4> {
        self.targets
            .iter()
            .map(|(destination, _)| destination.guest_address)
    }
}

struct Connection {
    guest: Weak<GuestSocket>,
    relay: AbortHandle,
    route_index: usize,
}

/// Drop it before the guest is killed. What that has written is then delivered in the background.
pub struct Outbound {
    routes: Routes,
    /// In the order of `routes`, as are `queues`.
    listeners: Vec<TcpListener>,
    queues: Vec<Arc<WorkerQueue>>,
    epoch: Arc<Epoch>,
    is_open: bool,
    /// Set for a clone of the clone check, with one element for each route.
    recordings: Option<Vec<Arc<Recording>>>,
    relays: JoinSet<()>,
    /// The connections that count toward the limit. The oldest is first.
    connections: Vec<Connection>,
    /// Set for a worker.
    pub exit_probe: Option<ExitProbe>,
    accept_limit: RateLimit,
    throttled_until: Option<Instant>,
}

impl Drop for Outbound {
    fn drop(&mut self) {
        self.start_deliveries(true);
    }
}

impl Outbound {
    /// Takes the listeners of `routes`. They reset every connection until [`Self::open_gate`].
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
            epoch: epoch.clone(),
            is_open: is_injected("skip_outbound_gate"),
            recordings: None,
            relays: JoinSet::new(),
            connections: Vec::new(),
            exit_probe: None,
            accept_limit: RateLimit::new(ACCEPT_BUDGET, ACCEPT_WINDOW),
            throttled_until: None,
        }
    }

    /// Lets later connections out. One that waits in a backlog may hold bytes from a generator
    /// that was not reseeded yet, so it is reset.
    pub fn open_gate(&mut self) {
        if !self.is_open {
            self.drain_backlogs(0);
            self.is_open = true;
        }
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
        loop {
            if let Some(deadline) = self.throttled_until {
                sleep_until(deadline).await;
                self.throttled_until = None;
            }
            while self.must_delay_accept() {
                sleep(LIMIT_POLL_INTERVAL).await;
            }
            let accept = poll_fn(|context| {
                let mut listeners = self.listeners.iter().enumerate();
                let accepted =
                    listeners.find_map(|(index, listener)| match listener.poll_accept(context) {
                        Poll::Ready(result) => Some((index, result)),
                        Poll::Pending => None,
                    });
                accepted.map_or(Poll::Pending, Poll::Ready)
            });
            if let (index, Ok((stream, _))) = accept.await {
                self.start_relay(index, stream, MAX_CONNECTION_COUNT);
            }
            if !self.accept_limit.try_spend(1, Instant::now()) {
                self.throttled_until = Some(self.accept_limit.get_window_end());
            }
        }
    }

    /// Starts to deliver what the worker has written. If `may_be_writing`, the connections that it has
    /// left open end with a reset, since their data may be incomplete.
    pub fn start_deliveries(&mut self, may_be_writing: bool) {
        // Nothing depends on the side effects of probes.
        if !self.epoch.is_live()
            || self.recordings.is_some()
            || is_injected("skip_outbound_delivery")
        {
            return self.reset_connections();
        }
        self.drain_backlogs(usize::MAX);
        let guests = Vec::from_iter(self.connections.drain(..).filter_map(|connection| {
            let guest = connection.guest.upgrade()?;
            Some((guest.read_guest_addresses(), guest, connection.route_index))
        }));
        let exit_probe = self.exit_probe.filter(|_| !guests.is_empty());
        let mut guest_ends: HashMap<_, _> = (exit_probe.into_iter())
            .flat_map(ExitProbe::copy_sockets)
            .filter_map(|socket| Some((read_addresses(&socket)?, socket)))
            .filter(|(addresses, _)| guests.iter().any(|guest| guest.0 == Some(*addresses)))
            .collect();
        for (addresses, guest, route_index) in guests {
            let guest_end = addresses.and_then(|addresses| guest_ends.remove(&addresses));
            let rate = self.routes.targets[route_index].0.connections_per_second;
            let delivery = Delivery::new(&self.routes.deliveries, rate);
            guest.start_delivery(delivery, guest_end, may_be_writing);
            self.queues[route_index].worker_end.cancel();
        }
        self.relays.detach_all();
    }

    /// Resets all present and later connections on both sides, and drops their unsent bytes.
    pub fn reset_connections(&mut self) {
        self.is_open = false;
        self.connections.clear();
        self.relays.abort_all();
    }

    /// Calls `accept` directly, because the runtime may not have seen a connection yet.
    fn drain_backlogs(&mut self, max_count: usize) {
        use rustix::net::{SocketFlags, accept_with};
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        for index in 0..self.listeners.len() {
            // The guest can keep connecting, but a backlog is first in, first out.
            for _ in 0..MAX_BACKLOG_LENGTH {
                let Ok(socket) = accept_with(&self.listeners[index], flags) else {
                    break;
                };
                if let Ok(stream) = TcpStream::from_std(socket.into()) {
                    self.start_relay(index, stream, max_count);
                }
            }
        }
    }

    fn start_relay(&mut self, index: usize, guest: TcpStream, max_count: usize) {
        let guest = Peer::new(guest);
        while self.relays.try_join_next().is_some() {}
        if !self.is_open || !self.make_room(max_count) {
            return;
        }
        let (sender, worker_end) = oneshot::channel();
        let guest = Arc::new(GuestSocket::new(guest, self.exit_probe, sender));
        let weak_guest = Arc::downgrade(&guest);
        let (destination, target) = &self.routes.targets[index];
        let relay = Relay {
            guest,
            epoch: self.epoch.clone(),
            recording: (self.recordings.as_ref()).map(|recordings| recordings[index].clone()),
        };
        let is_blocked = relay.recording.is_some() && !destination.allows_probes;
        let task = if is_blocked && !is_injected("let_probes_out") {
            self.relays.spawn(relay.record_first_bytes())
        } else {
            let queue = self.queues[index].clone();
            let forward = relay.forward_bytes(target.clone(), queue, worker_end);
            self.relays.spawn(RELAYS.track_future(forward))
        };
        self.connections.push(Connection {
            guest: weak_guest,
            relay: task,
            route_index: index,
        });
    }

    /// Returns whether a new connection would be reset, although an earlier one may only be waiting for
    /// its turn. A guest that sends and closes would not see that reset, so the new one stays in the
    /// backlog, and a full backlog delays the guest's `connect`.
    fn must_delay_accept(&self) -> bool {
        let guests = || (self.connections.iter()).filter_map(|item| item.guest.upgrade());
        guests().count() >= MAX_CONNECTION_COUNT
            && !guests().any(|guest| guest.is_half_closed())
            && guests().any(|guest| guest.is_starting())
    }

    /// Returns whether another connection fits. At the limit, this ends the oldest one that the
    /// guest has closed, because a stalled destination never closes its direction.
    fn make_room(&mut self, max_count: usize) -> bool {
        (self.connections).retain(|item| item.guest.strong_count() > 0);
        if self.connections.len() >= max_count {
            let mut guests = self.connections.iter().map(|item| item.guest.upgrade());
            let Some(index) =
                guests.position(|guest| guest.is_none_or(|guest| guest.is_half_closed()))
            else {
                return false;
            };
            self.connections.remove(index).relay.abort();
        }
        true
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
