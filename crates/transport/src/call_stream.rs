//! Concurrent calls over one bidirectional stream.
//!
//! A unary call costs headers, trailers and several tasks on each side. On a stream, the calls that
//! are ready together share one frame and one wakeup.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;

use futures::future::{AbortHandle, Fuse, abortable};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

const QUEUE_CAPACITY: usize = 4096;

/// It travels with its call ID.
pub enum CallMessage<Request> {
    Start(Request),
    /// Starts a call that may have no effect before [`Self::Confirm`].
    Speculate(Request),
    Confirm,
    Cancel,
}

impl<Request> CallMessage<Request> {
    /// For a protocol without speculation, in which a message without a request cancels its call.
    pub fn from_request(request: Option<Request>) -> Self {
        request.map_or(Self::Cancel, Self::Start)
    }

    /// The inverse of [`Self::from_request`].
    pub fn into_request(self) -> Option<Request> {
        match self {
            Self::Start(request) => Some(request),
            _ => None,
        }
    }
}

/// The serving side's view of [`CallMessage::Confirm`]. The default is confirmed.
#[derive(Default)]
pub struct Confirmation(Option<Fuse<oneshot::Receiver<()>>>);

impl Confirmation {
    pub fn is_pending(&self) -> bool {
        self.0.is_some()
    }

    /// Returns false if the call is cancelled, or is unconfirmed at `deadline`. Cancel-safe.
    pub async fn wait_until(&mut self, deadline: Instant) -> bool {
        if let Some(receiver) = &mut self.0
            && let Ok(Ok(())) = timeout_at(deadline, receiver).await
        {
            self.0 = None;
        }
        !self.is_pending()
    }
}

/// The calling side, which outlives the streams that it uses in turn.
pub struct CallStream<Request, Response>(Mutex<Option<OpenStream<Request, Response>>>);

struct OpenStream<Request, Response> {
    messages: mpsc::Sender<(u64, CallMessage<Request>)>,
    accepts_speculation: bool,
    replies: HashMap<u64, oneshot::Sender<Response>>,
}

impl<Request, Response> Default for CallStream<Request, Response> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<Request: Send + 'static, Response> CallStream<Request, Response> {
    /// Opens a stream with `open` and carries calls until that stream ends. Only one such future
    /// may exist at a time. `open` also returns whether the peer serves speculative calls.
    pub async fn run_stream<Opening, Responses, Error>(
        &self,
        open: impl FnOnce(stream::BoxStream<'static, (u64, CallMessage<Request>)>) -> Opening,
    ) where
        Opening: Future<Output = Result<(Responses, bool), Error>>,
        Responses: Stream<Item = Result<(u64, Response), Error>> + Unpin,
    {
        let (messages, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
        let requests = stream::poll_fn(move |context| receiver.poll_recv(context));
        let Ok((mut responses, accepts_speculation)) = open(requests.boxed()).await else {
            return;
        };
        let replies = HashMap::new();
        *self.0.lock() = Some(OpenStream {
            messages,
            accepts_speculation,
            replies,
        });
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

    /// [`Self::start_call`] and then [`StreamedCall::receive_response`].
    pub async fn send_call(
        self: &Arc<Self>,
        request: Request,
    ) -> Result<Option<Response>, Request> {
        let call = self.start_call(request, false)?;
        Ok(call.receive_response().await)
    }

    /// Returns `Err(request)`, unsent, if no suitable stream is open or its queue is full.
    pub fn start_call(
        self: &Arc<Self>,
        request: Request,
        is_speculative: bool,
    ) -> Result<StreamedCall<Request, Response>, Request> {
        static NEXT_CALL_ID: AtomicU64 = AtomicU64::new(0);
        let call_id = NEXT_CALL_ID.fetch_add(1, Ordering::Relaxed);
        let (reply, response) = oneshot::channel();
        let mut stream = self.0.lock();
        let Some(open) = stream
            .as_mut()
            .filter(|open| open.accepts_speculation || !is_speculative)
        else {
            return Err(request);
        };
        let Ok(permit) = open.messages.try_reserve() else {
            return Err(request);
        };
        open.replies.insert(call_id, reply);
        permit.send(match is_speculative {
            true => (call_id, CallMessage::Speculate(request)),
            false => (call_id, CallMessage::Start(request)),
        });
        Ok(StreamedCall {
            stream: Arc::clone(self),
            call_id,
            response,
        })
    }
}

/// Dropping it cancels the call.
pub struct StreamedCall<Request, Response> {
    stream: Arc<CallStream<Request, Response>>,
    call_id: u64,
    response: oneshot::Receiver<Response>,
}

impl<Request, Response> StreamedCall<Request, Response> {
    /// Returns false, with nothing sent, if the call or its stream has ended, or the queue is full.
    pub fn confirm_call(&self) -> bool {
        self.stream.0.lock().as_ref().is_some_and(|open| {
            open.replies.contains_key(&self.call_id)
                && open
                    .messages
                    .try_send((self.call_id, CallMessage::Confirm))
                    .is_ok()
        })
    }

    /// `None` means that the stream ended and the outcome is unknown.
    pub async fn receive_response(mut self) -> Option<Response> {
        (&mut self.response).await.ok()
    }
}

impl<Request, Response> Drop for StreamedCall<Request, Response> {
    fn drop(&mut self) {
        if !self.response.is_terminated()
            && let Some(open) = &mut *self.stream.0.lock()
            && open.replies.remove(&self.call_id).is_some()
        {
            // If the queue is full, the call runs on and its response is discarded.
            let _ = open.messages.try_send((self.call_id, CallMessage::Cancel));
        }
    }
}

/// Returns the responses to `messages`. The end of either stream cancels the unfinished calls.
pub fn serve_calls<Request, Call: Future>(
    mut messages: impl Stream<Item = (u64, CallMessage<Request>)> + Unpin,
    start_call: impl Fn(Request, Confirmation) -> Call,
) -> impl Stream<Item = (u64, Call::Output)> {
    let mut calls = FuturesUnordered::new();
    let mut handles = HashMap::<u64, (AbortHandle, Option<oneshot::Sender<()>>)>::new();
    stream::poll_fn(move |context| {
        while let Poll::Ready(message) = messages.poll_next_unpin(context) {
            let Some((call_id, message)) = message else {
                return Poll::Ready(None);
            };
            let is_speculative = matches!(message, CallMessage::Speculate(_));
            match message {
                CallMessage::Start(request) | CallMessage::Speculate(request) => {
                    let is_pending =
                        is_speculative && !clonesafe_faults::is_injected("run_before_lookup");
                    let (sender, receiver) = is_pending.then(oneshot::channel).unzip();
                    let confirmation = Confirmation(receiver.map(FutureExt::fuse));
                    let (call, abort_handle) = abortable(start_call(request, confirmation));
                    handles.insert(call_id, (abort_handle, sender));
                    calls.push(call.map(move |result| (call_id, result)));
                }
                CallMessage::Confirm => {
                    if let Some(sender) =
                        handles.get_mut(&call_id).and_then(|handle| handle.1.take())
                    {
                        let _ = sender.send(());
                    }
                }
                CallMessage::Cancel => {
                    if let Some((abort_handle, _)) = handles.remove(&call_id) {
                        abort_handle.abort();
                    }
                }
            }
        }
        while let Poll::Ready(Some((call_id, result))) = calls.poll_next_unpin(context) {
            handles.remove(&call_id);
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
            let responses = serve_calls(messages, |value: oneshot::Receiver<u8>, _| value);
            let responses = responses.map(|(call_id, result)| result.map(|value| (call_id, value)));
            Ok((responses.take_until(stop), false))
        };
        calls.run_stream(open).await;
    }

    #[tokio::test]
    async fn calls_finish_in_any_order_and_end_with_their_caller_or_their_stream() {
        let calls = Arc::new(TestStream::default());
        assert!(calls.send_call(oneshot::channel().1).await.is_err());
        let (stop, stopped) = oneshot::channel();
        let mut stream = pin!(run_until_stopped(&calls, stopped));
        assert!(poll!(&mut stream).is_pending());
        assert!(calls.start_call(oneshot::channel().1, true).is_err());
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
