//! How many reads of the store a host has in flight. Reads that share a slow link would otherwise
//! all time out together, and each retry starts at the object's first byte.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// With two, an object whose read hangs does not block the others.
const MIN_READ_COUNT: usize = 2;
/// Half of a gateway's timeout for the bucket. A slower read reduces the window to its minimum.
const MAX_LATENCY: Duration = Duration::from_secs(10);
/// A faster read that succeeds enlarges the window.
const TARGET_LATENCY: Duration = Duration::from_secs(5);

pub(crate) struct ReadWindow(watch::Sender<ReadCounts>);

struct ReadCounts {
    in_flight: usize,
    limit: usize,
}

struct ReadPermit<'a>(&'a ReadWindow);

impl ReadWindow {
    /// It has no limit until a read is slow.
    pub fn new() -> Self {
        Self(watch::Sender::new(ReadCounts {
            in_flight: 0,
            limit: usize::MAX,
        }))
    }

    pub async fn run_read<T, E>(&self, read: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let _permit = self.acquire_permit().await;
        let start_time = Instant::now();
        let result = read.await;
        let latency = start_time.elapsed();
        self.0.send_modify(|counts| {
            if latency > MAX_LATENCY {
                counts.limit = MIN_READ_COUNT;
            } else if latency < TARGET_LATENCY && result.is_ok() {
                counts.limit = counts.limit.saturating_add(1);
            }
        });
        result
    }

    async fn acquire_permit(&self) -> ReadPermit<'_> {
        let mut changes = self.0.subscribe();
        let try_admit = |counts: &mut ReadCounts| {
            let is_admitted = counts.in_flight < counts.limit;
            counts.in_flight += usize::from(is_admitted);
            is_admitted
        };
        while !self.0.send_if_modified(try_admit) {
            let _ = changes.changed().await;
        }
        ReadPermit(self)
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|counts| counts.in_flight -= 1);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::sync::Mutex;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reads_over_a_slow_link_complete_and_the_window_recovers() {
        let (window, link) = (ReadWindow::new(), Mutex::new(()));
        let read_objects = async |object_duration: Duration| {
            let transfer_packets = async || {
                for _ in 0..10 {
                    let _link = link.lock().await;
                    sleep(object_duration / 10).await;
                }
            };
            let read_object = async |_| {
                for _ in 0..3 {
                    let read = async { timeout(2 * MAX_LATENCY, transfer_packets()).await };
                    if window.run_read(read).await.is_ok() {
                        return true;
                    }
                }
                false
            };
            join_all((0..16).map(read_object)).await
        };
        assert_eq!(read_objects(Duration::from_secs(3)).await, [true; 16]);
        assert_eq!(read_objects(Duration::from_millis(10)).await, [true; 16]);
        assert!(window.0.borrow().limit >= 16);
    }
}
