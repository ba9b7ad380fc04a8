//! Feeds observations to the [`Elector`] and performs its actions.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_faults::is_injected;
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::context::{Context, DATA_DIRECTORY, DATA_MARKER, SEED_MARKER};
use super::control_data::{ControlData, read_control_data};
use super::disk::DiskMonitor;
use super::etcd_client::EtcdClient;
use super::file_check::FileCheck;
use super::file_monitor::{FileMonitor, Finding};
use super::flush_record::record_flushed_lsn;
use super::fork_segment::PendingUpstream;
use super::heartbeat::{Heartbeat, Report};
use super::identity::{
    CONTROL_FILE, Contents, MEMBER_MARKER, inspect_contents, is_consent_pending, is_seed,
    read_database_id, read_identity, start_history,
};
use super::leadership::publish_leadership;
use super::page_lsns::{read_emptied_files, record_page_lsns};
use super::patroni::{Scope, supervise_patroni};
use super::postmaster::Postmaster;
use super::probe::Probe;
use super::retained_wal::{append_retained_wal, find_retained_wal};
use super::sync_failure::has_lost_writes;
use super::wal_end::find_wal_end;
use super::wal_files::WalFiles;
use super::{data, fence, timeline};
use crate::backup_manifest::verify_base_backup;
use crate::election::{
    Action, Elector, Incarnation, MEMBER_COUNT, Role, Safeguards, ServerState, Status, Statuses,
    WalEnd,
};
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{remove_path, write_private_file};
use crate::orphans::{escalate_shutdown, kill_server_processes};

pub(super) const STEP_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a member whose server fails postpones the next start for an election that it can join.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a member waits for its replay before it votes by its WAL files.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long Patroni may take to promote the server or to point it at its primary, before the agent does.
const PATRONI_TIMEOUT: Duration = Duration::from_secs(5);
const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(5);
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
    etcd_client: EtcdClient,
    elector: Elector,
    report: watch::Sender<Report>,
    postmaster: Option<Postmaster>,
    probe: Probe,
    disk_monitor: DiskMonitor,
    file_monitor: Option<Arc<FileMonitor>>,
    /// The damage that ended the last server.
    last_damage: Option<String>,
    /// The redo LSN from before a failed sync, until its writes are replayed or the data is replaced.
    sync_failure_lsn: Option<u64>,
    /// `None` if the data is not recognized.
    contents: Option<Contents>,
    database_id: Option<u64>,
    /// Why the data cannot be used, if it is damaged or not recognized.
    data_problem: Option<String>,
    /// Whether the data is known to be damaged. It is then kept when it is replaced.
    is_damaged: bool,
    /// Whether a server has found an unreadable page in this data, which a rewind does not repair.
    had_unreadable_page: bool,
    start_failure_count: u32,
    /// Whether the server has not run since its data was replaced, so another copy would not help.
    has_new_data: bool,
    /// The primary from which the data was copied just before this incarnation.
    copied_primary: Option<Incarnation>,
    /// A reachable member whose data belongs to another database or history.
    foreign_index: Option<usize>,
    /// Whether all members are empty, although one has had data.
    is_data_missing: bool,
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
        };
        // Peers adopt a reported term unless the report shows that it is another database's.
        let (contents, database_id) = read_identity(&context.get_path(""))?;
        let term = match database_id {
            Some(_) => timeline::trim_history_files(context)?,
            None => 1,
        };
        let elector = Elector::new(incarnation, term, safeguards);
        Ok(Self {
            context,
            heartbeat,
            etcd_client: EtcdClient::new(context)?,
            report: watch::Sender::new(Report {
                status: elector.get_status().clone(),
                database_id,
                has_had_data: context.get_path(DATA_MARKER).exists(),
                etcd_epoch: 0,
            }),
            elector,
            postmaster: None,
            probe: Probe::default(),
            disk_monitor: DiskMonitor::start(context)?,
            file_monitor: None,
            last_damage: None,
            sync_failure_lsn: None,
            contents,
            database_id,
            data_problem: None,
            is_damaged: false,
            had_unreadable_page: false,
            start_failure_count: 0,
            has_new_data: false,
            copied_primary: None,
            foreign_index: None,
            is_data_missing: false,
            peers: Statuses::default(),
            incarnation_start: Instant::now(),
            step_time: Instant::now(),
        })
    }

    pub(super) fn get_report_sender(&self) -> watch::Sender<Report> {
        self.report.clone()
    }

    /// Runs one incarnation after another. Returns when the member needs a new agent, because its
    /// programs, files or data have changed: the term belongs to the data that was there.
    pub(super) async fn run_incarnations(&mut self) {
        while !self.context.is_outdated(self.has_new_data) && !self.has_data_changed() {
            let action = self.run_incarnation().await;
            let is_replacing_data = !matches!(action, Ok(Action::Restart) | Err(_));
            if let Err(error) = self.end_incarnation(action).await {
                tracing::error!(%error, "the member failed and starts again");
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
        if let Some(monitor) = &self.file_monitor {
            monitor.record_final_state(self.context).await;
        }
    }

    /// Runs the server and Patroni, if there is data, until an action needs them stopped.
    async fn run_incarnation(&mut self) -> Result<Action> {
        self.incarnation_start = Instant::now();
        self.probe = Probe::default();
        self.is_damaged = false;
        self.data_problem = None;
        let system_id = match self.contents {
            Some(Contents::Database { system_id }) => system_id,
            Some(Contents::Empty) => return self.wait_for_action(ServerState::Empty).await,
            Some(Contents::Damaged) => {
                return self
                    .wait_with_damage(format!("{CONTROL_FILE} is not valid"))
                    .await;
            }
            None => {
                let error = inspect_contents(&self.context.get_path("")).err();
                self.data_problem = error.map(|error| error.to_string());
                return self.wait_for_action(ServerState::Unavailable).await;
            }
        };
        if !self.report.borrow().has_had_data {
            write_private_file(
                &self.context.get_path(DATA_MARKER),
                "",
                &self.context.account,
            )?;
            self.report.send_modify(|report| report.has_had_data = true);
        }
        let marker_path = self.context.get_path(MEMBER_MARKER);
        if !marker_path.exists() {
            let directory = self.context.get_path("");
            let verification = tokio::task::spawn_blocking(move || verify_base_backup(&directory));
            if let Err(error) = verification.await.expect("the verification does not panic") {
                self.data_problem = Some(error.to_string());
                return self.wait_for_action(ServerState::Unavailable).await;
            }
            write_private_file(&marker_path, "", &self.context.account)?;
        }
        let control_data = read_control_data(self.context).await?;
        let wal_files = WalFiles::new(self.context, &control_data);
        if has_lost_writes(self.context, control_data.redo_lsn, self.sync_failure_lsn)? {
            self.last_damage = Some("a checkpoint has followed a failed write".to_owned());
        } else {
            self.sync_failure_lsn = None;
        }
        if let Some(description) = self.last_damage.clone() {
            self.inspect_wal(&wal_files).await?;
            self.last_damage = None;
            return self.wait_with_damage(description).await;
        }
        let is_broken = self.start_failure_count >= MAX_START_FAILURES;
        let (check, mut damage) = match self.check_files(control_data).await {
            Ok(result) => result,
            Err(error) if is_broken => return self.wait_as_broken(error.to_string()).await,
            Err(error) => {
                self.start_failure_count += 1;
                return Err(error);
            }
        };
        if damage.is_none() && is_broken {
            damage = find_wal_damage(self.context).await;
        }
        if let Some(description) = damage {
            self.inspect_wal(&wal_files).await?;
            return self.wait_with_damage(description).await;
        }
        let wal_end = match wal_files.is_backup(&control_data) {
            true => None,
            false => find_wal_end(self.context, &wal_files).await,
        };
        if is_broken {
            self.elector.set_wal_end(wal_end);
            if wal_end.is_some() {
                let retained_wal = find_retained_wal(self.context, &wal_files).await?;
                self.elector.set_retained_wal(retained_wal);
            }
            let problem = "PostgreSQL exits at each start; see this member's log";
            return self.wait_as_broken(problem.to_owned()).await;
        }
        self.postmaster = Some(Postmaster::start(self.context)?);
        let (context, heartbeat, reports) = (self.context, self.heartbeat, self.report.subscribe());
        let client = self.etcd_client.clone();
        let scope = Scope {
            client: &client,
            system_id,
        };
        let monitor = Arc::new(FileMonitor::new(check));
        self.file_monitor = Some(monitor.clone());
        tokio::select! {
            action = self.control_server(&wal_files, &monitor, wal_end) => action,
            finding = monitor.monitor_files(context) => {
                match finding {
                    Finding::Damage(description) => self.last_damage = Some(description),
                    Finding::StaleMap => {}
                    Finding::SyncFailure { redo_lsn } => self.sync_failure_lsn = Some(redo_lsn),
                }
                Ok(Action::Restart)
            }
            () = record_flushed_lsn(context, reports.clone()) => Ok(Action::Restart),
            () = supervise_patroni(context, &scope, reports.clone()) => Ok(Action::Restart),
            () = publish_leadership(context, heartbeat, &scope, reports) => Ok(Action::Restart),
        }
    }

    /// Tells the elector which WAL the damaged data has, so that no election overlooks it.
    async fn inspect_wal(&mut self, wal_files: &WalFiles) -> Result<()> {
        if !self.has_new_data {
            let retained_wal = find_retained_wal(self.context, wal_files).await?;
            self.elector.set_retained_wal(retained_wal);
            (self.elector).set_wal_end(find_wal_end(self.context, wal_files).await);
        }
        Ok(())
    }

    /// Reads all pages before the server starts, and describes their damage, if there is any.
    async fn check_files(&self, control_data: ControlData) -> Result<(FileCheck, Option<String>)> {
        let context = self.context;
        let timeline = timeline::trim_history_files(context)?;
        // The operator's consent covers a seed's lost WAL, and a backup's WAL is still to be replayed.
        let has_crashed = control_data.is_crashed_primary
            && !is_seed(&context.get_path(""))
            && !WalFiles::new(context, &control_data).is_backup(&control_data);
        let emptied_files = read_emptied_files(context, timeline);
        let (mut check, damage) =
            FileCheck::check_stopped_server(context, control_data, has_crashed, emptied_files)
                .await?;
        check.has_torn_pages &= !self.had_unreadable_page;
        if has_crashed {
            record_page_lsns(context, timeline, &std::mem::take(&mut check.page_lsns))?;
        }
        Ok((check, damage))
    }

    /// Starts a new history if the operator has asked for one and no other member has data. With a
    /// primary nothing is lost, and a new history would separate this member from the others.
    fn apply_consent(&mut self) -> Result<()> {
        let directory = self.context.get_path("");
        let Some(Contents::Database { system_id }) = self.contents else {
            return Ok(());
        };
        if is_consent_pending(&directory) {
            let peers = self.peers.iter().flatten();
            if peers
                .clone()
                .chain([self.elector.get_status()])
                .any(Status::is_leader)
            {
                tracing::warn!("ignoring accept-data-loss, because the database has a primary");
                return remove_path(&self.context.get_path(SEED_MARKER));
            }
            if peers.filter(|peer| peer.role == Role::Empty).count() == MEMBER_COUNT - 1 {
                start_history(&directory, &self.context.account)?;
                self.database_id = Some(read_database_id(&directory, system_id)?);
            }
        }
        Ok(())
    }

    /// Waits for a primary to copy, and else permits one more start.
    async fn wait_as_broken(&mut self, problem: String) -> Result<Action> {
        self.start_failure_count -= 1;
        self.data_problem = Some(problem);
        let state = if self.has_new_data {
            ServerState::Unavailable
        } else {
            ServerState::Broken
        };
        self.wait_for_action(state).await
    }

    async fn wait_with_damage(&mut self, description: String) -> Result<Action> {
        self.is_damaged = true;
        self.data_problem = Some(format!(
            "the data is damaged, and is replaced by a copy of another member's: {description}"
        ));
        let state = if self.has_new_data {
            ServerState::Unavailable
        } else {
            ServerState::Damaged
        };
        self.wait_for_action(state).await
    }

    /// Steps without a server until the elector has an action, or the data should be tried again.
    async fn wait_for_action(&mut self, state: ServerState) -> Result<Action> {
        let timeout = match state {
            ServerState::Empty | ServerState::Damaged => Duration::MAX,
            _ => RETRY_DELAY,
        };
        let start_time = Instant::now();
        let is_voting = |agent: &Self| {
            agent.elector.get_status().get_position().is_some()
                && start_time.elapsed() < ELECTION_TIMEOUT
        };
        while (start_time.elapsed() < timeout || is_voting(self))
            && !self.has_data_changed()
            && !self.context.is_outdated(false)
        {
            let database_id = self.database_id;
            self.apply_consent()?;
            if self.database_id != database_id {
                break;
            }
            let action = self.run_step(&state);
            self.is_data_missing =
                action == Some(Action::Initialize) && self.has_any_member_had_data();
            if let Some(action) = action.filter(|_| !self.is_data_missing) {
                return Ok(action);
            }
            self.publish_report();
            sleep(STEP_INTERVAL).await;
        }
        self.is_data_missing = false;
        Ok(Action::Restart)
    }

    fn has_any_member_had_data(&self) -> bool {
        let reports = self.heartbeat.get_reports(self.incarnation_start);
        self.report.borrow().has_had_data
            || reports.iter().flatten().any(|report| report.has_had_data)
    }

    async fn control_server(
        &mut self,
        wal_files: &WalFiles,
        monitor: &FileMonitor,
        mut wal_end: Option<WalEnd>,
    ) -> Result<Action> {
        let mut pending_upstream = None;
        // The action that Patroni is to complete, and since when.
        let mut delegated_action = None;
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
            monitor.withhold_position(&mut state);
            let unreadable_page = monitor.get_unreadable_page();
            self.elector
                .set_has_unreadable_page(unreadable_page.is_some());
            self.had_unreadable_page |= unreadable_page.is_some();
            self.data_problem = unreadable_page.map(|page| {
                format!("{page} is unreadable; the data is replaced once both other members work")
            });
            if self.probe.is_recovery_stalled() {
                let problem = "recovery makes no progress, and the server accepts no connection";
                self.data_problem = Some(problem.to_owned());
                // After a checkpoint beside a transaction with over 64 subtransactions, a server
                // accepts connections only once it has further WAL, like rewound data.
                if let Some(source) = self.copied_primary.take() {
                    self.elector.record_rewind(source);
                }
            }
            if self.probe.is_repair_incomplete {
                self.data_problem = Some(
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
            if let Some(description) = self.probe.damage.take() {
                self.last_damage = Some(description);
            } else if self.probe.take_recovery_stall() {
                self.last_damage = find_wal_damage(self.context).await;
            }
            if self.last_damage.is_some() {
                break;
            }
            if self.probe.has_connected() {
                self.has_new_data = false;
                if self.elector.get_status().is_trusted {
                    self.start_failure_count = 0;
                }
            }
            let database_id = self.database_id;
            self.apply_consent()?;
            // A new history has new settings and records, which only a new server and check read.
            if self.database_id != database_id {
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
            delegated_action.take_if(|_| action.is_some());
            match action {
                None => {}
                Some(Action::Detach) if is_injected("skip_promotion_fence") => {}
                Some(Action::Detach) => {
                    fence::close_fence(self.context)?;
                    self.probe.request_detachment();
                }
                Some(Action::Follow { primary_index }) => {
                    remove_path(&self.context.get_path(SEED_MARKER))?;
                    pending_upstream =
                        Some(self.describe_upstream(&state, primary_index, wal_files));
                }
                Some(Action::Promote { term }) => {
                    remove_path(&self.context.get_path(SEED_MARKER))?;
                    fence::permit_promotion(self.context, term)?;
                    delegated_action = Some((Action::Promote { term }, Instant::now()));
                }
                Some(action) => return Ok(action),
            }
            if let Some(upstream) = &mut pending_upstream
                && upstream.prepare_streaming(self.context).await
            {
                let primary_index = upstream.primary_index;
                self.start_streaming(primary_index)?;
                delegated_action = Some((Action::Follow { primary_index }, Instant::now()));
                pending_upstream = None;
            }
            if let Some((action, time)) = &mut delegated_action
                && time.elapsed() > PATRONI_TIMEOUT
            {
                *time = Instant::now();
                if let Err(error) = self.complete_action(*action, &state) {
                    tracing::warn!(%error, ?action, "cannot act in place of Patroni");
                }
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

    fn start_streaming(&mut self, primary_index: usize) -> Result<()> {
        fence::allow_upstream(self.context, Some(primary_index))?;
        match &mut self.postmaster {
            Some(postmaster) if !self.probe.has_connected() => {
                postmaster.set_upstream(self.context, primary_index)
            }
            _ => Ok(()),
        }
    }

    /// Patroni may hang or have no etcd, and does not repeat a write of the configuration that has failed.
    fn complete_action(&mut self, action: Action, state: &ServerState) -> Result<()> {
        let (ServerState::Standby(standby), Some(postmaster)) = (state, &mut self.postmaster)
        else {
            return Ok(());
        };
        match action {
            Action::Follow { primary_index } if standby.upstream_index != Some(primary_index) => {
                postmaster.set_upstream(self.context, primary_index)
            }
            Action::Promote { .. } => postmaster.request_promotion(self.context),
            _ => Ok(()),
        }
    }

    /// Stops the server, and then performs the `action` that ended the incarnation.
    async fn end_incarnation(&mut self, action: Result<Action>) -> Result<()> {
        self.elector.start_incarnation();
        self.publish_report();
        (self.file_monitor, self.copied_primary) = (None, None);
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

        let action = action?;
        let is_repair = matches!(action, Action::Repair { .. });
        let (source, timeline) = match action {
            Action::Initialize => {
                data::initialize_data(context).await?;
                return data::install_staged_data(context, false).await;
            }
            Action::Discard if self.is_damaged => {
                return data::move_data_aside(context, DATA_DIRECTORY);
            }
            Action::Discard => return data::discard_data(context),
            Action::Copy { source } | Action::Repair { source } => (source, None),
            Action::Rewind { source } => (
                source,
                self.probe.get_position().map(|position| position.timeline),
            ),
            _ => return Ok(()),
        };
        let rebuild = async {
            match data::try_rewind(context, source.member_index, timeline).await {
                true => Ok((true, source)),
                false => Result::Ok((false, self.copy_data(source).await?)),
            }
        };
        let (is_rewound, origin) = tokio::select! {
            result = rebuild => result?,
            () = async { while self.confirm_incarnation(source).await {} } => return Ok(()),
        };
        // A source that has restarted may have supplied data older than this member's.
        if self.confirm_incarnation(source).await {
            if is_repair {
                tracing::warn!("replaying this member's WAL on the copy");
                let wal_files = WalFiles::new(context, &read_control_data(context).await?);
                append_retained_wal(context, &wal_files).await?;
            }
            data::install_staged_data(context, self.is_damaged || is_repair).await?;
            (self.start_failure_count, self.has_new_data) = (0, true);
            self.had_unreadable_page &= is_rewound;
            self.sync_failure_lsn = None;
            if is_rewound {
                self.elector.record_rewind(source);
            } else if !is_repair {
                let status = self.peers[origin.member_index].as_ref();
                let is_primary =
                    status.is_some_and(|peer| matches!(peer.role, Role::Primary { .. }));
                self.copied_primary = is_primary.then_some(origin);
            }
        }
        Ok(())
    }

    /// Stages a copy of `source` or, if that has an unreadable page or fails, of its standby.
    /// Returns the member that was copied.
    async fn copy_data(&self, source: Incarnation) -> Result<Incarnation> {
        let primary = self.peers[source.member_index].as_ref();
        let standby = self.peers.iter().flatten().find(|peer| {
            peer.role == Role::Standby { is_caught_up: true }
                && Some(peer.term) == primary.map(|primary| primary.term)
                && !peer.has_unreadable_page
        });
        let Some(standby) = standby.map(|standby| standby.incarnation) else {
            data::copy_data(self.context, source.member_index).await?;
            return Ok(source);
        };
        // `pg_basebackup` does not verify a page whose damaged header has a high LSN.
        if !primary.is_some_and(|primary| primary.has_unreadable_page) {
            match data::copy_data(self.context, source.member_index).await {
                Ok(()) => return Ok(source),
                Err(error) => tracing::warn!(%error, "cannot copy the primary"),
            }
        }
        let copy = data::copy_standby(self.context, source.member_index, standby.member_index);
        let result = tokio::select! {
            result = copy => Some(result?),
            () = async { while self.confirm_incarnation(standby).await {} } => None,
        };
        if result.is_some() && self.confirm_incarnation(standby).await {
            return Ok(standby);
        }
        Err(PostgresError::ProgramFailed {
            program: "pg_basebackup".to_owned(),
            output: format!("member {} has stopped", standby.member_index),
        })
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
        let reports = self.heartbeat.get_reports(self.incarnation_start);
        let mut peer_ids = reports
            .iter()
            .flatten()
            .filter_map(|report| report.database_id);
        let do_peers_differ = peer_ids
            .next()
            .zip(peer_ids.next())
            .is_some_and(|(a, b)| a != b);
        let is_foreign = |report: &Report| match (self.database_id, report.database_id) {
            (Some(own_id), Some(peer_id)) => own_id != peer_id,
            // A member without data must neither choose between two histories, nor pass the terms of
            // one to the leader of the other.
            (None, Some(_)) => do_peers_differ && !report.status.is_leader(),
            (_, None) => false,
        };
        self.foreign_index = reports
            .iter()
            .position(|report| report.as_ref().is_some_and(is_foreign));
        self.peers =
            reports.map(|report| Some(report.filter(|report| !is_foreign(report))?.status));
        if !is_injected("ignore_disk_state") {
            self.elector.set_disk_state(self.disk_monitor.get_state());
        }
        let previous_time = std::mem::replace(&mut self.step_time, Instant::now());
        self.elector
            .run_step(state, &self.peers, self.step_time - previous_time)
    }

    fn publish_report(&self) {
        let mut status = self.elector.get_status().clone();
        if let Some(problem) = &self.data_problem {
            status.waiting_reason = Some(match status.waiting_reason {
                Some(reason) => format!("{problem}; {reason}"),
                None => problem.clone(),
            });
        } else if let Some(index) = self.foreign_index {
            status.waiting_reason = Some(format!(
                "ignoring member {index}, which has the data of another database, or of this one on \
                 the other side of a restore or accept-data-loss; move the wrong directory aside"
            ));
        } else if self.is_data_missing {
            status.waiting_reason = Some(format!(
                "no new database is created, because the members' data is missing; put it back, \
                 restore a backup, or remove {DATA_MARKER} from each directory and restart"
            ));
        }
        if status.to_string() != self.report.borrow().status.to_string() {
            tracing::info!(member_index = self.context.member_index, "{status}");
        }
        self.report
            .send_modify(|report| (report.status, report.database_id) = (status, self.database_id));
    }
}

/// Damaged data is replaced, so a failed check must not count as evidence.
async fn find_wal_damage(context: &Context) -> Option<String> {
    let check = async {
        let control_data = read_control_data(context).await?;
        WalFiles::new(context, &control_data)
            .find_damage(context, &control_data)
            .await
    };
    let result: Result<_> = check.await;
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot check the WAL"))
        .ok()?
}
