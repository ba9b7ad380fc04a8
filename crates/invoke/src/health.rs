//! Whether this gateway can serve requests, for a load balancer.
//!
//! A fault that every gateway shares and outlasts, such as a database failover, fails no check:
//! requests wait for its end, and a load balancer would have no better gateway.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{LookupRequest, PingRequest};
use clonesafe_transport::{ReachabilityMonitor, ReplicaSet};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::routing::RoutingTable;

/// Longer than a failover.
const DATABASE_TIMEOUT: Duration = Duration::from_secs(6);
const HOST_TIMEOUT: Duration = Duration::from_secs(1);
const HOST_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const HOST_PROBE_COUNT: usize = 3;

pub struct Health {
    routing: Arc<RoutingTable>,
    ledger: ReachabilityMonitor,
    /// When a host last answered, or there was none to ask.
    host_contact_time: Mutex<Instant>,
}

impl Health {
    pub fn new(routing: Arc<RoutingTable>, ledger: ReplicaSet) -> Self {
        let look_up_nothing = |channel| async move {
            LedgerClient::new(channel)
                .lookup(LookupRequest::default())
                .await
        };
        Self {
            routing,
            ledger: ReachabilityMonitor::spawn(ledger, Duration::ZERO, look_up_nothing),
            host_contact_time: Mutex::new(Instant::now()),
        }
    }

    /// Returns the number of live hosts, or the dependency that this gateway does not reach.
    pub fn check_dependencies(&self) -> Result<usize, &'static str> {
        let host_count = self.routing.get_live_host_count();
        let host_count = host_count.ok_or("the routing table has not been loaded yet")?;
        if self.ledger.is_unreachable() {
            Err("this gateway reaches no ledger node")
        } else if !self.is_database_reachable() {
            Err("this gateway does not reach the database")
        } else if host_count > 0 && self.host_contact_time.lock().elapsed() > HOST_TIMEOUT {
            Err("this gateway reaches no host")
        } else {
            Ok(host_count)
        }
    }

    pub(crate) fn is_ledger_unreachable(&self) -> bool {
        self.ledger.is_unreachable()
    }

    pub(crate) fn is_database_reachable(&self) -> bool {
        (self.routing.get_snapshot_age()).is_some_and(|age| age <= DATABASE_TIMEOUT)
    }

    /// Pings a few hosts at a time, so that an idle gateway notices a partition. Never returns.
    pub async fn probe_hosts(&self) {
        loop {
            let mut hosts = self.routing.list_live_hosts();
            fastrand::shuffle(&mut hosts);
            hosts.sort_by_cached_key(|host| !host.is_responsive());
            let pings: FuturesUnordered<_> = (hosts.iter().take(HOST_PROBE_COUNT))
                .map(|host| host.create_client())
                .map(|mut client| async move { client.ping(PingRequest::default()).await })
                .collect();
            let answer = pings.any(|result| std::future::ready(result.is_ok()));
            if hosts.is_empty() || timeout(HOST_TIMEOUT, answer).await == Ok(true) {
                *self.host_contact_time.lock() = Instant::now();
            }
            sleep(HOST_PROBE_INTERVAL).await;
        }
    }
}
