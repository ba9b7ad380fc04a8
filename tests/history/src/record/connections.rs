//! Keep-alive connections to the gateways, within a fixed number of descriptors.
//!
//! A connection has no task, so dropping a request closes its socket at once. Idle connections are
//! closed only to open another one, because each close keeps a local port in use for a minute.

use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::FutureExt;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The resolution of `TCP_INFO`'s times on a kernel with 100 ticks a second.
const MAX_TICK_DURATION: Duration = Duration::from_millis(10);

pub struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    driver: Pin<Box<http1::Connection<TokioIo<TcpStream>, Full<Bytes>>>>,
    /// Owned by `driver`.
    socket_fd: RawFd,
    /// When the handshake of a new connection ended. `None` after its first request.
    established_at: Option<Instant>,
    _descriptor: OwnedSemaphorePermit,
}

pub struct Exchange {
    pub response: Response<Bytes>,
    /// The time before the request was written to a ready connection, and after the response had
    /// reached the socket.
    pub recorder_stall: Duration,
    /// See [`measure_response_time`].
    pub response_time: Option<Duration>,
    /// `None` if the gateway has closed it.
    pub connection: Option<Connection>,
}

#[allow(unsafe_code, reason = "no safe wrapper offers TCP_INFO")]
fn read_tcp_info(socket_fd: RawFd) -> Result<libc::tcp_info> {
    let mut length = libc::socklen_t::try_from(size_of::<libc::tcp_info>())?;
    // SAFETY: `tcp_info` holds only integers, so zeros are valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (level, name, value) = (libc::SOL_TCP, libc::TCP_INFO, &raw mut info);
    // SAFETY: The kernel writes at most `length` bytes to `value`, which is the size of `info`.
    let result = unsafe { libc::getsockopt(socket_fd, level, name, value.cast(), &raw mut length) };
    ensure!(result == 0, std::io::Error::last_os_error());
    Ok(info)
}

fn convert_from_ms(duration_ms: u32) -> Duration {
    Duration::from_millis(duration_ms.into())
}

/// Uses the kernel's times of the last data sent and received, since the recorder's own would
/// include its waits for a CPU. The connection was ready for the request at `ready_time`.
fn measure_recorder_stall(socket_fd: RawFd, ready_time: Instant) -> Result<Duration> {
    let ready_age = ready_time.elapsed();
    let info = read_tcp_info(socket_fd)?;
    // A retransmission also counts as data sent, and is no delay of the recorder.
    let write_delay = match info.tcpi_total_retrans {
        0 => ready_age.saturating_sub(convert_from_ms(info.tcpi_last_data_sent)),
        _ => Duration::ZERO,
    };
    // The rounding of the kernel's times must not shorten a response time.
    let stall = write_delay + convert_from_ms(info.tcpi_last_data_recv);
    Ok(stall.saturating_sub(2 * MAX_TICK_DURATION))
}

/// Returns an upper bound of the time from the request's transmission to the response's receipt. It
/// needs no reading of the recorder's clock, and so includes none of its stalls. Returns `None` after
/// a retransmission, which hides the first transmission and any wait for the connection.
fn measure_response_time(socket_fd: RawFd) -> Result<Option<Duration>> {
    let info = read_tcp_info(socket_fd)?;
    let time_ms = (info.tcpi_last_data_sent).saturating_sub(info.tcpi_last_data_recv);
    Ok((info.tcpi_total_retrans == 0).then(|| convert_from_ms(time_ms) + 2 * MAX_TICK_DURATION))
}

impl Connection {
    pub async fn send_request(mut self, request: Request<Full<Bytes>>) -> Result<Exchange> {
        let ready_time = self.established_at.take().unwrap_or_else(Instant::now);
        let sender = &mut self.sender;
        let mut exchange = Box::pin(async move {
            sender.ready().await?;
            let (head, body) = sender.send_request(request).await?.into_parts();
            Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
        });
        let response = tokio::select! {
            biased;
            response = &mut exchange => Some(response),
            _ = &mut self.driver => None,
        };
        let recorder_stall = measure_recorder_stall(self.socket_fd, ready_time)?;
        let response_time = measure_response_time(self.socket_fd)?;
        let (response, connection): (Result<_>, _) = match response {
            Some(response) => {
                drop(exchange);
                (response, Some(self))
            }
            None => {
                // The exchange ends with what the connection delivered before it closed.
                drop(self.driver);
                (exchange.await, None)
            }
        };
        Ok(Exchange {
            response: response?,
            recorder_stall,
            response_time,
            connection,
        })
    }
}

pub struct ConnectionPool {
    /// The HOST:PORT of each gateway.
    pub addresses: Vec<String>,
    idle_connections: Vec<Mutex<Vec<Connection>>>,
    descriptors: Arc<Semaphore>,
}

impl ConnectionPool {
    /// At most `connection_limit` requests may hold or open a connection at a time.
    pub fn new(urls: &[String], connection_limit: usize) -> Result<Self> {
        let parse_address = |url: &String| {
            let address = url.trim_end_matches('/').strip_prefix("http://");
            let address = address.with_context(|| format!("got {url}, expected http://HOST:PORT"));
            address.map(str::to_owned)
        };
        Ok(Self {
            addresses: urls.iter().map(parse_address).collect::<Result<_>>()?,
            idle_connections: urls.iter().map(|_| Mutex::default()).collect(),
            descriptors: Arc::new(Semaphore::new(connection_limit)),
        })
    }

    pub async fn take_connection(&self, gateway_index: usize) -> Result<Connection> {
        while let Some(mut connection) = self.pop_idle_connection(gateway_index) {
            if (&mut connection.driver).now_or_never().is_none() {
                return Ok(connection);
            }
        }
        let descriptor = loop {
            if let Ok(descriptor) = Arc::clone(&self.descriptors).try_acquire_owned() {
                break descriptor;
            }
            let mut indexes = 0..self.addresses.len();
            if indexes.all(|index| self.pop_idle_connection(index).is_none()) {
                tokio::task::yield_now().await;
            }
        };
        let connect = TcpStream::connect(&self.addresses[gateway_index]);
        let stream = timeout(CONNECT_TIMEOUT, connect).await??;
        stream.set_nodelay(true)?;
        let socket_fd = stream.as_raw_fd();
        // The kernel starts this timer when the handshake ends.
        let handshake_age = convert_from_ms(read_tcp_info(socket_fd)?.tcpi_last_data_recv);
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Connection {
            sender,
            driver: Box::pin(driver),
            socket_fd,
            established_at: Some(Instant::now() - handshake_age),
            _descriptor: descriptor,
        })
    }

    pub fn return_connection(&self, gateway_index: usize, connection: Connection) {
        self.idle_connections[gateway_index].lock().push(connection);
    }

    fn pop_idle_connection(&self, gateway_index: usize) -> Option<Connection> {
        self.idle_connections[gateway_index].lock().pop()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::mpsc;
    use std::thread::{sleep, spawn};

    use super::*;

    #[tokio::test]
    async fn recorder_stall_is_the_time_before_the_request_and_after_the_response() {
        const DELAY: Duration = Duration::from_millis(300);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (request_sender, request_receiver) = mpsc::sync_channel(0);
        let server = spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream)
                .read_line(&mut String::new())
                .unwrap();
            request_sender.send(()).unwrap();
            sleep(DELAY);
            stream
                .write_all(b"HTTP/1.1 204 No Content\r\n\r\n")
                .unwrap();
            stream
        });
        let start_time = Instant::now();
        let pool = ConnectionPool::new(&[url], 1).unwrap();
        let connection = pool.take_connection(0).await.unwrap();
        sleep(DELAY);
        let mut exchange = Box::pin(connection.send_request(Request::default()));
        // The server gets the request, and this thread then stalls until after the response.
        while request_receiver.try_recv().is_err() {
            assert!((&mut exchange).now_or_never().is_none());
            tokio::task::yield_now().await;
        }
        let _stream = server.join().unwrap();
        sleep(DELAY);
        let exchange = exchange.await.unwrap();
        let (stall, response_time) = (exchange.recorder_stall, exchange.response_time);
        assert!(
            response_time.is_none_or(|time| {
                time >= DELAY && time + 2 * DELAY <= start_time.elapsed() + 6 * MAX_TICK_DURATION
            }),
            "the response time omits the server's delay or includes a stall: {response_time:?}"
        );
        assert!(stall + 6 * MAX_TICK_DURATION >= 2 * DELAY, "{stall:?}");
        assert!(
            start_time.elapsed() + 2 * MAX_TICK_DURATION >= stall + DELAY,
            "{stall:?}"
        );
    }
}
