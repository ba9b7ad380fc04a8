//! The host's lease, and the grants that it covers.

mod epoch;
mod grants;
mod keeper;

use std::time::Duration;

use clonesafe_transport::Backoff;
pub use epoch::Epoch;
pub use grants::{Grant, GrantClient, GrantError, GrantKind, Takeover};
pub use keeper::LeaseKeeper;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The limit keeps a host's call rate during an outage near that of its renewals.
fn create_backoff() -> Backoff {
    if clonesafe_faults::is_injected("skip_lease_backoff") {
        return Backoff::new(Duration::from_millis(10), Duration::from_millis(10));
    }
    Backoff::new(Duration::from_millis(50), Duration::from_millis(1500))
}
