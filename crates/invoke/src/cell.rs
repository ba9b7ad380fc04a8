//! What a gateway holds for one cell. Cells share no connection, queue or poll, so an outage of one
//! delays no request of another.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use tokio::sync::{Semaphore, SemaphorePermit, SetOnce};

use crate::admission::MAX_REQUEST_COUNT;
use crate::attempts::Invoker;
use crate::error::ApiError;
use crate::health::Health;
use crate::request_events::RequestEvents;
use crate::routing::RoutingTable;
use crate::state::MAX_BUFFERED_BYTES;
use crate::version_counts::VersionSample;
use crate::versions::VersionDirectory;

/// Several polls of the routing table.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Cell {
    pub index: usize,
    /// This cell's share of the gateway's requests, unless it is the only one.
    request_permits: Option<Semaphore>,
    pub health: Health,
    pub routing: Arc<RoutingTable>,
    pub ledger: ReplicaSet,
    pub(crate) versions: VersionDirectory,
    pub(crate) invoker: Arc<Invoker>,
    /// Empty until the first connection succeeds.
    pub database: SetOnce<Database>,
    /// Set before `database`.
    pub keys: SetOnce<Keys>,
}

impl Cell {
    pub(crate) fn new(
        index: usize,
        cell_count: usize,
        ledger: ReplicaSet,
        events: RequestEvents,
    ) -> Self {
        let routing = Arc::new(RoutingTable::default());
        let invoker = Invoker::new(
            Arc::clone(&routing),
            ledger.clone(),
            events,
            MAX_REQUEST_COUNT,
            cell_count > 1,
        );
        Self {
            index,
            request_permits: (cell_count > 1)
                .then(|| Semaphore::new(MAX_REQUEST_COUNT / cell_count)),
            health: Health::new(Arc::clone(&routing), ledger.clone()),
            routing,
            ledger,
            versions: VersionDirectory::default(),
            invoker: Arc::new(invoker),
            database: SetOnce::new(),
            keys: SetOnce::new(),
        }
    }

    /// Returns the index by which messages and lists name this cell, or `None` if it is the only one.
    pub fn get_label(&self) -> Option<usize> {
        self.request_permits.as_ref().map(|_| self.index)
    }

    /// Its reads end with a replication barrier, so no answer comes from a deposed primary.
    /// Returns the attempts that have ended since the last call.
    pub fn take_version_samples(&self) -> Vec<VersionSample> {
        self.invoker.version_samples.take_samples()
    }

    pub fn get_database(&self) -> Result<Database, ApiError> {
        let database = self.database.get().ok_or_else(describe_outage)?;
        Ok(database.with_barrier())
    }

    pub fn get_keys(&self) -> Result<&Keys, ApiError> {
        self.keys.get().ok_or_else(describe_outage)
    }

    pub fn is_database_silent(&self) -> bool {
        (self.routing.get_snapshot_age()).is_none_or(|age| age > SILENCE_TIMEOUT)
    }

    /// Requests wait for seconds in a cell that is down, and would otherwise fill the gateway.
    pub(crate) fn admit_request(
        &self,
        payload_bytes: usize,
    ) -> Result<Option<SemaphorePermit<'_>>, ApiError> {
        let weight = 1 + payload_bytes / (MAX_BUFFERED_BYTES / MAX_REQUEST_COUNT);
        let weight = u32::try_from(weight).unwrap_or(u32::MAX);
        let permit =
            (self.request_permits.as_ref()).map(|permits| permits.try_acquire_many(weight));
        permit.transpose().map_err(|_| {
            ApiError::Refused(format!(
                "cell {} has its share of this gateway's requests",
                self.index
            ))
        })
    }

    /// Keeps the routes and the clock current through `polling_database`, and runs the periodic
    /// writes on `database`. Returns if this is the only cell and the cluster has gained others.
    pub(crate) async fn follow_database(
        &self,
        database: &Database,
        polling_database: &Database,
        keys: &Keys,
        identity: &NodeIdentity,
    ) {
        let _ = self.keys.set(keys.clone());
        let _ = self.database.set(database.clone());
        tokio::select! {
            () = self.routing.run_refreshes(polling_database, identity, self.get_label().is_some()) => {}
            never = self.invoker.database_clock.follow_database(polling_database, &self.invoker.relay) => match never {},
            never = self.versions.maintain_retentions(database) => match never {},
        }
    }
}

fn describe_outage() -> ApiError {
    ApiError::Unavailable("the database is unavailable".to_owned())
}
