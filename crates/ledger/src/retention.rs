//! Advances the retention clock, and rotates, seals and expires key epochs. Every replica runs this
//! loop, and the one that adds a tick does that work until the next.
//! See journal/decisions/retention.md and journal/decisions/key-epochs.md.

use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Mutation, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::versions::compute_attempt_timeout;
use tokio::time::{Instant, sleep, sleep_until};

use crate::CALL_TIMEOUT;
use crate::erasure::ResponseRetention;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// An epoch is closed when its primary keys reach this size. Each checkpoint costs an image of each of
/// their pages, so a larger epoch adds WAL. A smaller one adds probes to queries that have no filter.
const MAX_EPOCH_INDEX_BYTES: i64 = 96 << 20;
/// Commits wait for the WAL of a filter page that precedes them, so each one is small.
const PAGE_KEY_COUNT: i32 = 16_384;

const CLOCK_MUTATIONS: [Mutation; 1] = [Mutation {
    fault_name: "skip_tick_comparison",
    original: "tick IS NOT DISTINCT FROM observed_tick",
    replacement: "true",
}];

const EXPIRY_MUTATIONS: [Mutation; 1] = [Mutation {
    fault_name: "expire_by_wall_clock",
    original: "tick := clonesafe.get_retention_tick()",
    replacement: "tick := clonesafe.get_retention_tick()
        + extract(epoch FROM clock_timestamp() - min(applied_at)) FROM clonesafe.migrations",
}];

pub(crate) struct Retention {
    database: Database,
    clock_statement: String,
    maintenance_statement: String,
    /// The number of versions from which the next two fields were computed.
    version_count: i64,
    max_attempt_timeout: Duration,
    responses: ResponseRetention,
}

impl Retention {
    pub(crate) async fn resolve_procedures(database: Database) -> Result<Self, DatabaseError> {
        let clock_procedure = database
            .resolve_procedure("advance_retention_clock", &CLOCK_MUTATIONS)
            .await?;
        let maintenance_procedure = database
            .resolve_procedure("maintain_key_epochs", &EXPIRY_MUTATIONS)
            .await?;
        Ok(Self {
            database,
            clock_statement: format!("CALL {clock_procedure}($1)"),
            maintenance_statement: format!("CALL {maintenance_procedure}($1, $2)"),
            version_count: 0,
            max_attempt_timeout: Duration::ZERO,
            responses: ResponseRetention::default(),
        })
    }

    pub(crate) async fn maintain_epochs(mut self) -> Infallible {
        let mut observed_tick = None;
        loop {
            observed_tick = match self.run_tick(observed_tick).await {
                Ok(tick) => Some(tick),
                Err(error) => {
                    tracing::warn!(%error, "cannot maintain the key epochs");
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
            if self.rotate_and_expire_epochs().await? {
                self.seal_epochs(next_tick_time).await?;
            }
            (self.responses)
                .erase_due_responses(&self.database, next_tick_time)
                .await?;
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
            self.responses =
                ResponseRetention::from_versions(versions.iter().map(|stored| &stored.version));
            self.version_count = version_count;
        }
        Ok(i32::try_from(self.max_attempt_timeout.as_secs() + 1).unwrap_or(i32::MAX))
    }

    /// Returns whether a closed epoch is unsealed.
    async fn rotate_and_expire_epochs(&mut self) -> Result<bool, DatabaseError> {
        let max_index_bytes = match is_injected("short_key_epochs") {
            true => 0,
            false => MAX_EPOCH_INDEX_BYTES,
        };
        let parameters = parameters![self.find_min_period_s().await?, max_index_bytes];
        let call =
            (self.database).query_rows(&self.maintenance_statement, parameters, CALL_TIMEOUT);
        Ok(call.await?[0].get("needs_sealing"))
    }

    async fn seal_epochs(&self, end_time: Instant) -> Result<(), DatabaseError> {
        let sql = "CALL clonesafe.seal_key_epoch($1)";
        while Instant::now() < end_time {
            let call = (self.database).query_rows(sql, parameters![PAGE_KEY_COUNT], CALL_TIMEOUT);
            if !call.await?[0].get::<_, bool>("has_written") {
                break;
            }
        }
        Ok(())
    }
}
