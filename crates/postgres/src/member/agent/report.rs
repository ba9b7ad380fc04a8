//! Passes the peers' reports to the elector, and publishes its status.

use std::io::ErrorKind;
use std::time::Duration;

use clonesafe_faults::is_injected;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use super::Agent;
use crate::election::{Action, Role, ServerState};
use crate::error::Result;
use crate::member::heartbeat::Report;
use crate::member::legacy_peers::compute_etcd_epoch;
use crate::member::term_record::record_voted_term;

const MIN_CONNECT_TIMEOUT: Duration = Duration::from_millis(5);

impl Agent<'_> {
    pub(super) async fn run_step(&mut self, state: &ServerState) -> Result<Option<Action>> {
        // `state` predates the fence, so a primary's LSN in it could lack commits that the old machine acknowledged.
        if self.heartbeat.get_generations() != self.adopted_generations {
            return self.adopt_members().await.map(|()| None);
        }
        self.status_generations = self.adopted_generations;
        let is_upstream_refusing = (self.replaced_leader.is_some()
            && self.replaced_leader == self.elector.get_status().vote)
            || (state.is_disconnected_standby() && self.is_upstream_refusing().await);
        self.elector.set_is_upstream_refusing(is_upstream_refusing);
        self.elector.set_round_trip(self.heartbeat.get_round_trip());
        let is_accepted = |report: &Report| {
            let peer_index = report.status.incarnation.member_index;
            (self.adopted_generations).accepts_status(
                self.context.member_index,
                peer_index,
                report.generations,
            )
        };
        let reports = self.heartbeat.get_reports(self.incarnation_start);
        let reports = reports.map(|report| report.filter(is_accepted));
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
        let action = self
            .elector
            .run_step(state, &self.peers, self.step_time - previous_time);
        let status = self.elector.get_status();
        if let Some(database_id) = self.database_id
            && status.vote.is_some()
            && self.recorded_vote != Some((database_id, status.term))
            && !is_injected("forget_voted_term")
        {
            record_voted_term(self.context, database_id, status.term).await?;
            self.recorded_vote = Some((database_id, status.term));
        }
        Ok(action)
    }

    /// Returns whether nothing listens on the port of the primary with which this member had caught up.
    async fn is_upstream_refusing(&self) -> bool {
        let status = self.elector.get_status();
        let (Role::Standby { is_caught_up: true }, Some(primary)) = (&status.role, status.vote)
        else {
            return false;
        };
        let connection =
            TcpStream::connect(self.context.get_address(primary.member_index).postgres);
        let result = timeout(
            MIN_CONNECT_TIMEOUT + 2 * self.heartbeat.get_round_trip(),
            connection,
        )
        .await;
        matches!(result, Ok(Err(cause)) if cause.kind() == ErrorKind::ConnectionRefused)
    }

    pub(super) fn publish_report(&self) {
        let mut status = self.elector.get_status().clone();
        if let Some(problem) = self.condition.describe_problem() {
            status.waiting_reason = Some(match status.waiting_reason {
                Some(reason) => format!("{problem}; {reason}"),
                None => problem,
            });
        } else if let Some(index) = self.foreign_index {
            status.waiting_reason = Some(format!(
                "ignoring member {index}, which has the data of another database, or of this one on \
                 the other side of a restore or accept-data-loss; move the wrong directory aside"
            ));
        }
        if status.to_string() != self.report.borrow().status.to_string() {
            tracing::info!(member_index = self.context.member_index, "{status}");
        }
        self.report.send_modify(|report| {
            report.generations = self.status_generations;
            report.etcd_epoch = compute_etcd_epoch(status.term);
            (report.status, report.database_id) = (status, self.database_id);
        });
    }
}
