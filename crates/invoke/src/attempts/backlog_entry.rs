//! One attempt's state in the [`BacklogWindow`](crate::routing::BacklogWindow) of its route.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::outcome::Outcome;
use crate::routing::Route;

/// A dispatch then leaves the window, so that slow handlers do not keep it closed.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(250);

pub enum BacklogEntry {
    Outside,
    /// The future yields the next state.
    Waiting(BoxFuture<'static, Self>),
    Admitted {
        /// The owner of `permit`. The attempt may move to another route.
        route: Arc<Route>,
        permit: OwnedSemaphorePermit,
        dispatch_time: Instant,
    },
}

impl BacklogEntry {
    /// The retry of a deferred request waits from the start.
    pub fn new(route: &Arc<Route>, request_id: &str) -> Self {
        let mut entry = Self::Outside;
        if route.backlog.take_deferral(request_id, Instant::now()) {
            entry.join_queue(route);
        }
        entry
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self, Self::Waiting(_))
    }

    /// Does nothing if the attempt is already waiting or admitted.
    pub fn join_queue(&mut self, route: &Arc<Route>) {
        if !matches!(self, Self::Outside) {
            return;
        }
        let route = Arc::clone(route);
        let admission = async move {
            let permit = route.backlog.acquire_permit().await;
            permit.map_or(Self::Outside, |permit| Self::Admitted {
                route,
                permit,
                dispatch_time: Instant::now(),
            })
        };
        *self = Self::Waiting(admission.boxed());
    }

    /// Never returns unless the attempt is waiting. Cancel-safe.
    pub async fn wait_for_admission(&mut self) {
        match self {
            Self::Waiting(admission) => *self = admission.await,
            _ => std::future::pending().await,
        }
    }

    pub fn record_dispatch(&mut self) {
        if let Self::Admitted { dispatch_time, .. } = self {
            *dispatch_time = Instant::now();
        }
    }

    /// Releases the permit if the running dispatch has held it for too long.
    pub fn expire_permit(&mut self) {
        if let Self::Admitted { dispatch_time, .. } = self
            && dispatch_time.elapsed() > MAX_PERMIT_DURATION
        {
            *self = Self::Outside;
        }
    }

    pub fn record_outcome(self, current_route: &Route, request_id: &str, outcome: &Outcome) {
        match (self, outcome) {
            (Self::Admitted { route, permit, .. }, Outcome::Acknowledged(acknowledgement)) => {
                route
                    .backlog
                    .release_permit(permit, &acknowledgement.timings);
            }
            (Self::Waiting(_) | Self::Admitted { .. }, Outcome::Refused(_)) => {
                current_route
                    .backlog
                    .record_deferral(request_id, Instant::now());
            }
            _ => {}
        }
    }
}
