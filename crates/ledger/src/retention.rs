//! Advances the retention clock and deletes expired requests. Every replica runs this loop, and
//! the one that adds a tick deletes until the next. See journal/retention.md.

use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Mutation, parameters};
use tokio::time::{Instant, sleep, sleep_until};

use crate::CALL_TIMEOUT;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Commits wait for the WAL of a deletion that precedes them, so each one is small.
const MAX_DELETED_ROWS: i32 = 250;
const MAX_DELETED_BYTES: i64 = 256 * 1024;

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
    clock_statement: String,
    expiry_procedure: String,
}

impl Retention {
    pub(crate) async fn resolve_procedures(database: Database) -> Result<Self, DatabaseError> {
        let clock_procedure = database
            .resolve_procedure("advance_retention_clock", &CLOCK_MUTATIONS)
            .await?;
        let expiry_procedure = database
            .resolve_procedure("expire_requests", &EXPIRY_MUTATIONS)
            .await?;
        Ok(Self {
            database,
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
        if rows[0].get("is_advanced") {
            self.delete_until(next_tick_time).await?;
        }
        sleep_until(next_tick_time).await;
        Ok(rows[0].get("tick"))
    }

    async fn delete_until(&self, end_time: Instant) -> Result<(), DatabaseError> {
        while Instant::now() < end_time {
            let start_time = Instant::now();
            let parameters = parameters![MAX_DELETED_ROWS, MAX_DELETED_BYTES];
            let call =
                self.database
                    .call_procedure(&self.expiry_procedure, parameters, CALL_TIMEOUT);
            if call.await?.get::<_, i32>("deleted_count") == 0 {
                break;
            }
            // Deleting for at most half of the time makes it slow down when the database does.
            sleep_until(end_time.min(Instant::now() + start_time.elapsed())).await;
        }
        Ok(())
    }
}
