//! Batched lookups of request IDs in the ledger.

use std::time::Duration;

use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{self, LookupRequest, RequestKey};
use clonesafe_transport::{BatchLimits, Batcher, ByteShares, ExtraBatches, ReplicaSet};
use tokio::time::{Instant, timeout_at};

use super::outcome::LookupResult;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A hedge of a call for large responses would double its transfer.
const LARGE_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// A function's share then holds 1,024 lookups, which fill the batches in flight and one more.
const SHARE_BYTES_PER_LOOKUP: usize = 2048;

/// An item is `None` if the ledger has deferred its response.
type LookupBatcher = Batcher<RequestKey, Option<LookupResult>>;

pub struct LedgerLookup {
    /// Keeps one function's backlog out of the queue that all functions share.
    shares: ByteShares,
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
            shares: ByteShares::default(),
            large_batcher: spawn_batcher(large_ledger, 1, false),
            batcher: spawn_batcher(ledger, 256, true),
        }
    }

    pub async fn look_up_request(&self, key: RequestKey, deadline: Instant) -> LookupResult {
        let share = (self.shares).acquire_bytes(&key.function_name, SHARE_BYTES_PER_LOOKUP, false);
        let Ok(permit) = timeout_at(deadline, share).await else {
            return LookupResult::Failed;
        };
        let result = self.batcher.submit_item(key.clone(), 0, deadline).await;
        drop(permit);
        let result = match result {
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
    if let Some(attempt_id) = result.erased_attempt_id {
        return Some(LookupResult::Erased { attempt_id });
    }
    match result.stored_response {
        _ if result.is_caller_conflict => Some(LookupResult::CallerConflict),
        _ if result.is_conflict => Some(LookupResult::Conflict),
        _ if result.is_deferred => None,
        Some(response) => Some(LookupResult::Committed(response)),
        None => Some(LookupResult::NotCommitted),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn backlog_of_one_function_hardly_delays_another() {
        const BATCH_DURATION: Duration = Duration::from_millis(100);
        let limits = BatchLimits {
            max_items: 256,
            max_bytes: usize::MAX,
            max_in_flight: 3,
            extra_batches: ExtraBatches::NONE,
            queue_capacity: usize::MAX,
        };
        let batcher = Batcher::spawn(limits, async |keys: Vec<RequestKey>| {
            tokio::time::sleep(BATCH_DURATION).await;
            vec![Some(LookupResult::NotCommitted); keys.len()]
        });
        let ledger = Arc::new(LedgerLookup {
            shares: ByteShares::default(),
            large_batcher: batcher.clone(),
            batcher,
        });
        let start_time = Instant::now();
        let spawn_lookup = |function_name: &str| {
            let key = RequestKey {
                function_name: function_name.to_owned(),
                ..RequestKey::default()
            };
            let (ledger, deadline) = (Arc::clone(&ledger), start_time + BATCH_DURATION * 30);
            tokio::spawn(async move { ledger.look_up_request(key, deadline).await })
        };
        let backlog = Vec::from_iter((0..20_000).map(|_| spawn_lookup("noisy")));
        tokio::time::sleep(BATCH_DURATION / 2).await;
        spawn_lookup("quiet").await.unwrap();
        assert!(
            start_time.elapsed() < BATCH_DURATION * 3,
            "it waited for the backlog"
        );
        for lookup in backlog {
            assert!(matches!(lookup.await.unwrap(), LookupResult::NotCommitted));
        }
    }
}
