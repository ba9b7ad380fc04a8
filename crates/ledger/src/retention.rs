//! Advances the retention clock and deletes expired requests and unique values. Every replica runs
//! this loop, and the one that adds a tick deletes until the next.
//! See journal/decisions/retention.md.

use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Mutation, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::versions::compute_attempt_timeout;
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
    /// The number of versions from which `max_attempt_timeout` was computed.
    version_count: i64,
    max_attempt_timeout: Duration,
}

impl Retention {
    pub(crate) async fn resolve_procedures(database: Database) -> Result<Self, DatabaseError> {
        let clock_procedure = database
            .resolve_procedure("advance_retention_clock", &CLOCK_MUTATIONS)
            .await?;
        let expiry_procedure = database
            .resolve_procedure("expire_requests_v2", &EXPIRY_MUTATIONS)
            .await?;
        Ok(Self {
            database,
            clock_statement: format!("CALL {clock_procedure}($1)"),
            expiry_procedure,
            version_count: 0,
            max_attempt_timeout: Duration::ZERO,
        })
    }

    pub(crate) async fn expire_requests(mut self) -> Infallible {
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
    async fn run_tick(&mut self, observed_tick: Option<i32>) -> Result<i32, DatabaseError> {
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
            let min_period_s = self.find_min_period_s().await?;
            let (requests, values) = tokio::join!(
                repeat_until(next_tick_time, |_| self.delete_requests(min_period_s)),
                repeat_until(next_tick_time, |index| self.delete_unique_values(index)),
            );
            requests.and(values)?;
        }
        sleep_until(next_tick_time).await;
        Ok(rows[0].get("tick"))
    }

    /// Returns the longest attempt timeout of any version. Versions are never changed or deleted,
    /// so they are read again only when their count changes.
    async fn find_min_period_s(&mut self) -> Result<i32, DatabaseError> {
        let sql = "SELECT count(*) FROM clonesafe.function_versions";
        let rows = self.database.query_rows(sql, parameters![], CALL_TIMEOUT);
        let version_count = rows.await?[0].get(0);
        if version_count != self.version_count && !is_injected("ignore_attempt_timeout") {
            let versions = self.database.list_all_versions().await?;
            let timeouts = versions
                .iter()
                .map(|stored| compute_attempt_timeout(&stored.version));
            self.max_attempt_timeout = timeouts.max().unwrap_or_default();
            self.version_count = version_count;
        }
        Ok(i32::try_from(self.max_attempt_timeout.as_secs() + 1).unwrap_or(i32::MAX))
    }

    async fn delete_requests(&self, min_period_s: i32) -> Result<bool, DatabaseError> {
        let parameters = parameters![MAX_DELETED_ROWS, MAX_DELETED_BYTES, min_period_s];
        let call = (self.database).call_procedure(&self.expiry_procedure, parameters, CALL_TIMEOUT);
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
