//! One uninterrupted term of the host's lease.

use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::CredentialKey;
use parking_lot::RwLock;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

/// The local view of an epoch. It saves useless work; only the database fences a write.
pub struct Epoch {
    pub number: u64,
    renewal: RwLock<Renewal>,
    end: CancellationToken,
}

pub struct Renewal {
    pub expires_at: Instant,
    pub credential_key: CredentialKey,
    /// The key's expiry on the monotonic clock. Its own field is on the database's clock, from
    /// which the host's real-time clock can differ by any amount.
    pub credential_expires_at: Instant,
}

impl Epoch {
    pub fn new(number: u64, renewal: Renewal) -> Self {
        Self {
            number,
            renewal: RwLock::new(renewal),
            end: CancellationToken::new(),
        }
    }

    /// Reads the clock, because a worker's task can run before the keeper's after a pause.
    pub fn is_live(&self) -> bool {
        Instant::now() < self.get_expiry() || is_injected("skip_local_fence")
    }

    pub fn get_expiry(&self) -> Instant {
        self.renewal.read().expires_at
    }

    /// Returns the latest key and its `credential_expires_at`.
    pub fn get_credential_key(&self) -> (CredentialKey, Instant) {
        let renewal = self.renewal.read();
        (
            renewal.credential_key.clone(),
            renewal.credential_expires_at,
        )
    }

    /// Each caller gets a token of its own, so that polling it takes no shared lock.
    pub fn wait_for_end(&self) -> WaitForCancellationFutureOwned {
        self.end.child_token().cancelled_owned()
    }

    pub(super) fn record_renewal(&self, renewal: Renewal) {
        *self.renewal.write() = renewal;
    }

    /// Terminates every worker of this epoch.
    pub(super) fn record_end(&self) {
        self.renewal.write().expires_at = Instant::now();
        if !is_injected("skip_local_fence") {
            self.end.cancel();
        }
    }
}
