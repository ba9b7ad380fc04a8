//! Prepares glibc for workers, whose discards of the image's memory wait for the host.

use super::guest_call::GuestCaller;
use super::modules::{LIBC_PREFIXES, Modules};
use crate::error::CheckpointError;

/// Makes the heap's free pages zero in the image. The kernel can then discard them again by itself,
/// as each `malloc_trim` in a worker asks for every free chunk.
pub(super) fn trim_heap(caller: &GuestCaller, modules: &Modules) -> Result<(), CheckpointError> {
    if let Some((_, [address])) = modules.find_functions(&LIBC_PREFIXES, ["malloc_trim"]) {
        caller.call_function("malloc_trim", address, &[0])?;
    }
    Ok(())
}
