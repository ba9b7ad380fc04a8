//! The sources of `rand.Seed`, `rand.NewSource` and `rand.NewPCG`.
//!
//! Any bytes can be such a state, so they are found by the interface values that point to them. A
//! value in freed memory can point to other data. A source is therefore overwritten only if a
//! package-level variable keeps it alive or its content proves its type, and otherwise refused.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;

use super::fibonacci::{self, Integrity};
use super::method_tables::SourceType;
use super::program::{Program, read_bytes};
use super::read_buffers::BUFFER_OFFSET;
use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT, is_large_word, read_word};
use crate::dump::memory_scan::{scan_ranges, scan_words};
use crate::dump::modules::Modules;
use crate::format::Mapping;

const REFUSAL: &str = "initialization has seeded a Go `rand.Rand` that is not in a package-level \
    variable. Store it in one, or use the top-level functions of math/rand";

struct Source {
    pointer: u64,
    state: Range<u64>,
}

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
    program: &Program,
    tables: &BTreeMap<u64, SourceType>,
) -> io::Result<Vec<Generator>> {
    let sources = find_interface_values(memory, modules, mappings, program, tables)?;
    let mut live_addresses = HashSet::new();
    // A variable is an interface value, or points to a `Rand`, which starts with one.
    scan_ranges(
        memory,
        program.pointer_variables.clone(),
        |address, [word]| {
            let candidates = [address, word].into_iter();
            live_addresses.extend(candidates.filter(|address| sources.contains_key(address)));
        },
    )?;
    let mut generators = BTreeMap::new();
    for (address, Source { pointer, state }) in sources {
        // Only the `Rand` of the top-level functions has a stateless source. It still buffers bytes.
        if state.is_empty() {
            if live_addresses.contains(&address)
                && let Some(buffer) = find_read_buffer(memory, address)
            {
                let generator: &mut Generator = generators.entry(address).or_default();
                generator.state_ranges.push(buffer);
            }
            continue;
        }
        let generator = generators.entry(state.start).or_insert_with(|| Generator {
            seed: read_bytes(memory, &state),
            ..Generator::create_refusal(REFUSAL)
        });
        if live_addresses.contains(&address) {
            if generator.refusal.take().is_some() {
                generator.state_ranges.push(state);
            }
            if is_legacy_rand(memory, address, pointer) {
                generator
                    .state_ranges
                    .extend(find_read_buffer(memory, address));
            }
        }
    }
    let masks = fibonacci::find_masks(memory, program)?;
    for state in find_bare_states(memory, mappings)? {
        let generator = generators.entry(state.start).or_insert_with(|| Generator {
            seed: read_bytes(memory, &state),
            ..Generator::create_refusal(REFUSAL)
        });
        if let (Some(_), Some(masks)) = (&generator.refusal, &masks) {
            match fibonacci::check_integrity(memory, &state, masks) {
                Integrity::Intact => {
                    generator.refusal = None;
                    generator.state_ranges.push(state);
                }
                Integrity::Damaged => generator.refusal = None,
                Integrity::Unknown => {}
            }
        }
    }
    Ok(generators.into_values().collect())
}

/// Finds each `rngSource` by its content. After inlining, no interface value has to point to one.
fn find_bare_states(memory: &File, mappings: &[Mapping]) -> io::Result<Vec<Range<u64>>> {
    /// A random word is small once in 2^16.
    const MAX_SMALL_WORD_COUNT: usize = 6;
    let mut states = Vec::new();
    scan_words(memory, mappings, |address, [tap, feed]| {
        if let Some(state) = fibonacci::locate_state(address, tap, feed)
            && states.len() < MAX_GENERATOR_COUNT
            && let Some(words) = fibonacci::read_words(memory, state.start)
            && words.iter().filter(|word| !is_large_word(**word)).count() <= MAX_SMALL_WORD_COUNT
        {
            states.push(state);
        }
    })?;
    Ok(states)
}

/// Such a `Rand` has its source under two interface types.
fn is_legacy_rand(memory: &File, address: u64, pointer: u64) -> bool {
    let read_field = |index: u64| read_word(memory, address + 8 * index);
    read_field(2) != read_field(0) && read_field(3) == Some(pointer)
}

/// Returns `readVal` of the `Rand` at `address`, unless the count that follows says that it is empty.
fn find_read_buffer(memory: &File, address: u64) -> Option<Range<u64>> {
    let start = address + BUFFER_OFFSET;
    matches!(read_word(memory, start + 8), Some(1..8)).then_some(start..start + 8)
}

/// Returns each source by the address of an interface value that holds it.
fn find_interface_values(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
    program: &Program,
    tables: &BTreeMap<u64, SourceType>,
) -> io::Result<BTreeMap<u64, Source>> {
    let mut sources = BTreeMap::new();
    scan_words(memory, mappings, |address, [table, pointer]| {
        if let Some(source_type) = tables.get(&table)
            && modules.has_access(pointer, libc::PROT_WRITE)
            && let Some(state) = locate_state(memory, program, *source_type, pointer)
            && sources.len() < MAX_GENERATOR_COUNT
        {
            sources.insert(address, Source { pointer, state });
        }
    })?;
    match sources.len() {
        MAX_GENERATOR_COUNT => Err(io::Error::other(
            "the process has too many sources of math/rand",
        )),
        _ => Ok(sources),
    }
}

fn locate_state(
    memory: &File,
    program: &Program,
    source_type: SourceType,
    pointer: u64,
) -> Option<Range<u64>> {
    let (first_word, second_word) = (read_word(memory, pointer)?, read_word(memory, pointer + 8)?);
    match source_type {
        SourceType::Runtime => Some(pointer..pointer),
        SourceType::LockedFibonacci => {
            locate_state(memory, program, SourceType::Fibonacci, second_word)
        }
        SourceType::Fibonacci => fibonacci::locate_state(pointer, first_word, second_word),
        // In the runtime's hash table, a method table is followed by another, which starts with a type.
        SourceType::Pcg => {
            (!program.constants.contains(&first_word)).then_some(pointer..pointer + 16)
        }
    }
}
