//! Finds the static generators that a library seeds on their first use.
//!
//! Their state is a few words, so nothing but a symbol identifies them. A variable that gets back its
//! value from the ELF file is seeded again in each worker, by the library and whatever its layout is.

use std::fs::File;
use std::os::unix::fs::FileExt;

use object::{Object, ObjectSection, ObjectSymbol, SymbolKind};

use super::Generator;
use crate::dump::modules::{ModuleFile, Modules};

/// The parts of each mangled name, and whether the program can choose the variable's seed.
const VARIABLES: [([&str; 2], bool); 5] = [
    (["4bson3oid", "14gen_process_id3BUF"], false),
    (["4bson3oid", "11OID_COUNTER"], false),
    (["3xid9generator3get", "8INSTANCE"], false),
    (["11polars_core", "23POLARS_GLOBAL_RNG_STATE"], true),
    // The guard of a local static in C++.
    (["_ZGVZN5arrow", "8seed_gen"], false),
];
const MAX_VARIABLE_LENGTH: u64 = 128;
/// Each crate with the message and the source file of a panic that only its code for a new ID has.
const ID_CRATES: [(&str, [&[u8]; 2]); 2] = [
    ("bson", [b"system clock is before 1970", b"/src/oid.rs"]),
    ("xid", [b"Clock may have gone backwards", b"/xid-"]),
];

pub(super) fn find_generators(memory: &File, modules: &Modules) -> Vec<Generator> {
    let find_in_module = |module| {
        modules.inspect_file(module, |file| {
            let load_bias = modules.read_load_bias(module, file)?;
            let variables = file.symbols().filter(|symbol| {
                symbol.kind() == SymbolKind::Data
                    && (1..=MAX_VARIABLE_LENGTH).contains(&symbol.size())
            });
            Some(Vec::from_iter(variables.filter_map(|symbol| {
                let name = symbol.name().ok()?;
                let (_, has_chosen_seed) = (VARIABLES.into_iter())
                    .find(|(parts, _)| parts.iter().all(|part| name.contains(part)))?;
                let initial_value = read_initial_value(file, &symbol, load_bias)?;
                let address = load_bias.wrapping_add(symbol.address());
                let mut value = initial_value.clone();
                memory.read_exact_at(&mut value, address).ok()?;
                (value != initial_value).then(|| Generator {
                    seed: has_chosen_seed.then(|| select_state_words(&value)),
                    initial_value: Some((address, initial_value)),
                    ..Generator::default()
                })
            })))
        })
    };
    let modules = modules.list_all_modules();
    modules.filter_map(find_in_module).flatten().collect()
}

/// Returns a refusal if the executable is stripped and can create the IDs of one of [`ID_CRATES`].
/// A library does not count: its user cannot rebuild it, and it may only link the crate.
pub(super) fn find_stripped_crates(modules: &Modules) -> Option<Generator> {
    modules.list_modules(&[]).pop().and_then(|module| {
        modules.inspect_file(module, |file| file.symbols().next().is_none().then_some(()))?;
        let mut crates = ID_CRATES.into_iter();
        let (name, _) = crates.find(|(_, constants)| modules.has_constants(module, constants))?;
        let path = modules.find_path(modules.get_first_area(module).start);
        let refusal = format!(
            "{path} creates IDs with the `{name}` crate and has no symbol table, without which a \
             restore cannot reseed that crate. Keep the symbol table: `strip = \"debuginfo\"` in Cargo"
        );
        Some(Generator::create_refusal(refusal))
    })
}

/// Omits the words of the variable's locks. Each is a small 32-bit number, and then padding that
/// differs between initializations.
fn select_state_words(value: &[u8]) -> Vec<u8> {
    let words = value.as_chunks::<8>().0.iter();
    let state_words = words.filter(|word| word[1..4] != [0; 3]);
    state_words.flatten().copied().collect()
}

/// Returns the bytes of `symbol` after relocation. Its only pointer is to the function that seeds it.
fn read_initial_value<'a>(
    file: &ModuleFile,
    symbol: &impl ObjectSymbol<'a>,
    load_bias: u64,
) -> Option<Vec<u8>> {
    let section = file.section_by_index(symbol.section_index()?).ok()?;
    let mut value = match section.data_range(symbol.address(), symbol.size()).ok()? {
        Some(bytes) => bytes.to_vec(),
        None => return Some(vec![0; symbol.size().try_into().ok()?]),
    };
    let code = file.section_by_name(".text")?;
    for (word, address) in (value.as_chunks_mut().0.iter_mut()).zip((symbol.address()..).step_by(8))
    {
        // A packed relocation has no entry here, and its addend is in the word.
        let mut relocations = file.dynamic_relocations().into_iter().flatten();
        let target = match relocations.find(|relocation| relocation.0 == address) {
            Some((_, relocation)) => relocation.addend().cast_unsigned(),
            None => u64::from_le_bytes(*word),
        };
        if target.wrapping_sub(code.address()) < code.size() {
            *word = load_bias.wrapping_add(target).to_le_bytes();
        }
    }
    Some(value)
}
