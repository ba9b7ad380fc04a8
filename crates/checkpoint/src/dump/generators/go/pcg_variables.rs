//! A `rand.PCG` in a package-level variable, which no interface value has to point to.
//!
//! Its 16 bytes have no type in memory, so only the code shows it: an instruction refers to the
//! variable next to one that calls the generator or converts it to a `rand.Source`. That is not
//! proof, so such a variable is refused and never overwritten.

use std::collections::BTreeSet;
use std::fs::File;

use super::program::{LOAD_ADDRESS_OPCODE, LOAD_OPCODE, Program, decode_reference, read_bytes};
use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT, read_word};
use crate::dump::modules::Modules;

const REFUSAL: &str = "initialization has seeded a Go `rand.PCG` that no `rand.Rand` holds. Store \
    `rand.New(pcg)` in a package-level variable";
/// In bytes of code. An allocation can separate a load from its use.
const MAX_DISTANCE_BEFORE: usize = 48;
const MAX_DISTANCE_AFTER: usize = 24;
/// The low word of the multiplier, which is an operand wherever `Uint64` is inlined.
const MULTIPLIER: [u8; 8] = 0x4385_df64_9fcc_f645_u64.to_le_bytes();

/// Returns the address of each state, and its refusal. `pcg_addresses` are those of the type's
/// method tables and of its `Uint64`.
pub(super) fn find_refusals(
    memory: &File,
    modules: &Modules,
    program: &Program,
    pcg_addresses: &[u64],
) -> Vec<(u64, Generator)> {
    let code = read_bytes(memory, &program.code).unwrap_or_default();
    let mut addresses = BTreeSet::new();
    let decode_at = |offset| decode_reference(&code, program.code.start, offset);
    for offset in 0..code.len() {
        let is_inlined = code[offset..].starts_with(&MULTIPLIER);
        if !is_inlined
            && !decode_at(offset).is_some_and(|(_, target)| pcg_addresses.contains(&target))
        {
            continue;
        }
        let offsets = offset.saturating_sub(MAX_DISTANCE_BEFORE)..offset + MAX_DISTANCE_AFTER;
        let references: Vec<_> = offsets.filter_map(decode_at).collect();
        for &(opcode, variable) in &references {
            let loads_both_words = is_inlined && references.contains(&(opcode, variable + 8));
            match (opcode, loads_both_words) {
                (LOAD_OPCODE, false) => addresses.extend(read_word(memory, variable)),
                (LOAD_OPCODE | LOAD_ADDRESS_OPCODE, _) => addresses.extend([variable]),
                _ => {}
            }
        }
    }
    let create_refusal = |address: u64| {
        let words = [read_word(memory, address)?, read_word(memory, address + 8)?];
        let generator = Generator {
            seed: Some(words.map(u64::to_le_bytes).concat()),
            ..Generator::create_refusal(REFUSAL)
        };
        let has_pointer = (words.iter()).any(|word| modules.has_access(*word, libc::PROT_READ));
        (!has_pointer).then_some((address, generator))
    };
    (addresses.into_iter())
        .filter(|address| address % 8 == 0 && modules.has_access(*address, libc::PROT_WRITE))
        .filter_map(create_refusal)
        .take(MAX_GENERATOR_COUNT)
        .collect()
}
