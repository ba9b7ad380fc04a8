//! The values of a response at its `unique_fields`, as the commit and the audit compare them.

use clonesafe_protocol::canonical_json::hash_canonical_json;

use crate::pointer::{Node, find_value, parse_document, split_pointer};

pub struct UniqueValue<'a> {
    pub pointer: &'a str,
    /// Of the pointer and the value. Hashes of it are stored, so it must never change.
    pub digest: blake3::Hash,
    /// The value, if it is a string.
    pub text: Option<String>,
}

/// Skips missing and null values, and a pointer that is listed again.
///
/// Returns `None` for a malformed object or array, such as one with `NaN`, in which a lenient client
/// would still find the fields.
pub fn list_unique_values<'a>(body: &[u8], pointers: &'a [String]) -> Option<Vec<UniqueValue<'a>>> {
    if pointers.is_empty() {
        return Some(Vec::new());
    }
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let Some(document) = parse_document(body) else {
        return (!matches!(body.trim_ascii_start(), [b'{' | b'[', ..])).then(Vec::new);
    };
    let root = Node::parse_value(document);
    let find_unique_value = |(index, pointer): (usize, &'a String)| {
        let segments = split_pointer(pointer);
        let value = match (&root, segments.split_first()) {
            (Node::Object(members), Some((key, rest))) => find_value(members.get(key)?, rest)?,
            _ => find_value(document, &segments)?,
        };
        let json = value.get();
        if json == "null" || pointers[..index].contains(pointer) {
            return None;
        }
        let canonical_digest = hash_canonical_json(json.as_bytes());
        let value_digest = canonical_digest.unwrap_or_else(|| blake3::hash(json.as_bytes()));
        Some(UniqueValue {
            pointer,
            digest: blake3::keyed_hash(value_digest.as_bytes(), pointer.as_bytes()),
            text: serde_json::from_str(json).ok(),
        })
    };
    let pointers = pointers.iter().enumerate();
    Some(pointers.filter_map(find_unique_value).collect())
}
