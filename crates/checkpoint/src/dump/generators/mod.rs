//! Finds the random generators of native libraries that have no at-fork handler.
//!
//! A restore overwrites their state with random bytes. A program may rely on a constant seed, as
//! for a reproducible token, so a generator counts only if a second initialization seeds it otherwise.

mod chacha;
mod fastrand;

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use super::modules::Modules;
use crate::error::CheckpointError;
use crate::format::ProcessImage;

/// Bounds the host's memory and the steps of a restore.
const MAX_GENERATOR_COUNT: usize = 1 << 16;

struct Generator {
    seed: Vec<u8>,
    /// Any content of these is a valid state.
    state_ranges: Vec<Range<u64>>,
}

/// The generators of one initialization.
#[derive(Default)]
pub struct Generators(Vec<Generator>);

impl Generators {
    pub(super) fn find_in_process(
        memory: &File,
        modules: &Modules,
        image: &ProcessImage,
    ) -> io::Result<Self> {
        if is_search_disabled() {
            return Ok(Self::default());
        }
        let mut generators = chacha::find_generators(memory, &image.mappings)?;
        generators.extend(fastrand::find_generators(memory, modules, &image.threads));
        Ok(Self(generators))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes the image in `directory` reseed each generator whose seed is not in `other`, the
    /// generators of another initialization.
    pub fn add_to_image(&self, other: &Self, directory: &Path) -> Result<(), CheckpointError> {
        if self.0.len() >= MAX_GENERATOR_COUNT {
            let description = format!("{MAX_GENERATOR_COUNT} or more random generators");
            return Err(CheckpointError::Unsupported(description));
        }
        let other_seeds: HashSet<_> = other.0.iter().map(|generator| &generator.seed).collect();
        let generators = (self.0.iter()).filter(|generator| !other_seeds.contains(&generator.seed));
        let mut image = ProcessImage::read_from(directory)?;
        (image.random_ranges).extend(
            generators
                .flat_map(|generator| &generator.state_ranges)
                .cloned(),
        );
        image.write_to(directory)
    }
}

pub(super) fn is_search_disabled() -> bool {
    ["keep_native_generators", "skip_reseed"]
        .into_iter()
        .any(clonesafe_faults::is_injected)
}

/// Returns whether `word` cannot be a pointer, a length or a counter.
fn is_large_word(word: u64) -> bool {
    word >> 48 != 0
}
