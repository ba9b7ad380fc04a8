//! The random clock sequence and node ID that a `Gen` of `gofrs/uuid` keeps for version 1 UUIDs.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use super::program::Program;
use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT, read_word};
use crate::dump::memory_scan::{scan_ranges, scan_words};
use crate::format::Mapping;

const REFUSAL: &str = "initialization has generated a version 1 UUID with a `Gen` of gofrs/uuid \
    that is not in a package-level variable. Store it in one, or use `uuid.NewV4` or `uuid.NewV7`";
/// The default values of the field `hwAddrFunc`.
const FUNCTION_NAMES: [&[u8]; 2] = [
    b"github.com/gofrs/uuid.defaultHWAddrFunc\0",
    b"github.com/gofrs/uuid/v5.defaultHWAddrFunc\0",
];
/// Of `hwAddrFunc` in a `Gen`. `lastTime` follows it.
const FUNCTION_OFFSET: u64 = 56;
/// Of the word that has the 16-bit clock sequence and the node ID.
const STATE_OFFSET: u64 = 72;

pub(super) fn find_generators(
    memory: &File,
    mappings: &[Mapping],
    program: &Program,
) -> io::Result<Vec<Generator>> {
    let code_addresses: Vec<_> = (FUNCTION_NAMES.iter())
        .filter_map(|name| Some(program.find_function(memory, name)?.start))
        .collect();
    if code_addresses.is_empty() {
        return Ok(Vec::new());
    }
    let mut generators = BTreeMap::new();
    scan_words(memory, mappings, |address, [function, last_time, state]| {
        // A time counts intervals of 100 ns since 1582, or milliseconds since 1970.
        if matches!(last_time >> 40, 1..4 | 0x1_e000..0x4_0000)
            && state >> 16 & 1 == 1
            && program.constants.contains(&function)
            && read_word(memory, function).is_some_and(|code| code_addresses.contains(&code))
            && generators.len() < MAX_GENERATOR_COUNT
        {
            let generator = Generator {
                seed: Some(state.to_le_bytes().into()),
                ..Generator::create_refusal(REFUSAL)
            };
            generators.insert(address - FUNCTION_OFFSET, generator);
        }
    })?;
    scan_ranges(
        memory,
        program.pointer_variables.clone(),
        |address, [word]| {
            for start in [address, word] {
                if let Some(generator) = generators.get_mut(&start)
                    && generator.refusal.take().is_some()
                {
                    (generator.state_ranges).push(start + STATE_OFFSET..start + STATE_OFFSET + 8);
                }
            }
        },
    )?;
    Ok(generators.into_values().collect())
}
