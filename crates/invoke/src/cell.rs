//! What a gateway holds for one cell. Cells share no connection, queue or poll, so an outage of one
//! delays no request of another.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::{Instant, sleep};

use crate::admission::MAX_REQUEST_COUNT;
use crate::attempts::{Invoker, MIN_STALL_DURATION};
use crate::error::ApiError;
use crate::health::Health;
use crate::request_events::RequestEvents;
use crate::routing::RoutingTable;
use crate::state::MAX_BUFFERED_BYTES;
use crate::versions::VersionDirectory;

/// Several polls of the routing table.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Cell {
    pub index: usize,
    /// This cell's share of the gateway's requests, unless it is the only one.
    request_permits: Option<Arc<Semaphore>>,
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
                .then(|| Arc::new(Semaphore::new(MAX_REQUEST_COUNT / cell_count))),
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

    /// Returns whether the database or the ledger nodes do not answer at present, as in a failover.
    pub(crate) fn is_stalled(&self) -> bool {
        self.is_database_silent() || self.health.is_ledger_unreachable()
    }

    /// Returns once the database, or else every ledger node, has been silent for [`MIN_STALL_DURATION`].
    pub(crate) async fn wait_for_stall(&self) {
        let mut ledger_answer_time = Instant::now();
        while ledger_answer_time.elapsed() < MIN_STALL_DURATION
            && self.routing.get_snapshot_age() < Some(MIN_STALL_DURATION)
        {
            sleep(STALL_POLL_INTERVAL).await;
            if !self.health.is_ledger_unreachable() {
                ledger_answer_time = Instant::now();
            }
        }
    }

    /// Returns the function's number of invocations at which this cell's requests are refused. They wait
    /// for seconds in a stall, and would otherwise use up `max_count` for every cell.
    pub(crate) fn limit_invocations(&self, max_count: usize, cell_count: usize) -> usize {
        match cell_count > 1 && self.is_stalled() {
            true => max_count.div_ceil(cell_count),
            false => max_count,
        }
    }

    /// Requests wait for seconds in a cell that is down, and would otherwise fill the gateway.
    pub(crate) fn admit_request(
        &self,
        payload_bytes: usize,
    ) -> Result<Option<OwnedSemaphorePermit>, ApiError> {
        let weight = 1 + payload_bytes / (MAX_BUFFERED_BYTES / MAX_REQUEST_COUNT);
        let weight = u32::try_from(weight).unwrap_or(u32::MAX);
        let permit =
            (self.request_permits.clone()).map(|permits| permits.try_acquire_many_owned(weight));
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
