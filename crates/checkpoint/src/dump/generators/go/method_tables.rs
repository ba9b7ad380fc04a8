//! Finds the first words that an interface value has if it holds a source of math/rand.
//!
//! A type has one method table (`itab`) for each interface. The linker makes some, and the runtime
//! makes others for type assertions. A known method identifies one table, and so the type of all.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;

use super::program::Program;
use crate::dump::generators::{MAX_GENERATOR_COUNT, read_word};
use crate::dump::memory_scan::scan_words;
use crate::dump::modules::Modules;
use crate::format::Mapping;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum SourceType {
    Fibonacci,
    LockedFibonacci,
    Pcg,
    /// The stateless source of the top-level functions.
    Runtime,
}

pub(super) const PCG_METHOD: &str = "math/rand/v2.(*PCG).Uint64";
/// The first method in each type's table for `rand.Source`.
#[rustfmt::skip]
const FIRST_METHODS: [(SourceType, &str); 4] = [
    (SourceType::Fibonacci, "math/rand.(*rngSource).Int63"),
    (SourceType::LockedFibonacci, "math/rand.(*lockedSource).Int63"),
    (SourceType::Pcg, PCG_METHOD),
    (SourceType::Runtime, "math/rand.(*runtimeSource).Int63"),
];
const TYPE_HASH_OFFSET: u64 = 16;

pub(super) fn find_source_tables(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
    program: &Program,
) -> io::Result<BTreeMap<u64, SourceType>> {
    let types_by_method: HashMap<_, _> = (FIRST_METHODS.iter())
        .filter_map(|(source_type, name)| {
            Some((program.find_function(memory, name)?.start, *source_type))
        })
        .collect();
    let is_constant = |address| {
        program.constants.contains(&address) && modules.has_access(address, libc::PROT_READ)
    };
    // The runtime's hash table points to each table of the linker.
    let mut linked_tables = HashMap::new();
    scan_words(memory, mappings, |_, [pointer]| {
        if is_constant(pointer) {
            linked_tables.entry(pointer).or_insert_with(|| {
                [0, 8, 16, 24].map(|offset| read_word(memory, pointer + offset).unwrap_or(0))
            });
        }
    })?;
    // A table has its interface, its type, the type's hash or zero, and the methods.
    let is_table = |[interface, descriptor, hash, _]: [u64; 4]| {
        is_constant(interface) && is_constant(descriptor) && hash >> 32 == 0
    };
    linked_tables.retain(|_, words| {
        let type_hash = || read_word(memory, words[1] + TYPE_HASH_OFFSET);
        is_table(*words) && type_hash().is_some_and(|word| word & u64::from(u32::MAX) == words[2])
    });
    let types_by_descriptor: HashMap<_, _> = (linked_tables.values())
        .filter_map(|[_, descriptor, _, method]| Some((*descriptor, *types_by_method.get(method)?)))
        .collect();
    let mut tables: BTreeMap<_, _> = (linked_tables.into_iter())
        .filter_map(|(address, words)| Some((address, *types_by_descriptor.get(&words[1])?)))
        .collect();
    scan_words(
        memory,
        mappings,
        |address, words @ [_, descriptor, _, method]| {
            if is_table(words)
                && is_constant(method)
                && let Some(source_type) =
                    (types_by_descriptor.get(&descriptor)).or_else(|| types_by_method.get(&method))
                && tables.len() < MAX_GENERATOR_COUNT
            {
                tables.insert(address, *source_type);
            }
        },
    )?;
    // An `any` starts with the type. So does other data, which only this type's indexes rule out.
    tables.extend(
        (types_by_descriptor.into_iter())
            .filter(|(_, source_type)| *source_type == SourceType::Fibonacci),
    );
    Ok(tables)
}
