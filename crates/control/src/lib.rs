//! A gateway's control plane: the management API, deployments, the image store, the audit and the
//! cluster's status.

mod audit;
mod cells;
mod deploy;
mod function_limit;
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

use clonesafe_database::{CatalogFile, Database, Keys};
use clonesafe_image::StoreService;
use clonesafe_invoke::InvokePath;
use clonesafe_protocol::rpc::activity_server::ActivityServer;
use clonesafe_protocol::rpc::gateway_server::GatewayServer;
use clonesafe_protocol::rpc::reservations_server::ReservationsServer;
use clonesafe_telemetry::publish_probe;
use clonesafe_transport::{NodeIdentity, accept_connections, build_server};
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

pub use crate::cells::CellPeers;
use crate::cells::{ControlCell, ReservationRelay, RetainedExport};
use crate::function_limit::FunctionLimit;
pub use crate::http::build_router;
pub use crate::image_store::{BucketError, S3Location, StoreLocation, WRONG_STORE_MESSAGE};
use crate::image_store::{ImageStore, LiveHosts};
use crate::monitoring::{GatewayProbe, Monitoring, record_activity};

const MAX_DEPLOYMENT_COUNT: usize = 64;
const MAX_LOG_READER_COUNT: usize = 16;
/// Each holds up to one page in memory.
const SHARED_FEED_READER_COUNT: usize = 128;
/// Each run has a database connection of its own.
const MAX_MIGRATION_RUN_COUNT: usize = 2;

/// Returns when the HTTP API's certificate expires, if that is imminent.
pub type FindCertificateExpiry = Box<dyn Fn() -> Option<SystemTime> + Send + Sync>;

pub struct ControlConfig {
    /// In the order of the cells.
    pub cell_peers: Vec<CellPeers>,
    pub catalog_file: Option<CatalogFile>,
    pub store_location: StoreLocation,
    pub region: String,
    pub shutdown: CancellationToken,
    pub find_certificate_expiry: FindCertificateExpiry,
}

/// The state that management requests share.
pub struct ControlPlane {
    invoke_path: Arc<InvokePath>,
    cells: Vec<ControlCell>,
    retained_export: RetainedExport,
    store: ImageStore,
    region: String,
    deployment_permits: FunctionLimit,
    /// Audits run one at a time, since each needs memory in proportion to the ledger.
    audit_lock: Arc<Mutex<()>>,
    monitoring: Monitoring,
    log_permits: FunctionLimit,
    feed_permits: FunctionLimit,
    migration_permits: FunctionLimit,
    shutdown: CancellationToken,
    find_certificate_expiry: FindCertificateExpiry,
}

impl ControlPlane {
    pub fn new(config: ControlConfig, invoke_path: Arc<InvokePath>) -> Result<Self, BucketError> {
        let cells = std::iter::zip(invoke_path.cells.clone(), config.cell_peers);
        Ok(Self {
            cells: Vec::from_iter(cells.map(|(shared, peers)| ControlCell {
                shared,
                peers,
                request_search_lock: Arc::default(),
            })),
            invoke_path,
            retained_export: RetainedExport::load_file(config.catalog_file),
            store: ImageStore::open_location(config.store_location)?,
            region: config.region,
            deployment_permits: FunctionLimit::create_with_reserve(MAX_DEPLOYMENT_COUNT),
            audit_lock: Arc::default(),
            monitoring: Monitoring::new(),
            log_permits: FunctionLimit::create_with_reserve(MAX_LOG_READER_COUNT),
            feed_permits: FunctionLimit::create_with_reserve(SHARED_FEED_READER_COUNT),
            migration_permits: FunctionLimit::new(0, 1, MAX_MIGRATION_RUN_COUNT),
            shutdown: config.shutdown,
            find_certificate_expiry: config.find_certificate_expiry,
        })
    }

    fn get_catalog_cell(&self) -> &ControlCell {
        &self.cells[0]
    }

    /// Must precede [`InvokePath::follow_database`], which lets management requests start.
    pub fn set_catalog_database(&self, database: &Database, keys: &Keys) {
        self.store.set_index(database.clone(), keys.clone());
    }

    /// Keeps a cell's catalog current, checks the images' formats, and reloads the versions that its hosts have lost.
    pub async fn follow_database(&self, cell_index: usize, database: &Database) -> Infallible {
        let routing = &self.cells[cell_index].routing;
        tokio::select! {
            never = self.store.monitor_identity(), if cell_index == 0 => never,
            never = cells::follow_catalog(self.get_catalog_cell(), &self.cells[cell_index]), if cell_index > 0 => never,
            never = self.retained_export.refresh_continuously(&self.invoke_path.cells), if cell_index == 0 && self.cells.len() > 1 => never,
            never = self.retained_export.import_continuously(self.get_catalog_cell(), &self.cells[cell_index]), if cell_index > 0 => never,
            never = image_manifests::check_formats(routing, &self.store) => never,
            never = deploy::reload_current_versions(routing, database) => never,
        }
    }

    /// Serves the image store to a cell's hosts, and diagnostics to gateways.
    pub async fn serve_nodes(
        self: &Arc<Self>,
        cell_index: usize,
        identity: &NodeIdentity,
        listener: TcpListener,
    ) -> Result<(), tonic::transport::Error> {
        let peers = LiveHosts(Arc::clone(&self.cells[cell_index].routing));
        build_server()
            .add_service(StoreService::new(self.store.clone(), peers).into_server())
            .add_service(GatewayServer::new(self.invoke_path.request_events.clone()))
            .add_service(ReservationsServer::new(ReservationRelay(Arc::clone(
                &self.invoke_path,
            ))))
            .add_service(publish_probe(GatewayProbe(Arc::clone(self))))
            .add_service(ActivityServer::new(GatewayProbe(Arc::clone(self))))
            .serve_with_incoming(accept_connections(identity, listener))
            .await
    }

    /// Never returns.
    pub async fn run_periodic_tasks(&self) {
        tokio::select! {
            () = self.store.run_collector() => {}
            never = record_activity(&self.monitoring, &self.invoke_path.metrics) => match never {},
        }
    }
}
