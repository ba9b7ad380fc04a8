//! The state that invocations share.

use std::sync::Arc;

use clonesafe_database::{Database, Keys};
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use tokio::sync::SetOnce;

use crate::access::{CredentialDirectory, FailedLogins};
use crate::admission::{Admission, MAX_REQUEST_COUNT};
use crate::attempts::Invoker;
use crate::health::Health;
use crate::metrics::RequestMetrics;
use crate::payload_hasher::PayloadHasher;
use crate::request_events::RequestEvents;
use crate::routing::RoutingTable;
use crate::versions::VersionDirectory;

const MAX_BUFFERED_BYTES: usize = 1024 * 1024 * 1024;
/// For the signed invocations whose payloads are still arriving. An access key ID suffices to send one,
/// so an authenticated request can evict those beyond this.
const GUARANTEED_UNVERIFIED_PAYLOAD_BYTES: usize = MAX_BUFFERED_BYTES * 2 / 5;
const MAX_UNVERIFIED_BYTES: usize = 128 * 1024 * 1024;

pub struct InvokeConfig<'a> {
    pub api_token: &'a [u8],
    pub ledger: ReplicaSet,
    /// The most open attempts of one function while the gateway is short of CPU time.
    pub max_starved_attempt_count: usize,
}

pub struct InvokePath {
    pub credentials: CredentialDirectory,
    pub failed_logins: FailedLogins,
    pub admission: Admission,
    /// For the bodies of signed management requests, until their signatures are verified.
    pub(crate) unverified_uploads: Admission,
    pub(crate) payload_hasher: PayloadHasher,
    pub health: Health,
    pub routing: Arc<RoutingTable>,
    pub(crate) versions: VersionDirectory,
    pub(crate) invoker: Arc<Invoker>,
    pub(crate) max_starved_attempt_count: usize,
    /// Empty until the first connection succeeds.
    pub database: SetOnce<Database>,
    pub metrics: RequestMetrics,
    pub request_events: RequestEvents,
}

impl InvokePath {
    pub fn new(config: InvokeConfig<'_>) -> Self {
        let routing = Arc::new(RoutingTable::default());
        let request_events = RequestEvents::default();
        let invoker = Invoker::new(
            Arc::clone(&routing),
            config.ledger.clone(),
            request_events.clone(),
            MAX_REQUEST_COUNT,
        );
        Self {
            credentials: CredentialDirectory::new(config.api_token),
            failed_logins: FailedLogins::default(),
            admission: Admission::new(
                MAX_REQUEST_COUNT,
                MAX_BUFFERED_BYTES,
                GUARANTEED_UNVERIFIED_PAYLOAD_BYTES,
            ),
            unverified_uploads: Admission::new(
                MAX_REQUEST_COUNT,
                MAX_UNVERIFIED_BYTES,
                MAX_UNVERIFIED_BYTES,
            ),
            payload_hasher: PayloadHasher::default(),
            health: Health::new(Arc::clone(&routing), config.ledger),
            routing,
            versions: VersionDirectory::default(),
            invoker: Arc::new(invoker),
            max_starved_attempt_count: config.max_starved_attempt_count,
            database: SetOnce::new(),
            metrics: RequestMetrics::default(),
            request_events,
        }
    }

    /// Keeps the routes, the credentials and the clock current through `polling_database`, and
    /// runs the periodic writes on `database`.
    pub async fn follow_database(
        &self,
        database: &Database,
        polling_database: &Database,
        keys: &Keys,
        identity: &NodeIdentity,
    ) {
        let _ = self.database.set(database.clone());
        tokio::select! {
            () = self.routing.run_refreshes(polling_database, identity) => {}
            never = self.credentials.follow_database(polling_database, keys) => match never {},
            never = self.invoker.database_clock.follow_database(polling_database) => match never {},
            never = self.failed_logins.write_continuously(database) => match never {},
            never = self.versions.maintain_retentions(database) => match never {},
        }
    }
}
