//! Prepares glibc for workers, whose discards of the image's memory wait for the host.

use std::os::unix::fs::FileExt;

use clonesafe_faults::is_injected;
use clonesafe_sandbox::Context;

use super::guest_call::GuestCaller;
use super::modules::{LIBC_PREFIXES, Modules};
use super::tracer::Tracer;
use crate::error::CheckpointError;

/// `mov eax, SYS_madvise; syscall; cmp rax, -4095; jae error; ret; error:`
const MADVISE_CODE: [u8; 16] = *b"\xb8\x1c\0\0\0\x0f\x05\x48\x3d\x01\xf0\xff\xff\x73\x01\xc3";
/// `start: xor eax, eax; mov al, SYS_madvise; syscall; cmp eax, -EINTR; je start; test eax, eax;
/// jnz error; ret; error:`
const RETRYING_CODE: [u8; 16] =
    *b"\x31\xc0\xb0\x1c\x0f\x05\x83\xf8\xfc\x74\xf5\x85\xc0\x75\x01\xc3";

/// Makes the heap's free pages zero in the image. The kernel can then discard them again by itself,
/// as each `malloc_trim` in a worker asks for every free chunk.
pub(super) fn trim_heap(caller: &GuestCaller, modules: &Modules) -> Result<(), CheckpointError> {
    if let Some((_, [address])) = modules.find_functions(&LIBC_PREFIXES, ["malloc_trim"]) {
        caller.call_function("malloc_trim", address, &[0])?;
    }
    Ok(())
}

/// A signal ends the wait for the host with `EINTR`, which `madvise` never returns on Linux and
/// allocators ignore. This makes glibc's function repeat the call. All threads must be stopped.
pub(super) fn make_madvise_retry(
    tracer: &Tracer,
    modules: &Modules,
) -> Result<(), CheckpointError> {
    let function = modules.find_functions(&LIBC_PREFIXES, ["madvise"]);
    let Some((_, [address])) = function.filter(|_| !is_injected("keep_madvise")) else {
        return Ok(());
    };
    // The function may start with `endbr64`.
    let code = tracer.read_words::<3>(address)?.map(u64::to_le_bytes);
    let mut windows = (address..).zip(code.as_flattened().windows(MADVISE_CODE.len()));
    if let Some((address, _)) = windows.find(|(_, bytes)| *bytes == MADVISE_CODE) {
        (tracer.memory.write_all_at(&RETRYING_CODE, address)).context("change madvise")?;
    }
    Ok(())
}
