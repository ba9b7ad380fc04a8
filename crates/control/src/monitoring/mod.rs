//! The gateway's metrics, its access to those of other nodes, and the status of the whole cluster.

mod activity;
mod cells;
mod inventory;
mod nodes;
mod probe;
mod problems;
mod status;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::status::ClusterStatus;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

pub use self::activity::record_activity;
pub use self::nodes::{Node, find_live_node, list_nodes};
pub use self::probe::GatewayProbe;
pub use self::status::get_status;

/// Any number of readers cause the other nodes and the database this much work at most.
const CACHE_LIFETIME: Duration = Duration::from_millis(500);

pub struct Monitoring {
    samples: activity::ActivitySamples,
    inventory: Cache<Vec<inventory::Inventory>>,
    status: Cache<ClusterStatus>,
}

impl Monitoring {
    pub fn new() -> Self {
        Self {
            samples: Default::default(),
            inventory: Cache(Mutex::default()),
            status: Cache(Mutex::default()),
        }
    }
}

struct Cache<T>(Mutex<Option<(Instant, Arc<T>)>>);

impl<T> Cache<T> {
    /// Returns a value whose load began after the call. Concurrent callers share one load.
    async fn load_after_call(&self, load: impl Future<Output = T>) -> Arc<T> {
        let call_time = Instant::now();
        let mut entry = self.0.lock().await;
        match entry.as_ref() {
            Some((time, value)) if *time > call_time => return Arc::clone(value),
            Some((time, _)) => sleep_until(*time + CACHE_LIFETIME).await,
            None => {}
        }
        let (_, value) = entry.insert((Instant::now(), Arc::new(load.await)));
        Arc::clone(value)
    }

    async fn get_or_load(&self, load: impl Future<Output = T>) -> Arc<T> {
        let mut entry = self.0.lock().await;
        let value = match entry.as_ref() {
            Some((time, value)) if time.elapsed() < CACHE_LIFETIME => return Arc::clone(value),
            _ => Arc::new(load.await),
        };
        *entry = Some((Instant::now(), Arc::clone(&value)));
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn status_is_never_older_than_its_request() {
        let cache = Cache(Mutex::default());
        assert_eq!(*cache.load_after_call(async { 1 }).await, 1);
        let loads = [2, 3].map(|value| cache.load_after_call(async move { value }));
        assert_eq!(futures::future::join_all(loads).await, [2, 2].map(Arc::new));
    }
}
