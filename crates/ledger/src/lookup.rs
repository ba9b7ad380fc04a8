//! Finds committed requests, in batches. A record is returned only once it is replicated, and
//! never from a deposed primary.

use std::sync::Arc;

use clonesafe_database::{Database, DatabaseError, Keys, Mutation, ReadConfirmer, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::keys::{KeyError, KeyRing};
use clonesafe_protocol::limits::{MAX_CALL_ITEM_COUNT, MAX_RPC_MESSAGE_BYTES};
use clonesafe_protocol::rpc::{RequestKey, StoredResponse};
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use tonic::Status;

use crate::CALL_TIMEOUT;
use crate::erasure::read_response;
use crate::key_filter::KeyFilter;
use crate::validation::is_valid_key;

pub(crate) const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 512,
    max_bytes: 512 * size_of::<RequestKey>(),
    max_in_flight: 3,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 16_384,
};

/// The procedure returns responses up to this size. The server copies its outputs about ten times,
/// so a query reads the larger ones. See journal/decisions/deploy-time.md.
const MAX_SMALL_RESPONSE_BYTES: i64 =
    (MAX_RPC_MESSAGE_BYTES / 4 / MAX_CALL_ITEM_COUNT).cast_signed() as i64;
/// A batch returns large responses until it has this many bytes, so its answer fits into one message.
const MAX_LARGE_RESPONSE_BYTES: i64 = (MAX_RPC_MESSAGE_BYTES / 2).cast_signed() as i64;

/// A larger response is read in a batch of its own kind, for which no other lookup waits.
const MAX_SHARED_RESPONSE_BYTES: i32 = 256 * 1024;

/// Only an erasure changes a row, and a generation and a deadline identify an execution. So this query reads only
/// rows whose replication the procedure has awaited, also if the primary has changed since.
const LARGE_RESPONSES_SQL: &str = "
    SELECT number::integer, encrypted_response FROM (
        SELECT number, encrypted_response,
            sum(octet_length(encrypted_response)) OVER (ROWS UNBOUNDED PRECEDING)
                - octet_length(encrypted_response) AS preceding_bytes
        FROM unnest($1::text[], $2::text[], $3::bigint[], $4::bigint[], $7::bigint[])
            WITH ORDINALITY AS key (name, id, generation, deadline_ms, epoch, number), LATERAL (
            SELECT encrypted_response FROM clonesafe.unexpired_requests
            WHERE epoch = key.epoch AND function_name = key.name AND request_id = key.id
                AND generation = key.generation AND deadline_unix_ms = key.deadline_ms
                AND octet_length(encrypted_response) <= $6 OFFSET 0
        ) AS request
    ) AS measured WHERE preceding_bytes < $5";

const MUTATIONS: [Mutation; 3] = [
    Mutation {
        fault_name: "skip_deduplication",
        original: "IF items IS NULL",
        replacement: "items := NULL; IF items IS NULL",
    },
    Mutation {
        fault_name: "skip_replication_barrier",
        original: "IF items IS NULL",
        replacement: "IF true OR items IS NULL",
    },
    Mutation {
        fault_name: "trust_lookup_miss",
        original: "AND (NOT miss_needs_barrier OR current_setting('synchronous_standby_names') = '')",
        replacement: "",
    },
];

/// What the database holds for a request key.
#[derive(Clone)]
pub(crate) enum Record {
    Absent,
    Stored {
        response: StoredResponse,
        deadline_ms: i64,
        /// What the row holds if the response is erased. `response` then has no body.
        tombstone: Option<Vec<u8>>,
    },
    /// Committed with another payload.
    Conflict,
    /// Committed by another caller, with any payload.
    CallerConflict,
    /// Committed, but the response did not fit into the batch or cannot be decrypted.
    Deferred,
}

/// What shows that a miss does not come from a deposed primary.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum MissProof {
    /// A standby's answer, or else a barrier.
    Confirmation,
    /// A replicated commit, which also makes everything durable that the caller has read before.
    Barrier,
}

type Lookup = (RequestKey, MissProof);

pub(crate) struct Lookups {
    database: Database,
    /// Defers each response above [`MAX_SHARED_RESPONSE_BYTES`].
    shared: GroupBatcher<Lookup, Record>,
    unlimited: GroupBatcher<Lookup, Record>,
}

impl Lookups {
    pub(crate) async fn start_batcher(
        database: Database,
        keys: Keys,
        filter: &Arc<KeyFilter>,
    ) -> Result<Self, DatabaseError> {
        let procedure = database
            .resolve_procedure("lookup_requests_v3", &MUTATIONS)
            .await?;
        let confirmer = Arc::new(ReadConfirmer::spawn(database.without_marker_sync()));
        let spawn_batcher = |max_response_bytes| {
            let confirmer = Arc::clone(&confirmer);
            let (database, keys, procedure) = (database.clone(), keys.clone(), procedure.clone());
            let filter = Arc::clone(filter);
            GroupBatcher::spawn(BATCH_LIMITS, move |requests| {
                look_up_batch(
                    database.clone(),
                    Arc::clone(&confirmer),
                    keys.get_ring(),
                    Arc::clone(&filter),
                    procedure.clone(),
                    requests,
                    max_response_bytes,
                )
            })
        };
        Ok(Self {
            shared: spawn_batcher(MAX_SHARED_RESPONSE_BYTES),
            unlimited: spawn_batcher(i32::MAX),
            database,
        })
    }

    /// Looks each key up again whose response was too large for the shared batches.
    pub(crate) async fn find_records(
        &self,
        requests: Vec<RequestKey>,
    ) -> Result<Vec<Record>, Status> {
        let mut records = self
            .submit_keys(requests.clone(), true, MissProof::Barrier)
            .await?;
        let (deferred_records, deferred_keys): (Vec<_>, Vec<_>) =
            (records.iter_mut().zip(requests))
                .filter(|(record, _)| matches!(record, Record::Deferred))
                .unzip();
        if !deferred_keys.is_empty() {
            let large_records = self
                .submit_keys(deferred_keys, false, MissProof::Barrier)
                .await?;
            for (record, large_record) in deferred_records.into_iter().zip(large_records) {
                *record = large_record;
            }
        }
        Ok(records)
    }

    pub(crate) async fn submit_keys(
        &self,
        mut requests: Vec<RequestKey>,
        defers_large_responses: bool,
        proof: MissProof,
    ) -> Result<Vec<Record>, Status> {
        // A malformed key could fail the statement. Like the empty key, it is never committed.
        for request in requests.iter_mut().filter(|request| !is_valid_key(request)) {
            *request = RequestKey::default();
        }
        let byte_count = size_of_val(requests.as_slice());
        // A health check has no keys.
        let batcher = match defers_large_responses || requests.is_empty() {
            true => &self.shared,
            false => &self.unlimited,
        };
        let lookups = requests.into_iter().map(|key| (key, proof)).collect();
        let records = batcher
            .submit_group(lookups, byte_count, CALL_TIMEOUT)
            .await?;
        // A hit acknowledges a write. Its sync delays neither the next batch nor another call's misses.
        if records
            .iter()
            .any(|record| !matches!(record, Record::Absent))
        {
            self.database.sync_markers(CALL_TIMEOUT).await?;
        }
        Ok(records)
    }
}

/// A commit or an attempt without a caller matches every caller.
fn is_other_caller(stored_caller: Option<&str>, caller: &str) -> bool {
    !caller.is_empty()
        && stored_caller.is_some_and(|stored_caller| stored_caller != caller)
        && !is_injected("skip_caller_check")
}

async fn look_up_batch(
    database: Database,
    confirmer: Arc<ReadConfirmer>,
    keys: Arc<KeyRing>,
    filter: Arc<KeyFilter>,
    procedure: String,
    lookups: Vec<Lookup>,
    max_response_bytes: i32,
) -> Result<Vec<Record>, Status> {
    let (requests, proofs): (Vec<_>, Vec<_>) = lookups.into_iter().unzip();
    let mut records = vec![Record::Absent; requests.len()];
    let build_parameters = |needs_barrier: bool| {
        let mut parameters = parameters![
            Vec::from_iter(requests.iter().map(|key| key.function_name.clone())),
            Vec::from_iter(requests.iter().map(|key| key.request_id.clone())),
            MAX_SMALL_RESPONSE_BYTES,
            needs_barrier || proofs.contains(&MissProof::Barrier),
        ];
        parameters.extend(filter.build_parameters(requests.iter(), &[]));
        parameters
    };
    let row = confirmer
        .call_procedure(&procedure, build_parameters, CALL_TIMEOUT)
        .await?;
    let Some(item_numbers) = row.get::<_, Option<Vec<i32>>>("items") else {
        return Ok(records);
    };
    let generations: Vec<i64> = row.get("generations");
    let version_ids: Vec<i64> = row.get("version_ids");
    let deadlines_ms: Vec<i64> = row.get("deadlines_ms");
    let cold_starts: Vec<bool> = row.get("cold_starts");
    let fingerprints: Vec<&[u8]> = row.get("fingerprints");
    let canonical_fingerprints: Vec<&[u8]> = row.get("canonical_fingerprints");
    let attempt_ids: Vec<i64> = row.get("attempt_ids");
    let epochs: Vec<i64> = row.get("epochs");
    let callers: Vec<Option<&str>> = row.get("callers");
    let mut encrypted_responses: Vec<Option<&[u8]>> = row.get("encrypted_responses");
    let get_request_index = |index: usize| item_numbers[index].cast_unsigned() as usize - 1;

    let indexes = 0..item_numbers.len();
    let large_indexes =
        Vec::from_iter(indexes.filter(|index| encrypted_responses[*index].is_none()));
    let mut large_rows = Vec::new();
    if !large_indexes.is_empty() {
        let indexes = || large_indexes.iter().copied();
        let large_requests = || indexes().map(|index| &requests[get_request_index(index)]);
        let parameters = parameters![
            Vec::from_iter(large_requests().map(|key| key.function_name.clone())),
            Vec::from_iter(large_requests().map(|key| key.request_id.clone())),
            Vec::from_iter(indexes().map(|index| generations[index])),
            Vec::from_iter(indexes().map(|index| deadlines_ms[index])),
            MAX_LARGE_RESPONSE_BYTES,
            max_response_bytes,
            Vec::from_iter(indexes().map(|index| epochs[index])),
        ];
        let query = database.query_rows(LARGE_RESPONSES_SQL, parameters, CALL_TIMEOUT);
        large_rows = query.await?;
    }
    for row in &large_rows {
        let number = row.get::<_, i32>("number").cast_unsigned() as usize;
        encrypted_responses[large_indexes[number - 1]] = row.get("encrypted_response");
    }

    let decode_record = |request: &RequestKey, index: usize| -> Result<Record, KeyError> {
        // Precedes the comparison of payloads, which would confirm another caller's guess.
        if is_other_caller(callers[index], &request.caller) {
            return Ok(Record::CallerConflict);
        }
        let Some(encrypted) = encrypted_responses[index] else {
            return Ok(Record::Deferred);
        };
        // Decryption comes first: with a wrong key ring, the fingerprint would report a conflict.
        let body = read_response(
            &keys,
            &request.function_name,
            &request.request_id,
            encrypted,
        )?;
        if body.is_none() && is_injected("forget_erased_request") {
            return Ok(Record::Absent);
        }
        let stored_fingerprints = [fingerprints[index], canonical_fingerprints[index]];
        if !keys.matches_fingerprints(request, &stored_fingerprints)? {
            return Ok(Record::Conflict);
        }
        Ok(Record::Stored {
            tombstone: body.is_none().then(|| encrypted.to_vec()),
            response: StoredResponse {
                generation: generations[index].cast_unsigned(),
                version_id: version_ids[index].cast_unsigned(),
                is_cold_start: cold_starts[index],
                body: body.unwrap_or_default().into(),
                attempt_id: attempt_ids[index].cast_unsigned(),
            },
            deadline_ms: deadlines_ms[index],
        })
    };
    for index in 0..item_numbers.len() {
        let request_index = get_request_index(index);
        let request = &requests[request_index];
        records[request_index] = decode_record(request, index).unwrap_or_else(|error| {
            tracing::error!(request.function_name, %error, "cannot read a stored response");
            Record::Deferred
        });
    }
    Ok(records)
}
