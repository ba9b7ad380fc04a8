//! The executable and the shared libraries of a process.

use std::fs::File;
use std::ops::Range;

use clonesafe_sandbox::layout::PAGE_SIZE;
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSegment, ObjectSymbol, ReadCache};

use crate::dump::tmp::is_writable_path;
use crate::dump::{convert_to_guest_path, read_proc_link};
use crate::error::CheckpointError;
use crate::proc_maps::{MemoryArea, read_areas};

pub(super) struct Modules {
    pid: u32,
    executable_name: String,
    areas: Vec<MemoryArea>,
}

/// The index of a module's first memory area.
#[derive(Clone, Copy)]
pub(super) struct ModuleIndex(usize);

impl Modules {
    pub(super) fn read_from_process(pid: u32) -> Result<Self, CheckpointError> {
        Ok(Self {
            pid,
            executable_name: read_proc_link(pid, "exe")?,
            areas: read_areas(&format!("/proc/{pid}/maps"))?,
        })
    }

    pub(super) fn find_main_stack(&self) -> Option<Range<u64>> {
        let area = self.areas.iter().find(|area| area.name == "[stack]")?;
        Some(area.start..area.end)
    }

    fn find_area(&self, address: u64) -> Option<&MemoryArea> {
        let index = self.areas.partition_point(|area| area.end <= address);
        self.areas.get(index).filter(|area| area.start <= address)
    }

    /// Returns whether `address` is mapped with `protection`.
    pub(super) fn has_access(&self, address: u64, protection: i32) -> bool {
        let bit = u64::from(protection.cast_unsigned());
        (self.find_area(address)).is_some_and(|area| area.protection & bit != 0)
    }

    pub(super) fn find_path(&self, address: u64) -> String {
        let path = self
            .find_area(address)
            .and_then(|area| convert_to_guest_path(&area.name));
        path.unwrap_or_else(|| format!("the code at {address:#x}"))
    }

    pub(super) fn find_module(&self, address: u64) -> Option<ModuleIndex> {
        let name = &self.find_area(address)?.name;
        let is_first =
            |area: &MemoryArea| area.start <= address && area.offset == 0 && area.name == *name;
        self.areas.iter().rposition(is_first).map(ModuleIndex)
    }

    pub(super) fn has_name_prefix(&self, module: ModuleIndex, prefixes: &[&str]) -> bool {
        let file_name = self.areas[module.0]
            .name
            .rsplit('/')
            .next()
            .unwrap_or_default();
        prefixes.iter().any(|prefix| file_name.starts_with(prefix))
    }

    /// Returns the libraries whose file name starts with one of `prefixes`, then the executable.
    pub(super) fn list_modules(&self, prefixes: &[&str]) -> Vec<ModuleIndex> {
        let (mut libraries, mut executable) = (Vec::new(), None);
        for (index, area) in self.areas.iter().enumerate() {
            // A file that is mapped only as data, as for a backtrace, has no code.
            let is_loaded = || {
                let mut areas = self.areas[index..]
                    .iter()
                    .take_while(|next| next.name == area.name);
                area.offset == 0 && areas.any(|next| self.has_access(next.start, libc::PROT_EXEC))
            };
            if area.name == self.executable_name && is_loaded() {
                executable.get_or_insert(ModuleIndex(index));
            } else if self.has_name_prefix(ModuleIndex(index), prefixes) && is_loaded() {
                libraries.push(ModuleIndex(index));
            }
        }
        libraries.extend(executable);
        libraries
    }

    /// Returns the first of [`Self::list_modules`] that defines all of `names`, and their addresses.
    pub(super) fn find_functions<const N: usize>(
        &self,
        prefixes: &[&str],
        names: [&str; N],
    ) -> Option<(ModuleIndex, [u64; N])> {
        let mut modules = self.list_modules(prefixes).into_iter();
        modules.find_map(|module| Some((module, self.resolve_symbols(module, names)?)))
    }

    pub(super) fn resolve_symbols<const N: usize>(
        &self,
        module: ModuleIndex,
        names: [&str; N],
    ) -> Option<[u64; N]> {
        let area = &self.areas[module.0];
        // The process could replace a writable file with a link to one of the host.
        let path = convert_to_guest_path(&area.name).filter(|path| !is_writable_path(path))?;
        let cache = ReadCache::new(File::open(format!("/proc/{}/root{path}", self.pid)).ok()?);
        let file = ElfFile64::<Endianness, _>::parse(&cache).ok()?;
        let first_address = file.segments().next()?.address() / PAGE_SIZE * PAGE_SIZE;
        let load_bias = area.start.wrapping_sub(first_address);
        let mut addresses = [0; N];
        let symbols = file.dynamic_symbols().chain(file.symbols());
        for symbol in symbols.filter(ObjectSymbol::is_definition) {
            let symbol_name = symbol.name().unwrap_or_default();
            if let Some(index) = names.iter().position(|name| *name == symbol_name) {
                addresses[index] = load_bias.wrapping_add(symbol.address());
                if !addresses.contains(&0) {
                    return Some(addresses);
                }
            }
        }
        None
    }

    /// Returns the writable areas of `module`, with the anonymous one that continues its `.bss`.
    pub(super) fn list_data_ranges(&self, module: ModuleIndex) -> Vec<Range<u64>> {
        let name = &self.areas[module.0].name;
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for pair in self.areas[module.0..].windows(2) {
            let area = &pair[1];
            let is_bss = pair[0].name == *name && pair[0].end == area.start && area.file_id.1 == 0;
            if (area.name == *name || is_bss) && self.has_access(area.start, libc::PROT_WRITE) {
                match ranges.last_mut() {
                    Some(range) if range.end == area.start => range.end = area.end,
                    _ => ranges.push(area.start..area.end),
                }
            }
        }
        ranges
    }
}
