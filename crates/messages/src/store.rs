//! The connections and batches of one cell's messages. A gateway opens them at their first use.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys, Parameters, parameters};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use futures::TryFutureExt;
use tokio::sync::Semaphore;

use crate::MessageError;
use crate::cancellations::{TargetState, search_cancellations, search_targets};
use crate::enqueue::{self, EpochCache, NewRow, StoredRow};
use crate::outbox::{self, OutboxKey};
use crate::receipts::{self, ForwardedRow, Reception, Source};
use crate::repeated_calls::{self, Origins};
use crate::settlement::{self, Settlement};
use crate::source_cells::SourceCache;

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
    pub source_cache: SourceCache,
    /// Bounds the statements of listings and feed reads.
    pub reader_permits: Semaphore,
    pub insertions: Batches<NewRow, Option<StoredRow>>,
    pub lookups: Batches<RequestKey, Option<StoredRow>>,
    pub settlements: Batches<Settlement, ()>,
    /// Each returns the request IDs of the lost calls that its message repeats.
    pub cancellations: Batches<RequestKey, Vec<String>>,
    /// For deliveries in other cells. They have a barrier, because a deposed primary lacks acknowledged rows.
    pub source_searches: Batches<RequestKey, bool>,
    /// For deliveries in this cell, whose commit fences a cancellation that the search has missed.
    pub target_searches: Batches<RequestKey, TargetState>,
    pub outbox_deletions: Batches<OutboxKey, ()>,
    pub compared_rows: Batches<OutboxKey, ()>,
    pub forwarded_rows: Batches<ForwardedRow, ()>,
    pub receipts: Batches<(RequestKey, Source), ()>,
    pub receipt_searches: Batches<RequestKey, Reception>,
    pub origin_searches: Batches<(RequestKey, Source), Origins>,
}

impl Store {
    pub async fn connect(shared_database: &Database, keys: &Keys) -> Result<Self, MessageError> {
        let database = shared_database.connect_other_pool(CONNECTION_COUNT).await?;
        let procedure = database.resolve_procedure("enqueue_messages_v2", &enqueue::MUTATIONS);
        let procedure = procedure.await?;
        Ok(Self {
            keys: keys.clone(),
            epoch_cache: EpochCache::default(),
            source_cache: SourceCache::default(),
            reader_permits: Semaphore::new(MAX_READER_COUNT),
            insertions: Batches::new_with_keys(&database, keys, move |database, ring, rows| {
                enqueue::insert_rows(database, ring, procedure.clone(), rows)
            }),
            lookups: Batches::new(&database.with_barrier(), enqueue::look_up_rows),
            settlements: Batches::new(&database, settlement::write_settlements),
            cancellations: Batches::new(&database, outbox::write_cancellations),
            source_searches: Batches::new(
                &database.with_barrier().without_marker_sync(),
                search_cancellations,
            ),
            target_searches: Batches::new(&database, search_targets),
            outbox_deletions: Batches::new(&database, outbox::delete_rows),
            compared_rows: Batches::new(&database, outbox::mark_compared_rows),
            forwarded_rows: Batches::new(&database, receipts::retain_rows),
            receipts: Batches::new_with_keys(&database, keys, receipts::write_receipts),
            receipt_searches: Batches::new(
                &database.with_barrier().without_marker_sync(),
                receipts::search_receipts,
            ),
            origin_searches: Batches::new_with_keys(
                &database.with_barrier().without_marker_sync(),
                keys,
                repeated_calls::search_origins,
            ),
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

    fn new_with_keys<Outputs>(
        database: &Database,
        keys: &Keys,
        send_batch: impl Fn(Database, Arc<KeyRing>, Vec<Item>) -> Outputs + Send + 'static,
    ) -> Self
    where
        Outputs: Future<Output = Result<Vec<Output>, DatabaseError>> + Send + 'static,
    {
        let keys = keys.clone();
        Self::new(database, move |database, items| {
            send_batch(database, keys.get_ring(), items)
        })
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

/// Returns the function names and the request IDs of `keys`.
pub(crate) fn build_key_parameters(keys: &[RequestKey]) -> Parameters {
    parameters![
        collect_column(keys, |key| key.function_name.clone()),
        collect_column(keys, |key| key.request_id.clone()),
    ]
}
