//! The bodies that a gateway reads before it can verify their signatures.
//!
//! Anyone who knows access key IDs can fill their common share with bodies that never end. So a body
//! that does not fit takes the memory of the oldest one of the key that holds the most.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::watch;

/// The bodies with one access key ID that have bytes and are not evicted.
#[derive(Default)]
struct KeyBodies {
    byte_count: usize,
    /// The size of each body and the sender that evicts it, by an index that ascends with its start.
    by_index: BTreeMap<u64, (usize, watch::Sender<()>)>,
}

impl KeyBodies {
    fn remove_body(&mut self, index: u64) -> Option<watch::Sender<()>> {
        let (byte_count, sender) = self.by_index.remove(&index)?;
        self.byte_count -= byte_count;
        Some(sender)
    }
}

#[derive(Default)]
pub(super) struct IncompleteBodies {
    next_index: AtomicU64,
    by_key_id: Mutex<HashMap<Arc<str>, KeyBodies>>,
}

/// Must be dropped after the body's memory has been released.
pub(super) struct IncompleteBody<'a> {
    bodies: &'a IncompleteBodies,
    key_id: Arc<str>,
    index: u64,
    sender: watch::Sender<()>,
    eviction: watch::Receiver<()>,
}

impl IncompleteBodies {
    pub fn register_body(&self, access_key_id: &str) -> IncompleteBody<'_> {
        let (sender, eviction) = watch::channel(());
        IncompleteBody {
            bodies: self,
            key_id: access_key_id.into(),
            index: self.next_index.fetch_add(1, Ordering::Relaxed),
            sender,
            eviction,
        }
    }

    /// Returns once the oldest body of the key with the most bytes has released its memory. Returns
    /// false if there is none, or if it has the key of `requester` and is not older.
    pub async fn evict_oldest(&self, requester: Option<&IncompleteBody<'_>>) -> bool {
        let Some(sender) = self.remove_oldest(requester) else {
            return false;
        };
        sender.send_replace(());
        sender.closed().await;
        true
    }

    fn remove_oldest(&self, requester: Option<&IncompleteBody<'_>>) -> Option<watch::Sender<()>> {
        let mut by_key_id = self.by_key_id.lock();
        let (key_id, bodies) =
            (by_key_id.iter_mut()).max_by_key(|(_, bodies)| bodies.byte_count)?;
        let index = *bodies.by_index.first_key_value()?.0;
        if requester.is_some_and(|body| *key_id == body.key_id && index >= body.index) {
            return None;
        }
        bodies.remove_body(index)
    }
}

impl IncompleteBody<'_> {
    pub async fn wait_for_eviction(&self) {
        let _ = self.eviction.clone().changed().await;
    }

    /// Records that the body holds `byte_count` more bytes.
    pub fn add_bytes(&self, byte_count: usize) {
        let mut by_key_id = self.bodies.by_key_id.lock();
        let bodies = by_key_id.entry(Arc::clone(&self.key_id)).or_default();
        let entry = bodies.by_index.entry(self.index);
        entry.or_insert_with(|| (0, self.sender.clone())).0 += byte_count;
        bodies.byte_count += byte_count;
    }
}

impl Drop for IncompleteBody<'_> {
    fn drop(&mut self) {
        let mut by_key_id = self.bodies.by_key_id.lock();
        if let Some(bodies) = by_key_id.get_mut(&self.key_id) {
            bodies.remove_body(self.index);
            if bodies.by_index.is_empty() {
                by_key_id.remove(&self.key_id);
            }
        }
    }
}
