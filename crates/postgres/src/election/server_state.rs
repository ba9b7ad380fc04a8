//! The elector's input from the local server.

use super::status::{History, Position};

/// What a probe of the local server found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ServerState {
    Empty,
    Unavailable,
    /// The server exits at each start.
    Broken,
    /// The data is known to be damaged, so no server is started.
    Damaged,
    /// The server has not yet accepted a connection. `segment` grows while it replays WAL.
    Recovering {
        segment: u64,
        /// Whether the data was rewound or copied, and has not been consistent since.
        is_incomplete: bool,
    },
    Standby(StandbyState),
    Primary {
        timeline: u32,
        flushed_lsn: u64,
        history: History,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct StandbyState {
    pub(crate) received_lsn: u64,
    pub(crate) replayed_lsn: u64,
    /// The member that `primary_conninfo` names.
    pub(crate) upstream_index: Option<usize>,
    pub(crate) streaming_timeline: Option<u32>,
    /// Known while the server receives nothing and has replayed all its WAL.
    pub(crate) position: Option<Position>,
    pub(crate) is_seed: bool,
}

/// What the WAL files show. Replay that reaches it has every record of this member, or a later timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WalEnd {
    pub(crate) timeline: u32,
    pub(crate) lsn: u64,
}

/// The WAL that a member with unusable data still has, in consecutive segments from `start_lsn`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RetainedWal {
    pub(crate) start_lsn: u64,
    pub(crate) timeline: u32,
    pub(crate) history: History,
}
