//! Concurrent calls over one bidirectional stream.
//!
//! A unary call costs headers, trailers and several tasks on each side. On a stream, the calls that
//! are ready together share one frame and one wakeup.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;

use futures::future::{AbortHandle, abortable};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

const QUEUE_CAPACITY: usize = 4096;

/// A call ID and its request. `None` cancels the call.
pub type CallMessage<Request> = (u64, Option<Request>);

/// The calling side, which outlives the streams that it uses in turn.
pub struct CallStream<Request, Response>(Mutex<Option<OpenStream<Request, Response>>>);

struct OpenStream<Request, Response> {
    messages: mpsc::Sender<CallMessage<Request>>,
    replies: HashMap<u64, oneshot::Sender<Response>>,
}

impl<Request, Response> Default for CallStream<Request, Response> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<Request: Send + 'static, Response> CallStream<Request, Response> {
    /// Opens a stream with `open` and carries calls until that stream ends. Only one such future
    /// may exist at a time.
    pub async fn run_stream<Opening, Responses, Error>(
        &self,
        open: impl FnOnce(stream::BoxStream<'static, CallMessage<Request>>) -> Opening,
    ) where
        Opening: Future<Output = Result<Responses, Error>>,
        Responses: Stream<Item = Result<(u64, Response), Error>> + Unpin,
    {
        let (messages, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
        let requests = stream::poll_fn(move |context| receiver.poll_recv(context));
        let Ok(mut responses) = open(requests.boxed()).await else {
            return;
        };
        let replies = HashMap::new();
        *self.0.lock() = Some(OpenStream { messages, replies });
        while let Some(Ok((call_id, response))) = responses.next().await {
            let mut stream = self.0.lock();
            let reply = stream
                .as_mut()
                .and_then(|open| open.replies.remove(&call_id));
            drop(stream);
            if let Some(reply) = reply {
                let _ = reply.send(response);
            }
        }
        *self.0.lock() = None;
    }

    /// Returns `Err(request)`, unsent, if no stream is open or its queue is full. `Ok(None)` means
    /// that the stream ended and the outcome is unknown. Dropping the future cancels the call.
    pub async fn send_call(&self, request: Request) -> Result<Option<Response>, Request> {
        static NEXT_CALL_ID: AtomicU64 = AtomicU64::new(0);
        let call_id = NEXT_CALL_ID.fetch_add(1, Ordering::Relaxed);
        let (reply, response) = oneshot::channel();
        {
            let mut stream = self.0.lock();
            let Some(open) = stream.as_mut() else {
                return Err(request);
            };
            let Ok(permit) = open.messages.try_reserve() else {
                return Err(request);
            };
            open.replies.insert(call_id, reply);
            permit.send((call_id, Some(request)));
        }
        let _cancellation = Cancellation(self, call_id);
        Ok(response.await.ok())
    }
}

struct Cancellation<'a, Request, Response>(&'a CallStream<Request, Response>, u64);

impl<Request, Response> Drop for Cancellation<'_, Request, Response> {
    fn drop(&mut self) {
        let Self(stream, call_id) = *self;
        if let Some(open) = &mut *stream.0.lock()
            && open.replies.remove(&call_id).is_some()
        {
            // If the queue is full, the call runs on and its response is discarded.
            let _ = open.messages.try_send((call_id, None));
        }
    }
}

/// Returns the responses to `messages`. The end of either stream cancels the unfinished calls.
pub fn serve_calls<Request, Call: Future>(
    mut messages: impl Stream<Item = CallMessage<Request>> + Unpin,
    start_call: impl Fn(Request) -> Call,
) -> impl Stream<Item = (u64, Call::Output)> {
    let mut calls = FuturesUnordered::new();
    let mut abort_handles = HashMap::<u64, AbortHandle>::new();
    stream::poll_fn(move |context| {
        while let Poll::Ready(message) = messages.poll_next_unpin(context) {
            match message {
                None => return Poll::Ready(None),
                Some((call_id, Some(request))) => {
                    let (call, abort_handle) = abortable(start_call(request));
                    abort_handles.insert(call_id, abort_handle);
                    calls.push(call.map(move |result| (call_id, result)));
                }
                Some((call_id, None)) => abort_handles.get(&call_id).map_or((), AbortHandle::abort),
            }
        }
        while let Poll::Ready(Some((call_id, result))) = calls.poll_next_unpin(context) {
            abort_handles.remove(&call_id);
            if let Ok(response) = result {
                return Poll::Ready(Some((call_id, response)));
            }
        }
        Poll::Pending
    })
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    /// Each call returns the value that the test sends to it.
    type TestStream = CallStream<oneshot::Receiver<u8>, u8>;

    async fn run_until_stopped(calls: &TestStream, stop: oneshot::Receiver<()>) {
        let open = |messages| async {
            let responses = serve_calls(messages, |value: oneshot::Receiver<u8>| value);
            let responses = responses.map(|(call_id, result)| result.map(|value| (call_id, value)));
            Ok(responses.take_until(stop))
        };
        calls.run_stream(open).await;
    }

    #[tokio::test]
    async fn calls_finish_in_any_order_and_end_with_their_caller_or_their_stream() {
        let calls = TestStream::default();
        assert!(calls.send_call(oneshot::channel().1).await.is_err());
        let (stop, stopped) = oneshot::channel();
        let mut stream = pin!(run_until_stopped(&calls, stopped));
        assert!(poll!(&mut stream).is_pending());
        let [mut lost, mut cancelled, mut answered] = [(); 3].map(|()| {
            let (value, request) = oneshot::channel();
            (value, Box::pin(calls.send_call(request)))
        });
        for (_, call) in [&mut lost, &mut cancelled, &mut answered] {
            assert!(poll!(call).is_pending());
        }
        answered.0.send(7).unwrap();
        drop(cancelled.1);
        tokio::select! {
            () = &mut stream => panic!("the stream ended early"),
            (result, ()) = futures::future::join(answered.1, cancelled.0.closed()) => {
                assert_eq!(result.unwrap(), Some(7));
            }
        }

        drop(stop);
        stream.await;
        assert_eq!(lost.1.await.unwrap(), None);
        assert!(lost.0.is_closed());
        assert!(calls.send_call(oneshot::channel().1).await.is_err());
    }
}
