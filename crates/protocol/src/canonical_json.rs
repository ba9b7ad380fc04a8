//! A digest of JSON that does not depend on key order, whitespace or the escaping of strings.
//!
//! Numbers count as their text, so no two amounts are confused by rounding. Digests are stored, so
//! the encoding below must never change.

use std::ops::Range;

use serde::de::IgnoredAny;

const MAX_DEPTH: usize = 128;
/// A longer object is replaced by its digest, so that enclosing objects do not move it again.
const MAX_INLINE_OBJECT_BYTES: usize = 256;

/// Returns `None` unless `json` is valid, at most 128 levels deep, and free of duplicate keys and
/// lone surrogates. Parsers disagree about the meaning of such texts.
pub fn hash_canonical_json(json: &[u8]) -> Option<blake3::Hash> {
    let text = std::str::from_utf8(json).ok()?;
    serde_json::from_str::<IgnoredAny>(text).ok()?;
    let mut encoder = Encoder {
        text,
        offset: 0,
        output: Vec::with_capacity(text.len() * 2),
        members: Vec::new(),
    };
    encoder.encode_value(0)?;
    Some(blake3::hash(&encoder.output))
}

/// Reads a text that is known to be valid JSON.
struct Encoder<'a> {
    text: &'a str,
    offset: usize,
    output: Vec<u8>,
    /// Of all open objects.
    members: Vec<Member>,
}

/// Offsets into the output.
struct Member {
    key: Range<usize>,
    end: usize,
}

impl Encoder<'_> {
    fn encode_value(&mut self, depth: usize) -> Option<()> {
        match self.peek_token() {
            b'{' | b'[' if depth == MAX_DEPTH => return None,
            b'{' => self.encode_object(depth)?,
            b'[' => {
                self.copy_bytes(1);
                while self.peek_token() != b']' {
                    self.encode_value(depth + 1)?;
                }
                self.copy_bytes(1);
            }
            b'"' => self.encode_string()?,
            _ => {
                let is_literal = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
                self.copy_bytes(
                    self.text[self.offset..]
                        .bytes()
                        .take_while(is_literal)
                        .count(),
                );
                self.output.push(b',');
            }
        }
        Some(())
    }

    fn encode_object(&mut self, depth: usize) -> Option<()> {
        let (start, first_member_index) = (self.output.len(), self.members.len());
        self.copy_bytes(1);
        while self.peek_token() != b'}' {
            let key_start = self.output.len();
            self.encode_string()?;
            let key = key_start..self.output.len();
            self.encode_value(depth + 1)?;
            let end = self.output.len();
            self.members.push(Member { key, end });
        }
        let members = &mut self.members[first_member_index..];
        let get_key = |member: &Member| &self.output[member.key.clone()];
        members.sort_unstable_by_key(get_key);
        if !members.is_sorted_by(|left, right| get_key(left) != get_key(right)) {
            return None;
        }
        let unsorted_end = self.output.len();
        for member in self.members.drain(first_member_index..) {
            self.output.extend_from_within(member.key.start..member.end);
        }
        self.output.drain(start + 1..unsorted_end);
        self.copy_bytes(1);
        if self.output.len() - start > MAX_INLINE_OBJECT_BYTES {
            let digest = blake3::hash(&self.output[start..]);
            self.output.truncate(start);
            self.output.push(b'#');
            self.output.extend(digest.as_bytes());
        }
        Some(())
    }

    fn encode_string(&mut self) -> Option<()> {
        let rest = &self.text[self.offset..];
        let decoded: String;
        let mut content = &rest[1..=rest[1..].find('"')?];
        if content.contains('\\') {
            let mut strings = serde_json::Deserializer::from_str(rest).into_iter();
            decoded = strings.next()?.ok()?;
            content = &decoded;
            self.offset += strings.byte_offset();
        } else {
            self.offset += content.len() + 2;
        }
        self.output.push(b'"');
        self.output.extend_from_slice(content.as_bytes());
        // No UTF-8 text contains this byte.
        self.output.push(0xff);
        Some(())
    }

    /// Skips separators too, which carry no information in a valid text.
    fn peek_token(&mut self) -> u8 {
        loop {
            match self.text.as_bytes()[self.offset] {
                b' ' | b'\t' | b'\r' | b'\n' | b',' | b':' => self.offset += 1,
                byte => return byte,
            }
        }
    }

    fn copy_bytes(&mut self, byte_count: usize) {
        let bytes = &self.text.as_bytes()[self.offset..][..byte_count];
        self.output.extend_from_slice(bytes);
        self.offset += byte_count;
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;
    use serde_json::Value;

    use super::*;

    fn hash_text(text: &str) -> Option<blake3::Hash> {
        hash_canonical_json(text.as_bytes())
    }

    /// The alphabets are small, so that two values are often equal or almost equal.
    fn generate_value() -> impl Strategy<Value = Value> {
        let text = "[a\"\\\\,:é}]{0,2}|x{200}";
        let leaf = prop_oneof![
            Just(Value::Null),
            (0..12).prop_map(Value::from),
            text.prop_map(Value::from)
        ];
        leaf.prop_recursive(4, 24, 4, move |inner| {
            prop_oneof![
                prop::collection::vec(inner.clone(), 0..4).prop_map(Value::from),
                prop::collection::vec((text, inner), 0..4).prop_map(Value::from_iter),
            ]
        })
    }

    /// Reverses the keys, adds whitespace and escapes every character.
    fn format_differently(value: &Value) -> String {
        let escape = |text: &str| {
            let units = text.encode_utf16().map(|unit| format!("\\u{unit:04X}"));
            format!("\"{}\"", String::from_iter(units))
        };
        match value {
            Value::String(text) => escape(text),
            Value::Array(elements) => {
                let elements = Vec::from_iter(elements.iter().map(format_differently));
                format!("[ {}\t]", elements.join(" , "))
            }
            Value::Object(members) => {
                let members = (members.iter().rev())
                    .map(|(key, value)| format!("{} : {}", escape(key), format_differently(value)));
                format!(" {{\r\n{}}}\n", Vec::from_iter(members).join(",\n"))
            }
            literal => literal.to_string(),
        }
    }

    proptest! {
        #![proptest_config(create_proptest_config(3000))]

        #[test]
        fn digests_are_equal_exactly_for_equal_values(left in generate_value(), right in generate_value()) {
            let digest = hash_text(&left.to_string());
            prop_assert!(digest.is_some());
            prop_assert_eq!(digest, hash_text(&format_differently(&left)));
            prop_assert_eq!(digest == hash_text(&right.to_string()), left == right);
        }

        #[test]
        fn no_text_panics(text in "[\\[\\]{}\",:\\\\u0d8e. -]{0,12}") {
            let is_valid = serde_json::from_str::<IgnoredAny>(&text).is_ok();
            prop_assert!(hash_text(&text).is_none() || is_valid);
        }
    }

    #[test]
    fn similar_values_have_distinct_digests() {
        let texts = r#"1 1.0 1e0 "1" [1] [1,2] [12] [2,1] [[1],2] [[1,2]] ["a","b"] ["ab"] {"a":"b"}
            9007199254740992 9007199254740993 0.1 0.10000000000000001 1e999 2e999 0 -0 {} [] """#;
        let texts = Vec::from_iter(texts.split_whitespace());
        let digests = texts.iter().map(|text| hash_text(text).unwrap());
        assert_eq!(
            std::collections::HashSet::<_>::from_iter(digests).len(),
            texts.len()
        );
    }

    #[test]
    fn ambiguous_texts_have_no_digest() {
        let nest = |depth| "[".repeat(depth) + &"]".repeat(depth);
        let duplicates = r#"[{"a": 1, "b": 2, "\u0061": 1}]"#;
        for text in [
            "",
            "{} {}",
            "[1,]",
            r#""\ud800""#,
            duplicates,
            &nest(129),
            &nest(1 << 20),
        ] {
            assert_eq!(hash_text(text), None, "{text:.40}");
        }
        assert!(hash_text(&nest(128)).is_some());
    }

    #[test]
    fn encoding_is_stable() {
        let expected = blake3::hash(b"{\"a\xff[1.50,null,]\"b\xff\"x\xff}");
        assert_eq!(
            hash_text(r#"{"b": "x", "a": [1.50, null]}"#),
            Some(expected)
        );
    }
}
