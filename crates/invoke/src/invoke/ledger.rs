//! The gateway's lookups and commits: on its own database connections, or else through a ledger node.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_ledger::EmbeddedLedger;
use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{self, CommitItem, CommitResult, LookupRequest, RequestKey};
use clonesafe_transport::{BatchLimits, Batcher, ExtraBatches, ReplicaSet};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::outcome::LookupResult;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A lookup that takes this long is also sent to a ledger node.
const RELAY_DELAY: Duration = Duration::from_millis(100);
/// After a failover, a ledger node can reach the new primary this much sooner than the gateway.
const PARTITION_DELAY: Duration = Duration::from_millis(250);

pub struct LedgerAccess {
    /// Empty until it has connected, and always with `--relay-commits`.
    pub embedded: OnceLock<EmbeddedLedger>,
    /// Whether a ledger node was the first to answer the last lookup, as when this gateway is cut
    /// off from the database.
    is_embedded_stalled: AtomicBool,
    stall_change_time: Mutex<Instant>,
    batcher: Batcher<RequestKey, LookupResult>,
}

impl LedgerAccess {
    pub fn spawn_batcher(ledger: ReplicaSet, queue_capacity: usize) -> Self {
        let limits = BatchLimits {
            max_items: 256,
            max_bytes: usize::MAX,
            max_in_flight: 3,
            extra_batches: ExtraBatches::NONE,
            queue_capacity,
        };
        let batcher = Batcher::spawn(limits, move |keys| send_batch(ledger.clone(), keys));
        Self {
            embedded: OnceLock::new(),
            is_embedded_stalled: false.into(),
            stall_change_time: Mutex::new(Instant::now()),
            batcher,
        }
    }

    /// Returns whether hosts should leave their commits to this gateway.
    pub fn accepts_executions(&self) -> bool {
        self.embedded.get().is_some() && !self.is_embedded_stalled.load(Relaxed)
    }

    /// Returns whether the database answers ledger nodes, and has stopped answering this gateway.
    pub fn is_cut_off_from_database(&self) -> bool {
        self.is_embedded_stalled.load(Relaxed)
            && self.stall_change_time.lock().elapsed() >= PARTITION_DELAY
    }

    pub async fn commit_item(&self, host_id: &str, item: CommitItem) -> CommitResult {
        let commit = async {
            self.embedded
                .get()?
                .commit_items(host_id, vec![item])
                .await
                .ok()?
                .pop()
        };
        // A request with a generated ID has no lookup of its own that would notice a stall.
        let detect_stall = async {
            tokio::time::sleep(RELAY_DELAY).await;
            let deadline = Instant::now() + CALL_TIMEOUT;
            Box::pin(self.look_up_request(RequestKey::default(), deadline)).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = commit => result.unwrap_or_default(),
            never = detect_stall => never,
        }
    }

    pub async fn look_up_request(&self, key: RequestKey, deadline: Instant) -> LookupResult {
        let look_up_remotely = async || {
            let result = Box::pin(self.batcher.submit_item(key.clone(), 0, deadline)).await;
            result.unwrap_or(LookupResult::Failed)
        };
        let Some(embedded) = self.embedded.get() else {
            return look_up_remotely().await;
        };
        let hedge = async {
            if !self.is_embedded_stalled.load(Relaxed) {
                tokio::time::sleep(RELAY_DELAY).await;
            }
            Some(look_up_remotely().await).filter(|result| !matches!(result, LookupResult::Failed))
        };
        let (result, is_stalled) = tokio::select! {
            biased;
            results = embedded.look_up_requests(vec![key.clone()]) => {
                let Some(result) = results.unwrap_or_default().pop() else { return LookupResult::Failed };
                (convert_result(result), false)
            }
            Some(result) = hedge, if !is_injected("skip_relay_fallback") => (result, true),
        };
        if self.is_embedded_stalled.load(Relaxed) != is_stalled {
            *self.stall_change_time.lock() = Instant::now();
            self.is_embedded_stalled.store(is_stalled, Relaxed);
        }
        result
    }
}

async fn send_batch(ledger: ReplicaSet, keys: Vec<RequestKey>) -> Vec<LookupResult> {
    let response = ledger.call_any_replica(CALL_TIMEOUT, |channel| {
        let request = LookupRequest { keys: keys.clone() };
        let mut client =
            LedgerClient::new(channel).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES);
        async move { client.lookup(request).await }
    });
    match response.await {
        Ok(response) => {
            let results = response.into_inner().results;
            results.into_iter().map(convert_result).collect()
        }
        Err(status) => {
            tracing::debug!(key_count = keys.len(), %status, "ledger lookup failed");
            vec![LookupResult::Failed; keys.len()]
        }
    }
}

fn convert_result(result: rpc::LookupResult) -> LookupResult {
    match result.stored_response {
        _ if result.is_conflict => LookupResult::Conflict,
        _ if result.is_deferred => LookupResult::Failed,
        Some(response) => LookupResult::Committed(response),
        None => LookupResult::NotCommitted,
    }
}
