//! Batched lookups of request IDs in the ledger.

use std::time::Duration;

use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{self, LookupRequest, RequestKey};
use clonesafe_transport::{BatchLimits, Batcher, ExtraBatches, ReplicaSet};
use tokio::time::Instant;

use super::outcome::LookupResult;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A hedge of a call for large responses would double its transfer.
const LARGE_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// An item is `None` if the ledger has deferred its response.
type LookupBatcher = Batcher<RequestKey, Option<LookupResult>>;

#[derive(Clone)]
pub struct LedgerLookup {
    batcher: LookupBatcher,
    /// Fetches large responses on connections of its own, so that no other lookup waits for them.
    large_batcher: LookupBatcher,
}

impl LedgerLookup {
    pub fn spawn_batcher(ledger: ReplicaSet, queue_capacity: usize) -> Self {
        let spawn_batcher = |ledger: ReplicaSet, max_items, defers_large_responses| {
            let limits = BatchLimits {
                max_items,
                max_bytes: usize::MAX,
                max_in_flight: 3,
                extra_batches: ExtraBatches::NONE,
                queue_capacity,
            };
            Batcher::spawn(limits, move |keys| {
                send_batch(ledger.clone(), keys, defers_large_responses)
            })
        };
        let large_ledger = ledger
            .clone_with_new_connections()
            .with_hedge_delay(LARGE_HEDGE_DELAY);
        Self {
            large_batcher: spawn_batcher(large_ledger, 1, false),
            batcher: spawn_batcher(ledger, 256, true),
        }
    }

    pub async fn look_up_request(&self, key: RequestKey, deadline: Instant) -> LookupResult {
        let result = match self.batcher.submit_item(key.clone(), 0, deadline).await {
            Ok(None) => self.large_batcher.submit_item(key, 0, deadline).await,
            result => result,
        };
        result.ok().flatten().unwrap_or(LookupResult::Failed)
    }
}

async fn send_batch(
    ledger: ReplicaSet,
    keys: Vec<RequestKey>,
    defers_large_responses: bool,
) -> Vec<Option<LookupResult>> {
    let response = ledger.call_any_replica(CALL_TIMEOUT, |channel| {
        let request = LookupRequest {
            keys: keys.clone(),
            defers_large_responses,
        };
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
            vec![Some(LookupResult::Failed); keys.len()]
        }
    }
}

fn convert_result(result: rpc::LookupResult) -> Option<LookupResult> {
    match result.stored_response {
        _ if result.is_caller_conflict => Some(LookupResult::CallerConflict),
        _ if result.is_conflict => Some(LookupResult::Conflict),
        _ if result.is_deferred => None,
        Some(response) => Some(LookupResult::Committed(response)),
        None => Some(LookupResult::NotCommitted),
    }
}
