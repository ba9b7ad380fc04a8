//! Feeds observations to the [`Elector`] and performs its actions.

mod condition;
mod confirmation;
mod control;
mod integrity;
mod membership;
mod origin;
mod rebuild;
mod report;
mod startup;
mod step_timer;

use std::time::Duration;

use clonesafe_faults::is_injected;
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use self::condition::DataCondition;
use self::integrity::Integrity;
use super::context::{Context, DATA_DIRECTORY, DATA_MARKER};
use super::disk::DiskMonitor;
use super::heartbeat::{Heartbeat, Report};
use super::identity::{Contents, read_identity};
use super::postmaster::Postmaster;
use super::term_record::read_voted_term;
use super::timeline;
use crate::election::{Action, Elector, Generations, Incarnation, Safeguards, Statuses};
use crate::error::Result;
use crate::orphans::kill_server_processes;

const STEP_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The most characters of an error in a status, which must fit in one datagram.
const MAX_CAUSE_LENGTH: usize = 200;
const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(5);

pub(super) struct Agent<'a> {
    context: &'a Context,
    heartbeat: &'a Heartbeat,
    elector: Elector,
    report: watch::Sender<Report>,
    postmaster: Option<Postmaster>,
    disk_monitor: DiskMonitor,
    integrity: Integrity,
    /// `None` if the data is not recognized.
    contents: Option<Contents>,
    database_id: Option<u64>,
    /// The database ID and the term that this agent has last recorded.
    recorded_vote: Option<(u64, u32)>,
    condition: DataCondition,
    start_failure_count: u32,
    /// Whether the server has not run since its data was replaced, so another copy would not help.
    has_new_data: bool,
    /// Whether the last incarnation has won an election with higher limits than the configured ones.
    is_lowering_limits: bool,
    /// Whether a server with the configured limits has exited, as it does at a prepared transaction.
    needs_raised_limits: bool,
    /// A reachable member whose data belongs to another database or history.
    foreign_index: Option<usize>,
    /// Each machine of an earlier generation is fenced.
    adopted_generations: Generations,
    /// What was fenced before the probe on which the elector's status is based.
    status_generations: Generations,
    /// The member's choice at the time when that machine was replaced.
    replaced_leader: Option<Incarnation>,
    /// The text of the server's file with the members' addresses and zones.
    member_settings: String,
    /// The statuses on which the elector's last step was based.
    peers: Statuses,
    /// When the previous server was known to have stopped.
    incarnation_start: Instant,
    step_time: Instant,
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
            verifies_history: true,
            verifies_fork: !is_injected("accept_early_fork"),
        };
        // Peers adopt a reported term unless the report shows that it is another database's.
        let (contents, database_id) = read_identity(&context.get_path(""))?;
        let term = match database_id {
            Some(id) => timeline::trim_history_files(context)?.max(read_voted_term(context, id)),
            None => 1,
        };
        let mut elector = Elector::new(incarnation, term, safeguards);
        let (zones, generations) = (&context.zones, context.get_generations());
        elector.set_is_preferred(zones.zone.is_some() && zones.zone == zones.preferred_zone);
        Ok(Self {
            context,
            heartbeat,
            report: watch::Sender::new(Report {
                status: elector.get_status().clone(),
                database_id,
                has_had_data: context.get_path(DATA_MARKER).exists(),
                controls_server: true,
                etcd_epoch: 0,
                generations,
                zone: zones.zone.clone(),
                reachable_members: Default::default(),
            }),
            elector,
            postmaster: None,
            disk_monitor: DiskMonitor::start(context)?,
            integrity: Integrity::default(),
            contents,
            database_id,
            recorded_vote: None,
            condition: DataCondition::Usable,
            start_failure_count: 0,
            has_new_data: false,
            is_lowering_limits: false,
            needs_raised_limits: false,
            foreign_index: None,
            adopted_generations: generations,
            status_generations: generations,
            replaced_leader: None,
            member_settings: String::new(),
            peers: Statuses::default(),
            incarnation_start: Instant::now(),
            step_time: Instant::now(),
        })
    }

    pub(super) fn subscribe_to_reports(&self) -> watch::Receiver<Report> {
        self.report.subscribe()
    }

    /// Runs one incarnation after another. Returns when the member needs a new agent, because its
    /// programs, files or data have changed: the term belongs to the data that was there.
    pub(super) async fn run_incarnations(&mut self) {
        while let Err(error) = self.wait_for_admission().await {
            tracing::error!(%error, "cannot record the members' addresses");
            sleep(RETRY_DELAY).await;
        }
        while !self.context.is_outdated(self.has_new_data) && !self.has_data_changed() {
            self.incarnation_start = Instant::now();
            if !self.condition.is_damaged() {
                self.condition = DataCondition::Usable;
            }
            let action = self.run_incarnation().await;
            let is_replacing_data =
                !matches!(action, Ok(Action::Restart | Action::HandOver) | Err(_));
            if let Err(error) = self.end_incarnation(action).await {
                tracing::error!(%error, "the member failed and starts again");
                if !self.condition.is_damaged() {
                    let cause = String::from_iter(error.to_string().chars().take(MAX_CAUSE_LENGTH));
                    self.condition = DataCondition::Impaired(format!(
                        "the member has failed, and starts again: {cause}"
                    ));
                    self.publish_report();
                }
                sleep(RETRY_DELAY).await;
            }
            if is_replacing_data && let Ok(identity) = read_identity(&self.context.get_path("")) {
                (self.contents, self.database_id) = identity;
            }
        }
    }

    fn has_data_changed(&self) -> bool {
        read_identity(&self.context.get_path("")).ok() != Some((self.contents, self.database_id))
    }

    /// Stops the server after the future of [`Self::run_incarnations`] was dropped.
    pub(super) async fn shut_down(&mut self) {
        self.elector.start_incarnation();
        self.publish_report();
        if let Some(postmaster) = &mut self.postmaster {
            postmaster.send_signal(Signal::CONT);
            postmaster.stop_server(SHUTDOWN_GRACE_PERIOD).await;
        }
    }
}
