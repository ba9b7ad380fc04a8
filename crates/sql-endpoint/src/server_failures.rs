//! Failures of the server that a guest has seen outside an invocation's transaction. It may have
//! replaced them with a fallback value, so they abort its invocation, which terminates the worker, or its build.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

#[derive(Default)]
pub(crate) struct ServerFailures {
    /// The handshakes that wait for a ledger node, or whose wait has ended in a timeout.
    unanswered_handshake_count: AtomicUsize,
    /// Initialization counts as a hook.
    has_failed_hook: AtomicBool,
    have_hooks_ended: AtomicBool,
}

impl ServerFailures {
    pub(crate) fn begin_handshake_wait(&self) {
        self.unanswered_handshake_count
            .fetch_add(1, Ordering::SeqCst);
    }

    pub(crate) fn end_handshake_wait(&self) {
        self.unanswered_handshake_count
            .fetch_sub(1, Ordering::SeqCst);
    }

    pub(crate) fn record_hooks_end(&self) {
        self.have_hooks_ended.store(true, Ordering::SeqCst);
    }

    /// After the hooks, such a transaction belongs to a background thread, which must outlive a failover.
    pub(crate) fn record_standalone_failure(&self) {
        if !self.have_hooks_ended.load(Ordering::SeqCst) {
            self.has_failed_hook.store(true, Ordering::SeqCst);
        }
    }

    /// Returns why the invocation must be aborted.
    pub(crate) fn find_cause(&self) -> Option<&'static str> {
        if self.unanswered_handshake_count.load(Ordering::SeqCst) > 0 {
            return Some("no ledger node has answered during a connection's handshake");
        }
        let has_failed_hook = self.has_failed_hook.load(Ordering::SeqCst);
        has_failed_hook.then_some("the SQL of a restore hook has failed because of the server")
    }
}
