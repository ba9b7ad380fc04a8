//! What this crate needs from a gateway's invoke path.

use std::sync::Arc;

use bytes::Bytes;
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::rpc::{MessageConfig, RequestKey};
use futures::future::try_join_all;
use tokio::time::timeout;

use crate::store::{CALL_TIMEOUT, Store};
use crate::{MessageError, Relay};

#[derive(Clone)]
pub struct Message {
    /// Its attempt ID is the message's ID.
    pub key: RequestKey,
    /// A version number.
    pub qualifier: Option<u32>,
    pub payload: Bytes,
}

/// How a committed request relates to the key that was looked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Commit {
    Same { attempt_id: u64 },
    OtherPayload,
    OtherCaller,
}

/// The outcome of one attempt to deliver a message.
#[derive(Debug)]
pub enum Delivery {
    /// The request ID is committed, by this attempt or by another.
    Committed(Commit),
    /// The error document of a handler that failed, crashed or timed out.
    FunctionError(Bytes),
    /// The function or the version does not exist.
    TargetNotFound,
    /// No handler ran.
    Refused,
    /// A dependency failed. The attempt may have committed.
    Unavailable,
}

#[derive(Clone, Copy)]
pub struct QueuePolicy {
    pub config: MessageConfig,
    pub is_paused: bool,
    /// The number of the current version if it is revoked. `config` is then not its own.
    pub revoked_number: Option<u32>,
}

#[tonic::async_trait]
pub trait Gateway: Send + Sync {
    fn count_cells(&self) -> usize;

    fn get_relay(&self, cell_index: usize) -> &Relay;

    /// Returns false once the cell's database has been silent for longer than a failover.
    fn is_database_reachable(&self, cell_index: usize) -> bool;

    /// Returns whether the gateway reaches the cell's database, ledger and hosts.
    fn is_cell_reachable(&self, cell_index: usize) -> bool;

    fn get_policy(&self, cell_index: usize, function_name: &str) -> QueuePolicy;

    /// Returns the only cell that can commit the request. It places a function that has no placement yet.
    async fn find_cell_index(&self, key: &RequestKey) -> Result<usize, MessageError>;

    /// Returns the cells that can commit requests of the function, if it has been placed.
    async fn find_placement(&self, function_name: &str) -> Result<Option<Placement>, MessageError>;

    /// Sets the digests of the key to those of the payload.
    async fn compute_digests(&self, message: &mut Message) -> Result<(), MessageError>;

    async fn find_commit(
        &self,
        cell_index: usize,
        key: RequestKey,
    ) -> Result<Option<Commit>, MessageError>;

    async fn deliver_message(&self, cell_index: usize, message: Message) -> Delivery;
}

/// The messages and feeds of all cells.
#[derive(Clone)]
pub struct Messages {
    pub(crate) gateway: Arc<dyn Gateway>,
}

impl Messages {
    pub fn new(gateway: Arc<dyn Gateway>) -> Self {
        Self { gateway }
    }

    pub(crate) async fn open_store(&self, cell_index: usize) -> Result<&Store, MessageError> {
        let relay = self.gateway.get_relay(cell_index);
        if let Some(store) = relay.store.get() {
            return Ok(store);
        }
        relay.store_signal.notify_one();
        let store = timeout(CALL_TIMEOUT, relay.store.wait()).await;
        store.map_err(|_| {
            MessageError::Unavailable(
                "the gateway cannot open its database connections for messages".to_owned(),
            )
        })
    }

    pub(crate) async fn open_all_stores(&self) -> Result<Vec<&Store>, MessageError> {
        try_join_all((0..self.gateway.count_cells()).map(|index| self.open_store(index))).await
    }
}
