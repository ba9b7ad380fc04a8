//! The summary of the membership that each lease renewal carries, so that a host need not poll.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::rpc::MembershipSummary;
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::PublicKey;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::registry::Snapshot;

/// A node with an older snapshot leaves it to other nodes to inform the hosts.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_secs(3);

pub(crate) struct LoadedSnapshot {
    pub(crate) loaded_at: Instant,
    pub(crate) snapshot: Snapshot,
}

/// The last snapshot that a [`crate::ServiceMember`] has loaded. Clones share it.
#[derive(Clone, Default)]
pub struct SnapshotCache(watch::Sender<Option<Arc<LoadedSnapshot>>>);

impl SnapshotCache {
    pub(crate) fn store_snapshot(&self, loaded: Arc<LoadedSnapshot>) {
        self.0.send_replace(Some(loaded));
    }

    pub(crate) fn get_recent_snapshot(&self) -> Option<Arc<LoadedSnapshot>> {
        let loaded = self.0.borrow().clone();
        loaded.filter(|loaded| loaded.loaded_at.elapsed() < MAX_SNAPSHOT_AGE)
    }

    /// Returns `None` unless the snapshot is recent.
    pub fn build_summary(&self, host_key: &PublicKey) -> Option<MembershipSummary> {
        let snapshot = &self.get_recent_snapshot()?.snapshot;
        Some(MembershipSummary {
            state_digest: snapshot.state.digest.clone(),
            is_drained: snapshot.drained_keys.contains(&host_key[..]),
            authority_version: snapshot.authority.version,
            now_unix_ms: get_unix_time_ms(),
        })
    }
}
