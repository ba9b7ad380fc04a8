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
    /// The server is a standby that answers no query.
    Recovering {
        /// Grows while the server replays WAL.
        progress: u64,
        /// Whether it receives WAL, and its replay keeps up.
        is_streaming: bool,
        position: Option<Position>,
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

impl ServerState {
    /// Returns the end of the WAL files, which is known while the server can receive no WAL.
    pub(crate) fn get_position(&self) -> Option<Position> {
        match self {
            Self::Recovering { position, .. } | Self::Standby(StandbyState { position, .. }) => {
                *position
            }
            _ => None,
        }
    }

    pub(crate) fn is_disconnected_standby(&self) -> bool {
        matches!(self, Self::Standby(standby) if standby.streaming_timeline.is_none())
    }

    pub(super) fn is_seed(&self) -> bool {
        matches!(self, Self::Standby(standby) if standby.is_seed)
    }

    /// Returns whether the server has a position, and has reported that its replay has reached it.
    pub(super) fn is_replay_complete(&self) -> bool {
        matches!(self, Self::Standby(StandbyState { position: Some(position), replayed_lsn, .. })
            if *replayed_lsn >= position.record_end_lsn)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct StandbyState {
    pub(crate) received_lsn: u64,
    pub(crate) replayed_lsn: u64,
    /// Whether the startup process waits for further WAL.
    pub(crate) is_replay_idle: bool,
    pub(crate) streaming_timeline: Option<u32>,
    pub(crate) position: Option<Position>,
    pub(crate) is_seed: bool,
}

/// The end of some WAL. A greater end has every acknowledged commit of a lesser one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WalEnd {
    pub(crate) timeline: u32,
    pub(crate) lsn: u64,
}

impl From<WalEnd> for Position {
    fn from(WalEnd { timeline, lsn }: WalEnd) -> Self {
        Self {
            timeline,
            flushed_lsn: lsn,
            record_end_lsn: lsn,
        }
    }
}

/// The WAL that a member with unusable data still has, in consecutive segments from `start_lsn`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RetainedWal {
    pub(crate) start_lsn: u64,
    pub(crate) timeline: u32,
    pub(crate) history: History,
}
