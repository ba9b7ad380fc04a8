//! Finds the ChaCha generators of Rust's `rand`: `ThreadRng`, `StdRng` and `ChaCha*Rng`.
//!
//! Each has a key, a block counter and a stream number, next to a buffer of four blocks. A used
//! generator is certain, because its buffer holds the output of its key. Any other has an empty
//! buffer. No symbol is needed, so this finds every linked version on every thread.

mod unproven;

use std::cell::LazyCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::layout::PAGE_SIZE;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rand_chacha::{ChaCha8Rng, ChaCha12Rng, ChaCha20Rng};

use self::unproven::UnprovenStates;
use super::{Generator, MAX_GENERATOR_COUNT, is_large_word};
use crate::dump::memory_scan::scan_words;
use crate::dump::modules::Modules;
use crate::format::Mapping;

/// In the `chacha20` crate, which `rand` 0.10 uses, the key follows these bytes.
const CONSTANTS: [u8; 16] = *b"expand 32-byte k";
const KEY_LENGTH: u64 = 32;
const BUFFER_LENGTH: usize = 256;
const BUFFER_BLOCK_COUNT: u64 = 4;
/// The index of a buffer that has no output left. From `rand_core` 0.10 on, the index is the buffer's
/// first word.
const EMPTY_INDEX: u8 = 64;
/// A larger counter before a nonzero stream number would match any `f32` that precedes a zero.
const MAX_STREAM_COUNTER: u64 = 1 << 23;
/// 32 random bytes have 30 on average, and fewer than this once in 10^11.
const MIN_DISTINCT_BYTE_COUNT: u32 = 18;

/// The buffer's offsets from the key. The compiler chooses the order of the fields, and a
/// `ThreadRng` before 0.10 has further ones. On wasm32, the index has four bytes.
const BUFFER_OFFSETS: [i64; 8] = [-272, -264, -256, 48, 52, 56, 64, 80];
/// The offsets of an unused generator's buffer and of its separate index, before `rand` 0.10.
const UNUSED_LAYOUTS: [(i64, i64); 4] = [(-272, -16), (-256, 48), (56, 48), (64, 48)];
/// The same for a `ReseedingRng`, in which a threshold and a remaining length follow the stream.
const RESEEDING_LAYOUTS: [(i64, i64); 4] = [(-272, -16), (-256, 64), (-256, 80), (80, 64)];
/// The buffer's offset in `rand_chacha` 0.10.
const PRECEDING_BUFFER_OFFSET: i64 = -256;

/// How many streams, and how many buffers of a stream, are compared with an emptied buffer.
const EARLIER_POSITION_COUNT: u64 = 16;

type Buffer = [u8; BUFFER_LENGTH];

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
) -> io::Result<Vec<Generator>> {
    // The constants are aligned to only four bytes.
    let markers = [(*b"expand 3", 16), (*b"nd 32-by", 12)];
    let markers = markers.map(|(bytes, key_offset)| (u64::from_le_bytes(bytes), key_offset));
    let (mut generators, mut last_key_address) = (Vec::new(), 0);
    let mut unproven_states = UnprovenStates::default();
    let mut inspect_key = |key_address| {
        if key_address > last_key_address
            && generators.len() < MAX_GENERATOR_COUNT
            && let Some(candidate) = Candidate::read_from(memory, key_address)
        {
            match candidate.inspect_state() {
                Some(generator) => {
                    generators.push(generator);
                    last_key_address = key_address;
                }
                None => unproven_states.inspect_candidate(&candidate, modules),
            }
        }
    };
    let mut history = History::default();
    // Each candidate costs a read, so the words themselves must rule out most arrays. A generator
    // that can seek has any counter and stream, but its index is at a known offset.
    scan_words(memory, mappings, |address, words: [u64; 6]| {
        history.push_word(words[0]);
        // The window is two words past the key of a new or reseeded `ReseedingRng`.
        if let [third, fourth, 0, 0, threshold, remaining_length] = words
            && threshold != 0
            && threshold == remaining_length
            && is_large_word(third | fourth)
        {
            inspect_key(address - 16);
        }
        // The window is one word past the key.
        let [second, third, fourth, counter, _, next_index] = words;
        if history.is_index(next_index, counter) && is_key_end([second, third, fourth]) {
            inspect_key(address - 8);
        }
        let [key_words @ .., counter, stream] = words;
        let follows_index =
            history.is_index(history.words[0], counter) || history.has_inline_index();
        let is_sequential =
            counter != 0 && is_counter(counter) && (stream == 0 || counter < MAX_STREAM_COUNTER);
        if let Some((_, key_offset)) = markers.iter().find(|marker| marker.0 == words[0]) {
            inspect_key(address + key_offset);
        } else if (is_sequential || follows_index) && is_key(key_words) {
            inspect_key(address);
        }
    })?;
    generators.extend(unproven_states.into_generators(&generators, modules));
    Ok(generators)
}

/// The words up to the first of the scan's window. Bit N of a set is for the word N before that one.
#[derive(Default)]
struct History {
    words: [u64; 3],
    inline_index_bits: u64,
    zero_bits: u64,
    /// Set if the word starts with the exponent of an ordinary floating-point number.
    number_bits: u64,
}

impl History {
    fn push_word(&mut self, word: u64) {
        let is_inline_index = (1..=EMPTY_INDEX.into()).contains(&(word & u64::from(u32::MAX)));
        self.words = [self.words[1], self.words[2], word];
        self.inline_index_bits = self.inline_index_bits << 1 | u64::from(is_inline_index);
        self.zero_bits = self.zero_bits << 1 | u64::from(word == 0);
        self.number_bits = self.number_bits << 1 | u64::from(matches!(word >> 60 & 7, 3 | 4));
    }

    fn has_inline_index(&self) -> bool {
        self.inline_index_bits >> 32 & 1 != 0
    }

    /// An index is 0 only after a seek, which has filled the buffer. Zeros are common in arrays, so
    /// one counts only with a small `counter`, or after words that can be that buffer.
    fn is_index(&self, word: u64, counter: u64) -> bool {
        /// The 28 words that a preceding buffer has in each layout.
        const BUFFER_MASK: u64 = ((1 << 28) - 1) << 3;
        if word != 0 || counter == 0 {
            let empty_index = u64::from(EMPTY_INDEX);
            return word == empty_index || (word < empty_index && counter != 0);
        }
        counter < MAX_STREAM_COUNTER
            || (self.zero_bits & BUFFER_MASK == 0
                && (self.number_bits & BUFFER_MASK).count_ones() < 24)
    }
}

fn is_counter(counter: u64) -> bool {
    counter.is_multiple_of(BUFFER_BLOCK_COUNT) && !is_large_word(counter)
}

fn count_large_words(words: &[u64]) -> usize {
    words.iter().filter(|word| is_large_word(**word)).count()
}

fn count_distinct_bytes(bytes: &[u8]) -> u32 {
    let mut bits = [0u64; 4];
    for byte in bytes {
        bits[usize::from(byte / 64)] |= 1 << (byte % 64);
    }
    bits.into_iter().map(u64::count_ones).sum()
}

fn is_key(words: [u64; 4]) -> bool {
    count_large_words(&words) >= 3
        && count_distinct_bytes(words.map(u64::to_le_bytes).as_flattened())
            >= MIN_DISTINCT_BYTE_COUNT
}

fn is_key_end(words: [u64; 3]) -> bool {
    count_large_words(&words) >= 2 && !words.map(u64::to_le_bytes).as_flattened().is_ascii()
}

/// Returns whether `buffer` can be output of ChaCha. The last bytes of numbers vary too little.
fn is_random(buffer: &Buffer) -> bool {
    let last_bytes: [u8; 32] = std::array::from_fn(|index| buffer[8 * index + 7]);
    count_distinct_bytes(&last_bytes) >= MIN_DISTINCT_BYTE_COUNT
        && !last_bytes.is_ascii()
        && !buffer[4..].as_chunks().0.contains(&[0; 4])
}

/// The memory around a possible key.
struct Candidate {
    key_address: u64,
    start_address: u64,
    bytes: Vec<u8>,
}

impl Candidate {
    fn read_from(memory: &File, key_address: u64) -> Option<Self> {
        let [first_offset, .., last_offset] = BUFFER_OFFSETS;
        let end_address = key_address + last_offset.unsigned_abs() + BUFFER_LENGTH as u64;
        // The page before the key may be unmapped. A read stops at an unmapped page after it.
        let page_address = key_address / PAGE_SIZE * PAGE_SIZE;
        [key_address.checked_add_signed(first_offset)?, page_address]
            .into_iter()
            .find_map(|start_address| {
                let mut bytes = vec![0; (end_address - start_address).try_into().ok()?];
                let length = memory.read_at(&mut bytes, start_address).ok()?;
                bytes.truncate(length);
                Some(Self {
                    key_address,
                    start_address,
                    bytes,
                })
            })
    }

    fn read_bytes<const LENGTH: usize>(&self, offset: i64) -> Option<[u8; LENGTH]> {
        let start = (self.key_address - self.start_address).checked_add_signed(offset)?;
        (self
            .bytes
            .get(usize::try_from(start).ok()?..)?
            .first_chunk())
        .copied()
    }

    /// Returns the words of the key, the counter and the stream, unless the first four are no key.
    fn read_state(&self) -> Option<[u64; 6]> {
        let bytes = self.read_bytes::<48>(0)?;
        let words = std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        is_key(*words.first_chunk()?).then_some(words)
    }

    fn inspect_state(&self) -> Option<Generator> {
        let [key_words @ .., counter, stream] = self.read_state()?;
        let key = self.read_bytes(0)?;
        let key_range = self.key_address..self.key_address + KEY_LENGTH;
        let state_ranges = match self.find_buffer(key, counter, stream) {
            Some(buffer_range) => vec![key_range, buffer_range],
            None if !self.has_empty_buffer(counter, stream) => return None,
            None => self.list_unproven_key_ranges(key_words),
        };
        Some(Generator {
            seed: Some(key.to_vec()),
            state_ranges,
            ..Generator::default()
        })
    }

    /// No output proves that the key is intact. In a stale copy, an allocator may have replaced its
    /// first two words, and a pointer any other.
    fn list_unproven_key_ranges(&self, key_words: [u64; 4]) -> Vec<Range<u64>> {
        ((self.key_address..).step_by(8).zip(key_words).skip(2))
            .filter(|(_, word)| is_large_word(*word))
            .map(|(address, _)| address..address + 8)
            .collect()
    }

    /// Returns whether one of `layouts` has an empty buffer whose content `is_valid`.
    fn has_layout(&self, layouts: [(i64, i64); 4], is_valid: impl Fn(&Buffer) -> bool) -> bool {
        layouts.into_iter().any(|(buffer_offset, index_offset)| {
            self.read_bytes(index_offset) == Some(u64::from(EMPTY_INDEX).to_le_bytes())
                && (self.read_bytes(buffer_offset)).is_some_and(|buffer| is_valid(&buffer))
        })
    }

    /// Returns the addresses of the output of `key`.
    fn find_buffer(&self, key: [u8; 32], counter: u64, stream: u64) -> Option<Range<u64>> {
        let block = counter.wrapping_sub(BUFFER_BLOCK_COUNT);
        let outputs = LazyCell::new(|| {
            let mut positions = vec![(stream, block)];
            // A seek does not refill an empty buffer, which so holds the output of an earlier position.
            let is_empty_index = |offset| self.read_bytes(offset) == Some([EMPTY_INDEX, 0, 0, 0]);
            if [PRECEDING_BUFFER_OFFSET, -16, 48]
                .into_iter()
                .any(is_empty_index)
            {
                for number in 0..EARLIER_POSITION_COUNT {
                    let early_block = number * BUFFER_BLOCK_COUNT;
                    positions.extend([(number, block), (stream, early_block), (0, early_block)]);
                }
            }
            let compute = |(stream, block)| compute_outputs(key, stream, block);
            Vec::from_iter(positions.into_iter().flat_map(compute))
        });
        BUFFER_OFFSETS.into_iter().find_map(|offset| {
            let buffer = self.read_bytes(offset).filter(is_random)?;
            (outputs.iter()).find(|output| output[4..] == buffer[4..])?;
            let is_index = u32::from_le_bytes(*buffer.first_chunk()?) <= EMPTY_INDEX.into();
            let address = self.key_address.wrapping_add_signed(offset);
            Some(address + if is_index { 4 } else { 0 }..address + BUFFER_LENGTH as u64)
        })
    }

    /// A new buffer holds zeros. One that a seek or `reseed` has emptied holds old output, and counts
    /// only next to a further mark, because random bytes before the number 64 can be other data.
    fn has_empty_buffer(&self, counter: u64, stream: u64) -> bool {
        let is_new = |buffer: &Buffer| buffer[4..] == [0; BUFFER_LENGTH - 4];
        let is_new_or_old = |buffer: &Buffer| is_new(buffer) || is_random(buffer);
        let has_inline_index = |offset| {
            (self.read_bytes(offset)).is_some_and(|buffer: Buffer| {
                buffer[..4] == [EMPTY_INDEX, 0, 0, 0] && is_new_or_old(&buffer)
            })
        };
        if self.read_bytes(-16) == Some(CONSTANTS) {
            return BUFFER_OFFSETS.into_iter().any(has_inline_index);
        }
        let read_word = |offset| self.read_bytes(offset).map_or(0, u64::from_le_bytes);
        let is_reseeded =
            (counter, stream) == (0, 0) && read_word(48) != 0 && read_word(48) == read_word(56);
        (counter == 0 && self.has_layout(UNUSED_LAYOUTS, |buffer| *buffer == [0; BUFFER_LENGTH]))
            || (is_reseeded && self.has_layout(RESEEDING_LAYOUTS, is_new_or_old))
    }
}

/// Returns the buffer from `block` on, for each number of rounds.
fn compute_outputs(key: [u8; 32], stream: u64, block: u64) -> [Buffer; 3] {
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
