//! Finds the C library's generators in a static executable that has no symbols.
//!
//! The file holds each generator's initial state or its code, and so gives its address. A
//! program can have its own copy of one, so a constant seed is kept.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use memchr::memmem;
use object::{Object, ObjectSection};

use super::Generator;
use crate::dump::memory_scan::scan_ranges;
use crate::dump::modules::{ModuleFile, Modules};

/// The 31 words of `random`.
const RANDOM_STATE_LENGTH: u64 = 124;
const RAND48_STATE_LENGTH: u64 = 6;
/// The first words of a state's initial value, and the state's length.
const INITIAL_STATES: [([u32; 4], u64); 3] = [
    // `random` in glibc, where it is also `rand`.
    (
        [0x9915_39b1, 0x16a5_bce3, 0x6774_a4cd, 0x3e01_511e],
        RANDOM_STATE_LENGTH,
    ),
    // `random` in musl.
    (
        [0x5851_f42d, 0xc0b1_8ccf, 0xcbb5_f646, 0xc703_3129],
        RANDOM_STATE_LENGTH,
    ),
    // `drand48` in musl, with the multiplier and the addend after the state.
    ([0, 0xe66d_0000, 0x0005_deec, 0xb], RAND48_STATE_LENGTH),
];
/// `movabs rax, 6364136223846793005; imul rax, [rip + ...]`, which start musl's `rand`.
const RAND_PREFIX: &[u8] = b"\x48\xb8\x2d\x7f\x95\x4c\x2d\xf4\x51\x58\x48\x0f\xaf\x05";
/// `shr rax, 33; ret`, which end it after an addition and a store.
const RAND_SUFFIX: &[u8] = b"\x48\xc1\xe8\x21\xc3";
const MAX_RAND_LENGTH: usize = 34;
/// In glibc's `drand48_data`, these follow the state and its previous value once it has been used.
const RAND48_ADDEND_AND_FLAG: u64 = 0x0001_000b;
const RAND48_MULTIPLIER: u64 = 0x5_deec_e66d;

pub(super) fn find_generators(memory: &File, modules: &Modules) -> io::Result<Vec<Generator>> {
    let Some(executable) = modules.list_modules(&[]).pop() else {
        return Ok(Vec::new());
    };
    let state_ranges = modules.inspect_file(executable, |file| {
        if file.symbols().next().is_some() || file.section_by_name(".interp").is_some() {
            return None;
        }
        let load_bias = modules.read_load_bias(executable, file)?;
        let states = list_initial_states(file)?.into_iter();
        let states = states.chain(find_rand_state(file));
        Some(Vec::from_iter(states.filter_map(|(address, length)| {
            let start = load_bias.wrapping_add(address);
            (modules.has_access(start, libc::PROT_WRITE)).then(|| start..start + length)
        })))
    });
    let Some(mut state_ranges) = state_ranges else {
        return Ok(Vec::new());
    };
    let visit = |address, [_, constants, multiplier]: [u64; 3]| {
        if (constants >> 32, multiplier) == (RAND48_ADDEND_AND_FLAG, RAND48_MULTIPLIER) {
            state_ranges.push(address..address + RAND48_STATE_LENGTH);
        }
    };
    scan_ranges(memory, modules.list_data_ranges(executable), visit)?;
    let generators = state_ranges.into_iter().filter_map(|range| {
        let mut state = vec![0; (range.end - range.start).try_into().ok()?];
        memory.read_exact_at(&mut state, range.start).ok()?;
        Some(Generator {
            seed: Some(state),
            state_ranges: vec![range],
            ..Generator::default()
        })
    });
    Ok(generators.collect())
}

/// Returns each state's address in the file, and its length.
fn list_initial_states(file: &ModuleFile) -> Option<Vec<(u64, u64)>> {
    let section = file.section_by_name(".data")?;
    let data = section.data().ok()?;
    let find_state = |(words, length): ([u32; 4], u64)| {
        let offset = memmem::find(data, words.map(u32::to_le_bytes).as_flattened())?;
        Some((section.address().wrapping_add(offset as u64), length))
    };
    Some(INITIAL_STATES.into_iter().filter_map(find_state).collect())
}

/// As [`list_initial_states`], for the word of musl's `rand`, whose initial value is 0.
fn find_rand_state(file: &ModuleFile) -> Option<(u64, u64)> {
    let section = file.section_by_name(".text")?;
    let code = section.data().ok()?;
    // The linker puts the C library after the program's own code.
    memmem::rfind_iter(code, RAND_PREFIX).find_map(|offset| {
        let function = code.get(offset..offset + MAX_RAND_LENGTH)?;
        memmem::find(function, RAND_SUFFIX)?;
        let displacement = i32::from_le_bytes(*function[RAND_PREFIX.len()..].first_chunk()?);
        let end_offset = offset + RAND_PREFIX.len() + size_of::<i32>();
        let end_address = section.address().wrapping_add(end_offset as u64);
        Some((end_address.wrapping_add_signed(displacement.into()), 8))
    })
}
