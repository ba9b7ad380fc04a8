//! Controls a running server: observes it, and has it detach, follow or be promoted.

use clonesafe_faults::is_injected;
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::sleep;

use super::condition::DataCondition;
use super::step_timer::StepTimer;
use super::{Agent, STEP_INTERVAL};
use crate::election::{
    Action, Incarnation, MEMBER_COUNT, Role, ServerState, Status, WalEnd, list_truncation_points,
};
use crate::error::Result;
use crate::files::remove_path;
use crate::member::confirmation::is_unconfirmed;
use crate::member::context::{DATA_DIRECTORY, SEED_MARKER};
use crate::member::diverged_wal::truncate_diverged_wal;
use crate::member::fence;
use crate::member::flush_record::record_flushed_lsn;
use crate::member::fork_segment::PendingUpstream;
use crate::member::identity::CONTROL_FILE;
use crate::member::page_lsns::has_orphaned_pages;
use crate::member::postmaster::Postmaster;
use crate::member::probe::{Probe, Problem};
use crate::member::promotion::{complete_promotion, prepare_promotion};
use crate::member::timeline::read_history;
use crate::member::wal_end::find_wal_end;
use crate::member::wal_files::WalFiles;
use crate::member::wal_retention::{are_all_caught_up, maintain_retention, write_retention};
use crate::orphans::escalate_shutdown;

impl Agent<'_> {
    /// Starts the server, and returns the action that needs it stopped.
    pub(super) async fn run_server(
        &mut self,
        wal_files: &WalFiles,
        replay_end: Option<WalEnd>,
    ) -> Result<Action> {
        let (context, reports) = (self.context, self.report.subscribe());
        // Without a server, the fence needs no connection.
        if self.heartbeat.get_generations() != self.adopted_generations {
            self.adopt_members().await?;
        }
        self.write_member_settings()?;
        let store = &self.integrity.get_checker().store;
        let is_hot_standby = !std::mem::take(&mut self.is_lowering_limits);
        let (retention_sender, retention_mib) =
            watch::channel(write_retention(context, false, None).await?);
        let (health_sender, health) = watch::channel(false);
        let incarnation = self.elector.get_status().incarnation;
        let postmaster = self
            .postmaster
            .insert(Postmaster::start(context, store, is_hot_standby, incarnation).await?);
        let probe = Probe::new(context, wal_files.clone(), postmaster.get_pid(), replay_end);
        if !self.wait_for_confirmation(wal_files).await? {
            return Ok(Action::Restart);
        }
        let monitor = self.integrity.monitor_server(context);
        tokio::select! {
            action = self.control_server(wal_files, probe, is_hot_standby, health_sender, retention_mib) => action,
            () = maintain_retention(context, health, retention_sender) => Ok(Action::Restart),
            () = monitor => Ok(Action::Restart),
            () = record_flushed_lsn(context, reports) => Ok(Action::Restart),
        }
    }

    async fn control_server(
        &mut self,
        wal_files: &WalFiles,
        mut probe: Probe<'_>,
        is_hot_standby: bool,
        health: watch::Sender<bool>,
        mut retention_mib: watch::Receiver<u64>,
    ) -> Result<Action> {
        let (mut pending_upstream, mut has_followed) = (None, false);
        let mut incomplete_wal_end = None;
        let mut step_timer = StepTimer::new(self.elector.get_status());
        while let Some(postmaster) = &mut self.postmaster {
            if postmaster.has_exited() {
                self.needs_raised_limits |= !is_hot_standby;
                self.start_failure_count += u32::from(!self.elector.get_status().is_trusted);
                break;
            }
            // A server keeps flushing WAL to files that were removed.
            if !self.context.get_path(CONTROL_FILE).exists() {
                tracing::warn!("{CONTROL_FILE} was removed");
                break;
            }
            if !probe.has_connected() && !postmaster.has_started(self.context) {
                sleep(STEP_INTERVAL).await;
                continue;
            }
            let statuses = self
                .peers
                .iter()
                .flatten()
                .chain([self.elector.get_status()]);
            health.send_replace(are_all_caught_up(statuses));
            if retention_mib.borrow_and_update().has_changed() {
                postmaster.send_signal(Signal::HUP);
            }
            escalate_shutdown(&self.context.get_path(DATA_DIRECTORY));
            let is_trusted = self.elector.get_status().is_trusted;
            let (mut state, problem) = match postmaster.is_stopped() {
                true => (ServerState::Unavailable, None),
                false => probe.read_state(is_trusted).await,
            };
            // A restart ends the trust, and a server with orphaned pages must accept connections.
            let can_lower_limits = postmaster.has_raised_limits
                && !self.needs_raised_limits
                && !is_trusted
                && !has_orphaned_pages(self.context);
            let unreadable_page = self.integrity.inspect_state(&mut state).await;
            self.elector
                .set_has_unreadable_page(unreadable_page.is_some());
            self.condition = unreadable_page.map_or(DataCondition::Usable, |page| {
                DataCondition::Impaired(format!(
                    "{page} is unreadable; the data is replaced once both other members work"
                ))
            });
            (self.elector).set_has_orphaned_pages(has_orphaned_pages(self.context));
            if problem.is_some_and(|problem| self.handle_problem(problem)) {
                break;
            }
            if probe.has_connected() {
                self.has_new_data = false;
                if is_trusted {
                    self.start_failure_count = 0;
                }
            }
            // A new history has new settings and records, which only a new server and check read.
            if self.apply_consent()? {
                break;
            }
            // Such a server is detached, and its files have all WAL that it has acknowledged since the rewind.
            incomplete_wal_end = match (&state, incomplete_wal_end) {
                (
                    ServerState::Recovering {
                        is_incomplete: true,
                        ..
                    },
                    None,
                ) => find_wal_end(self.context, wal_files).await,
                (
                    ServerState::Recovering {
                        is_incomplete: true,
                        ..
                    },
                    wal_end,
                ) => wal_end,
                _ => None,
            };
            self.elector.set_wal_end(incomplete_wal_end);
            let was_elected = self.elector.get_status().role == Role::Elected;
            let action = self.run_step(&state).await?;
            if let Some(source) = self.find_required_copy(action) {
                tracing::warn!("replacing the data, which has pages of an interrupted build");
                return Ok(Action::Copy { source });
            }
            // Every action ends the phase in which the elector chose the upstream.
            pending_upstream.take_if(|_| action.is_some());
            match action {
                None => {}
                Some(Action::Detach) => {
                    if !is_injected("skip_promotion_fence") {
                        fence::allow_upstream(self.context, None)?;
                    }
                    probe.request_detachment();
                }
                Some(Action::Follow { .. }) if !is_hot_standby => break,
                // The next incarnation compares the data with this primary's.
                Some(Action::Follow { .. }) if is_unconfirmed(self.context) => break,
                Some(Action::Follow { primary_index }) => {
                    if let Some(action) =
                        self.truncate_wal(&state, primary_index, wal_files).await?
                    {
                        return Ok(action);
                    }
                    probe.discard_position();
                    has_followed = true;
                    remove_path(&self.context.get_path(SEED_MARKER))?;
                    pending_upstream =
                        Some(self.describe_upstream(&state, primary_index, wal_files));
                }
                Some(Action::Promote { .. }) if can_lower_limits => {
                    tracing::info!("restarting, to be promoted with the configured limits");
                    self.is_lowering_limits = true;
                    break;
                }
                Some(Action::Promote { .. })
                    if has_followed && self.has_unreached_timeline(&state)? =>
                {
                    tracing::info!("restarting, to be promoted without an unreached timeline");
                    break;
                }
                Some(Action::Promote { term, required_lsn }) => {
                    remove_path(&self.context.get_path(SEED_MARKER))?;
                    prepare_promotion(self.context, term, required_lsn)?;
                }
                Some(action) => {
                    // Otherwise a member whose promotions fail would win every election.
                    self.start_failure_count += u32::from(was_elected);
                    return Ok(action);
                }
            }
            // A full disk must not stop the server for the sake of a zone's name.
            let has_new_settings = self.write_member_settings().unwrap_or(false);
            let postmaster = self.postmaster.as_mut().expect("a running server");
            if has_new_settings {
                postmaster.send_signal(Signal::HUP);
            }
            if let Some(upstream) = &mut pending_upstream
                && upstream.prepare_streaming(self.context).await
            {
                fence::allow_upstream(self.context, Some(upstream.source.member_index))?;
                postmaster.set_upstream(self.context, upstream.source)?;
                pending_upstream = None;
            }
            match self.elector.get_status().role {
                Role::Elected => postmaster.request_promotion(self.context)?,
                Role::Primary { .. } if was_elected => complete_promotion(self.context)?,
                _ => {}
            }
            self.publish_report();
            let status = self.elector.get_status();
            step_timer
                .wait_for_step(self.heartbeat, &state, status)
                .await;
        }
        Ok(Action::Restart)
    }

    /// Returns whether the server must restart. That ends the trust, and so lets the member vote with
    /// the WAL that it can read.
    fn handle_problem(&mut self, problem: Problem) -> bool {
        let (description, needs_restart) = match problem {
            Problem::Damage(description) => {
                self.condition = DataCondition::Damaged(description);
                return true;
            }
            Problem::FailingSessions(message) => {
                let description = format!("each new session fails: {message}");
                // A cause that the members share leaves no two working, and another copy would have it too.
                let working_count = self
                    .peers
                    .iter()
                    .flatten()
                    .filter(|peer| peer.is_working())
                    .count();
                self.condition = match working_count == MEMBER_COUNT - 1 && !self.has_new_data {
                    true => DataCondition::Damaged(description),
                    false => DataCondition::Impaired(description),
                };
                return self.condition.is_damaged();
            }
            Problem::UnreadableWal => (
                "PostgreSQL cannot replay the WAL that it has received",
                true,
            ),
            Problem::UnknownFlushedLsn => (
                "the server does not tell how much WAL it has flushed",
                self.peers.iter().flatten().count() == MEMBER_COUNT - 1,
            ),
            Problem::IncompleteRepair => (
                "replay ends before this member's last WAL record, which may be an acknowledged \
                 commit; empty its directory to give that up",
                false,
            ),
            Problem::StalledRecovery => (
                "recovery makes no progress, and the server accepts no connection; if all members run and \
                 elect no primary, empty its directory to give up its WAL, which may have an acknowledged commit",
                false,
            ),
        };
        self.condition = DataCondition::Impaired(description.to_owned());
        needs_restart
    }

    /// Returns whether the server has fetched the history of a timeline after its position. It would take
    /// that timeline for the parent of its own, and read its incomplete files. A start removes them.
    fn has_unreached_timeline(&self, state: &ServerState) -> Result<bool> {
        let timeline = state.get_position().map_or(0, |position| position.timeline);
        Ok(read_history(self.context, timeline + 1)?.is_some())
    }

    /// Returns the primary whose WAL `action` would replay onto orphaned pages.
    fn find_required_copy(&self, action: Option<Action>) -> Option<Incarnation> {
        match action.filter(|_| has_orphaned_pages(self.context))? {
            Action::Follow { primary_index } => {
                Some(self.peers[primary_index].as_ref()?.incarnation)
            }
            Action::Rewind { source, .. } => Some(source),
            _ => None,
        }
    }

    /// Removes the WAL that the history of the primary `primary_index` lacks, and returns the action that
    /// must then precede streaming. Rewound data has no position, and its WAL is that primary's.
    async fn truncate_wal(
        &self,
        state: &ServerState,
        primary_index: usize,
        wal_files: &WalFiles,
    ) -> Result<Option<Action>> {
        let position = state
            .get_position()
            .filter(|_| !is_injected("keep_wal_beyond_fork"));
        let (
            Some(position),
            Some(Status {
                role: Role::Primary { history, .. },
                incarnation,
                ..
            }),
        ) = (position, &self.peers[primary_index])
        else {
            return Ok(None);
        };
        let points =
            list_truncation_points(position, self.elector.get_status().is_trusted, history);
        truncate_diverged_wal(self.context, wal_files, position, points, *incarnation).await
    }

    fn describe_upstream(
        &self,
        state: &ServerState,
        primary_index: usize,
        wal_files: &WalFiles,
    ) -> PendingUpstream {
        let status = self.peers[primary_index]
            .clone()
            .expect("the status that the elector follows");
        PendingUpstream::new(
            status.incarnation,
            state.get_position().zip(Some(status)),
            wal_files.clone(),
        )
    }
}
