//! Lets open SQL transactions finish during a shutdown, since no other node can continue them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// Hosts learn of the shutdown from a ping, and until then they start transactions here.
const NOTICE_DURATION: Duration = Duration::from_millis(300);
/// Longer than a request's deadline with the highest `handler_timeout`. Each transaction ends at its own.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(16 * 60);
/// Lets the streams send the last transactions' replies.
const REPLY_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct SqlDrain {
    pub(crate) shutdown: CancellationToken,
    pub(crate) has_served_host: AtomicBool,
    /// Closed once new transactions are refused.
    pub(crate) transactions: TaskTracker,
    /// Ends the streams.
    pub(crate) finished: CancellationToken,
}

impl SqlDrain {
    /// Returns after the shutdown has begun and the transactions have ended.
    pub(crate) async fn wait_until_drained(&self) {
        self.shutdown.cancelled().await;
        if self.has_served_host.load(Ordering::Relaxed)
            && !clonesafe_faults::is_injected("skip_sql_drain")
        {
            sleep(NOTICE_DURATION).await;
            self.transactions.close();
            let _ = timeout(TRANSACTION_TIMEOUT, self.transactions.wait()).await;
            sleep(REPLY_DURATION).await;
        }
        self.finished.cancel();
    }
}
