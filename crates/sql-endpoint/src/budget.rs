//! Bounds the host's memory that one worker's connections hold.

use std::sync::Arc;

use clonesafe_faults::is_injected;
use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{GuestError, LIMIT_EXCEEDED};

/// One request to a ledger node can hold all of these bytes, and savepoint commands besides. A
/// request above the limit would end the stream that all workers of the host share.
const MAX_BYTES: usize = MAX_RPC_MESSAGE_BYTES / 4 * 3;
/// Approximates the bookkeeping for one statement, portal or setting.
const OVERHEAD_BYTES: usize = 256;

/// Returns its bytes to the budget when dropped.
pub(crate) type MemoryPermit = OwnedSemaphorePermit;

#[derive(Clone)]
pub(crate) struct Budget(Arc<Semaphore>);

impl Budget {
    pub(crate) fn new() -> Self {
        let max_bytes = match is_injected("skip_sql_budget") {
            true => Semaphore::MAX_PERMITS,
            false => MAX_BYTES,
        };
        Self(Arc::new(Semaphore::new(max_bytes)))
    }

    pub(crate) fn reserve_bytes(&self, byte_count: usize) -> Result<MemoryPermit, GuestError> {
        let count = u32::try_from(byte_count + OVERHEAD_BYTES).unwrap_or(u32::MAX);
        self.0.clone().try_acquire_many_owned(count).map_err(|_| {
            let message = format!(
                "the worker's prepared statements, portals and unread results exceed {MAX_BYTES} bytes"
            );
            GuestError::new(LIMIT_EXCEEDED, &message)
        })
    }
}
