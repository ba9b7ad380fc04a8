//! Finds the objects of a polymorphic C++ class by its run-time type information, which stripping keeps.

use std::fs::File;
use std::io;
use std::ops::Range;

use memchr::memmem;
use object::{Object, ObjectSection};

use crate::dump::generators::MAX_GENERATOR_COUNT;
use crate::dump::memory_scan::{scan_ranges, scan_words};
use crate::dump::modules::{ModuleIndex, Modules};
use crate::format::Mapping;

/// Returns each address that holds the vtable pointer of one of `mangled_names`. The executable or a
/// library with one of `library_prefixes` defines those. A freed object or a stack can hold one too.
pub(super) fn find_objects(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
    library_prefixes: &[&str],
    mangled_names: &[&str],
) -> io::Result<Vec<u64>> {
    let mut vtable_addresses = Vec::new();
    for module in modules.list_modules(library_prefixes) {
        let Some((name_addresses, range)) = find_names(modules, module, mangled_names) else {
            continue;
        };
        let mut type_addresses = Vec::new();
        scan_ranges(memory, [range.clone()], |address, [_, name_address]| {
            if name_addresses.contains(&name_address) && type_addresses.len() < mangled_names.len()
            {
                type_addresses.push(address);
            }
        })?;
        // An object points behind its vtable's offset to the top and its `type_info`.
        scan_ranges(memory, [range], |address, [offset, type_address]| {
            let index = type_addresses
                .iter()
                .position(|known| (0, *known) == (offset, type_address));
            if let Some(index) = index {
                type_addresses.swap_remove(index);
                vtable_addresses.push(address + 16);
            }
        })?;
    }
    let mut addresses = Vec::new();
    if !vtable_addresses.is_empty() {
        scan_words(memory, mappings, |address, [word]| {
            if vtable_addresses.contains(&word) && addresses.len() < MAX_GENERATOR_COUNT {
                addresses.push(address);
            }
        })?;
    }
    Ok(addresses)
}

/// Returns the addresses of those of `names` that `module` has, and the section with its vtables.
fn find_names(
    modules: &Modules,
    module: ModuleIndex,
    names: &[&str],
) -> Option<(Vec<u64>, Range<u64>)> {
    modules.inspect_file(module, |file| {
        let load_bias = modules.read_load_bias(module, file)?;
        let strings = file.section_by_name(".rodata")?;
        let (data, address) = (
            strings.data().ok()?,
            load_bias.wrapping_add(strings.address()),
        );
        let offsets = names
            .iter()
            .filter_map(|name| memmem::find(data, format!("{name}\0").as_bytes()));
        let addresses = Vec::from_iter(offsets.map(|offset| address.wrapping_add(offset as u64)));
        addresses.first()?;
        let tables = file.section_by_name(".data.rel.ro")?;
        let start = load_bias.wrapping_add(tables.address());
        Some((addresses, start..start.checked_add(tables.size() / 8 * 8)?))
    })
}
