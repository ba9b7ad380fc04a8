//! Schedules the steps of an agent whose server runs. A failover is a chain of about ten steps, each of
//! which waits for a peer's status or for the local server.

use tokio::time::{Instant, timeout};

use super::STEP_INTERVAL;
use crate::election::{ServerState, Status};
use crate::member::heartbeat::Heartbeat;

/// The interval is this fraction of the time since the last change, which bounds the delay that polling adds.
const BACKOFF_DIVISOR: u32 = 16;

pub(super) struct StepTimer {
    status: Status,
    is_streaming: bool,
    change_time: Instant,
}

impl StepTimer {
    pub(super) fn new(status: &Status) -> Self {
        Self {
            status: status.clone(),
            is_streaming: false,
            change_time: Instant::now(),
        }
    }

    /// Waits after a step that has observed `server` and resulted in `status`.
    pub(super) async fn wait_for_step(
        &mut self,
        heartbeat: &Heartbeat,
        server: &ServerState,
        status: &Status,
    ) {
        let is_streaming = !server.is_disconnected_standby();
        if is_streaming != self.is_streaming || !status.has_same_state(&self.status) {
            *self = Self {
                is_streaming,
                ..Self::new(status)
            };
            return tokio::task::yield_now().await;
        }
        let interval = match server {
            ServerState::Standby(_) => {
                STEP_INTERVAL.min(self.change_time.elapsed() / BACKOFF_DIVISOR)
            }
            // Each probe of a server that accepts no connection starts a process.
            _ => STEP_INTERVAL,
        };
        let _ = timeout(interval, heartbeat.wait_for_change()).await;
    }
}
