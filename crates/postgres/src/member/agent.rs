//! Feeds observations to the [`Elector`] and performs its actions.

use std::time::Duration;

use clonesafe_faults::is_injected;
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::context::{Context, DATA_DIRECTORY, SEED_MARKER};
use super::disk::DiskMonitor;
use super::fork_segment::PendingUpstream;
use super::heartbeat::{Heartbeat, Report};
use super::postmaster::Postmaster;
use super::probe::Probe;
use super::{data, fence, timeline};
use crate::election::{Action, Elector, Incarnation, Safeguards, ServerState, Statuses};
use crate::error::{IoContext, Result};
use crate::files::remove_path;
use crate::orphans::kill_server_processes;

const STEP_INTERVAL: Duration = Duration::from_millis(25);
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The longest that a handover stops commits to spare its primary a rewind.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// A rewind needs a clean shutdown, and the alternative is a full copy.
const REWIND_GRACE_PERIOD: Duration = Duration::from_secs(120);
/// How long the source of a copy may be unreachable before the copy is abandoned.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(5);
/// After this many consecutive exits of a server that has not caught up, the data counts as broken.
/// WAL replay can fail after the server has begun to accept connections.
const MAX_START_FAILURES: u32 = 3;

pub(super) struct Agent<'a> {
    context: &'a Context,
    heartbeat: &'a Heartbeat,
    elector: Elector,
    report: watch::Sender<Report>,
    postmaster: Option<Postmaster>,
    probe: Probe,
    disk_monitor: DiskMonitor,
    system_id: Option<u64>,
    start_failure_count: u32,
    /// Whether the server has not run since its data was replaced, so another copy would not help.
    has_new_data: bool,
    /// A reachable member whose data comes from another `initdb`.
    foreign_index: Option<usize>,
    /// When the previous server was known to have stopped.
    incarnation_start: Instant,
    step_time: Instant,
    status_change_time: Instant,
}

impl<'a> Agent<'a> {
    pub(super) fn new(context: &'a Context, heartbeat: &'a Heartbeat) -> Result<Self> {
        kill_server_processes(&context.get_path(DATA_DIRECTORY))?;
        let incarnation = Incarnation {
            member_index: context.member_index,
            id: fastrand::u64(..),
        };
        let safeguards = Safeguards {
            distrusts_restarted_member: !is_injected("trust_restarted_member"),
            rebuilds_after_stalled_replay: !is_injected("ignore_stalled_replay"),
        };
        let elector = Elector::new(
            incarnation,
            timeline::trim_history_files(context)?,
            safeguards,
        );
        let system_id = data::read_system_id(context);
        Ok(Self {
            context,
            heartbeat,
            report: watch::Sender::new(Report {
                status: elector.get_status().clone(),
                system_id,
                controls_server: true,
                etcd_epoch: 0,
            }),
            elector,
            postmaster: None,
            probe: Probe::default(),
            disk_monitor: DiskMonitor::start(context)?,
            system_id,
            start_failure_count: 0,
            has_new_data: false,
            foreign_index: None,
            incarnation_start: Instant::now(),
            step_time: Instant::now(),
            status_change_time: Instant::now(),
        })
    }

    pub(super) fn get_report_sender(&self) -> watch::Sender<Report> {
        self.report.clone()
    }

    /// Runs one incarnation after another. Never returns.
    pub(super) async fn run_incarnations(&mut self) {
        loop {
            let action = self.run_incarnation().await;
            if let Err(error) = self.end_incarnation(action).await {
                tracing::error!(%error, "the member failed and starts again");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Stops the server after the future of [`Self::run_incarnations`] was dropped.
    pub(super) async fn shut_down(&mut self, is_handover: bool) {
        if let Some(postmaster) = &mut self.postmaster {
            postmaster.send_signal(Signal::CONT);
        }
        if is_handover {
            self.hand_over_wal().await;
        }
        self.elector.start_incarnation();
        self.publish_report();
        if let Some(postmaster) = &mut self.postmaster {
            postmaster.stop_server(SHUTDOWN_GRACE_PERIOD).await;
        }
    }

    /// Keeps the standbys attached while the server shuts down and sends them its last WAL, so that
    /// this member needs no rewind.
    async fn hand_over_wal(&mut self) {
        let start_time = Instant::now();
        while let Some(postmaster) = &mut self.postmaster
            && !postmaster.has_exited()
            && start_time.elapsed() < HANDOVER_TIMEOUT
        {
            postmaster.send_signal(Signal::INT);
            self.elector.renew_status();
            self.publish_report();
            sleep(STEP_INTERVAL).await;
        }
    }

    /// Runs the server, if there is data, until an action needs it stopped.
    async fn run_incarnation(&mut self) -> Result<Action> {
        self.incarnation_start = Instant::now();
        self.probe = Probe::default();
        self.system_id = data::read_system_id(self.context);
        if self.system_id.is_none() {
            let (state, timeout) = if data::is_empty(self.context)
                || is_injected("treat_unreadable_data_as_empty")
            {
                (ServerState::Empty, Duration::MAX)
            } else {
                tracing::warn!(
                    "cannot read data/global/pg_control; the data is kept until a primary can be \
                     copied. If there is none, repair the file or empty the directory"
                );
                (ServerState::Broken, RETRY_DELAY)
            };
            return Ok(self.wait_for_action(state, timeout).await);
        }
        if self.start_failure_count >= MAX_START_FAILURES {
            self.start_failure_count -= 1;
            let state = if self.has_new_data {
                ServerState::Unavailable
            } else {
                ServerState::Broken
            };
            return Ok(self.wait_for_action(state, RETRY_DELAY).await);
        }
        self.postmaster = Some(Postmaster::start(self.context)?);
        self.control_server().await
    }

    /// Steps without a server until the elector needs one restarted or `timeout` has passed.
    async fn wait_for_action(&mut self, state: ServerState, timeout: Duration) -> Action {
        while self.incarnation_start.elapsed() < timeout {
            if let Some(action) = self.run_step(&state) {
                return action;
            }
            self.publish_report();
            sleep(STEP_INTERVAL).await;
        }
        Action::Restart
    }

    async fn control_server(&mut self) -> Result<Action> {
        let mut pending_upstream = None;
        while let Some(postmaster) = &mut self.postmaster {
            if postmaster.has_exited() {
                tracing::warn!("PostgreSQL exited");
                self.start_failure_count += u32::from(!self.elector.get_status().is_trusted);
                break;
            }
            if !self.probe.has_connected() && !postmaster.has_started(self.context) {
                sleep(STEP_INTERVAL).await;
                continue;
            }
            let state = if postmaster.is_stopped() {
                ServerState::Unavailable
            } else {
                self.probe.read_state(self.context).await
            };
            if self.probe.has_connected() {
                self.has_new_data = false;
                if self.elector.get_status().is_trusted {
                    self.start_failure_count = 0;
                }
            }
            let action = self.run_step(&state);
            // Every action ends the phase in which the elector chose the upstream.
            pending_upstream.take_if(|_| action.is_some());
            match action {
                None => {}
                Some(Action::Detach) if is_injected("skip_promotion_fence") => {}
                Some(Action::Detach) => {
                    fence::allow_upstream(self.context, None)?;
                    self.set_upstream(None)?;
                    self.probe.request_detachment();
                }
                Some(Action::Follow { primary_index }) => {
                    remove_path(&self.context.get_path(SEED_MARKER))?;
                    pending_upstream = Some(self.describe_upstream(&state, primary_index));
                }
                Some(Action::Promote { term }) => {
                    remove_path(&self.context.get_path(SEED_MARKER))?;
                    if let Some(postmaster) = &mut self.postmaster {
                        postmaster.promote_server(self.context, term)?;
                    }
                }
                Some(action) => return Ok(action),
            }
            if let Some(upstream) = &mut pending_upstream
                && upstream.prepare_streaming(self.context).await
            {
                fence::allow_upstream(self.context, Some(upstream.primary_index))?;
                pending_upstream = None;
            }
            // Also while the fence stays closed, so that the elector sees a standby that lags.
            if let Some(Action::Follow { primary_index }) = action {
                self.set_upstream(Some(primary_index))?;
            }
            self.publish_report();
            self.wait_for_next_step().await;
        }
        Ok(Action::Restart)
    }

    /// A change of status usually starts an operation of the server, so probes back off from there.
    async fn wait_for_next_step(&self) {
        let interval =
            (self.status_change_time.elapsed() / 8).clamp(MIN_STEP_INTERVAL, STEP_INTERVAL);
        let _ = tokio::time::timeout(interval, self.heartbeat.wait_for_peer_change()).await;
    }

    fn describe_upstream(&self, state: &ServerState, primary_index: usize) -> PendingUpstream {
        let position = match state {
            ServerState::Standby(standby) => standby.position,
            _ => None,
        };
        let report = self.heartbeat.get_reports(self.incarnation_start)[primary_index].take();
        let status = report.map(|report| report.status);
        let status = status.filter(|status| status.term == self.elector.get_status().term);
        PendingUpstream::new(primary_index, position.zip(status))
    }

    fn set_upstream(&mut self, primary_index: Option<usize>) -> Result<()> {
        match &mut self.postmaster {
            Some(postmaster) => postmaster.set_upstream(self.context, primary_index),
            None => Ok(()),
        }
    }

    /// Stops the server, and then performs the `action` that ended the incarnation.
    async fn end_incarnation(&mut self, action: Result<Action>) -> Result<()> {
        self.elector.start_incarnation();
        self.publish_report();
        if let Some(postmaster) = &mut self.postmaster {
            let is_rewind = matches!(action, Ok(Action::Rewind { .. }));
            postmaster
                .stop_server(if is_rewind {
                    REWIND_GRACE_PERIOD
                } else {
                    Duration::ZERO
                })
                .await;
            self.postmaster = None;
        }
        let context = self.context;
        let data_directory = context.get_path(DATA_DIRECTORY);
        tokio::task::spawn_blocking(move || kill_server_processes(&data_directory))
            .await
            .with_path("stop the server in", context.get_path(DATA_DIRECTORY))??;

        let (source, timeline) = match action? {
            Action::Initialize => {
                data::initialize_data(context).await?;
                return data::install_staged_data(context).await;
            }
            Action::Discard => return data::discard_data(context),
            Action::Copy { source } => (source, None),
            Action::Rewind { source } => (
                source,
                self.probe.get_position().map(|position| position.timeline),
            ),
            _ => return Ok(()),
        };
        tokio::select! {
            result = data::rebuild_data(context, source.member_index, timeline) => result?,
            () = async { while self.confirm_incarnation(source).await {} } => return Ok(()),
        }
        // A source that has restarted may have supplied data older than this member's.
        if self.confirm_incarnation(source).await {
            data::install_staged_data(context).await?;
            (self.start_failure_count, self.has_new_data) = (0, true);
        }
        Ok(())
    }

    /// Returns whether the next status of its member shows that `incarnation` still runs.
    async fn confirm_incarnation(&self, incarnation: Incarnation) -> bool {
        let start_time = Instant::now();
        while start_time.elapsed() < SOURCE_TIMEOUT {
            sleep(STEP_INTERVAL).await;
            if let Some(report) = &self.heartbeat.get_reports(start_time)[incarnation.member_index]
            {
                return report.status.incarnation == incarnation;
            }
        }
        false
    }

    fn run_step(&mut self, state: &ServerState) -> Option<Action> {
        let is_foreign = |report: &Report| {
            report
                .system_id
                .zip(self.system_id)
                .is_some_and(|(a, b)| a != b)
        };
        let reports = self.heartbeat.get_reports(self.incarnation_start);
        self.foreign_index = reports
            .iter()
            .position(|report| report.as_ref().is_some_and(is_foreign));
        let peers: Statuses =
            reports.map(|report| Some(report.filter(|report| !is_foreign(report))?.status));
        if !is_injected("ignore_disk_state") {
            self.elector.set_disk_state(self.disk_monitor.get_state());
        }
        self.elector
            .set_responsive_members(self.heartbeat.list_responsive_members());
        let previous_time = std::mem::replace(&mut self.step_time, Instant::now());
        self.elector
            .run_step(state, &peers, self.step_time - previous_time)
    }

    fn publish_report(&mut self) {
        let mut status = self.elector.get_status().clone();
        if let Some(index) = self.foreign_index {
            status.waiting_reason = Some(format!(
                "ignoring member {index}, which has the data of another database; empty the directory that is wrong"
            ));
        }
        if status.to_string() != self.report.borrow().status.to_string() {
            tracing::info!(member_index = self.context.member_index, "{status}");
        }
        let has_changed = status.has_changed_from(&self.report.borrow().status);
        self.report
            .send_modify(|report| (report.status, report.system_id) = (status, self.system_id));
        if has_changed {
            self.status_change_time = Instant::now();
            self.heartbeat.announce_change();
        }
    }
}
