//! Finds the instances of CPython's `_random.Random` itself.
//!
//! The garbage collector tracks only those of its subclasses, so no scan in Python sees these.

use std::collections::HashMap;
use std::fs::File;
use std::io;

use super::{
    Generator, MAX_GENERATOR_COUNT, TWISTER_STATE_LENGTH, is_large_word, read_twister_state,
};
use crate::dump::asyncio::has_type_name;
use crate::dump::memory_scan::scan_words;
use crate::dump::modules::Modules;
use crate::format::Mapping;

/// The state follows the reference count, the type and the index of the next word.
const STATE_OFFSET: u64 = 20;

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
) -> io::Result<Vec<Generator>> {
    let mut generators = Vec::new();
    if (modules.find_functions(&["libpython"], ["Py_IsInitialized"])).is_none() {
        return Ok(generators);
    }
    let mut checked_types = HashMap::new();
    // In a freed object, the reference count is 0 or a pointer of the allocator.
    let visit = |address, [reference_count, type_address, index, state_word]: [u64; 4]| {
        if index & u64::from(u32::MAX) <= TWISTER_STATE_LENGTH / 4
            && (1..=u32::MAX.into()).contains(&reference_count)
            && is_large_word(index | state_word)
            && modules.has_access(type_address, libc::PROT_WRITE)
            && *(checked_types.entry(type_address))
                .or_insert_with(|| has_type_name(memory, type_address, c"_random.Random"))
            && generators.len() < MAX_GENERATOR_COUNT
        {
            generators.extend(read_generator(memory, address + STATE_OFFSET));
        }
    };
    scan_words(memory, mappings, visit)?;
    Ok(generators)
}

fn read_generator(memory: &File, address: u64) -> Option<Generator> {
    // Stacks and frames also hold the type's address.
    Some(Generator {
        seed: Some(read_twister_state(memory, address)?),
        state_ranges: Vec::from_iter(Some(address..address + TWISTER_STATE_LENGTH)),
        ..Generator::default()
    })
}
