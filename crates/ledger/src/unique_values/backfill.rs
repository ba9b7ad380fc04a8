//! Indexes the unique values of requests that passed through a node of release 0.1.0.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use clonesafe_database::{Database, DatabaseError, Keys, Row, parameters};
use clonesafe_faults::is_injected;
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use tokio::time::{Instant, sleep};

use super::hash_unique_values;
use crate::CALL_TIMEOUT;

const PAGE_ROW_COUNT: i32 = 1000;
const PAGE_BYTES: i64 = 2 * 1024 * 1024;
/// A run starts no page after this time, because commits of other functions can wait for it.
const RUN_DURATION: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Callers share one run, which starts after their calls.
const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 65_536,
    max_bytes: usize::MAX,
    max_in_flight: 1,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 65_536,
};

const BACKLOG_SQL: &str = "
    SELECT (SELECT max(committed_at) FROM clonesafe.backfill_queue) AS newest_time,
        EXISTS (SELECT FROM clonesafe.backfill_position) AS has_unqueued_requests";

pub(crate) struct Backfill(GroupBatcher<(), bool>);

impl Backfill {
    pub(crate) fn start_batcher(database: Database, keys: Keys) -> Self {
        Self(GroupBatcher::spawn(BATCH_LIMITS, move |calls: Vec<()>| {
            let (database, keys) = (database.clone(), keys.clone());
            async move { Ok(vec![index_backlog(&database, &keys).await?; calls.len()]) }
        }))
    }

    /// Returns whether the index has the values of every request that was committed before the
    /// call. Until then, the commit procedure accepts no item with unique values.
    pub(crate) async fn index_requests(&self) -> bool {
        self.submit_run().await.unwrap_or(false)
    }

    pub(crate) async fn run_continuously(&self) -> Infallible {
        if is_injected("skip_backfill") {
            return std::future::pending().await;
        }
        let mut report_time = Instant::now() + POLL_INTERVAL;
        loop {
            match self.submit_run().await {
                Ok(false) if Instant::now() < report_time => continue,
                Ok(false) => {
                    tracing::warn!(
                        "functions with unique_fields commit nothing until the values of earlier \
                         requests are indexed"
                    );
                    report_time = Instant::now() + POLL_INTERVAL * 60;
                    continue;
                }
                Ok(true) => {}
                Err(status) => {
                    tracing::warn!(cause = status.message(), "cannot index unique values");
                }
            }
            sleep(POLL_INTERVAL).await;
            report_time = Instant::now() + POLL_INTERVAL;
        }
    }

    async fn submit_run(&self) -> Result<bool, tonic::Status> {
        Ok(self.0.submit_group(vec![()], 0, CALL_TIMEOUT).await?[0])
    }
}

/// Returns false if requests that were committed before the call remain.
async fn index_backlog(database: &Database, keys: &Keys) -> Result<bool, DatabaseError> {
    let end_time = Instant::now() + RUN_DURATION;
    loop {
        let rows = database.query_rows(BACKLOG_SQL, parameters![], CALL_TIMEOUT);
        let backlog = rows.await?.remove(0);
        if let Some(newest_time) = backlog.get::<_, Option<SystemTime>>("newest_time") {
            let mut rows = read_page(database, newest_time).await?;
            while !rows.is_empty() {
                index_page(database, keys, &rows).await?;
                rows = read_page(database, newest_time).await?;
                if !rows.is_empty() && Instant::now() >= end_time {
                    return Ok(false);
                }
            }
        }
        if !backlog.get::<_, bool>("has_unqueued_requests") {
            return Ok(true);
        }
        let sql = "CALL clonesafe.refill_backfill_queue($1)";
        let call = database.query_rows(sql, parameters![PAGE_ROW_COUNT], CALL_TIMEOUT);
        call.await?;
        if Instant::now() >= end_time {
            return Ok(false);
        }
    }
}

async fn read_page(database: &Database, until_time: SystemTime) -> Result<Vec<Row>, DatabaseError> {
    let sql = "SELECT * FROM clonesafe.list_backfill_requests($1, $2, $3)";
    let parameters = parameters![until_time, PAGE_ROW_COUNT, PAGE_BYTES];
    database.query_rows(sql, parameters, CALL_TIMEOUT).await
}

/// Stores the values of `rows`, and removes those from the queue.
async fn index_page(database: &Database, keys: &Keys, rows: &[Row]) -> Result<(), DatabaseError> {
    let mut unique_fields = HashMap::new();
    for version_id in BTreeSet::from_iter(rows.iter().filter_map(get_version_id)) {
        let stored = database.get_version(version_id).await?;
        let config = stored.and_then(|stored| stored.version.config);
        let config = config.filter(|config| !config.unique_fields.is_empty());
        unique_fields.extend(config.map(|config| (version_id, config.unique_fields)));
    }

    // With every stored rotation loaded, a response that cannot be decrypted never will be.
    let keys = keys.load_current_ring().await?;
    let (mut value_hashes, mut value_ticks) = (Vec::new(), Vec::<i32>::new());
    for row in rows {
        let Some(pointers) = get_version_id(row).and_then(|id| unique_fields.get(&id)) else {
            continue;
        };
        let (function, request_id) = (row.get("function_name"), row.get("request_id"));
        let encrypted_response = row.get("encrypted_response");
        let values = match keys.decrypt_response(function, request_id, encrypted_response) {
            // Release 0.1.0 acknowledged malformed JSON, which the audit reports. Its requests are in cell 0.
            Ok(body) => hash_unique_values(&keys, function, 0, pointers, &body).unwrap_or_default(),
            Err(error) => {
                tracing::error!(%error, function, request_id, "cannot index a request's unique values");
                continue;
            }
        };
        value_hashes.extend(values.iter().map(|value| value.hash));
        value_ticks.resize(value_hashes.len(), row.get("retention_tick"));
    }

    let list_texts = |name| Vec::<String>::from_iter(rows.iter().map(|row| row.get(name)));
    let parameters = parameters![
        Vec::<SystemTime>::from_iter(rows.iter().map(|row| row.get("committed_at"))),
        list_texts("function_name"),
        list_texts("request_id"),
        value_hashes,
        value_ticks,
    ];
    let procedure = "clonesafe.backfill_unique_values";
    let call = database.call_procedure(procedure, parameters, CALL_TIMEOUT);
    call.await.map(drop)
}

/// Returns `None` if the queued request no longer exists.
fn get_version_id(row: &Row) -> Option<u64> {
    row.get::<_, Option<i64>>("version_id")
        .map(i64::cast_unsigned)
}
