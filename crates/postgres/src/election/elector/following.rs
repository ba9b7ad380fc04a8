//! Decides where a member that does not lead gets its data: by streaming, a rewind or a copy.

use std::time::Duration;

use super::{Elector, Phase};
use crate::election::quorum::is_diverged;
use crate::election::{Action, MEMBER_COUNT, Position, Role, ServerState, StandbyState, Status};

/// How long a standby may lag without progress, for instance because the primary removed its WAL.
const STREAMING_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the age of any status, so that a peer that has just failed does not count as working.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(3);

impl Elector {
    pub(super) fn follow_leader(
        &mut self,
        server: &ServerState,
        leader: &Status,
        peers: &[&Status],
    ) -> Option<Action> {
        let Role::Primary {
            flushed_lsn,
            history,
        } = &leader.role
        else {
            return None;
        };
        if let Some(index) = self.has_heard_from.iter().position(|has_heard| !has_heard) {
            self.status.waiting_reason = Some(format!(
                "not following the primary, because member {index} is unreachable and may know a \
                 newer one; start it, or an empty replacement if its disk is lost"
            ));
            return None;
        }
        let source = leader.incarnation;
        if matches!(
            server,
            ServerState::Empty | ServerState::Broken | ServerState::Damaged
        ) {
            return Some(Action::Copy { source });
        }
        if self.phase == Phase::Detached {
            self.set_vote(Some(source));
            self.set_phase(Phase::Verifying);
        }
        let position = server.get_position();
        let has_diverged = position.is_some_and(|p| is_diverged(p, leader.term, history));
        // A WAL receiver reports the end of its replay as flushed, without a timeline, and the primary
        // then waits for no standby below that LSN. Rewound data has no position until it has streamed.
        let is_verified = match position {
            Some(_) => !has_diverged,
            None => self.rewind_source == Some(source),
        };
        if self.phase == Phase::Verifying && (is_verified || !self.safeguards.verifies_history) {
            self.set_phase(Phase::Following {
                target_lsn: *flushed_lsn,
                is_caught_up: false,
            });
            return Some(Action::Follow {
                primary_index: source.member_index,
            });
        }
        // Rewound data needs WAL before it accepts connections, and the primary may have removed it.
        if matches!(server, ServerState::Recovering { .. }) {
            return (self.stall_duration > STREAMING_TIMEOUT).then_some(Action::Copy { source });
        }
        let ServerState::Standby(standby) = server else {
            self.stall_duration = Duration::ZERO;
            return None;
        };
        // A rewind gives up this member's copy of old commits, so two other copies must exist.
        let has_spare_copy = peers
            .iter()
            .any(|peer| peer.role == Role::Standby { is_caught_up: true });
        // `pg_rewind` undoes only replayed records, and a crashed primary's pages can have later ones.
        if let Some(Position { timeline, .. }) = position
            && has_diverged
            && has_spare_copy
            && server.is_replay_complete()
        {
            return Some(Action::Rewind { source, timeline });
        }
        let is_lagging = standby.received_lsn.max(standby.replayed_lsn) < *flushed_lsn
            || self.is_replay_required(standby);
        if !has_diverged && !is_lagging && self.phase != Phase::Verifying {
            self.stall_duration = Duration::ZERO;
        }
        (self.stall_duration > STREAMING_TIMEOUT).then_some(Action::Copy { source })
    }

    /// Has a member with an unreadable page give way or copy, while both peers work and so commits
    /// continue. One member acts at a time, the standbys first, and only if a peer has better data.
    pub(super) fn replace_unreadable_data(
        &mut self,
        peers: &[&Status],
        elapsed: Duration,
    ) -> Option<Action> {
        let get_order = |member: &Status| (member.is_leader(), member.incarnation.member_index);
        let is_earlier =
            |peer: &&Status| peer.has_unreadable_page && get_order(peer) < get_order(&self.status);
        let is_due = self.status.has_unreadable_page
            && self.status.is_working()
            && peers.iter().filter(|peer| peer.is_working()).count() == MEMBER_COUNT - 1
            && peers.iter().any(|peer| !peer.has_unreadable_page)
            && !peers.iter().any(is_earlier);
        self.replacement_wait = match is_due {
            true => self.replacement_wait + elapsed,
            false => Duration::ZERO,
        };
        (self.replacement_wait > REPLACEMENT_DELAY).then(|| {
            match peers.iter().find(|peer| peer.is_leader()) {
                Some(leader) => Action::Copy {
                    source: leader.incarnation,
                },
                None => Action::Restart,
            }
        })
    }

    /// Returns whether only replay counts as progress, because the standby has not caught up yet.
    /// Without the segment in which the timeline forks, it receives WAL and replays none, or waits
    /// at a position beyond the primary's.
    pub(super) fn is_replay_required(&self, standby: &StandbyState) -> bool {
        matches!(self.phase, Phase::Following { target_lsn, .. } if standby.replayed_lsn < target_lsn)
            && self.safeguards.rebuilds_after_stalled_replay
    }

    /// Rewound data whose primary failed before it sent enough WAL has no position, so it would
    /// block every election that needs all members, and so would damaged data without WAL. As after
    /// any interrupted rewind, the member becomes empty, but only while both peers have data.
    pub(super) fn is_rebuild_stalled(&self, server: &ServerState, peers: &[&Status]) -> bool {
        let detached_peers = peers.iter().filter(|peer| peer.get_position().is_some());
        matches!(
            server,
            ServerState::Recovering {
                is_incomplete: true,
                ..
            } | ServerState::Damaged
        ) && self.retained_wal.is_none()
            && self.stall_duration > STREAMING_TIMEOUT
            && detached_peers.count() == MEMBER_COUNT - 1
    }

    /// Gives an empty member data when there is no primary to copy.
    pub(super) fn find_first_data(&self, peers: &[&Status]) -> Option<Action> {
        // A peer that is not reachable may be the primary of a newer history than a seed's.
        if self.status.role != Role::Empty || peers.len() < MEMBER_COUNT - 1 {
            return None;
        }
        if let Some(seed) = peers.iter().find(|peer| peer.is_seed()) {
            return Some(Action::Copy {
                source: seed.incarnation,
            });
        }
        let empty_peer_count = peers.iter().filter(|peer| peer.role == Role::Empty).count();
        let is_new_database = empty_peer_count == MEMBER_COUNT - 1;
        (is_new_database && self.status.incarnation.member_index == 0).then_some(Action::Initialize)
    }
}
