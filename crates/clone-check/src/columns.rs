//! Flattens the outputs of a clone into one column of values for each location.

use std::collections::{HashMap, HashSet};

use serde_json::value::RawValue;

use crate::cuids::mask_frozen_parts;
use crate::pointer::{Node, WILDCARD, matches_segment, parse_document, split_pointer};
use crate::sequential_ids::{IdLengths, hash_ids};
use crate::{Location, OutputKind, ProbeOutput};

/// JSON below this depth is compared as bytes. Each level is parsed separately, so the limit also
/// keeps the time linear.
const MAX_DEPTH: usize = 16;
const MAX_FIELD_NAME_LENGTH: usize = 48;
const MAX_FIELD_NAME_DIGITS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum ValueType {
    /// A string, an object key, or bytes that are not JSON.
    Text,
    /// A number, a boolean or null.
    Literal,
}

/// The values that one clone produced at one location, in order.
#[derive(Default, Hash)]
pub struct Column {
    bytes: Vec<u8>,
    value_ends: Vec<(usize, ValueType)>,
}

impl Column {
    fn push_value(&mut self, value: &[u8], value_type: ValueType) {
        self.bytes.extend_from_slice(value);
        self.value_ends.push((self.bytes.len(), value_type));
    }

    pub fn iterate_values(&self) -> impl Iterator<Item = (&[u8], ValueType)> {
        let mut start = 0;
        self.value_ends.iter().map(move |&(end, value_type)| {
            (
                &self.bytes[std::mem::replace(&mut start, end)..end],
                value_type,
            )
        })
    }
}

pub type Columns = HashMap<Location, Column>;

pub struct ColumnReader {
    exempt_pointers: Vec<Vec<String>>,
    /// The keys that may appear in a location, and so in a message. Any other key is data.
    field_names: HashSet<String>,
    /// The IDs that are compared as a whole.
    pub id_lengths: IdLengths,
}

impl ColumnReader {
    /// Learns the field names: the keys that look like names and that both sample clones produced.
    pub fn new(
        intended_repeats: &[String],
        sample_a: &[&ProbeOutput],
        sample_b: &[&ProbeOutput],
    ) -> Self {
        let mut reader = Self {
            exempt_pointers: intended_repeats
                .iter()
                .map(|pointer| split_pointer(pointer))
                .collect(),
            field_names: HashSet::new(),
            id_lengths: IdLengths::new(),
        };
        let names_a = reader.traverse_outputs(sample_a).unknown_names;
        let names_b = reader.traverse_outputs(sample_b).unknown_names;
        reader.field_names = &names_a & &names_b;
        reader
    }

    pub fn read_columns(&self, outputs: &[&ProbeOutput]) -> Columns {
        self.traverse_outputs(outputs).columns
    }

    fn traverse_outputs(&self, outputs: &[&ProbeOutput]) -> Traversal<'_> {
        let mut traversal = Traversal {
            field_names: &self.field_names,
            id_lengths: &self.id_lengths,
            location: Location {
                kind: OutputKind::Response,
                pointer: String::new(),
            },
            depth: 0,
            columns: Columns::new(),
            unknown_names: HashSet::new(),
        };
        let exemptions: Vec<&[String]> = self.exempt_pointers.iter().map(Vec::as_slice).collect();
        if is_exempt(&exemptions) {
            return traversal;
        }
        for output in outputs {
            traversal.location.kind = if output.is_error {
                OutputKind::FunctionError
            } else {
                OutputKind::Response
            };
            traversal.visit_document(&output.body, &exemptions);
            traversal.location.kind = OutputKind::LedgerEntry;
            for entry in &output.entries {
                traversal.visit_document(entry.as_bytes(), &exemptions);
            }
            traversal.location.kind = OutputKind::StagedCall;
            for call in &output.calls {
                traversal.visit_document(call.as_bytes(), &exemptions);
            }
            traversal.location.kind = OutputKind::SentBytes;
            for (destination, bytes) in &output.sent_bytes {
                let is_match = |pattern: &str| matches_segment(pattern, destination);
                if !is_exempt(&descend_exemptions(&exemptions, is_match)) {
                    traversal.location.pointer = format!("/{destination}");
                    traversal.push_value(bytes, ValueType::Text);
                    traversal.location.pointer.clear();
                }
            }
        }
        traversal
    }
}

/// The length of an AES-GCM nonce.
const MIN_BYTE_ARRAY_LENGTH: usize = 12;

/// The remaining segments of each exempt pointer that matches the path so far.
type Exemptions<'a> = [&'a [String]];

struct Traversal<'a> {
    field_names: &'a HashSet<String>,
    id_lengths: &'a IdLengths,
    location: Location,
    depth: usize,
    columns: Columns,
    /// Keys that look like names and are not in `field_names`.
    unknown_names: HashSet<String>,
}

impl Traversal<'_> {
    fn visit_document(&mut self, bytes: &[u8], exemptions: &Exemptions<'_>) {
        match parse_document(bytes) {
            Some(document) => self.visit_value(document, exemptions),
            None => self.push_value(bytes, ValueType::Text),
        }
    }

    fn visit_value(&mut self, value: &RawValue, exemptions: &Exemptions<'_>) {
        if self.depth == MAX_DEPTH {
            return self.push_value(value.get().as_bytes(), ValueType::Text);
        }
        self.depth += 1;
        match Node::parse_value(value) {
            Node::Object(members) => {
                for (key, member) in members {
                    self.visit_member(key, member, exemptions);
                }
            }
            Node::Array(elements) => {
                // `Buffer` and `Vec<u8>` have this form, in which a frozen part spans several numbers.
                if elements.len() >= MIN_BYTE_ARRAY_LENGTH
                    && exemptions.is_empty()
                    && let Some(bytes) = (elements.iter())
                        .map(|element| element.get().parse().ok())
                        .collect::<Option<Vec<u8>>>()
                {
                    self.push_value(&bytes, ValueType::Text);
                }
                for (index, element) in elements.into_iter().enumerate() {
                    let exemptions = descend_exemptions(exemptions, |pattern| {
                        pattern == WILDCARD || pattern.parse() == Ok(index)
                    });
                    if !is_exempt(&exemptions) {
                        self.visit_child(WILDCARD, element, &exemptions);
                    }
                }
            }
            Node::String(text) if text.trim_start().starts_with(['{', '[']) => {
                self.visit_document(text.as_bytes(), exemptions);
            }
            Node::String(text) => self.push_value(text.as_bytes(), ValueType::Text),
            Node::Undecodable(text) => self.push_value(text.as_bytes(), ValueType::Text),
            Node::Literal(text) => self.push_value(text.as_bytes(), ValueType::Literal),
        }
        self.depth -= 1;
    }

    fn visit_member(&mut self, key: String, member: &RawValue, exemptions: &Exemptions<'_>) {
        let exemptions = descend_exemptions(exemptions, |pattern| matches_segment(pattern, &key));
        if is_exempt(&exemptions) {
            return;
        }
        if self.field_names.contains(&key) {
            return self.visit_child(&key, member, &exemptions);
        }
        self.push_value(key.as_bytes(), ValueType::Text);
        self.visit_child(WILDCARD, member, &exemptions);
        if has_name_syntax(&key) {
            self.unknown_names.insert(key);
        }
    }

    fn visit_child(&mut self, segment: &str, child: &RawValue, exemptions: &Exemptions<'_>) {
        let parent_length = self.location.pointer.len();
        self.location.pointer.extend(["/", segment]);
        self.visit_value(child, exemptions);
        self.location.pointer.truncate(parent_length);
    }

    fn push_value(&mut self, value: &[u8], value_type: ValueType) {
        let value = &*mask_frozen_parts(value);
        let hashed = (self.id_lengths.get(&self.location)).map(|lengths| hash_ids(value, lengths));
        let value = hashed.as_deref().unwrap_or(value);
        match self.columns.get_mut(&self.location) {
            Some(column) => column.push_value(value, value_type),
            None => (self.columns.entry(self.location.clone()).or_default())
                .push_value(value, value_type),
        }
    }
}

fn descend_exemptions<'a>(
    exemptions: &Exemptions<'a>,
    is_match: impl Fn(&str) -> bool,
) -> Vec<&'a [String]> {
    exemptions
        .iter()
        .filter_map(|segments| segments.split_first())
        .filter_map(|(pattern, rest)| is_match(pattern).then_some(rest))
        .collect()
}

fn is_exempt(exemptions: &Exemptions<'_>) -> bool {
    exemptions.iter().any(|segments| segments.is_empty())
}

/// Excludes keys such as card numbers and tokens, which a message must not show.
fn has_name_syntax(key: &str) -> bool {
    (1..=MAX_FIELD_NAME_LENGTH).contains(&key.len())
        && key.bytes().filter(u8::is_ascii_digit).count() <= MAX_FIELD_NAME_DIGITS
        && key
            .chars()
            .all(|character| character.is_alphanumeric() || "_-.$@: ".contains(character))
}
