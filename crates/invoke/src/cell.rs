//! What a gateway holds for one cell. Cells share no connection, queue or poll, so an outage of one
//! delays no request of another.

use std::sync::Arc;

use clonesafe_database::{Database, Keys};
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use tokio::sync::SetOnce;

use crate::admission::MAX_REQUEST_COUNT;
use crate::attempts::Invoker;
use crate::health::Health;
use crate::request_events::RequestEvents;
use crate::routing::RoutingTable;
use crate::versions::VersionDirectory;

pub struct Cell {
    pub index: usize,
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
    pub(crate) fn new(index: usize, ledger: ReplicaSet, events: RequestEvents) -> Self {
        let routing = Arc::new(RoutingTable::default());
        let invoker = Invoker::new(
            Arc::clone(&routing),
            ledger.clone(),
            events,
            MAX_REQUEST_COUNT,
        );
        Self {
            index,
            health: Health::new(Arc::clone(&routing), ledger.clone()),
            routing,
            ledger,
            versions: VersionDirectory::default(),
            invoker: Arc::new(invoker),
            database: SetOnce::new(),
            keys: SetOnce::new(),
        }
    }

    /// Keeps the routes and the clock current through `polling_database`, and runs the periodic
    /// writes on `database`.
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
            () = self.routing.run_refreshes(polling_database, identity) => {}
            never = self.invoker.database_clock.follow_database(polling_database) => match never {},
            never = self.versions.maintain_retentions(database) => match never {},
        }
    }
}
