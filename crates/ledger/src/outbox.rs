//! The rows that a commit appends to `clonesafe.outbox`.

use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::messages::{
    FUNCTION_CALLER_PREFIX, generate_message_id, is_within_staging_limits,
};
use clonesafe_protocol::rpc::{StagedKind, StagedMessage};
use clonesafe_protocol::webhooks::{format_stored_id, format_webhook_queue_name};
use serde_json::json;

/// The commit procedure takes an element of `entry_texts` with this index for a row of the outbox.
pub(crate) const OUTBOX_ENTRY_INDEX: i32 = -1;

/// Returns a JSON object with the columns of each of the `messages` that `source_name` has staged.
pub(crate) fn encode_outbox_rows(
    keys: &KeyRing,
    source_name: &str,
    messages: &[StagedMessage],
) -> Result<Vec<String>, &'static str> {
    if !is_within_staging_limits(messages) {
        return Err("the staged messages exceed their limits");
    }
    let encode_row = |message: &StagedMessage| {
        message.check_fields()?;
        let (function_name, request_id) = match &message.endpoint_name {
            Some(endpoint_name) => (
                format_webhook_queue_name(source_name),
                format_stored_id(&message.request_id, endpoint_name),
            ),
            None => (message.function_name.clone(), message.request_id.clone()),
        };
        let encrypted_payload = keys.encrypt_payload(&function_name, &request_id, &message.payload);
        let is_call = message.kind() == StagedKind::Call;
        let row = json!({
            "kind": if is_call { "call" } else { "cancellation" },
            "message_id": generate_message_id(),
            "function_name": function_name,
            "request_id": request_id,
            "delay_s": message.delay_s,
            "caller": format!("{FUNCTION_CALLER_PREFIX}{source_name}"),
            "encrypted_payload": format!("\\x{}", hex::encode(encrypted_payload)),
        });
        Ok(row.to_string())
    };
    messages.iter().map(encode_row).collect()
}
