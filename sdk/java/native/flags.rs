//! Finds HotSpot's flags through the tables that it exports for debuggers (`vmStructs.cpp`).

use core::ffi::{CStr, c_char, c_void};

unsafe extern "C" {
    safe static gHotSpotVMStructs: usize;
    safe static gHotSpotVMStructEntryArrayStride: usize;
    safe static gHotSpotVMStructEntryTypeNameOffset: usize;
    safe static gHotSpotVMStructEntryFieldNameOffset: usize;
    safe static gHotSpotVMStructEntryOffsetOffset: usize;
    safe static gHotSpotVMStructEntryAddressOffset: usize;
    safe static gHotSpotVMTypes: usize;
    safe static gHotSpotVMTypeEntryArrayStride: usize;
    safe static gHotSpotVMTypeEntryTypeNameOffset: usize;
    safe static gHotSpotVMTypeEntrySizeOffset: usize;
}

/// The address of one of HotSpot's static structures. Only the tables yield addresses and offsets.
#[derive(Clone, Copy)]
struct Structure(usize);

impl Structure {
    fn read_word(self, offset: usize) -> usize {
        // SAFETY: The tables give `offset` for a word-sized field of this structure.
        unsafe { *((self.0 + offset) as *const usize) }
    }

    fn has_name(self, offset: usize, name: &CStr) -> bool {
        let text = self.read_word(offset) as *const c_char;
        // SAFETY: Each name is null or a string literal.
        !text.is_null() && unsafe { CStr::from_ptr(text) } == name
    }
}

/// Lists the entries for the type `JVMFlag` in a table, which ends at a null type name.
fn list_entries(
    table: usize,
    stride: usize,
    name_offset: usize,
) -> impl Iterator<Item = Structure> {
    (0..)
        .map(move |index| Structure(table + index * stride))
        .take_while(move |entry| entry.read_word(name_offset) != 0)
        .filter(move |entry| entry.has_name(name_offset, c"JVMFlag"))
}

fn find_field(name: &CStr) -> Option<Structure> {
    let (stride, name_offset) = (
        gHotSpotVMStructEntryArrayStride,
        gHotSpotVMStructEntryTypeNameOffset,
    );
    list_entries(gHotSpotVMStructs, stride, name_offset)
        .find(|entry| entry.has_name(gHotSpotVMStructEntryFieldNameOffset, name))
}

fn find_field_offset(name: &CStr) -> Option<usize> {
    Some(find_field(name)?.read_word(gHotSpotVMStructEntryOffsetOffset))
}

fn read_static_field(name: &CStr) -> Option<usize> {
    let address = find_field(name)?.read_word(gHotSpotVMStructEntryAddressOffset);
    Some(Structure(address).read_word(0))
}

/// Returns the address of the value of the flag `name`.
pub fn find_flag(name: &CStr) -> Option<*mut c_void> {
    let (stride, type_name_offset) = (
        gHotSpotVMTypeEntryArrayStride,
        gHotSpotVMTypeEntryTypeNameOffset,
    );
    let flag_type = list_entries(gHotSpotVMTypes, stride, type_name_offset).next()?;
    let flag_size = flag_type.read_word(gHotSpotVMTypeEntrySizeOffset);
    let (flags, name_offset) = (read_static_field(c"flags")?, find_field_offset(c"_name")?);
    let flag = (0..read_static_field(c"numFlags")?)
        .map(|index| Structure(flags + index * flag_size))
        .find(|flag| flag.has_name(name_offset, name))?;
    Some(flag.read_word(find_field_offset(c"_addr")?) as *mut c_void)
}
