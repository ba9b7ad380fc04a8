//! A TLS connection between two nodes, which fails once the peer's key is revoked.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use clonesafe_faults::is_injected;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tonic::transport::server::Connected;

use crate::certificate::format_role_domain;
use crate::{NodeIdentity, Peer, Role};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The kernel closes a connection whose data or keepalive probes stay unacknowledged for this long.
/// That finds a lost machine as soon as HTTP/2 pings do, and wakes neither process.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(12);
const TCP_KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(4))
    .with_interval(Duration::from_secs(1));

/// Which clients a listener accepts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    /// Nodes with a valid certificate whose key is not revoked.
    Members,
    /// Also clients without a certificate, and revoked nodes. The handlers decide.
    Anyone,
}

pub struct PeerStream {
    stream: TlsStream<TcpStream>,
    peer: Option<Arc<Peer>>,
    identity: NodeIdentity,
    /// The number of revoked keys at the last check, or `None` if revocation does not apply.
    checked_count: Option<usize>,
}

/// A request extension. It is `None` for a client without a certificate.
#[derive(Clone)]
pub struct PeerInfo(pub(crate) Option<Arc<Peer>>);

impl PeerStream {
    pub(crate) async fn connect(
        identity: NodeIdentity,
        peer_role: Role,
        address: Arc<str>,
    ) -> io::Result<Self> {
        let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(&*address)).await??;
        configure_socket(&stream)?;
        let domain = ServerName::try_from(format_role_domain(peer_role));
        let domain = domain.map_err(io::Error::other)?;
        let handshake = async {
            let connector = TlsConnector::from(identity.wait_for_tls_configs().await.client);
            connector.connect(domain, stream).await
        };
        let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        Self::new(stream.into(), identity, Admission::Members)
    }

    pub(crate) async fn accept(
        identity: NodeIdentity,
        stream: TcpStream,
        admission: Admission,
    ) -> io::Result<Self> {
        configure_socket(&stream)?;
        let handshake = async {
            let configs = identity.wait_for_tls_configs().await;
            let config = match admission {
                Admission::Members => configs.server,
                Admission::Anyone => configs.open_server,
            };
            let acceptor = TlsAcceptor::from(config.ok_or(ErrorKind::Unsupported)?);
            acceptor.accept(stream).await
        };
        let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        Self::new(stream.into(), identity, admission)
    }

    fn new(
        stream: TlsStream<TcpStream>,
        identity: NodeIdentity,
        admission: Admission,
    ) -> io::Result<Self> {
        let certificate = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(<[_]>::first);
        let applies_revocation =
            admission == Admission::Members && !is_injected("accept_revoked_peer");
        let mut stream = Self {
            peer: certificate.and_then(Peer::parse).map(Arc::new),
            stream,
            identity,
            checked_count: applies_revocation.then_some(0),
        };
        stream.check_peer()?;
        Ok(stream)
    }

    /// Runs before each read and write. HTTP/2 keepalives bring an idle connection here.
    fn check_peer(&mut self) -> io::Result<Pin<&mut TlsStream<TcpStream>>> {
        let revoked_count = self.identity.get_revoked_count();
        if let (Some(checked_count), Some(peer)) = (&mut self.checked_count, &self.peer)
            && *checked_count != revoked_count
        {
            if self.identity.is_key_revoked(&peer.public_key) {
                let message = format!("the certificate of {} is revoked", peer.name);
                return Err(io::Error::new(ErrorKind::PermissionDenied, message));
            }
            *checked_count = revoked_count;
        }
        Ok(Pin::new(&mut self.stream))
    }
}

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    socket.set_tcp_keepalive(&TCP_KEEPALIVE)?;
    socket.set_tcp_user_timeout(Some(TCP_USER_TIMEOUT))
}

impl Connected for PeerStream {
    type ConnectInfo = PeerInfo;

    fn connect_info(&self) -> PeerInfo {
        PeerInfo(self.peer.clone())
    }
}

impl AsyncRead for PeerStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_mut().check_peer()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for PeerStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().check_peer()?.poll_write(context, buffer)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let stream = self.get_mut().check_peer()?;
        stream.poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().check_peer()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
