//! The periodic work on a cell that has messages or feeds: counting, expiry and new keys.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{DatabaseError, Row, parameters};
use clonesafe_protocol::messages::QueueStatus;
use tokio::time::{Instant, sleep};

use crate::reencryption::Reencryption;
use crate::relay::ErrorLog;
use crate::store::{CALL_TIMEOUT, Store, collect_column};
use crate::{MessageError, Messages};

const INTERVAL: Duration = Duration::from_secs(1);
/// A count takes time in proportion to the backlog. The next one follows after this multiple of it.
const COUNT_INTERVAL_FACTOR: u32 = 50;
const MAX_COUNT_INTERVAL: Duration = Duration::from_secs(60);
const COUNT_TIMEOUT: Duration = Duration::from_secs(300);
/// Far below the 30 days after which a deploy deletes an unused version.
const QUALIFIER_INTERVAL: Duration = Duration::from_hours(1);
const MAX_EXPIRY_COUNT: i32 = 5000;

const COUNT_SQL: &str = "
    SELECT function_name, sum(pending_count)::bigint, sum(dead_count)::bigint,
        greatest(0, floor(extract(epoch FROM clock_timestamp() - min(first_due_at))))::bigint,
        date_part('epoch', clock_timestamp() - statement_timestamp()),
        function_name IN (TABLE clonesafe.suspended_queues)
    FROM (
        SELECT function_name, count(*) AS pending_count, 0 AS dead_count, min(first_due_at) AS first_due_at
        FROM clonesafe.messages WHERE state = 'pending' GROUP BY 1
        UNION ALL
        SELECT function_name, 0, count(*), NULL FROM clonesafe.messages WHERE state = 'dead' GROUP BY 1
        UNION ALL
        SELECT function_name, count(*) FILTER (WHERE kind = 'call'), 0, min(staged_at)
        FROM clonesafe.outbox GROUP BY 1
        UNION ALL
        SELECT function_name, 0, 0, NULL FROM clonesafe.suspended_queues
    ) AS counted GROUP BY 1";

impl Messages {
    /// Returns each function that had messages at the last count, ordered by name.
    pub fn list_queues(&self) -> Vec<QueueStatus> {
        let mut totals = BTreeMap::<_, QueueStatus>::new();
        for cell_index in 0..self.gateway.count_cells() {
            for status in self.gateway.get_relay(cell_index).statuses.lock().iter() {
                let total = totals.entry(status.function.clone()).or_default();
                total.function.clone_from(&status.function);
                total.is_suspended |= status.is_suspended;
                total.pending_count += status.pending_count;
                total.dead_letter_count += status.dead_letter_count;
                total.backlog_age_s = total.backlog_age_s.max(status.backlog_age_s);
            }
        }
        totals.into_values().collect()
    }

    /// Returns the function's pending messages at the last count.
    pub fn count_pending_messages(&self, function_name: &str) -> u64 {
        let count_in_cell = |cell_index| {
            let statuses = self.gateway.get_relay(cell_index).statuses.lock();
            let status = statuses
                .iter()
                .find(|status| status.function == function_name);
            status.map_or(0, |status| status.pending_count)
        };
        (0..self.gateway.count_cells()).map(count_in_cell).sum()
    }

    /// Tells the catalog which versions the messages in `store` name.
    async fn report_qualifiers(&self, store: &Store) -> Result<(), MessageError> {
        let sql = "SELECT DISTINCT function_name, qualifier FROM clonesafe.messages
            WHERE qualifier IS NOT NULL AND state <> 'cancelled'";
        let rows = store
            .database
            .query_rows(sql, parameters![], COUNT_TIMEOUT)
            .await?;
        if !rows.is_empty() {
            let parameters = parameters![
                collect_column(&rows, |row| row.get::<_, String>(0)),
                collect_column(&rows, |row| row.get::<_, i32>(1)),
            ];
            let catalog = &self.open_store(0).await?.database;
            catalog
                .call_procedure("clonesafe.record_version_uses", parameters, CALL_TIMEOUT)
                .await?;
        }
        Ok(())
    }

    pub(crate) async fn maintain_continuously(&self, cell_index: usize) -> Infallible {
        let relay = self.gateway.get_relay(cell_index);
        let mut log = ErrorLog::new("cannot maintain the messages and feeds");
        let (mut next_count_time, mut reencryption) = (Instant::now(), Reencryption::default());
        let mut next_qualifier_time = Instant::now();
        loop {
            relay.maintenance_signal.notified().await;
            let round = async {
                let store = self.open_store(cell_index).await?;
                if Instant::now() >= next_count_time {
                    let (statuses, duration) = count_messages(store).await?;
                    *relay.statuses.lock() = statuses;
                    next_count_time =
                        Instant::now() + (duration * COUNT_INTERVAL_FACTOR).min(MAX_COUNT_INTERVAL);
                }
                let end_time = Instant::now() + INTERVAL;
                while expire_feed_batches(store).await? && Instant::now() < end_time {}
                while self.expire_tombstones(cell_index, store).await? && Instant::now() < end_time
                {
                }
                while reencryption.process_page(self, store).await? && Instant::now() < end_time {}
                if cell_index > 0
                    && Instant::now() >= next_qualifier_time
                    && self.gateway.is_database_reachable(0)
                {
                    self.report_qualifiers(store).await?;
                    next_qualifier_time = Instant::now() + QUALIFIER_INTERVAL;
                }
                Ok::<_, MessageError>(())
            };
            log.record_result(round.await);
            sleep(INTERVAL).await;
        }
    }
}

/// Also returns the time that the server took.
async fn count_messages(store: &Store) -> Result<(Vec<QueueStatus>, Duration), DatabaseError> {
    let rows = store
        .database
        .query_rows(COUNT_SQL, parameters![], COUNT_TIMEOUT)
        .await?;
    let decode_row = |row: &Row| QueueStatus {
        function: row.get(0),
        pending_count: row.get::<_, i64>(1).cast_unsigned(),
        dead_letter_count: row.get::<_, i64>(2).cast_unsigned(),
        backlog_age_s: row.get::<_, i64>(3).cast_unsigned(),
        is_suspended: row.get(5),
    };
    let duration = rows
        .last()
        .and_then(|row| Duration::try_from_secs_f64(row.get(4)).ok());
    Ok((
        rows.iter().map(decode_row).collect(),
        duration.unwrap_or_default(),
    ))
}

/// Returns whether expired rows remain.
async fn expire_feed_batches(store: &Store) -> Result<bool, DatabaseError> {
    let sql = "CALL clonesafe.expire_feed_batches($1)";
    let call = store
        .database
        .query_rows(sql, parameters![MAX_EXPIRY_COUNT], CALL_TIMEOUT);
    Ok(call.await?[0].get("has_more"))
}
