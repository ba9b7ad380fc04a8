//! Decides when a member suspects its leader, and tracks the progress of its own server.

use std::time::Duration;

use super::{Elector, LEADER_TIMEOUT};
use crate::election::quorum::has_better_standbys;
use crate::election::{DiskState, Role, ServerState, Status};

/// How long a primary that has closed its WAL stream may be silent: just over two statuses.
const CLOSED_STREAM_TIMEOUT: Duration = Duration::from_millis(60);
const CAUGHT_UP: Role = Role::Standby { is_caught_up: true };

impl Elector {
    pub(super) fn detect_leader_failure(
        &mut self,
        server: &ServerState,
        peers: &[&Status],
        elapsed: Duration,
    ) {
        let leader = peers.iter().find(|peer| peer.is_leader());
        let chosen_member = self.status.vote.and_then(|vote| {
            let mut members = peers.iter().copied().chain([&self.status]);
            members.find(|member| member.incarnation.member_index == vote.member_index)
        });
        let has_restarted =
            chosen_member.is_some_and(|member| Some(member.incarnation) != self.status.vote);
        let has_resigned = chosen_member.is_some_and(|member| !member.is_leader());

        // The statuses of a leader with a failed disk are no sign of life.
        let failed_disk = leader
            .filter(|leader| {
                has_better_standbys(leader, peers.iter().copied().chain([&self.status]))
            })
            .map(|leader| leader.disk_state);

        self.leader_silence += elapsed;
        let silence = self.leader_silence;
        let mut is_responsive = self.is_responsive;
        if let Some(leader) = leader.filter(|leader| leader.sequence != self.leader_sequence) {
            self.leader_sequence = leader.sequence;
            if failed_disk.is_none() {
                self.leader_silence = Duration::ZERO;
            }
        }
        if let ServerState::Standby(standby) = server {
            let progress = (standby.received_lsn, standby.replayed_lsn);
            // A primary that sends WAL is working, even if its agent gets no CPU time or its disk
            // is slow. On a full disk it still reuses WAL files, but cannot extend a table.
            if progress.0 != self.progress.0
                && !has_resigned
                && failed_disk != Some(DiskState::Full)
            {
                self.leader_silence = Duration::ZERO;
                if let Some(vote) = self.status.vote {
                    is_responsive[vote.member_index] = true;
                }
            }
            let is_receiving = progress.0 != self.progress.0 && !self.is_replay_required(standby);
            if is_receiving || progress.1 != self.progress.1 {
                self.stall_duration = Duration::ZERO;
            }
            self.progress = progress;
        } else if let ServerState::Recovering { segment, .. } = *server
            && self.progress != (0, segment)
        {
            self.progress = (0, segment);
            self.stall_duration = Duration::ZERO;
        }

        self.leader_timing.record_step(elapsed, is_responsive);
        let is_working_standby = self.status.role == CAUGHT_UP && failed_disk.is_none();
        if is_working_standby && self.leader_silence.is_zero() {
            self.leader_timing.record_delay(silence);
        }
        let suspected_leader = self.status.suspects_leader;
        self.status.suspects_leader = self.leader_silence > LEADER_TIMEOUT
            || (has_restarted && leader.is_none())
            || (is_working_standby && self.has_primary_failed(server, peers));
        // A lack of progress while the leader was silent is no reason for a new copy.
        if suspected_leader && !self.status.suspects_leader {
            self.stall_duration = Duration::ZERO;
        }
    }

    /// Applies the shorter timeouts of a primary from which this member has been streaming.
    fn has_primary_failed(&self, server: &ServerState, peers: &[&Status]) -> bool {
        let timeout = match server {
            ServerState::Standby(standby) if standby.streaming_timeline.is_none() => {
                CLOSED_STREAM_TIMEOUT
            }
            _ => self.leader_timing.get_timeout(),
        };
        let standby = peers.iter().find(|peer| peer.role == CAUGHT_UP);
        self.leader_silence > timeout
            || self
                .status
                .vote
                .zip(standby)
                .is_some_and(|(leader, standby)| {
                    self.leader_timing
                        .is_intermittent(leader.member_index, standby.incarnation.member_index)
                })
    }
}
