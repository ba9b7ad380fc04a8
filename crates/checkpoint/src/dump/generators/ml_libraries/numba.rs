//! Finds Numba's thread-local generators. Its at-fork handler reseeds only those of the calling thread.

use std::fs::File;

use crate::dump::generators::{Generator, TWISTER_STATE_LENGTH, read_twister_state, thread_locals};
use crate::dump::modules::Modules;
use crate::format::Thread;

const VARIABLE_NAMES: [&str; 3] = [
    "numba_py_random_state",
    "numba_np_random_state",
    "numba_internal_random_state",
];
/// `rnd_state_t` has an `int` index, the state, `has_gauss`, `gauss` and `is_initialized`.
const VARIABLE_LENGTH: u64 = 2520;

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    threads: &[Thread],
) -> Vec<Generator> {
    let addresses =
        thread_locals::list_addresses(memory, modules, threads, &VARIABLE_NAMES, VARIABLE_LENGTH);
    Vec::from_iter(addresses.into_iter().filter_map(|address| {
        let start = address.wrapping_add(4);
        read_twister_state(memory, start)?;
        let end = start + TWISTER_STATE_LENGTH;
        Some(Generator {
            state_ranges: Vec::from_iter(Some(start..end)),
            initial_value: Some((end, vec![0; 4])),
            ..Generator::default()
        })
    }))
}
