//! The gateway role: one HTTP server for the invoke path and the control plane. It keeps no durable
//! state.

mod server;
mod tls;

use std::sync::Arc;

pub use clonesafe_control::{BucketError, CredentialFile, S3Location, StoreLocation};
use clonesafe_control::{ControlConfig, ControlPlane, build_router};
use clonesafe_database::DatabaseError;
use clonesafe_invoke::InvokePath;
pub use clonesafe_invoke::routing::MAX_SNAPSHOT_AGE;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub use crate::tls::{TlsCertificate, TlsError};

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
    pub api_token: String,
    pub database_url: String,
    pub root_keys: RootKeys,
    pub ledger: ReplicaSet,
    /// Leaves all lookups and commits to ledger nodes.
    pub relays_commits: bool,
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

/// Serves until `shutdown`. An unavailable dependency fails requests, never this function.
pub async fn run_gateway(
    config: GatewayConfig,
    shutdown: CancellationToken,
) -> Result<(), GatewayError> {
    let api_token = config.api_token.as_bytes();
    if api_token.is_empty() || !api_token.iter().all(u8::is_ascii_graphic) {
        return Err(GatewayError::InvalidApiToken);
    }
    let invoke_path = Arc::new(InvokePath::new(api_token, config.ledger.clone()));
    let control_config = ControlConfig {
        join_address: config.join_address,
        ledger: config.ledger,
        gateways: config.gateways,
        leases: config.leases,
        store_location: config.store_location,
    };
    let control = Arc::new(ControlPlane::new(control_config, Arc::clone(&invoke_path))?);
    let follow_database = async {
        let (url, root_keys) = (&config.database_url, config.root_keys);
        // First, so that a gateway that passes its health check also serves management requests.
        control.connect_database(url, root_keys.clone()).await?;
        invoke_path
            .follow_database(url, root_keys, &config.identity, config.relays_commits)
            .await
    };
    let serve_http = async {
        server::serve_connections(
            config.http_listener,
            config.tls_certificate,
            build_router(Arc::clone(&control)),
            shutdown,
            config.drain_delay,
        )
        .await;
        control.flush_failed_logins().await;
    };
    tokio::select! {
        () = serve_http => Ok(()),
        () = invoke_path.health.probe_hosts() => Ok(()),
        result = follow_database => Ok(result?),
        result = control.serve_nodes(&config.identity, config.store_listener) => Ok(result?),
    }
}
