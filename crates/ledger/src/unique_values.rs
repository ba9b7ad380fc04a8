//! The keys of a response's unique values in the database's index. See journal/bugs/10-unique-values.md.

pub(crate) mod backfill;
pub(crate) mod home;
pub(crate) mod reservations;

use std::sync::atomic::{AtomicU32, Ordering};

use clonesafe_clone_check::unique_values::list_unique_values;
use clonesafe_protocol::cells::CellLayout;
use clonesafe_protocol::keys::{KeyPurpose, KeyRing};
use uuid::Uuid;

/// A value must keep its hash for the whole retention period, so a rotation does not apply.
const KEY_VERSION: u32 = 1;

/// The hex digits of an SDK ID, and those of its generation and counter.
const ID_DIGIT_COUNTS: (usize, usize) = (48, 32);
const NONCE_DIGIT_COUNTS: (usize, usize) = (24, 24);
/// Generations are close to the time in microseconds, so these digits change once a second.
const GENERATION_PREFIX_DIGIT_COUNT: usize = 11;

pub(crate) struct UniqueValue {
    pub(crate) pointer: String,
    /// Of key 0.
    hash: Uuid,
    /// The key that the commit stores.
    key_index: AtomicU32,
    digest: blake3::Hash,
    text: Option<String>,
}

impl UniqueValue {
    pub(crate) fn get_key(&self) -> Uuid {
        derive_key(self.hash, self.key_index.load(Ordering::Relaxed))
    }

    fn has_generation(&self, generation: u64) -> bool {
        self.get_sdk_digits()
            .starts_with(format!("{generation:016x}").as_bytes())
    }

    fn select_key(&self, key_index: u32) {
        self.key_index.store(key_index, Ordering::Relaxed);
    }

    fn get_sdk_digits(&self) -> &[u8] {
        find_sdk_digits(self.text.as_deref())
    }

    /// Returns the cell of the generation that the value names, or else that of its bucket. A worker's
    /// own IDs and nonces thus need no other cell.
    fn find_home(&self, layout: &CellLayout, function_name: &str) -> usize {
        let named_cell =
            parse_cell_index(self.get_sdk_digits()).filter(|index| *index < layout.cell_count);
        named_cell.unwrap_or_else(|| layout.get_bucket_cell(function_name, self.digest.as_bytes()))
    }
}

/// Returns one of the keys of the value whose key 0 is `hash`.
fn derive_key(hash: Uuid, key_index: u32) -> Uuid {
    if key_index == 0 {
        return hash;
    }
    let derived = blake3::hash(&[hash.as_bytes(), &key_index.to_le_bytes()[..]].concat());
    Uuid::from_bytes(std::array::from_fn(|index| derived.as_bytes()[index]))
}

/// Computes the keys of one function's values in one cell.
struct ValueHasher {
    key: [u8; 32],
    cell_index: usize,
}

impl ValueHasher {
    fn new(keys: &KeyRing, function_name: &str, cell_index: usize) -> Self {
        let fields = [b"unique values", function_name.as_bytes()];
        let key = keys.compute_mac(KeyPurpose::Fingerprint, KEY_VERSION, &fields);
        let key = key.expect("no key version is ever removed");
        Self { key, cell_index }
    }

    fn hash_value(&self, digest: &[u8], sdk_digits: &[u8]) -> Uuid {
        let mut hash = *blake3::keyed_hash(&self.key, digest).as_bytes();
        // A random key dirties a page of its own in a large index. With these prefixes, the SDK's
        // values share pages: those of a second's new workers, and 256 consecutive ones of a worker.
        if parse_cell_index(sdk_digits) == Some(self.cell_index)
            && let Some(time_digits) = sdk_digits.get(..GENERATION_PREFIX_DIGIT_COUNT)
        {
            // Apart from them, the other values fill fewer pages.
            hash[0] = 0;
            for (range, prefix) in [
                (1..4, time_digits),
                (4..7, &sdk_digits[..sdk_digits.len() - 2]),
            ] {
                hash[range].copy_from_slice(&blake3::keyed_hash(&self.key, prefix).as_bytes()[..3]);
            }
        }
        Uuid::from_bytes(std::array::from_fn(|index| hash[index]))
    }
}

/// Returns `None` if `body` is malformed JSON.
pub(crate) fn hash_unique_values(
    keys: &KeyRing,
    function_name: &str,
    cell_index: usize,
    pointers: &[String],
    body: &[u8],
) -> Option<Vec<UniqueValue>> {
    let hasher = ValueHasher::new(keys, function_name, cell_index);
    let values = list_unique_values(body, pointers)?.into_iter();
    let values = values.map(|value| UniqueValue {
        pointer: value.pointer.to_owned(),
        hash: hasher.hash_value(
            value.digest.as_bytes(),
            find_sdk_digits(value.text.as_deref()),
        ),
        key_index: AtomicU32::new(0),
        digest: value.digest,
        text: value.text,
    });
    Some(values.collect())
}

/// Returns the digits of the generation and the counter if `text` ends like an SDK ID or nonce, and
/// otherwise none. The result depends on nothing but the value, so equal values get equal hashes and
/// homes whichever worker commits them.
fn find_sdk_digits(text: Option<&str>) -> &[u8] {
    let text = text.unwrap_or_default();
    let digit_count = text.bytes().rev().take_while(u8::is_ascii_hexdigit).count();
    let mut formats = [ID_DIGIT_COUNTS, NONCE_DIGIT_COUNTS].into_iter();
    let (total_count, prefix_count) = formats
        .find(|format| format.0 <= digit_count)
        .unwrap_or_default();
    &text.as_bytes()[text.len() - total_count..][..prefix_count]
}

fn parse_cell_index(sdk_digits: &[u8]) -> Option<usize> {
    usize::from_str_radix(str::from_utf8(sdk_digits.get(..2)?).ok()?, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_value(keys: &KeyRing, function_name: &str, json: &str) -> [u8; 16] {
        let body = format!(r#"{{"id": {json}}}"#);
        let values = hash_unique_values(keys, function_name, 0, &["/id".into()], body.as_bytes());
        values.unwrap()[0].hash.into_bytes()
    }

    #[test]
    fn hash_depends_on_the_cluster_and_the_function_but_not_on_a_rotation() {
        let mut keys = KeyRing::generate();
        let hash = hash_value(&keys, "f", r#""a""#);
        assert_ne!(hash, hash_value(&keys, "g", r#""a""#));
        assert_ne!(hash, hash_value(&KeyRing::generate(), "f", r#""a""#));
        let version = keys.add_key(KeyPurpose::Fingerprint);
        keys.activate_key(KeyPurpose::Fingerprint, version, 1)
            .unwrap();
        assert_eq!(hash, hash_value(&keys, "f", r#""\u0061""#));
    }

    #[test]
    fn neighboring_sdk_ids_share_a_prefix() {
        let keys = KeyRing::generate();
        let hash_id = |generation: u64, index: u64| {
            let id = format!(r#""pay_{generation:016x}{index:016x}{:016x}""#, !index);
            hash_value(&keys, "f", &id)
        };
        let [first, next, of_next_worker] = [
            hash_id(1 << 50, 0),
            hash_id(1 << 50, 255),
            hash_id((1 << 50) + 999, 0),
        ];
        assert!(first[..7] == next[..7] && first != next);
        assert!(first[..4] == of_next_worker[..4] && first != of_next_worker);
    }
}
