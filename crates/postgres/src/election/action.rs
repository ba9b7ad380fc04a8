//! The elector's output.

use super::status::Incarnation;

/// What the member must do before it publishes its next status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Create the first data of a new database.
    Initialize,
    /// Replace the data with a copy of `source`'s, unless `source` restarts meanwhile.
    Copy {
        source: Incarnation,
    },
    /// Remove the WAL that the primary lacks. The data is unusable until that is complete.
    Rewind {
        source: Incarnation,
        /// The timeline on which the local WAL ends.
        timeline: u32,
    },
    /// Replace the data with a copy of the detached `source`'s, followed by the local WAL.
    Repair {
        source: Incarnation,
    },
    /// Give up damaged data without WAL, or data that cannot become consistent without a primary.
    Discard,
    /// Stop receiving WAL.
    Detach,
    Follow {
        primary_index: usize,
    },
    /// Promote the server to the timeline `term`. If that forks before `required_lsn`, no later
    /// incarnation may have it.
    Promote {
        term: u32,
        required_lsn: u64,
    },
    /// Like `Restart`, but first let both standbys receive all WAL, so that the preferred one wins.
    HandOver,
    /// Stop the server and start it as a standby.
    Restart,
}
