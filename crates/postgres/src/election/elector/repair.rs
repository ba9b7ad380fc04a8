//! Lets a member whose data is unusable complete an election without giving up its WAL.
//!
//! The finding of damage may be wrong, and another member may have an old disk. This member's WAL
//! then has the only copy of acknowledged commits.

use super::Elector;
use crate::election::quorum::{is_diverged, is_quorum};
use crate::election::{Action, MEMBER_COUNT, Position, Role, ServerState, Status};

impl Elector {
    /// Chooses the peer on whose data this member replays its own WAL, if the election needs this
    /// member and no peer has replayed that WAL.
    pub(super) fn select_repair(
        &mut self,
        server: &ServerState,
        peers: &[&Status],
    ) -> Option<Action> {
        let wal = self.retained_wal.as_ref()?;
        let is_waiting = |peer: &&&Status| peer.get_position().is_some() && peer.suspects_leader;
        if !matches!(server, ServerState::Damaged | ServerState::Broken)
            || self.status.role != Role::Unavailable
            || peers.iter().filter(is_waiting).count() < MEMBER_COUNT - 1
            || is_quorum(peers)
        {
            return None;
        }
        let is_usable = |position: Position| {
            let is_continued = position.replayed_lsn > wal.start_lsn
                && !is_diverged(position, wal.timeline, &wal.history);
            // A member that votes by its WAL files has replayed nothing.
            is_continued || (position.timeline > wal.timeline && position.replayed_lsn > 0)
        };
        let source = (peers.iter())
            .filter(|peer| !peer.has_orphaned_pages && peer.get_position().is_some_and(is_usable))
            .max_by_key(|peer| (!peer.has_unreadable_page, peer.get_position()));
        if source.is_none() {
            self.status.waiting_reason = Some(
                "no promotion, because this member's WAL continues neither peer's data and may \
                 have the only copy of an acknowledged commit; empty its directory to give it up"
                    .to_owned(),
            );
        }
        source.map(|peer| Action::Repair {
            source: peer.incarnation,
        })
    }
}
