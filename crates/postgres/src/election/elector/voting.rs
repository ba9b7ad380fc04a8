//! Casts a member's vote, counts the votes for it, and starts new terms.

use super::{Elector, LEADER_TIMEOUT, Phase};
use crate::election::quorum::{explain_missing_quorum, is_quorum, select_candidate};
use crate::election::{Action, MEMBER_COUNT, Position, Role, ServerState, Status, WalEnd};

fn can_vote(member: &Status) -> bool {
    matches!(member.role, Role::Detached { .. } | Role::Empty)
}

/// Returns the WAL that the winner at `position` must have. Its own `record_end_lsn` would not do: a
/// record with a damaged length can pass for a partial one, which counts in the ranking.
fn find_required_end(position: Position, members: &[&Status]) -> WalEnd {
    let positions = members.iter().filter_map(|member| member.get_position());
    let outranked =
        positions.filter(|other| other.timeline == position.timeline && *other <= position);
    WalEnd {
        timeline: position.timeline,
        lsn: outranked
            .map(|other| other.record_end_lsn)
            .fold(0, u64::max),
    }
}

impl Elector {
    /// Lets a member with unusable data complete a quorum of all three, while a peer has all
    /// its WAL. It ranks below that peer, so its vote is the one that its server would have caused.
    pub(super) fn substitute_wal_end(&mut self, server: &ServerState, peers: &[&Status]) {
        let Some(WalEnd { timeline, lsn }) = self.wal_end else {
            return;
        };
        let mut positions = peers.iter().filter_map(|peer| peer.get_position());
        // A damaged disk may have lost WAL, so it is the one lost disk that the quorum tolerates.
        let has_empty_peer = peers.iter().any(|peer| peer.role == Role::Empty);
        let voters = peers.iter().filter(|peer| can_vote(peer));
        if self.status.role == Role::Unavailable
            && !(*server == ServerState::Damaged && has_empty_peer)
            && voters.count() == MEMBER_COUNT - 1
            && positions.any(|other| (other.timeline, other.record_end_lsn) >= (timeline, lsn))
        {
            let position = Position {
                timeline,
                flushed_lsn: lsn,
                record_end_lsn: 0,
            };
            self.status.role = Role::Detached {
                position,
                is_seed: false,
            };
        }
    }

    /// Returns whether both peers have given up on this leader, and could elect one with its vote.
    pub(super) fn is_blocking_election(&self, peers: &[&Status]) -> bool {
        let is_waiting = |peer: &&Status| {
            peer.suspects_leader && (peer.role != Role::Unavailable || peer.is_replaying)
        };
        let members: Vec<&Status> = (peers.iter().copied().filter(is_waiting))
            .chain([&self.status])
            .collect();
        members.len() == MEMBER_COUNT && is_quorum(&members)
    }

    pub(super) fn run_election(&mut self, peers: &[&Status]) -> Option<Action> {
        let own_status = self.status.clone();
        let members: Vec<&Status> = peers.iter().copied().chain([&own_status]).collect();
        let select_members = |test: &dyn Fn(&Status) -> bool| -> Vec<&Status> {
            members
                .iter()
                .copied()
                .filter(|member| test(member))
                .collect()
        };
        let own_vote = Some(own_status.incarnation);

        if can_vote(&own_status) && own_status.vote.is_none() {
            if let Some(candidate) = select_candidate(&select_members(&can_vote)) {
                self.set_vote(Some(candidate.incarnation));
                return None;
            }
        } else if let Some(position) = own_status.get_position()
            && own_status.vote == own_vote
        {
            // Each voter chose this member from a quorum, but the votes must be a quorum too.
            if is_quorum(&select_members(&|member| {
                can_vote(member) && member.vote == own_vote
            })) {
                self.set_vote(own_vote);
                let required_end = find_required_end(position, &members);
                self.set_phase(Phase::Leading { required_end });
                self.status.role = Role::Elected;
                return Some(Action::Promote {
                    term: own_status.term,
                    required_lsn: required_end.lsn,
                });
            }
        }

        if !own_status.suspects_leader {
            return None;
        }
        let is_being_seeded = members.iter().any(|member| member.is_seed());
        if self.leader_silence > LEADER_TIMEOUT && !is_quorum(&members) && !is_being_seeded {
            self.status.waiting_reason = Some(explain_missing_quorum(&members));
        }
        // A new term deposes the primary, so it begins only if its election can succeed. A term
        // in which nobody has voted is still usable.
        let is_term_used = members.iter().any(|member| member.vote.is_some());
        if is_term_used && is_quorum(&select_members(&|member| member.suspects_leader)) {
            return self.enter_term(own_status.term + 1);
        }
        None
    }
}
