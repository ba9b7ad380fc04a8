//! Finds tokens that hold ciphertext and a counter that advances alike in all clones.
//!
//! Such tokens are all distinct, and equally distributed under both images, yet every clone uses
//! the same nonces. A counter is safe next to a part that identifies the worker, as in an SDK nonce.

use std::collections::BTreeSet;

use crate::columns::ColumnReader;
use crate::series::{Fragments, Series, collect_series};
use crate::{CloneOutputs, Location, OutputKind};

/// The size of an authentication tag, which varies even if most of the plaintext is constant.
const TAG_BYTES: usize = 16;
/// A tag in base64. No UUID, timestamp or 64-bit number has as many varying characters in a row.
const TAG_CHARACTER_COUNT: usize = TAG_BYTES * 8 / 6;
/// The number of symbols that the clones must have at an offset for it to count as random.
const MIN_RANDOM_SYMBOL_COUNT: usize = 4;

pub fn find_locations(reader: &ColumnReader, clones: &[CloneOutputs<'_>]) -> BTreeSet<Location> {
    collect_series(reader, clones, split_tokens)
        .into_iter()
        .filter(|(_, series)| has_ciphertext(series) && !is_numbered_id(series))
        .filter(|(_, series)| {
            let fragments = Fragments::new(series);
            fragments.has_advancing_part() && !fragments.has_worker_part()
        })
        .map(|(location, _)| location)
        .collect()
}

/// Returns whether the tokens are like `INV-000001-<32 hexadecimal digits>`: a word, a decimal
/// counter and one last field, which has no room for ciphertext next to a tag.
fn is_numbered_id(series: &Series) -> bool {
    let is_separator = |byte: &u8| b"-_".contains(byte);
    series.clones.iter().flatten().all(|token| {
        let fields = Vec::from_iter(token.split_inclusive(is_separator));
        let is_number = |field: &&[u8]| {
            matches!(field, [digits @ .., last] if is_separator(last)
            && !digits.is_empty() && digits.iter().all(u8::is_ascii_digit))
        };
        let Some(number_index @ 1..) = fields.iter().position(is_number) else {
            return false;
        };
        // A year or a date can precede the counter.
        let numbers = fields[number_index..]
            .iter()
            .take_while(|field| is_number(field));
        let last_field = fields[number_index + numbers.count()..].concat();
        let max_length = match last_field.iter().all(u8::is_ascii_hexdigit) {
            true => 2 * TAG_BYTES,
            false => TAG_CHARACTER_COUNT + 1,
        };
        let mut prefix = fields[..number_index].iter().copied().flatten();
        prefix.all(|byte| byte.is_ascii_alphabetic() || is_separator(byte))
            && last_field.len() <= max_length
    })
}

/// A binary body is one token. Binary data on a connection is not, because protocols number their
/// messages, and TLS has a key for each connection.
fn split_tokens<'a>(location: &Location, value: &'a [u8]) -> Vec<&'a [u8]> {
    if location.kind != OutputKind::SentBytes && str::from_utf8(value).is_err() {
        return vec![value];
    }
    value
        .split(|byte| !byte.is_ascii_alphanumeric() && !b"+/=-_.:$|~%#".contains(byte))
        .filter(|token| token.len() > TAG_CHARACTER_COUNT)
        .collect()
}

/// Returns whether the clones' first tokens differ in a run of the length of a tag. A part of
/// varying length makes its neighbors look random, so the run must show from both ends.
fn has_ciphertext(series: &Series) -> bool {
    let tokens = || series.clones.iter().map(|[first, ..]| first);
    let min_run_length = match tokens().all(|token| token.is_ascii()) {
        true => TAG_CHARACTER_COUNT,
        false => TAG_BYTES,
    };
    let common_length = tokens().map(Vec::len).min().unwrap_or(0);
    [false, true].into_iter().all(|is_from_end| {
        let mut run_length = 0;
        (0..common_length).any(|offset| {
            let symbols: BTreeSet<u8> = tokens()
                .map(|token| match is_from_end {
                    true => token[token.len() - 1 - offset],
                    false => token[offset],
                })
                .collect();
            let is_random = symbols.len() >= MIN_RANDOM_SYMBOL_COUNT;
            run_length = if is_random { run_length + 1 } else { 0 };
            run_length == min_run_length
        })
    })
}
