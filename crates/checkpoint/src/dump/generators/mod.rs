//! Finds the random generators that have no at-fork handler, and that no SDK reseeds.
//!
//! A restore overwrites their state with random bytes. A program may rely on a constant seed, as
//! for a reproducible token, so a generator counts only if a second initialization seeds it otherwise.

mod chacha;
mod fastrand;
pub(super) mod go;
mod lazy_statics;
mod ml_libraries;
mod python_random;
mod stripped_libc;
mod thread_locals;

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use clonesafe_sandbox::Context;

use super::modules::Modules;
use super::tracer::Tracer;
use crate::error::CheckpointError;
use crate::format::{DATA_FILE_NAME, ProcessImage};

/// Bounds the host's memory and the steps of a restore.
const MAX_GENERATOR_COUNT: usize = 1 << 16;
/// The 624 words of a 32-bit Mersenne Twister.
const TWISTER_STATE_LENGTH: u64 = 4 * 624;
const SUBINTERPRETER_REFUSAL: &str = "the process has a Python subinterpreter, in which a restore \
    cannot reseed `random`. Create it, or its `InterpreterPoolExecutor`, in an after-restore hook";

#[derive(Default)]
struct Generator {
    /// `None` if the generator is reseeded whatever its seed.
    seed: Option<Vec<u8>>,
    /// Any content of these is a valid state.
    state_ranges: Vec<Range<u64>>,
    /// An address, and the bytes with which the generator seeds itself on its next use.
    initial_value: Option<(u64, Vec<u8>)>,
    refusal: Option<Refusal>,
}

impl Generator {
    fn create_refusal(message: impl Into<String>) -> Self {
        let refusal = Refusal {
            message: message.into(),
            can_be_coincidence: false,
        };
        Self {
            refusal: Some(refusal),
            ..Self::default()
        }
    }
}

pub struct Refusal {
    /// Why a restore cannot reseed a generator, and the remedy.
    pub message: String,
    /// Only bytes that other data can have by chance indicate the generator.
    pub can_be_coincidence: bool,
}

/// The generators of one initialization.
#[derive(Default)]
pub struct Generators(Vec<Generator>);

impl Generators {
    pub(super) fn find_in_process(
        Tracer { memory, .. }: &Tracer,
        modules: &Modules,
        image: &ProcessImage,
        python_records: Range<u64>,
        has_subinterpreters: bool,
    ) -> io::Result<Self> {
        if is_search_disabled() {
            return Ok(Self::default());
        }
        let mut generators = chacha::find_generators(memory, modules, &image.mappings)?;
        generators.extend(fastrand::find_generators(memory, modules, &image.threads));
        generators.extend(go::find_generators(memory, modules, &image.mappings)?);
        generators.extend(lazy_statics::find_generators(memory, modules));
        generators.extend(lazy_statics::find_stripped_crates(modules));
        generators.extend(stripped_libc::find_generators(memory, modules)?);
        generators.extend(python_random::find_generators(
            memory,
            modules,
            &image.mappings,
        )?);
        generators.extend(ml_libraries::find_generators(memory, modules, image)?);
        generators
            .extend(has_subinterpreters.then(|| Generator::create_refusal(SUBINTERPRETER_REFUSAL)));
        for address in python_records.step_by(16).take(MAX_GENERATOR_COUNT) {
            generators.push(read_python_record(memory, address)?);
        }
        Ok(Self(generators))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns each generator whose seed is not in `other`, the generators of another initialization.
    fn select_varying_generators(&self, other: &Self) -> Vec<&Generator> {
        let other_seeds: HashSet<_> = other.0.iter().map(|generator| &generator.seed).collect();
        (self.0.iter())
            .filter(|generator| generator.seed.is_none() || !other_seeds.contains(&generator.seed))
            .collect()
    }

    /// Describes a generator that [`Self::add_to_image`] leaves the same in all workers, although its
    /// seed is not in `other`.
    pub fn find_refusal(&self, other: &Self) -> Option<&Refusal> {
        let generators = self.select_varying_generators(other).into_iter();
        (generators.filter_map(|generator| generator.refusal.as_ref()))
            .min_by_key(|refusal| refusal.can_be_coincidence)
    }

    /// Makes the image in `directory` reseed each generator whose seed is not in `other`.
    pub fn add_to_image(&self, other: &Self, directory: &Path) -> Result<(), CheckpointError> {
        if self.0.len() >= MAX_GENERATOR_COUNT {
            let description = format!("{MAX_GENERATOR_COUNT} or more random generators");
            return Err(CheckpointError::Unsupported(description));
        }
        let mut image = ProcessImage::read_from(directory)?;
        for generator in self.select_varying_generators(other) {
            (image.random_ranges).extend_from_slice(&generator.state_ranges);
            if let Some((address, bytes)) = &generator.initial_value {
                write_stored_memory(&image, directory, *address, bytes)
                    .context("reset a random generator")?;
            }
        }
        image.write_to(directory)
    }
}

/// A record is a hash of the state, and a flag that makes a child handler reseed unless it is 0.
fn read_python_record(memory: &File, address: u64) -> io::Result<Generator> {
    let mut hash = vec![0; 8];
    memory.read_exact_at(&mut hash, address)?;
    Ok(Generator {
        seed: Some(hash),
        state_ranges: Vec::from_iter(Some(address + 8..address + 16)),
        ..Generator::default()
    })
}

fn read_word(memory: &File, address: u64) -> Option<u64> {
    let mut bytes = [0; 8];
    memory.read_exact_at(&mut bytes, address).ok()?;
    Some(u64::from_le_bytes(bytes))
}

/// Returns `None` unless the bytes at `address` can be the state of a seeded Mersenne Twister.
fn read_twister_state(memory: &File, address: u64) -> Option<Vec<u8>> {
    /// A random word is 0 once in 2^32. Pointers and small numbers have many such words.
    const MAX_ZERO_COUNT: usize = 1;
    let mut state = vec![0; TWISTER_STATE_LENGTH.try_into().ok()?];
    memory.read_exact_at(&mut state, address).ok()?;
    let words = state.as_chunks::<4>().0.iter();
    (words.filter(|word| **word == [0; 4]).count() <= MAX_ZERO_COUNT).then_some(state)
}

/// Omits the bytes that `image` does not store, which the process has never changed.
fn write_stored_memory(
    image: &ProcessImage,
    directory: &Path,
    address: u64,
    bytes: &[u8],
) -> io::Result<()> {
    let data = (File::options().write(true)).open(directory.join(DATA_FILE_NAME))?;
    for extent in image.mappings.iter().flat_map(|mapping| &mapping.extents) {
        for (byte, address) in bytes.iter().zip(address..) {
            let offset = address.wrapping_sub(extent.position);
            if offset < extent.length {
                data.write_all_at(&[*byte], extent.data_offset + offset)?;
            }
        }
    }
    Ok(())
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
