//! Idempotent calls to any one of a role's stateless replicas.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tonic::transport::Channel;
use tonic::{Code, Status};

use crate::{
    NodeIdentity, ReplicaLocation, ReplicaRank, Role, TransportError, check_address, connect_lazily,
};

/// A request can wait for two hedges, its lookup's and its commit's. The delay follows the mean
/// latency within these bounds, so that an overload does not double the calls.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(60);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);
const HEDGE_LATENCY_FACTOR: u32 = 4;
/// With zones, distance alone can exceed `MAX_HEDGE_DELAY`. The delay is then at least twice the
/// mean latency, of which each sample counts up to this.
const MAX_ZONE_LATENCY: Duration = Duration::from_millis(500);
/// After this long, one call probes a replica that failed or lost to a hedge.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// For a replica whose substitute costs each call a further round trip.
const PREFERRED_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A probe is hedged this many times sooner, because its replica is likely to be stalled still.
const PROBE_HEDGE_DIVISOR: u32 = 25;

/// The replicas of one role. Clones share connections and health.
#[derive(Clone)]
pub struct ReplicaSet {
    role: Role,
    identity: NodeIdentity,
    replica_list: Arc<Mutex<ReplicaList>>,
    fixed_hedge_delay: Option<Duration>,
    /// An exponential moving average over the attempts that were answered.
    mean_latency: Arc<Mutex<Duration>>,
    answer_count: Arc<AtomicU64>,
}

struct ReplicaList {
    addresses: watch::Receiver<Vec<ReplicaLocation>>,
    /// In order of preference, which differs between callers to spread their load.
    replicas: Arc<[Replica]>,
}

/// Clones share the connection and health.
#[derive(Clone)]
pub struct Replica {
    pub location: ReplicaLocation,
    pub rank: ReplicaRank,
    pub channel: Channel,
    /// The time of the last failure or probe. `None` while the replica is healthy.
    failure_time: Arc<Mutex<Option<Instant>>>,
    /// Orders replicas of equal rank. It is random, so that each receives its share of the callers.
    tie_breaker: u32,
}

impl Replica {
    /// Returns whether the replica is healthy, or the caller is the one that probes it.
    fn claim_turn(&self, probe_interval: Duration) -> bool {
        let mut failure_time = self.failure_time.lock();
        match *failure_time {
            None => true,
            Some(time) if time.elapsed() >= probe_interval => {
                *failure_time = Some(Instant::now());
                true
            }
            Some(_) => false,
        }
    }

    fn is_healthy(&self) -> bool {
        self.failure_time.lock().is_none()
    }

    fn record_health(&self, is_healthy: bool) {
        *self.failure_time.lock() = (!is_healthy).then(Instant::now);
    }
}

impl ReplicaSet {
    /// Needs a Tokio runtime. Connects on the first call.
    pub fn new(
        identity: &NodeIdentity,
        peer_role: Role,
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, TransportError> {
        let addresses = Vec::from_iter(addresses.into_iter().map(ReplicaLocation::from_address));
        if addresses.is_empty() {
            return Err(TransportError::NoAddresses(peer_role));
        }
        for location in &addresses {
            check_address(&location.address)?;
        }
        let addresses = watch::channel(addresses).1;
        Ok(Self::follow(identity, peer_role, addresses))
    }

    /// Like [`Self::new`], but each call uses the latest `addresses`, which may be none.
    pub fn follow(
        identity: &NodeIdentity,
        peer_role: Role,
        mut addresses: watch::Receiver<Vec<ReplicaLocation>>,
    ) -> Self {
        addresses.mark_changed();
        let replicas = Arc::default();
        Self {
            role: peer_role,
            identity: identity.clone(),
            replica_list: Arc::new(Mutex::new(ReplicaList {
                addresses,
                replicas,
            })),
            fixed_hedge_delay: None,
            answer_count: Arc::default(),
            mean_latency: Arc::new(Mutex::new(MAX_HEDGE_DELAY / HEDGE_LATENCY_FACTOR)),
        }
    }

    /// Returns the same replicas with connections and health of their own.
    pub fn clone_with_new_connections(&self) -> Self {
        let connect =
            |replica: &Replica| self.connect_replica(&replica.location, replica.tie_breaker);
        let mut list = self.replica_list.lock();
        self.update_replicas(&mut list);
        Self {
            replica_list: Arc::new(Mutex::new(ReplicaList {
                addresses: list.addresses.clone(),
                replicas: list.replicas.iter().filter_map(connect).collect(),
            })),
            ..self.clone()
        }
    }

    /// Returns how many calls a replica has answered.
    pub(crate) fn get_answer_count(&self) -> u64 {
        self.answer_count.load(Relaxed)
    }

    pub(crate) fn get_role(&self) -> Role {
        self.role
    }

    /// Returns each replica's address and channel, for a caller that needs an order of its own.
    pub fn list_channels(&self) -> Vec<(String, Channel)> {
        let describe =
            |replica: &Replica| (replica.location.address.clone(), replica.channel.clone());
        self.list_replicas().iter().map(describe).collect()
    }

    /// Returns the replicas in order of preference.
    pub fn list_replicas(&self) -> Arc<[Replica]> {
        let mut list = self.replica_list.lock();
        self.update_replicas(&mut list);
        Arc::clone(&list.replicas)
    }

    fn connect_replica(&self, location: &ReplicaLocation, tie_breaker: u32) -> Option<Replica> {
        Some(Replica {
            location: location.clone(),
            rank: location.compute_rank(self.role, self.identity.get_zone()),
            channel: connect_lazily(&self.identity, self.role, &location.address).ok()?,
            failure_time: Arc::default(),
            tie_breaker,
        })
    }

    /// Keeps the connections and the health of the replicas that remain.
    fn update_replicas(&self, list: &mut ReplicaList) {
        let locations = list.addresses.borrow_and_update();
        if !locations.has_changed() {
            return;
        }
        let mut replicas = Vec::new();
        for location in locations.iter() {
            let has_address = |replica: &Replica| replica.location.address == location.address;
            if replicas.iter().any(has_address) {
                continue;
            }
            replicas.extend(match list.replicas.iter().find(|item| has_address(item)) {
                Some(replica) => Some(Replica {
                    location: location.clone(),
                    rank: location.compute_rank(self.role, self.identity.get_zone()),
                    ..replica.clone()
                }),
                None => self.connect_replica(location, fastrand::u32(..)),
            });
        }
        replicas.sort_by_key(|replica| (replica.rank, replica.tie_breaker));
        list.replicas = replicas.into();
    }

    /// Sets how long a call waits for one replica before it also calls the next.
    pub fn with_hedge_delay(mut self, hedge_delay: Duration) -> Self {
        self.fixed_hedge_delay = Some(hedge_delay);
        self
    }

    /// Returns how long the next call waits for one replica.
    pub fn get_hedge_delay(&self) -> Duration {
        self.fixed_hedge_delay.unwrap_or_else(|| {
            let latency = *self.mean_latency.lock();
            let delay = (latency * HEDGE_LATENCY_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
            match self.identity.get_zone() {
                "" => delay,
                _ => delay.max(latency * 2),
            }
        })
    }

    fn record_latency(&self, latency: Duration) {
        let mut mean_latency = self.mean_latency.lock();
        // The cap keeps one database failover from delaying hedges for long afterwards.
        let max_latency = match self.identity.get_zone() {
            "" => MAX_HEDGE_DELAY,
            _ => MAX_ZONE_LATENCY,
        };
        *mean_latency = (*mean_latency * 7 + latency.min(max_latency)) / 8;
    }

    /// Returns the first answer of any replica, or `DEADLINE_EXCEEDED` after `timeout`.
    ///
    /// `send` runs at most once for each replica: for the next one at once after `UNAVAILABLE` or
    /// a connection failure, and concurrently after the hedge delay. Any other error is an answer.
    /// An attempt that did not produce the answer may still take effect.
    pub async fn call_any_replica<T, Response>(
        &self,
        timeout: Duration,
        send: impl Fn(Channel) -> Response,
    ) -> Result<T, Status>
    where
        Response: Future<Output = Result<T, Status>>,
    {
        let answer = tokio::time::timeout(timeout, self.call_replicas(send)).await;
        answer.unwrap_or_else(|_| {
            Err(Status::deadline_exceeded(format!(
                "no {} node answered within {timeout:?}",
                self.role
            )))
        })
    }

    async fn call_replicas<T, Response>(
        &self,
        send: impl Fn(Channel) -> Response,
    ) -> Result<T, Status>
    where
        Response: Future<Output = Result<T, Status>>,
    {
        let replicas = self.list_replicas();
        let replica_count = replicas.len();
        if replica_count == 0 {
            let message = format!("no {} node has announced itself yet", self.role);
            return Err(Status::unavailable(message));
        }
        let worst_rank = replicas[replica_count - 1].rank;
        let first_index = replicas.iter().position(|replica| {
            replica.claim_turn(match replica.rank < worst_rank {
                true => PREFERRED_PROBE_INTERVAL,
                false => PROBE_INTERVAL,
            })
        });
        // A lost zone can hold several replicas, so hedges go to the healthy ones first.
        let mut order = Vec::from_iter(0..replica_count);
        order.sort_by_cached_key(|&index| {
            (Some(index) != first_index, !replicas[index].is_healthy())
        });
        let get_replica = |attempt_index: usize| &replicas[order[attempt_index % replica_count]];
        let is_probe =
            first_index.is_some() && !get_replica(0).is_healthy() && get_replica(1).is_healthy();
        let mut attempts = FuturesUnordered::new();
        let mut attempt_count = 0;
        loop {
            if attempt_count < replica_count {
                let attempt_index = attempt_count;
                let response = send(get_replica(attempt_index).channel.clone());
                let send_time = Instant::now();
                attempts.push(async move { (attempt_index, send_time, response.await) });
                attempt_count += 1;
            }
            let hedge_delay = match attempt_count {
                1 if is_probe => self.get_hedge_delay() / PROBE_HEDGE_DIVISOR,
                _ => self.get_hedge_delay(),
            };
            let (attempt_index, send_time, result) = tokio::select! {
                biased;
                Some(finished) = attempts.next() => finished,
                () = sleep(hedge_delay), if attempt_count < replica_count => {
                    get_replica(attempt_count - 1).record_health(false);
                    continue;
                }
            };
            let has_failed = result.as_ref().is_err_and(is_replica_failure);
            get_replica(attempt_index).record_health(!has_failed);
            self.answer_count.fetch_add(u64::from(!has_failed), Relaxed);
            if !has_failed && self.fixed_hedge_delay.is_none() {
                self.record_latency(send_time.elapsed());
            }
            if !has_failed || (attempts.is_empty() && attempt_count == replica_count) {
                return result;
            }
        }
    }
}

/// A status has a source only if the local transport produced it.
fn is_replica_failure(status: &Status) -> bool {
    status.source().is_some()
        || matches!(
            status.code(),
            Code::Unavailable | Code::Unknown | Code::Cancelled
        )
}
