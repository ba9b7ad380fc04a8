//! The listener, connections and output of one guest, polled by the task that owns the guest.
//!
//! No connection has a task of its own. Dropping the server therefore discards everything that the
//! guest sent, and a call costs no task switch.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::buf::Chain;
use bytes::{Buf, Bytes, BytesMut};
use clonesafe_protocol::limits::MAX_RESPONSE_BYTES;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};
use tokio_util::io::{poll_read_buf, poll_write_buf};

use super::output::GuestOutput;
use super::parser::{MAX_HEAD_BYTES, Request, RequestParser};
use super::rate_limit::RateLimit;
use super::response::Response;

const MAX_CONNECTION_COUNT: usize = 128;
/// The limit for incomplete requests on all of a guest's connections.
const MAX_BUFFERED_BYTES: usize = 3 * MAX_RESPONSE_BYTES;
const MIN_READ_BYTES: usize = 2048;

/// A guest that causes more events (calls, connections, reads of its output) than this in one
/// window is not served until the window ends. Each invocation starts with a full budget.
const EVENT_BUDGET: usize = 500;
/// So many received bytes count as one event. The largest response takes half of the budget.
const BYTES_PER_EVENT: usize = 2 * MAX_RESPONSE_BYTES / EVENT_BUDGET;
const EVENT_WINDOW: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionId(u64);

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("cannot accept a Runtime API connection: {0}")]
    Accept(io::Error),
    #[error("the guest's incomplete requests exceed {MAX_BUFFERED_BYTES} bytes")]
    BufferLimit,
}

pub enum Message {
    /// The connection delivers no further request until `send_response` or `skip_response`.
    Request(Request),
    Closed,
}

pub struct GuestServer {
    listener: TcpListener,
    pub output: GuestOutput,
    connections: Vec<Connection>,
    next_connection_id: u64,
    event_limit: RateLimit,
    is_throttled: bool,
    /// Received since the last event.
    uncharged_bytes: usize,
}

impl GuestServer {
    pub fn new(listener: TcpListener, output: GuestOutput) -> Self {
        Self {
            listener,
            output,
            connections: Vec::new(),
            next_connection_id: 0,
            event_limit: RateLimit::new(EVENT_BUDGET, EVENT_WINDOW),
            is_throttled: false,
            uncharged_bytes: 0,
        }
    }

    /// Adds a connection whose request was read before the checkpoint.
    pub fn adopt_pending_call(&mut self, stream: TcpStream, is_closing: bool) -> ConnectionId {
        self.add_connection(stream, true, is_closing)
    }

    /// Cancel-safe.
    pub async fn receive_message(&mut self) -> Result<(ConnectionId, Message), ServerError> {
        loop {
            if self.is_throttled {
                Box::pin(sleep_until(self.event_limit.get_window_end())).await;
            }
            let message = std::future::poll_fn(|context| self.poll_event(context)).await?;
            let cost = 1 + std::mem::take(&mut self.uncharged_bytes) / BYTES_PER_EVENT;
            self.is_throttled = !self.event_limit.try_spend(cost, Instant::now());
            if let Some(message) = message {
                return Ok(message);
            }
        }
    }

    /// Writes what the socket takes at once. `receive_message` writes the rest.
    pub fn send_response(&mut self, id: ConnectionId, response: Response) {
        if let Some(connection) = self.connections.iter_mut().find(|other| other.id == id) {
            connection.send_response(response);
        }
    }

    /// Accepts the connection's next request without answering the current one.
    pub fn skip_response(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.iter_mut().find(|other| other.id == id) {
            connection.is_response_due = false;
        }
    }

    pub fn get_peer_port(&self, id: ConnectionId) -> Option<u16> {
        let connection = self.connections.iter().find(|other| other.id == id)?;
        Some(connection.stream.peer_addr().ok()?.port())
    }

    /// Returns whether the connection's request asks for a close after the response.
    pub fn is_closing(&self, id: ConnectionId) -> bool {
        let mut connections = self.connections.iter();
        connections.any(|other| other.id == id && other.is_closing)
    }

    pub fn reset_event_budget(&mut self) {
        self.event_limit.reset_budget();
        self.is_throttled = false;
    }

    fn poll_event(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<Option<(ConnectionId, Message)>, ServerError>> {
        let mut buffered_bytes = 0;
        for (index, connection) in self.connections.iter_mut().enumerate() {
            let id = connection.id;
            let event = connection.poll_request(context, &mut self.uncharged_bytes);
            buffered_bytes += connection.input.len() + connection.parser.count_buffered_bytes();
            if buffered_bytes > MAX_BUFFERED_BYTES {
                return Poll::Ready(Err(ServerError::BufferLimit));
            }
            let message = match event {
                Poll::Pending => continue,
                Poll::Ready(Ok(request)) => Message::Request(request),
                Poll::Ready(Err(_)) => {
                    self.connections.remove(index);
                    Message::Closed
                }
            };
            return Poll::Ready(Ok(Some((id, message))));
        }
        if let Poll::Ready(result) = self.listener.poll_accept(context) {
            let (stream, _) = result.map_err(ServerError::Accept)?;
            if self.connections.len() < MAX_CONNECTION_COUNT {
                self.add_connection(stream, false, false);
            }
            return Poll::Ready(Ok(None));
        }
        self.output.poll_lines(context).map(|()| Ok(None))
    }

    fn add_connection(
        &mut self,
        stream: TcpStream,
        is_response_due: bool,
        is_closing: bool,
    ) -> ConnectionId {
        let id = ConnectionId(self.next_connection_id);
        self.next_connection_id += 1;
        self.connections.push(Connection {
            id,
            stream,
            input: BytesMut::new(),
            parser: RequestParser::default(),
            unsent: Bytes::new().chain(Bytes::new()),
            is_response_due,
            is_closing,
        });
        id
    }
}

struct Connection {
    id: ConnectionId,
    stream: TcpStream,
    input: BytesMut,
    parser: RequestParser,
    unsent: Chain<Bytes, Bytes>,
    is_response_due: bool,
    is_closing: bool,
}

impl Connection {
    /// An error means that the connection is finished.
    fn poll_request(
        &mut self,
        context: &mut Context,
        received_bytes: &mut usize,
    ) -> Poll<io::Result<Request>> {
        loop {
            while self.unsent.has_remaining() {
                ready!(poll_write_buf(
                    Pin::new(&mut self.stream),
                    context,
                    &mut self.unsent
                ))?;
            }
            if self.is_response_due {
                // The read below detects a client that abandons its long poll.
                if self.input.len() > MAX_HEAD_BYTES {
                    return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
                }
            } else if self.is_closing {
                return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
            } else {
                match self.parser.parse_request(&mut self.input) {
                    Ok(Some(request)) => {
                        self.is_response_due = true;
                        self.is_closing = request.is_last;
                        if request.body.len() > MAX_HEAD_BYTES {
                            // An idle connection must not keep the buffer of its largest request.
                            self.input = BytesMut::from(&self.input[..]);
                        }
                        return Poll::Ready(Ok(request));
                    }
                    Ok(None) if self.parser.take_continue_request() => {
                        let interim = Bytes::from_static(b"HTTP/1.1 100 Continue\r\n\r\n");
                        self.unsent = interim.chain(Bytes::new());
                        continue;
                    }
                    Ok(None) => {}
                    Err(error) => {
                        self.is_closing = true;
                        let status = "400 Bad Request";
                        self.send_response(Response::create_error(status, "InvalidRequest", error));
                        continue;
                    }
                }
            }
            self.input.reserve(MIN_READ_BYTES);
            let stream = Pin::new(&mut self.stream);
            match ready!(poll_read_buf(stream, context, &mut self.input))? {
                0 => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                byte_count => *received_bytes += byte_count,
            }
        }
    }

    fn send_response(&mut self, mut response: Response) {
        if self.is_closing {
            response = response.add_header("Connection", "close");
        }
        self.is_response_due = false;
        self.unsent = response.encode_message();
        // One write, because AWS's Rust client reconnects if a body arrives after its head. It
        // bypasses Tokio, which regards a new socket as unwritable until its next epoll_wait.
        let (head, body) = (self.unsent.first_ref(), self.unsent.last_ref());
        let slices = [IoSlice::new(head), IoSlice::new(body)];
        let written_bytes = rustix::io::writev(&self.stream, &slices).unwrap_or(0);
        self.unsent.advance(written_bytes);
        if self.unsent.has_remaining() {
            // Nagle's algorithm can delay only a response that takes several writes.
            let _ = self.stream.set_nodelay(true);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::guest::FunctionLog;

    /// Serves until `client` returns. Each response body is the request's body.
    async fn run_echo_server<T>(
        client: impl AsyncFnOnce(std::net::SocketAddr) -> T,
    ) -> Result<T, ServerError> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (_, pipe) = tokio::net::unix::pipe::pipe().unwrap();
        let output = GuestOutput::new(
            pipe,
            Arc::new(FunctionLog::new("echo", 1, Arc::default())),
            1,
        );
        let mut server = GuestServer::new(listener, output);
        let mut client = std::pin::pin!(client(address));
        loop {
            tokio::select! {
                result = &mut client => return Ok(result),
                message = server.receive_message() => {
                    if let (id, Message::Request(request)) = message? {
                        server.send_response(id, Response::new("200 OK", request.body));
                    }
                }
            }
        }
    }

    async fn send_bytes(address: std::net::SocketAddr, bytes: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(bytes).await.unwrap();
        stream
    }

    async fn read_to_end(mut stream: TcpStream) -> String {
        let mut text = String::new();
        stream.read_to_string(&mut text).await.unwrap();
        text
    }

    #[tokio::test]
    async fn large_response_is_complete_while_another_connection_stalls() {
        let body = "x".repeat(MAX_RESPONSE_BYTES);
        let request = format!(
            "POST / HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let response = run_echo_server(async |address| {
            let _never_read = send_bytes(address, request.as_bytes()).await;
            let _incomplete = send_bytes(address, b"GET / HT").await;
            read_to_end(send_bytes(address, request.as_bytes()).await).await
        });
        assert!(
            response
                .await
                .unwrap()
                .ends_with(&format!("\r\n\r\n{body}"))
        );
    }

    #[tokio::test]
    async fn client_that_expects_continue_gets_it() {
        let head = b"POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
        let status_line = run_echo_server(async |address| {
            let mut status_line = [0; 12];
            let mut stream = send_bytes(address, head).await;
            stream.read_exact(&mut status_line).await.unwrap();
            status_line
        });
        assert_eq!(&status_line.await.unwrap(), b"HTTP/1.1 100");
    }

    #[tokio::test]
    async fn malformed_request_gets_400_and_a_closed_connection() {
        let response =
            run_echo_server(async |address| read_to_end(send_bytes(address, b"\0\0").await).await);
        assert!(response.await.unwrap().starts_with("HTTP/1.1 400 "));
    }

    #[tokio::test]
    async fn connection_over_the_limit_is_closed() {
        let response = run_echo_server(async |address| {
            let mut streams = Vec::new();
            for _ in 0..MAX_CONNECTION_COUNT {
                streams.push(send_bytes(address, b"").await);
            }
            read_to_end(send_bytes(address, b"").await).await
        });
        assert_eq!(response.await.unwrap(), "");
    }

    #[tokio::test]
    async fn incomplete_requests_are_bounded() {
        let head = format!("POST / HTTP/1.1\r\nContent-Length: {MAX_RESPONSE_BYTES}\r\n\r\n");
        let request = head + &"x".repeat(MAX_RESPONSE_BYTES - 1);
        let result = run_echo_server(async |address| {
            let mut streams = Vec::new();
            for _ in 0..MAX_CONNECTION_COUNT {
                streams.push(send_bytes(address, request.as_bytes()).await);
            }
        });
        assert!(matches!(result.await, Err(ServerError::BufferLimit)));
    }
}
