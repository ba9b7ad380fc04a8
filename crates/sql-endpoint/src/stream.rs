//! A guest connection's socket, which reports its progress to the worker's `InvocationBoundary`.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;

use crate::budget::MemoryPermit;
use crate::endpoint::WorkerState;
use crate::invocation_boundary::Activity;
use crate::invocation_boundary::ConnectionId;

/// A larger output buffer is freed once it is empty.
const MAX_RETAINED_BYTES: usize = 32 * 1024;

pub(crate) struct GuestStream {
    socket: Arc<TcpStream>,
    worker: Arc<WorkerState>,
    id: ConnectionId,
    unsent: BytesMut,
    /// For output that is kept while further messages are processed.
    unsent_permit: Option<MemoryPermit>,
}

impl GuestStream {
    pub(crate) fn new(socket: TcpStream, id: ConnectionId, worker: Arc<WorkerState>) -> Self {
        let socket = Arc::new(socket);
        worker.boundary.add_member(id, socket.clone());
        Self {
            socket,
            worker,
            id,
            unsent: BytesMut::new(),
            unsent_permit: None,
        }
    }

    /// Records that a message starts `buffered_byte_count` before the end of what was read.
    pub(crate) fn begin_message(&self, buffered_byte_count: usize) {
        self.worker.boundary.update_member(self.id, |member, _| {
            member.message_offset = member.read_byte_count - buffered_byte_count as u64;
        });
    }

    pub(crate) fn record_statement_message(&self) {
        let boundary = &self.worker.boundary;
        boundary.update_member(self.id, |member, _| member.has_sent_statement = true);
    }

    /// Empties `output`.
    pub(crate) async fn send_output(&mut self, output: &mut BytesMut) -> io::Result<()> {
        match self.unsent.is_empty() {
            true => std::mem::swap(&mut self.unsent, output),
            false => self.unsent.unsplit(output.split()),
        }
        poll_fn(|context| self.poll_output(context)).await
    }

    /// Waits until the output is sent, unless the end of an invocation waits for this connection:
    /// a guest whose handler has returned may never read it.
    fn poll_output(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.unsent.is_empty() {
            return Poll::Ready(Ok(()));
        }
        let boundary = &self.worker.boundary;
        let is_large = self.unsent.capacity() > MAX_RETAINED_BYTES;
        while !self.unsent.is_empty() && self.socket.poll_write_ready(context)?.is_ready() {
            match self.socket.try_write(&self.unsent) {
                Ok(count) => self.unsent.advance(count),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        let is_blocked = boundary.update_member(self.id, |member, is_awaited| {
            let is_blocked = !self.unsent.is_empty() && !is_awaited;
            (member.activity, member.waker) = match is_blocked {
                true => (Activity::AwaitingOutput, Some(context.waker().clone())),
                false => (Activity::Processing, None),
            };
            is_blocked
        });
        if is_blocked {
            return Poll::Pending;
        }
        self.unsent_permit = None;
        if !self.unsent.is_empty() {
            self.unsent_permit = self.worker.budget.reserve_bytes(self.unsent.len()).ok();
            if self.unsent_permit.is_none() {
                boundary.record_lost_message(self.id);
                return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
            }
        } else if is_large {
            self.unsent = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for GuestStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_output(context))?;
        loop {
            let is_readable = self.socket.poll_read_ready(context)?.is_ready();
            // One lock covers the read and its count, so each byte is either unread or counted.
            let result = self.worker.boundary.update_member(self.id, |member, _| {
                let result = match is_readable {
                    true => self.socket.try_read_buf(buffer),
                    false => Err(io::ErrorKind::WouldBlock.into()),
                };
                member.read_byte_count += *result.as_ref().unwrap_or(&0) as u64;
                let would_block =
                    matches!(&result, Err(error) if error.kind() == io::ErrorKind::WouldBlock);
                member.activity = match would_block {
                    true => Activity::AwaitingInput,
                    false => Activity::Processing,
                };
                (!would_block).then_some(result)
            });
            match result {
                Some(result) => return Poll::Ready(result.map(drop)),
                None if is_readable => {}
                None => return Poll::Pending,
            }
        }
    }
}

impl Drop for GuestStream {
    fn drop(&mut self) {
        self.worker.boundary.remove_member(self.id);
    }
}
