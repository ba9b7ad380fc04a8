//! Recognizes IDs that consist of a part that identifies the worker and a counter, as ObjectIds do.
//!
//! The counter may start at a value that is frozen into the image, and the IDs are still distinct.
//! They are therefore compared as a whole, and not by their parts.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use crate::columns::ColumnReader;
use crate::features::compute_hash;
use crate::series::{Fragments, Series, collect_series};
use crate::{CloneOutputs, Location};

const ID_LENGTHS: RangeInclusive<usize> = 16..=32;
/// The low digits of a counter and of a clock. A frozen generator changes more characters.
const MAX_CHANGED_CHARACTER_COUNT: usize = 4;

/// The lengths of the sequential IDs at each location.
pub type IdLengths = HashMap<Location, HashSet<usize>>;

pub fn find_id_lengths(reader: &ColumnReader, clones: &[CloneOutputs<'_>]) -> IdLengths {
    let all_series = collect_series(reader, clones, |_, value| {
        (split_words(value).filter(|word| word[0].is_ascii_alphanumeric()))
            .filter(|word| ID_LENGTHS.contains(&word.len()))
            .collect()
    });
    let mut id_lengths = IdLengths::new();
    for (location, series) in all_series {
        if is_sequential(&series) && Fragments::new(&series).has_worker_part() {
            let lengths = series.clones.iter().flatten().map(Vec::len);
            id_lengths.entry(location).or_default().extend(lengths);
        }
    }
    id_lengths
}

/// Replaces each word of one of the `id_lengths` with its hash, so that only equal IDs share a part.
pub fn hash_ids(value: &[u8], id_lengths: &HashSet<usize>) -> Vec<u8> {
    let mut hashed = Vec::with_capacity(value.len());
    for word in split_words(value) {
        match word[0].is_ascii_alphanumeric() && id_lengths.contains(&word.len()) {
            true => hashed.extend(format!("{:016x}", compute_hash(word)).bytes()),
            false => hashed.extend(word),
        }
    }
    hashed
}

/// Returns the runs of letters and digits, and the runs between them.
fn split_words(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    value.chunk_by(|left, right| left.is_ascii_alphanumeric() == right.is_ascii_alphanumeric())
}

/// Returns whether every round changes the token, and most clones have a round that changes only a
/// few characters. The other round may include a carry.
fn is_sequential(series: &Series) -> bool {
    let min_change_counts = series.clones.iter().filter_map(|tokens| {
        (tokens.array_windows())
            .map(|[previous, next]| previous.iter().zip(next).filter(|(a, b)| a != b).count())
            .min()
    });
    let mut counts: Vec<usize> = min_change_counts.collect();
    counts.sort_unstable();
    counts[0] > 0 && counts[counts.len() / 2] <= MAX_CHANGED_CHARACTER_COUNT
}
