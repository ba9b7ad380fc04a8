//! Idempotent calls to any one of a role's stateless replicas.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};

use crate::connection::build_endpoint;
use crate::{NodeIdentity, Role, TransportError};

/// A request can wait for two hedges, its lookup's and its commit's. The delay follows the mean
/// latency within these bounds, so that an overload does not double the calls.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(60);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);
const HEDGE_LATENCY_FACTOR: u32 = 4;
/// After this long, one call probes a replica that failed or lost to a hedge.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// A probe is hedged this many times sooner, because its replica is likely to be stalled still.
const PROBE_HEDGE_DIVISOR: u32 = 25;

/// The replicas of one role. Clones share connections and health.
#[derive(Clone)]
pub struct ReplicaSet {
    role: Role,
    /// In order of preference, which differs between callers to spread their load.
    replicas: Arc<[Replica]>,
    fixed_hedge_delay: Option<Duration>,
    /// An exponential moving average over the attempts that were answered.
    mean_latency: Arc<Mutex<Duration>>,
}

struct Replica {
    endpoint: Endpoint,
    channel: Channel,
    /// `None` while the replica is healthy.
    next_probe_time: Mutex<Option<Instant>>,
}

impl Replica {
    fn new(endpoint: Endpoint) -> Self {
        Self {
            channel: endpoint.connect_lazy(),
            endpoint,
            next_probe_time: Mutex::new(None),
        }
    }

    /// Returns whether the replica is healthy, or the caller is the one that probes it.
    fn claim_turn(&self) -> bool {
        let mut next_probe_time = self.next_probe_time.lock();
        match *next_probe_time {
            None => true,
            Some(time) if time <= Instant::now() => {
                *next_probe_time = Some(Instant::now() + PROBE_INTERVAL);
                true
            }
            Some(_) => false,
        }
    }

    fn is_healthy(&self) -> bool {
        self.next_probe_time.lock().is_none()
    }

    fn record_health(&self, is_healthy: bool) {
        *self.next_probe_time.lock() = (!is_healthy).then(|| Instant::now() + PROBE_INTERVAL);
    }
}

impl ReplicaSet {
    /// Needs a Tokio runtime. Connects on the first call.
    pub fn new(
        identity: &NodeIdentity,
        peer_role: Role,
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, TransportError> {
        let mut replicas = Vec::new();
        for address in addresses {
            replicas.push(Replica::new(build_endpoint(
                identity,
                peer_role,
                address.as_ref(),
            )?));
        }
        if replicas.is_empty() {
            return Err(TransportError::NoAddresses(peer_role));
        }
        fastrand::shuffle(&mut replicas);
        Ok(Self {
            role: peer_role,
            replicas: replicas.into(),
            fixed_hedge_delay: None,
            mean_latency: Arc::new(Mutex::new(MAX_HEDGE_DELAY / HEDGE_LATENCY_FACTOR)),
        })
    }

    /// Returns the same replicas with connections and health of their own.
    pub fn clone_with_new_connections(&self) -> Self {
        let replicas = self
            .replicas
            .iter()
            .map(|replica| Replica::new(replica.endpoint.clone()));
        Self {
            replicas: replicas.collect(),
            ..self.clone()
        }
    }

    /// Sets how long a call waits for one replica before it also calls the next.
    pub fn with_hedge_delay(mut self, hedge_delay: Duration) -> Self {
        self.fixed_hedge_delay = Some(hedge_delay);
        self
    }

    /// Returns how long the next call waits for one replica.
    pub fn get_hedge_delay(&self) -> Duration {
        self.fixed_hedge_delay.unwrap_or_else(|| {
            let delay = *self.mean_latency.lock() * HEDGE_LATENCY_FACTOR;
            delay.clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
        })
    }

    fn record_latency(&self, latency: Duration) {
        let mut mean_latency = self.mean_latency.lock();
        // The cap keeps one database failover from delaying hedges for long afterwards.
        *mean_latency = (*mean_latency * 7 + latency.min(MAX_HEDGE_DELAY)) / 8;
    }

    /// Returns the first answer of any replica, or `DEADLINE_EXCEEDED` after `timeout`.
    ///
    /// `send` runs at most once for each replica: for the next one at once after `UNAVAILABLE` or
    /// a connection failure, and concurrently after the hedge delay. Any other error is an answer.
    /// An attempt that did not produce the answer may still take effect.
    pub async fn call<T, Response>(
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
        let replica_count = self.replicas.len();
        let first_index = self.replicas.iter().position(Replica::claim_turn);
        let get_replica = |attempt_index| {
            &self.replicas[(first_index.unwrap_or(0) + attempt_index) % replica_count]
        };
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
            if !has_failed {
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
