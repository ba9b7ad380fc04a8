//! A writer's idle connection to each standby, so that a failover waits for no login.

use std::ops::Range;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use crate::connection::Connection;
use crate::primary::PrimaryTracker;

/// A login takes much CPU time, so they are spread out, and none competes with a failover.
const OPEN_DELAY_MS: Range<u64> = 3000..20_000;

/// By member index.
pub(crate) struct SpareConnections(Vec<Option<Connection>>);

impl SpareConnections {
    pub(crate) fn new(tracker: &PrimaryTracker) -> Self {
        Self(tracker.members.iter().map(|_| None).collect())
    }

    pub(crate) fn take_connection(&mut self, member_index: usize) -> Option<Connection> {
        self.0[member_index].take()
    }

    /// Opens the missing connections and replaces those that fail. Never returns, and is cancel-safe.
    pub(crate) async fn maintain_connections(&mut self, tracker: &PrimaryTracker) {
        let tasks = self.0.iter_mut().enumerate().map(|(member_index, spare)| {
            Box::pin(async move {
                loop {
                    if let Some(connection) = spare {
                        connection.wait_for_failure().await;
                        *spare = None;
                    }
                    sleep(Duration::from_millis(fastrand::u64(OPEN_DELAY_MS))).await;
                    if tracker.is_standby(member_index) {
                        *spare = Connection::open(&tracker.members[member_index]).await.ok();
                    }
                }
            })
        });
        // Each task gets its own waker, so the writer's statements poll no spare connection.
        FuturesUnordered::from_iter(tasks).collect::<()>().await;
    }
}
