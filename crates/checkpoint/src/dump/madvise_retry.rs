//! Makes a process repeat an interrupted `madvise`.
//!
//! A signal ends the wait for the host with `EINTR`, which `madvise` never returns on Linux and
//! allocators ignore. Each *site*, a `syscall` instruction that can make this call, gets a jump to a
//! trampoline that repeats it. Sites are found by their code, so no symbol is needed.
//!
//! The sandbox traps a discard from any other code. That would kill a thread that blocks `SIGSYS`, as
//! glibc's does when it discards its stack.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use clonesafe_sandbox::Context;
use clonesafe_sandbox::layout::{PAGE_SIZE, RESERVED_ADDRESSES};
use memchr::memmem;

use super::modules::Modules;
use super::tracer::{SYSCALL_INSTRUCTION, Tracer};
use crate::error::CheckpointError;
use crate::format::{Backing, Mapping};

/// `mov eax, SYS_madvise`
const LOAD_NUMBER: [u8; 5] = *b"\xb8\x1c\0\0\0";
/// `mov r9, [rsp + ...]`, with which `syscall` of the C library loads its last argument.
const LOAD_LAST_ARGUMENT: [u8; 4] = *b"\x4c\x8b\x4c\x24";
/// The operand of that instruction in glibc, whose function has no stack frame.
const GLIBC_ARGUMENT_OFFSET: u8 = 8;
/// `syscall; mov rdi, rax`, with which musl passes the result to the function that sets `errno`.
const MUSL_CALL: [u8; 5] = *b"\x0f\x05\x48\x89\xc7";
const MAX_SITE_LENGTH: usize = 32;
const MAX_MUSL_SITE_LENGTH: usize = 96;
/// `lea ecx, [rax - SYS_madvise]; jrcxz $+7`. `syscall` overwrites `rcx` but keeps the flags.
const SKIP_JUMP_IF_MADVISE: [u8; 5] = *b"\x8d\x48\xe4\xe3\x05";
/// `start: mov eax, SYS_madvise; syscall; lea ecx, [rax + EINTR]; jrcxz start`
const RETRY_LOOP: [u8; 12] = *b"\xb8\x1c\0\0\0\x0f\x05\x8d\x48\x04\xe3\xf4";
const JUMP_OPCODE: u8 = 0xe9;
const JUMP_LENGTH: usize = 5;
const TRAMPOLINE_LENGTH: u64 = 128;
const TRAMPOLINE_PROTECTION: u64 = (libc::PROT_READ | libc::PROT_EXEC) as u64;
const BLOCK_SIZE: u64 = 1 << 20;
/// Leaves a margin below the range of a jump.
const MAX_DISTANCE: u64 = (1 << 31) - (1 << 20);

struct Site {
    address: u64,
    /// The instructions before `syscall`. The jump replaces only the first, which has its length.
    code: Vec<u8>,
}

/// All threads must be stopped.
pub(super) fn make_madvise_retry(
    tracer: &Tracer,
    modules: &Modules,
) -> Result<(), CheckpointError> {
    if clonesafe_faults::is_injected("keep_madvise") {
        return Ok(());
    }
    // The free addresses of each page of trampolines.
    let mut free_ranges: Vec<Range<u64>> = Vec::new();
    for site in (modules.list_code_ranges()).flat_map(|range| find_sites(tracer, range)) {
        let is_usable = |range: &Range<u64>| {
            !range.is_empty() && range.start.abs_diff(site.address) < MAX_DISTANCE
        };
        if !free_ranges.iter().any(is_usable) {
            let address = map_page_near(tracer, site.address)?;
            free_ranges.push(address..address + PAGE_SIZE);
        }
        let Some(range) = free_ranges.iter_mut().find(|range| is_usable(range)) else {
            continue;
        };
        let mut jump = Vec::new();
        append_jump(&mut jump, site.address, range.start);
        (tracer.memory)
            .write_all_at(&build_trampoline(&site, range.start), range.start)
            .and_then(|()| tracer.memory.write_all_at(&jump, site.address))
            .context("change madvise")?;
        range.start += TRAMPOLINE_LENGTH;
    }
    Ok(())
}

/// Returns the address after the `syscall` of each trampoline in an image, whose bytes are in `data`.
pub(crate) fn find_retry_addresses(mappings: &[Mapping], data: &File) -> io::Result<Vec<u64>> {
    const RETURN_OFFSET: usize = LOAD_NUMBER.len() + SYSCALL_INSTRUCTION.len();
    let can_hold_trampolines = |mapping: &&Mapping| {
        mapping.backing == Backing::Zeros && mapping.protection == TRAMPOLINE_PROTECTION
    };
    let extents = mappings
        .iter()
        .filter(can_hold_trampolines)
        .flat_map(|mapping| &mapping.extents);
    let (mut addresses, mut page) = (Vec::new(), [0; 4096]);
    for extent in extents {
        for page_offset in (0..extent.length).step_by(page.len()) {
            data.read_exact_at(&mut page, extent.data_offset + page_offset)?;
            let offsets = memmem::find_iter(&page, &RETRY_LOOP);
            let page_address = extent.position + page_offset;
            addresses.extend(offsets.map(|offset| page_address + (offset + RETURN_OFFSET) as u64));
        }
    }
    Ok(addresses)
}

fn find_sites(tracer: &Tracer, range: Range<u64>) -> Vec<Site> {
    let (mut sites, mut block) = (Vec::new(), Vec::new());
    let block_size = usize::try_from(BLOCK_SIZE).expect("a block fits into memory");
    for start in range.clone().step_by(block_size) {
        let remaining_length = usize::try_from(range.end - start).unwrap_or(usize::MAX);
        block.resize(remaining_length.min(block_size + MAX_MUSL_SITE_LENGTH), 0);
        // A mapping can extend beyond the end of its file.
        let Ok(length) = tracer.memory.read_at(&mut block, start) else {
            break;
        };
        let bytes = &block[..length];
        let offsets = (memmem::find_iter(bytes, &LOAD_NUMBER))
            .chain(memmem::find_iter(bytes, &LOAD_LAST_ARGUMENT))
            .filter(|offset| *offset < block_size);
        sites.extend(offsets.filter_map(|offset| {
            // `mov r8d, 28` has the same bytes after a REX prefix.
            let has_prefix = bytes[..offset].last() == Some(&0x41);
            let code = match bytes[offset..].strip_prefix(&LOAD_LAST_ARGUMENT) {
                None | Some([GLIBC_ARGUMENT_OFFSET, ..]) => read_site_code(&bytes[offset..]),
                Some(_) => read_musl_site_code(&bytes[offset..]),
            };
            let code = code.filter(|_| !has_prefix)?;
            Some(Site {
                address: start + offset as u64,
                code: code.to_vec(),
            })
        }));
    }
    sites
}

/// Returns the code before `syscall`, if all but its first instruction only copy registers or load
/// constants. Those have the same effect at another address.
fn read_site_code(bytes: &[u8]) -> Option<&[u8]> {
    let mut length = JUMP_LENGTH;
    while length + SYSCALL_INSTRUCTION.len() <= MAX_SITE_LENGTH {
        let rest = bytes.get(length..)?;
        if rest.starts_with(&SYSCALL_INSTRUCTION) {
            return Some(&bytes[..length]);
        }
        length += measure_register_instruction(rest)?;
    }
    None
}

/// As [`read_site_code`]. musl's `syscall` is compiled from C, and so also accesses its stack frame.
fn read_musl_site_code(bytes: &[u8]) -> Option<&[u8]> {
    let mut length = JUMP_LENGTH;
    while length + MUSL_CALL.len() <= MAX_MUSL_SITE_LENGTH {
        let rest = bytes.get(length..)?;
        if rest.starts_with(&MUSL_CALL) {
            return Some(&bytes[..length]);
        }
        length += measure_register_instruction(rest).or_else(|| measure_stack_instruction(rest))?;
    }
    None
}

fn measure_register_instruction(bytes: &[u8]) -> Option<usize> {
    match bytes {
        // `xor`, `movsxd` and `mov` between registers.
        [0x31 | 0x89 | 0x8b, 0xc0..=0xff, ..] => Some(2),
        [0x41..=0x4d, 0x31 | 0x63 | 0x89 | 0x8b, 0xc0..=0xff, ..] => Some(3),
        // `mov` of a constant to `edx` or `esi`.
        [0xba | 0xbe, ..] => Some(5),
        _ => None,
    }
}

/// Accepts no operand that is relative to `rip`.
fn measure_stack_instruction(bytes: &[u8]) -> Option<usize> {
    /// The `rm` field of a ModRM byte that a SIB byte follows.
    const HAS_SIB: u8 = 4;
    match bytes {
        // `mov` and `lea` with a register and an 8-bit displacement.
        [0x48..=0x4d, 0x89 | 0x8b | 0x8d, mod_rm @ 0x40..=0x7f, ..] => {
            Some(4 + usize::from(mod_rm & 7 == HAS_SIB))
        }
        // `mov dword [rsp], ...` and `mov dword [rsp + ...], ...`
        [0xc7, 0x04, 0x24, ..] => Some(7),
        [0xc7, 0x44, 0x24, ..] => Some(8),
        // The load of the stack canary from `fs:0x28`.
        [0x64, 0x48 | 0x4c, 0x8b, mod_rm, 0x25, ..] if mod_rm & 0xc7 == HAS_SIB => Some(9),
        _ => None,
    }
}

/// Any other call continues at the site's own `syscall`.
fn build_trampoline(site: &Site, address: u64) -> Vec<u8> {
    let syscall_address = site.address + site.code.len() as u64;
    let mut code = [&site.code[..], &SKIP_JUMP_IF_MADVISE].concat();
    append_jump(&mut code, address, syscall_address);
    code.extend(RETRY_LOOP);
    append_jump(&mut code, address, syscall_address + 2);
    code
}

/// Appends a jump to `code`, which starts at `address`.
fn append_jump(code: &mut Vec<u8>, address: u64, target_address: u64) {
    let end_address = address + (code.len() + JUMP_LENGTH) as u64;
    code.push(JUMP_OPCODE);
    code.extend(&target_address.wrapping_sub(end_address).to_le_bytes()[..4]);
}

/// Maps an executable page in the gap that is nearest to `address`. It prefers lower addresses,
/// because the heap grows after the executable.
fn map_page_near(tracer: &Tracer, address: u64) -> Result<u64, CheckpointError> {
    let modules = Modules::read_from_process(tracer.pid)?;
    let candidates = (modules.list_gaps())
        .map(|gap| address.clamp(gap.start, gap.end - PAGE_SIZE))
        .filter(|page| !RESERVED_ADDRESSES.contains(page));
    let rank_page = |page: &u64| {
        let distance = page.abs_diff(address);
        (distance >= MAX_DISTANCE, *page > address, distance)
    };
    let page = candidates.min_by_key(rank_page).unwrap_or_default();
    let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE) as u64;
    let thread = &tracer.threads[0];
    let signal_mask = thread.block_signals()?;
    tracer.inject_call(
        thread,
        libc::SYS_mmap,
        &[page, PAGE_SIZE, TRAMPOLINE_PROTECTION, flags],
    )?;
    thread.set_signal_mask(signal_mask)?;
    Ok(page)
}
