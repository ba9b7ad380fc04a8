//! Features: hashes of the parts of a column that clones are compared by.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use crate::columns::{Column, ValueType};

const RUN_LENGTH: usize = size_of::<u64>();
/// The length of the prefix and the suffix of a token that count as features, and the minimum
/// length of a number. Shorter numbers are mostly counts and durations.
const AFFIX_LENGTH: usize = 6;
const MIN_TOKEN_LENGTH: usize = 4;

pub type Feature = u64;
pub type FeatureSet = HashSet<Feature, BuildHasherDefault<FeatureHasher>>;
pub type FeatureMap<Value> = HashMap<Feature, Value, BuildHasherDefault<FeatureHasher>>;

/// Mixes one `u64` with a folded multiplication. SipHash would dominate the time of the check.
#[derive(Default)]
pub struct FeatureHasher(u64);

impl Hasher for FeatureHasher {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|byte| self.write_u64((*byte).into()));
    }

    #[expect(clippy::cast_possible_truncation, reason = "folds the two halves")]
    fn write_u64(&mut self, value: u64) {
        let product = u128::from(self.0 ^ value) * 0x9e37_79b9_7f4a_7c15;
        self.0 = (product >> 64) as u64 ^ product as u64;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

pub fn compute_hash(value: impl Hash) -> Feature {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// Returns the features of the values in `column`. A feature does not depend on its offset, so a
/// frozen part is found next to a part of varying length.
pub fn iterate_features(column: &Column) -> impl Iterator<Item = Feature> {
    column.iterate_values().flat_map(|(value, value_type)| {
        let literal = (value_type == ValueType::Literal && value.len() >= AFFIX_LENGTH)
            .then(|| compute_hash(value));
        let tokens = (value_type == ValueType::Text).then(|| split_tokens(value));
        (tokens.into_iter().flatten())
            .flat_map(iterate_token_features)
            .chain(literal)
    })
}

/// Splits text at ASCII punctuation and whitespace. Binary data is one token.
///
/// A run that crossed a delimiter could consist of constant text and one digit of a clock or a
/// duration. Such a digit can differ consistently between the images: a clock digit if the
/// schedule's period happens to equal its own, and a duration digit if one image is faster.
fn split_tokens(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_text = str::from_utf8(value).is_ok();
    value
        .split(move |byte| is_text && (byte.is_ascii_punctuation() || byte.is_ascii_whitespace()))
        .filter(|token| token.len() >= MIN_TOKEN_LENGTH && !is_short_quantity(token))
}

/// Matches tokens such as `12ms`, and `0031` in `0.0031`.
fn is_short_quantity(token: &[u8]) -> bool {
    let has_unit = token[0].is_ascii_digit() && token.ends_with(b"s");
    token.len() < AFFIX_LENGTH && (has_unit || token.starts_with(b"00"))
}

/// Returns the prefix, the suffix and every run of `RUN_LENGTH` bytes.
fn iterate_token_features(token: &[u8]) -> impl Iterator<Item = Feature> {
    let affix_length = token.len().min(AFFIX_LENGTH);
    let affixes = [&token[..affix_length], &token[token.len() - affix_length..]];
    let runs = token.array_windows::<RUN_LENGTH>();
    (affixes.into_iter().map(compute_hash)).chain(runs.map(|run| u64::from_le_bytes(*run)))
}
