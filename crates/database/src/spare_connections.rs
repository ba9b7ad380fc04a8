//! Idle connections to a standby, so that its promotion is followed by no login.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::connection::Connection;
use crate::members::Member;

/// A login takes much CPU time, so those of all pools are spread out.
const OPEN_INTERVAL_MS: Range<u64> = 200..600;

pub(crate) struct SpareConnections {
    connections: Mutex<Vec<Connection>>,
    capacity: AtomicUsize,
    next_open_time: Mutex<Instant>,
}

impl SpareConnections {
    pub(crate) fn new(capacity: usize) -> Self {
        Self {
            connections: Mutex::default(),
            capacity: capacity.into(),
            next_open_time: choose_open_time().into(),
        }
    }

    pub(crate) fn increase_capacity(&self) {
        self.capacity.fetch_add(1, Ordering::Relaxed);
    }

    /// Opens at most one. A failure costs only time in a failover, and a later call tries again.
    pub(crate) async fn add_connection(&self, member: &Member) {
        if self.connections.lock().len() < self.capacity.load(Ordering::Relaxed)
            && *self.next_open_time.lock() <= Instant::now()
        {
            let result = Connection::open(member).await;
            self.connections.lock().extend(result);
            *self.next_open_time.lock() = choose_open_time();
        }
    }

    /// The connection may have failed since it was opened.
    pub(crate) fn take_connection(&self) -> Option<Connection> {
        self.connections.lock().pop()
    }

    pub(crate) fn close_connections(&self) {
        self.connections.lock().clear();
    }
}

fn choose_open_time() -> Instant {
    Instant::now() + Duration::from_millis(fastrand::u64(OPEN_INTERVAL_MS))
}
