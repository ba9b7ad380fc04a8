//! The gateway role: one HTTP server for the invoke path and the control plane. It keeps no durable
//! state.

mod client_stream;
mod receipt_time;
mod server;
mod tls;

use std::sync::Arc;

pub use clonesafe_control::{
    BucketError, CellPeers, S3Location, StoreLocation, WRONG_STORE_MESSAGE,
};
use clonesafe_control::{ControlConfig, ControlPlane, build_router};
use clonesafe_database::{CatalogFile, CellError, Database, DatabaseError, Keys};
pub use clonesafe_invoke::routing::MAX_SNAPSHOT_AGE;
use clonesafe_invoke::{Cell, InvokeConfig, InvokePath};
use clonesafe_protocol::keys::RootKeys;
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use futures::future::select_all;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub use crate::tls::{TlsCertificate, TlsError};

/// How long a gateway that stops may take to record its last failed logins.
const FINAL_WRITE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
/// For the routes and the credentials. Invocations wait for both, so no management call may delay them.
const POLLING_CONNECTION_COUNT: usize = 2;

/// See journal/bugs/55-late-answers.md.
pub const DEFAULT_MAX_STARVED_ATTEMPT_COUNT: usize = 128;

/// A gateway is a member of every cell, with another identity in each.
pub struct CellConfig {
    pub identity: NodeIdentity,
    pub database_url: String,
    /// Serves the image store to the cell's hosts.
    pub store_listener: TcpListener,
    pub ledger: ReplicaSet,
    pub peers: CellPeers,
}

pub struct GatewayConfig {
    /// At least one, by index.
    pub cells: Vec<CellConfig>,
    /// Serves the HTTP API to clients.
    pub http_listener: TcpListener,
    /// `None` serves plain HTTP.
    pub tls_certificate: Option<TlsCertificate>,
    /// How long after `shutdown` the gateway still accepts requests.
    pub drain_delay: std::time::Duration,
    /// The most open attempts while the gateway is short of CPU time.
    pub max_starved_attempt_count: usize,
    pub api_token: String,
    pub root_keys: RootKeys,
    /// The image store, which all gateways of a cluster share.
    pub store_location: StoreLocation,
    /// The region of functions that set none.
    pub region: String,
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("the API token must be one or more visible ASCII characters")]
    InvalidApiToken,
    #[error(transparent)]
    Database(#[from] DatabaseError),
    #[error(transparent)]
    Cell(#[from] CellError),
    #[error(
        "the cluster now has several cells; restart this gateway with the database URL of each"
    )]
    NewCells,
    #[error(transparent)]
    Store(#[from] BucketError),
    #[error("cannot serve the image store")]
    StoreServer(#[from] tonic::transport::Error),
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
    let invoke_path = Arc::new(InvokePath::new(InvokeConfig {
        api_token,
        ledgers: Vec::from_iter(config.cells.iter().map(|cell| cell.ledger.clone())),
        max_starved_attempt_count: config.max_starved_attempt_count,
    }));
    let tls_certificate = config.tls_certificate.map(Arc::new);
    let certificate = tls_certificate.clone();
    let control_config = ControlConfig {
        cell_peers: Vec::from_iter(config.cells.iter().map(|cell| cell.peers.clone())),
        catalog_file: CatalogFile::find_file(
            &config.cells[0].database_url,
            config.root_keys.clone(),
        ),
        store_location: config.store_location,
        region: config.region,
        shutdown: shutdown.clone(),
        find_certificate_expiry: Box::new(move || certificate.as_ref()?.find_imminent_expiry()),
    };
    let control = Arc::new(ControlPlane::new(control_config, Arc::clone(&invoke_path))?);
    let cells = std::iter::zip(&invoke_path.cells, config.cells).map(|(cell, cell_config)| {
        let root_keys = config.root_keys.clone();
        Box::pin(serve_cell(
            &invoke_path,
            &control,
            cell,
            cell_config,
            root_keys,
        ))
    });
    let serve_cells = select_all(cells);
    let serve_http = async {
        server::serve_connections(
            config.http_listener,
            tls_certificate.as_deref(),
            build_router(Arc::clone(&control)),
            shutdown,
            config.drain_delay,
        )
        .await;
        if let Some(database) = invoke_path.get_catalog_cell().database.get() {
            let write = invoke_path.failed_logins.write_remaining(database);
            let _ = tokio::time::timeout(FINAL_WRITE_TIMEOUT, write).await;
        }
    };
    tokio::select! {
        () = serve_http => Ok(()),
        () = control.run_periodic_tasks() => Ok(()),
        (result, ..) = serve_cells => result,
    }
}

async fn serve_cell(
    invoke_path: &Arc<InvokePath>,
    control: &Arc<ControlPlane>,
    cell: &Cell,
    config: CellConfig,
    root_keys: RootKeys,
) -> Result<(), GatewayError> {
    let identity = &config.identity;
    let follow_database = async {
        let (database, polling_database) = tokio::try_join!(
            Database::connect(&config.database_url),
            Database::connect_pool(&config.database_url, POLLING_CONNECTION_COUNT),
        )?;
        (invoke_path.cell_directory)
            .verify_database(cell.index, &database)
            .await?;
        let keys = Keys::follow(database.clone(), root_keys).await?;
        if cell.index == 0 {
            control.set_catalog_database(&database, &keys);
        }
        let messages = invoke_path.get_messages();
        tokio::select! {
            () = invoke_path.follow_database(cell, &database, &polling_database, &keys, identity) => Err(GatewayError::NewCells),
            never = messages.run_relay(cell.index, &database, &keys) => match never {},
            error = keys.wait_for_failure() => Err(error.into()),
            never = control.follow_database(cell.index, &database) => match never {},
        }
    };
    tokio::select! {
        () = cell.health.probe_hosts() => Ok(()),
        result = follow_database => result,
        result = control.serve_nodes(cell.index, identity, config.store_listener) => Ok(result?),
    }
}
