//! Features: hashes of the parts of a column that clones are compared by.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use crate::columns::{Column, ValueType};

const RUN_LENGTH: usize = size_of::<u64>();
/// The shortest run that counts when a delimiter or the end of the value bounds it.
const MIN_BOUNDED_RUN_LENGTH: usize = 4;
/// Shorter numbers are mostly counts and durations.
const MIN_LITERAL_LENGTH: usize = 6;
/// One image can be consistently faster than the other, which fixes the leading digits of a
/// duration. Runs that end within this many significant digits of a number are skipped.
const LEADING_DIGIT_COUNT: usize = 2;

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
        let (text, literal) = match value_type {
            ValueType::Text => (value, None),
            ValueType::Literal => (&[][..], Some(value)),
        };
        literal
            .filter(|literal| literal.len() >= MIN_LITERAL_LENGTH)
            .map(compute_hash)
            .into_iter()
            .chain(iterate_bounded_runs(text))
            .chain(iterate_runs(text))
    })
}

/// Returns every run of `RUN_LENGTH` bytes, and the shorter prefixes.
fn iterate_runs(text: &[u8]) -> impl Iterator<Item = Feature> {
    let mut run = 0;
    let mut is_in_word = false;
    let mut significant_digit_count = 0;
    text.iter().enumerate().filter_map(move |(index, &byte)| {
        run = run << 8 | u64::from(byte);
        let is_in_number = !is_in_word && (byte.is_ascii_digit() || byte == b'.');
        if !is_in_number {
            is_in_word = byte.is_ascii_alphanumeric();
            significant_digit_count = 0;
        } else if byte > b'0' || (byte == b'0' && significant_digit_count > 0) {
            significant_digit_count += 1;
        }
        let is_leading_digit = is_in_number && significant_digit_count <= LEADING_DIGIT_COUNT;
        (index + 1 >= MIN_BOUNDED_RUN_LENGTH && !is_leading_digit).then_some(run)
    })
}

/// Returns the suffix and the alphanumeric tokens that are too short to fill a run.
fn iterate_bounded_runs(text: &[u8]) -> impl Iterator<Item = Feature> {
    text.split(|byte| !byte.is_ascii_alphanumeric())
        .filter(|token| (MIN_BOUNDED_RUN_LENGTH..=RUN_LENGTH).contains(&token.len()))
        .map(compute_hash)
        .chain(
            text.last_chunk::<MIN_BOUNDED_RUN_LENGTH>()
                .map(compute_hash),
        )
}
