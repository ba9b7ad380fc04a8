//! Controls a running server: observes it, and has it detach, follow or be promoted.

use std::time::Duration;

use clonesafe_faults::is_injected;
use tokio::time::{Instant, sleep};

use super::condition::DataCondition;
use super::startup::find_wal_damage;
use super::{Agent, STEP_INTERVAL};
use crate::election::{Action, Incarnation, Role, ServerState, WalEnd};
use crate::error::Result;
use crate::files::remove_path;
use crate::member::context::{DATA_DIRECTORY, SEED_MARKER};
use crate::member::fence;
use crate::member::flush_record::record_flushed_lsn;
use crate::member::fork_segment::PendingUpstream;
use crate::member::identity::CONTROL_FILE;
use crate::member::postmaster::Postmaster;
use crate::member::timeline::reserve_timelines_before;
use crate::member::wal_files::WalFiles;
use crate::orphans::escalate_shutdown;

/// How long a member waits for its replay before it votes by its WAL files.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(5);

impl Agent<'_> {
    /// Starts the server, and returns the action that needs it stopped.
    pub(super) async fn run_server(
        &mut self,
        wal_files: &WalFiles,
        wal_end: Option<WalEnd>,
    ) -> Result<Action> {
        let (context, reports) = (self.context, self.report.subscribe());
        let store = &self.integrity.get_checker().store;
        self.postmaster = Some(Postmaster::start(context, store)?);
        let monitor = self.integrity.monitor_server(context);
        tokio::select! {
            action = self.control_server(wal_files, wal_end) => action,
            () = monitor => Ok(Action::Restart),
            () = record_flushed_lsn(context, reports) => Ok(Action::Restart),
        }
    }

    async fn control_server(
        &mut self,
        wal_files: &WalFiles,
        mut wal_end: Option<WalEnd>,
    ) -> Result<Action> {
        let mut pending_upstream = None;
        let start_time = Instant::now();
        while let Some(postmaster) = &mut self.postmaster {
            if postmaster.has_exited() {
                tracing::warn!("PostgreSQL exited");
                self.start_failure_count += u32::from(!self.elector.get_status().is_trusted);
                break;
            }
            // A server keeps flushing WAL to files that were removed.
            if !self.context.get_path(CONTROL_FILE).exists() {
                tracing::warn!("{CONTROL_FILE} was removed");
                break;
            }
            if !self.probe.has_connected() && !postmaster.has_started(self.context) {
                sleep(STEP_INTERVAL).await;
                continue;
            }
            escalate_shutdown(&self.context.get_path(DATA_DIRECTORY));
            let mut state = if postmaster.is_stopped() {
                ServerState::Unavailable
            } else {
                self.probe.read_state(self.context, wal_files).await
            };
            let unreadable_page = self.integrity.inspect_state(&mut state).await;
            self.elector
                .set_has_unreadable_page(unreadable_page.is_some());
            self.condition = unreadable_page.map_or(DataCondition::Usable, |page| {
                DataCondition::Impaired(format!(
                    "{page} is unreadable; the data is replaced once both other members work"
                ))
            });
            if self.probe.is_recovery_stalled() {
                let problem = "recovery makes no progress, and the server accepts no connection";
                self.condition = DataCondition::Impaired(problem.to_owned());
                // After a checkpoint beside a transaction with over 64 subtransactions, a server
                // accepts connections only once it has further WAL, like rewound data.
                if let Some(source) = self.copied_primary.take() {
                    self.elector.record_rewind(source);
                }
            }
            if self.probe.is_repair_incomplete {
                self.condition = DataCondition::Impaired(
                    "replay ends before this member's last WAL record, which may be an acknowledged \
                     commit; empty its directory to give that up"
                        .to_owned(),
                );
            }
            (self.elector).set_has_orphaned_pages(self.probe.has_orphaned_pages);
            // The restart ends the trust, and the next position is the end of the valid WAL.
            if self.probe.has_replay_failed() {
                tracing::warn!("PostgreSQL cannot replay the WAL that it has received");
                break;
            }
            let mut damage = self.probe.damage.take();
            if damage.is_none() && self.probe.take_recovery_stall() {
                damage = find_wal_damage(self.context).await;
            }
            if let Some(description) = damage {
                self.condition = DataCondition::Damaged(description);
                break;
            }
            if self.probe.has_connected() {
                self.has_new_data = false;
                if self.elector.get_status().is_trusted {
                    self.start_failure_count = 0;
                }
            }
            // A new history has new settings and records, which only a new server and check read.
            if self.apply_consent()? {
                break;
            }
            let is_slow = start_time.elapsed() > REPLAY_TIMEOUT;
            self.elector.set_wal_end(wal_end.filter(|_| is_slow));
            let action = self.run_step(&state);
            if let Some(source) = self.find_required_copy(action) {
                tracing::warn!("replacing the data, which has pages of an interrupted build");
                return Ok(Action::Copy { source });
            }
            wal_end.take_if(|_| action.is_some());
            // Every action ends the phase in which the elector chose the upstream.
            pending_upstream.take_if(|_| action.is_some());
            match action {
                None => {}
                Some(Action::Detach) if is_injected("skip_promotion_fence") => {}
                Some(Action::Detach) => {
                    fence::allow_upstream(self.context, None)?;
                    self.probe.request_detachment();
                }
                Some(Action::Follow { primary_index }) => {
                    remove_path(&self.context.get_path(SEED_MARKER))?;
                    pending_upstream =
                        Some(self.describe_upstream(&state, primary_index, wal_files));
                }
                Some(Action::Promote { term }) => {
                    remove_path(&self.context.get_path(SEED_MARKER))?;
                    reserve_timelines_before(self.context, term)?;
                }
                Some(action) => return Ok(action),
            }
            let postmaster = self.postmaster.as_mut().expect("a running server");
            if let Some(upstream) = &mut pending_upstream
                && upstream.prepare_streaming(self.context).await
            {
                fence::allow_upstream(self.context, Some(upstream.primary_index))?;
                postmaster.set_upstream(self.context, upstream.primary_index)?;
                pending_upstream = None;
            }
            if self.elector.get_status().role == Role::Elected {
                postmaster.request_promotion(self.context)?;
            }
            self.publish_report();
            sleep(STEP_INTERVAL).await;
        }
        Ok(Action::Restart)
    }

    /// Returns the primary whose WAL `action` would replay onto orphaned pages.
    fn find_required_copy(&self, action: Option<Action>) -> Option<Incarnation> {
        match action.filter(|_| self.probe.has_orphaned_pages)? {
            Action::Follow { primary_index } => {
                Some(self.peers[primary_index].as_ref()?.incarnation)
            }
            Action::Rewind { source } => Some(source),
            _ => None,
        }
    }

    fn describe_upstream(
        &self,
        state: &ServerState,
        primary_index: usize,
        wal_files: &WalFiles,
    ) -> PendingUpstream {
        let position = match state {
            ServerState::Standby(standby) => standby.position,
            _ => None,
        };
        let status = self.peers[primary_index].clone();
        PendingUpstream::new(primary_index, position.zip(status), wal_files.clone())
    }
}
