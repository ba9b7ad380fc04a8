//! The snapshot of functions and hosts, and its refresh from the database.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, HostRoute, parameters};
use clonesafe_messages::QueuePolicy;
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_transport::{NodeIdentity, RepeatFilter, Role, connect_lazily};
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::functions::{Selection, Target};
use super::host::Host;
use super::route::Route;
use super::snapshot::Snapshot;

/// No request is routed by a snapshot that was older at its arrival. A deploy waits this long
/// after publishing, so gateways need not know of each other.
pub const MAX_SNAPSHOT_AGE: Duration = Duration::from_millis(600);
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the rate of the refreshes that requests for unknown functions force.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(25);
/// How long a request waits for a newer snapshot. It outlasts a failover.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub enum RouteError {
    FunctionNotFound,
    /// The cell lacks the function or the version, and waits for the catalog.
    CatalogOutdated,
    DatabaseUnavailable,
}

#[derive(Default)]
pub struct RoutingTable {
    snapshot: RwLock<Option<Snapshot>>,
    /// When the last finished refresh started.
    last_refresh_time: watch::Sender<Option<Instant>>,
    /// When the last successful refresh started.
    snapshot_time: watch::Sender<Option<Instant>>,
    refresh_request: Notify,
}

impl RoutingTable {
    pub async fn find_route(&self, target: Target<'_>) -> Result<Selection, RouteError> {
        let arrival_time = Instant::now();
        let find_current_route = async {
            self.wait_for_snapshot(arrival_time, MAX_SNAPSHOT_AGE).await;
            if let Ok(route) = self.select_route(target) {
                return Ok(route);
            }
            self.wait_for_snapshot(arrival_time, Duration::ZERO).await;
            self.select_route(target)
        };
        let result = timeout(REFRESH_TIMEOUT, find_current_route).await;
        result.unwrap_or(Err(RouteError::DatabaseUnavailable))
    }

    fn select_route(&self, target: Target<'_>) -> Result<Selection, RouteError> {
        let snapshot = self.snapshot.read();
        let snapshot = snapshot.as_ref().ok_or(RouteError::DatabaseUnavailable)?;
        match snapshot.functions.select_route(target) {
            None | Some(Selection::InactiveVersion | Selection::NoCurrentVersion)
                if snapshot.is_outdated =>
            {
                Err(RouteError::CatalogOutdated)
            }
            selection => selection.ok_or(RouteError::FunctionNotFound),
        }
    }

    /// Waits for a snapshot that was read at most `max_age` before `time`.
    async fn wait_for_snapshot(&self, time: Instant, max_age: Duration) {
        let is_recent = |start_time: &Option<Instant>| {
            start_time.is_some_and(|start_time| start_time + max_age >= time)
        };
        if !is_recent(&self.snapshot_time.borrow()) {
            self.refresh_request.notify_one();
            let _ = self.snapshot_time.subscribe().wait_for(is_recent).await;
        }
    }

    pub fn get_cached_route(&self, target: Target<'_>) -> Option<Selection> {
        let snapshot = self.snapshot.read();
        snapshot.as_ref()?.functions.select_route(target)
    }

    pub(crate) fn get_queue_policy(&self, function_name: &str) -> Option<QueuePolicy> {
        let snapshot = self.snapshot.read();
        snapshot.as_ref()?.functions.get_queue_policy(function_name)
    }

    /// Returns `None` unless the version is active.
    pub fn get_version_number(&self, version_id: u64) -> Option<u32> {
        let snapshot = self.snapshot.read();
        snapshot.as_ref()?.functions.get_version_number(version_id)
    }

    /// Returns `None` before the first snapshot.
    pub fn get_live_host_count(&self) -> Option<usize> {
        Some(self.snapshot.read().as_ref()?.list_live_hosts().len())
    }

    /// Returns each function with the routes of its active versions.
    pub fn list_functions(&self) -> Vec<(FunctionTraffic, Vec<Arc<Route>>)> {
        let snapshot = self.snapshot.read();
        snapshot
            .iter()
            .flat_map(|item| item.functions.list_functions())
            .collect()
    }

    pub fn get_snapshot_age(&self) -> Option<Duration> {
        self.snapshot_time.borrow().map(|time| time.elapsed())
    }

    pub fn list_live_hosts(&self) -> Vec<Arc<Host>> {
        let snapshot = self.snapshot.read();
        let hosts = snapshot.iter().flat_map(Snapshot::list_live_hosts);
        hosts.cloned().collect()
    }

    /// Returns false once the lease of `host`'s epoch has ended, and with it that epoch's workers.
    pub fn has_lease(&self, host: &Host) -> bool {
        let snapshot = self.snapshot.read();
        let mut hosts = snapshot.iter().flat_map(Snapshot::list_live_hosts);
        hosts.any(|live_host| live_host.get_key() == host.get_key())
    }

    pub fn get_ready_host_count(&self, version_id: u64) -> usize {
        self.list_ready_hosts(version_id).len()
    }

    pub fn list_ready_hosts(&self, version_id: u64) -> Vec<Arc<Host>> {
        let snapshot = self.snapshot.read();
        let hosts = snapshot
            .iter()
            .flat_map(|item| item.list_ready_hosts(version_id));
        hosts.cloned().collect()
    }

    /// Waits for the end of a refresh that starts after this call. The refresh may fail.
    pub async fn request_refresh(&self) {
        let request_time = Some(Instant::now());
        let mut receiver = self.last_refresh_time.subscribe();
        self.refresh_request.notify_one();
        let _ = receiver.wait_for(|time| *time >= request_time).await;
    }

    /// Refreshes the snapshot until the future is dropped, and keeps the last one after a failure.
    /// Unless `has_cells`, it returns instead of applying the catalog of a cluster with several cells.
    pub async fn run_refreshes(
        &self,
        database: &Database,
        identity: &NodeIdentity,
        has_cells: bool,
    ) {
        let mut errors = RepeatFilter::default();
        loop {
            let start_time = Instant::now();
            let result = self.refresh_snapshot(database, identity, has_cells).await;
            if result == Ok(false) {
                return;
            }
            if result.is_ok() {
                self.snapshot_time.send_replace(Some(start_time));
            }
            self.last_refresh_time.send_replace(Some(start_time));
            if let Some(error) = errors.filter_error(result.err()) {
                tracing::warn!(%error, "cannot load the routing table from the database");
            }
            sleep(MIN_REFRESH_INTERVAL).await;
            let remaining_interval = REFRESH_INTERVAL - MIN_REFRESH_INTERVAL;
            let _ = timeout(remaining_interval, self.refresh_request.notified()).await;
        }
    }

    async fn refresh_snapshot(
        &self,
        database: &Database,
        identity: &NodeIdentity,
        has_cells: bool,
    ) -> Result<bool, DatabaseError> {
        // Before the catalog is read, because an import in between makes the cell current.
        let is_outdated = has_cells && is_cell_outdated(database).await?;
        // In this order, the hosts that were ready at a version's publication are known with it.
        let catalog = database
            .with_barrier()
            .without_marker_sync()
            .load_traffic()
            .await?;
        if catalog.has_cells && !has_cells {
            return Ok(false);
        }
        let known_digests = self.snapshot.read().as_ref().map(Snapshot::list_digests);
        let changes = database
            .load_host_changes(known_digests.unwrap_or_default())
            .await?;
        let mut snapshot = self.snapshot.write();
        let snapshot = snapshot.get_or_insert_default();
        snapshot.apply_host_changes(changes, |record| connect_host(identity, record));
        snapshot.apply_catalog(catalog);
        snapshot.is_outdated = is_outdated;
        Ok(true)
    }
}

async fn is_cell_outdated(database: &Database) -> Result<bool, DatabaseError> {
    let sql = "SELECT clonesafe.is_cell_outdated()";
    let rows = database.query_rows(sql, parameters![], REFRESH_TIMEOUT);
    Ok(rows.await?[0].get(0))
}

fn connect_host(identity: &NodeIdentity, record: &HostRoute) -> Option<Arc<Host>> {
    let host_id = &record.host_id;
    connect_lazily(identity, Role::Host, &record.address)
        .inspect_err(|error| tracing::warn!(host_id, %error, "cannot use the host's address"))
        .map(|channel| Host::spawn_connection(record, identity.get_zone(), channel))
        .ok()
}
