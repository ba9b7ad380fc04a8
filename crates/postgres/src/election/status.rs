//! What a member tells its peers.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::MEMBER_COUNT;

/// The end of a standby's WAL. A greater position has every acknowledged commit of a lesser one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The timeline of the last valid record.
    pub(crate) timeline: u32,
    /// The end of the flushed WAL on that timeline, which can be inside a record.
    pub(crate) flushed_lsn: u64,
    /// The end of the last valid record, or 0 if the data is unusable.
    #[serde(rename = "replayed_lsn")]
    pub(crate) record_end_lsn: u64,
}

/// A primary's most recent ancestor timelines, each with the LSN at which its successor forked.
pub(crate) type History = Vec<(u32, u64)>;

/// One run of one member's server. A vote does not carry over to the next run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub(crate) member_index: usize,
    pub(crate) id: u64,
}

/// What a member does in its term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Its server is starting, replaying WAL, being rebuilt or not responding.
    Unavailable,
    /// It has no data.
    Empty,
    /// It receives no WAL. Empty members may copy a seed although it is not a primary.
    Detached {
        position: Position,
        is_seed: bool,
    },
    /// It may receive WAL from this term's primary.
    Standby {
        is_caught_up: bool,
    },
    /// It has won this term's election and is being promoted.
    Elected,
    Primary {
        flushed_lsn: u64,
        history: History,
    },
}

/// The condition of a member's disk. It decides when an election starts, and never its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    Healthy,
    LowOnSpace,
    Full,
    /// Synced writes hang or fail.
    Stalled,
}

impl DiskState {
    /// Returns whether a primary with this disk should give way to a member with `other`.
    pub(crate) fn is_replaceable_by(self, other: Self) -> bool {
        matches!(
            (self, other),
            (Self::Full | Self::Stalled, Self::Healthy) | (Self::Stalled, Self::LowOnSpace)
        )
    }
}

/// A member's state at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub term: u32,
    pub role: Role,
    /// Whether the member is known to have every commit that it ever acknowledged.
    pub is_trusted: bool,
    pub disk_state: DiskState,
    /// Why the member cannot take part in a working cluster, if it has a reason.
    pub waiting_reason: Option<String>,
    pub(crate) incarnation: Incarnation,
    /// Increases with each probe of the member's server.
    pub(crate) sequence: u64,
    pub(crate) vote: Option<Incarnation>,
    pub(crate) suspects_leader: bool,
    /// Whether this standby had caught up, and has long received none of the primary's newer WAL.
    #[serde(default)]
    pub(crate) is_stream_stalled: bool,
    /// Whether a page fails its checksum or its read. That fails queries, and loses no commit.
    #[serde(default)]
    pub(crate) has_unreadable_page: bool,
    /// Whether unused files have pages that are newer than the WAL, so that no other WAL may follow it.
    #[serde(default)]
    pub(crate) has_orphaned_pages: bool,
    /// Whether the server answers no query, or has not replayed up to its position. It can vote, but
    /// cannot be copied.
    #[serde(default)]
    pub(crate) is_replaying: bool,
    /// Whether the member is in the preferred zone. That decides only between equal positions.
    #[serde(default)]
    pub(crate) is_preferred: bool,
    #[serde(default)]
    pub(crate) requests_handover: bool,
}

/// The recent status of each member that is reachable, by member index.
pub(crate) type Statuses = [Option<Status>; MEMBER_COUNT];

impl Status {
    /// Returns whether `other` differs at most in the fields that advance in a steady cluster.
    pub(crate) fn has_same_state(&self, other: &Self) -> bool {
        let clear_progress = |mut status: Self| {
            if let Role::Primary { flushed_lsn, .. } = &mut status.role {
                *flushed_lsn = 0;
            }
            Self {
                sequence: 0,
                ..status
            }
        };
        clear_progress(self.clone()) == clear_progress(other.clone())
    }

    pub(crate) fn is_leader(&self) -> bool {
        matches!(self.role, Role::Elected | Role::Primary { .. })
    }

    pub(crate) fn is_working(&self) -> bool {
        matches!(
            self.role,
            Role::Primary { .. } | Role::Standby { is_caught_up: true }
        ) && self.disk_state == DiskState::Healthy
            && !self.suspects_leader
    }

    pub(crate) fn is_seed(&self) -> bool {
        matches!(self.role, Role::Detached { is_seed: true, .. })
    }

    pub(crate) fn get_position(&self) -> Option<Position> {
        match self.role {
            Role::Detached { position, .. } => Some(position),
            _ => None,
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = match self.role {
            Role::Unavailable => "unavailable",
            Role::Empty => "empty",
            Role::Detached { .. } => "detached",
            Role::Standby { is_caught_up: true } => "standby",
            Role::Standby { .. } => "standby, catching up",
            Role::Elected => "elected",
            Role::Primary { .. } => "primary",
        };
        let trust = if self.is_trusted {
            "trusted"
        } else {
            "not trusted"
        };
        write!(formatter, "{role}, {trust}, term {}", self.term)?;
        if let Some(Position {
            timeline,
            record_end_lsn,
            ..
        }) = self.get_position()
        {
            let (high, low) = (record_end_lsn >> 32, record_end_lsn & 0xffff_ffff);
            write!(formatter, ", timeline {timeline}, LSN {high:X}/{low:X}")?;
        }
        formatter.write_str(match self.disk_state {
            DiskState::Healthy => "",
            DiskState::LowOnSpace => ", disk almost full",
            DiskState::Full => ", disk full",
            DiskState::Stalled => ", disk stalled",
        })?;
        match &self.waiting_reason {
            Some(reason) => write!(formatter, ": {reason}"),
            None => Ok(()),
        }
    }
}
