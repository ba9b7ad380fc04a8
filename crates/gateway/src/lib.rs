//! The gateway role: the Invoke API, routing to hosts, deployments, the image store and the audit.
//!
//! A gateway keeps no durable state. It is the only layer
//! that retries or hedges a request.

mod access;
mod audit;
mod deploy;
mod function_logs;
mod guarded_query;
mod health;
mod http;
mod image_store;
mod invoke;
mod monitoring;
mod request_events;
mod routing;
mod versions;

use std::sync::Arc;

use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_image::StoreService;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::rpc::activity_server::ActivityServer;
use clonesafe_protocol::rpc::gateway_server::GatewayServer;
use clonesafe_telemetry::publish_probe;
use clonesafe_transport::{NodeIdentity, ReplicaSet, accept_connections, build_server};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Semaphore, SetOnce};
use tokio_util::sync::CancellationToken;

use crate::access::{CredentialDirectory, FailedLogins};
use crate::health::Health;
use crate::http::{Admission, PayloadHasher};
pub use crate::http::{TlsCertificate, TlsError};
use crate::image_store::ImageStore;
pub use crate::image_store::{BucketError, S3Location, StoreLocation, WRONG_STORE_MESSAGE};
use crate::invoke::Invoker;
use crate::monitoring::{GatewayProbe, Monitoring};
use crate::request_events::RequestEvents;
pub use crate::routing::MAX_SNAPSHOT_AGE;
use crate::routing::{LiveHosts, RoutingTable};
use crate::versions::VersionDirectory;

/// Enough for 5,000 requests a second to wait for their whole timeout.
const MAX_REQUEST_COUNT: usize = 40_000;
const MAX_BUFFERED_BYTES: usize = 1024 * 1024 * 1024;
/// For the signed invocations whose payloads are still arriving. An access key ID suffices to send one,
/// so an authenticated request can evict those beyond this.
const GUARANTEED_UNVERIFIED_PAYLOAD_BYTES: usize = MAX_BUFFERED_BYTES * 2 / 5;
const MAX_UNVERIFIED_BYTES: usize = 128 * 1024 * 1024;
/// How long a gateway that stops may take to record its last failed logins.
const FINAL_WRITE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
/// For the routes and the credentials. Invocations wait for both, so no management call may delay them.
const POLLING_CONNECTION_COUNT: usize = 2;
const MAX_DEPLOYMENT_COUNT: usize = 64;
const MAX_LOG_READER_COUNT: usize = 16;

/// See journal/bugs/55-late-answers.md.
pub const DEFAULT_MAX_STARVED_ATTEMPT_COUNT: usize = 128;

pub struct GatewayConfig {
    pub identity: NodeIdentity,
    /// Serves the HTTP API to clients.
    pub http_listener: TcpListener,
    /// `None` serves plain HTTP.
    pub tls_certificate: Option<TlsCertificate>,
    /// Serves the image store to hosts.
    pub store_listener: TcpListener,
    /// The HOST:PORT at which hosts join through this gateway.
    pub join_address: String,
    /// How long after `shutdown` the gateway still accepts requests.
    pub drain_delay: std::time::Duration,
    /// The most open attempts while the gateway is short of CPU time.
    pub max_starved_attempt_count: usize,
    pub api_token: String,
    pub database_url: String,
    pub root_keys: RootKeys,
    pub ledger: ReplicaSet,
    /// All gateways, this one included.
    pub gateways: ReplicaSet,
    /// Only for their health and metrics.
    pub leases: ReplicaSet,
    /// The image store, which all gateways of a cluster share.
    pub store_location: StoreLocation,
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("the API token must be one or more visible ASCII characters")]
    InvalidApiToken,
    #[error(transparent)]
    Database(#[from] DatabaseError),
    #[error(transparent)]
    Store(#[from] BucketError),
    #[error("cannot serve the image store")]
    StoreServer(#[from] tonic::transport::Error),
}

/// The state that requests share.
struct Gateway {
    credentials: CredentialDirectory,
    failed_logins: FailedLogins,
    admission: Admission,
    /// For the bodies of signed management requests, until their signatures are verified.
    unverified_uploads: Admission,
    payload_hasher: PayloadHasher,
    health: Health,
    routing: Arc<RoutingTable>,
    versions: VersionDirectory,
    invoker: Arc<Invoker>,
    max_starved_attempt_count: usize,
    /// Empty until the first connection succeeds.
    database: SetOnce<Database>,
    /// Set before `database`.
    keys: SetOnce<Keys>,
    ledger: ReplicaSet,
    store: ImageStore,
    deployment_permits: Arc<Semaphore>,
    /// Audits run one at a time, since each needs memory in proportion to the ledger.
    audit_lock: Arc<Mutex<()>>,
    gateways: ReplicaSet,
    join_address: String,
    monitoring: Monitoring,
    request_events: RequestEvents,
    request_search_lock: Arc<Mutex<()>>,
    log_permits: Arc<Semaphore>,
    shutdown: CancellationToken,
    tls_certificate: Option<TlsCertificate>,
}

/// Serves until `shutdown`. An unavailable dependency fails requests, never this function.
pub async fn run_gateway(
    config: GatewayConfig,
    shutdown: CancellationToken,
) -> Result<(), GatewayError> {
    let api_token = config.api_token.as_bytes();
    if api_token.is_empty() || !api_token.iter().all(u8::is_ascii_graphic) {
        return Err(GatewayError::InvalidApiToken);
    }
    let routing = Arc::new(RoutingTable::default());
    let ledger = config.ledger;
    let request_events = RequestEvents::default();
    let invoker = Invoker::new(
        Arc::clone(&routing),
        ledger.clone(),
        request_events.clone(),
        MAX_REQUEST_COUNT,
    );
    let gateway = Arc::new(Gateway {
        credentials: CredentialDirectory::new(api_token),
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
        health: Health::new(Arc::clone(&routing), ledger.clone()),
        routing,
        versions: VersionDirectory::default(),
        invoker: Arc::new(invoker),
        max_starved_attempt_count: config.max_starved_attempt_count,
        database: SetOnce::new(),
        keys: SetOnce::new(),
        ledger,
        store: ImageStore::open_location(config.store_location)?,
        deployment_permits: Arc::new(Semaphore::new(MAX_DEPLOYMENT_COUNT)),
        audit_lock: Arc::default(),
        gateways: config.gateways,
        join_address: config.join_address,
        monitoring: Monitoring::new(config.leases),
        request_events,
        request_search_lock: Arc::default(),
        log_permits: Arc::new(Semaphore::new(MAX_LOG_READER_COUNT)),
        shutdown: shutdown.clone(),
        tls_certificate: config.tls_certificate,
    });
    let peers = LiveHosts(Arc::clone(&gateway.routing));
    let store_server = build_server()
        .add_service(StoreService::new(gateway.store.clone(), peers).into_server())
        .add_service(GatewayServer::new(gateway.request_events.clone()))
        .add_service(publish_probe(GatewayProbe(Arc::clone(&gateway))))
        .add_service(ActivityServer::new(GatewayProbe(Arc::clone(&gateway))))
        .serve_with_incoming(accept_connections(&config.identity, config.store_listener));
    let router = http::build_router(Arc::clone(&gateway));
    let follow_database = async {
        let (database, polling_database) = tokio::try_join!(
            Database::connect(&config.database_url),
            Database::connect_pool(&config.database_url, POLLING_CONNECTION_COUNT),
        )?;
        let keys = Keys::follow(database.clone(), config.root_keys).await?;
        gateway.store.set_index(database.clone(), keys.clone());
        let _ = gateway.keys.set(keys.clone());
        let _ = gateway.database.set(database.clone());
        let routing = &gateway.routing;
        tokio::select! {
            () = routing.run_refreshes(&polling_database, &config.identity) => Ok(()),
            never = gateway.credentials.follow_database(&polling_database, &keys) => match never {},
            error = keys.wait_for_failure() => Err(error.into()),
            never = gateway.invoker.database_clock.follow_database(&polling_database) => match never {},
            never = gateway.store.monitor_identity() => match never {},
            never = gateway.failed_logins.write_continuously(&database) => match never {},
            never = deploy::reload_current_versions(routing, &database) => match never {},
            never = gateway.versions.maintain_retentions(&database) => match never {},
        }
    };
    let serve_http = async {
        http::serve_connections(
            config.http_listener,
            gateway.tls_certificate.as_ref(),
            router,
            shutdown,
            config.drain_delay,
        )
        .await;
        if let Some(database) = gateway.database.get() {
            let write = gateway.failed_logins.write_remaining(database);
            let _ = tokio::time::timeout(FINAL_WRITE_TIMEOUT, write).await;
        }
    };
    tokio::select! {
        () = serve_http => Ok(()),
        () = gateway.health.probe_hosts() => Ok(()),
        never = monitoring::record_activity(&gateway.monitoring) => match never {},
        result = follow_database => result,
        () = gateway.store.run_collector() => Ok(()),
        result = store_server => Ok(result?),
    }
}
