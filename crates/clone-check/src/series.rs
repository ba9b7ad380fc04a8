//! Series: the values that one token of an output takes in each clone and round.

use std::collections::HashMap;

use crate::columns::ColumnReader;
use crate::features::{Feature, FeatureMap, FeatureSet, compute_hash};
use crate::{CloneOutputs, Location, ROUND_COUNT};

/// The tokens that are followed at one location of one output.
const MAX_TOKEN_COUNT: usize = 16;
/// A longer token is reduced to its two ends, where nonces and tags are.
const MAX_TOKEN_BYTES: usize = 1024;
const FRAGMENT_BITS: u32 = 48;

/// One token for each clone and round.
///
/// Some of the clones ran at the same time and some did not, so a timestamp neither identifies
/// every clone nor advances alike in all of them.
#[derive(Default)]
pub struct Series {
    pub clones: Vec<[Vec<u8>; ROUND_COUNT]>,
}

/// Returns the series of the tokens that every clone produced in every round. Tokens correspond
/// if they have the same probe, location and index.
pub fn collect_series(
    reader: &ColumnReader,
    clones: &[CloneOutputs<'_>],
    split_value: impl for<'a> Fn(&Location, &'a [u8]) -> Vec<&'a [u8]>,
) -> Vec<(Location, Series)> {
    let mut all_series: HashMap<(Location, usize, usize), Series> = HashMap::new();
    let outputs = (clones.iter().enumerate())
        .flat_map(|(index, clone)| clone.iter().map(move |output| (index, output)));
    for (clone_index, output) in outputs {
        for (location, column) in reader.read_columns(&[output]) {
            let tokens =
                (column.iterate_values()).flat_map(|(value, _)| split_value(&location, value));
            for (token_index, token) in tokens.take(MAX_TOKEN_COUNT).enumerate() {
                let key = (location.clone(), output.probe_index, token_index);
                let series = all_series.entry(key).or_default();
                series.clones.resize_with(clones.len(), Default::default);
                series.clones[clone_index][output.round] = shorten_token(token);
            }
        }
    }
    all_series
        .into_iter()
        .filter(|(_, series)| !series.clones.iter().flatten().any(Vec::is_empty))
        .map(|((location, ..), series)| (location, series))
        .collect()
}

fn shorten_token(token: &[u8]) -> Vec<u8> {
    const END_BYTES: usize = MAX_TOKEN_BYTES / 2;
    match token.len() {
        ..=MAX_TOKEN_BYTES => token.to_vec(),
        length => [&token[..END_BYTES], &token[length - END_BYTES..]].concat(),
    }
}

/// The fragments of each token of a series. A fragment does not depend on its offset.
pub struct Fragments {
    clones: Vec<[FeatureSet; ROUND_COUNT]>,
}

impl Fragments {
    pub fn new(series: &Series) -> Self {
        let clones = (series.clones.iter())
            .map(|tokens| tokens.each_ref().map(|token| collect_fragments(token)))
            .collect();
        Self { clones }
    }

    /// Returns whether each clone has a fragment that it alone keeps in all rounds, such as a
    /// generation, a PID or a random prefix.
    pub fn has_worker_part(&self) -> bool {
        let stable_sets: Vec<FeatureSet> = (self.clones.iter())
            .map(|[first, rest @ ..]| rest.iter().fold(first.clone(), |all, set| &all & set))
            .collect();
        let clone_counts = count_fragments(stable_sets.iter());
        (stable_sets.iter()).all(|set| set.iter().any(|fragment| clone_counts[fragment] == 1))
    }

    /// Returns whether a part is equal in all clones and changes from round to round.
    ///
    /// One round may lack a fragment of its own, because a counter of 0 looks like padding.
    pub fn has_advancing_part(&self) -> bool {
        let clone_count = self.clones.len();
        let rounds: [_; ROUND_COUNT] = std::array::from_fn(|round| {
            count_fragments(self.clones.iter().map(|sets| &sets[round]))
        });
        // Padding and one random symbol can imitate the counter of another round in a few clones.
        let count_common_rounds = |fragment: &Feature| {
            let counts = rounds.iter().filter_map(|counts| counts.get(fragment));
            counts.filter(|count| 4 * **count > 3 * clone_count).count()
        };
        let distinct_rounds = rounds.iter().filter(|counts| {
            (counts.iter()).any(|(fragment, count)| {
                *count == clone_count && count_common_rounds(fragment) == 1
            })
        });
        distinct_rounds.count() >= ROUND_COUNT - 1
    }
}

fn count_fragments<'a>(sets: impl Iterator<Item = &'a FeatureSet>) -> FeatureMap<usize> {
    let mut counts = FeatureMap::default();
    for fragment in sets.flatten() {
        *counts.entry(*fragment).or_default() += 1;
    }
    counts
}

/// Returns the fields between punctuation, and the runs of `FRAGMENT_BITS` in the token's bytes
/// and in its base64 decoding. Runs at the two ends are shorter.
fn collect_fragments(token: &[u8]) -> FeatureSet {
    // Each byte of the decoding starts at a multiple of 2 bits, whatever text precedes it.
    let bit_pairs = (token.iter().copied().filter_map(decode_base64_symbol))
        .flat_map(|symbol| [symbol >> 4, symbol >> 2 & 3, symbol & 3]);
    let last_bytes = token.iter().rev().take(FRAGMENT_BITS as usize / 8);
    (token.split(u8::is_ascii_punctuation).map(compute_hash))
        .chain(iterate_runs(0, token.iter().copied(), 8))
        .chain(iterate_runs(1, last_bytes.copied(), 8))
        .chain(iterate_runs(2, bit_pairs, 2))
        .collect()
}

/// Returns the run that ends at each symbol. Runs with different values of `tag` are never equal.
fn iterate_runs(
    tag: u64,
    symbols: impl Iterator<Item = u8>,
    symbol_bits: u32,
) -> impl Iterator<Item = Feature> {
    // Padding with zeros would make the first symbols look like a small counter.
    symbols.scan(u64::MAX, move |run: &mut u64, symbol| {
        *run = (*run << symbol_bits | u64::from(symbol)) & ((1 << FRAGMENT_BITS) - 1);
        Some(tag << FRAGMENT_BITS | *run)
    })
}

/// Accepts both alphabets of RFC 4648.
fn decode_base64_symbol(symbol: u8) -> Option<u8> {
    match symbol {
        b'A'..=b'Z' => Some(symbol - b'A'),
        b'a'..=b'z' => Some(symbol - b'a' + 26),
        b'0'..=b'9' => Some(symbol - b'0' + 52),
        b'+' | b'-' => Some(62),
        b'/' | b'_' => Some(63),
        _ => None,
    }
}
