//! Requests generations from the lease service, in batches.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use clonesafe_engine::WorkerIdentity;
use clonesafe_faults::is_injected;
use clonesafe_protocol::credential::Claims;
use clonesafe_protocol::identifiers::format_worker_id;
use clonesafe_protocol::rpc::lease_client::LeaseClient;
use clonesafe_protocol::rpc::{self, GrantSlotsRequest, RevokeSlotRequest, SlotRequest};
use clonesafe_transport::{Backoff, BatchLimits, Batcher, ExtraBatches, ReplicaSet};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::{CALL_TIMEOUT, Epoch, create_backoff};

const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 512,
    max_bytes: usize::MAX,
    max_in_flight: 3,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 65_536,
};

/// The assignment of a generation to a slot.
#[derive(Clone)]
pub struct Grant {
    pub claims: Claims,
    pub proof: Bytes,
    pub epoch: Arc<Epoch>,
    /// Set for a deferred grant.
    pub takeover: Option<Takeover>,
}

/// What gives a slot to a deferred grant. Until it is durable, only the worker's log may leave the host.
#[derive(Clone)]
pub struct Takeover {
    epoch: Arc<Epoch>,
    request: SlotRequest,
}

impl Takeover {
    pub fn get_sequence(&self) -> u64 {
        self.request.sequence
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GrantKind {
    /// Its takeover has committed.
    Durable,
    /// It needs no transaction. A lease node of release 0.2.0 gives a durable one instead.
    Deferred,
}

impl Grant {
    pub fn create_identity(&self) -> WorkerIdentity {
        WorkerIdentity {
            generation: self.claims.generation,
            worker_id: format_worker_id(self.claims.generation),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum GrantError {
    #[error("the lease service did not answer in time")]
    Timeout,
    #[error("the version is revoked")]
    VersionRevoked,
    #[error("the database fenced the worker's generation")]
    Fenced,
}

pub struct GrantClient {
    host_id: String,
    pub service: ReplicaSet,
    current_epoch: watch::Receiver<Option<Arc<Epoch>>>,
    /// One for each `GrantKind`. Items carry their epoch number. `None` means that the item can be
    /// submitted again.
    batchers: [Batcher<(u64, SlotRequest), Option<rpc::Grant>>; 2],
    /// One counter for all slots, which increases for each of them.
    next_sequence: AtomicU64,
    /// Set only under the fault `serve_without_grant`.
    reusable_grant: Mutex<Option<Grant>>,
}

impl GrantClient {
    pub fn new(
        host_id: &str,
        service: ReplicaSet,
        current_epoch: watch::Receiver<Option<Arc<Epoch>>>,
    ) -> Self {
        let highest_generation = Arc::default();
        let batchers = [GrantKind::Durable, GrantKind::Deferred].map(|kind| {
            let sender = Arc::new(BatchSender {
                service: service.clone(),
                kind,
                highest_generation: Arc::clone(&highest_generation),
                is_failing: AtomicBool::new(false),
                backoff: tokio::sync::Mutex::new(create_backoff()),
            });
            Batcher::spawn(BATCH_LIMITS, move |items| sender.clone().send_batch(items))
        });
        Self {
            host_id: host_id.to_owned(),
            service,
            current_epoch,
            batchers,
            next_sequence: AtomicU64::new(1),
            reusable_grant: Mutex::new(None),
        }
    }

    /// The caller must hold `slot_index`, because the grant fences the slot's previous generation.
    pub async fn acquire_grant(
        &self,
        slot_index: u32,
        version_id: u64,
        kind: GrantKind,
        deadline: Instant,
    ) -> Result<Grant, GrantError> {
        loop {
            let epoch = self.wait_for_epoch(deadline).await?;
            let request = SlotRequest {
                slot_index,
                sequence: self.next_sequence.fetch_add(1, Ordering::Relaxed),
                version_id,
                generation: 0,
            };
            let answer =
                self.batchers[kind as usize].submit_item((epoch.number, request), 0, deadline);
            if let Some(granted) = answer.await.or(Err(GrantError::Timeout))? {
                if granted.is_version_revoked {
                    return Err(GrantError::VersionRevoked);
                }
                let claims = Claims {
                    host_id: self.host_id.clone(),
                    epoch: epoch.number,
                    slot_index,
                    generation: granted.generation,
                };
                // A hedged copy of the request can have used its sequence at a node of release 0.2.0.
                let takeover = granted.is_deferred.then(|| Takeover {
                    epoch: epoch.clone(),
                    request: SlotRequest {
                        sequence: self.next_sequence.fetch_add(1, Ordering::Relaxed),
                        generation: granted.generation,
                        ..request
                    },
                });
                let grant = Grant {
                    claims,
                    proof: granted.proof,
                    epoch,
                    takeover,
                };
                if is_injected("serve_without_grant") {
                    *self.reusable_grant.lock() = Some(grant.clone());
                }
                return Ok(grant);
            }
            if let Some(grant) = self.reusable_grant.lock().clone() {
                return Ok(grant);
            }
        }
    }

    /// Commits `takeover` without a write. After an error, it may still commit.
    pub async fn commit_takeover(
        &self,
        takeover: &Takeover,
        deadline: Instant,
    ) -> Result<(), GrantError> {
        let item = (takeover.epoch.number, takeover.request);
        while takeover.epoch.is_live() {
            let answer = self.batchers[GrantKind::Durable as usize].submit_item(item, 0, deadline);
            match answer.await.or(Err(GrantError::Timeout))? {
                Some(granted) if granted.generation == takeover.request.generation => return Ok(()),
                Some(granted) if granted.is_version_revoked => {
                    return Err(GrantError::VersionRevoked);
                }
                Some(_) => break,
                None => {}
            }
        }
        Err(GrantError::Fenced)
    }

    pub async fn revoke_grant(&self, grant: &Grant, deadline: Instant) -> Result<(), GrantError> {
        let request = RevokeSlotRequest {
            slot_index: grant.claims.slot_index,
            generation: grant.claims.generation,
        };
        let send = |channel| async move { LeaseClient::new(channel).revoke_slot(request).await };
        let mut backoff = create_backoff();
        let retry = async {
            while self
                .service
                .call_any_replica(CALL_TIMEOUT, send)
                .await
                .is_err()
            {
                backoff.wait_for_retry().await;
            }
        };
        timeout_at(deadline, retry)
            .await
            .or(Err(GrantError::Timeout))
    }

    async fn wait_for_epoch(&self, deadline: Instant) -> Result<Arc<Epoch>, GrantError> {
        let mut receiver = self.current_epoch.clone();
        match timeout_at(deadline, receiver.wait_for(Option::is_some)).await {
            Ok(Ok(epoch)) => epoch.clone().ok_or(GrantError::Timeout),
            _ => Err(GrantError::Timeout),
        }
    }
}

struct BatchSender {
    service: ReplicaSet,
    kind: GrantKind,
    /// Of both kinds, so that each slot's generations increase.
    highest_generation: Arc<AtomicU64>,
    /// Whether the last call yielded no grant.
    is_failing: AtomicBool,
    backoff: tokio::sync::Mutex<Backoff>,
}

impl BatchSender {
    /// After a failure, batches hold `backoff` during their call and delay. A lease service that has
    /// just come back therefore gets one call at a time from each host.
    async fn send_batch(
        self: Arc<Self>,
        items: Vec<(u64, SlotRequest)>,
    ) -> Vec<Option<rpc::Grant>> {
        let mut backoff = None;
        if self.is_failing.load(Ordering::Relaxed) {
            backoff = Some(self.backoff.lock().await);
        }
        let epoch = items.iter().map(|item| item.0).max().unwrap_or_default();
        let current_items = items.iter().filter(|item| item.0 == epoch);
        // Hedged copies have the same sequences, so the slower one cannot fence the faster one.
        let request = &GrantSlotsRequest {
            epoch,
            highest_seen_generation: self.highest_generation.load(Ordering::Relaxed),
            defers_takeovers: self.kind == GrantKind::Deferred,
            slots: current_items.map(|item| item.1).collect(),
        };
        let send =
            |channel| async move { LeaseClient::new(channel).grant_slots(request.clone()).await };
        let grants = match self.service.call_any_replica(CALL_TIMEOUT, send).await {
            Ok(response) => response.into_inner().grants,
            Err(status) => {
                tracing::warn!(cause = status.message(), "cannot obtain grants");
                Vec::new()
            }
        };
        let generations = grants.iter().map(|grant| grant.generation);
        let highest_generation = generations.max().unwrap_or_default();
        self.highest_generation
            .fetch_max(highest_generation, Ordering::Relaxed);
        let mut grants = grants.into_iter();
        let outputs = Vec::from_iter(items.iter().map(|(item_epoch, slot)| {
            let grant = (*item_epoch == epoch).then(|| grants.next())??;
            // Unlike a request for a generation, a takeover does not get a later sequence.
            (grant.generation != 0 || grant.is_version_revoked || slot.generation != 0)
                .then_some(grant)
        }));
        let has_failed = outputs.iter().all(Option::is_none);
        self.is_failing.store(has_failed, Ordering::Relaxed);
        match backoff {
            Some(mut backoff) if has_failed => backoff.wait_for_retry().await,
            Some(mut backoff) => backoff.reset_delay(),
            None => {}
        }
        outputs
    }
}
