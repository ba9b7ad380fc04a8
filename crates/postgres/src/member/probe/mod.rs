//! Observes the local server. An election needs no SQL connection to it.

mod position;
mod processes;
mod replication_session;
mod sql;
mod stall_timer;

use std::pin::Pin;
use std::time::{Duration, Instant};

use tokio::time::timeout;

use self::position::PositionState;
use self::processes::inspect_processes;
pub(super) use self::processes::list_possible_senders;
use self::replication_session::ReplicationSession;
use self::sql::{SqlSession, describe_data_error};
use self::stall_timer::StallTimer;
use super::context::{Context, DATA_DIRECTORY};
use super::retained_wal::REPAIR_MARKER;
use super::wal_end::extend_to_flushed_lsn;
use super::wal_files::WalFiles;
use crate::election::{Position, ServerState, StandbyState, WalEnd};
use crate::error::Result;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one step waits for a standby's answer. The query continues, and its last result stands.
const STANDBY_WAIT_TIMEOUT: Duration = Duration::from_millis(150);
/// The interval between two reads of `/proc`, and between two replication sessions.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The error has the server's message if its data has failed a new session.
type QueryResult = std::result::Result<(SqlSession, ServerState), Option<String>>;
type Query<'a> = Pin<Box<dyn Future<Output = QueryResult> + Send + 'a>>;

/// What keeps a standby from having a position, or from replaying.
pub(super) enum Problem {
    /// The data has changes that its WAL lacks.
    Damage(String),
    /// A record that the server has flushed is not valid.
    UnreadableWal,
    /// The server of a trusted member has long not told how far it has flushed.
    UnknownFlushedLsn,
    /// The valid WAL ends before a record that the data's predecessor had.
    IncompleteRepair,
    /// Recovery stays at one segment, and the server answers no query.
    StalledRecovery,
    /// Each new session has long failed because of the data, last with this message.
    FailingSessions(String),
}

/// Probes one run of the server.
pub(super) struct Probe<'a> {
    context: &'a Context,
    wal_files: WalFiles,
    postmaster_pid: u32,
    sql_session: Option<SqlSession>,
    query: Option<Query<'a>>,
    /// The result of the last query that has ended.
    sql_state: Option<ServerState>,
    has_connected: bool,
    is_promoted: bool,
    replication_session: Option<ReplicationSession>,
    retry_time: Instant,
    position: PositionState,
    /// Runs while the step after `position` waits.
    position_timer: StallTimer,
    /// Runs while replay does not advance although it should.
    replay_timer: StallTimer,
    /// Runs while the data fails each new session.
    session_timer: StallTimer,
    /// The message with which it did so last, once that timer has expired.
    session_error: Option<String>,
    /// The last replayed LSN that the server has reported, or 0.
    replayed_lsn: u64,
    /// The end of the WAL, if all of it was on timeline 1, or 0.
    initdb_end_lsn: u64,
    /// The start of the last segment that the startup process's title has named.
    segment_lsn: Option<u64>,
    /// Whether the titles show that replay has reached the segment that is being received.
    is_streaming: bool,
    /// Whether the data was rewound or copied, and was last seen short of consistency.
    is_incomplete: bool,
    problem: Option<Problem>,
}

impl<'a> Probe<'a> {
    /// `replay_end` is the end of the WAL before the server started, unless the data is a backup.
    pub(super) fn new(
        context: &'a Context,
        wal_files: WalFiles,
        postmaster_pid: u32,
        replay_end: Option<WalEnd>,
    ) -> Self {
        Self {
            context,
            wal_files,
            postmaster_pid,
            sql_session: None,
            query: None,
            sql_state: None,
            has_connected: false,
            is_promoted: false,
            replication_session: None,
            retry_time: Instant::now(),
            position: replay_end.map_or(PositionState::Detached, |end| {
                PositionState::Unchecked(end.into())
            }),
            position_timer: StallTimer::default(),
            replay_timer: StallTimer::default(),
            session_timer: StallTimer::default(),
            session_error: None,
            replayed_lsn: 0,
            initdb_end_lsn: 0,
            segment_lsn: None,
            is_streaming: false,
            is_incomplete: false,
            problem: None,
        }
    }

    pub(super) fn has_connected(&self) -> bool {
        self.has_connected
    }

    /// Must precede the opening of the fence.
    pub(super) fn discard_position(&mut self) {
        (self.position, self.is_incomplete) = (PositionState::Attached, false);
    }

    /// Must follow the closing of the fence. The next probes terminate the WAL receiver, and then
    /// determine the position.
    pub(super) fn request_detachment(&mut self) {
        self.position = PositionState::Fenced;
    }

    pub(super) async fn read_state(&mut self, is_trusted: bool) -> (ServerState, Option<Problem>) {
        let state = self.observe_server(is_trusted).await;
        let state = state.inspect_err(|error| tracing::warn!(%error, "cannot probe the server"));
        (
            state.unwrap_or(ServerState::Unavailable),
            (self.problem.take())
                .filter(|problem| {
                    !matches!(problem, Problem::StalledRecovery) || self.session_error.is_none()
                })
                .or_else(|| self.session_error.clone().map(Problem::FailingSessions)),
        )
    }

    async fn observe_server(&mut self, is_trusted: bool) -> Result<ServerState> {
        self.poll_query().await;
        if self.is_promoted {
            self.replication_session = None;
            return Ok(self.sql_state.clone().unwrap_or(ServerState::Unavailable));
        }
        if self.retry_time <= Instant::now() {
            self.retry_time = Instant::now() + RETRY_INTERVAL;
            match self.sql_state {
                Some(_) => self.open_replication_session()?,
                None => self.read_titles()?,
            }
        }
        // A server that exits before it reads any WAL must not win an election.
        if !self.has_connected && self.segment_lsn.is_none() {
            return Ok(ServerState::Unavailable);
        }
        let position = self.find_position(is_trusted).await?;
        let Some(ServerState::Standby(standby)) = self.sql_state.clone() else {
            return Ok(self.describe_recovery(position));
        };
        self.detect_failed_replay(&standby).await?;
        // No primary ever writes to timeline 1, so its data is the output of `initdb`.
        if let Some(position) = position.filter(|position| position.timeline == 1) {
            self.initdb_end_lsn = position.record_end_lsn;
        }
        Ok(ServerState::Standby(StandbyState {
            position,
            is_seed: standby.is_seed || standby.replayed_lsn <= self.initdb_end_lsn,
            ..standby
        }))
    }

    /// A primary's steps are its sign of life, so they wait for its server. A standby's must continue
    /// while a replayed lock blocks the query.
    async fn poll_query(&mut self) {
        let (context, session) = (self.context, self.sql_session.take());
        let query = self.query.get_or_insert_with(|| {
            let query = async move {
                let mut session = match session {
                    Some(session) => session,
                    None => SqlSession::open(context)
                        .await
                        .map_err(|error| describe_data_error(&error))?,
                };
                let state = session.query_state(context).await.ok_or(None)?;
                Ok((session, state))
            };
            Box::pin(async move { timeout(PROBE_TIMEOUT, query).await.unwrap_or(Err(None)) })
        });
        let result = match self.is_promoted {
            true => Ok(query.await),
            false => timeout(STANDBY_WAIT_TIMEOUT, query).await,
        };
        let Ok(result) = result else { return };
        self.query = None;
        match &result {
            Err(Some(message)) => {
                self.session_timer.record_value(0);
                self.session_error = self.session_timer.has_expired().then(|| message.clone());
            }
            _ => (self.session_timer, self.session_error) = Default::default(),
        }
        (self.sql_session, self.sql_state) = result.ok().unzip();
        self.has_connected |= self.sql_state.is_some();
        match &self.sql_state {
            Some(ServerState::Standby(standby)) if standby.replayed_lsn != self.replayed_lsn => {
                (self.replayed_lsn, self.replay_timer) =
                    (standby.replayed_lsn, StallTimer::default());
            }
            Some(ServerState::Primary { .. }) => self.is_promoted = true,
            _ => {}
        }
    }

    fn open_replication_session(&mut self) -> Result<()> {
        if (self.replication_session.as_mut()).is_none_or(ReplicationSession::has_exited) {
            self.replication_session = Some(ReplicationSession::open(self.context)?);
        }
        Ok(())
    }

    fn read_titles(&mut self) -> Result<()> {
        let processes = inspect_processes(self.postmaster_pid, &self.wal_files)?;
        self.segment_lsn = self.segment_lsn.max(processes.segment_lsn);
        self.is_streaming = (processes.received_lsn.zip(self.segment_lsn))
            .is_some_and(|(lsn, segment_lsn)| lsn <= segment_lsn + self.wal_files.segment_bytes);
        Ok(())
    }

    /// Returns a value that grows while the server replays.
    fn get_progress(&self) -> u64 {
        self.replayed_lsn.max(self.segment_lsn.unwrap_or(0))
    }

    /// Returns the state of a standby that answers no query.
    fn describe_recovery(&mut self, position: Option<Position>) -> ServerState {
        // Incomplete data can be discarded, so an error must not count as evidence.
        let marker_path = self.context.get_path(DATA_DIRECTORY).join(REPAIR_MARKER);
        let is_repair = !matches!(marker_path.try_exists(), Ok(false));
        if position.is_none() && !self.is_streaming {
            self.replay_timer.record_value(self.get_progress());
            if self.replay_timer.has_expired() {
                self.problem
                    .get_or_insert(match self.is_incomplete && is_repair {
                        true => Problem::IncompleteRepair,
                        false => Problem::StalledRecovery,
                    });
            }
        }
        ServerState::Recovering {
            progress: self.get_progress(),
            is_streaming: self.is_streaming,
            is_incomplete: self.is_incomplete && !is_repair,
            position,
        }
    }

    /// Reports a replay that stays idle before a record that the server has completely received.
    async fn detect_failed_replay(&mut self, standby: &StandbyState) -> Result<()> {
        if standby.received_lsn <= standby.replayed_lsn {
            self.replay_timer = StallTimer::default();
        } else if standby.is_replay_idle {
            self.replay_timer.record_value(standby.replayed_lsn);
        }
        if !self.replay_timer.has_started() {
            return Ok(());
        }
        let flushed_end = self.query_flushed_end().await;
        let end = WalEnd {
            timeline: flushed_end.map_or(0, |end| end.timeline),
            lsn: standby.replayed_lsn,
        };
        if extend_to_flushed_lsn(&self.wal_files, end, flushed_end)?.is_some() {
            self.replay_timer = StallTimer::default();
        } else if self.replay_timer.has_expired() {
            self.problem = Some(Problem::UnreadableWal);
        }
        Ok(())
    }
}
