//! A gateway's control plane: the management API, deployments, the image store, the audit and the
//! cluster's status.

mod audit;
mod deploy;
mod function_logs;
mod guarded_query;
mod http;
mod image_manifests;
mod image_store;
mod monitoring;
mod versions;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::SystemTime;

use clonesafe_database::{Database, Keys};
use clonesafe_image::StoreService;
use clonesafe_invoke::InvokePath;
use clonesafe_invoke::routing::RoutingTable;
use clonesafe_protocol::rpc::activity_server::ActivityServer;
use clonesafe_protocol::rpc::gateway_server::GatewayServer;
use clonesafe_telemetry::publish_probe;
use clonesafe_transport::{NodeIdentity, ReplicaSet, accept_connections, build_server};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Semaphore, SetOnce};
use tokio_util::sync::CancellationToken;

pub use crate::http::build_router;
pub use crate::image_store::{BucketError, S3Location, StoreLocation, WRONG_STORE_MESSAGE};
use crate::image_store::{ImageStore, LiveHosts};
use crate::monitoring::{GatewayProbe, Monitoring, record_activity};

const MAX_DEPLOYMENT_COUNT: usize = 64;
const MAX_LOG_READER_COUNT: usize = 16;

/// Returns when the HTTP API's certificate expires, if that is imminent.
pub type FindCertificateExpiry = Box<dyn Fn() -> Option<SystemTime> + Send + Sync>;

pub struct ControlConfig {
    pub join_address: String,
    pub ledger: ReplicaSet,
    pub gateways: ReplicaSet,
    pub leases: ReplicaSet,
    pub store_location: StoreLocation,
    pub shutdown: CancellationToken,
    pub find_certificate_expiry: FindCertificateExpiry,
}

/// The state that management requests share.
pub struct ControlPlane {
    invoke_path: Arc<InvokePath>,
    /// That of `invoke_path`, so a deployment waits for the routes that invocations use.
    routing: Arc<RoutingTable>,
    /// Set before the database of `invoke_path`.
    keys: SetOnce<Keys>,
    ledger: ReplicaSet,
    store: ImageStore,
    deployment_permits: Arc<Semaphore>,
    /// Audits run one at a time, since each needs memory in proportion to the ledger.
    audit_lock: Arc<Mutex<()>>,
    gateways: ReplicaSet,
    join_address: String,
    monitoring: Monitoring,
    request_search_lock: Arc<Mutex<()>>,
    log_permits: Arc<Semaphore>,
    shutdown: CancellationToken,
    find_certificate_expiry: FindCertificateExpiry,
}

impl ControlPlane {
    pub fn new(config: ControlConfig, invoke_path: Arc<InvokePath>) -> Result<Self, BucketError> {
        Ok(Self {
            routing: Arc::clone(&invoke_path.routing),
            invoke_path,
            keys: SetOnce::new(),
            ledger: config.ledger,
            store: ImageStore::open_location(config.store_location)?,
            deployment_permits: Arc::new(Semaphore::new(MAX_DEPLOYMENT_COUNT)),
            audit_lock: Arc::default(),
            gateways: config.gateways,
            join_address: config.join_address,
            monitoring: Monitoring::new(config.leases),
            request_search_lock: Arc::default(),
            log_permits: Arc::new(Semaphore::new(MAX_LOG_READER_COUNT)),
            shutdown: config.shutdown,
            find_certificate_expiry: config.find_certificate_expiry,
        })
    }

    /// Must precede [`InvokePath::follow_database`], which lets management requests start.
    pub fn set_database(&self, database: &Database, keys: &Keys) {
        self.store.set_index(database.clone(), keys.clone());
        let _ = self.keys.set(keys.clone());
    }

    /// Checks the image store's identity and the images' formats, and reloads the versions that hosts have lost.
    pub async fn follow_database(&self, database: &Database) -> Infallible {
        tokio::select! {
            never = self.store.monitor_identity() => never,
            never = image_manifests::check_formats(&self.routing, &self.store) => never,
            never = deploy::reload_current_versions(&self.routing, database) => never,
        }
    }

    /// Serves the image store to hosts and diagnostics to gateways, and runs the periodic tasks.
    pub async fn serve_nodes(
        self: &Arc<Self>,
        identity: &NodeIdentity,
        listener: TcpListener,
    ) -> Result<(), tonic::transport::Error> {
        let peers = LiveHosts(Arc::clone(&self.routing));
        let server = build_server()
            .add_service(StoreService::new(self.store.clone(), peers).into_server())
            .add_service(GatewayServer::new(self.invoke_path.request_events.clone()))
            .add_service(publish_probe(GatewayProbe(Arc::clone(self))))
            .add_service(ActivityServer::new(GatewayProbe(Arc::clone(self))))
            .serve_with_incoming(accept_connections(identity, listener));
        tokio::select! {
            result = server => result,
            () = self.store.run_collector() => Ok(()),
            never = record_activity(&self.monitoring, &self.invoke_path.metrics) => match never {},
        }
    }
}
