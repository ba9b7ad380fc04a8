//! The snapshot of functions and hosts, and its refresh from the database.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Routing};
use clonesafe_transport::{NodeIdentity, Role, connect_lazily};
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::host::Host;
use super::route::Route;

/// While the database is reachable, no request is routed by an older snapshot. A deploy waits
/// this long after publishing, so gateways need not know of each other.
pub const MAX_SNAPSHOT_AGE: Duration = Duration::from_millis(600);
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the rate of the refreshes that requests for unknown functions force.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(25);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub enum RouteError {
    FunctionNotFound,
    DatabaseUnavailable,
}

#[derive(Default)]
struct Snapshot {
    routes: HashMap<String, Arc<Route>>,
    /// By host ID and epoch. An address does not change within an epoch.
    live_hosts: HashMap<(String, u64), Arc<Host>>,
    /// By version ID, unpublished versions included.
    ready_hosts: HashMap<u64, Vec<Arc<Host>>>,
}

#[derive(Clone, Copy)]
struct Refresh {
    start_time: Instant,
    is_successful: bool,
}

#[derive(Default)]
pub struct RoutingTable {
    snapshot: RwLock<Option<Snapshot>>,
    last_refresh: watch::Sender<Option<Refresh>>,
    refresh_request: Notify,
}

impl RoutingTable {
    /// Returns the route of the function's current version.
    pub async fn find_route(&self, function_name: &str) -> Result<Arc<Route>, RouteError> {
        // A refresh replaces the snapshot before it announces itself, hence this order of reads.
        let last_refresh = *self.last_refresh.borrow();
        let needs_refresh = last_refresh.is_none_or(|refresh| {
            refresh.is_successful && refresh.start_time.elapsed() >= MAX_SNAPSHOT_AGE
        });
        let refresh_timeout = match self.get_cached_route(function_name) {
            Some(route) if !needs_refresh => return Ok(route),
            Some(_) => MAX_SNAPSHOT_AGE,
            None => REFRESH_TIMEOUT,
        };
        let error = match timeout(refresh_timeout, self.request_refresh()).await {
            Ok(true) => RouteError::FunctionNotFound,
            _ => RouteError::DatabaseUnavailable,
        };
        self.get_cached_route(function_name).ok_or(error)
    }

    pub fn get_cached_route(&self, function_name: &str) -> Option<Arc<Route>> {
        let snapshot = self.snapshot.read();
        snapshot.as_ref()?.routes.get(function_name).cloned()
    }

    /// Returns `None` before the first snapshot.
    pub fn get_live_host_count(&self) -> Option<usize> {
        Some(self.snapshot.read().as_ref()?.live_hosts.len())
    }

    pub fn list_live_hosts(&self) -> Vec<Arc<Host>> {
        let snapshot = self.snapshot.read();
        let hosts = snapshot.iter().flat_map(|item| item.live_hosts.values());
        hosts.cloned().collect()
    }

    pub fn get_ready_host_count(&self, version_id: u64) -> usize {
        let snapshot = self.snapshot.read();
        let hosts = snapshot
            .as_ref()
            .and_then(|item| item.ready_hosts.get(&version_id));
        hosts.map_or(0, Vec::len)
    }

    /// Waits for a refresh that starts after this call, and returns whether it succeeded.
    pub async fn request_refresh(&self) -> bool {
        let request_time = Instant::now();
        let mut receiver = self.last_refresh.subscribe();
        self.refresh_request.notify_one();
        let is_recent = |refresh: Refresh| refresh.start_time >= request_time;
        let refresh = receiver.wait_for(|refresh| refresh.is_some_and(is_recent));
        matches!(refresh.await.as_deref(), Ok(Some(refresh)) if refresh.is_successful)
    }

    /// Refreshes the snapshot until the future is dropped, and keeps the last one after a failure.
    pub async fn run_refreshes(&self, database: &Database, identity: &NodeIdentity) {
        loop {
            let start_time = Instant::now();
            let result = match timeout(REFRESH_TIMEOUT, database.load_routing()).await {
                Ok(result) => result.map_err(|error| error.to_string()),
                Err(_) => Err(format!("no answer within {REFRESH_TIMEOUT:?}")),
            };
            let result = result.map(|routing| {
                let snapshot = self.build_snapshot(routing, identity);
                // The previous snapshot is dropped after the lock is released.
                let _previous = self.snapshot.write().replace(snapshot);
            });
            let previous = self.last_refresh.send_replace(Some(Refresh {
                start_time,
                is_successful: result.is_ok(),
            }));
            if let Err(cause) = result
                && previous.is_none_or(|refresh| refresh.is_successful)
            {
                tracing::warn!(cause, "cannot load the routing table from the database");
            }
            sleep(MIN_REFRESH_INTERVAL).await;
            let remaining_interval = REFRESH_INTERVAL - MIN_REFRESH_INTERVAL;
            let _ = timeout(remaining_interval, self.refresh_request.notified()).await;
        }
    }

    /// Reuses the hosts and routes that remain, since they hold connections and statistics.
    fn build_snapshot(&self, routing: Routing, identity: &NodeIdentity) -> Snapshot {
        let previous = self.snapshot.read();
        let previous = previous.as_ref();
        let mut snapshot = Snapshot::default();
        for record in routing.hosts.into_iter().filter(|record| record.is_live) {
            let key = (record.host_id, record.epoch);
            let host = match previous.and_then(|item| item.live_hosts.get(&key)) {
                Some(host) => Arc::clone(host),
                None => match connect_lazily(identity, Role::Host, &record.address) {
                    Ok(channel) => Host::spawn(key.0.clone(), channel),
                    Err(error) => {
                        tracing::warn!(host_id = key.0, %error, "cannot use the host's address");
                        continue;
                    }
                },
            };
            for version_id in record.ready_version_ids {
                let hosts = snapshot.ready_hosts.entry(version_id).or_default();
                hosts.push(Arc::clone(&host));
            }
            snapshot.live_hosts.insert(key, host);
        }
        for version in routing.versions {
            let route = previous
                .and_then(|item| item.routes.get(&version.function_name))
                .filter(|route| route.version_id() == version.version_id)
                .map_or_else(|| Arc::new(Route::new(&version)), Arc::clone);
            let hosts = snapshot.ready_hosts.get(&version.version_id);
            route.set_hosts(hosts.cloned().unwrap_or_default());
            snapshot.routes.insert(version.function_name, route);
        }
        snapshot
    }
}
