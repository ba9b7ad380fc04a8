//! Polls every member, and selects the primary that the pool uses.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::DatabaseError;
use crate::connection::Connection;
use crate::history::History;
use crate::members::Member;
use crate::migrations::apply_migrations;
use crate::replication_wait::confirm_replication_wait;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A standby cannot announce its promotion: it refuses `LISTEN`, and a query that waited would
/// hold a snapshot, which delays replay. So it is polled at this interval during a failover.
const FAILOVER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The time since the primary's last answer during which a failover is likely.
const FAILOVER_PERIOD: Range<Duration> = Duration::from_millis(150)..Duration::from_secs(3);

const INSPECTION_SQL: &str = "
    SELECT CASE WHEN NOT pg_is_in_recovery()
            THEN ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::bigint
        END AS timeline,
        pg_postmaster_start_time() AS started_at,
        current_setting('fsync') AS fsync,
        current_setting('full_page_writes') AS full_page_writes,
        current_setting('synchronous_commit') AS synchronous_commit,
        current_setting('synchronous_standby_names') AS synchronous_standby_names,
        current_setting('server_encoding') AS server_encoding";

/// One run of one server as the primary. `started_at` tells servers behind one address apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Primary {
    pub(crate) member_index: usize,
    timeline: i64,
    started_at: SystemTime,
}

#[derive(Default)]
struct Inspection {
    /// `None` for a standby.
    primary: Option<Primary>,
    /// Whether the member is a primary with `synchronous_standby_names`.
    has_standby_names: bool,
}

/// The result of a member's last poll. `Ok(None)` is a standby.
type Report = Result<Option<Primary>, DatabaseError>;

pub(crate) struct PrimaryTracker {
    pub(crate) members: Vec<Member>,
    pub(crate) history: History,
    pub(crate) selection: watch::Sender<Option<Primary>>,
    reports: Mutex<Vec<Report>>,
    primary_answer_time: Mutex<Instant>,
}

impl PrimaryTracker {
    pub(crate) fn new(members: Vec<Member>, history: History) -> Self {
        Self {
            reports: Mutex::new(vec![Ok(None); members.len()]),
            primary_answer_time: Mutex::new(Instant::now()),
            selection: watch::Sender::new(None),
            members,
            history,
        }
    }

    /// Polls one member forever. Errors that only an operator can fix go to `fatal_errors`.
    pub(crate) async fn monitor_member(
        self: Arc<Self>,
        member_index: usize,
        fatal_errors: mpsc::Sender<DatabaseError>,
    ) {
        let mut synchronous_primary = None;
        loop {
            let Err(error) = self
                .poll_until_failure(member_index, &mut synchronous_primary)
                .await;
            // One of several members can deny access only because it is behind.
            if matches!(
                error,
                DatabaseError::UnsafeSetting { .. } | DatabaseError::UnreadableTimeline(_)
            ) || (error.is_access_denied() && self.members.len() == 1)
                || error.has_dependent_objects()
            {
                let _ = fatal_errors.try_send(error.clone());
            }
            if !is_unreachable(&error) {
                synchronous_primary = None;
            }
            self.record_report(member_index, Err(error));
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) fn is_standby(&self, member_index: usize) -> bool {
        self.members.len() > 1 && self.reports.lock()[member_index] == Ok(None)
    }

    /// Takes `spare` or opens a connection, and checks that it reached `primary` with its history intact.
    pub(crate) async fn open_connection(
        &self,
        primary: Primary,
        spare: Option<Connection>,
    ) -> Result<Connection, DatabaseError> {
        let mut connection = match spare {
            Some(connection) => connection,
            None => Connection::open(&self.members[primary.member_index]).await?,
        };
        let inspection = self.inspect_member(primary.member_index, &mut connection);
        if inspection.await?.primary != Some(primary) {
            return Err(DatabaseError::Connection("the primary changed".into()));
        }
        self.history.check_primary(&mut connection).await?;
        Ok(connection)
    }

    /// `synchronous_primary` is the run of this member whose commits were seen to wait for standbys.
    async fn poll_until_failure(
        &self,
        member_index: usize,
        synchronous_primary: &mut Option<Primary>,
    ) -> Result<Infallible, DatabaseError> {
        let member = &self.members[member_index];
        let mut connection = Connection::open(member).await?;
        let mut is_migrated = false;
        loop {
            let Inspection {
                primary,
                has_standby_names,
            } = limit_poll(member, self.inspect_member(member_index, &mut connection)).await?;
            let mut report = Ok(primary);
            if primary.is_some() {
                if !is_migrated {
                    apply_migrations(&mut connection).await?;
                    is_migrated = true;
                }
                match limit_poll(member, self.history.check_primary(&mut connection)).await {
                    Err(DatabaseError::LostHistory) => {
                        report = Err(explain_missing_commits(primary, *self.selection.borrow()));
                    }
                    result => result?,
                }
            }
            if !has_standby_names {
                *synchronous_primary = None;
            } else if report.is_ok() && *synchronous_primary != primary {
                match limit_poll(member, confirm_replication_wait(member, &mut connection)).await? {
                    true => *synchronous_primary = primary,
                    false => report = Err(DatabaseError::NoReplicationWait),
                }
            }
            self.record_report(member_index, report);
            tokio::time::sleep(self.schedule_poll(primary.is_some())).await;
        }
    }

    /// Records that a member has answered, and returns the delay until its next poll.
    fn schedule_poll(&self, is_primary: bool) -> Duration {
        let mut answer_time = self.primary_answer_time.lock();
        if is_primary {
            *answer_time = Instant::now();
        }
        let silence = answer_time.elapsed();
        if is_primary || silence > FAILOVER_PERIOD.end {
            return POLL_INTERVAL;
        }
        FAILOVER_PERIOD
            .start
            .saturating_sub(silence)
            .clamp(FAILOVER_POLL_INTERVAL, POLL_INTERVAL)
    }

    async fn inspect_member(
        &self,
        member_index: usize,
        connection: &mut Connection,
    ) -> Result<Inspection, DatabaseError> {
        let row = match connection.query_rows(INSPECTION_SQL, &[]).await {
            Err(error) if error.is_unsupported() => {
                // A standby can lack a privilege only because it is behind.
                if connection
                    .query_rows("SELECT pg_is_in_recovery()", &[])
                    .await?[0]
                    .get(0)
                {
                    return Err(error);
                }
                return Err(DatabaseError::UnreadableTimeline(error.to_string()));
            }
            rows => rows?.remove(0),
        };
        let Some(timeline) = row.get("timeline") else {
            return Ok(Inspection::default());
        };
        let require = |name, requirement, is_safe: &dyn Fn(&str) -> bool| match row.get(name) {
            value if is_safe(value) => Ok(()),
            value => Err(DatabaseError::UnsafeSetting {
                name,
                value: value.to_owned(),
                requirement,
            }),
        };
        require("fsync", "on", &|value| value == "on")?;
        require("full_page_writes", "on", &|value| value == "on")?;
        require("synchronous_commit", "on or remote_apply", &|value| {
            matches!(value, "on" | "remote_apply")
        })?;
        require(
            "synchronous_standby_names",
            "a list of standbys, because the URL lists several members",
            &|value| self.members.len() == 1 || !value.is_empty(),
        )?;
        require("server_encoding", "UTF8", &|value| value == "UTF8")?;
        Ok(Inspection {
            primary: Some(Primary {
                member_index,
                timeline,
                started_at: row.get("started_at"),
            }),
            has_standby_names: !row.get::<_, &str>("synchronous_standby_names").is_empty(),
        })
    }

    fn record_report(&self, member_index: usize, report: Report) {
        let mut reports = self.reports.lock();
        if reports[member_index] == report {
            return;
        }
        let member = &self.members[member_index].address;
        match &report {
            Ok(_) => {}
            Err(error) if is_unreachable(error) => {
                tracing::warn!(member, %error, "database member is unreachable");
            }
            Err(error @ DatabaseError::NoReplicationWait) => {
                tracing::warn!(member, %error, "probing the database primary again");
            }
            Err(DatabaseError::ReplacedPrimary) => {
                tracing::info!(member, "ignoring a former database primary");
            }
            Err(error) => tracing::error!(member, %error, "refusing database member"),
        }
        reports[member_index] = report;
        let current = *self.selection.borrow();
        let selected = select_primary(&reports, current);
        if selected != current {
            if let Some(primary) = selected {
                let member = &self.members[primary.member_index].address;
                tracing::info!(member, primary.timeline, "following database primary");
            }
            self.selection.send_replace(selected);
        }
    }
}

/// A timeout only reopens the polling connection. It does not deselect the primary, so an
/// overloaded server keeps its connections.
async fn limit_poll<T>(
    member: &Member,
    poll: impl Future<Output = Result<T, DatabaseError>>,
) -> Result<T, DatabaseError> {
    let result = tokio::time::timeout(member.response_timeout, poll).await;
    result.unwrap_or(Err(DatabaseError::Timeout))
}

/// Returns whether `error` says nothing about the member's fitness as the primary.
fn is_unreachable(error: &DatabaseError) -> bool {
    !matches!(
        error,
        DatabaseError::UnsafeSetting { .. }
            | DatabaseError::LostHistory
            | DatabaseError::ReplacedPrimary
            | DatabaseError::NoReplicationWait
    )
}

/// A former primary lacks the commits of its successor, which was selected because it has them all.
/// Either error refuses the member, and each poll decides again.
fn explain_missing_commits(primary: Option<Primary>, selected: Option<Primary>) -> DatabaseError {
    match primary.zip(selected) {
        Some((primary, selected))
            if primary.timeline < selected.timeline
                && primary.member_index != selected.member_index =>
        {
            DatabaseError::ReplacedPrimary
        }
        _ => DatabaseError::LostHistory,
    }
}

/// A promotion starts a higher timeline, so the new primary wins without any wait for the old one
/// to answer or time out.
fn select_primary(reports: &[Report], current: Option<Primary>) -> Option<Primary> {
    let unreachable_current = current.filter(|current| {
        reports[current.member_index]
            .as_ref()
            .is_err_and(is_unreachable)
    });
    reports
        .iter()
        .filter_map(|report| *report.as_ref().ok()?)
        .max_by_key(|primary| (primary.timeline, Some(*primary) == current))
        .or(unreachable_current)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_primary(member_index: usize, timeline: i64) -> Option<Primary> {
        Some(Primary {
            member_index,
            timeline,
            started_at: SystemTime::UNIX_EPOCH,
        })
    }

    #[test]
    fn highest_timeline_wins_and_a_tie_keeps_the_current_primary() {
        let current = build_primary(0, 1);
        let promoted = build_primary(1, 2);
        assert_eq!(
            select_primary(&[Ok(current), Ok(promoted)], current),
            promoted
        );
        let alias = build_primary(1, 1);
        assert_eq!(select_primary(&[Ok(current), Ok(alias)], current), current);
    }

    #[test]
    fn missing_commits_are_a_loss_unless_a_successor_has_them() {
        let (former, successor) = (build_primary(0, 2), build_primary(1, 3));
        let error = explain_missing_commits(former, successor);
        assert_eq!(error, DatabaseError::ReplacedPrimary);
        assert_eq!(select_primary(&[Err(error), Ok(None)], successor), None);
        for selected in [
            None,
            former,
            build_primary(0, 3),
            build_primary(1, 2),
            build_primary(1, 1),
        ] {
            assert_eq!(
                explain_missing_commits(former, selected),
                DatabaseError::LostHistory
            );
        }
    }

    #[test]
    fn primary_is_deselected_only_on_evidence() {
        let current = build_primary(0, 1);
        assert_eq!(
            select_primary(&[Err(DatabaseError::Timeout)], current),
            current
        );
        assert_eq!(
            select_primary(&[Err(DatabaseError::LostHistory)], current),
            None
        );
        assert_eq!(select_primary(&[Ok(None)], current), None);
    }
}
