//! Distinguishes a client that has disconnected from one that has only shut down its sending direction.
//!
//! Both send a FIN, but only the first answers data with a reset. Every response starts with the same
//! byte, so the gateway sends that byte in advance.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use clonesafe_transport::Backoff;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const RESPONSE_PREFIX: &[u8; 1] = b"H";

pub trait Transport: AsyncRead + AsyncWrite + Unpin {
    fn get_tcp_stream(&self) -> &TcpStream;
}

impl Transport for TcpStream {
    fn get_tcp_stream(&self) -> &TcpStream {
        self
    }
}

impl Transport for tokio_rustls::server::TlsStream<TcpStream> {
    fn get_tcp_stream(&self) -> &TcpStream {
        self.get_ref().0
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// No handler runs. A complete response may still be in the HTTP server's buffer.
    Idle,
    /// A handler has not returned its response yet.
    Handling,
    /// The last response is a stream, whose task a disconnection cancels.
    Streaming,
}

/// One task shares it between the HTTP server and [`Self::wait_for_disconnection`].
pub struct ClientStream<Stream>(Mutex<State<Stream>>);

struct State<Stream> {
    stream: Stream,
    phase: Phase,
    /// The input that was read in search of its end.
    lookahead: Option<u8>,
    /// The HTTP server has output that precedes the next response.
    is_write_blocked: bool,
    has_sent_prefix: bool,
}

impl<Stream: Transport> ClientStream<Stream> {
    pub fn new(stream: Stream) -> Self {
        Self(Mutex::new(State {
            stream,
            phase: Phase::Idle,
            lookahead: None,
            is_write_blocked: false,
            has_sent_prefix: false,
        }))
    }

    pub fn set_phase(&self, phase: Phase) {
        self.0.lock().phase = phase;
    }

    /// Poll it after each poll of the HTTP server, which has then written all output that it can.
    pub async fn wait_for_disconnection(&self) {
        let result = poll_fn(|context| self.0.lock().poll_input_end(context)).await;
        if result.is_err() || self.0.lock().phase == Phase::Streaming {
            return;
        }
        let mut backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(100));
        while poll_fn(|context| Poll::Ready(self.0.lock().probe_client(context))).await {
            backoff.wait_for_retry().await;
        }
    }
}

impl<Stream: Transport> State<Stream> {
    fn poll_input_end(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.phase == Phase::Idle || self.lookahead.is_some() {
            return Poll::Pending;
        }
        let mut bytes = [0];
        let mut buffer = ReadBuf::new(&mut bytes);
        match ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer)) {
            Ok(()) if !buffer.filled().is_empty() => {
                self.lookahead = Some(bytes[0]);
                // The HTTP server may be waiting for this byte.
                context.waker().wake_by_ref();
                Poll::Pending
            }
            // A FIN without TLS's `close_notify`.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Poll::Ready(Ok(())),
            result => Poll::Ready(result),
        }
    }

    /// Returns false once the client has reset the connection.
    fn probe_client(&mut self, context: &mut Context<'_>) -> bool {
        if self.phase == Phase::Handling && !self.is_write_blocked && !self.has_sent_prefix {
            let result = Pin::new(&mut self.stream).poll_write(context, RESPONSE_PREFIX);
            self.has_sent_prefix = matches!(result, Poll::Ready(Ok(1)));
        }
        self.stream.get_tcp_stream().peer_addr().is_ok()
    }

    fn record_write<T>(&mut self, result: Poll<T>) -> Poll<T> {
        self.is_write_blocked = result.is_pending();
        result
    }
}

impl<Stream: Transport> AsyncRead for &ClientStream<Stream> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        if let Some(byte) = state.lookahead.take_if(|_| buffer.remaining() > 0) {
            buffer.put_slice(&[byte]);
            // A body would otherwise arrive byte by byte. After an error, the next read fails or ends too.
            if buffer.remaining() > 0 {
                let _ = Pin::new(&mut state.stream).poll_read(context, buffer);
            }
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut state.stream).poll_read(context, buffer)
    }
}

impl<Stream: Transport> AsyncWrite for &ClientStream<Stream> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        if state.has_sent_prefix && slices.iter().any(|slice| !slice.is_empty()) {
            state.has_sent_prefix = false;
            return Poll::Ready(Ok(RESPONSE_PREFIX.len()));
        }
        let result = Pin::new(&mut state.stream).poll_write_vectored(context, slices);
        state.record_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        let result = Pin::new(&mut state.stream).poll_flush(context);
        state.record_write(result)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn closed_client_is_detected_during_a_handler_and_a_stream() {
        let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
        for phase in [Phase::Handling, Phase::Streaming] {
            drop(TcpStream::connect(listener.local_addr().unwrap()).await);
            let stream = ClientStream::new(listener.accept().await.unwrap().0);
            stream.set_phase(phase);
            let result = timeout(Duration::from_secs(60), stream.wait_for_disconnection()).await;
            assert!(result.is_ok(), "the disconnection was not detected");
        }
    }
}
