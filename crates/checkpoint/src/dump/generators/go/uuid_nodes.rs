//! The random clock sequence and node ID that UUID libraries keep for version 1 UUIDs.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;

use super::program::{LOAD_ADDRESS_OPCODE, Program, read_bytes};
use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT, read_word};
use crate::dump::memory_scan::{scan_ranges, scan_words};
use crate::format::Mapping;

const REFUSAL: &str = "initialization has generated a version 1 UUID with a `Gen` of gofrs/uuid \
    that is not in a package-level variable. Store it in one, or use `uuid.NewV4` or `uuid.NewV7`";
/// The default values of the field `hwAddrFunc`. After 1.2.0, satori's generator has the same layout.
const FUNCTION_NAMES: [&[u8]; 3] = [
    b"github.com/gofrs/uuid.defaultHWAddrFunc\0",
    b"github.com/gofrs/uuid/v5.defaultHWAddrFunc\0",
    b"github.com/satori/go%2euuid.defaultHWAddrFunc\0",
];
/// Of `hwAddrFunc` in a `Gen`. `lastTime` follows it.
const FUNCTION_OFFSET: u64 = 56;
/// Of the word that has the 16-bit clock sequence and the node ID.
const STATE_OFFSET: u64 = 72;
/// Each library with a package-level node ID, and the function that fills it with random bytes.
const NODE_INITIALIZERS: [(&str, &[u8]); 2] = [
    ("google/uuid", b"github.com/google/uuid.setNodeInterface\0"),
    (
        "satori/go.uuid",
        b"github.com/satori/go%2euuid.initHardwareAddr\0",
    ),
];
const NODE_LENGTH: u64 = 6;
/// The methods that use the node ID in satori/go.uuid 1.2.0, with their offsets in a method table.
const SATORI_METHODS: [(&[u8], u64); 2] = [
    (b"github.com/satori/go%2euuid.(*generator).NewV1\0", 24),
    (b"github.com/satori/go%2euuid.(*generator).NewV2\0", 32),
];
/// As `STATE_OFFSET`, in a `generator` of satori/go.uuid 1.2.0. `lastTime` precedes it.
const SATORI_STATE_OFFSET: u64 = 32;

pub(super) fn find_generators(
    memory: &File,
    mappings: &[Mapping],
    program: &Program,
) -> io::Result<Vec<Generator>> {
    let mut generators = find_gofrs_generators(memory, mappings, program)?;
    generators.extend(find_satori_generators(memory, program)?);
    generators.extend(find_node_variables(memory, program));
    Ok(generators)
}

/// Returns `None` if `state` is all zeros, because each worker then fills it on its first use.
fn read_used_state(memory: &File, state: Range<u64>) -> Option<Generator> {
    let seed = read_bytes(memory, &state).filter(|bytes| bytes.iter().any(|byte| *byte != 0))?;
    Some(Generator {
        seed: Some(seed),
        state_ranges: vec![state],
        ..Generator::default()
    })
}

fn find_node_variables(memory: &File, program: &Program) -> impl Iterator<Item = Generator> {
    (NODE_INITIALIZERS.into_iter())
        .filter(|(_, function)| program.has_function(memory, function))
        .filter_map(|(library, function)| {
            match program.find_scalar_operand(memory, function, LOAD_ADDRESS_OPCODE) {
                Some(address) => read_used_state(memory, address..address + NODE_LENGTH),
                None => Some(Generator::create_refusal(format!(
                    "the Go program can generate version 1 UUIDs with a build of {library} whose \
                     node ID has an unknown address. Use version 4 UUIDs"
                ))),
            }
        })
}

/// The only `generator` is in a package-level interface value.
fn find_satori_generators(memory: &File, program: &Program) -> io::Result<Vec<Generator>> {
    let methods: Vec<_> = (SATORI_METHODS.iter())
        .filter_map(|(name, offset)| Some((program.find_function(memory, name)?.start, offset)))
        .collect();
    let mut generators = Vec::new();
    if methods.is_empty() {
        return Ok(generators);
    }
    let variables = program.pointer_variables.clone();
    scan_ranges(memory, variables, |_, [table, pointer]| {
        if program.constants.contains(&table)
            && (methods.iter())
                .any(|(code, offset)| read_word(memory, table + *offset) == Some(*code))
            && let Some(end) = pointer.checked_add(SATORI_STATE_OFFSET + 8)
            && read_word(memory, end - 16).is_some_and(is_uuid_time)
        {
            generators.extend(read_used_state(memory, end - 8..end));
        }
    })?;
    Ok(generators)
}

/// A time counts intervals of 100 ns since 1582, or milliseconds since 1970.
fn is_uuid_time(word: u64) -> bool {
    matches!(word >> 40, 1..4 | 0x1_e000..0x4_0000)
}

fn find_gofrs_generators(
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
        if is_uuid_time(last_time)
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
