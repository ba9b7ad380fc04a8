//! Polls every member, and selects the primary that the pool uses.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::ready;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::DatabaseError;
use crate::connection::Connection;
use crate::history::History;
use crate::lock_monitor::MonitorState;
use crate::member_list::MemberList;
use crate::migrations::apply_migrations;
use crate::reloads::ReloadProbes;
use crate::replication_wait::confirm_replication_wait;
use crate::ring_copy::RingCopy;
use crate::spare_connections::SpareConnections;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// While the primary answers polls and statements, a standby is polled once in this many intervals.
const MAX_STANDBY_INTERVAL_COUNT: usize = 5;

/// A standby is polled this often while the primary does not answer, for at most [`POLL_TIMEOUT`].
const FAILOVER_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A timeout only reopens the polling connection. It does not deselect the primary, so an
/// overloaded server keeps its connections.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);

const INSPECTION_SQL: &str = "
    SELECT CASE WHEN NOT pg_is_in_recovery()
            THEN ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::bigint
        END AS timeline,
        pg_postmaster_start_time() AS started_at,
        current_setting('clonesafe.incarnation', true) AS incarnation_id,
        current_setting('clonesafe.member_addresses', true) AS member_addresses,
        current_setting('fsync') AS fsync,
        current_setting('full_page_writes') AS full_page_writes,
        current_setting('synchronous_commit') AS synchronous_commit,
        current_setting('synchronous_standby_names') AS synchronous_standby_names,
        current_setting('session_replication_role') AS session_replication_role,
        current_setting('server_encoding') AS server_encoding";

/// One run of one server as the primary. `started_at` tells servers behind one address apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Primary {
    pub(crate) member_index: usize,
    timeline: i64,
    started_at: SystemTime,
    /// `None` for a member of release 0.2.0, and for a server that no agent runs.
    pub(crate) incarnation_id: Option<u64>,
}

impl Primary {
    /// An agent passes the list on its server's command line, which no reload overrides.
    pub(crate) fn has_constant_standby_names(&self) -> bool {
        self.incarnation_id.is_some()
    }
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
    pub(crate) members: MemberList,
    pub(crate) history: History,
    pub(crate) ring_copies: Mutex<Vec<Weak<RingCopy>>>,
    pub(crate) selection: watch::Sender<Option<Primary>>,
    pub(crate) lock_monitor: watch::Sender<MonitorState>,
    /// The number that the database has given to the first primary that this tracker has reached.
    pub(crate) first_server_number: OnceLock<i64>,
    pub(crate) reload_probes: ReloadProbes,
    reports: Mutex<Vec<Report>>,
    report_change: Notify,
    /// When the selected primary last answered a poll.
    primary_answer_time: Mutex<Option<Instant>>,
    /// By writer index, while a statement runs.
    statement_start_times: Mutex<HashMap<usize, Instant>>,
    /// By member index.
    spare_connections: Vec<SpareConnections>,
}

/// Records a writer's running statement until it is dropped.
pub(crate) struct StatementTimer<'a> {
    tracker: &'a PrimaryTracker,
    writer_index: usize,
}

impl<'a> StatementTimer<'a> {
    pub(crate) fn start(tracker: &'a PrimaryTracker, writer_index: usize) -> Self {
        tracker
            .statement_start_times
            .lock()
            .insert(writer_index, Instant::now());
        Self {
            tracker,
            writer_index,
        }
    }
}

impl Drop for StatementTimer<'_> {
    fn drop(&mut self) {
        self.tracker
            .statement_start_times
            .lock()
            .remove(&self.writer_index);
    }
}

impl PrimaryTracker {
    pub(crate) fn new(members: MemberList, history: History) -> Self {
        // The first one is for the probe of the replication wait.
        let spare_connections = (0..members.count_members()).map(|_| SpareConnections::new(1));
        Self {
            spare_connections: spare_connections.collect(),
            report_change: Notify::new(),
            primary_answer_time: Mutex::default(),
            reports: Mutex::new(vec![Ok(None); members.count_members()]),
            selection: watch::Sender::new(None),
            lock_monitor: watch::Sender::new(MonitorState::Absent),
            ring_copies: Mutex::default(),
            first_server_number: OnceLock::new(),
            reload_probes: ReloadProbes::default(),
            members,
            history,
            statement_start_times: Mutex::default(),
        }
    }

    /// Returns the index of a new pooled connection.
    pub(crate) fn add_writer(&self) -> usize {
        self.spare_connections
            .iter()
            .for_each(SpareConnections::increase_capacity);
        self.history.add_writer()
    }

    /// Polls one member forever. Errors that only an operator can fix go to `fatal_errors`.
    pub(crate) async fn monitor_member(
        self: Arc<Self>,
        member_index: usize,
        fatal_errors: watch::Sender<Option<DatabaseError>>,
    ) {
        let mut synchronous_primary = None;
        loop {
            let error = tokio::select! {
                error = self.members.wait_for_replacement(member_index) => error,
                Err(error) = self.poll_until_failure(member_index, &mut synchronous_primary) => error,
            };
            self.spare_connections[member_index].close_connections();
            if !is_unreachable(&error) {
                synchronous_primary = None;
            }
            // One of several members can deny access only because it is behind.
            if matches!(
                error,
                DatabaseError::UnsafeSetting { .. } | DatabaseError::UnreadableTimeline(_)
            ) || error.has_dependent_objects()
                || (error.is_access_denied() && self.members.count_members() == 1)
            {
                fatal_errors.send_replace(Some(error.clone()));
            }
            self.record_report(member_index, Err(error));
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Opens a connection, and checks that it reached `primary` with its history intact.
    pub(crate) async fn open_connection(
        &self,
        primary: Primary,
    ) -> Result<Connection, DatabaseError> {
        let mut connection = self.connect_member(primary.member_index).await?;
        if self
            .inspect_member(primary.member_index, &mut connection, &mut None)
            .await?
            .primary
            != Some(primary)
        {
            return Err(DatabaseError::Connection("the primary changed".into()));
        }
        self.history.check_identity(&mut connection).await?;
        (self
            .history
            .check_primary(&mut connection, primary.started_at))
        .await?;
        self.check_key_ring(&mut connection).await?;
        if self.members.count_members() > 1 {
            let mut load_time = None;
            if !primary.has_constant_standby_names() {
                let member = &self.members.get_member(primary.member_index);
                let probes = &self.reload_probes;
                let confirmation = probes.confirm_load_time(primary, member, &mut connection);
                load_time = Some(limit_poll(confirmation).await?);
            }
            let members = self.members.clone();
            connection.require_replication(members, load_time).await?;
        }
        Ok(connection)
    }

    async fn connect_member(&self, member_index: usize) -> Result<Connection, DatabaseError> {
        match self.spare_connections[member_index].take_connection() {
            Some(connection) => Ok(connection),
            None => Connection::open(&self.members.get_member(member_index)).await,
        }
    }

    /// Returns whether the primary has just stopped answering, so that a promotion is likely.
    fn is_failover_likely(&self) -> bool {
        let has_primary = (self.reports.lock().iter()).any(|report| matches!(report, Ok(Some(_))));
        let silence = self.primary_answer_time.lock().map(|time| time.elapsed());
        silence.is_some_and(|silence| {
            silence < POLL_TIMEOUT && (!has_primary || silence > 4 * POLL_INTERVAL)
        })
    }

    async fn check_key_ring(&self, connection: &mut Connection) -> Result<(), DatabaseError> {
        let copies = Vec::from_iter(self.ring_copies.lock().iter().filter_map(Weak::upgrade));
        for copy in copies {
            copy.check_primary(connection).await?;
        }
        Ok(())
    }

    /// `synchronous_primary` is the run of this member whose commits were seen to wait for standbys.
    async fn poll_until_failure(
        &self,
        member_index: usize,
        synchronous_primary: &mut Option<Primary>,
    ) -> Result<Infallible, DatabaseError> {
        let member = &self.members.get_member(member_index);
        let mut connection = Connection::open(member).await?;
        let (mut is_migrated, mut restored_at_us) = (false, None);
        loop {
            let Inspection {
                primary,
                has_standby_names,
            } = limit_poll(self.inspect_member(member_index, &mut connection, &mut restored_at_us))
                .await?;
            let mut report = Ok(primary);
            if let Some(Primary { started_at, .. }) = primary {
                if !is_migrated {
                    apply_migrations(&mut connection).await?;
                    limit_poll(self.history.check_identity(&mut connection)).await?;
                    let call = connection.query_rows("CALL clonesafe.record_server_start()", &[]);
                    let server_number = limit_poll(call).await?[0].get(0);
                    self.first_server_number.get_or_init(|| server_number);
                    is_migrated = true;
                }
                match limit_poll(self.history.check_primary(&mut connection, started_at)).await {
                    Err(
                        error @ (DatabaseError::LostHistory
                        | DatabaseError::ForeignMarkers
                        | DatabaseError::TrialRestore),
                    ) => report = Err(error),
                    result => result?,
                }
                // Functions' SQL uses a selected primary without a connection of the pool.
                if report.is_ok() && primary != *self.selection.borrow() {
                    limit_poll(self.check_key_ring(&mut connection)).await?;
                }
            }
            if !has_standby_names {
                *synchronous_primary = None;
            } else if report.is_ok() && *synchronous_primary != primary {
                let probe = self.connect_member(member_index).await?;
                match limit_poll(confirm_replication_wait(probe, &mut connection)).await? {
                    true => *synchronous_primary = primary,
                    false => report = Err(DatabaseError::NoReplicationWait),
                }
            }
            let is_usable = matches!(report, Ok(Some(_)));
            let is_lost = report == Err(DatabaseError::LostHistory);
            if self.record_report(member_index, report)
                && let Some(primary) = primary.filter(|_| is_lost)
            {
                self.log_lost_history(primary).await;
            }
            self.wait_for_next_poll(member_index, primary, &mut connection)
                .await?;
            // A single address can lead to another server by now.
            if !is_usable && self.members.count_members() == 1 {
                (connection, is_migrated) = (Connection::open(member).await?, false);
            }
        }
    }

    async fn wait_for_next_poll(
        &self,
        member_index: usize,
        primary: Option<Primary>,
        connection: &mut Connection,
    ) -> Result<(), DatabaseError> {
        if primary.is_some() || self.members.count_members() == 1 {
            if primary == *self.selection.borrow() {
                *self.primary_answer_time.lock() = Some(Instant::now());
            }
            let failure = tokio::time::timeout(POLL_INTERVAL, connection.wait_for_failure());
            return failure.await.map_or(Ok(()), Err);
        }
        for _ in 0..MAX_STANDBY_INTERVAL_COUNT {
            let report_change = self.report_change.notified();
            let interval = if self.is_failover_likely() {
                FAILOVER_POLL_INTERVAL
            } else {
                let member = &self.members.get_member(member_index);
                self.spare_connections[member_index]
                    .add_connection(member)
                    .await;
                POLL_INTERVAL
            };
            let has_changed = tokio::time::timeout(interval, report_change).await.is_ok();
            if has_changed || !self.is_primary_responsive() {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether a primary is selected, and has answered a poll within `timeout`.
    pub(crate) fn has_primary_answered(&self, timeout: Duration) -> bool {
        let has_primary = self.selection.borrow().is_some();
        has_primary
            && (self.primary_answer_time.lock()).is_some_and(|time| time.elapsed() < timeout)
    }

    /// A deposed primary can still answer polls, but its commits hang.
    fn is_primary_responsive(&self) -> bool {
        self.has_primary_answered(2 * POLL_INTERVAL)
            && !self.is_failover_likely()
            && self
                .statement_start_times
                .lock()
                .values()
                .all(|time| time.elapsed() < POLL_INTERVAL)
    }

    async fn inspect_member(
        &self,
        member_index: usize,
        connection: &mut Connection,
        restored_at_us: &mut Option<i64>,
    ) -> Result<Inspection, DatabaseError> {
        let row = match connection.query_rows(INSPECTION_SQL, &[]).await {
            Err(error) if error.is_unsupported() => {
                return Err(DatabaseError::UnreadableTimeline(error.to_string()));
            }
            result => result?.remove(0),
        };
        let setting = row.get("member_addresses");
        (self
            .members
            .follow_member(connection, setting, restored_at_us))
        .await?;
        let require = |name, requirement, is_safe: &dyn Fn(&str) -> bool| match row.get(name) {
            value if is_safe(value) => Ok(()),
            value => Err(DatabaseError::UnsafeSetting {
                name,
                value: value.to_owned(),
                requirement,
            }),
        };
        // A standby without it reports WAL as flushed that a power loss removes.
        require("fsync", "on", &|value| value == "on")?;
        let Some(timeline) = row.get("timeline") else {
            return Ok(Inspection::default());
        };
        require("full_page_writes", "on", &|value| value == "on")?;
        require("synchronous_commit", "on or remote_apply", &|value| {
            matches!(value, "on" | "remote_apply")
        })?;
        require(
            "synchronous_standby_names",
            "a list of standbys, because the URL lists several members",
            &|value| self.members.count_members() == 1 || !value.is_empty(),
        )?;
        require("session_replication_role", "origin", &|value| {
            value != "replica"
        })?;
        require("server_encoding", "UTF8", &|value| value == "UTF8")?;
        Ok(Inspection {
            primary: Some(Primary {
                member_index,
                timeline,
                started_at: row.get("started_at"),
                incarnation_id: row
                    .get::<_, Option<&str>>("incarnation_id")
                    .and_then(|id| id.parse().ok()),
            }),
            has_standby_names: !row.get::<_, &str>("synchronous_standby_names").is_empty(),
        })
    }

    /// Another node can mark a deposed primary before this one has polled the successor. So only
    /// answers that the other members give from now on can show that no successor exists.
    async fn log_lost_history(&self, primary: Primary) {
        let is_successor = async |index| {
            let mut connection = Connection::open(&self.members.get_member(index)).await?;
            let other = self
                .inspect_member(index, &mut connection, &mut None)
                .await?
                .primary;
            Ok(other.is_some_and(|other| other.timeline > primary.timeline))
        };
        let indexes = (0..self.members.count_members()).filter(|i| *i != primary.member_index);
        let polls = FuturesUnordered::from_iter(indexes.map(|i| limit_poll(is_successor(i))));
        let member = &self.members.get_member(primary.member_index).address;
        if polls.any(|result| ready(result == Ok(true))).await {
            tracing::warn!(member, "ignoring a deposed primary");
        } else {
            let error = DatabaseError::LostHistory;
            tracing::error!(member, %error, "refusing database member");
        }
    }

    /// Returns whether `report` differs from the member's last one.
    fn record_report(&self, member_index: usize, report: Report) -> bool {
        let mut reports = self.reports.lock();
        if reports[member_index] == report {
            return false;
        }
        let member = &self.members.get_member(member_index).address;
        match &report {
            Ok(None) if self.members.count_members() == 1 => {
                tracing::warn!(member, "the database address leads to a standby");
            }
            Ok(_) | Err(DatabaseError::LostHistory) => {}
            Err(error @ DatabaseError::NoReplicationWait) => {
                tracing::warn!(member, %error, "probing the database primary again");
            }
            Err(error) if is_unreachable(error) => {
                tracing::warn!(member, %error, "database member is unreachable");
            }
            Err(error) => tracing::error!(member, %error, "refusing database member"),
        }
        reports[member_index] = report;
        let current = *self.selection.borrow();
        let selected = select_primary(&reports, current);
        if selected != current {
            if let Some(primary) = selected {
                let member = &self.members.get_member(primary.member_index).address;
                tracing::info!(member, primary.timeline, "following database primary");
            }
            self.selection.send_replace(selected);
        }
        true
    }
}

async fn limit_poll<T>(
    poll: impl Future<Output = Result<T, DatabaseError>>,
) -> Result<T, DatabaseError> {
    let result = tokio::time::timeout(POLL_TIMEOUT, poll).await;
    result.unwrap_or(Err(DatabaseError::Timeout))
}

/// Returns whether `error` says nothing about the member's fitness as the primary.
fn is_unreachable(error: &DatabaseError) -> bool {
    !matches!(
        error,
        DatabaseError::UnsafeSetting { .. }
            | DatabaseError::LostHistory
            | DatabaseError::ForeignMarkers
            | DatabaseError::TrialRestore
            | DatabaseError::NoReplicationWait
    )
}

/// A promotion starts a higher timeline, so the new primary wins without any wait for the old one
/// to answer or time out.
fn select_primary(reports: &[Report], current: Option<Primary>) -> Option<Primary> {
    // Any member can be the standby that acknowledges a commit.
    if reports.iter().any(|report| {
        matches!(
            report,
            Err(DatabaseError::UnsafeSetting { name: "fsync", .. })
        )
    }) {
        return None;
    }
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
            incarnation_id: None,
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
