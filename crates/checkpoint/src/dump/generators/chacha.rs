//! Finds the ChaCha generators of Rust's `rand`: `ThreadRng`, `StdRng` and `ChaCha*Rng`.
//!
//! Each has a key, a block counter and a stream number, next to a buffer of four blocks. A used
//! generator is certain, because its buffer holds the output of its key. An unused one has an empty
//! buffer. No symbol is needed, so this finds every linked version on every thread.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rand_chacha::rand_core::{RngCore, SeedableRng};
use rand_chacha::{ChaCha8Rng, ChaCha12Rng, ChaCha20Rng};

use super::{Generator, MAX_GENERATOR_COUNT, is_large_word};
use crate::dump::memory_scan::scan_words;
use crate::format::Mapping;

/// From `rand` 0.10 on, the key follows these bytes, and the buffer's first word is its index.
const CONSTANTS: [u8; 16] = *b"expand 32-byte k";
const KEY_LENGTH: u64 = 32;
const BUFFER_LENGTH: usize = 256;
const BUFFER_BLOCK_COUNT: u64 = 4;
/// The index of a buffer that has no output left.
const EMPTY_INDEX: u8 = 64;
/// A larger counter before a nonzero stream number would match any `f32` that precedes a zero.
const MAX_STREAM_COUNTER: u64 = 1 << 23;
/// Random keys have 30 on average, and fewer than this once in 10^11.
const MIN_DISTINCT_KEY_BYTE_COUNT: usize = 18;

/// The buffer's offsets from the key. The compiler chooses the order of the fields, and a
/// `ThreadRng` before 0.10 has further ones.
const BUFFER_OFFSETS: [i64; 7] = [-272, -256, 48, 52, 56, 64, 80];
/// The offsets of an unused generator's buffer and of its separate index, before `rand` 0.10.
const UNUSED_LAYOUTS: [(i64, i64); 4] = [(-272, -16), (-256, 48), (56, 48), (64, 48)];

pub(super) fn find_generators(memory: &File, mappings: &[Mapping]) -> io::Result<Vec<Generator>> {
    // The constants are aligned to only four bytes.
    let markers = [(*b"expand 3", 16), (*b"nd 32-by", 12)];
    let markers = markers.map(|(bytes, key_offset)| (u64::from_le_bytes(bytes), key_offset));
    let (mut generators, mut last_key_address, mut last_index_address) = (Vec::new(), 0, 0);
    let empty_index = u64::from(EMPTY_INDEX);
    scan_words(memory, mappings, |address, words: [u64; 6]| {
        let [key_words @ .., counter, stream] = words;
        if words[0] == empty_index {
            last_index_address = address;
        }
        // Each candidate costs several reads, so the words themselves must rule out most arrays.
        let is_used =
            counter != 0 && is_counter(counter) && (stream == 0 || counter < MAX_STREAM_COUNTER);
        let follows_index = counter == 0 && address == last_index_address + 16;
        let key_address = match (markers.iter().find(|marker| marker.0 == words[0]), words) {
            (Some((_, key_offset)), _) => address + key_offset,
            _ if (is_used || follows_index) && is_key(key_words) => address,
            // The window is one word past the key of an unused generator whose index follows.
            (_, [_, second, third, 0, _, index])
                if index == empty_index && is_large_word(second | third) =>
            {
                address - 8
            }
            _ => return,
        };
        if key_address > last_key_address && generators.len() < MAX_GENERATOR_COUNT {
            let generator = Candidate {
                memory,
                key_address,
            }
            .inspect_state();
            generators.extend(generator.inspect(|_| last_key_address = key_address));
        }
    })?;
    Ok(generators)
}

fn is_counter(counter: u64) -> bool {
    counter.is_multiple_of(BUFFER_BLOCK_COUNT) && !is_large_word(counter)
}

fn is_key(words: [u64; 4]) -> bool {
    let bytes = words.into_iter().flat_map(u64::to_le_bytes);
    words
        .into_iter()
        .filter(|word| is_large_word(*word))
        .count()
        >= 3
        && bytes.collect::<HashSet<_>>().len() >= MIN_DISTINCT_KEY_BYTE_COUNT
}

struct Candidate<'a> {
    memory: &'a File,
    key_address: u64,
}

impl Candidate<'_> {
    fn read_bytes<const LENGTH: usize>(&self, offset: i64) -> Option<[u8; LENGTH]> {
        let (address, mut bytes) = (self.key_address.checked_add_signed(offset)?, [0; LENGTH]);
        self.memory.read_exact_at(&mut bytes, address).ok()?;
        Some(bytes)
    }

    fn inspect_state(&self) -> Option<Generator> {
        let words = self.read_bytes::<48>(0)?;
        let [key_words @ .., counter, stream]: [u64; 6] =
            std::array::from_fn(|index| u64::from_le_bytes(words.as_chunks().0[index]));
        if !is_counter(counter) || !is_key(key_words) {
            return None;
        }
        let key = *words.first_chunk()?;
        let has_constants = self.read_bytes(-16) == Some(CONSTANTS);
        let key_range = self.key_address..self.key_address + KEY_LENGTH;
        let state_ranges = match counter.checked_sub(BUFFER_BLOCK_COUNT) {
            Some(block) => {
                let outputs = compute_outputs(key, stream, block);
                vec![key_range, self.find_buffer(&outputs, has_constants)?]
            }
            None if !self.has_empty_buffer(has_constants) => return None,
            // No output proves that the key is intact. In a stale copy, an allocator may have
            // replaced its first two words, and a pointer any other.
            None => (key_range.step_by(8).zip(key_words).skip(2))
                .filter(|(_, word)| is_large_word(*word))
                .map(|(address, _)| address..address + 8)
                .collect(),
        };
        let seed = key.to_vec();
        Some(Generator { seed, state_ranges })
    }

    fn find_buffer(&self, outputs: &[[u8; BUFFER_LENGTH]], has_index: bool) -> Option<Range<u64>> {
        let index_length: u8 = if has_index { 4 } else { 0 };
        let start = usize::from(index_length);
        let offset = BUFFER_OFFSETS.into_iter().find(|offset| {
            self.read_bytes::<BUFFER_LENGTH>(*offset)
                .is_some_and(|buffer| {
                    (outputs.iter()).any(|output| output[start..] == buffer[start..])
                })
        })?;
        let address = self.key_address.wrapping_add_signed(offset);
        Some(address + u64::from(index_length)..address + BUFFER_LENGTH as u64)
    }

    fn has_empty_buffer(&self, has_index: bool) -> bool {
        let mut buffer = [0; BUFFER_LENGTH];
        if has_index {
            buffer[0] = EMPTY_INDEX;
            return (BUFFER_OFFSETS.into_iter())
                .any(|offset| self.read_bytes(offset) == Some(buffer));
        }
        let index = u64::from(EMPTY_INDEX).to_le_bytes();
        UNUSED_LAYOUTS
            .into_iter()
            .any(|(buffer_offset, index_offset)| {
                self.read_bytes(index_offset) == Some(index)
                    && self.read_bytes(buffer_offset) == Some(buffer)
            })
    }
}

/// Returns the buffer from `block` on, for each number of rounds.
fn compute_outputs(key: [u8; 32], stream: u64, block: u64) -> [[u8; BUFFER_LENGTH]; 3] {
    macro_rules! compute_output {
        ($generator_type:ty) => {{
            let (mut generator, mut output) =
                (<$generator_type>::from_seed(key), [0; BUFFER_LENGTH]);
            generator.set_stream(stream);
            generator.set_word_pos(u128::from(block) * 16);
            generator.fill_bytes(&mut output);
            output
        }};
    }
    [
        compute_output!(ChaCha8Rng),
        compute_output!(ChaCha12Rng),
        compute_output!(ChaCha20Rng),
    ]
}
