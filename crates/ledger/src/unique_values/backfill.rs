//! Indexes the unique values of requests that passed through a node of the previous release.

use std::collections::{BTreeSet, HashMap};
use std::time::SystemTime;

use clonesafe_database::{Database, DatabaseError, Keys, Row, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::keys::KeyError;

use super::hash_unique_values;
use crate::CALL_TIMEOUT;

/// A commit that repeats one of a page's values waits for that page, so each one is small.
const PAGE_ROW_COUNT: i32 = 250;
const PAGE_BYTES: i64 = 1024 * 1024;

/// Indexes the newest queued requests or refills the queue, and returns whether it progressed.
pub(crate) async fn backfill_page(database: &Database, keys: &Keys) -> Result<bool, DatabaseError> {
    let sql = "SELECT * FROM clonesafe.list_backfill_requests($1, $2)";
    let parameters = parameters![PAGE_ROW_COUNT, PAGE_BYTES];
    let rows = database.query_rows(sql, parameters, CALL_TIMEOUT).await?;
    if rows.is_empty() {
        let sql = "CALL clonesafe.refill_backfill_queue($1)";
        let rows = database.query_rows(sql, parameters![PAGE_ROW_COUNT], CALL_TIMEOUT);
        return Ok(rows.await?[0].get("is_refilled"));
    }
    let mut unique_fields = HashMap::new();
    for version_id in BTreeSet::from_iter(rows.iter().filter_map(get_version_id)) {
        let stored = database.get_version(version_id).await?;
        let config = stored.and_then(|stored| stored.version.config);
        unique_fields.extend(config.map(|config| (version_id, config.unique_fields)));
    }

    let keys = keys.get_ring();
    let (mut value_hashes, mut value_ticks) = (Vec::new(), Vec::<i32>::new());
    for row in rows.iter().filter(|_| !is_injected("skip_backfill")) {
        let Some(pointers) = get_version_id(row).and_then(|id| unique_fields.get(&id)) else {
            continue;
        };
        let (function, request_id) = (row.get("function_name"), row.get("request_id"));
        let values = match keys.decrypt_response(
            function,
            request_id,
            row.get("encrypted_response"),
        ) {
            // The previous release acknowledged malformed JSON, which has no values.
            Ok(body) => hash_unique_values(&keys, function, pointers, &body).unwrap_or_default(),
            // This node has yet to read a rotated key.
            Err(KeyError::UnknownVersion { .. }) => return Ok(false),
            Err(error) => {
                tracing::error!(%error, function, request_id, "cannot index a request's unique values");
                continue;
            }
        };
        value_hashes.extend(values.iter().map(|value| value.hash));
        value_ticks.resize(value_hashes.len(), row.get("retention_tick"));
    }

    let sql = "CALL clonesafe.backfill_unique_values($1, $2, $3, $4, $5)";
    let list_texts = |name| Vec::<String>::from_iter(rows.iter().map(|row| row.get(name)));
    let parameters = parameters![
        Vec::<SystemTime>::from_iter(rows.iter().map(|row| row.get("committed_at"))),
        list_texts("function_name"),
        list_texts("request_id"),
        value_hashes,
        value_ticks,
    ];
    database.query_rows(sql, parameters, CALL_TIMEOUT).await?;
    Ok(true)
}

/// Returns `None` if the queued request no longer exists.
fn get_version_id(row: &Row) -> Option<u64> {
    row.get::<_, Option<i64>>("version_id")
        .map(i64::cast_unsigned)
}
