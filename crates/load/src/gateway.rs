//! The keep-alive connections to one gateway.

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
use tokio_rustls::rustls::pki_types::ServerName;

use crate::LoadError;

/// A gateway answers every attempt within 8 s.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long other gateways are preferred after a connection error.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(1);
/// Stays below the usual length of a listen backlog.
const CONCURRENT_CONNECT_COUNT: usize = 32;

type Connection = SendRequest<Full<Bytes>>;

pub(crate) struct Gateway {
    address: String,
    host_header: HeaderValue,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    idle_connections: Mutex<Vec<Connection>>,
    in_flight_count: AtomicUsize,
    last_error_time: Mutex<Option<Instant>>,
}

impl Gateway {
    pub(crate) fn new(url: &str, tls_config: Option<Arc<ClientConfig>>) -> Result<Self, LoadError> {
        let parse_url = || {
            let uri: Uri = url.parse().ok()?;
            let (tls, default_port) = match uri.scheme_str()? {
                "http" => (None, 80),
                "https" => {
                    let name = uri.host()?.trim_matches(['[', ']']).to_owned();
                    (Some((tls_config?.into(), name.try_into().ok()?)), 443)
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

    /// Sends `request` once. Returns `None` after a connection error or a timeout.
    pub(crate) async fn send_request(
        &self,
        request: Request<Full<Bytes>>,
        deadline: Instant,
    ) -> Option<Response<Bytes>> {
        let duration = ATTEMPT_TIMEOUT.min(deadline.saturating_duration_since(Instant::now()));
        self.in_flight_count.fetch_add(1, Ordering::Relaxed);
        let response = timeout(duration, self.exchange_messages(request)).await;
        self.in_flight_count.fetch_sub(1, Ordering::Relaxed);
        let response = response.ok().flatten();
        if response.is_none() {
            *self.last_error_time.lock() = Some(Instant::now());
        }
        response
    }

    async fn exchange_messages(
        &self,
        mut request: Request<Full<Bytes>>,
    ) -> Option<Response<Bytes>> {
        (request.headers_mut()).insert(header::HOST, self.host_header.clone());
        let mut connection = match self.take_idle_connection() {
            Some(connection) => connection,
            None => self.open_connection().await.ok()?,
        };
        connection.ready().await.ok()?;
        let (head, body) = connection.send_request(request).await.ok()?.into_parts();
        let body = Limited::new(body, clonesafe_protocol::limits::MAX_PAYLOAD_BYTES);
        let body = body.collect().await.ok()?.to_bytes();
        self.idle_connections.lock().push(connection);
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
