//! The states of `rand_chacha` that have an empty buffer, no further mark, and no known output.
//!
//! Other data can have these shapes, and an overwritten key is worse than a refusal. So `deploy`
//! publishes only an initialization without one, and refuses a function that always has one.

use std::collections::HashSet;

use super::{
    BUFFER_LENGTH, Buffer, Candidate, EMPTY_INDEX, PRECEDING_BUFFER_OFFSET, UNUSED_LAYOUTS,
    count_distinct_bytes, is_random,
};
use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT, Refusal};
use crate::dump::modules::Modules;

/// Of the SIMD registers in which `rand_chacha` keeps its state.
const KEY_ALIGNMENT: u64 = 16;
/// A counter below 2^32 has no more, and most pointers and random words do.
const MAX_COUNTER_DISTINCT_BYTE_COUNT: u32 = 5;
/// Rust's standard library reads this variable. An optimized program has no mark of the crate itself.
const RUST_MARKER: &[u8] = b"RUST_BACKTRACE";
const REFUSAL: &str = "the process has memory in the shape of a `rand_chacha` generator with an empty \
    buffer, as before its first use or after a seek. A restore cannot prove that it is one, and so \
    does not reseed it. Draw one value from the generator before the checkpoint, or create it in an \
    after-restore hook";

#[derive(Default)]
pub(super) struct UnprovenStates {
    generators: Vec<Generator>,
}

impl UnprovenStates {
    pub(super) fn inspect_candidate(&mut self, candidate: &Candidate, modules: &Modules) {
        let Some([key_words @ .., counter, _]) = candidate.read_state() else {
            return;
        };
        let key = key_words.map(u64::to_le_bytes).concat();
        let is_number_or_pointer =
            |word: u64| word >> 32 == 0 || modules.has_access(word, libc::PROT_READ);
        if !candidate.key_address.is_multiple_of(KEY_ALIGNMENT)
            || key_words.into_iter().any(is_number_or_pointer)
            || key.is_ascii()
            || count_distinct_bytes(&counter.to_le_bytes()) > MAX_COUNTER_DISTINCT_BYTE_COUNT
        {
            return;
        }
        let buffer: Option<Buffer> = candidate.read_bytes(PRECEDING_BUFFER_OFFSET);
        let index = (candidate.read_bytes(PRECEDING_BUFFER_OFFSET)).map_or(0, u32::from_le_bytes);
        let has_zeros = buffer.is_some_and(|buffer| buffer[4..] == [0; BUFFER_LENGTH - 4]);
        let has_inline_index = index == u32::from(EMPTY_INDEX)
            && (has_zeros || buffer.as_ref().is_some_and(is_random));
        let has_separate_index = counter != 0 && candidate.has_layout(UNUSED_LAYOUTS, is_random);
        if (has_inline_index || has_separate_index) && self.generators.len() < MAX_GENERATOR_COUNT {
            let generator = Generator {
                seed: Some(key),
                state_ranges: candidate.list_unproven_key_ranges(key_words),
                ..Generator::default()
            };
            self.generators.push(generator);
        }
    }

    /// A state that has the key of one of `found_generators` is a copy of that generator.
    pub(super) fn into_generators(
        self,
        found_generators: &[Generator],
        modules: &Modules,
    ) -> Vec<Generator> {
        let is_rust = |module| modules.has_constants(module, &[RUST_MARKER]);
        // A library does not count, because nearly all of an interpreter's heap is other data.
        if self.generators.is_empty() || !modules.list_modules(&[]).into_iter().any(is_rust) {
            return Vec::new();
        }
        let seeds: HashSet<_> = found_generators.iter().map(|found| &found.seed).collect();
        let set_refusal = |mut generator: Generator| {
            if !seeds.contains(&generator.seed) {
                generator.state_ranges.clear();
                generator.refusal = Some(Refusal {
                    message: REFUSAL.to_owned(),
                    can_be_coincidence: true,
                });
            }
            generator
        };
        self.generators.into_iter().map(set_refusal).collect()
    }
}
