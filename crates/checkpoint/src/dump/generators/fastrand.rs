//! Finds the thread-local generators of Rust's `fastrand` in each module that has its symbols.
//!
//! The state is one word, so nothing but the symbol identifies it.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::{Generator, thread_locals};
use crate::dump::modules::Modules;
use crate::format::Thread;

/// The mangled path of the variable, in both of Rust's schemes.
const SYMBOL_PATH: &str = "8fastrand10global_rng3RNG";
/// The state and the word that says whether it is initialized, in the compiler's order.
const VARIABLE_LENGTH: u64 = 16;

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    threads: &[Thread],
) -> Vec<Generator> {
    let read_generator = |address: u64| {
        let mut words = [[0; 8]; 2];
        memory
            .read_exact_at(words.as_flattened_mut(), address)
            .ok()?;
        // Only the first byte of the other word is defined, and it is 1 once the state is initialized.
        let index = match words {
            [[1, 0, 0, 0, 0, 0, 0, 0], _] => 1,
            [_, [1, ..]] => 0,
            _ => return None,
        };
        let start = address + 8 * index as u64;
        Some(Generator {
            seed: Some(words[index].to_vec()),
            state_ranges: vec![Range {
                start,
                end: start + 8,
            }],
            ..Generator::default()
        })
    };
    let addresses =
        thread_locals::list_addresses(memory, modules, threads, &[SYMBOL_PATH], VARIABLE_LENGTH);
    addresses.into_iter().filter_map(read_generator).collect()
}
