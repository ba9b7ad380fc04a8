//! `chacha8rand.State`: the generator of each thread, the one that seeds them, and `rand.ChaCha8`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT, read_word};
use crate::dump::memory_scan::scan_words;
use crate::format::Mapping;

/// Four interleaved blocks of 16 words. The key and three 32-bit counters follow them.
const OUTPUT_LENGTH: usize = 256;
const STATE_LENGTH: usize = OUTPUT_LENGTH + 32;
const COUNTERS_LENGTH: u64 = 16;
const CONSTANTS: [u32; 4] = [0x6170_7865, 0x3320_646e, 0x7962_2d32, 0x6b20_6574];

pub(super) fn find_generators(memory: &File, mappings: &[Mapping]) -> io::Result<Vec<Generator>> {
    let mut generators = Vec::new();
    scan_words(memory, mappings, |address, [positions, counter]| {
        let (output_count, block_index) = (positions >> 32, counter & u64::from(u32::MAX));
        if matches!((output_count, block_index), (32, 0 | 4 | 8) | (28, 12))
            && generators.len() < MAX_GENERATOR_COUNT
        {
            generators.extend(read_generator(memory, address, block_index));
        }
    })?;
    Ok(generators)
}

/// Returns `None` unless the bytes before `end_address` are ChaCha8's output and its key.
fn read_generator(memory: &File, end_address: u64, block_index: u64) -> Option<Generator> {
    let address = end_address.checked_sub(STATE_LENGTH as u64)?;
    let mut state = [0; STATE_LENGTH];
    memory.read_exact_at(&mut state, address).ok()?;
    let (output, key) = state.split_last_chunk()?;
    let words = output.as_chunks().0;
    let mut cipher = ChaCha8Rng::from_seed(*key);
    cipher.set_word_pos((16 * block_index).into());
    for (lane, counter) in (0..4).zip(u32::try_from(block_index).ok()?..) {
        for index in 0..16 {
            // Unlike the cipher, Go adds only the key to each permuted block.
            let input = match index {
                0..4 => CONSTANTS[index],
                12 => counter,
                _ => 0,
            };
            if u32::from_le_bytes(words[4 * index + lane]).wrapping_add(input) != cipher.next_u32()
            {
                return None;
            }
        }
    }
    let mut state_ranges = Vec::from_iter(Some(address..end_address));
    // `ChaCha8.Read` keeps a word of the output, and the count of its unread bytes.
    let buffer_address = end_address + COUNTERS_LENGTH;
    if let Some(buffer) = read_word(memory, buffer_address)
        && output.as_chunks().0.contains(&buffer.to_le_bytes())
        && matches!(read_word(memory, buffer_address + 8), Some(1..8))
    {
        state_ranges.push(buffer_address..buffer_address + 8);
    }
    Some(Generator {
        seed: Some(key.to_vec()),
        state_ranges,
        ..Generator::default()
    })
}
