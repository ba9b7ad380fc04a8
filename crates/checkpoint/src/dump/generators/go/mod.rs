//! Go's generators. Its runtime has no at-fork handler and no call that reseeds.

mod chacha8;
mod fibonacci;
mod id_libraries;
mod method_tables;
mod nuid;
mod object_ids;
mod pcg_variables;
mod program;
mod read_buffers;
mod sources;
mod uuid_nodes;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use self::method_tables::{PCG_METHOD, SourceType, find_source_tables};
use self::program::Program;
pub(in crate::dump) use self::program::is_supported_program;
use super::Generator;
use crate::dump::modules::Modules;
use crate::format::Mapping;

/// 73 years. The runtime adds it to the monotonic time, which must not overflow.
const DISABLED_PERIOD_NS: u64 = 1 << 61;
/// That of the first thread, and the one that seeds new threads.
const MIN_RUNTIME_GENERATOR_COUNT: usize = 2;
const LAYOUT_REFUSAL: &str = "the process has a Go runtime with an unknown layout";

/// Yields `None` for a program whose `moduledata` is not found.
fn list_programs(memory: &File, modules: &Modules) -> impl Iterator<Item = Option<Program>> {
    (modules.list_all_modules())
        .filter(|module| is_supported_program(modules, *module))
        .map(|module| Program::find_in_module(memory, modules, module))
}

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
) -> io::Result<Vec<Generator>> {
    let Some(programs) = list_programs(memory, modules).collect::<Option<Vec<_>>>() else {
        return Ok(vec![Generator::create_refusal(LAYOUT_REFUSAL)]);
    };
    if programs.is_empty() {
        return Ok(Vec::new());
    }
    let mut generators = chacha8::find_generators(memory, mappings)?;
    if generators.len() < MIN_RUNTIME_GENERATOR_COUNT * programs.len() {
        generators.push(Generator::create_refusal(LAYOUT_REFUSAL));
    }
    let mut refusals = BTreeMap::new();
    for program in &programs {
        generators.extend(id_libraries::find_refusals(memory, program));
        generators.extend(uuid_nodes::find_generators(memory, mappings, program)?);
        generators.extend(nuid::find_generators(memory, mappings, program)?);
        generators.extend(object_ids::find_generators(memory, program));
        let tables = find_source_tables(memory, modules, mappings, program)?;
        generators.extend(sources::find_generators(
            memory, modules, mappings, program, &tables,
        )?);
        let pcg_addresses: Vec<_> = (tables.into_iter())
            .filter_map(|(address, source_type)| {
                (source_type == SourceType::Pcg).then_some(address)
            })
            .chain(
                program
                    .find_function(memory, PCG_METHOD)
                    .map(|code| code.start),
            )
            .collect();
        refusals.extend(pcg_variables::find_refusals(
            memory,
            modules,
            program,
            &pcg_addresses,
        ));
        refusals.extend(read_buffers::find_refusals(memory, mappings, program)?);
    }
    for range in generators
        .iter()
        .flat_map(|generator| &generator.state_ranges)
    {
        refusals.remove(&range.start);
    }
    generators.extend(refusals.into_values());
    Ok(generators)
}

/// The monotonic clock includes the image's age, so each worker would start with a collection.
pub(in crate::dump) fn disable_forced_collections(
    memory: &File,
    modules: &Modules,
) -> io::Result<()> {
    for program in list_programs(memory, modules).flatten() {
        if let Some(address) = program.find_forced_collection_period(memory)
            && !clonesafe_faults::is_injected("keep_forced_collection")
        {
            memory.write_all_at(&DISABLED_PERIOD_NS.to_le_bytes(), address)?;
        }
    }
    Ok(())
}
