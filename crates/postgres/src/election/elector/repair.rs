//! Lets a member whose data is unusable complete an election without giving up its WAL.
//!
//! The finding of damage may be wrong, and another member may have an old disk. This member's WAL
//! then has the only copy of acknowledged commits.

use super::Elector;
use crate::election::quorum::{is_diverged, is_quorum};
use crate::election::{Action, MEMBER_COUNT, Position, Role, ServerState, Status};

impl Elector {
    /// Chooses the peer on whose data this member replays its own WAL, if the election needs this
    /// member and no peer has that WAL.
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
            let is_continued = position.record_end_lsn > wal.start_lsn
                && !is_diverged(position, wal.timeline, &wal.history);
            // A peer whose data is unusable too has no `record_end_lsn`.
            is_continued || (position.timeline > wal.timeline && position.record_end_lsn > 0)
        };
        let source = (peers.iter())
            .filter(|peer| !peer.has_orphaned_pages && peer.get_position().is_some_and(is_usable))
            .max_by_key(|peer| {
                (
                    !peer.is_replaying,
                    !peer.has_unreadable_page,
                    peer.get_position(),
                )
            });
        if source.is_none() {
            self.status.waiting_reason = Some(
                "no promotion, because this member's WAL continues neither peer's data and may \
                 have the only copy of an acknowledged commit; empty its directory to give it up"
                    .to_owned(),
            );
        }
        let source = source?;
        if source.is_replaying {
            self.status.waiting_reason = Some(format!(
                "waiting to copy member {}, which is replaying its WAL or accepts no connection",
                source.incarnation.member_index
            ));
            return None;
        }
        Some(Action::Repair {
            source: source.incarnation,
        })
    }
}
