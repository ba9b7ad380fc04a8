//! Reads a Go program's version and its function table, which stripping keeps.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;

use object::{Object, ObjectSection};

use crate::dump::generators::read_word;
use crate::dump::memory_scan::scan_ranges;
use crate::dump::modules::{ModuleIndex, Modules};

/// The minor versions whose generators have the known layouts.
const SUPPORTED_VERSIONS: RangeInclusive<u32> = 22..=26;
/// Of the version in `.go.buildinfo`, after the header and the length.
const VERSION_OFFSET: usize = 33;
/// The start of `pcHeader` on x86-64.
const TABLE_HEADER: u64 = 0x0801_0000_ffff_fff1;
const MAX_TABLE_LENGTH: u64 = 256 << 20;
const FORCED_COLLECTION_PERIOD_NS: u64 = 120_000_000_000;
const CALL_OPCODE: u8 = 0xe8;
pub(super) const LOAD_OPCODE: u8 = 0x8b;
pub(super) const LOAD_ADDRESS_OPCODE: u8 = 0x8d;

pub(in crate::dump) fn is_supported_program(modules: &Modules, module: ModuleIndex) -> bool {
    let minor_version = modules.inspect_file(module, |file| {
        let content = file.section_by_name(".go.buildinfo")?.data().ok()?;
        let version = content.get(VERSION_OFFSET..)?.strip_prefix(b"go1.")?;
        str::from_utf8(version.get(..2)?).ok()?.parse().ok()
    });
    minor_version.is_some_and(|version| SUPPORTED_VERSIONS.contains(&version))
}

/// The parts of a `runtime.moduledata`.
pub(super) struct Program {
    function_names: Range<u64>,
    /// Starts with a pair of 32-bit offsets for each function: of its code, and of its record.
    function_table: Range<u64>,
    function_count: u64,
    pub code: Range<u64>,
    /// The code and the constants, among them the method tables.
    pub constants: Range<u64>,
    /// The package-level variables that have an initial value and no pointer.
    pub scalar_variables: Range<u64>,
    /// The package-level variables that have pointers, with and without an initial value.
    pub pointer_variables: [Range<u64>; 2],
    /// The package-level variables that have neither an initial value nor a pointer.
    zeroed_scalar_variables: Range<u64>,
}

impl Program {
    pub fn find_in_module(memory: &File, modules: &Modules, module: ModuleIndex) -> Option<Self> {
        let mut program = None;
        let visit = |_, words: [u64; 32]| {
            // The header's address is followed by six slices whose capacity is their length.
            let is_slice = |slice: &[u64]| slice[0] > words[0] && slice[1] == slice[2];
            if words[1..19].chunks(3).all(is_slice)
                && read_word(memory, words[0]) == Some(TABLE_HEADER)
            {
                let align_range = |start: u64, end: u64| start / 8 * 8..end.max(start) / 8 * 8;
                program = Some(Self {
                    function_names: words[1]..words[1].saturating_add(words[2]),
                    function_table: words[13]..words[13].saturating_add(words[14]),
                    function_count: words[17],
                    code: words[22]..words[23],
                    constants: modules.get_first_area(module).start..words[24],
                    scalar_variables: align_range(words[24], words[25]),
                    pointer_variables: [26, 28]
                        .map(|index| align_range(words[index], words[index + 1])),
                    zeroed_scalar_variables: words[30]..words[31],
                });
            }
        };
        scan_ranges(memory, modules.list_data_ranges(module), visit).ok()?;
        program
    }

    /// Returns the address of `runtime.forcegcperiod`, from the instruction that compares with it.
    pub fn find_forced_collection_period(&self, memory: &File) -> Option<u64> {
        let code_range = self.find_function(memory, b"runtime.gcTrigger.test\0")?;
        let code = read_bytes(memory, &code_range)?;
        let mut operands = code.array_windows().zip(code_range.start + 4..);
        operands.find_map(|(displacement, instruction_end)| {
            let displacement = i32::from_le_bytes(*displacement);
            let address = instruction_end.checked_add_signed(displacement.into())?;
            (read_word(memory, address)? == FORCED_COLLECTION_PERIOD_NS).then_some(address)
        })
    }

    /// Has each function that the linker has kept, also an inlined one, with a NUL after each name.
    pub fn read_function_names(&self, memory: &File) -> Option<Vec<u8>> {
        read_bytes(memory, &self.function_names)
    }

    /// Returns whether the linker has kept a function whose name ends with `name`, which has a NUL.
    pub fn has_function(&self, memory: &File, name: &[u8]) -> bool {
        (self.read_function_names(memory))
            .is_some_and(|names| memchr::memmem::find(&names, name).is_some())
    }

    /// Returns the targets of the instructions with `opcode` in the function `name`.
    pub fn list_references(&self, memory: &File, name: &[u8], opcode: u8) -> BTreeSet<u64> {
        let code_range = self.find_function(memory, name).unwrap_or_default();
        let code = read_bytes(memory, &code_range).unwrap_or_default();
        (0..code.len())
            .filter_map(|offset| decode_reference(&code, code_range.start, offset))
            .filter_map(|(found_opcode, target)| (found_opcode == opcode).then_some(target))
            .collect()
    }

    /// Returns the address of a variable that has neither an initial value nor a pointer, if it is
    /// the only such operand of the instructions with `opcode` in the function `name`.
    pub fn find_scalar_operand(&self, memory: &File, name: &[u8], opcode: u8) -> Option<u64> {
        let mut addresses = (self.list_references(memory, name, opcode).into_iter())
            .filter(|address| self.zeroed_scalar_variables.contains(address));
        addresses.next().filter(|_| addresses.next().is_none())
    }

    pub fn find_function(&self, memory: &File, name: &[u8]) -> Option<Range<u64>> {
        let names = self.read_function_names(memory)?;
        let table = read_bytes(memory, &self.function_table)?;
        let read_field =
            |offset: usize| Some(u32::from_le_bytes(*table.get(offset..)?.first_chunk()?) as usize);
        let read_address = |offset| self.code.start.checked_add(read_field(offset)? as u64);
        for index in 0..usize::try_from(self.function_count).ok()? {
            let name_offset = read_field(read_field(8 * index + 4)? + 4)?;
            if names.get(name_offset..)?.starts_with(name) {
                return Some(read_address(8 * index)?..read_address(8 * index + 8)?);
            }
        }
        None
    }
}

pub(super) fn read_bytes(memory: &File, range: &Range<u64>) -> Option<Vec<u8>> {
    let length = range.end.checked_sub(range.start)?.min(MAX_TABLE_LENGTH);
    let mut bytes = vec![0; length.try_into().ok()?];
    memory.read_exact_at(&mut bytes, range.start).ok()?;
    Some(bytes)
}

/// Returns the opcode and the target of the instruction at `offset`, if it has a relative operand.
pub(super) fn decode_reference(code: &[u8], code_address: u64, offset: usize) -> Option<(u8, u64)> {
    let (opcode, operand_offset) = match *code.get(offset..)? {
        [CALL_OPCODE, ..] => (CALL_OPCODE, offset + 1),
        [0x48 | 0x4c, opcode, mode, ..] if mode & 0xc7 == 5 => (opcode, offset + 3),
        _ => return None,
    };
    let displacement = i32::from_le_bytes(*code[operand_offset..].first_chunk()?);
    let end_address = code_address + operand_offset as u64 + 4;
    Some((opcode, end_address.checked_add_signed(displacement.into())?))
}
