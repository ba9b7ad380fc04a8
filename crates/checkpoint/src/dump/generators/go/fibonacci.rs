//! Proves that memory holds an `rngSource`, by reversing its steps until it has the result of `Seed`.
//!
//! No other data passes that test, so such memory is a live source or garbage. Both can be overwritten.

use std::fs::File;
use std::io;
use std::ops::Range;

use super::program::{Program, read_bytes};
use crate::dump::generators::read_word;
use crate::dump::memory_scan::scan_ranges;

/// `rngSource` has the indexes `tap` and `feed`, and then this many words.
const WORD_COUNT: usize = 607;
const FEED_DISTANCE: usize = 334;
const INDEXES_LENGTH: u64 = 16;
/// Each round reverses [`WORD_COUNT`] generated values.
const MAX_ROUND_COUNT: usize = 2048;
/// The first words of `rngCooked`, which `Seed` combines with the values of a Lehmer generator.
const MASK_PREFIX: [i64; 2] = [-4_181_792_142_133_755_926, -4_576_982_950_128_230_565];
const LEHMER_MODULUS: u64 = (1 << 31) - 1;
const LEHMER_MULTIPLIER: u64 = 48_271;
const LEHMER_INVERSE: u64 = 1_899_818_559;

pub(super) enum Integrity {
    Intact,
    /// Other data has replaced a part of the source, which is therefore garbage.
    Damaged,
    /// The source has generated too many values, or the memory holds something else.
    Unknown,
}

/// The indexes `tap` and `feed` at `address` have a fixed distance.
pub(super) fn locate_state(address: u64, tap: u64, feed: u64) -> Option<Range<u64>> {
    let (word_count, start) = (WORD_COUNT as u64, address + INDEXES_LENGTH);
    (tap < word_count && feed == (tap + FEED_DISTANCE as u64) % word_count)
        .then_some(start..start + 8 * word_count)
}

pub(super) fn read_words(memory: &File, address: u64) -> Option<Vec<u64>> {
    let bytes = read_bytes(memory, &(address..address + 8 * WORD_COUNT as u64))?;
    Some(Vec::from_iter(
        (bytes.as_chunks().0.iter()).map(|word| u64::from_le_bytes(*word)),
    ))
}

/// Returns `rngCooked`, unless the linker has dropped it.
pub(super) fn find_masks(memory: &File, program: &Program) -> io::Result<Option<Vec<u64>>> {
    let mut masks = None;
    let ranges = [program.scalar_variables.clone()];
    scan_ranges(memory, ranges, |address, words| {
        if words == MASK_PREFIX.map(i64::cast_unsigned) {
            masks = read_words(memory, address);
        }
    })?;
    Ok(masks)
}

/// `state` is a result of [`locate_state`].
pub(super) fn check_integrity(memory: &File, state: &Range<u64>, masks: &[u64]) -> Integrity {
    let tap = read_word(memory, state.start - INDEXES_LENGTH);
    let first_tap = tap.and_then(|tap| usize::try_from(tap).ok());
    let (Some(mut first_tap), Some(mut words)) = (first_tap, read_words(memory, state.start))
    else {
        return Integrity::Unknown;
    };
    for _ in 0..MAX_ROUND_COUNT {
        if first_tap == 0
            && let Some(mut value) = recover_seed(words[0] ^ masks[0])
        {
            let matching_count = (words.iter().zip(masks))
                .filter(|(word, mask)| **word ^ **mask == generate_seed_word(&mut value))
                .count();
            match matching_count {
                WORD_COUNT => return Integrity::Intact,
                2.. => return Integrity::Damaged,
                _ => {}
            }
        }
        for tap in first_tap..WORD_COUNT {
            let feed = (tap + FEED_DISTANCE) % WORD_COUNT;
            words[feed] = words[feed].wrapping_sub(words[tap]);
        }
        first_tap = 0;
    }
    Integrity::Unknown
}

/// Combines three values of the Lehmer generator, starting with `value`.
fn generate_seed_word(value: &mut u64) -> u64 {
    [40, 20, 0].into_iter().fold(0, |word, shift| {
        let part = *value << shift;
        *value = *value * LEHMER_MULTIPLIER % LEHMER_MODULUS;
        word ^ part
    })
}

/// Returns the value from which [`generate_seed_word`] makes `word`. That shows 20 bits of its third value.
fn recover_seed(word: u64) -> Option<u64> {
    const DOUBLE_INVERSE: u64 = LEHMER_INVERSE * LEHMER_INVERSE % LEHMER_MODULUS;
    (0..1 << 11)
        .map(|high_bits| (high_bits << 20 | word & 0xf_ffff) * DOUBLE_INVERSE % LEHMER_MODULUS)
        .find(|&(mut value)| {
            value << 40 >> 51 == word >> 51 && generate_seed_word(&mut value) == word
        })
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn check_source(value_count: usize, damaged_index: Option<usize>) -> Integrity {
        let masks = Vec::from_iter((0..WORD_COUNT as u64).map(|index| index << 50));
        let mut seed = 1_234_567_890;
        let mut words = Vec::from_iter(
            masks
                .iter()
                .map(|mask| mask ^ generate_seed_word(&mut seed)),
        );
        let (mut tap, mut feed) = (0, FEED_DISTANCE);
        for _ in 0..value_count {
            [tap, feed] = [tap, feed].map(|index| (index + WORD_COUNT - 1) % WORD_COUNT);
            words[feed] = words[feed].wrapping_add(words[tap]);
        }
        if let Some(index) = damaged_index {
            words[index] ^= 1;
        }
        let mut memory = tempfile::tempfile().unwrap();
        for word in [tap as u64, feed as u64].into_iter().chain(words) {
            memory.write_all(&word.to_le_bytes()).unwrap();
        }
        let state = locate_state(0, tap as u64, feed as u64).unwrap();
        check_integrity(&memory, &state, &masks)
    }

    #[test]
    fn source_is_intact_only_if_no_word_has_changed() {
        for value_count in [0, 1, 606, 607, 608, 10_000] {
            assert!(matches!(check_source(value_count, None), Integrity::Intact));
        }
        assert!(matches!(check_source(3, Some(600)), Integrity::Damaged));
        assert!(matches!(check_source(3, Some(0)), Integrity::Unknown));
        let value_count = WORD_COUNT * MAX_ROUND_COUNT;
        assert!(matches!(
            check_source(value_count, None),
            Integrity::Unknown
        ));
    }
}
