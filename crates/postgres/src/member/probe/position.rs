//! Determines the position with which a member votes, from its WAL files.
//!
//! The files alone suffice for a member that is not trusted, because a quorum tolerates one that has
//! lost WAL. A trusted member may have the only reachable copy of a commit, and one damaged record
//! would hide it. So its files must reach the LSN that its server reports from memory.

use std::fs;
use std::time::Duration;

use clonesafe_faults::is_injected;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::timeout;

use super::processes::inspect_processes;
use super::{PROBE_TIMEOUT, Probe, Problem};
use crate::election::{Position, WalEnd};
use crate::error::{IoContext, Result};
use crate::member::control_data::read_control_data;
use crate::member::identity::CONTROL_FILE;
use crate::member::page_lsns::{find_used_file, list_newer_files};
use crate::member::retained_wal::is_repair_incomplete;
use crate::member::wal_end::{describe_lost_wal, extend_to_flushed_lsn, find_replay_end};

const FLUSH_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// The steps from streaming to a position, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PositionState {
    /// The server may receive or write WAL.
    Attached,
    /// The fence is closed, but a WAL receiver may have connected before.
    Fenced,
    Terminating {
        receiver_pid: i32,
    },
    /// The WAL files no longer change.
    Detached,
    /// The position has not been compared with the table pages.
    Unchecked(Position),
    Known(Position),
}

impl Probe<'_> {
    /// Takes as many steps as are possible now.
    pub(super) async fn find_position(&mut self, is_trusted: bool) -> Result<Option<Position>> {
        use PositionState::{Attached, Detached, Fenced, Known, Terminating, Unchecked};
        loop {
            let next_state = match self.position {
                Attached => None,
                Fenced if is_injected("skip_promotion_fence") => Some(Detached),
                Fenced | Terminating { .. } => self.terminate_receiver()?,
                Detached => self.read_position(is_trusted).await?.map(Unchecked),
                // The server has read a record that the agent could not.
                Unchecked(position) | Known(position)
                    if self.replayed_lsn > position.record_end_lsn =>
                {
                    Some(Detached)
                }
                Unchecked(position) => self.check_data(position).await?.then_some(Known(position)),
                Known(position) => return Ok(Some(position)),
            };
            let Some(next_state) = next_state else {
                return Ok(None);
            };
            (self.position, self.position_timer) = (next_state, Default::default());
        }
    }

    /// Any receiver but the one that exists when the fence has closed reads the new certificates.
    fn terminate_receiver(&self) -> Result<Option<PositionState>> {
        let processes = inspect_processes(self.postmaster_pid, &self.wal_files)?;
        Ok(match (self.position, processes.receiver_pid) {
            // The titles would not show a receiver either.
            _ if !processes.has_startup_process => None,
            (PositionState::Fenced, Some(receiver_pid)) => {
                let _ = Pid::from_raw(receiver_pid).map(|pid| kill_process(pid, Signal::TERM));
                Some(PositionState::Terminating { receiver_pid })
            }
            (PositionState::Terminating { receiver_pid }, Some(pid)) if pid == receiver_pid => None,
            _ => Some(PositionState::Detached),
        })
    }

    async fn read_position(&mut self, is_trusted: bool) -> Result<Option<Position>> {
        // The server removes the label once the control file describes the backup.
        if self.wal_files.has_backup_label() {
            return Ok(None);
        }
        let control_path = self.context.get_path(CONTROL_FILE);
        let read_control_file = || fs::read(&control_path).with_path("read", &control_path);
        let control_file = read_control_file()?;
        let control_data = read_control_data(self.context).await?;
        self.is_incomplete = control_data.is_incomplete;
        if self.is_incomplete {
            return Ok(None);
        }
        let flushed_end = self.query_flushed_end().await;
        if flushed_end.is_none() && is_trusted && !is_injected("trust_wal_files") {
            self.position_timer.record_value(0);
            self.problem = self
                .position_timer
                .has_expired()
                .then_some(Problem::UnknownFlushedLsn);
            return Ok(None);
        }
        let replayed = flushed_end.map(|end| WalEnd {
            lsn: self.replayed_lsn,
            ..end
        });
        let end = find_replay_end(self.context, control_data, replayed)
            .await?
            .end;
        // A restartpoint may have removed segments before they were read.
        if read_control_file()? != control_file
            && read_control_data(self.context).await?.redo_lsn != control_data.redo_lsn
        {
            return Ok(None);
        }
        let position = extend_to_flushed_lsn(&self.wal_files, end, flushed_end)?;
        if position.is_none()
            || end.lsn < self.replayed_lsn
            || describe_lost_wal(self.context, &control_data, end)?.is_some()
        {
            self.problem = Some(Problem::UnreadableWal);
            return Ok(None);
        }
        Ok(position)
    }

    pub(super) async fn query_flushed_end(&mut self) -> Option<WalEnd> {
        let session = self.replication_session.as_mut();
        let session = session.filter(|_| !is_injected("trust_wal_files"))?;
        timeout(FLUSH_QUERY_TIMEOUT, session.query_flushed_end())
            .await
            .ok()?
    }

    /// Returns whether the data has no change from after `position`.
    async fn check_data(&mut self, position: Position) -> Result<bool> {
        if is_repair_incomplete(self.context, position) {
            self.problem = Some(Problem::IncompleteRepair);
            return Ok(false);
        }
        let files = list_newer_files(self.context, position);
        if files.is_empty() {
            return Ok(true);
        }
        // Only the catalog at the end of replay can show that nothing uses these files.
        self.position_timer.record_value(self.get_progress());
        if self.position_timer.has_expired() {
            let description = "a page is newer than the WAL, and the server does not show its use";
            self.problem = Some(Problem::Damage(description.to_owned()));
            return Ok(false);
        }
        if self.replayed_lsn < position.record_end_lsn {
            return Ok(false);
        }
        let Ok(damage) = timeout(PROBE_TIMEOUT, find_used_file(self.context, files)).await else {
            return Ok(false);
        };
        self.problem = damage?.map(Problem::Damage);
        Ok(self.problem.is_none())
    }
}
