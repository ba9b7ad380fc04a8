//! The up to six bytes that `Rand.Read` of math/rand keeps for its next call.

use std::fs::File;
use std::io;

use super::program::{Program, read_bytes};
use crate::dump::generators::{Generator, MAX_GENERATOR_COUNT, read_word};
use crate::dump::memory_scan::scan_words;
use crate::format::Mapping;

const REFUSAL: &str = "during initialization, Go's `Rand.Read` has buffered bytes in a `rand.Rand` \
    that has a custom source or is not in a package-level variable. Use `Read` of crypto/rand";
/// Of `readVal` in a `Rand`, after two interface values for its source.
pub(super) const BUFFER_OFFSET: u64 = 32;
/// Of `PkgPath` in an interface's type descriptor. It points to a flag, a length and the text.
const PACKAGE_PATH_OFFSET: u64 = 48;
const PACKAGE_PATH: &[u8] = b"\x09math/rand";

/// Returns the address of each buffer that is not empty, and its refusal.
pub(super) fn find_refusals(
    memory: &File,
    mappings: &[Mapping],
    program: &Program,
) -> io::Result<Vec<(u64, Generator)>> {
    let mut refusals = Vec::new();
    let visit = |address, [table, source, table64, source64, buffer, length]: [u64; 6]| {
        if (1..7).contains(&length)
            && buffer >> (8 * length + 8) == 0
            && (source64 == source || (table64, source64) == (0, 0))
            && program.constants.contains(&table)
            && read_package_path(memory, table).is_some_and(|path| path == PACKAGE_PATH)
            && refusals.len() < MAX_GENERATOR_COUNT
        {
            let generator = Generator {
                seed: Some(buffer.to_le_bytes().into()),
                ..Generator::create_refusal(REFUSAL)
            };
            refusals.push((address + BUFFER_OFFSET, generator));
        }
    };
    scan_words(memory, mappings, visit)?;
    Ok(refusals)
}

/// Returns the start of the path of the package that declares the interface of a method table.
fn read_package_path(memory: &File, table: u64) -> Option<Vec<u8>> {
    let interface = read_word(memory, table)?;
    let start = read_word(memory, interface.checked_add(PACKAGE_PATH_OFFSET)?)?.checked_add(1)?;
    read_bytes(
        memory,
        &(start..start.checked_add(PACKAGE_PATH.len() as u64)?),
    )
}
