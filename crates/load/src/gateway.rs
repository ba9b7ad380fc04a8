//! The connections to one gateway.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::{HeaderValue, Request, Response, Uri, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::LoadError;

/// A gateway answers every attempt within 8 s.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long other gateways are preferred after a connection error.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(1);
/// Stays below the usual length of a listen backlog.
const CONCURRENT_CONNECT_COUNT: usize = 100;

type Connection = SendRequest<Full<Bytes>>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ConnectionMode {
    /// Takes an idle connection if there is one, and keeps it for later requests.
    KeepAlive,
    /// Opens a connection, and closes it after the response.
    SingleUse,
}

pub(crate) struct Gateway {
    address: String,
    host_header: HeaderValue,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    idle_connections: Mutex<Vec<Connection>>,
    in_flight_count: AtomicUsize,
    last_error_time: Mutex<Option<Instant>>,
    response_count: AtomicUsize,
}

impl Gateway {
    pub(crate) fn new(url: &str, tls_config: Option<Arc<ClientConfig>>) -> Result<Self, LoadError> {
        let parse_url = || {
            let uri: Uri = url.parse().ok()?;
            let (tls, default_port) = match uri.scheme_str()? {
                "http" => (None, 80),
                "https" => {
                    let name = uri.host()?.trim_matches(['[', ']']).to_owned();
                    // Each connection stands for a separate client, which has no session ticket.
                    let mut tls_config = Arc::unwrap_or_clone(tls_config?);
                    tls_config.resumption = Resumption::disabled();
                    (
                        Some((Arc::new(tls_config).into(), name.try_into().ok()?)),
                        443,
                    )
                }
                _ => return None,
            };
            let address = format!("{}:{}", uri.host()?, uri.port_u16().unwrap_or(default_port));
            (uri.path() == "/").then_some(Self {
                tls,
                host_header: address.parse().ok()?,
                address,
                idle_connections: Mutex::default(),
                in_flight_count: AtomicUsize::new(0),
                last_error_time: Mutex::default(),
                response_count: AtomicUsize::new(0),
            })
        };
        parse_url().ok_or_else(|| LoadError::InvalidGatewayUrl(url.to_owned()))
    }

    pub(crate) async fn open_connections(&self, connection_count: usize) -> Result<(), LoadError> {
        let connections = stream::iter(0..connection_count)
            .map(|_| async { timeout(ATTEMPT_TIMEOUT, self.open_connection()).await? })
            .buffer_unordered(CONCURRENT_CONNECT_COUNT)
            .try_collect()
            .await
            .map_err(|source| LoadError::Connect {
                connection_count,
                address: self.address.clone(),
                source,
            })?;
        *self.idle_connections.lock() = connections;
        Ok(())
    }

    /// Orders gateways: the least is the best. A paused one collects requests in flight.
    pub(crate) fn estimate_load(&self) -> (bool, usize) {
        let last_error_time = *self.last_error_time.lock();
        let is_avoided = last_error_time.is_some_and(|time| time.elapsed() < AVOIDANCE_DURATION);
        (is_avoided, self.in_flight_count.load(Ordering::Relaxed))
    }

    pub(crate) fn count_responses(&self) -> usize {
        self.response_count.load(Ordering::Relaxed)
    }

    /// Sends `request` once. Returns `None` after a connection error or a timeout.
    pub(crate) async fn send_request(
        &self,
        request: Request<Full<Bytes>>,
        mode: ConnectionMode,
        deadline: Instant,
    ) -> Option<Response<Bytes>> {
        let duration = ATTEMPT_TIMEOUT.min(deadline.saturating_duration_since(Instant::now()));
        self.in_flight_count.fetch_add(1, Ordering::Relaxed);
        let response = timeout(duration, self.exchange_messages(request, mode)).await;
        self.in_flight_count.fetch_sub(1, Ordering::Relaxed);
        let response = response.ok().flatten();
        if response.is_some() {
            self.response_count.fetch_add(1, Ordering::Relaxed);
        } else {
            *self.last_error_time.lock() = Some(Instant::now());
        }
        response
    }

    async fn exchange_messages(
        &self,
        mut request: Request<Full<Bytes>>,
        mode: ConnectionMode,
    ) -> Option<Response<Bytes>> {
        (request.headers_mut()).insert(header::HOST, self.host_header.clone());
        let is_pooled = mode == ConnectionMode::KeepAlive;
        let mut connection = match is_pooled.then(|| self.take_idle_connection()).flatten() {
            Some(connection) => connection,
            None => self.open_connection().await.ok()?,
        };
        connection.ready().await.ok()?;
        let (head, body) = connection.send_request(request).await.ok()?.into_parts();
        let body = Limited::new(body, clonesafe_protocol::limits::MAX_RESPONSE_BYTES);
        let body = body.collect().await.ok()?.to_bytes();
        if is_pooled {
            self.idle_connections.lock().push(connection);
        }
        Some(Response::from_parts(head, body))
    }

    fn take_idle_connection(&self) -> Option<Connection> {
        let mut connections = self.idle_connections.lock();
        std::iter::from_fn(|| connections.pop()).find(|connection| !connection.is_closed())
    }

    async fn open_connection(&self) -> io::Result<Connection> {
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        match &self.tls {
            Some((connector, name)) => {
                start_http(connector.connect(name.clone(), stream).await?).await
            }
            None => start_http(stream).await,
        }
    }
}

async fn start_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> io::Result<Connection> {
    let handshake = http1::handshake(TokioIo::new(stream)).await;
    let (connection, driver) = handshake.map_err(io::Error::other)?;
    tokio::spawn(driver);
    Ok(connection)
}
