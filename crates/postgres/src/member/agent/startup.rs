//! Decides whether a server can start on the member's data, and waits for the peers if none can.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::condition::DataCondition;
use super::{Agent, RETRY_DELAY, STEP_INTERVAL};
use crate::election::{Action, MEMBER_COUNT, Role, ServerState, Status, WalEnd};
use crate::error::Result;
use crate::files::{remove_path, write_private_file};
use crate::integrity::find_damaged_history;
use crate::member::context::{DATA_DIRECTORY, DATA_MARKER, SEED_MARKER};
use crate::member::control_data::{ControlData, read_control_data};
use crate::member::identity::{
    CONTROL_FILE, Contents, inspect_contents, is_consent_pending, is_seed, read_database_id,
    start_history,
};
use crate::member::promotion::remove_early_fork;
use crate::member::retained_wal::find_retained_wal;
use crate::member::wal_end::{
    ReplayEnd, describe_lost_wal, describe_unreachable_timeline, find_replay_end, find_wal_end,
};
use crate::member::wal_files::WalFiles;

/// How long a member whose server fails postpones the next start for an election that it can join.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// After this many consecutive exits of a server that has not caught up, the data counts as broken.
/// WAL replay can fail after the server has begun to accept connections.
const MAX_START_FAILURES: u32 = 3;

impl Agent<'_> {
    /// Runs the server, if there is usable data, until an action needs it stopped.
    pub(super) async fn run_incarnation(&mut self) -> Result<Action> {
        match self.contents {
            Some(Contents::Database { .. }) => {}
            Some(Contents::Empty) => return self.wait_for_action(ServerState::Empty).await,
            Some(Contents::Damaged) => {
                self.condition = DataCondition::Damaged(format!("{CONTROL_FILE} is not valid"));
                return self.wait_for_copy(ServerState::Damaged).await;
            }
            None => {
                if let Err(error) = inspect_contents(&self.context.get_path("")) {
                    self.condition = DataCondition::Impaired(error.to_string());
                }
                return self.wait_for_action(ServerState::Unavailable).await;
            }
        }
        if !self.report.borrow().has_had_data {
            write_private_file(
                &self.context.get_path(DATA_MARKER),
                "",
                &self.context.account,
            )?;
            self.report.send_modify(|report| report.has_had_data = true);
        }
        if let Err(error) = self.check_origin().await {
            self.condition = DataCondition::Impaired(error.to_string());
            return self.wait_for_action(ServerState::Unavailable).await;
        }
        self.check_and_start().await
    }

    async fn check_and_start(&mut self) -> Result<Action> {
        let context = self.context;
        let control_data = read_control_data(context).await?;
        let wal_files = WalFiles::new(context, &control_data);
        remove_early_fork(context, &wal_files)?;
        // The other checks need the history.
        if let Some(description) = find_damaged_history(&context.get_path(DATA_DIRECTORY)) {
            (self.condition, self.has_new_data) = (DataCondition::Damaged(description), false);
        }
        if self.condition.is_damaged() {
            return self.wait_as_damaged(&wal_files).await;
        }
        let is_broken = self.start_failure_count >= MAX_START_FAILURES;
        let replay_end = match self.check_data(&wal_files, control_data).await {
            Ok(replay_end) => replay_end,
            Err(error) if is_broken => return self.wait_as_broken(error.to_string()).await,
            Err(error) => {
                self.start_failure_count += 1;
                return Err(error);
            }
        };
        if self.condition.is_damaged() {
            return self.wait_as_damaged(&wal_files).await;
        }
        if is_broken {
            let wal_end = replay_end.and(find_wal_end(context, &wal_files).await);
            self.elector.set_wal_end(wal_end);
            if wal_end.is_some() {
                let retained_wal = find_retained_wal(self.context, &wal_files).await?;
                self.elector.set_retained_wal(retained_wal);
            }
            let problem = "PostgreSQL exits at each start; see this member's log";
            return self.wait_as_broken(problem.to_owned()).await;
        }
        self.run_server(&wal_files, replay_end).await
    }

    /// Records any damage in `condition`. Returns where replay will end, unless the data is a backup.
    async fn check_data(
        &mut self,
        wal_files: &WalFiles,
        control_data: ControlData,
    ) -> Result<Option<WalEnd>> {
        let context = self.context;
        let (mut replay_end, mut wal_damage) = (None, None);
        if !wal_files.is_backup(&control_data) {
            let ReplayEnd { end, file_timeline } =
                find_replay_end(context, control_data, None).await?;
            (replay_end, wal_damage) = (Some(end), describe_lost_wal(context, &control_data, end)?);
            if wal_damage.is_none() && !is_seed(&context.get_path("")) {
                wal_damage = describe_unreachable_timeline(context, wal_files, end).await?;
            }
            if wal_damage.is_none() {
                wal_files.remove_later_timelines(file_timeline)?;
            }
        }
        let page_damage = self
            .integrity
            .check_stopped_server(context, control_data)
            .await?;
        // A copy's maps describe what the source sent, so another copy does help.
        // So it does for rewound data that lacks WAL.
        self.has_new_data &= page_damage.is_none() && wal_damage.is_none();
        if let Some(description) = page_damage.or(wal_damage) {
            self.condition = DataCondition::Damaged(description);
        }
        Ok(replay_end)
    }

    /// Tells the elector which WAL the damaged data has, so that no election overlooks it.
    async fn wait_as_damaged(&mut self, wal_files: &WalFiles) -> Result<Action> {
        if !self.has_new_data {
            let retained_wal = find_retained_wal(self.context, wal_files).await?;
            self.elector.set_retained_wal(retained_wal);
            (self.elector).set_wal_end(find_wal_end(self.context, wal_files).await);
        }
        self.wait_for_copy(ServerState::Damaged).await
    }

    /// Waits for a primary to copy, and else permits one more start.
    async fn wait_as_broken(&mut self, problem: String) -> Result<Action> {
        self.start_failure_count -= 1;
        self.condition = DataCondition::Impaired(problem);
        self.wait_for_copy(ServerState::Broken).await
    }

    /// Reports `state`, unless the data is a new copy, which is checked again instead.
    async fn wait_for_copy(&mut self, state: ServerState) -> Result<Action> {
        if !self.has_new_data {
            return self.wait_for_action(state).await;
        }
        let action = self.wait_for_action(ServerState::Unavailable).await;
        self.condition = (self.condition.describe_problem())
            .map_or(DataCondition::Usable, DataCondition::Impaired);
        action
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
            if self.apply_consent()? {
                break;
            }
            match self.run_step(&state).await? {
                Some(Action::Initialize) if self.has_any_member_had_data() => {
                    self.condition = DataCondition::Missing;
                }
                Some(action) => return Ok(action),
                None if state == ServerState::Empty => self.condition = DataCondition::Usable,
                None => {}
            }
            self.publish_report();
            sleep(STEP_INTERVAL).await;
        }
        Ok(Action::Restart)
    }

    fn has_any_member_had_data(&self) -> bool {
        let reports = self.heartbeat.get_reports(self.incarnation_start);
        self.report.borrow().has_had_data
            || reports.iter().flatten().any(|report| report.has_had_data)
    }

    /// Starts a new history if the operator has asked for one and no other member has data. With a
    /// primary nothing is lost, and a new history would separate this member from the others.
    /// Returns whether it has started one.
    pub(super) fn apply_consent(&mut self) -> Result<bool> {
        let directory = self.context.get_path("");
        let Some(Contents::Database { system_id }) = self.contents else {
            return Ok(false);
        };
        if is_consent_pending(&directory) {
            let peers = self.peers.iter().flatten();
            if peers
                .clone()
                .chain([self.elector.get_status()])
                .any(Status::is_leader)
            {
                tracing::warn!("ignoring accept-data-loss, because the database has a primary");
                return remove_path(&self.context.get_path(SEED_MARKER)).map(|()| false);
            }
            if peers.filter(|peer| peer.role == Role::Empty).count() == MEMBER_COUNT - 1 {
                start_history(&directory, &self.context.account)?;
                self.database_id = Some(read_database_id(&directory, system_id)?);
                // The consent may cover the damage.
                self.condition = DataCondition::Usable;
                return Ok(true);
            }
        }
        Ok(false)
    }
}
