//! Tells the commit and lookup procedures which sealed epochs can hold a key, so that they search no other.
//!
//! The procedures verify which epochs the filter covers, and search the rest themselves. A stale or empty
//! filter therefore only costs time. See journal/decisions/key-epochs.md.

pub(crate) mod loader;
mod segment;

use std::convert::Infallible;
use std::sync::Arc;

use aws_lc_rs::digest::{Context, SHA256};
use clonesafe_database::{Parameters, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::RequestKey;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use uuid::Uuid;

use self::segment::Segment;

/// A key's short hash is the end of its hash, as in `seal_key_epoch.sql`.
const SHORT_HASH_BYTES: usize = 6;

#[derive(Clone, Copy, Default, PartialEq)]
struct Coverage {
    first_epoch: i64,
    /// Identifies the last covered epoch.
    content_id: Option<Uuid>,
}

#[derive(Clone, Default)]
struct Snapshot {
    coverage: Coverage,
    /// They hold every key of the covered epochs, and possibly others.
    segments: Vec<Arc<Segment>>,
}

#[derive(Default)]
pub(crate) struct KeyFilter {
    snapshot: Mutex<Arc<Snapshot>>,
    segments_added: Notify,
}

impl KeyFilter {
    /// Returns the procedures' `filter_first_epoch`, `filter_content_id`, `match_keys` and `match_epochs`.
    /// The requests and then the values are numbered from 1.
    pub(crate) fn build_parameters<'a>(
        &self,
        requests: impl Iterator<Item = &'a RequestKey>,
        value_hashes: &[Uuid],
    ) -> Parameters {
        let snapshot = Arc::clone(&self.snapshot.lock());
        let (mut match_keys, mut match_epochs) = (Vec::<i32>::new(), Vec::<i64>::new());
        if !snapshot.segments.is_empty() && !is_injected("omit_filter_matches") {
            let values = value_hashes.iter().map(|hash| hash.as_bytes());
            let values = values.map(|hash| read_short_hash(hash));
            let short_hashes = Vec::from_iter(requests.map(hash_request_key).chain(values));
            for segment in &snapshot.segments {
                for (key_number, short_hash) in (1..).zip(&short_hashes) {
                    match_epochs.extend(segment.find_epochs(*short_hash));
                    match_keys.resize(match_epochs.len(), key_number);
                }
            }
        }
        let Coverage {
            first_epoch,
            content_id,
        } = snapshot.coverage;
        parameters![first_epoch, content_id, match_keys, match_epochs]
    }

    pub(crate) fn count_bytes(&self) -> usize {
        let snapshot = Arc::clone(&self.snapshot.lock());
        snapshot
            .segments
            .iter()
            .map(|segment| segment.count_bytes())
            .sum()
    }

    fn update_snapshot(&self, update: impl FnOnce(&mut Snapshot)) {
        let mut snapshot = self.snapshot.lock();
        let previous = Arc::clone(&snapshot);
        update(Arc::make_mut(&mut snapshot));
        drop(snapshot);
        // Freeing a large segment takes long, so this reference frees it on another thread.
        spawn_blocking(move || drop(previous));
    }

    /// Runs beside the loader, which a large merge would otherwise delay.
    pub(crate) async fn merge_continuously(&self) -> Infallible {
        loop {
            self.segments_added.notified().await;
            self.merge_segments().await;
        }
    }

    pub(crate) async fn merge_segments(&self) {
        while let Some([first, second]) = self.select_merge() {
            let merge = spawn_blocking(move || {
                let merged = Segment::merge_segments(&first, &second);
                (merged, first, second)
            });
            // The task is cancelled only when the runtime shuts down.
            let Ok((merged, first, second)) = merge.await else {
                return;
            };
            self.update_snapshot(move |Snapshot { segments, .. }| {
                let is_pair =
                    |pair: &[_]| Arc::ptr_eq(&pair[0], &first) && Arc::ptr_eq(&pair[1], &second);
                if let Some(index) = segments.windows(2).position(is_pair) {
                    segments.splice(index..index + 2, [Arc::new(merged)]);
                }
            });
        }
    }

    /// Prefers small pairs, so that each key takes part in few merges.
    fn select_merge(&self) -> Option<[Arc<Segment>; 2]> {
        let snapshot = Arc::clone(&self.snapshot.lock());
        let count_keys = |segments: &[Arc<Segment>]| -> usize {
            segments.iter().map(|segment| segment.count_keys()).sum()
        };
        let total_key_count = count_keys(&snapshot.segments);
        let pairs = snapshot.segments.array_windows();
        let pairs = pairs.filter(|[first, second]| first.should_merge(second, total_key_count));
        pairs.min_by_key(|pair| count_keys(*pair)).cloned()
    }
}

fn compute_sha256(parts: &[&[u8]]) -> impl AsRef<[u8]> + use<> {
    let mut context = Context::new(&SHA256);
    for part in parts {
        context.update(part);
    }
    context.finish()
}

fn hash_request_key(key: &RequestKey) -> u64 {
    let parts = [&key.function_name, " ", &key.request_id].map(str::as_bytes);
    read_short_hash(compute_sha256(&parts).as_ref())
}

fn read_short_hash(hash: &[u8]) -> u64 {
    let mut bytes = [0; 8];
    bytes[..SHORT_HASH_BYTES].copy_from_slice(&hash[hash.len() - SHORT_HASH_BYTES..]);
    u64::from_le_bytes(bytes)
}
