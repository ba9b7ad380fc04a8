//! Ends what keeps a standby from replaying, because commits and elections wait for replay.

use std::fs;
use std::time::{Duration, Instant};

use tokio_postgres::{Client, Error};

use crate::election::StandbyState;

/// Longer than `max_standby_streaming_delay`, after which PostgreSQL cancels a conflicting query.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Within this time after a termination, a conflict ends twice as many sessions after `REPEAT_TIMEOUT`.
const ESCALATION_PERIOD: Duration = Duration::from_secs(3);
const REPEAT_TIMEOUT: Duration = Duration::from_millis(250);

const STARTUP_QUERY: &str =
    "SELECT pid, pg_is_wal_replay_paused() FROM pg_stat_activity WHERE backend_type = 'startup'";

/// A backend whose client has stopped reading ignores that cancellation. Unless the conflict is about a
/// lock, a snapshot that conflicts is older than those that do not. `pg_blocking_pids` does not know
/// the startup process.
const TERMINATE_BLOCKER_QUERY: &str = "
    WITH locks AS (SELECT * FROM pg_locks WHERE locktype = 'relation'),
        request AS (SELECT database, relation FROM locks WHERE pid = $1 AND NOT granted)
    SELECT pg_terminate_backend(pid) FROM (
        SELECT pid FROM pg_stat_activity
        WHERE backend_type = 'client backend' AND wait_event = 'ClientWrite'
            AND (NOT EXISTS (TABLE request)
                OR pid IN (SELECT pid FROM locks NATURAL JOIN request WHERE granted))
        ORDER BY age(backend_xmin) DESC NULLS LAST
        LIMIT CASE WHEN NOT EXISTS (TABLE request) THEN $2::bigint END
    ) AS blocker";

struct Stall {
    start_time: Instant,
    replayed_lsn: u64,
}

#[derive(Default)]
pub(super) struct ReplayMonitor {
    stall: Option<Stall>,
    /// When sessions were last terminated, and how many.
    termination: Option<(Instant, u64)>,
}

impl ReplayMonitor {
    /// Takes one measure for each timeout in which replay is neither idle nor advancing.
    pub(super) async fn resolve_stall(
        &mut self,
        client: &Client,
        standby: &StandbyState,
    ) -> Result<(), Error> {
        let previous = self.stall.take();
        if standby.is_replay_idle {
            return Ok(());
        }
        let previous = previous.filter(|stall| stall.replayed_lsn == standby.replayed_lsn);
        let stall = previous.unwrap_or_else(|| Stall {
            start_time: Instant::now(),
            replayed_lsn: standby.replayed_lsn,
        });
        self.termination
            .take_if(|(time, _)| time.elapsed() > ESCALATION_PERIOD);
        let timeout = self.termination.map_or(STALL_TIMEOUT, |_| REPEAT_TIMEOUT);
        if stall.start_time.elapsed() < timeout {
            self.stall = Some(stall);
            return Ok(());
        }
        let Some(row) = client.query_opt(STARTUP_QUERY, &[]).await? else {
            return Ok(());
        };
        let (startup_pid, is_paused): (i32, bool) = (row.get(0), row.get(1));
        if is_paused {
            tracing::warn!("resuming the paused replay, which commits and elections need");
            client.execute("SELECT pg_wal_replay_resume()", &[]).await?;
        } else if has_conflict(startup_pid) {
            let limit = self
                .termination
                .map_or(1, |(_, count)| 2 * count)
                .cast_signed();
            let count = (client.execute(TERMINATE_BLOCKER_QUERY, &[&startup_pid, &limit])).await?;
            if count > 0 {
                tracing::warn!(count, "ended sessions that block replay");
                self.termination = Some((Instant::now(), count));
            }
        }
        Ok(())
    }
}

/// Only its title shows a conflict while the startup process repeats the cancellation.
fn has_conflict(startup_pid: i32) -> bool {
    fs::read_to_string(format!("/proc/{startup_pid}/cmdline"))
        .is_ok_and(|title| title.trim_end_matches(['\0', ' ']).ends_with(" waiting"))
}
