//! A gateway's control plane: the management API, deployments, the image store, the audit and the
//! cluster's status.

mod audit;
mod deploy;
mod function_logs;
mod http;
mod image_store;
mod monitoring;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_image::StoreService;
use clonesafe_invoke::InvokePath;
use clonesafe_invoke::http::Admission;
use clonesafe_invoke::routing::RoutingTable;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::rpc::activity_server::ActivityServer;
use clonesafe_protocol::rpc::gateway_server::GatewayServer;
use clonesafe_telemetry::publish_probe;
use clonesafe_transport::{NodeIdentity, ReplicaSet, accept_connections, build_server};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Semaphore, SetOnce};

pub use crate::http::build_router;
pub use crate::image_store::{BucketError, CredentialFile, S3Location, StoreLocation};
use crate::image_store::{ImageStore, LiveHosts};
use crate::monitoring::{GatewayProbe, Monitoring, record_activity};

/// How long a gateway that stops may take to record its last failed logins.
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DEPLOYMENT_COUNT: usize = 64;
const MAX_LOG_READER_COUNT: usize = 16;

pub struct ControlConfig {
    pub join_address: String,
    pub ledger: ReplicaSet,
    pub gateways: ReplicaSet,
    pub leases: ReplicaSet,
    pub store_location: StoreLocation,
}

/// The state that management requests share.
pub struct ControlPlane {
    invoke_path: Arc<InvokePath>,
    /// That of `invoke_path`, since it bounds the memory of the whole process.
    admission: Admission,
    /// That of `invoke_path`, so a deployment waits for the routes that invocations use.
    routing: Arc<RoutingTable>,
    /// Empty until the first connection succeeds.
    database: SetOnce<Database>,
    /// Set before `database`.
    keys: SetOnce<Keys>,
    ledger: ReplicaSet,
    store: ImageStore,
    deployment_permits: Arc<Semaphore>,
    /// Audits run one at a time, since each loads the primary and needs temporary files.
    audit_lock: Mutex<()>,
    gateways: ReplicaSet,
    join_address: String,
    monitoring: Monitoring,
    request_search_lock: Mutex<()>,
    log_permits: Arc<Semaphore>,
}

impl ControlPlane {
    pub fn new(config: ControlConfig, invoke_path: Arc<InvokePath>) -> Result<Self, BucketError> {
        Ok(Self {
            admission: invoke_path.admission.clone(),
            routing: Arc::clone(&invoke_path.routing),
            invoke_path,
            database: SetOnce::new(),
            keys: SetOnce::new(),
            ledger: config.ledger,
            store: ImageStore::open_location(config.store_location)?,
            deployment_permits: Arc::new(Semaphore::new(MAX_DEPLOYMENT_COUNT)),
            audit_lock: Mutex::new(()),
            gateways: config.gateways,
            join_address: config.join_address,
            monitoring: Monitoring::new(config.leases),
            request_search_lock: Mutex::new(()),
            log_permits: Arc::new(Semaphore::new(MAX_LOG_READER_COUNT)),
        })
    }

    /// Fails only on an error that waiting cannot fix.
    pub async fn connect_database(
        &self,
        url: &str,
        root_keys: RootKeys,
    ) -> Result<(), DatabaseError> {
        let database = Database::connect(url).await?;
        let keys = Keys::follow(database.clone(), root_keys).await?;
        self.store.set_index(database.clone(), keys.clone());
        let _ = self.keys.set(keys);
        let _ = self.database.set(database);
        Ok(())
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
        let write_failed_logins = async {
            let database = self.database.wait().await;
            self.invoke_path
                .failed_logins
                .write_continuously(database)
                .await
        };
        tokio::select! {
            result = server => result,
            () = self.store.run_collector() => Ok(()),
            never = write_failed_logins => match never {},
            never = record_activity(&self.monitoring, &self.invoke_path) => match never {},
        }
    }

    pub async fn flush_failed_logins(&self) {
        if let Some(database) = self.database.get() {
            let write = self.invoke_path.failed_logins.write_remaining(database);
            let _ = tokio::time::timeout(FINAL_WRITE_TIMEOUT, write).await;
        }
    }
}
