//! Which machine is each member, and whose statuses count while one is being replaced.
//!
//! A replacement takes no part until both other members have fenced its predecessor. To the election it is
//! therefore that member, restarted with an empty disk.

use serde::{Deserialize, Serialize};

use super::MEMBER_COUNT;

/// Each member's generation, by member index. It starts at 0, and a replacement has a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Generations(pub(crate) [u64; MEMBER_COUNT]);

impl Generations {
    /// Returns whether the member `own_index` may use a status that `peer_index` sent with `peer`. A member
    /// with an old disk can have forgotten a replacement, and must fence again before it has heard from that peer.
    pub(crate) fn accepts_status(self, own_index: usize, peer_index: usize, peer: Self) -> bool {
        (0..MEMBER_COUNT).all(|index| match index == own_index || index == peer_index {
            true => peer.0[index] == self.0[index],
            false => peer.0[index] <= self.0[index],
        })
    }

    /// Returns whether a replacement may start. Of two concurrent ones, at most one gets equal lists.
    pub(crate) fn is_admitted_by(self, peers: impl Iterator<Item = Self>) -> bool {
        peers.filter(|peer| *peer == self).count() == MEMBER_COUNT - 1
    }
}
