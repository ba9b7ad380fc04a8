//! The prefix of a connection's bytes that preceded a commit. No retry sends those bytes again, so
//! they are delivered also after a fence.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Buf;

use super::peer::{Peer, create_poll_backoff};

/// The length of that prefix. The guest's FIN can count as one byte.
#[derive(Default)]
pub struct CommitOffset(AtomicU64);

impl CommitOffset {
    pub fn get_byte_count(&self) -> u64 {
        self.0.load(Ordering::SeqCst)
    }

    pub fn is_acknowledged(&self, upstream: &Peer) -> bool {
        upstream.count_acknowledged_bytes() >= self.get_byte_count()
    }

    /// Like [`Peer::write_bytes`], but later bytes wait until the kernel has sent the prefix. They
    /// could not be removed from its send queue at a fence.
    pub async fn write_bytes(&self, upstream: &Peer, bytes: &mut impl Buf) -> bool {
        let mut backoff = create_poll_backoff();
        while self.write_prefix(upstream, bytes).await {
            let written_count = upstream.count_written_bytes();
            if !bytes.has_remaining() {
                return true;
            } else if written_count < self.get_byte_count() {
                continue;
            } else if written_count == self.get_byte_count() && upstream.is_transmitting() {
                backoff.wait_for_retry().await;
            } else {
                return upstream.write_bytes(bytes).await;
            }
        }
        false
    }

    /// Writes only the prefix, and returns whether the destination has acknowledged it. The offset
    /// decreases meanwhile if its commit is rejected.
    pub async fn deliver_prefix(&self, upstream: &Peer, bytes: &mut impl Buf) -> bool {
        let total_count = upstream.count_written_bytes() + bytes.remaining() as u64;
        let write = async {
            self.write_prefix(upstream, bytes).await;
            std::future::pending().await
        };
        let wait_for_acknowledgement = async {
            let mut backoff = create_poll_backoff();
            loop {
                let is_connected = upstream.is_connected();
                if upstream.count_acknowledged_bytes() >= self.get_byte_count().min(total_count) {
                    return true;
                } else if !is_connected {
                    return false;
                }
                backoff.wait_for_retry().await;
            }
        };
        tokio::select! {
            biased;
            is_acknowledged = wait_for_acknowledgement => is_acknowledged,
            never = write => never,
        }
    }

    async fn write_prefix(&self, upstream: &Peer, bytes: &mut impl Buf) -> bool {
        let length = (self.get_byte_count()).saturating_sub(upstream.count_written_bytes());
        let mut prefix = bytes.take(usize::try_from(length).unwrap_or(usize::MAX));
        upstream.write_bytes(&mut prefix).await
    }
}

/// The offsets that one execution has advanced, with their previous values. Dropping it restores those.
#[derive(Default)]
pub struct OffsetUpdate(Vec<(Arc<CommitOffset>, u64)>);

impl OffsetUpdate {
    pub(super) fn advance_offset(&mut self, offset: Arc<CommitOffset>, byte_count: u64) {
        let previous_count = offset.0.fetch_max(byte_count, Ordering::SeqCst);
        self.0.push((offset, previous_count));
    }

    /// Call it if the execution has committed, or may have.
    pub fn keep_offsets(mut self) {
        self.0.clear();
    }
}

impl Drop for OffsetUpdate {
    fn drop(&mut self) {
        for (offset, previous_count) in &self.0 {
            offset.0.store(*previous_count, Ordering::SeqCst);
        }
    }
}
