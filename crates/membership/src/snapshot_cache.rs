//! A service node's last snapshot of the membership, from which it informs hosts.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::rpc::MembershipSummary;
use clonesafe_protocol::time::get_unix_time_ms;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::registry::Snapshot;

/// A node with an older snapshot leaves the hosts to other nodes.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_secs(3);

pub(crate) struct LoadedSnapshot {
    pub(crate) loaded_at: Instant,
    pub(crate) snapshot: Snapshot,
}

/// Clones share the snapshot.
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

    pub fn build_summary(&self, host_id: &str) -> Option<MembershipSummary> {
        let snapshot = &self.get_recent_snapshot()?.snapshot;
        Some(MembershipSummary {
            state_digest: snapshot.state.digest.clone(),
            is_drained: snapshot.drained_host_ids.contains(host_id),
            authority_version: snapshot.authority.version,
            now_unix_ms: get_unix_time_ms(),
        })
    }
}
