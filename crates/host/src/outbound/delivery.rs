//! What a worker has written is still delivered after its end, as Linux does for a process.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use clonesafe_engine::count_unacknowledged_bytes;
use tokio_util::sync::CancellationToken;

use super::commit_offset::CommitOffset;
use super::peer::Peer;

pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// While a version has this much pending, the host starts no worker of it.
const MAX_PENDING_BYTES: usize = 256 << 20;
/// Each pending connection also counts as a share of that limit, so that they exhaust no descriptors.
const MAX_PENDING_CONNECTION_COUNT: usize = 4096;

/// The connections of one version that have outlived their workers.
#[derive(Default)]
pub struct PendingDeliveries {
    byte_count: AtomicUsize,
    pub revocation: CancellationToken,
}

impl PendingDeliveries {
    pub fn is_full(&self) -> bool {
        self.byte_count.load(Ordering::Relaxed) >= MAX_PENDING_BYTES
    }
}

/// The last bytes of one connection. They count toward the version's limit until this is dropped.
pub struct Delivery {
    bytes: BytesMut,
    /// Otherwise the connection ends with a reset, so that a truncated upload does not look complete.
    pub is_complete: bool,
    pub pending: Arc<PendingDeliveries>,
    reserved_byte_count: usize,
}

impl Delivery {
    pub fn new(pending: &Arc<PendingDeliveries>) -> Self {
        let mut delivery = Self {
            bytes: BytesMut::new(),
            is_complete: false,
            pending: pending.clone(),
            reserved_byte_count: 0,
        };
        delivery.reserve_bytes(MAX_PENDING_BYTES / MAX_PENDING_CONNECTION_COUNT);
        delivery
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.reserve_bytes(bytes.len());
        self.bytes.extend_from_slice(bytes);
    }

    /// Sends `earlier_bytes` first. Once `fence` completes, it sends nothing beyond `offset`. Returns the
    /// cause if the destination has not acknowledged everything.
    pub async fn send_bytes(
        &mut self,
        upstream: &Peer,
        earlier_bytes: Bytes,
        offset: &CommitOffset,
        fence: impl Future<Output = &'static str>,
    ) -> Result<(), &'static str> {
        self.reserve_bytes(count_unacknowledged_bytes(&upstream.stream).unwrap_or(0));
        let mut bytes = earlier_bytes.chain(std::mem::take(&mut self.bytes));
        let total_count = upstream.count_written_bytes() + bytes.remaining() as u64;
        let send = async {
            offset.write_bytes(upstream, &mut bytes).await
                && upstream.wait_for_acknowledgement().await
        };
        let is_delivered = tokio::select! {
            biased;
            cause = fence => {
                upstream.discard_queue_at_close();
                let send = offset.deliver_prefix(upstream, &mut bytes);
                let is_delivered = upstream.discard_input_during(send).await;
                self.is_complete &= offset.get_byte_count() >= total_count.max(1);
                if is_delivered && upstream.count_acknowledged_bytes() < total_count {
                    return Err(cause);
                }
                is_delivered
            }
            is_delivered = upstream.discard_input_during(send) => is_delivered,
        };
        if is_delivered && self.is_complete {
            upstream.close_direction();
        }
        is_delivered.then_some(()).ok_or("the connection failed")
    }

    fn reserve_bytes(&mut self, byte_count: usize) {
        self.reserved_byte_count += byte_count;
        (self.pending.byte_count).fetch_add(byte_count, Ordering::Relaxed);
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        (self.pending.byte_count).fetch_sub(self.reserved_byte_count, Ordering::Relaxed);
    }
}
