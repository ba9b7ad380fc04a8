//! Finds PyTorch's default generator and every `torch.Generator`.
//!
//! Python's garbage collector tracks none of them, and `manual_seed` uses only 32 bits of its seed.

use std::fs::File;
use std::io;

use super::cpp_objects::find_objects;
use crate::dump::generators::{Generator, TWISTER_STATE_LENGTH, read_twister_state, read_word};
use crate::dump::modules::Modules;
use crate::format::Mapping;

const CLASS_NAME: &str = "N2at16CPUGeneratorImplE";
/// The offsets of `mt19937_data_pod`, which depend on the size of the base class.
const ENGINE_OFFSETS: [u64; 3] = [72, 80, 88];
/// The offset of the state in the engine. It follows `seed_`, `left_`, `seeded_` and `next_`.
const STATE_OFFSET: u64 = 20;
/// An optional `float` and an optional `double`, which follow the engine.
const CACHED_NORMALS_LENGTH: usize = 24;
const REFUSAL: &str = "the generators of this build of PyTorch have an unknown layout, so a restore \
    cannot reseed them. Call `set_state` on each in an after-restore hook";

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
) -> io::Result<Vec<Generator>> {
    let objects = find_objects(memory, modules, mappings, &["libtorch_cpu"], &[CLASS_NAME])?;
    let mut generators = Vec::from_iter(objects.into_iter().filter_map(|address| {
        // In a freed object, the reference count is 0.
        read_word(memory, address + 8).filter(|count| count & u64::from(u32::MAX) != 0)?;
        ENGINE_OFFSETS
            .iter()
            .find_map(|offset| read_engine(memory, address + offset))
    }));
    // `import torch` creates the default generator.
    let is_python_binding = |module| modules.has_name_prefix(module, &["libtorch_python"]);
    if generators.is_empty() && modules.list_all_modules().any(is_python_binding) {
        generators.push(Generator::create_refusal(REFUSAL));
    }
    Ok(generators)
}

fn read_engine(memory: &File, address: u64) -> Option<Generator> {
    let [left_low, left_high, 0, 0, 1, ..] = read_word(memory, address + 8)?.to_le_bytes() else {
        return None;
    };
    let left_count = u64::from(u16::from_le_bytes([left_low, left_high]));
    let state_range = address + STATE_OFFSET..address + STATE_OFFSET + TWISTER_STATE_LENGTH;
    read_twister_state(memory, state_range.start)?;
    (1..=TWISTER_STATE_LENGTH / 4)
        .contains(&left_count)
        .then(|| Generator {
            initial_value: Some((
                state_range.end.next_multiple_of(8),
                vec![0; CACHED_NORMALS_LENGTH],
            )),
            state_ranges: vec![address..address + 8, state_range],
            ..Generator::default()
        })
}
