//! The values of a response at its `unique_fields`, as the commit and the audit compare them.

use clonesafe_protocol::canonical_json::hash_canonical_json;

use crate::pointer::{Node, parse_document, split_pointer};

/// Python's `json.dumps` writes these tokens, and lenient clients read the other fields around them.
const NON_FINITE_NUMBERS: [&[u8]; 3] = [b"NaN", b"Infinity", b"-Infinity"];

pub struct UniqueValue<'a> {
    pub pointer: &'a str,
    /// Of the pointer and the value. Hashes of it are stored, so it must never change.
    pub digest: blake3::Hash,
    /// The value, if it is a string.
    pub text: Option<String>,
}

/// Skips missing and null values, and a pointer that is listed again.
///
/// Returns `None` for a malformed object or array, in which a client might still find the fields.
pub fn list_unique_values<'a>(body: &[u8], pointers: &'a [String]) -> Option<Vec<UniqueValue<'a>>> {
    if pointers.is_empty() {
        return Some(Vec::new());
    }
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let quoted_body;
    let mut document = parse_document(body);
    if document.is_none() {
        quoted_body = quote_non_finite_numbers(body);
        document = parse_document(&quoted_body);
    }
    let Some(document) = document else {
        return (!matches!(body.trim_ascii_start(), [b'{' | b'[', ..])).then(Vec::new);
    };
    let root = Node::parse_value(document);
    let mut values = Vec::new();
    for (index, pointer) in pointers.iter().enumerate() {
        if pointers[..index].contains(pointer) {
            continue;
        }
        let mut value = Some(document);
        for (depth, segment) in split_pointer(pointer).into_iter().enumerate() {
            let child = value.filter(|_| depth > 0).map(Node::parse_value);
            value = match (depth == 0).then_some(&root).or(child.as_ref()) {
                Some(Node::Object(members)) => members.get(&segment).copied(),
                Some(Node::Array(elements)) => {
                    (segment.parse().ok()).and_then(|index: usize| elements.get(index).copied())
                }
                // A key has a lone surrogate.
                Some(Node::Undecodable(text)) if text.starts_with('{') => return None,
                _ => None,
            };
        }
        let Some(json) = value
            .map(|value| value.get())
            .filter(|json| *json != "null")
        else {
            continue;
        };
        let canonical_digest = hash_canonical_json(json.as_bytes());
        let value_digest = canonical_digest.unwrap_or_else(|| blake3::hash(json.as_bytes()));
        values.push(UniqueValue {
            pointer,
            digest: blake3::keyed_hash(value_digest.as_bytes(), pointer.as_bytes()),
            text: serde_json::from_str(json).ok(),
        });
    }
    Some(values)
}

/// Turns each of [`NON_FINITE_NUMBERS`] outside a string into a string.
fn quote_non_finite_numbers(mut json: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(json.len());
    let mut is_in_string = false;
    while let Some(&byte) = json.first() {
        let mut numbers = NON_FINITE_NUMBERS.into_iter();
        if let Some(number) = numbers.find(|number| !is_in_string && json.starts_with(number)) {
            output.extend([b"\"", number, b"\""].concat());
            json = &json[number.len()..];
            continue;
        }
        is_in_string ^= byte == b'"';
        let (copied, rest) = json.split_at(json.len().min(if byte == b'\\' { 2 } else { 1 }));
        output.extend_from_slice(copied);
        json = rest;
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_digests(body: &str) -> Option<Vec<blake3::Hash>> {
        let pointers = ["/a/0", "/missing", "/a/0"].map(String::from);
        let values = list_unique_values(body.as_bytes(), &pointers)?;
        Some(values.iter().map(|value| value.digest).collect())
    }

    #[test]
    fn digest_depends_only_on_the_value() {
        let expected = list_digests(r#"{"a": ["é/\"NaN"]}"#).unwrap();
        assert_eq!(expected.len(), 1);
        for body in [
            r#"{"a":["\u00e9\/\"NaN"],"missing":null}"#,
            "\u{feff}{\"a\": [\"é/\\\"NaN\"]}",
            r#"{"b": "\\", "c": NaN, "a": ["é/\"NaN", -Infinity], "d": Infinity}"#,
        ] {
            assert_eq!(list_digests(body), Some(expected.clone()), "{body}");
        }
        assert_ne!(list_digests(r#"{"a": ["é/"]}"#), Some(expected));
    }

    #[test]
    fn malformed_container_is_an_error_and_other_text_has_no_values() {
        for body in [r#" {"a": [1],}"#, r#"{"\ud800": 0, "a": [1]}"#, r#"["\"#] {
            assert_eq!(list_digests(body), None, "{body}");
        }
        for body in ["", "accepted", "NaN", r#"{"a": 1}"#] {
            assert_eq!(list_digests(body), Some(Vec::new()), "{body}");
        }
    }
}
