//! The bodies that a gateway reads before it can verify their signatures.
//!
//! Anyone who knows an access key ID can fill its share with bodies that never end. So a newer body
//! takes the memory of the oldest one, instead of being refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::watch;

/// A share's name, and an index that ascends with the start of the read.
type Key = (Arc<str>, u64);

#[derive(Default)]
pub(super) struct IncompleteBodies {
    next_index: AtomicU64,
    evictions: Mutex<BTreeMap<Key, watch::Sender<()>>>,
}

/// Must be dropped after the body's memory has been released.
pub(super) struct IncompleteBody<'a> {
    bodies: &'a IncompleteBodies,
    key: Key,
    eviction: watch::Receiver<()>,
}

impl IncompleteBodies {
    pub fn register_body(&self, share_name: &str) -> IncompleteBody<'_> {
        let key = (
            share_name.into(),
            self.next_index.fetch_add(1, Ordering::Relaxed),
        );
        let (sender, eviction) = watch::channel(());
        self.evictions.lock().insert(key.clone(), sender);
        IncompleteBody {
            bodies: self,
            key,
            eviction,
        }
    }
}

impl IncompleteBody<'_> {
    pub async fn wait_for_eviction(&self) {
        let _ = self.eviction.clone().changed().await;
    }

    /// Returns once the share's oldest body has released its memory, or false if this is the oldest.
    pub async fn evict_oldest(&self) -> bool {
        let older_keys = (Arc::clone(&self.key.0), 0)..self.key.clone();
        let oldest = (self.bodies.evictions.lock())
            .extract_if(older_keys, |_, _| true)
            .next();
        let Some((_, sender)) = oldest else {
            return false;
        };
        sender.send_replace(());
        sender.closed().await;
        true
    }
}

impl Drop for IncompleteBody<'_> {
    fn drop(&mut self) {
        self.bodies.evictions.lock().remove(&self.key);
    }
}
