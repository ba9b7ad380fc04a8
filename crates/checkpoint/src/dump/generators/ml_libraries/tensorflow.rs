//! Finds TensorFlow's source of seeds, `New64`, and the Philox generators that it has seeded.
//!
//! The kernel of a random operation without a seed takes two consecutive outputs of that source, a
//! `std::mt19937_64`. Running the source backward gives all of its outputs, and so proves each match.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io;

use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT, is_large_word, read_word};
use crate::dump::memory_scan::scan_words;
use crate::dump::modules::Modules;
use crate::format::Mapping;

const LIBRARY_PREFIXES: [&str; 1] = ["libtensorflow_framework"];
/// The pointer to the source, which is null before its first use.
const SOURCE_SYMBOL: &str = "_ZZN3tsl6random5New64EvE3rng";
/// The index of the next output follows the state.
const STATE_WORD_COUNT: usize = 312;
const MIDDLE_INDEX: usize = 156;
const LOWER_MASK: u64 = (1 << 31) - 1;
const TWIST_MATRIX: u64 = 0xb502_6f5a_a966_19e9;
const SEED_MULTIPLIER: u64 = 6_364_136_223_846_793_005;
/// Bounds the host's memory. A call of a `tf.function` takes about one output.
const MAX_OUTPUT_COUNT: usize = 1 << 21;
const REFUSAL: &str = "a restore cannot find TensorFlow's generators, because libtensorflow_framework \
    lacks the symbols of `tsl::random::New64`, or initialization has made over two million calls of it. \
    Use an unstripped build, such as PyPI's, and a shorter warm-up";

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
) -> io::Result<Vec<Generator>> {
    let is_library = |module: &_| modules.has_name_prefix(*module, &LIBRARY_PREFIXES);
    let Some(library) = modules.list_all_modules().find(is_library) else {
        return Ok(Vec::new());
    };
    let symbol = modules.resolve_symbols(library, [SOURCE_SYMBOL]);
    let address = symbol.and_then(|[address]| read_word(memory, address));
    if address == Some(0) {
        return Ok(Vec::new());
    }
    let Some((address, outputs)) =
        address.and_then(|address| Some((address, list_outputs(memory, address)?)))
    else {
        return Ok(vec![Generator::create_refusal(REFUSAL)]);
    };
    let successors: HashMap<_, _> = outputs.windows(2).map(|pair| (pair[0], pair[1])).collect();
    let mut state_ranges = Vec::from_iter(Some(address..address + 8 * STATE_WORD_COUNT as u64));
    // The first seed is the key, and the second is the upper half of the counter.
    scan_words(
        memory,
        mappings,
        |address, [lower_counter, upper_counter, key, next_word]| {
            if !is_large_word(lower_counter)
                && is_large_word(upper_counter | key)
                && successors.get(&key) == Some(&upper_counter)
                && state_ranges.len() < MAX_GENERATOR_COUNT
            {
                state_ranges.push(address + 8..address + 24);
                // In `tf.data`, a `SingleSampleAdapter` follows: the state's address and four outputs.
                state_ranges.extend((next_word == address).then(|| address + 32..address + 48));
            }
        },
    )?;
    Ok(Vec::from_iter(state_ranges.into_iter().map(|range| {
        Generator {
            state_ranges: vec![range],
            ..Generator::default()
        }
    })))
}

/// Returns the outputs of the `std::mt19937_64` at `address` since it was seeded, in their order.
fn list_outputs(memory: &File, address: u64) -> Option<Vec<u64>> {
    let read_state_word = |index| read_word(memory, address.checked_add(8 * index as u64)?);
    let mut words: VecDeque<u64> = (0..=STATE_WORD_COUNT)
        .map(read_state_word)
        .collect::<Option<_>>()?;
    let unused_count = STATE_WORD_COUNT.checked_sub(words.pop_back()?.try_into().ok()?)?;
    // Seeding computes each word of the initial state from the previous one.
    while words[2]
        != SEED_MULTIPLIER
            .wrapping_mul(words[1] ^ words[1] >> 62)
            .wrapping_add(2)
    {
        if words.len() > MAX_OUTPUT_COUNT {
            return None;
        }
        // A word's upper and lower bits have entered two consecutive twists.
        let undo_twist = |distance: usize| {
            let word = words[STATE_WORD_COUNT - distance] ^ words[MIDDLE_INDEX - distance];
            let lowest_bit = word >> 63;
            (word ^ (lowest_bit * TWIST_MATRIX)) << 1 | lowest_bit
        };
        words.push_front(undo_twist(1) & !LOWER_MASK | undo_twist(2) & LOWER_MASK);
    }
    words.truncate(words.len() - unused_count);
    Some(
        words
            .into_iter()
            .skip(STATE_WORD_COUNT)
            .map(temper_word)
            .collect(),
    )
}

fn temper_word(mut word: u64) -> u64 {
    word ^= word >> 29 & 0x5555_5555_5555_5555;
    word ^= word << 17 & 0x71d6_7fff_eda6_0000;
    word ^= word << 37 & 0xfff7_eee0_0000_0000;
    word ^ word >> 43
}
