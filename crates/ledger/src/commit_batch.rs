//! One call of the `commit_requests_v4` procedure for each batch.

use std::sync::Arc;

use clonesafe_database::{Database, DatabaseError, Mutation, Parameters, parameters};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use tonic::Status;

use crate::CALL_TIMEOUT;
use crate::fence::{FENCE_ROUTINE, build_takeover_parameters};
use crate::key_filter::KeyFilter;
use crate::outbox::{OUTBOX_ENTRY_INDEX, build_outbox_parameters};
use crate::unique_values::UniqueValue;
use crate::validation::ValidCommit;

pub(crate) const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 256,
    // About 170 typical commits, which take 9 ms. Larger batches add latency and no throughput.
    max_bytes: 256 * 1024,
    max_in_flight: 4,
    extra_batches: ExtraBatches {
        max_count: 12,
        step_bytes: 16 * 1024,
    },
    queue_capacity: 16_384,
};

/// Approximates the bytes of a request's or an entry's row besides its content.
const ROW_OVERHEAD_BYTES: usize = 128;

const MUTATIONS: [Mutation; 13] = [
    Mutation {
        fault_name: "skip_message_fence",
        original: "index = ANY (cancelled_items)",
        replacement: "false",
    },
    Mutation {
        fault_name: "stage_rejected_messages",
        original: "outcomes[outbox_item] = 'committed'",
        replacement: "true",
    },
    Mutation {
        fault_name: "lose_feed_batches",
        original: "feed_names && function_names",
        replacement: "feed_names && function_names AND random() < 0.9",
    },
    Mutation {
        fault_name: "skip_epoch_lock",
        original: "ROW SHARE",
        replacement: "ACCESS SHARE",
    },
    Mutation {
        fault_name: "skip_unfiltered_epochs",
        original: "trim_array(closed_epochs, 1)",
        replacement: "'{}'",
    },
    Mutation {
        fault_name: "skip_backfill",
        original: "cardinality(value_hashes) > 0",
        replacement: "false",
    },
    Mutation {
        fault_name: "skip_unique_values",
        original: "cardinality(value_items) > 0",
        replacement: "false",
    },
    Mutation {
        fault_name: "skip_fence",
        original: "expires_at <= clock_timestamp()",
        replacement: "false",
    },
    Mutation {
        fault_name: "skip_deduplication",
        original: "CONTINUE WHEN rejection IS NULL;",
        replacement: "IF rejection IS NULL AND outcomes[index] = 'duplicate' THEN
            outcomes[index] := 'committed'; END IF; CONTINUE WHEN rejection IS NULL;",
    },
    Mutation {
        fault_name: "skip_bucket_check",
        original: "request_cells[index] <> own_cell",
        replacement: "false",
    },
    Mutation {
        fault_name: "skip_deadline_check",
        original: "deadlines_ms[index] <= now_ms",
        replacement: "false",
    },
    Mutation {
        fault_name: "skip_credential_check",
        original: "credential_expiries_ms[index] <= now_ms",
        replacement: "false",
    },
    Mutation {
        fault_name: "commit_after_sync_message",
        original: "CALL clonesafe.commit_with_marker(marker);",
        replacement: "marker := NULL;",
    },
];

/// What the procedure did with one item.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Committed,
    /// The request key was taken, possibly by an item of the same batch that was then rejected. Or
    /// such an item held one of the unique values.
    Duplicate,
    Fenced,
    /// The slot still holds the generation. A renewal may be about to commit.
    LeaseExpired,
    CredentialExpired,
    DeadlineExceeded,
    /// The request belongs to another cell, or this one has not imported the catalog since its restore.
    WrongCell,
    InvalidEntry(String),
    /// The item has unique values, and the backfill has not indexed those of all earlier requests.
    IncompleteIndex,
    /// The index in `ValidCommit::unique_values`.
    RepeatedValue(usize),
}

impl Outcome {
    pub(crate) fn parse_outcome(outcome: &str, error: Option<String>) -> Option<Self> {
        Some(match outcome {
            "committed" => Self::Committed,
            "duplicate" => Self::Duplicate,
            "fenced" => Self::Fenced,
            "lease_expired" => Self::LeaseExpired,
            "credential_expired" => Self::CredentialExpired,
            "deadline_exceeded" => Self::DeadlineExceeded,
            "wrong_cell" => Self::WrongCell,
            "invalid_entry" => Self::InvalidEntry(error.unwrap_or_default()),
            "incomplete_index" => Self::IncompleteIndex,
            "repeated_value" => Self::RepeatedValue(error?.parse().ok()?),
            _ => return None,
        })
    }
}

/// A commit with the values that are stored for it.
pub(crate) struct CommitRow {
    commit: Arc<ValidCommit>,
    fingerprint: Vec<u8>,
    canonical_fingerprint: Vec<u8>,
    encrypted_response: Vec<u8>,
}

impl CommitRow {
    pub(crate) fn build_row(keys: &KeyRing, commit: Arc<ValidCommit>) -> Self {
        let (key, body) = (&commit.key, &commit.response.body);
        let [fingerprint, canonical_fingerprint] = keys.compute_fingerprints(key);
        Self {
            fingerprint,
            canonical_fingerprint,
            encrypted_response: keys.encrypt_response(&key.function_name, &key.request_id, body),
            commit,
        }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        let entry_lengths =
            (self.commit.entries.iter().chain(&self.commit.outbox_rows)).map(String::len);
        let row_lengths = entry_lengths.chain([self.encrypted_response.len()]);
        row_lengths.map(|length| length + ROW_OVERHEAD_BYTES).sum()
    }
}

pub(crate) async fn start_batcher(
    database: Database,
    filter: Arc<KeyFilter>,
) -> Result<GroupBatcher<CommitRow, Outcome>, DatabaseError> {
    let procedure = database
        .resolve_call_chain(&[("commit_requests_v4", &MUTATIONS), FENCE_ROUTINE])
        .await?;
    Ok(GroupBatcher::spawn(BATCH_LIMITS, move |rows| {
        commit_batch(
            database.clone(),
            Arc::clone(&filter),
            procedure.clone(),
            rows,
        )
    }))
}

async fn commit_batch(
    database: Database,
    filter: Arc<KeyFilter>,
    procedure: String,
    rows: Vec<CommitRow>,
) -> Result<Vec<Outcome>, Status> {
    let takeovers = build_takeover_parameters(rows.iter().map(|row| &*row.commit));
    let outbox_parameters = build_outbox_parameters(rows.iter().map(|row| &*row.commit));
    let mut parameters = build_request_parameters(rows, &filter, |_| &[]);
    parameters.extend(takeovers);
    parameters.extend(outbox_parameters);
    // The submitters wait for the marker's sync, so that the next batch can start during it.
    let row = database
        .without_marker_sync()
        .call_procedure(&procedure, parameters, CALL_TIMEOUT)
        .await?;
    let outcomes: Vec<&str> = row.get("outcomes");
    let errors: Vec<Option<String>> = row.get("errors");
    let parse_outcome = |(outcome, error)| {
        let unknown = || Status::unavailable(format!("unknown commit outcome {outcome}"));
        Outcome::parse_outcome(outcome, error).ok_or_else(unknown)
    };
    outcomes
        .into_iter()
        .zip(errors)
        .map(parse_outcome)
        .collect()
}

/// Returns the fields of `clonesafe_api.commit_item`, which has no arrays for the outbox.
pub(crate) fn build_parameters(rows: Vec<CommitRow>, filter: &KeyFilter) -> Parameters {
    build_request_parameters(rows, filter, |commit| &commit.outbox_rows)
}

/// `get_embedded_rows` returns the rows of the outbox that follow an item's entries.
fn build_request_parameters(
    rows: Vec<CommitRow>,
    filter: &KeyFilter,
    get_embedded_rows: fn(&ValidCommit) -> &[String],
) -> Parameters {
    let split_row = |row: CommitRow| {
        let fingerprints = (row.fingerprint, row.canonical_fingerprint);
        (row.commit, fingerprints, row.encrypted_response)
    };
    let (commits, (fingerprints, canonical_fingerprints), encrypted_responses): (
        Vec<_>,
        (Vec<_>, Vec<_>),
        Vec<_>,
    ) = rows.into_iter().map(split_row).collect();
    let (mut value_items, mut value_hashes) = (vec![], vec![]);
    let (mut entry_items, mut entry_indexes, mut entry_texts) = (vec![], vec![], vec![]);
    let mut entry_counts = Vec::with_capacity(commits.len());
    for (item_number, commit) in (1_i32..).zip(&commits) {
        let mut entry_count = 0_i32;
        for entry in &commit.entries {
            entry_items.push(item_number);
            entry_indexes.push(entry_count);
            entry_texts.push(entry.clone());
            entry_count += 1;
        }
        entry_counts.push(entry_count);
        entry_texts.extend_from_slice(get_embedded_rows(commit));
        entry_items.resize(entry_texts.len(), item_number);
        entry_indexes.resize(entry_texts.len(), OUTBOX_ENTRY_INDEX);
        value_hashes.extend(commit.unique_values.iter().map(UniqueValue::get_key));
        value_items.resize(value_hashes.len(), item_number);
    }
    let commits = || commits.iter();
    let callers = commits().map(|commit| commit.key.caller.clone());
    let filter_parameters =
        filter.build_parameters(commits().map(|commit| &commit.key), &value_hashes);
    let mut parameters = parameters![
        Vec::from_iter(commits().map(|commit| commit.host_id.clone())),
        Vec::from_iter(commits().map(|commit| commit.slot_index.cast_signed())),
        Vec::from_iter(commits().map(|commit| commit.response.generation.cast_signed())),
        Vec::from_iter(commits().map(|commit| commit.credential_expiry_ms)),
        Vec::from_iter(commits().map(|commit| commit.deadline_ms)),
        Vec::from_iter(commits().map(|commit| commit.key.function_name.clone())),
        Vec::from_iter(commits().map(|commit| commit.key.request_id.clone())),
        Vec::from_iter(commits().map(|commit| commit.response.version_id.cast_signed())),
        Vec::from_iter(commits().map(|commit| commit.response.is_cold_start)),
        entry_counts,
        fingerprints,
        encrypted_responses,
        entry_items,
        entry_indexes,
        entry_texts,
        Vec::from_iter(commits().map(|commit| commit.key.attempt_id.cast_signed())),
        canonical_fingerprints,
        value_items,
        value_hashes,
        Vec::from_iter(callers.map(|caller| (!caller.is_empty()).then_some(caller))),
    ];
    parameters.extend(filter_parameters);
    parameters
}
