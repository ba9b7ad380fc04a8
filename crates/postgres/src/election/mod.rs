//! Decides which of three members may be the primary. This module performs no I/O.
//!
//! The protocol is Viewstamped Replication's view change, with PostgreSQL's WAL as the log:
//!
//! - A commit is acknowledged once the primary and one standby have flushed it.
//! - Time is divided into *terms*. A term has at most one primary, whose timeline ID is the term.
//! - A member that enters a term *detaches*: it receives no WAL until that term has a primary.
//!   Then it reports the end of its WAL files and votes once, for the member with the most WAL.
//! - A candidate needs the votes of a *quorum*: two trusted members, or all three. A quorum leaves
//!   the old primary no standby, and includes an intact copy of every acknowledged commit.
//! - A member that starts may have an old disk. It is *trusted* only after it has caught up with a
//!   primary, and it follows none before both peers have told it their terms.
//! - The winner replays its WAL in its promotion. It becomes the primary only if its timeline forks at
//!   or after the last valid record of each member that it has outranked.
//! - A member whose data is unusable may vote for a peer that has all its WAL.
//!   If no peer has, it replays that WAL on a copy of a peer's data.
//! - A standby receives WAL only once its own is known to be a prefix of the primary's. Streaming fills
//!   holes, so it first truncates each earlier timeline at its fork.
//!
//! Safety depends neither on timing nor on how stale a peer's status is.

mod action;
mod elector;
#[cfg(test)]
mod leader_timeout_tests;
mod membership;
mod quorum;
mod server_state;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod stalled_replay_tests;
mod status;

pub(crate) use action::Action;
pub(crate) use elector::{Elector, Safeguards};
pub(crate) use membership::Generations;
pub(crate) use quorum::list_truncation_points;
pub(crate) use server_state::{RetainedWal, ServerState, StandbyState, WalEnd};
#[cfg(test)]
pub(crate) use stalled_replay_tests::create_standby_and_primary;
pub use status::{DiskState, Role, Status};
pub(crate) use status::{History, Incarnation, Position, Statuses};

/// The number of members of a replicated database.
pub const MEMBER_COUNT: usize = 3;
