//! Finds the generator in each random operator of ONNX Runtime's sessions.
//!
//! Without a `seed` attribute, the time at which the library was loaded seeds it.

use std::fs::File;
use std::io;

use super::cpp_objects::find_objects;
use crate::dump::generators::{Generator, read_word};
use crate::dump::modules::Modules;
use crate::format::Mapping;

const LIBRARY_PREFIXES: [&str; 2] = ["onnxruntime", "libonnxruntime"];
/// `Bernoulli` expands to `RandomUniformLike`.
const CLASS_NAMES: [&str; 5] = [
    "N11onnxruntime11MultinomialE",
    "N11onnxruntime12RandomNormalE",
    "N11onnxruntime13RandomUniformE",
    "N11onnxruntime16RandomNormalLikeE",
    "N11onnxruntime17RandomUniformLikeE",
];
/// The offsets of the `std::default_random_engine`, which depend on the size of the base class.
const ENGINE_OFFSETS: [u64; 4] = [24, 32, 40, 48];
const ENGINE_MODULUS: u64 = (1 << 31) - 1;
/// Of the unlocked `std::mutex` that follows the engine.
const MUTEX_WORD_COUNT: u64 = 5;

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
) -> io::Result<Vec<Generator>> {
    let objects = find_objects(memory, modules, mappings, &LIBRARY_PREFIXES, &CLASS_NAMES)?;
    Ok(Vec::from_iter(objects.into_iter().filter_map(|address| {
        // A kernel owns its `OpKernelInfo`.
        read_word(memory, address + 8)
            .filter(|info| modules.has_access(*info, libc::PROT_WRITE))?;
        ENGINE_OFFSETS
            .iter()
            .find_map(|offset| read_engine(memory, address + offset))
    })))
}

fn read_engine(memory: &File, address: u64) -> Option<Generator> {
    let state = read_word(memory, address).filter(|state| (1..ENGINE_MODULUS).contains(state))?;
    let has_mutex =
        (1..=MUTEX_WORD_COUNT).all(|index| read_word(memory, address + 8 * index) == Some(0));
    has_mutex.then(|| Generator {
        seed: Some(state.to_le_bytes().to_vec()),
        // The engine reduces any 32-bit state by its modulus.
        state_ranges: Vec::from_iter(Some(address..address + 4)),
        ..Generator::default()
    })
}
