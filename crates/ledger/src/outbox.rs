//! The rows that a commit appends to `clonesafe.outbox`.

use clonesafe_database::{Parameters, parameters};
use clonesafe_protocol::call_paths::{CallStep, compute_call_steps};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::messages::{
    FUNCTION_CALLER_PREFIX, generate_message_id, is_within_staging_limits,
};
use clonesafe_protocol::rpc::{StagedKind, StagedMessage};
use serde_json::json;

use crate::validation::ValidCommit;

/// `commit_requests_v3` takes an element of `entry_texts` with this index for a row of the outbox.
pub(crate) const OUTBOX_ENTRY_INDEX: i32 = -1;

/// Returns `outbox_items` and `outbox_rows` of `commit_requests_v4`.
pub(crate) fn build_outbox_parameters<'a>(
    commits: impl Iterator<Item = &'a ValidCommit>,
) -> Parameters {
    let (mut outbox_items, mut outbox_rows) = (vec![], vec![]);
    for (item_number, commit) in (1_i32..).zip(commits) {
        outbox_rows.extend_from_slice(&commit.outbox_rows);
        outbox_items.resize(outbox_rows.len(), item_number);
    }
    parameters![outbox_items, outbox_rows]
}

/// Returns a JSON object with the columns of each of the `messages` that `source_name` has staged.
pub(crate) fn encode_outbox_rows(
    keys: &KeyRing,
    source_name: &str,
    messages: &[StagedMessage],
) -> Result<Vec<String>, &'static str> {
    if !is_within_staging_limits(messages) {
        return Err("the staged messages exceed their limits");
    }
    let encode_row = |(message, step): (&StagedMessage, Option<CallStep>)| {
        message.check_fields()?;
        let (function_name, request_id) = (&message.function_name, &message.request_id);
        let encrypted_payload = keys.encrypt_payload(function_name, request_id, &message.payload);
        let is_call = message.kind() == StagedKind::Call;
        let row = json!({
            "kind": if is_call { "call" } else { "cancellation" },
            "message_id": generate_message_id(),
            "function_name": function_name,
            "request_id": request_id,
            "delay_s": message.delay_s,
            "caller": format!("{FUNCTION_CALLER_PREFIX}{source_name}"),
            "encrypted_payload": encode_bytea(&encrypted_payload),
            "source_index": step.and_then(|step| step.digests).map(|digests| digests.payload_rank),
            "encrypted_step": step.map(|step| encode_bytea(&keys.encrypt_path(&step))),
        });
        Ok(row.to_string())
    };
    let steps = compute_call_steps(messages);
    messages.iter().zip(steps).map(encode_row).collect()
}

fn encode_bytea(bytes: &[u8]) -> String {
    format!("\\x{}", hex::encode(bytes))
}
