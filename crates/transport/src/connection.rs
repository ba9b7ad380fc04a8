//! gRPC clients and servers over mutual TLS.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tonic::transport::{Channel, Server};
use tonic::{Request, Status};

use crate::peer_stream::{Admission, PeerInfo, PeerStream};
use crate::{NodeIdentity, Peer, Role, TransportError};

const MAX_HANDSHAKE_COUNT: usize = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// HTTP/2 pings find a stalled process. A client sends them only while it has an open call.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Most servers hold only a connection for a stalled client, and each ping wakes both processes.
const SERVER_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);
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
    // The connector does the TLS handshake, with the credentials that are current then.
    let endpoint = parse_address(address)?
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .http2_max_concurrent_reset_streams(MAX_STREAM_COUNT.into());
    let (identity, address) = (identity.clone(), Arc::<str>::from(address));
    let connector = tower::service_fn(move |_| {
        PeerStream::connect(identity.clone(), peer_role, Arc::clone(&address)).map_ok(TokioIo::new)
    });
    Ok(endpoint.connect_with_connector_lazy(connector))
}

/// Fails unless `address` has the form HOST:PORT.
pub fn check_address(address: &str) -> Result<(), TransportError> {
    parse_address(address).map(drop)
}

fn parse_address(address: &str) -> Result<tonic::transport::Endpoint, TransportError> {
    tonic::transport::Endpoint::from_shared(format!("http://{address}"))
        .ok()
        .filter(|endpoint| endpoint.uri().port().is_some() && !address.contains('/'))
        .ok_or_else(|| TransportError::InvalidAddress(address.to_owned()))
}

/// Returns a server for the connections of [`accept_connections`].
pub fn build_server() -> Server {
    Server::builder()
        .http2_keepalive_interval(Some(SERVER_KEEPALIVE_INTERVAL))
        .http2_keepalive_timeout(Some(KEEPALIVE_TIMEOUT))
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(u32::from(MAX_STREAM_COUNT))
        .http2_max_pending_accept_reset_streams(Some(MAX_STREAM_COUNT.into()))
        .http2_max_local_error_reset_streams(Some(MAX_STREAM_COUNT.into()))
}

/// Like [`build_server`], for clients that hold locks. It disconnects a stalled one within 12 s.
pub fn build_pinging_server() -> Server {
    build_server().http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
}

pub type Connections = BoxStream<'static, io::Result<PeerStream>>;

/// Returns the connections of the cluster's nodes, for `serve_with_incoming`. Handlers call
/// [`authorize_peer`].
pub fn accept_connections(identity: &NodeIdentity, listener: TcpListener) -> Connections {
    accept_clients(identity.clone(), listener, Admission::Members)
}

/// Like [`accept_connections`], but admits revoked nodes and clients without a certificate too.
pub fn accept_join_connections(identity: &NodeIdentity, listener: TcpListener) -> Connections {
    accept_clients(identity.clone(), listener, Admission::Anyone)
}

fn accept_clients(
    identity: NodeIdentity,
    listener: TcpListener,
    admission: Admission,
) -> Connections {
    let streams = stream::unfold(listener, async |listener| {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => return Some((stream, listener)),
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    });
    streams
        .map(move |stream| tokio::spawn(PeerStream::accept(identity.clone(), stream, admission)))
        .buffer_unordered(MAX_HANDSHAKE_COUNT)
        .map(|result| result?)
        .boxed()
}

/// Returns the caller if its certificate has `role`.
pub fn identify_peer<T>(request: &Request<T>, role: Role) -> Result<&Peer, Status> {
    let peer = (request.extensions().get::<PeerInfo>())
        .and_then(|info| info.0.as_deref())
        .ok_or_else(|| Status::unauthenticated("the caller has no node certificate"))?;
    if peer.role != role {
        return Err(Status::permission_denied(format!(
            "this call needs the {role} role, but node {} has the {} role",
            peer.name, peer.role
        )));
    }
    Ok(peer)
}

/// Returns the caller's node name if its certificate has `role`.
pub fn authorize_peer<T>(request: &Request<T>, role: Role) -> Result<String, Status> {
    Ok(identify_peer(request, role)?.name.clone())
}

/// Returns whether a call failed because no trusted authority vouches for the server.
pub fn is_untrusted_server(status: &Status) -> bool {
    let mut causes = std::iter::successors(status.source(), |&error| error.source());
    causes.any(|error| {
        let cause = error.downcast_ref().and_then(io::Error::get_ref);
        matches!(
            cause.and_then(|cause| cause.downcast_ref()),
            Some(rustls::Error::InvalidCertificate(_))
        )
    })
}

/// Runs `server`, which shuts down gracefully on `shutdown`, for at most 2 s after that. Its
/// callers resend the remaining calls to another replica.
pub async fn limit_shutdown<Error>(
    shutdown: impl Future<Output = ()>,
    server: impl Future<Output = Result<(), Error>>,
) -> Result<(), Error> {
    let deadline = async {
        shutdown.await;
        tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
    };
    tokio::select! {
        result = server => result,
        () = deadline => Ok(()),
    }
}
