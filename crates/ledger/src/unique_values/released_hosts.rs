//! Checks the commits of hosts of release 0.1.0, which send neither `unique_fields` nor an attempt ID.

use std::collections::HashMap;

use clonesafe_database::{Database, DatabaseError};
use clonesafe_protocol::rpc::{CommitItem, CommitResult, CommitStatus};
use parking_lot::Mutex;

/// Bounds the cache. Hosts run far fewer versions at a time.
const MAX_VERSION_COUNT: usize = 4096;

/// The `unique_fields` of versions, which never change.
#[derive(Default)]
pub(crate) struct PointerCache(Mutex<HashMap<u64, Vec<String>>>);

impl PointerCache {
    /// Gives `item` the `unique_fields` of its version if its host may have omitted them, and returns
    /// whether it did.
    pub(crate) async fn add_pointers(
        &self,
        database: &Database,
        item: &mut CommitItem,
    ) -> Result<bool, DatabaseError> {
        let (Some(key), Some(response)) = (&item.key, &item.response) else {
            return Ok(false);
        };
        if key.attempt_id != 0 || !item.unique_fields.is_empty() {
            return Ok(false);
        }
        let version_id = response.version_id;
        let cached_pointers = self.0.lock().get(&version_id).cloned();
        if let Some(pointers) = cached_pointers {
            item.unique_fields = pointers;
        } else if let Some(stored) = database.get_version(version_id).await? {
            item.unique_fields = stored.version.config.unwrap_or_default().unique_fields;
            let mut cache = self.0.lock();
            if cache.len() >= MAX_VERSION_COUNT {
                cache.clear();
            }
            cache.insert(version_id, item.unique_fields.clone());
        }
        Ok(true)
    }
}

/// Such a host does not know `RepeatedValue`. For `Fenced`, it too ends the worker and lets the gateway
/// run the request again.
pub(crate) fn convert_result(result: &mut CommitResult) {
    if result.status() == CommitStatus::RepeatedValue {
        let pointer = &result.message;
        tracing::error!(
            pointer,
            "a worker of a host of release 0.1.0 repeated a unique value"
        );
        result.set_status(CommitStatus::Fenced);
    }
}
