//! The executable and the shared libraries of a process.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::layout::{GUEST_STACK_BYTES, PAGE_SIZE};
use object::elf::{FileHeader64, PT_DYNAMIC, PT_LOAD};
use object::read::elf::{ElfFile64, FileHeader, ProgramHeader};
use object::{Endianness, Object, ObjectSection, ObjectSegment, ObjectSymbol, ReadCache};
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};

use super::{convert_to_guest_path, read_proc_link};
use crate::error::CheckpointError;
use crate::proc_maps::{MemoryArea, read_areas};

pub(super) const LIBC_PREFIXES: [&str; 4] = ["libc.so", "libc-2.", "libc.musl", "ld-musl"];

pub(super) type ModuleFile<'a> = ElfFile64<'a, Endianness, &'a ReadCache<File>>;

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

    /// Returns the `.text` section of each module. An executable mapping can also hold data.
    pub(super) fn list_code_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.list_all_modules().filter_map(|module| {
            self.inspect_file(module, |file| {
                let section = file.section_by_name(".text")?;
                let start = (self.read_load_bias(module, file)?).wrapping_add(section.address());
                let area = self.find_area(start).filter(|area| !area.is_shared)?;
                Some(start..start.saturating_add(section.size()).min(area.end))
            })
        })
    }

    /// Returns the unmapped ranges below the main stack, without the room in which that grows.
    pub(super) fn list_gaps(&self) -> impl Iterator<Item = Range<u64>> {
        /// The default of `vm.mmap_min_addr`.
        const MIN_ADDRESS: u64 = 64 << 10;
        let stack_end = self.find_main_stack().map_or(0, |stack| stack.end);
        let max_address = stack_end.saturating_sub(GUEST_STACK_BYTES + PAGE_SIZE);
        let starts = std::iter::once(MIN_ADDRESS).chain(self.areas.iter().map(|area| area.end));
        (starts.zip(&self.areas))
            .map(move |(start, area)| start..area.start.min(max_address))
            .filter(|gap| !gap.is_empty())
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

    pub(super) fn get_first_area(&self, module: ModuleIndex) -> &MemoryArea {
        &self.areas[module.0]
    }

    /// Omits each file that is mapped only as data, as for a backtrace.
    pub(super) fn list_all_modules(&self) -> impl Iterator<Item = ModuleIndex> {
        let is_module = |index: &usize| {
            let area = &self.areas[*index];
            let mut areas = (self.areas[*index..].iter())
                // The gaps between segments may be anonymous.
                .filter(|next| next.file_id.1 != 0)
                .take_while(|next| next.file_id == area.file_id);
            area.offset == 0
                && area.file_id.1 != 0
                && areas.any(|next| self.has_access(next.start, libc::PROT_EXEC))
        };
        (0..self.areas.len()).filter(is_module).map(ModuleIndex)
    }

    pub(super) fn is_executable(&self, module: ModuleIndex) -> bool {
        self.areas[module.0].name == self.executable_name
    }

    /// Returns the libraries whose file name starts with one of `prefixes`, then the executable.
    pub(super) fn list_modules(&self, prefixes: &[&str]) -> Vec<ModuleIndex> {
        let is_executable = |module: &ModuleIndex| self.is_executable(*module);
        let libraries = (self.list_all_modules())
            .filter(|module| !is_executable(module) && self.has_name_prefix(*module, prefixes));
        (libraries.chain(self.list_all_modules().find(is_executable))).collect()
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

    /// Returns `None` if the module's file was deleted or is not an ELF file.
    pub(super) fn inspect_file<T>(
        &self,
        module: ModuleIndex,
        inspect: impl FnOnce(&ModuleFile) -> Option<T>,
    ) -> Option<T> {
        let path = convert_to_guest_path(&self.areas[module.0].name)?;
        let root = File::open(format!("/proc/{}/root", self.pid)).ok()?;
        // The process could replace a writable file with a link to one of the host.
        let (flags, resolve) = (OFlags::CLOEXEC, ResolveFlags::IN_ROOT);
        let file = openat2(root, path, flags, Mode::empty(), resolve).ok()?;
        inspect(&ModuleFile::parse(&ReadCache::new(file.into())).ok()?)
    }

    /// Returns whether the module's read-only data contains all of `constants`.
    pub(super) fn has_constants(&self, module: ModuleIndex, constants: &[&[u8]]) -> bool {
        let result = self.inspect_file(module, |file| {
            let data = file.section_by_name(".rodata")?.data().ok()?;
            Some((constants.iter()).all(|constant| memchr::memmem::find(data, constant).is_some()))
        });
        result == Some(true)
    }

    pub(super) fn resolve_symbols<const N: usize>(
        &self,
        module: ModuleIndex,
        names: [&str; N],
    ) -> Option<[u64; N]> {
        self.inspect_file(module, |file| {
            let load_bias = self.read_load_bias(module, file)?;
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
        })
    }

    pub(super) fn read_load_bias(&self, module: ModuleIndex, file: &ModuleFile) -> Option<u64> {
        Some(self.compute_load_bias(module, file.segments().next()?.address()))
    }

    fn compute_load_bias(&self, module: ModuleIndex, first_segment_address: u64) -> u64 {
        (self.areas[module.0].start).wrapping_sub(first_segment_address / PAGE_SIZE * PAGE_SIZE)
    }

    /// Returns the load bias and the address of the dynamic section. It reads the headers from the
    /// process's `memory`, because the file may have been deleted.
    pub(super) fn read_layout(&self, module: ModuleIndex, memory: &File) -> Option<(u64, u64)> {
        let area = &self.areas[module.0];
        let mut page = vec![0; PAGE_SIZE.try_into().ok()?];
        memory.read_exact_at(&mut page, area.start).ok()?;
        let (endian, data) = (Endianness::Little, &page[..]);
        let header = FileHeader64::<Endianness>::parse(data).ok()?;
        let segments = header.program_headers(endian, data).ok()?;
        let find_address = |kind| {
            let segment = segments
                .iter()
                .find(|segment| segment.p_type(endian) == kind)?;
            Some(segment.p_vaddr(endian))
        };
        let load_bias = self.compute_load_bias(module, find_address(PT_LOAD)?);
        Some((load_bias, load_bias.wrapping_add(find_address(PT_DYNAMIC)?)))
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
