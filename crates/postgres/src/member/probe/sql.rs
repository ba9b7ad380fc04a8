//! Observes a server that accepts connections.

use tokio_postgres::types::PgLsn;
use tokio_postgres::{Client, Row, Statement};

use crate::election::{ServerState, StandbyState};
use crate::member::context::Context;
use crate::member::identity::is_seed;
use crate::member::page_lsns::has_orphaned_pages;
use crate::member::replay_stall::ReplayMonitor;
use crate::member::timeline::read_history;

/// Bounds the size of a status. A member on an older timeline is rebuilt.
const MAX_HISTORY_LENGTH: usize = 32;

/// Columns are evaluated in order, so the LSNs are read after the processes' states.
const PROBE_QUERY: &str = "
    SELECT
        (SELECT received_tli FROM pg_stat_wal_receiver WHERE status = 'streaming') AS streaming_timeline,
        EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
            AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')) AS is_replay_idle,
        pg_last_wal_receive_lsn() AS received_lsn,
        pg_last_wal_replay_lsn() AS replayed_lsn,
        CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn() END AS flushed_lsn,
        CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END AS timeline";

/// The lost WAL can have reserved 8,192 file numbers. Copies of this primary have its orphaned files
/// too, so no successor may use one of those numbers.
const SKIP_FILE_NUMBERS_QUERY: &str = "
    SELECT count(pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')) FROM generate_series(1, 16384)";

pub(super) struct SqlSession {
    client: Client,
    statement: Statement,
    replay_monitor: ReplayMonitor,
    has_found_primary: bool,
}

impl SqlSession {
    pub(super) async fn open(context: &Context) -> Result<Self, tokio_postgres::Error> {
        let client = context.connect_member(context.member_index).await?;
        Ok(Self {
            statement: client.prepare(PROBE_QUERY).await?,
            client,
            replay_monitor: ReplayMonitor::default(),
            has_found_primary: false,
        })
    }

    /// Returns the state of a primary, or that of a standby without its position.
    pub(super) async fn query_state(&mut self, context: &Context) -> Option<ServerState> {
        let row = self.client.query_one(&self.statement, &[]).await.ok()?;
        if let Some(timeline) = row.get("timeline") {
            if !std::mem::replace(&mut self.has_found_primary, true)
                && has_orphaned_pages(context)
                && let Err(error) = self.client.batch_execute(SKIP_FILE_NUMBERS_QUERY).await
            {
                tracing::warn!(%error, "cannot skip the numbers of orphaned files");
            }
            let timeline = u32::from_str_radix(timeline, 16).ok()?;
            let mut history = match read_history(context, timeline) {
                Ok(Some(history)) => history,
                result => {
                    tracing::error!(?result, timeline, "the primary has no valid history");
                    return None;
                }
            };
            history.truncate(MAX_HISTORY_LENGTH);
            return Some(ServerState::Primary {
                timeline,
                flushed_lsn: get_lsn(&row, "flushed_lsn"),
                history,
            });
        }
        let streaming_timeline: Option<i32> = row.get("streaming_timeline");
        let standby = StandbyState {
            received_lsn: get_lsn(&row, "received_lsn"),
            replayed_lsn: get_lsn(&row, "replayed_lsn"),
            is_replay_idle: row.get("is_replay_idle"),
            streaming_timeline: streaming_timeline.map(i32::cast_unsigned),
            position: None,
            is_seed: is_seed(&context.get_path("")),
        };
        let resolution = self.replay_monitor.resolve_stall(&self.client, &standby);
        resolution.await.ok()?;
        Some(ServerState::Standby(standby))
    }
}

fn get_lsn(row: &Row, column_name: &str) -> u64 {
    row.get::<_, Option<PgLsn>>(column_name)
        .map_or(0, u64::from)
}

/// Returns the message of `error` if the server could not read a file (SQLSTATE class 58), or found corrupt data (XX).
pub(super) fn describe_data_error(error: &tokio_postgres::Error) -> Option<String> {
    let error = error.as_db_error()?;
    let is_data_error = ["58", "XX"]
        .iter()
        .any(|class| error.code().code().starts_with(class));
    is_data_error.then(|| error.message().to_owned())
}
