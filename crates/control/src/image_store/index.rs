//! The store's index in the database. Concurrent transfers share its commits.

use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, IndexChange, Keys};
use clonesafe_image::StoreError;
use clonesafe_transport::{BatchLimits, Batcher, ExtraBatches};
use tokio::time::Instant;

/// The database serializes the batches, and routing needs the other connections.
const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 256,
    max_bytes: usize::MAX,
    max_in_flight: 1,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 16_384,
};
/// Outlasts a failover, and is below the timeout of a host's call to the store.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct Index {
    pub database: Database,
    pub keys: Keys,
    changes: Batcher<IndexChange, Result<bool, DatabaseError>>,
}

impl Index {
    pub fn spawn_batcher(database: Database, keys: Keys) -> Self {
        let writer = database.clone();
        let changes = Batcher::spawn(BATCH_LIMITS, move |changes| {
            send_batch(writer.clone(), changes)
        });
        Self {
            database,
            keys,
            changes,
        }
    }

    /// Returns the result of `change` once it is durable.
    pub async fn apply_change(&self, change: IndexChange) -> Result<bool, StoreError> {
        let result = self
            .changes
            .submit_item(change, 0, Instant::now() + CHANGE_TIMEOUT)
            .await;
        let result = result.map_err(|error| {
            StoreError::Unavailable(format!("the database did not update the index: {error}"))
        });
        result?.map_err(convert_database_error)
    }
}

async fn send_batch(
    database: Database,
    changes: Vec<IndexChange>,
) -> Vec<Result<bool, DatabaseError>> {
    let change_count = changes.len();
    match database.change_image_index(changes).await {
        Ok(results) => results.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error); change_count],
    }
}

pub(super) fn convert_database_error(error: DatabaseError) -> StoreError {
    StoreError::Unavailable(error.to_string())
}
