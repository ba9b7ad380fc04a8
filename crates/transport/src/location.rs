//! Where a replica runs, and which replicas a caller therefore prefers.

use crate::{Role, TransportError, check_node_name};

/// A zone's name has the syntax of a node's.
pub fn parse_zone(text: &str) -> Result<String, TransportError> {
    check_node_name(text)
        .map(|()| text.to_owned())
        .map_err(|_| TransportError::InvalidZone(text.chars().take(80).collect()))
}

/// What a node shares with the database's primary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum PrimaryDistance {
    SameMachine,
    SameZone,
    #[default]
    Remote,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaLocation {
    /// HOST:PORT
    pub address: String,
    /// Empty if the replica has no zone.
    pub zone: String,
    pub primary_distance: PrimaryDistance,
}

/// Lower is preferred. The caller's zone comes first: a ledger node in the primary's zone would save
/// a caller in another zone no round trip between zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplicaRank {
    pub is_in_other_zone: bool,
    primary_distance: Option<PrimaryDistance>,
}

impl ReplicaLocation {
    pub fn from_address(address: impl AsRef<str>) -> Self {
        Self {
            address: address.as_ref().to_owned(),
            ..Self::default()
        }
    }

    /// Only a ledger node calls the primary for each request.
    pub(crate) fn compute_rank(&self, role: Role, caller_zone: &str) -> ReplicaRank {
        ReplicaRank {
            is_in_other_zone: !caller_zone.is_empty() && self.zone != caller_zone,
            primary_distance: (role == Role::Ledger).then_some(self.primary_distance),
        }
    }
}
