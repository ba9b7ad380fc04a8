//! HTTP/1.1 connections, with or without TLS.

use std::os::fd::{AsRawFd, RawFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::CONNECTION;
use axum::response::{IntoResponse, Response};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::{CommandStart, PeerAddress, ReceiptTime, is_stream};
use clonesafe_protocol::api::COMMAND_AGE_HEADER;
use futures::TryFutureExt;
use futures::future::OptionFuture;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::net::sockopt::set_tcp_user_timeout;
use rustix::process::{Resource, getrlimit};
use tokio::io::{copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::client_stream::{ClientStream, Phase, Transport};
use crate::receipt_time::{compute_upper_bound, read_receipt_time};
use crate::tls::TlsCertificate;

const MAX_CONNECTION_COUNT: u64 = 100_000;
/// Also closes idle connections, so it exceeds the 90 s for which common clients pool them.
const HEADER_TIMEOUT: Duration = Duration::from_secs(100);
/// The largest request head, and the most that one connection buffers.
const MAX_BUFFER_BYTES: usize = 128 * 1024;
/// Closes the connection of a client that has stopped reading, and so frees its response.
const WRITE_TIMEOUT_MS: u32 = 30_000;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A later first request has not waited for the handshake: its connection was opened in advance.
const MAX_FIRST_REQUEST_DELAY: Duration = Duration::from_secs(1);
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Requests end by their own deadlines. This bounds deployments and slow clients.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(16 * 60);

fn read_command_age(request: &Request<Incoming>) -> Option<Duration> {
    let text = request.headers().get(COMMAND_AGE_HEADER)?.to_str().ok()?;
    Some(Duration::from_millis(text.parse::<u32>().ok()?.into()))
}

/// Serves `router` until `drain_delay` after `termination`, and then lets running requests finish.
pub async fn serve_connections(
    listener: TcpListener,
    certificate: Option<&TlsCertificate>,
    router: Router,
    termination: CancellationToken,
    drain_delay: Duration,
) {
    let is_draining = Arc::<AtomicBool>::default();
    let shutdown = CancellationToken::new();
    let drain = async {
        termination.cancelled().await;
        is_draining.store(true, Ordering::Relaxed);
        sleep(drain_delay).await;
    };
    let connections = TaskTracker::new();
    // The remaining descriptors are for hosts, the database and the image store.
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_connection_count = MAX_CONNECTION_COUNT.min(descriptor_limit - descriptor_limit / 8);
    let accept_connections = async {
        loop {
            match listener.accept().await {
                // Closing the connection refuses it sooner than leaving it in the backlog would.
                Ok(_) if connections.len() as u64 >= max_connection_count => {}
                Ok((stream, address)) => {
                    // A child token has its own lock, which each poll of the connection takes.
                    let shutdown = shutdown.child_token();
                    let _ = stream.set_nodelay(true);
                    let _ = set_tcp_user_timeout(&stream, WRITE_TIMEOUT_MS);
                    let connection = Connection {
                        address: PeerAddress(address.ip()),
                        socket_fd: stream.as_raw_fd(),
                        router: router.clone(),
                        is_draining: Arc::clone(&is_draining),
                        shutdown,
                    };
                    match &certificate {
                        Some(certificate) => connections
                            .spawn(connection.serve_tls(stream, certificate.get_acceptor())),
                        None => connections.spawn(connection.serve_http(stream, Duration::ZERO)),
                    };
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    };
    let follow_certificate = OptionFuture::from(certificate.map(TlsCertificate::follow_files));
    tokio::select! {
        () = accept_connections => {}
        Some(never) = follow_certificate => match never {},
        () = drain => shutdown.cancel(),
    }
    drop(listener);
    connections.close();
    let _ = timeout(SHUTDOWN_TIMEOUT, connections.wait()).await;
}

/// During a drain, fails the health check and ends each connection with its next response. Closing
/// an idle connection instead would race with the client's next request.
fn announce_drain(mut response: Response, is_health_check: bool) -> Response {
    if is_health_check {
        response = ApiError::Unavailable("the gateway is stopping".to_owned()).into_response();
    }
    (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
    response
}

/// Errors are ignored: each one means that the client is gone or has violated the protocol.
struct Connection {
    address: PeerAddress,
    /// Owned by the stream that this serves.
    socket_fd: RawFd,
    router: Router,
    is_draining: Arc<AtomicBool>,
    shutdown: CancellationToken,
}

impl Connection {
    async fn serve_tls(self, stream: TcpStream, acceptor: TlsAcceptor) {
        let handshake = async {
            // A client can open its connection long before it needs it.
            stream.peek(&mut [0]).await?;
            let hello_time = compute_upper_bound(read_receipt_time(self.socket_fd));
            std::io::Result::Ok((acceptor.accept(stream).await?, hello_time))
        };
        if let Ok(Ok((stream, hello_time))) = timeout(HANDSHAKE_TIMEOUT, handshake).await {
            self.serve_http(stream, hello_time.elapsed()).await;
        }
    }

    async fn serve_http(self, stream: impl Transport, handshake_duration: Duration) {
        let Self {
            address,
            socket_fd,
            router,
            is_draining,
            shutdown,
        } = self;
        let router = TowerToHyperService::new(router);
        let mut stream = &ClientStream::new(stream);
        let handshake = Mutex::new(Some((Instant::now(), handshake_duration)));
        let service = service_fn(|mut request: Request<Incoming>| {
            let mut time = read_receipt_time(socket_fd);
            if let Some((end_time, duration)) = handshake.lock().take()
                && time < end_time + MAX_FIRST_REQUEST_DELAY
            {
                time -= duration;
            }
            let age = read_command_age(&request).unwrap_or_default();
            let extensions = request.extensions_mut();
            extensions.insert(address);
            extensions.insert(ReceiptTime(time));
            extensions.insert(CommandStart(compute_upper_bound(time) - age));
            let (is_draining, is_health_check) = (&is_draining, request.uri().path() == "/healthz");
            stream.set_phase(Phase::Handling);
            router.call(request).map_ok(move |response| {
                stream.set_phase(match is_stream(&response) {
                    true => Phase::Streaming,
                    false => Phase::Idle,
                });
                match is_draining.load(Ordering::Relaxed) {
                    true => announce_drain(response, is_health_check),
                    false => response,
                }
            })
        });
        let serve_requests = async {
            let connection = http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                .max_buf_size(MAX_BUFFER_BYTES)
                .title_case_headers(true)
                .half_close(true)
                .serve_connection(TokioIo::new(stream), service);
            let mut connection = pin!(connection);
            let result = shutdown.run_until_cancelled(&mut connection).await;
            if result.is_none() {
                connection.as_mut().graceful_shutdown();
                let _ = connection.await;
            }
            result.is_some()
        };
        let must_linger = tokio::select! {
            biased;
            has_ended_before_shutdown = serve_requests => has_ended_before_shutdown,
            () = stream.wait_for_disconnection() => false,
        };
        if !must_linger {
            return;
        }
        // Closing a socket with unread input resets the connection, and a client that is still sending
        // a refused body would see that instead of the response.
        let _ = timeout(LINGER_TIMEOUT, copy(&mut stream, &mut sink())).await;
    }
}
