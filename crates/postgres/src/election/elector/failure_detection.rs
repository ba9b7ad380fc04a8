//! Decides when a member suspects its leader, and tracks the progress of its own server.

use std::time::Duration;

use super::intermittence::Intermittence;
use super::{Elector, LEADER_TIMEOUT};
use crate::election::quorum::has_better_standbys;
use crate::election::{DiskState, MEMBER_COUNT, Role, ServerState, Status};

/// Ends early enough for an election before the standbys give up their trust for a copy.
const STALLED_STREAM_TIMEOUT: Duration = Duration::from_secs(7);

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

        // Nor are they if no standby gets its WAL, as on a link that drops only large packets.
        self.status.is_stream_stalled = self.status.role == Role::Standby { is_caught_up: true }
            && self.stall_duration > STALLED_STREAM_TIMEOUT
            && matches!(self.status.disk_state, DiskState::Healthy | DiskState::LowOnSpace)
            && leader.is_some_and(|leader| {
                matches!(leader.role, Role::Primary { flushed_lsn, .. } if flushed_lsn > self.progress.0)
            });
        let members = peers.iter().copied().chain([&self.status]);
        let stalled_count = members.filter(|member| member.is_stream_stalled).count();

        let are_statuses_valid = failed_disk.is_none() && stalled_count < MEMBER_COUNT - 1;

        self.leader_silence += elapsed;
        let silence = self.leader_silence;
        if let Some(leader) = leader.filter(|leader| leader.sequence != self.leader_sequence) {
            self.leader_sequence = leader.sequence;
            if are_statuses_valid {
                self.leader_silence = Duration::ZERO;
            }
        }
        // A primary that sends WAL is working, even if its agent gets no CPU time or its disk
        // is slow. On a full disk it still reuses WAL files, but cannot extend a table.
        if self.track_progress(server) && !has_resigned && failed_disk != Some(DiskState::Full) {
            self.leader_silence = Duration::ZERO;
        }
        let is_caught_up = self.status.role == Role::Standby { is_caught_up: true };
        let mut timeout = LEADER_TIMEOUT;
        if is_caught_up && are_statuses_valid {
            if self.leader_silence.is_zero() {
                self.primary_timeout.record_delay(silence);
            }
            timeout = self.primary_timeout.get_duration();
        }
        let is_intermittent = self.detect_intermittent_leader(peers, elapsed);
        let suspected_leader = self.status.suspects_leader;
        self.status.suspects_leader = self.leader_silence > timeout + 2 * self.round_trip
            || (is_caught_up && self.is_upstream_refusing)
            || is_intermittent
            || (has_restarted && leader.is_none());
        // A lack of progress while the leader was silent is no reason for a new copy.
        if suspected_leader && !self.status.suspects_leader {
            self.stall_duration = Duration::ZERO;
        }
    }

    /// Ends the stall if the local server has made progress. Returns whether it has received WAL.
    pub(super) fn track_progress(&mut self, server: &ServerState) -> bool {
        let (received_lsn, replayed_lsn) = self.progress;
        let (has_received, is_streaming) = match server {
            ServerState::Standby(standby) => {
                self.progress = (standby.received_lsn, standby.replayed_lsn);
                let has_received = standby.received_lsn != received_lsn;
                (
                    has_received,
                    has_received && !self.is_replay_required(standby),
                )
            }
            ServerState::Recovering {
                progress,
                is_streaming,
                ..
            } => {
                self.progress.1 = *progress;
                (false, *is_streaming)
            }
            _ => (false, false),
        };
        if is_streaming || self.progress.1 != replayed_lsn {
            self.stall_duration = Duration::ZERO;
        }
        has_received
    }

    /// Returns whether the leader is mostly paused while both standbys run. A shortage of CPU time or a
    /// lossy network that the members share is no reason for a failover.
    fn detect_intermittent_leader(&mut self, peers: &[&Status], elapsed: Duration) -> bool {
        let caught_up = Role::Standby { is_caught_up: true };
        let standby = peers.iter().find(|peer| peer.role == caught_up);
        let Some(standby) = standby.filter(|_| self.status.role == caught_up) else {
            self.leader_intermittence = Intermittence::default();
            return false;
        };
        let (sequence, intermittence) = &mut self.standby_activity;
        let has_stepped = std::mem::replace(sequence, standby.sequence) != standby.sequence;
        intermittence.record_step(elapsed, has_stepped);
        (self.leader_intermittence).record_step(elapsed, self.leader_silence.is_zero());
        self.leader_intermittence.is_mostly_paused() && intermittence.is_steady()
    }
}
