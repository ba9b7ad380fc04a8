//! Finds the device and inode numbers that the dynamic loader has stored for each library.
//!
//! `dlopen` returns a loaded library if the file that it opens has that library's numbers. A
//! restore gives all files other numbers, so the stored ones can come to name another file.
//!
//! The records of glibc (`link_map`) and musl (`dso`) start with the public fields of
//! `struct link_map`. The numbers follow at an offset that differs between versions.

use std::collections::HashMap;
use std::fs::File;
use std::io;

use super::memory_scan::scan_words;
use super::modules::Modules;
use super::{convert_to_guest_path, is_unlinked};
use crate::format::{Mapping, StoredFileId};

/// An upper bound on the size of a record. glibc's has about 1,200 bytes.
const MAX_RECORD_LENGTH: u64 = 2048;

struct Library {
    /// The value of `l_ld`.
    dynamic_section_address: u64,
    file_id: [u64; 2],
    path: Option<String>,
}

pub(super) fn find_stored_file_ids(
    memory: &File,
    modules: &Modules,
    mappings: &[Mapping],
) -> io::Result<Vec<StoredFileId>> {
    // The key is the value of `l_addr`.
    let libraries: HashMap<u64, Library> = (modules.list_all_modules())
        .filter_map(|module| {
            let area = modules.get_first_area(module);
            let (load_bias, dynamic_section_address) = modules.read_layout(module, memory)?;
            let library = Library {
                dynamic_section_address,
                file_id: area.parse_file_id()?,
                path: convert_to_guest_path(&area.name).filter(|path| !is_unlinked(path)),
            };
            Some((load_bias, library))
        })
        .collect();
    let (mut stored_ids, mut record) = (Vec::new(), None);
    scan_words(memory, mappings, |address, [first, second, third]| {
        if first.trailing_zeros() >= 12
            && third > first
            && let Some(library) = libraries.get(&first)
            && library.dynamic_section_address == third
        {
            record = Some((address, library));
        } else if let Some((start, library)) = record
            && address - start < MAX_RECORD_LENGTH
            && library.file_id == [first, second]
        {
            let path = library.path.clone();
            stored_ids.push(StoredFileId { address, path });
            record = None;
        }
    })?;
    Ok(stored_ids)
}
