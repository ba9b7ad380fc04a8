//! The outbound connections of one generation.
//!
//! The sandbox has one listener for each destination in the manifest, and no other route. The host
//! relays what it accepts there.

mod guest_socket;
mod relay;
mod target;

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::SocketAddrV4;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use clonesafe_engine::{ExitProbe, GuestEndpoints};
use clonesafe_faults::is_injected;
use clonesafe_protocol::outbound::{Destination, OutboundError, parse_destinations};
use clonesafe_protocol::rpc::FunctionConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::guest_socket::{GuestSocket, read_addresses};
use self::relay::{Recording, Relay};
use self::target::{Target, WorkerQueue};
use crate::guest::RateLimit;
use crate::lease::Epoch;

const MAX_CONNECTION_COUNT: usize = 128;
/// Includes those that have waited in the backlogs of a finished worker.
const MAX_FLUSHED_CONNECTION_COUNT: usize = 4 * MAX_CONNECTION_COUNT;
const LIMIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Above the default of `net.core.somaxconn`, which a guest cannot change.
const MAX_BACKLOG_LENGTH: usize = 5000;
const ACCEPT_BUDGET: usize = 200;
const ACCEPT_WINDOW: Duration = Duration::from_millis(100);
/// How long the bytes that a finished worker has written can still be delivered.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// Of those bytes, the host holds at most this many for one worker. Further connections are reset.
const MAX_FLUSHED_BYTES: usize = 8 << 20;

/// The destinations of one version.
#[derive(Clone)]
pub struct Routes(Arc<[(Destination, Arc<Target>)]>);

impl Routes {
    pub fn new(config: &FunctionConfig) -> Result<Self, OutboundError> {
        let routes = parse_destinations(config)?.into_iter().map(|destination| {
            let target = Target::find_or_create(&destination.target);
            (destination, target)
        });
        Ok(Self(routes.collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_guest_addresses(&self) -> impl Iterator<Item = SocketAddrV4> {
        self.0
            .iter()
            .map(|(destination, _)| destination.guest_address)
    }
}

/// Dropping it resets every connection, on both sides.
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
    connections: Vec<(Weak<GuestSocket>, AbortHandle)>,
    /// Set for a worker.
    pub exit_probe: Option<ExitProbe>,
    accept_limit: RateLimit,
    throttled_until: Option<Instant>,
}

impl Outbound {
    /// Takes the listeners of `routes`. They reset every connection until [`Self::open_gate`].
    pub fn new(routes: &Routes, endpoints: &mut GuestEndpoints, epoch: &Arc<Epoch>) -> Self {
        Self {
            routes: routes.clone(),
            listeners: endpoints.extra_listeners.drain(..routes.0.len()).collect(),
            queues: (routes.0.iter())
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

    /// Delivers in the background what a worker wrote before its planned end. If
    /// `may_be_writing`, the connections that it has left open end with a reset, since their data may
    /// be incomplete.
    pub fn flush_connections(&mut self, may_be_writing: bool) {
        self.drain_backlogs(MAX_FLUSHED_CONNECTION_COUNT);
        let guests = (self.connections.drain(..)).filter_map(|(guest, _)| guest.upgrade());
        let guests = Vec::from_iter(guests.map(|guest| (guest.read_guest_addresses(), guest)));
        let exit_probe = self
            .exit_probe
            .filter(|_| !guests.is_empty() && !may_be_writing);
        let mut guest_ends: HashMap<_, _> = (exit_probe.into_iter())
            .flat_map(ExitProbe::copy_sockets)
            .filter_map(|socket| Some((read_addresses(&socket)?, socket)))
            .filter(|(addresses, _)| guests.iter().any(|guest| guest.0 == Some(*addresses)))
            .collect();
        let mut byte_budget = MAX_FLUSHED_BYTES;
        for (addresses, guest) in guests {
            let guest_end = addresses.and_then(|addresses| guest_ends.remove(&addresses));
            guest.take_final_bytes(guest_end, may_be_writing, &mut byte_budget);
        }
        let mut relays = std::mem::take(&mut self.relays);
        if !relays.is_empty() {
            let join_all = async move { while relays.join_next().await.is_some() {} };
            tokio::spawn(timeout(FLUSH_TIMEOUT, join_all));
        }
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
        let _ = guest.set_zero_linger();
        while self.relays.try_join_next().is_some() {}
        if !self.is_open || !self.make_room(max_count) {
            return;
        }
        let guest = Arc::new(GuestSocket::new(guest, self.exit_probe));
        let weak_guest = Arc::downgrade(&guest);
        let (destination, target) = &self.routes.0[index];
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
            self.relays
                .spawn(relay.forward_bytes(target.clone(), queue))
        };
        self.connections.push((weak_guest, task));
    }

    /// Returns whether a new connection would be reset, although an earlier one may only be waiting for
    /// its turn. A guest that sends and closes would not see that reset, so the new one stays in the
    /// backlog, and a full backlog delays the guest's `connect`.
    fn must_delay_accept(&self) -> bool {
        let guests = || (self.connections.iter()).filter_map(|(guest, _)| guest.upgrade());
        guests().count() >= MAX_CONNECTION_COUNT
            && !guests().any(|guest| guest.is_half_closed())
            && guests().any(|guest| guest.is_starting())
    }

    /// Returns whether another connection fits. At the limit, this ends the oldest one that the
    /// guest has closed, because a stalled destination never closes its direction.
    fn make_room(&mut self, max_count: usize) -> bool {
        (self.connections).retain(|(guest, _)| guest.strong_count() > 0);
        if self.connections.len() >= max_count {
            let mut guests = self.connections.iter().map(|(guest, _)| guest.upgrade());
            let Some(index) =
                guests.position(|guest| guest.is_none_or(|guest| guest.is_half_closed()))
            else {
                return false;
            };
            self.connections.remove(index).1.abort();
        }
        true
    }

    fn iterate_recordings(&self) -> impl Iterator<Item = (&Destination, &Arc<Recording>)> {
        let destinations = self.routes.0.iter().map(|(destination, _)| destination);
        destinations.zip(self.recordings.iter().flatten())
    }
}
