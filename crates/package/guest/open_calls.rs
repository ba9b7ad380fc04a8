//! The functions that open a path. They take effect only if the library is preloaded.

use core::ffi::{CStr, c_char, c_int, c_long, c_void};
use core::ptr::null_mut;

use crate::process_files::{O_APPEND, O_CLOEXEC, O_WRONLY, open_process_file};

const SYS_OPENAT: c_long = 257;

unsafe extern "C" {
    // These two are glibc's other names for the replaced functions.
    fn __open64(path: *const c_char, flags: c_int, ...) -> c_int;
    fn _IO_fopen(path: *const c_char, mode: *const c_char) -> *mut c_void;
    fn fdopen(fd: c_int, mode: *const c_char) -> *mut c_void;
    fn syscall(number: c_long, ...) -> c_long;
}

/// # Safety
///
/// `text` must be null or a C string.
unsafe fn get_bytes<'a>(text: *const c_char) -> &'a [u8] {
    match text.is_null() {
        true => &[],
        // SAFETY: the caller guarantees it.
        false => unsafe { CStr::from_ptr(text) }.to_bytes(),
    }
}

/// Exports one function under each of the names. On x86-64, a variadic `mode` is passed like a fixed one.
macro_rules! export_function {
    ($($name:ident),+: fn $parameters:tt -> $result:ty $body:block) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name $parameters -> $result {
            // SAFETY: the body passes its arguments to functions with the same preconditions.
            unsafe { $body }
        }
    )+};
}

export_function!(open, open64: fn(path: *const c_char, flags: c_int, mode: u32) -> c_int {
    open_process_file(get_bytes(path), flags).unwrap_or_else(|| __open64(path, flags, mode))
});

export_function!(__open_2, __open64_2: fn(path: *const c_char, flags: c_int) -> c_int {
    open_process_file(get_bytes(path), flags).unwrap_or_else(|| __open64(path, flags, 0))
});

export_function!(openat, openat64: fn(fd: c_int, path: *const c_char, flags: c_int, mode: u32) -> c_int {
    open_process_file(get_bytes(path), flags)
        .unwrap_or_else(|| syscall(SYS_OPENAT, fd, path, flags, mode) as c_int)
});

export_function!(fopen, fopen64: fn(path: *const c_char, mode: *const c_char) -> *mut c_void {
    let flags = get_bytes(mode).iter().fold(0, |flags, letter| match letter {
        b'a' => flags | O_WRONLY | O_APPEND,
        b'w' | b'+' => flags | O_WRONLY,
        b'e' => flags | O_CLOEXEC,
        _ => flags,
    });
    match open_process_file(get_bytes(path), flags) {
        None => _IO_fopen(path, mode),
        Some(..0) => null_mut(),
        Some(fd) => fdopen(fd, mode),
    }
});
