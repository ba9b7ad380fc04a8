//! The versions outside the routing table: qualifiers that name them, and replays of their requests.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::VersionError;
use super::state::require_published;
use crate::routing::{RoutingTable, Selection, Target};

/// How long hosts hold a version without traffic after its deployment or its last request.
pub const QUALIFIER_RETENTION: Duration = Duration::from_secs(600);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CACHED_NUMBER_COUNT: usize = 4096;

#[derive(Default)]
pub struct VersionDirectory {
    /// The versions that qualifiers have named since the last renewal.
    qualified_version_ids: Mutex<HashSet<u64>>,
    /// These locks are held across queries, so that a burst of requests occupies one connection.
    activation_lock: tokio::sync::Mutex<()>,
    numbers_by_id: tokio::sync::Mutex<HashMap<u64, u32>>,
}

impl VersionDirectory {
    pub fn record_qualifier(&self, version_id: u64) {
        self.qualified_version_ids.lock().insert(version_id);
    }

    /// Adds the version that `target` names to the routing table, and has the hosts load it.
    pub async fn activate_version(
        &self,
        database: &Database,
        routing: &RoutingTable,
        target: Target<'_>,
    ) -> Result<(), VersionError> {
        let _guard = self.activation_lock.lock().await;
        let selection = routing.get_cached_route(target);
        if let (Some(Selection::InactiveVersion), Some(number)) = (selection, target.qualifier) {
            let stored = database.find_version(target.function_name, number).await?;
            let version = require_published(stored.as_ref(), target.function_name, number)?;
            database
                .retain_version(version.version_id, QUALIFIER_RETENTION)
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
