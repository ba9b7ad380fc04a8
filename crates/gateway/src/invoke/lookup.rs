//! Batched lookups of request IDs in the ledger.

use std::time::Duration;

use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{self, LookupRequest, RequestKey};
use clonesafe_transport::{BatchLimits, Batcher, ExtraBatches, ReplicaSet};
use tokio::time::Instant;

use super::outcome::LookupResult;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct LedgerLookup {
    batcher: Batcher<RequestKey, LookupResult>,
}

impl LedgerLookup {
    pub fn spawn_batcher(ledger: ReplicaSet, queue_capacity: usize) -> Self {
        let limits = BatchLimits {
            max_items: 256,
            max_bytes: usize::MAX,
            max_in_flight: 3,
            extra_batches: ExtraBatches::NONE,
            queue_capacity,
        };
        let batcher = Batcher::spawn(limits, move |keys| send_batch(ledger.clone(), keys));
        Self { batcher }
    }

    pub async fn look_up_request(&self, key: RequestKey, deadline: Instant) -> LookupResult {
        let result = self.batcher.submit_item(key, 0, deadline).await;
        result.unwrap_or(LookupResult::Failed)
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
