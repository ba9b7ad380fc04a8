//! Stops the server, and then creates, rewinds, copies or discards the member's data.

use std::time::Duration;

use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::condition::DataCondition;
use super::{Agent, SHUTDOWN_GRACE_PERIOD, STEP_INTERVAL};
use crate::election::{Action, Incarnation, Role};
use crate::error::{IoContext, PostgresError, Result};
use crate::member::context::DATA_DIRECTORY;
use crate::member::control_data::read_control_data;
use crate::member::data::{self, DivergedServer};
use crate::member::retained_wal::append_retained_wal;
use crate::member::wal_files::WalFiles;
use crate::orphans::kill_server_processes;

/// A rewind needs a clean shutdown, and the alternative is a full copy.
const REWIND_GRACE_PERIOD: Duration = Duration::from_secs(120);
/// How long the standbys get to flush the last WAL, beyond a round trip.
const HANDOVER_DELAY: Duration = Duration::from_millis(40);
/// How long the source of a copy may be unreachable before the copy is abandoned.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(5);

impl Agent<'_> {
    /// Stops the server, and then performs the `action` that ended the incarnation.
    pub(super) async fn end_incarnation(&mut self, action: Result<Action>) -> Result<()> {
        if let (Ok(Action::HandOver), Some(postmaster)) = (&action, &mut self.postmaster) {
            tracing::info!("handing over to the preferred zone");
            // This ends the sessions at once, and the WAL senders last.
            postmaster.send_signal(Signal::INT);
            sleep(HANDOVER_DELAY + self.heartbeat.get_round_trip()).await;
        }
        self.elector.start_incarnation();
        if self.condition == DataCondition::Missing {
            self.condition = DataCondition::Usable;
        }
        self.publish_report();
        if let Some(postmaster) = &mut self.postmaster {
            let grace_period = match action {
                Ok(Action::Rewind { .. }) => REWIND_GRACE_PERIOD,
                Ok(Action::HandOver) => SHUTDOWN_GRACE_PERIOD,
                _ => Duration::ZERO,
            };
            postmaster.stop_server(grace_period).await;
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
            Action::Discard if self.condition.is_damaged() => {
                data::move_data_aside(context, DATA_DIRECTORY)?;
                self.condition = DataCondition::Usable;
                return Ok(());
            }
            Action::Discard => return data::discard_data(context),
            Action::Copy { source } | Action::Repair { source } => (source, None),
            Action::Rewind { source, timeline } => (source, Some(timeline)),
            _ => return Ok(()),
        };
        let rebuild = async {
            let server = timeline.map(|timeline| self.describe_divergence(source, timeline));
            match data::try_rewind(context, source.member_index, server).await {
                true => Ok(true),
                false => self.copy_data(source).await.map(|()| false),
            }
        };
        let is_rewound = tokio::select! {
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
            data::install_staged_data(context, self.condition.is_damaged() || is_repair).await?;
            (self.start_failure_count, self.has_new_data) = (0, true);
            self.condition = DataCondition::Usable;
            if is_rewound {
                self.elector.record_rewind(source);
            }
        }
        Ok(())
    }

    fn describe_divergence(&self, source: Incarnation, timeline: u32) -> DivergedServer<'_> {
        let fork = match self.peers[source.member_index]
            .as_ref()
            .map(|peer| &peer.role)
        {
            Some(Role::Primary { history, .. }) => history.iter().find(|entry| entry.0 == timeline),
            _ => None,
        };
        DivergedServer {
            timeline,
            fork_lsn: fork.map(|(_, lsn)| *lsn),
            store: &self.integrity.get_checker().store,
        }
    }

    /// Stages a copy of `source` or, if that has an unreadable page or fails, of its standby.
    async fn copy_data(&self, source: Incarnation) -> Result<()> {
        let primary = self.peers[source.member_index].as_ref();
        let standby = self.peers.iter().flatten().find(|peer| {
            peer.role == Role::Standby { is_caught_up: true }
                && Some(peer.term) == primary.map(|primary| primary.term)
                && !peer.has_unreadable_page
        });
        let Some(standby) = standby.map(|standby| standby.incarnation) else {
            return data::copy_data(self.context, source.member_index).await;
        };
        // `pg_basebackup` does not verify a page whose damaged header has a high LSN.
        if !primary.is_some_and(|primary| primary.has_unreadable_page) {
            match data::copy_data(self.context, source.member_index).await {
                Ok(()) => return Ok(()),
                Err(error) => tracing::warn!(%error, "cannot copy the primary"),
            }
        }
        let copy = data::copy_standby(self.context, source.member_index, standby.member_index);
        let result = tokio::select! {
            result = copy => Some(result?),
            () = async { while self.confirm_incarnation(standby).await {} } => None,
        };
        if result.is_some() && self.confirm_incarnation(standby).await {
            return Ok(());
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
}
