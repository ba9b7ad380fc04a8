//! The stored form of an object. Every object has the same stored size, so sizes reveal nothing.

use bytes::Bytes;
use clonesafe_image::{MAX_OBJECT_BYTES, ObjectId, StoreError};
use clonesafe_protocol::keys::{KeyPurpose, KeyRing};

/// The content, zeros, and the content's length as a little-endian `u32`.
const PADDED_BYTES: usize = MAX_OBJECT_BYTES + size_of::<u32>();
/// Leaves room for the cipher's header and tag.
pub(super) const MAX_STORED_BYTES: usize = PADDED_BYTES + 1024;

pub(super) fn encrypt_object(
    ring: &KeyRing,
    object_id: ObjectId,
    content: &[u8],
) -> Result<Vec<u8>, StoreError> {
    let length = u32::try_from(content.len())
        .ok()
        .filter(|_| content.len() <= MAX_OBJECT_BYTES);
    let length = length.ok_or(StoreError::TooLarge(object_id))?;
    let mut padded = vec![0; PADDED_BYTES];
    padded[..content.len()].copy_from_slice(content);
    padded[MAX_OBJECT_BYTES..].copy_from_slice(&length.to_le_bytes());
    Ok(ring.encrypt_value(KeyPurpose::Image, &[&build_context(object_id)], &padded))
}

/// Fails unless `stored` was made from the content of `object_id`.
pub(super) fn decrypt_object(
    ring: &KeyRing,
    object_id: ObjectId,
    stored: &[u8],
) -> Result<Bytes, StoreError> {
    let padded = ring.decrypt_value(KeyPurpose::Image, &[&build_context(object_id)], stored);
    let mut content = padded.map_err(|_| StoreError::Corrupt(object_id))?;
    let length = content.last_chunk().ok_or(StoreError::Corrupt(object_id))?;
    content.truncate(u32::from_le_bytes(*length) as usize);
    content.shrink_to_fit();
    Ok(content.into())
}

fn build_context(object_id: ObjectId) -> Vec<u8> {
    match clonesafe_faults::is_injected("skip_object_verification") {
        true => Vec::new(),
        false => object_id.to_string().into_bytes(),
    }
}
