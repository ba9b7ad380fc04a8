//! Refuses a program whose workers could advance a `rand.PCG` that [`super::sources`] does not find.
//!
//! A PCG's 16 bytes have no type in memory, and only a `rand.Source` value identifies them. So all
//! calls must go through such values, and only package initializers may create them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use super::method_tables::{PCG_METHOD, SourceType};
use super::program::{Program, read_bytes};
use crate::dump::generators::{Generator, read_word};
use crate::dump::memory_scan::{scan_ranges, scan_words};
use crate::dump::modules::Modules;
use crate::format::Mapping;

const REFUSAL: &str = "the Go program can use a `rand.PCG` that a restore cannot find. Use \
    `rand.NewChaCha8` or the top-level functions of math/rand/v2 instead, or use the PCG only \
    through a package-level `var generator = rand.New(rand.NewPCG(...))`";
/// The low word of the multiplier, which is an operand wherever `Uint64` is inlined.
const MULTIPLIER: [u8; 8] = 0x4385_df64_9fcc_f645_u64.to_le_bytes();
/// In a method table.
const FIRST_METHOD_OFFSET: u64 = 24;
/// `Uint64` calls this in a build without inlining.
const STEP_METHOD: &str = "math/rand/v2.(*PCG).next";

pub(super) fn find_refusal(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
    program: &Program,
    tables: &BTreeMap<u64, SourceType>,
) -> io::Result<Option<Generator>> {
    let tables = Vec::from_iter(
        (tables.keys().copied()).filter(|address| tables[address] == SourceType::Pcg),
    );
    let descriptor = (tables.first()).and_then(|table| read_word(memory, table + 8));
    let method = (program.find_function(memory, PCG_METHOD)).map(|code| code.start);
    let step = (program.find_function(memory, STEP_METHOD)).map(|code| code.start);
    let targets = Vec::from_iter(
        [descriptor, method, step]
            .into_iter()
            .flatten()
            .chain(tables.clone()),
    );
    if let Some(name) = find_using_function(memory, program, &targets) {
        let message = format!("{REFUSAL}. The use is in {}", name.escape_debug());
        return Ok(Some(Generator::create_refusal(message)));
    }
    let Some(method) = method else {
        return Ok(None);
    };
    // A type assertion can turn an `any` into a `rand.Source`.
    let mut is_refused = descriptor.is_none();
    scan_words(memory, mappings, |_, [type_address, pointer]| {
        is_refused |=
            Some(type_address) == descriptor && modules.has_access(pointer, libc::PROT_WRITE);
    })?;
    is_refused |= has_indirect_reference(memory, program, method, &tables)?;
    Ok(is_refused.then(|| Generator::create_refusal(REFUSAL)))
}

/// Returns the name of a function that can run in a worker, and that inlines the generator or
/// refers to one of the addresses in `targets`.
fn find_using_function(memory: &File, program: &Program, targets: &[u64]) -> Option<String> {
    let mut functions = program.list_functions(memory)?.into_iter();
    let (name, _) = functions.find(|(name, range)| {
        if name == PCG_METHOD || name == STEP_METHOD || is_package_initializer(name) {
            return false;
        }
        let code = read_bytes(memory, range).unwrap_or_default();
        (0..code.len()).any(|offset| {
            code[offset..].starts_with(&MULTIPLIER)
                || decode_target(&code, range.start, offset)
                    .is_some_and(|target| targets.contains(&target))
        })
    })?;
    Some(name)
}

/// Returns false for an initializer's closures, and for a method named `init`.
fn is_package_initializer(function_name: &str) -> bool {
    let base_name = function_name.rsplit('/').next().unwrap_or_default();
    match Vec::from_iter(base_name.split('.'))[..] {
        [_, "init"] => true,
        [_, "init", index] | [_, "map", "init", index] => index.parse::<u32>().is_ok(),
        _ => false,
    }
}

/// Returns the target of the call, jump or address computation at `offset`.
fn decode_target(code: &[u8], code_address: u64, offset: usize) -> Option<u64> {
    let operand_offset = match code[offset..] {
        [0xe8 | 0xe9, ..] => offset + 1,
        [0x48 | 0x4c, 0x8d, mode, ..] if mode & 0xc7 == 5 => offset + 3,
        _ => return None,
    };
    let displacement = i32::from_le_bytes(*code[operand_offset..].first_chunk()?);
    (code_address + operand_offset as u64 + 4).checked_add_signed(displacement.into())
}

/// Returns whether a constant other than `tables`, such as the dictionary of a generic function,
/// points to `method` or to one of `tables`.
fn has_indirect_reference(
    memory: &File,
    program: &Program,
    method: u64,
    tables: &[u64],
) -> io::Result<bool> {
    let mut has_reference = false;
    scan_ranges(
        memory,
        [program.read_only_data.clone()],
        |address, [word]| {
            has_reference |= tables.contains(&word)
                || word == method && !tables.contains(&address.wrapping_sub(FIRST_METHOD_OFFSET));
        },
    )?;
    Ok(has_reference)
}
