//! The messages that a gateway sends after the request of a streamed call.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use clonesafe_protocol::rpc::invoke_call::Message;
use clonesafe_protocol::rpc::{CommitResult, InvokeCall, InvokeRequest};
use clonesafe_transport::CallMessage;
use parking_lot::Mutex;
use tokio::sync::oneshot;

type SendersByCall = Mutex<HashMap<u64, Senders>>;

/// The calls of one stream. Dropping it closes their links.
#[derive(Default)]
pub struct LinkTable(Arc<SendersByCall>);

struct Senders {
    lookup_miss: Option<oneshot::Sender<()>>,
    commit_result: oneshot::Sender<CommitResult>,
    /// Dropped while the table is not locked.
    guard: Option<Box<dyn Send>>,
}

/// Each receiver fails once the call is cancelled.
pub struct GatewayLink {
    /// Present until the gateway has found that the request ID is not committed.
    pub lookup_miss: Option<oneshot::Receiver<()>>,
    pub accepts_execution: bool,
    pub commit_result: oneshot::Receiver<CommitResult>,
    call_id: u64,
    table: Weak<SendersByCall>,
}

impl LinkTable {
    /// Delivers a later message to its link. Returns a request with its link, or a cancellation.
    pub fn route_message(
        &self,
        call: InvokeCall,
    ) -> Option<CallMessage<(InvokeRequest, GatewayLink)>> {
        let call_id = call.call_id;
        match call.message {
            Some(Message::Request(request)) => {
                let (miss_sender, lookup_miss) =
                    request.awaits_lookup.then(oneshot::channel).unzip();
                let (result_sender, commit_result) = oneshot::channel();
                self.0.lock().insert(
                    call_id,
                    Senders {
                        lookup_miss: miss_sender,
                        commit_result: result_sender,
                        guard: None,
                    },
                );
                let link = GatewayLink {
                    lookup_miss,
                    accepts_execution: request.accepts_execution,
                    commit_result,
                    call_id,
                    table: Arc::downgrade(&self.0),
                };
                return Some((call_id, Some((request, link))));
            }
            None => {
                remove_senders(&self.0, call_id);
                return Some((call_id, None));
            }
            Some(Message::LookupMissed(_)) => self
                .0
                .lock()
                .get_mut(&call_id)?
                .lookup_miss
                .take()?
                .send(())
                .ok()?,
            Some(Message::CommitResult(result)) => remove_senders(&self.0, call_id)?
                .commit_result
                .send(result)
                .ok()?,
        }
        None
    }
}

fn remove_senders(table: &SendersByCall, call_id: u64) -> Option<Senders> {
    table.lock().remove(&call_id)
}

impl GatewayLink {
    /// Drops `guard` when the call ends, and so before the stream's next message is read.
    pub fn attach_guard(&self, guard: impl Send + 'static) {
        if let Some(table) = self.table.upgrade()
            && let Some(senders) = table.lock().get_mut(&self.call_id)
        {
            senders.guard = Some(Box::new(guard));
        }
    }
}

impl Drop for GatewayLink {
    fn drop(&mut self) {
        if let Some(table) = self.table.upgrade() {
            remove_senders(&table, self.call_id);
        }
    }
}
