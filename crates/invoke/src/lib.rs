//! A gateway's invoke path: everything between an invocation's arrival and its response.
//!
//! It does not depend on the control plane, and shares no database connection with it. It is the
//! only layer that retries or hedges a request.

pub mod access;
mod health;
pub mod http;
mod invoke;
pub mod metrics;
pub mod request_events;
pub mod routing;
pub mod versions;

use std::sync::Arc;

use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_faults::is_injected;
use clonesafe_ledger::EmbeddedLedger;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use tokio::sync::SetOnce;

use crate::access::{CredentialDirectory, FailedLogins};
use crate::health::Health;
use crate::http::Admission;
use crate::invoke::Invoker;
use crate::metrics::RequestMetrics;
use crate::request_events::RequestEvents;
use crate::routing::RoutingTable;
use crate::versions::VersionDirectory;

/// Enough for 5,000 requests a second to wait for their whole timeout.
const MAX_REQUEST_COUNT: usize = 40_000;
const MAX_BUFFERED_BYTES: usize = 1024 * 1024 * 1024;

/// The state that invocations share.
pub struct InvokePath {
    credentials: CredentialDirectory,
    pub failed_logins: FailedLogins,
    pub admission: Admission,
    pub health: Health,
    pub routing: Arc<RoutingTable>,
    versions: VersionDirectory,
    invoker: Arc<Invoker>,
    /// Empty until the first connection succeeds.
    database: SetOnce<Database>,
    pub metrics: RequestMetrics,
    pub request_events: RequestEvents,
}

impl InvokePath {
    pub fn new(api_token: &[u8], ledger: ReplicaSet) -> Self {
        let routing = Arc::new(RoutingTable::default());
        let request_events = RequestEvents::default();
        let invoker = Invoker::new(
            Arc::clone(&routing),
            ledger.clone(),
            request_events.clone(),
            MAX_REQUEST_COUNT,
        );
        Self {
            credentials: CredentialDirectory::new(api_token),
            failed_logins: FailedLogins::default(),
            admission: Admission::new(MAX_REQUEST_COUNT, MAX_BUFFERED_BYTES),
            health: Health::new(Arc::clone(&routing), ledger),
            routing,
            versions: VersionDirectory::default(),
            invoker: Arc::new(invoker),
            database: SetOnce::new(),
            metrics: RequestMetrics::default(),
            request_events,
        }
    }

    /// Connects, and then keeps routes and credentials current. Returns only an error that waiting
    /// cannot fix. `relays_commits` leaves all lookups and commits to ledger nodes.
    pub async fn follow_database(
        &self,
        database_url: &str,
        root_keys: RootKeys,
        identity: &NodeIdentity,
        relays_commits: bool,
    ) -> Result<(), DatabaseError> {
        let database = Database::connect(database_url).await?;
        let keys = Keys::follow(database.clone(), root_keys).await?;
        let _ = self.database.set(database.clone());
        // Ledger nodes serve until this pool has all of its connections, which the database can refuse.
        let connect_ledger = async || {
            if is_injected("stall_commit_pool") {
                return std::future::pending().await;
            }
            let pool = Database::connect_pool(database_url, EmbeddedLedger::CONNECTION_COUNT);
            let ledger = EmbeddedLedger::start_batchers(pool.await?, keys.clone()).await?;
            let _ = self.invoker.ledger.embedded.set(ledger);
            tracing::info!("committing on the gateway's own database connections");
            Ok(())
        };
        if is_injected("await_commit_pool") {
            connect_ledger().await?;
        }
        tokio::select! {
            Err(error) = connect_ledger(), if !relays_commits => Err(error),
            () = self.routing.run_refreshes(&database, identity) => Ok(()),
            never = self.credentials.follow_database(&database, &keys) => match never {},
            never = self.versions.maintain_retentions(&database) => match never {},
        }
    }
}
