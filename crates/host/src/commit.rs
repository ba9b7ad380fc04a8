//! Sends commits to the ledger service in batches, and resends them until their deadline.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_protocol::limits::{MAX_RPC_MESSAGE_BYTES, MAX_SMALL_COMMIT_BYTES};
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{
    CommitItem, CommitRequest, CommitResult, CommitStatus, SqlFailure, StoredResponse,
};
use clonesafe_transport::{
    Backoff, BatchError, BatchLimits, Batcher, ByteShares, ExtraBatches, ReachabilityMonitor,
    ReplicaSet,
};
use parking_lot::Mutex;
use tokio::time::Instant;

const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 256,
    max_bytes: 8 * 1024 * 1024,
    max_in_flight: 4,
    extra_batches: ExtraBatches {
        max_count: 12,
        step_bytes: 16 * 1024,
    },
    queue_capacity: 65_536,
};
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Includes the wait for its turn on the ledger node.
const LARGE_CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// A call that takes this long makes the host check whether it still reaches a ledger node.
const SLOW_CALL_DURATION: Duration = Duration::from_millis(100);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq)]
pub enum CommitOutcome {
    Committed,
    /// Another execution has committed this response for the request.
    Replayed(StoredResponse),
    Conflict,
    CallerConflict,
    InvalidEntry(String),
    /// Another request has committed the value at this pointer of `unique_fields`.
    RepeatedValue(String),
    /// The invocation's SQL transaction is rolled back.
    SqlFailure(SqlFailure),
    /// No copy of the item has committed.
    Rejected(Rejection),
    /// The deadline passed while a copy of the item had no result.
    Unknown,
}

impl CommitOutcome {
    /// Returns whether a copy of the item that `generation` submitted has committed, or still can.
    pub fn may_have_committed(&self, generation: u64) -> bool {
        match self {
            Self::Committed | Self::Unknown => true,
            Self::Replayed(stored) => stored.generation == generation,
            Self::Rejected(cause) => !cause.is_final(),
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the database fenced the worker's generation")]
    Fenced,
    #[error("the ledger service rejected the worker's credential")]
    InvalidCredential,
    #[error("the commit did not finish before the request's deadline")]
    Deadline,
}

impl Rejection {
    /// Returns whether no copy of the item can commit later. A deadline or a credential that has
    /// expired is valid again if the database's clock steps back.
    pub fn is_final(self) -> bool {
        self == Self::Fenced || is_injected("trust_database_clock")
    }
}

type CommitBatcher = Batcher<Arc<CommitItem>, Option<CommitOutcome>>;

struct CommitQueue {
    /// For small and for large commits, which share no connection. The output is `None` if the node has
    /// fenced an item because it ignored its takeover.
    batchers: [CommitBatcher; 2],
    shares: ByteShares,
}

pub struct CommitClient {
    shared_queue: Arc<CommitQueue>,
    /// By function, for commits that may reserve a value in another cell. During that cell's outage
    /// they occupy every batch in flight, and the share of large commits.
    function_queues: Mutex<HashMap<String, Arc<CommitQueue>>>,
    spawn_queue: Box<dyn Fn(ReplicaSet) -> Arc<CommitQueue> + Send + Sync>,
    service: ReplicaSet,
    /// Whether the last answer came from a node that ignores takeovers, which is of release 0.2.0.
    ignores_takeovers: Arc<AtomicBool>,
    reachability: Arc<ReachabilityMonitor>,
}

impl CommitClient {
    pub fn new(service: ReplicaSet) -> Self {
        let commit_nothing = |channel| async move {
            LedgerClient::new(channel)
                .commit(CommitRequest::default())
                .await
        };
        let reachability = Arc::new(ReachabilityMonitor::spawn(
            service.clone(),
            IDLE_PROBE_INTERVAL,
            commit_nothing,
        ));
        let ignores_takeovers = Arc::default();
        let shared = (Arc::clone(&reachability), Arc::clone(&ignores_takeovers));
        let spawn_batcher = move |(service, call_timeout)| {
            let (reachability, ignores_takeovers) = shared.clone();
            let backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(400));
            let sender = Arc::new(BatchSender {
                service,
                call_timeout,
                reachability,
                ignores_takeovers,
                backoff: Mutex::new(backoff),
            });
            Batcher::spawn(BATCH_LIMITS, move |items| sender.clone().send_batch(items))
        };
        let spawn_queue = move |service: ReplicaSet| {
            // A large commit is slow on any node, so a copy follows only when a small one would time out.
            let large_service =
                (service.clone_with_new_connections()).with_hedge_delay(CALL_TIMEOUT);
            Arc::new(CommitQueue {
                batchers: [(service, CALL_TIMEOUT), (large_service, LARGE_CALL_TIMEOUT)]
                    .map(&spawn_batcher),
                shares: ByteShares::default(),
            })
        };
        Self {
            shared_queue: spawn_queue(service.clone()),
            function_queues: Mutex::default(),
            spawn_queue: Box::new(spawn_queue),
            service,
            ignores_takeovers,
            reachability,
        }
    }

    pub fn is_ledger_unreachable(&self) -> bool {
        self.reachability.is_unreachable() && !is_injected("hide_unreachable_ledger")
    }

    pub fn can_carry_takeovers(&self) -> bool {
        !self.ignores_takeovers.load(Ordering::Relaxed)
    }

    /// `commit_takeover` commits the item's takeover separately, and returns whether it has succeeded.
    pub async fn commit_item<Success: Future<Output = bool>>(
        &self,
        item: CommitItem,
        deadline: Instant,
        commit_takeover: impl Fn() -> Success,
    ) -> CommitOutcome {
        let byte_count = item.count_content_bytes();
        let is_large = byte_count > MAX_SMALL_COMMIT_BYTES;
        let function_name = item.key.as_ref().map_or("", |key| &key.function_name);
        let may_reserve =
            item.key.as_ref().is_some_and(|key| key.has_cells) && !item.unique_fields.is_empty();
        let queue = match may_reserve {
            true => Arc::clone(
                (self.function_queues.lock().entry(function_name.to_owned())).or_insert_with(
                    || (self.spawn_queue)(self.service.clone_with_new_connections()),
                ),
            ),
            false => Arc::clone(&self.shared_queue),
        };
        let permit = (queue.shares).acquire_bytes(function_name, byte_count, is_large);
        // In an overload, every commit would otherwise get its turn too late to meet its deadline.
        let share_deadline = deadline - (deadline - Instant::now()) / 4;
        let Ok(_permit) = tokio::time::timeout_at(share_deadline, permit).await else {
            return CommitOutcome::Rejected(Rejection::Deadline);
        };
        let batcher = &queue.batchers[usize::from(is_large)];
        let (mut item, mut was_sent) = (Arc::new(item), false);
        loop {
            if is_large {
                let timeout_ms = (share_deadline - Instant::now()).as_millis();
                if was_sent && timeout_ms == 0 {
                    return CommitOutcome::Unknown;
                }
                Arc::make_mut(&mut item).share_timeout_ms =
                    u32::try_from(timeout_ms + 1).unwrap_or(u32::MAX);
            }
            match batcher
                .submit_item(item.clone(), byte_count, deadline)
                .await
            {
                Ok(Some(CommitOutcome::Unknown)) => was_sent = true,
                Ok(Some(outcome)) => return outcome,
                Ok(None) => {
                    // A copy at another node could still commit together with the takeover.
                    if !commit_takeover().await {
                        return CommitOutcome::Unknown;
                    }
                    Arc::make_mut(&mut item).takeover_sequence = 0;
                    was_sent = true;
                }
                Err(BatchError::Expired | BatchError::QueueFull) if !was_sent => {
                    return CommitOutcome::Rejected(Rejection::Deadline);
                }
                Err(_) => return CommitOutcome::Unknown,
            }
        }
    }
}

impl From<CommitResult> for CommitOutcome {
    fn from(result: CommitResult) -> Self {
        match result.status() {
            CommitStatus::Committed => Self::Committed,
            CommitStatus::Duplicate => result.stored_response.map_or(Self::Unknown, Self::Replayed),
            CommitStatus::CallerConflict => Self::CallerConflict,
            CommitStatus::Conflict => Self::Conflict,
            CommitStatus::InvalidEntry => Self::InvalidEntry(result.message),
            CommitStatus::RepeatedValue => Self::RepeatedValue(result.message),
            CommitStatus::Fenced => Self::Rejected(Rejection::Fenced),
            CommitStatus::InvalidCredential => Self::Rejected(Rejection::InvalidCredential),
            CommitStatus::DeadlineExceeded => Self::Rejected(Rejection::Deadline),
            CommitStatus::Unspecified => Self::Unknown,
        }
    }
}

struct BatchSender {
    service: ReplicaSet,
    call_timeout: Duration,
    reachability: Arc<ReachabilityMonitor>,
    ignores_takeovers: Arc<AtomicBool>,
    backoff: Mutex<Backoff>,
}

impl BatchSender {
    /// After a failure, the delay occupies an in-flight batch, which paces all waiters.
    async fn send_batch(
        self: Arc<Self>,
        items: Vec<Arc<CommitItem>>,
    ) -> Vec<Option<CommitOutcome>> {
        let call = self.service.call_any_replica(self.call_timeout, |channel| {
            let items = items.iter().map(|item| CommitItem::clone(item)).collect();
            let mut client =
                LedgerClient::new(channel).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES);
            async move { client.commit(CommitRequest { items }).await }
        });
        let mut call = std::pin::pin!(call);
        let result = match tokio::time::timeout(SLOW_CALL_DURATION, &mut call).await {
            Ok(result) => result,
            Err(_) => {
                self.reachability.request_probe();
                call.await
            }
        };
        let mut ignores_takeovers = false;
        let results = match result {
            Ok(response) => {
                ignores_takeovers =
                    !response.get_ref().applies_takeovers && !is_injected("trust_released_ledger");
                self.ignores_takeovers
                    .store(ignores_takeovers, Ordering::Relaxed);
                response.into_inner().results
            }
            Err(status) => {
                self.reachability.request_probe();
                let (item_count, cause) = (items.len(), status.message());
                tracing::warn!(item_count, cause, "a commit batch has no result");
                vec![CommitResult::default(); item_count]
            }
        };
        let outcomes: Vec<_> = results.into_iter().map(CommitOutcome::from).collect();
        if outcomes
            .iter()
            .all(|outcome| *outcome == CommitOutcome::Unknown)
        {
            let delay = self.backoff.lock().take_delay();
            tokio::time::sleep(delay).await;
        } else {
            self.backoff.lock().reset_delay();
        }
        let check_outcome = |(item, outcome): (&Arc<CommitItem>, _)| {
            let is_ignored = ignores_takeovers && item.takeover_sequence != 0;
            (!is_ignored || outcome != CommitOutcome::Rejected(Rejection::Fenced))
                .then_some(outcome)
        };
        items.iter().zip(outcomes).map(check_outcome).collect()
    }
}
