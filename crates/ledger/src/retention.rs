//! Advances the retention clock, deletes expired requests and unique values, and adds the ledger's
//! partitions. Every replica runs this loop, and the one that adds a tick does that work until the next.
//! See journal/retention.md.

use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys, Mutation, parameters};
use tokio::time::{Instant, sleep, sleep_until};

use crate::CALL_TIMEOUT;
use crate::unique_values::backfill::backfill_page;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Commits wait for the WAL of a deletion that precedes them, so each one is small.
const MAX_DELETED_ROWS: i32 = 250;
const MAX_DELETED_BYTES: i64 = 256 * 1024;
/// Bounds the work of one vacuum. A table holds at most 32 TiB.
const MAX_PARTITION_BYTES: i64 = 128 << 30;

const CLOCK_MUTATIONS: [Mutation; 1] = [Mutation {
    fault_name: "skip_tick_comparison",
    original: "tick IS NOT DISTINCT FROM observed_tick",
    replacement: "true",
}];

const EXPIRY_MUTATIONS: [Mutation; 1] = [Mutation {
    fault_name: "expire_by_wall_clock",
    original: "retention_tick <= last_due_tick",
    replacement: "committed_at <= clock_timestamp() - state.period_s * interval '1 s'",
}];

pub(crate) struct Retention {
    database: Database,
    keys: Keys,
    clock_statement: String,
    expiry_procedure: String,
}

impl Retention {
    pub(crate) async fn resolve_procedures(
        database: Database,
        keys: Keys,
    ) -> Result<Self, DatabaseError> {
        let clock_procedure = database
            .resolve_procedure("advance_retention_clock", &CLOCK_MUTATIONS)
            .await?;
        let expiry_procedure = database
            .resolve_procedure("expire_requests", &EXPIRY_MUTATIONS)
            .await?;
        Ok(Self {
            database,
            keys,
            clock_statement: format!("CALL {clock_procedure}($1)"),
            expiry_procedure,
        })
    }

    pub(crate) async fn expire_requests(self) -> Infallible {
        let mut observed_tick = None;
        loop {
            observed_tick = match self.run_tick(observed_tick).await {
                Ok(tick) => Some(tick),
                Err(error) => {
                    tracing::warn!(%error, "cannot expire request IDs");
                    sleep(TICK_INTERVAL).await;
                    None
                }
            };
        }
    }

    /// Returns a value that the clock showed at least `TICK_INTERVAL` ago.
    async fn run_tick(&self, observed_tick: Option<i32>) -> Result<i32, DatabaseError> {
        let rows = self
            .database
            .query_rows(
                &self.clock_statement,
                parameters![observed_tick],
                CALL_TIMEOUT,
            )
            .await?;
        let next_tick_time = Instant::now() + TICK_INTERVAL;
        let tick = rows[0].get("tick");
        if rows[0].get("is_advanced") {
            let (database, keys) = (&self.database, &self.keys);
            let (requests, values, backfill, rotation) = tokio::join!(
                repeat_until(next_tick_time, |_| self.delete_requests()),
                repeat_until(next_tick_time, |index| self.delete_unique_values(index)),
                repeat_until(next_tick_time, |_| backfill_page(database, keys)),
                self.rotate_partitions(),
            );
            requests.and(values).and(backfill).and(rotation)?;
        }
        sleep_until(next_tick_time).await;
        Ok(tick)
    }

    async fn rotate_partitions(&self) -> Result<(), DatabaseError> {
        let sql = "CALL clonesafe.rotate_ledger_partitions($1)";
        let parameters = parameters![MAX_PARTITION_BYTES];
        let call = self.database.query_rows(sql, parameters, CALL_TIMEOUT);
        call.await.map(drop)
    }

    async fn delete_requests(&self) -> Result<bool, DatabaseError> {
        let parameters = parameters![MAX_DELETED_ROWS, MAX_DELETED_BYTES];
        let call = self
            .database
            .call_procedure(&self.expiry_procedure, parameters, CALL_TIMEOUT);
        Ok(call.await?.get::<_, i32>("deleted_count") > 0)
    }

    async fn delete_unique_values(&self, call_index: i32) -> Result<bool, DatabaseError> {
        let sql = "CALL clonesafe.expire_unique_values($1)";
        let rows = self
            .database
            .query_rows(sql, parameters![call_index], CALL_TIMEOUT);
        Ok(rows.await?[0].get("has_more"))
    }
}

/// Calls `run_step` with the index of each call, until it returns false or `end_time` has passed.
async fn repeat_until<Step: Future<Output = Result<bool, DatabaseError>>>(
    end_time: Instant,
    run_step: impl Fn(i32) -> Step,
) -> Result<(), DatabaseError> {
    for index in 0.. {
        let start_time = Instant::now();
        if start_time >= end_time || !run_step(index).await? {
            break;
        }
        // Running for at most half of the time makes it slow down when the database does.
        sleep_until(end_time.min(Instant::now() + start_time.elapsed())).await;
    }
    Ok(())
}
