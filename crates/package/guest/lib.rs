//! A library for glibc that supplies what a sandbox's static files cannot: the address of the
//! worker's hostname, and the paths that name the calling process.
//!
//! It runs in the guest, with the guest's privileges. `crates/package/build.rs` compiles it. Each
//! exported function has the safety preconditions of its C declaration.

#![no_std]

mod hostname;
mod open_calls;
mod process_files;

use core::ffi::c_int;

unsafe extern "C" {
    safe fn abort() -> !;
    safe fn __errno_location() -> &'static core::cell::Cell<c_int>;
}

#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo) -> ! {
    abort()
}

/// Sets `errno`, and returns the result of a failed call.
fn fail_call(errno: c_int) -> c_int {
    __errno_location().set(errno);
    -1
}
