//! The key under which the ledger looks an attempt up and commits it.

use bytes::Bytes;
use clonesafe_protocol::messages::generate_attempt_id;
use clonesafe_protocol::rpc::RequestKey;
use tokio::time::Instant;

use crate::admission::limit_admission;
use crate::error::ApiError;
use crate::payload_hasher::{MAX_INLINE_HASH_BYTES, compute_canonical_digest};
use crate::routing::Target;
use crate::state::InvokePath;

/// The key of a large payload lacks its canonical digest, which is too expensive for a request that
/// may yet be refused.
pub(crate) fn create_request_key(
    target: Target<'_>,
    caller: Option<String>,
    payload: &[u8],
) -> RequestKey {
    RequestKey {
        has_cells: false,
        function_name: target.function_name.to_owned(),
        request_id: target.request_id.to_owned(),
        payload_digest: Bytes::copy_from_slice(blake3::hash(payload).as_bytes()),
        canonical_digest: match payload.len() {
            ..=MAX_INLINE_HASH_BYTES => compute_canonical_digest(payload),
            _ => Bytes::new(),
        },
        attempt_id: generate_attempt_id(),
        caller: caller.unwrap_or_default(),
    }
}

/// Adds the canonical digest that [`create_request_key`] has left out, if any.
pub(crate) async fn complete_request_key(
    invoke_path: &InvokePath,
    key: &mut RequestKey,
    payload: &Bytes,
    receipt_time: Instant,
) -> Result<(), ApiError> {
    if payload.len() > MAX_INLINE_HASH_BYTES {
        let digest = (invoke_path.payload_hasher).hash_payload(&key.function_name, payload.clone());
        key.canonical_digest = limit_admission(receipt_time, digest).await??;
    }
    Ok(())
}
