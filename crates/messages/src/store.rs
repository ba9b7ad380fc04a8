//! The connections and batches of one cell's messages. A gateway opens them at their first use.

use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use futures::TryFutureExt;
use tokio::sync::Semaphore;

use crate::MessageError;
use crate::enqueue::{self, EpochCache, NewRow, StoredRow};
use crate::outbox::{self, OutboxKey};
use crate::settlement::{self, Settlement};
use crate::webhooks::endpoint::{Endpoint, EndpointKey, read_endpoints};

/// Shorter than the tolerance of `clonesafe.get_confirmed_time`, since a resent call keeps its time.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(7);
/// The payloads that one call reads. It exceeds the largest payload.
pub(crate) const MAX_READ_BYTES: i64 = 4 * 1024 * 1024;
/// Apart from those of the management API, which a backlog must not delay.
const CONNECTION_COUNT: usize = 6;
/// Leaves the other connections to the relay.
const MAX_READER_COUNT: usize = 2;

const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 512,
    max_bytes: 1024 * 1024,
    max_in_flight: 2,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 65_536,
};

pub(crate) struct Store {
    pub database: Database,
    pub keys: Keys,
    pub epoch_cache: EpochCache,
    /// Bounds the statements of listings and feed reads.
    pub reader_permits: Semaphore,
    pub insertions: Batches<NewRow, Option<StoredRow>>,
    pub settlements: Batches<Settlement, ()>,
    pub cancellations: Batches<RequestKey, ()>,
    pub outbox_deletions: Batches<OutboxKey, ()>,
    pub endpoint_reads: Batches<EndpointKey, Option<Endpoint>>,
}

impl Store {
    pub async fn connect(shared_database: &Database, keys: &Keys) -> Result<Self, MessageError> {
        let database = shared_database.connect_other_pool(CONNECTION_COUNT).await?;
        let procedure = database.resolve_procedure("enqueue_messages", &enqueue::MUTATIONS);
        let procedure = procedure.await?;
        Ok(Self {
            keys: keys.clone(),
            epoch_cache: EpochCache::default(),
            reader_permits: Semaphore::new(MAX_READER_COUNT),
            insertions: Batches::new(&database, move |database, rows| {
                enqueue::insert_rows(database, procedure.clone(), rows)
            }),
            settlements: Batches::new(&database, settlement::write_settlements),
            cancellations: Batches::new(&database, outbox::write_cancellations),
            outbox_deletions: Batches::new(&database, outbox::delete_rows),
            endpoint_reads: Batches::new(&database, |database, keys| {
                read_endpoints(database, keys, CALL_TIMEOUT)
            }),
            database,
        })
    }
}

pub(crate) struct Batches<Item, Output>(GroupBatcher<Item, Output>);

impl<Item: Send + 'static, Output: Send + 'static> Batches<Item, Output> {
    fn new<Outputs>(
        database: &Database,
        send_batch: impl Fn(Database, Vec<Item>) -> Outputs + Send + 'static,
    ) -> Self
    where
        Outputs: Future<Output = Result<Vec<Output>, DatabaseError>> + Send + 'static,
    {
        let database = database.clone();
        Self(GroupBatcher::spawn(BATCH_LIMITS, move |items| {
            send_batch(database.clone(), items).err_into()
        }))
    }

    pub async fn submit_item(&self, item: Item, byte_count: usize) -> Result<Output, MessageError> {
        match self
            .0
            .submit_group(vec![item], byte_count, CALL_TIMEOUT)
            .await
        {
            Ok(mut outputs) => Ok(outputs.remove(0)),
            Err(status) => Err(MessageError::Unavailable(status.message().to_owned())),
        }
    }
}

/// Returns one array parameter of a batch.
pub(crate) fn collect_column<Item, Value>(
    items: &[Item],
    get_value: impl Fn(&Item) -> Value,
) -> Vec<Value> {
    items.iter().map(get_value).collect()
}
