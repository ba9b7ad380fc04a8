//! gRPC clients and servers over mutual TLS.

use std::time::Duration;

use tokio::net::TcpListener;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{
    Certificate, Channel, ClientTlsConfig, Endpoint, Identity, Server, ServerTlsConfig,
};
use tonic::{Request, Status};

use crate::certificate::{format_role_domain, parse_subject};
use crate::{NodeIdentity, Role, TransportError};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// A payload of the largest size needs no window update.
const STREAM_WINDOW_BYTES: u32 = 8 * 1024 * 1024;
const CONNECTION_WINDOW_BYTES: u32 = 64 * 1024 * 1024;
const MAX_FRAME_BYTES: u32 = 256 * 1024;
/// One connection carries a whole burst, and its caller can cancel all of those calls at once.
/// HTTP/2's default limit of 20 pending resets would close the connection.
const MAX_STREAM_COUNT: u16 = u16::MAX;

/// Returns a channel to the node at `address` (HOST:PORT), which must have `peer_role`.
///
/// A call connects whenever the channel has no connection. Needs a Tokio runtime.
pub fn connect_lazily(
    identity: &NodeIdentity,
    peer_role: Role,
    address: &str,
) -> Result<Channel, TransportError> {
    Ok(build_endpoint(identity, peer_role, address)?.connect_lazy())
}

pub(crate) fn build_endpoint(
    identity: &NodeIdentity,
    peer_role: Role,
    address: &str,
) -> Result<Endpoint, TransportError> {
    let endpoint = Endpoint::from_shared(format!("https://{address}"))
        .ok()
        .filter(|endpoint| endpoint.uri().port().is_some() && !address.contains('/'))
        .ok_or_else(|| TransportError::InvalidAddress(address.to_owned()))?;
    let tls_config = ClientTlsConfig::new()
        .domain_name(format_role_domain(peer_role))
        .ca_certificate(Certificate::from_pem(&identity.authority_pem))
        .identity(build_tls_identity(identity))
        .timeout(HANDSHAKE_TIMEOUT);
    Ok(endpoint
        .tls_config(tls_config)?
        .tcp_nodelay(true)
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .keep_alive_while_idle(true)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .http2_max_concurrent_reset_streams(MAX_STREAM_COUNT.into()))
}

/// Returns a server that accepts any node of the cluster. Handlers call [`authorize_peer`].
pub fn build_server(identity: &NodeIdentity) -> Result<Server, TransportError> {
    let tls_config = ServerTlsConfig::new()
        .client_ca_root(Certificate::from_pem(&identity.authority_pem))
        .identity(build_tls_identity(identity))
        .timeout(HANDSHAKE_TIMEOUT);
    Ok(Server::builder()
        .tls_config(tls_config)?
        .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
        .http2_keepalive_timeout(Some(KEEPALIVE_TIMEOUT))
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(u32::from(MAX_STREAM_COUNT))
        .http2_max_pending_accept_reset_streams(Some(MAX_STREAM_COUNT.into()))
        .http2_max_local_error_reset_streams(Some(MAX_STREAM_COUNT.into())))
}

/// Returns the connections of `listener` for `serve_with_incoming`, with `TCP_NODELAY` set.
pub fn accept_connections(listener: TcpListener) -> TcpIncoming {
    TcpIncoming::from(listener).with_nodelay(Some(true))
}

/// Returns the caller's node name if its certificate has `role`.
pub fn authorize_peer<T>(request: &Request<T>, role: Role) -> Result<String, Status> {
    let (peer_role, peer_name) = request
        .peer_certs()
        .and_then(|certificates| parse_subject(certificates.first()?))
        .ok_or_else(|| Status::unauthenticated("the caller has no node certificate"))?;
    if peer_role != role {
        return Err(Status::permission_denied(format!(
            "this call needs the {role} role, but node {peer_name} has the {peer_role} role"
        )));
    }
    Ok(peer_name)
}

fn build_tls_identity(identity: &NodeIdentity) -> Identity {
    Identity::from_pem(&identity.certificate_pem, &identity.key_pem)
}
