//! A server that workers connect to: its addresses, and the pace of this host's connections.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_protocol::addresses::{AddressClass, classify_address};
use clonesafe_protocol::outbound::HostPort;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::lease::Epoch;

/// After an idle period, this much of the rate is available at once.
const BURST_DURATION: Duration = Duration::from_millis(100);
const ADDRESS_LIFETIME: Duration = Duration::from_secs(5);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// Applies to each address.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// All functions and versions on a host share the pace for one server.
static TARGETS: LazyLock<parking_lot::Mutex<HashMap<HostPort, Weak<Target>>>> =
    LazyLock::new(Default::default);

/// One worker's connections to one target. Only the first waits at the target, so a worker that
/// floods it delays another by one turn.
pub struct WorkerQueue {
    connections_per_second: u32,
    lock: Mutex<()>,
}

impl WorkerQueue {
    pub fn new(connections_per_second: u32) -> Self {
        Self {
            connections_per_second,
            lock: Mutex::default(),
        }
    }
}

pub struct Target {
    pub name: HostPort,
    /// The lock is fair, and a waiter that is cancelled uses none of the rate.
    next_connection_time: Mutex<Option<Instant>>,
    /// The last lookup and its expiry.
    addresses: Mutex<(Arc<[SocketAddr]>, Instant)>,
    has_failed: AtomicBool,
}

impl Target {
    pub fn find_or_create(name: &HostPort) -> Arc<Self> {
        let mut targets = TARGETS.lock();
        targets.retain(|_, target| target.strong_count() > 0);
        let found = targets.get(name).and_then(Weak::upgrade);
        found.unwrap_or_else(|| {
            let target = Arc::new(Self {
                name: name.clone(),
                next_connection_time: Mutex::default(),
                addresses: Mutex::new((Arc::default(), Instant::now())),
                has_failed: AtomicBool::new(false),
            });
            targets.insert(name.clone(), Arc::downgrade(&target));
            target
        })
    }

    /// Logs the first of a series of failures.
    pub async fn open_connection(&self, epoch: &Epoch) -> io::Result<TcpStream> {
        if !epoch.is_live() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let result = self.connect_to_any_address().await;
        let had_failed = self.has_failed.swap(result.is_err(), Ordering::Relaxed);
        if let (Err(error), false) = (&result, had_failed) {
            tracing::warn!(destination = %self.name, %error, "an outbound connection failed");
        }
        result
    }

    /// Returns false, and uses none of the rate, if the connection `is_abandoned` by its turn.
    pub async fn wait_for_turn(
        &self,
        queue: &WorkerQueue,
        is_abandoned: impl Fn() -> bool,
    ) -> bool {
        if is_injected("skip_outbound_pacing") {
            return true;
        }
        let _first_in_queue = queue.lock.lock().await;
        let mut next_time = self.next_connection_time.lock().await;
        let now = Instant::now();
        let earliest_time = now.checked_sub(BURST_DURATION).unwrap_or(now);
        let turn = next_time.map_or(earliest_time, |time| time.max(earliest_time));
        if turn > now {
            sleep_until(turn).await;
        }
        if is_abandoned() {
            return false;
        }
        *next_time = Some(turn + Duration::from_secs(1) / queue.connections_per_second);
        true
    }

    async fn connect_to_any_address(&self) -> io::Result<TcpStream> {
        let mut last_error = io::Error::other(
            "the name has only loopback, link-local or multicast addresses; to reach the host's \
             loopback interface, set connect_to",
        );
        for address in self.resolve_addresses().await?.iter() {
            match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
                Ok(Ok(stream)) => return Ok(stream),
                Ok(Err(error)) => last_error = error,
                Err(elapsed) => last_error = elapsed.into(),
            }
        }
        Err(last_error)
    }

    async fn resolve_addresses(&self) -> io::Result<Arc<[SocketAddr]>> {
        if let Some(address) = self.name.find_literal_address() {
            return Ok([SocketAddr::from((address, self.name.port))].into());
        }
        let mut cached = self.addresses.lock().await;
        if cached.1 <= Instant::now() {
            let lookup = lookup_host((self.name.host.as_str(), self.name.port));
            let addresses = timeout(LOOKUP_TIMEOUT, lookup).await??;
            let addresses = addresses.filter(|address| is_remote(address.ip()));
            *cached = (addresses.collect(), Instant::now() + ADDRESS_LIFETIME);
        }
        Ok(cached.0.clone())
    }
}

/// Whoever controls a name's DNS records must not be able to point it at the host itself.
fn is_remote(address: IpAddr) -> bool {
    matches!(
        classify_address(address),
        AddressClass::Public | AddressClass::Private
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn worker_with_many_waiting_connections_delays_another_by_one_turn() {
        let target = Target::find_or_create(&"queue.example.test:1".parse().unwrap());
        let mut turns = tokio::task::JoinSet::new();
        let queues = [(); 2].map(|()| Arc::new(WorkerQueue::new(1000)));
        let closed_target = target.next_connection_time.lock().await;
        for worker_index in [vec![0; 100], vec![1]].concat() {
            let (target, queue) = (target.clone(), queues[worker_index].clone());
            turns.spawn(async move {
                target.wait_for_turn(&queue, || false).await;
                worker_index
            });
            tokio::task::yield_now().await;
        }
        drop(closed_target);
        assert_eq!(turns.join_all().await[..2], [0, 1]);
    }

    #[test]
    fn lookup_results_that_lead_to_the_host_are_dropped() {
        for text in [
            "127.0.0.2",
            "0.0.0.0",
            "169.254.0.1",
            "::1",
            "::",
            "fe80::1",
            "::ffff:127.0.0.1",
        ] {
            assert!(!is_remote(text.parse().unwrap()), "{text}");
        }
        for text in ["192.0.2.1", "10.0.0.1", "2001:db8::1"] {
            assert!(is_remote(text.parse().unwrap()), "{text}");
        }
    }
}
