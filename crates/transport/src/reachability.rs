//! Whether any replica of a role answers. It tells a cut-off node from one whose database is slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::transport::Channel;

use crate::ReplicaSet;

/// A probe's timeout, which spans one TCP retransmission. Counting intervals instead of time keeps
/// a stall of this node from being blamed on the replicas.
const TIMEOUT_INTERVAL_COUNT: usize = 8;
const TIMEOUT_INTERVAL: Duration = Duration::from_millis(50);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    is_unreachable: AtomicBool,
    probe_request: Notify,
}

/// Probes a role's replicas in the background, until it is dropped.
pub struct ReachabilityMonitor {
    state: Arc<State>,
    _task: AbortOnDropHandle<()>,
}

impl ReachabilityMonitor {
    /// `send` makes a call that a replica answers without the database. It runs on request, every
    /// `idle_interval`, and repeatedly while no replica answers.
    pub fn spawn<T, Response>(
        replicas: ReplicaSet,
        idle_interval: Duration,
        send: impl Fn(Channel) -> Response + Send + Sync + 'static,
    ) -> Self
    where
        Response: Future<Output = Result<T, Status>> + Send,
        T: Send,
    {
        let state = Arc::<State>::default();
        let task_state = Arc::clone(&state);
        let task = tokio::spawn(async move {
            let (send, mut is_periodic) = (&send, false);
            loop {
                // One answer suffices, so a periodic probe goes to the preferred replica first.
                let send_probe = |(index, (_, channel))| async move {
                    if is_periodic && index > 0 {
                        sleep(TIMEOUT_INTERVAL).await;
                    }
                    send(channel).await
                };
                let channels = replicas.list_channels().into_iter();
                let probes: FuturesUnordered<_> = channels.enumerate().map(send_probe).collect();
                let answer = probes.any(|result| std::future::ready(result.is_ok()));
                let is_answered = tokio::select! {
                    biased;
                    is_answered = answer => is_answered,
                    is_answered = wait_for_other_answer(&replicas) => is_answered,
                };
                let is_unreachable = !is_answered;
                if task_state.is_unreachable.swap(is_unreachable, Relaxed) != is_unreachable {
                    let role = replicas.get_role();
                    match is_unreachable {
                        true => tracing::warn!("no {role} node is reachable"),
                        false => tracing::info!("a {role} node is reachable again"),
                    }
                }
                let next_probe_time = Instant::now() + MIN_PROBE_INTERVAL;
                let request = task_state.probe_request.notified();
                is_periodic = !is_unreachable
                    && timeout_at(next_probe_time + idle_interval, request)
                        .await
                        .is_err();
                sleep_until(next_probe_time).await;
            }
        });
        Self {
            state,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Returns whether the last probe got no answer.
    pub fn is_unreachable(&self) -> bool {
        self.state.is_unreachable.load(Relaxed)
    }

    pub fn request_probe(&self) {
        self.state.probe_request.notify_one();
    }
}

/// Returns whether any call is answered before the probe's timeout. In an overload, a probe can
/// queue behind calls that do get answers.
async fn wait_for_other_answer(replicas: &ReplicaSet) -> bool {
    let answer_count = replicas.get_answer_count();
    for _ in 0..TIMEOUT_INTERVAL_COUNT {
        sleep(TIMEOUT_INTERVAL).await;
        if replicas.get_answer_count() != answer_count {
            return true;
        }
    }
    false
}
