//! The versions outside the routing table: qualifiers that name them, and replays of their requests.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, StoredVersion};
use clonesafe_faults::is_injected;
use clonesafe_transport::{BatchLimits, Batcher, ExtraBatches};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::error::{VersionError, require_published};
use crate::admission::MAX_REQUEST_COUNT;
use crate::routing::{RoutingTable, Selection, Target};

/// How long hosts hold a version without traffic after its deployment or its last request.
pub const QUALIFIER_RETENTION: Duration = Duration::from_secs(600);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CACHED_NUMBER_COUNT: usize = 4096;
/// Bounds the rate of the queries that qualifiers cause, whatever the rate of requests.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(10);

/// A function's name and a version number.
type VersionKey = (String, u32);
/// The versions that one batch found, or `None` if its query failed.
type FoundVersions = Option<Arc<HashMap<VersionKey, StoredVersion>>>;

#[derive(Default)]
pub struct VersionDirectory {
    /// The versions that qualifiers have named since the last renewal.
    qualified_version_ids: Mutex<HashSet<u64>>,
    batcher: OnceLock<Batcher<VersionKey, FoundVersions>>,
    /// These locks are held across queries, so that a burst of requests occupies one connection.
    activation_lock: tokio::sync::Mutex<()>,
    numbers_by_id: tokio::sync::Mutex<HashMap<u64, u32>>,
}

impl VersionDirectory {
    pub fn record_qualifier(&self, version_id: u64) {
        self.qualified_version_ids.lock().insert(version_id);
    }

    /// Returns the ID of the published version `key`, or `None` if the database is unavailable.
    pub async fn find_version_id(
        &self,
        database: &Database,
        key: VersionKey,
        deadline: Instant,
    ) -> Option<Result<u64, VersionError>> {
        let batcher = self.batcher.get_or_init(|| spawn_batcher(database.clone()));
        let versions = batcher.submit_item(key.clone(), 0, deadline).await.ok()??;
        Some(require_published(versions.get(&key), &key.0, key.1).map(|version| version.version_id))
    }

    /// Adds `version_id`, which `target` names, to the routing table, and has the hosts load it.
    pub async fn activate_version(
        &self,
        database: &Database,
        routing: &RoutingTable,
        target: Target<'_>,
        version_id: u64,
    ) -> Result<(), DatabaseError> {
        let _guard = self.activation_lock.lock().await;
        if matches!(
            routing.get_cached_route(target),
            Some(Selection::InactiveVersion)
        ) {
            database
                .retain_version(version_id, QUALIFIER_RETENTION)
                .await?;
            routing.request_refresh().await;
        }
        Ok(())
    }

    pub async fn find_version_number(&self, database: &Database, version_id: u64) -> Option<u32> {
        let mut numbers = self.numbers_by_id.lock().await;
        if let Some(&number) = numbers.get(&version_id) {
            return Some(number);
        }
        let number = database.get_version(version_id).await.ok()??.version.number;
        if numbers.len() == MAX_CACHED_NUMBER_COUNT {
            numbers.clear();
        }
        numbers.insert(version_id, number);
        Some(number)
    }

    /// Keeps the versions that qualifiers name active, and releases those whose retention is over.
    pub async fn maintain_retentions(&self, database: &Database) -> Infallible {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            if let Err(error) = self.update_retentions(database).await {
                tracing::warn!(%error, "cannot update the retention of versions");
            }
        }
    }

    async fn update_retentions(&self, database: &Database) -> Result<(), DatabaseError> {
        let version_ids = std::mem::take(&mut *self.qualified_version_ids.lock());
        for version_id in version_ids {
            database
                .retain_version(version_id, QUALIFIER_RETENTION)
                .await?;
        }
        database.release_versions().await
    }
}

fn spawn_batcher(database: Database) -> Batcher<VersionKey, FoundVersions> {
    let limits = BatchLimits {
        max_items: if is_injected("skip_qualifier_batching") {
            1
        } else {
            MAX_REQUEST_COUNT
        },
        max_bytes: usize::MAX,
        max_in_flight: 1,
        extra_batches: ExtraBatches::NONE,
        queue_capacity: MAX_REQUEST_COUNT,
    };
    Batcher::spawn(limits, move |keys| query_versions(database.clone(), keys))
}

async fn query_versions(database: Database, keys: Vec<VersionKey>) -> Vec<FoundVersions> {
    let (result, ()) = tokio::join!(database.find_versions(&keys), sleep(MIN_QUERY_INTERVAL));
    let create_entry = |stored: StoredVersion| {
        (
            (stored.version.function_name.clone(), stored.version.number),
            stored,
        )
    };
    let versions = result
        .ok()
        .map(|versions| Arc::new(versions.into_iter().map(create_entry).collect()));
    vec![versions; keys.len()]
}
