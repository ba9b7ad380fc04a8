//! Adapts Go's runtime, which has no at-fork handler, to being resumed.
//!
//! Nothing here needs a symbol table, and every structure is verified before it is changed.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use clonesafe_faults::is_injected;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use super::memory_scan::scan_ranges;
use crate::proc_maps::MemoryArea;

/// The start of `pcHeader` on x86-64: in Go 1.18 and 1.19, and from 1.20 on.
const TABLE_HEADERS: [u64; 2] = [0x0801_0000_ffff_fff0, 0x0801_0000_ffff_fff1];
const MAX_TABLE_LENGTH: u64 = 256 << 20;
const FORCED_COLLECTION_PERIOD_NS: u64 = 120_000_000_000;
/// 73 years. The runtime adds it to the monotonic time, which must not overflow.
const DISABLED_PERIOD_NS: u64 = 1 << 61;
/// Of the field `m` in `runtime.g`.
const THREAD_FIELD_OFFSET: u64 = 48;
/// An upper bound for the size of `runtime.m`.
const THREAD_LENGTH: u64 = 2048;
/// `chacha8rand.State` has 32 words of output and 4 of key, followed by three 32-bit counters.
const RANDOM_WORD_COUNT: usize = 36;
const STATE_WORD_COUNT: usize = RANDOM_WORD_COUNT + 2;

/// Disables the periodic collection, and returns the memory that each worker must randomize.
pub(super) fn prepare_runtimes(memory: &File, areas: &[MemoryArea]) -> io::Result<Vec<Range<u64>>> {
    let mut addresses = BTreeSet::new();
    for module in find_modules(memory, areas) {
        if let Some(address) = module.find_forced_collection_period(memory)
            && !is_injected("keep_forced_collection")
        {
            memory.write_all_at(&DISABLED_PERIOD_NS.to_le_bytes(), address)?;
        }
        if !is_injected("keep_go_generators") {
            addresses.extend(module.find_thread_generators(memory)?);
            addresses.extend(module.find_seed_generators(memory)?);
        }
    }
    let create_range = |address| address..address + 8 * RANDOM_WORD_COUNT as u64;
    Ok(addresses.into_iter().map(create_range).collect())
}

/// The parts of a `runtime.moduledata`.
struct Module {
    function_names: Range<u64>,
    /// Starts with a pair of 32-bit offsets for each function: of its code, and of its record.
    function_table: Range<u64>,
    function_count: u64,
    text_address: u64,
    pointer_variables: Range<u64>,
    scalar_variables: Range<u64>,
}

fn find_modules(memory: &File, areas: &[MemoryArea]) -> Vec<Module> {
    let has_access = |area: &MemoryArea, protection: i32| {
        area.file_id.1 != 0 && area.protection & u64::from(protection.cast_unsigned()) != 0
    };
    let code_areas = (areas.iter()).filter(|area| has_access(area, libc::PROT_EXEC));
    let program_ids: BTreeSet<_> = code_areas.map(|area| &area.file_id).collect();
    let is_data_area = |area: &&MemoryArea| {
        has_access(area, libc::PROT_WRITE)
            && area.has_private_pages
            && program_ids.contains(&area.file_id)
    };
    let find_module = |area: &MemoryArea| {
        let mut module = None;
        scan_readable_prefix(memory, area.start..area.end, |_, words: [u64; 32]| {
            // The header's address is followed by six slices whose capacity is their length.
            let is_slice = |slice: &[u64]| slice[0] > words[0] && slice[1] == slice[2];
            if words[1..19].chunks(3).all(is_slice)
                && read_word(memory, words[0]).is_some_and(|word| TABLE_HEADERS.contains(&word))
            {
                module = Some(Module {
                    function_names: words[1]..words[1].saturating_add(words[2]),
                    function_table: words[13]..words[13].saturating_add(words[14]),
                    function_count: words[17],
                    text_address: words[22],
                    pointer_variables: words[28]..words[29].max(words[28]),
                    scalar_variables: words[30]..words[31].max(words[30]),
                });
            }
        });
        module
    };
    let data_areas = areas.iter().filter(is_data_area);
    data_areas.filter_map(find_module).collect()
}

impl Module {
    /// Returns the address of `runtime.forcegcperiod`, from the instruction that compares with it.
    ///
    /// The monotonic clock includes the image's age, so each worker would start with a collection.
    fn find_forced_collection_period(&self, memory: &File) -> Option<u64> {
        let code_range = self.find_function(memory, b"runtime.gcTrigger.test\0")?;
        let code = read_bytes(memory, &code_range)?;
        let mut operands = code.array_windows().zip(code_range.start + 4..);
        operands.find_map(|(displacement, instruction_end)| {
            let displacement = i32::from_le_bytes(*displacement);
            let address = instruction_end.checked_add_signed(displacement.into())?;
            (read_word(memory, address)? == FORCED_COLLECTION_PERIOD_NS).then_some(address)
        })
    }

    fn find_function(&self, memory: &File, name: &[u8]) -> Option<Range<u64>> {
        let names = read_bytes(memory, &self.function_names)?;
        let table = read_bytes(memory, &self.function_table)?;
        let read_field =
            |offset: usize| Some(u32::from_le_bytes(*table.get(offset..)?.first_chunk()?) as usize);
        let read_address = |offset| self.text_address.checked_add(read_field(offset)? as u64);
        for index in 0..usize::try_from(self.function_count).ok()? {
            let name_offset = read_field(read_field(8 * index + 4)? + 4)?;
            if names.get(name_offset..)?.starts_with(name) {
                return Some(read_address(8 * index)?..read_address(8 * index + 8)?);
            }
        }
        None
    }

    /// Returns the generator of each `runtime.m`. A variable points to the linked list of them.
    fn find_thread_generators(&self, memory: &File) -> io::Result<Vec<u64>> {
        let (mut visited_threads, mut pending_threads) = (BTreeSet::new(), Vec::new());
        let mut visit_pointer = |pending_threads: &mut Vec<u64>, address: u64| {
            if is_thread(memory, address) && visited_threads.insert(address) {
                pending_threads.push(address);
            }
        };
        let variables = align_range(&self.pointer_variables);
        scan_ranges(memory, [variables], |_, [word]| {
            visit_pointer(&mut pending_threads, word);
        })?;
        let mut addresses = Vec::new();
        while let Some(thread) = pending_threads.pop() {
            let fields = thread..thread + THREAD_LENGTH;
            scan_readable_prefix(memory, fields.clone(), |_, [word]| {
                visit_pointer(&mut pending_threads, word);
            });
            // A second generator would belong to the next object.
            let mut first_address = None;
            scan_readable_prefix(memory, fields, |address, state: [u64; STATE_WORD_COUNT]| {
                first_address = first_address.or(is_generator(&state).then_some(address));
            });
            addresses.extend(first_address);
        }
        Ok(addresses)
    }

    /// Returns the generator in `runtime.globalRand`, which seeds new threads. It lies between an
    /// erased seed and a flag, unlike a `rand.ChaCha8` that the program seeded on purpose.
    fn find_seed_generators(&self, memory: &File) -> io::Result<Vec<u64>> {
        let mut addresses = Vec::new();
        let visit = |address, words: [u64; 4 + STATE_WORD_COUNT + 1]| {
            if let [0, 0, 0, 0, state @ .., 1] = words
                && is_generator(&state)
            {
                addresses.push(address + 32);
            }
        };
        scan_ranges(memory, [align_range(&self.scalar_variables)], visit)?;
        Ok(addresses)
    }
}

/// Returns whether `address` holds a pointer to a goroutine that runs on the thread at `address`.
fn is_thread(memory: &File, address: u64) -> bool {
    let read_thread =
        |goroutine: u64| read_word(memory, goroutine.checked_add(THREAD_FIELD_OFFSET)?);
    address != 0 && read_word(memory, address).and_then(read_thread) == Some(address)
}

/// Returns whether the output in `state` is ChaCha8's for its key and its block counter.
fn is_generator(state: &[u64; STATE_WORD_COUNT]) -> bool {
    let output_count = state[RANDOM_WORD_COUNT] >> 32;
    let block_index = state[RANDOM_WORD_COUNT + 1] & u64::from(u32::MAX);
    if !matches!((output_count, block_index), (32, 0 | 4 | 8) | (28, 12)) {
        return false;
    }
    let key = std::array::from_fn(|index| state[32 + index / 8].to_le_bytes()[index % 8]);
    let mut generator = ChaCha8Rng::from_seed(key);
    generator.set_word_pos((16 * block_index + 4).into());
    // Go interleaves four blocks, and only their words 4 to 11 are those of the standard cipher.
    (4..12).all(|index| state[2 * index] & u64::from(u32::MAX) == u64::from(generator.next_u32()))
}

/// Scans `range` up to the end of its mapping or its mapped file.
fn scan_readable_prefix<const WORD_COUNT: usize>(
    memory: &File,
    range: Range<u64>,
    visit: impl FnMut(u64, [u64; WORD_COUNT]),
) {
    let page_size = clonesafe_sandbox::layout::PAGE_SIZE;
    let pages = (range.start / page_size..range.end.div_ceil(page_size))
        .map(|index| range.start.max(index * page_size)..range.end.min((index + 1) * page_size));
    let _ = scan_ranges(memory, pages.map(|page| align_range(&page)), visit);
}

fn align_range(range: &Range<u64>) -> Range<u64> {
    range.start / 8 * 8..range.end / 8 * 8
}

fn read_word(memory: &File, address: u64) -> Option<u64> {
    let mut bytes = [0; 8];
    memory.read_exact_at(&mut bytes, address).ok()?;
    Some(u64::from_le_bytes(bytes))
}

fn read_bytes(memory: &File, range: &Range<u64>) -> Option<Vec<u8>> {
    let length = range.end.checked_sub(range.start)?.min(MAX_TABLE_LENGTH);
    let mut bytes = vec![0; length.try_into().ok()?];
    memory.read_exact_at(&mut bytes, range.start).ok()?;
    Some(bytes)
}
