//! How many chunks of an upload are in flight.

use std::time::Duration;

use crate::store::TRANSFER_CONCURRENCY;

const MAX_CHUNK_COUNT: usize = 64;
/// Above this, chunks are queueing for the link or the disk. It is far below the calls' timeouts
/// and their hedge delay.
const TARGET_LATENCY: Duration = Duration::from_millis(400);

/// A chunk spends most of its time waiting for commits and `fsync`, so a fast store needs many
/// chunks in flight. On a slow link as many would time out (`journal/decisions/deploy-time.md`).
pub(crate) struct UploadWindow {
    chunk_count: usize,
}

impl UploadWindow {
    pub fn new() -> Self {
        Self {
            chunk_count: TRANSFER_CONCURRENCY,
        }
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunk_count
    }

    /// `latency` is that of a chunk that had to be sent.
    pub fn record_latency(&mut self, latency: Duration) {
        self.chunk_count = match latency < TARGET_LATENCY {
            true => MAX_CHUNK_COUNT.min(self.chunk_count + 1),
            false => TRANSFER_CONCURRENCY.max(self.chunk_count - 1),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_grows_only_while_chunks_do_not_queue() {
        let mut window = UploadWindow::new();
        // The milliseconds in which the link carries one chunk.
        for (chunk_ms, expected_range) in
            [(170, 16..=16), (1, 64..=64), (17, 23..=24), (170, 16..=16)]
        {
            for _ in 0..100 {
                let queued_ms = chunk_ms * window.get_chunk_count() as u64;
                window.record_latency(Duration::from_millis(queued_ms));
            }
            assert!(
                expected_range.contains(&window.get_chunk_count()),
                "{chunk_ms}"
            );
        }
    }
}
