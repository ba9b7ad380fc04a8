//! `mremap`, `MADV_DONTNEED` and `MADV_FREE` on memory that maps the image.
//!
//! To the kernel such memory is a private file mapping: discarding it would bring back the image's
//! bytes, and growing it would expose the next ones. The host therefore stops the calling thread and
//! makes it run other calls with the effect that the guest expects.
//!
//! A mapping of the image never moves or grows, so the filter's fixed addresses cover all of them.

mod caller;
mod layout;
mod operation;

use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use clonesafe_sandbox::{MemoryCall, MemoryCallListener};

use self::caller::Caller;
pub(super) use self::layout::ImageLayout;
use self::operation::Operation;
use crate::error::CheckpointError;

/// Allocators make these calls in series, which one thread of the host then serves.
const IDLE_TIMEOUT: Duration = Duration::from_millis(20);

/// Held while the host serves a call of the slot, and so may write to its memory.
pub(super) type CallLock = Arc<parking_lot::Mutex<()>>;

/// Serves the selected calls of one slot.
pub struct MemoryCallServer {
    pub(super) listener: MemoryCallListener,
    pub(super) layout: Arc<ImageLayout>,
    pub(super) call_lock: CallLock,
}

impl AsRawFd for MemoryCallServer {
    /// Returns a descriptor that is readable when a call is pending, and hangs up with the slot.
    fn as_raw_fd(&self) -> RawFd {
        self.listener.as_raw_fd()
    }
}

impl MemoryCallServer {
    /// Serves calls until none is pending.
    ///
    /// The calling thread becomes a tracer. After an error it must exit, which kills the process
    /// whose call is incomplete.
    pub fn serve_calls(&self) -> Result<(), CheckpointError> {
        while let Some(call) = self.listener.receive_call(IDLE_TIMEOUT) {
            self.serve_call(&call)
                .inspect_err(|_| self.listener.abort_call(&call))?;
        }
        Ok(())
    }

    /// Aborts one call. Returns whether one was pending.
    pub fn refuse_call(&self) -> bool {
        let call = self.listener.receive_call(Duration::ZERO);
        call.inspect(|call| self.listener.abort_call(call))
            .is_some()
    }

    fn serve_call(&self, call: &MemoryCall) -> Result<(), CheckpointError> {
        let (listener, _guard) = (&self.listener, self.call_lock.lock());
        match Operation::plan_call(&self.layout, call)? {
            Ok(None) => listener.continue_call(call),
            Err(errno) => listener.fail_call(call, errno.raw_os_error()),
            Ok(Some(operation)) => {
                if listener.is_pending(call)
                    && let Some(caller) = Caller::stop_thread(listener, call)?
                {
                    let result = operation.apply_to(&caller, &self.layout.filter);
                    caller.finish_call(result)?;
                }
            }
        }
        Ok(())
    }
}
