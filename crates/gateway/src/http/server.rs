//! HTTP/1.1 connections.

use std::pin::pin;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt::set_tcp_user_timeout;
use rustix::process::{Resource, getrlimit};
use tokio::io::{copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

const MAX_CONNECTION_COUNT: u64 = 100_000;
/// Also closes idle connections, so it exceeds the 90 s for which common clients pool them.
const HEADER_TIMEOUT: Duration = Duration::from_secs(100);
/// The largest request head, and the most that one connection buffers.
const MAX_BUFFER_BYTES: usize = 128 * 1024;
/// Closes the connection of a client that has stopped reading, and so frees its response.
const WRITE_TIMEOUT_MS: u32 = 30_000;
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves `router` until `shutdown`, and then lets running requests finish for a short time.
pub async fn serve_connections(listener: TcpListener, router: Router, shutdown: CancellationToken) {
    let connections = TaskTracker::new();
    // The remaining descriptors are for hosts, the database and the image store.
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_connection_count = MAX_CONNECTION_COUNT.min(descriptor_limit - descriptor_limit / 8);
    let accept_connections = async {
        loop {
            match listener.accept().await {
                // Closing the connection refuses it sooner than leaving it in the backlog would.
                Ok(_) if connections.len() as u64 >= max_connection_count => {}
                Ok((stream, _)) => {
                    // A child token has its own lock, which each poll of the connection takes.
                    let shutdown = shutdown.child_token();
                    connections.spawn(serve_connection(stream, router.clone(), shutdown));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    };
    shutdown.run_until_cancelled(accept_connections).await;
    drop(listener);
    connections.close();
    let _ = timeout(SHUTDOWN_TIMEOUT, connections.wait()).await;
}

/// Errors are ignored: each one means that the client is gone or has violated the protocol.
async fn serve_connection(mut stream: TcpStream, router: Router, shutdown: CancellationToken) {
    let _ = stream.set_nodelay(true);
    let _ = set_tcp_user_timeout(&stream, WRITE_TIMEOUT_MS);
    {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(MAX_BUFFER_BYTES)
            .title_case_headers(true)
            .serve_connection(TokioIo::new(&mut stream), TowerToHyperService::new(router));
        let mut connection = pin!(connection);
        if shutdown
            .run_until_cancelled(&mut connection)
            .await
            .is_none()
        {
            connection.as_mut().graceful_shutdown();
            let _ = connection.await;
            return;
        }
    }
    // Closing a socket with unread input resets the connection, and a client that is still sending
    // a refused body would see that instead of the response.
    let _ = timeout(LINGER_TIMEOUT, copy(&mut stream, &mut sink())).await;
}
