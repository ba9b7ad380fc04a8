//! Finds the thread-local generators of Rust's `fastrand` in an executable that has its symbols.
//!
//! The state is one word, so nothing but the symbol identifies it.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use object::elf::PT_TLS;
use object::read::elf::ProgramHeader;
use object::{Object, ObjectSymbol, SymbolKind};

use super::Generator;
use crate::dump::modules::{ModuleFile, Modules};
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
    let executable = modules.list_modules(&[]).pop();
    let offsets = executable.and_then(|module| modules.inspect_file(module, list_variable_offsets));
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
    let offsets = offsets.unwrap_or_default();
    (threads.iter())
        .flat_map(|thread| {
            offsets
                .iter()
                .map(|offset| thread.fs_base.wrapping_add(*offset))
        })
        .filter_map(read_generator)
        .collect()
}

/// Returns the offset of each version's variable from the thread pointer, modulo 2^64. An
/// executable's thread-local storage ends at that pointer.
fn list_variable_offsets(file: &ModuleFile) -> Option<Vec<u64>> {
    let endian = file.endian();
    let segment =
        (file.elf_program_headers().iter()).find(|segment| segment.p_type(endian) == PT_TLS)?;
    let address = segment.p_vaddr(endian);
    let end = (address.checked_add(segment.p_memsz(endian))?)
        .checked_next_multiple_of(segment.p_align(endian).max(1))?;
    let variables = file.symbols().filter(|symbol| {
        (symbol.kind(), symbol.size()) == (SymbolKind::Tls, VARIABLE_LENGTH)
            && symbol.name().is_ok_and(|name| name.contains(SYMBOL_PATH))
    });
    Some(
        variables
            .map(|symbol| symbol.address().wrapping_sub(end - address))
            .collect(),
    )
}
