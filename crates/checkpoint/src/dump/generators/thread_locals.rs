//! Finds each thread's copy of a thread-local variable, in any module that has its symbols.

use std::fs::File;

use object::elf::{PT_TLS, R_X86_64_DTPMOD64};
use object::read::elf::ProgramHeader;
use object::{Object, ObjectSymbol, RelocationFlags, RelocationTarget, SymbolKind};

use super::read_word;
use crate::dump::modules::{ModuleFile, ModuleIndex, Modules};
use crate::format::Thread;

const GLIBC_PREFIXES: [&str; 2] = ["libc.so.6", "libc-2."];

/// Returns the addresses of the variables of `length` bytes whose symbol contains one of `names`.
pub(super) fn list_addresses(
    memory: &File,
    modules: &Modules,
    threads: &[Thread],
    names: &[&str],
    length: u64,
) -> Vec<u64> {
    let list_in_module = |module| {
        modules.inspect_file(module, |file| {
            let block_length = compute_block_length(file)?;
            let variables = Vec::from_iter(file.symbols().filter(|symbol| {
                (symbol.kind(), symbol.size()) == (SymbolKind::Tls, length)
                    && (symbol.name())
                        .is_ok_and(|text| names.iter().any(|name| text.contains(name)))
            }));
            variables.first()?;
            let blocks = match modules.is_executable(module) {
                // An executable's block ends at the thread pointer.
                true => Vec::from_iter(
                    threads
                        .iter()
                        .map(|thread| thread.fs_base.wrapping_sub(block_length)),
                ),
                false => list_library_blocks(memory, modules, module, file, threads)?,
            };
            Some(Vec::from_iter(blocks.iter().flat_map(|block| {
                variables
                    .iter()
                    .map(|symbol| block.wrapping_add(symbol.address()))
            })))
        })
    };
    modules
        .list_all_modules()
        .filter_map(list_in_module)
        .flatten()
        .collect()
}

fn compute_block_length(file: &ModuleFile) -> Option<u64> {
    let endian = file.endian();
    let segment =
        (file.elf_program_headers().iter()).find(|segment| segment.p_type(endian) == PT_TLS)?;
    let address = segment.p_vaddr(endian);
    let end = (address.checked_add(segment.p_memsz(endian))?)
        .checked_next_multiple_of(segment.p_align(endian).max(1))?;
    Some(end - address)
}

/// The second word at a thread pointer is the address of a table of blocks, by module ID. The loader
/// has stored that ID at the library's relocation without a symbol.
fn list_library_blocks(
    memory: &File,
    modules: &Modules,
    module: ModuleIndex,
    file: &ModuleFile,
    threads: &[Thread],
) -> Option<Vec<u64>> {
    let (offset, _) = file.dynamic_relocations()?.find(|(_, relocation)| {
        relocation.flags()
            == RelocationFlags::Elf {
                r_type: R_X86_64_DTPMOD64,
            }
            && relocation.target() == RelocationTarget::Absolute
    })?;
    let module_id = read_word(
        memory,
        modules.read_load_bias(module, file)?.wrapping_add(offset),
    )?;
    let is_glibc = modules
        .list_all_modules()
        .any(|module| modules.has_name_prefix(module, &GLIBC_PREFIXES));
    // The highest ID is in entry -1 of glibc's table, and in entry 0 of musl's.
    let (entry_length, max_id_offset) = if is_glibc { (16, -16) } else { (8, 0) };
    let find_block = |thread: &Thread| {
        let table = read_word(memory, thread.fs_base.wrapping_add(8))?;
        read_word(memory, table.wrapping_add_signed(max_id_offset))
            .filter(|max_id| module_id <= *max_id)?;
        let block = read_word(
            memory,
            table.wrapping_add(module_id.wrapping_mul(entry_length)),
        );
        // The block is allocated on the thread's first access.
        block.filter(|block| ![0, u64::MAX].contains(block))
    };
    Some(threads.iter().filter_map(find_block).collect())
}
