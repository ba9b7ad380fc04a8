//! Adds the stamp to each version of `pg_control` that the server writes.

use std::cell::Cell;
use std::ffi::c_int;
use std::fs::File;
use std::io::Write;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::slice;

use super::{get_guard, run_guarded};
use crate::layout::CONTROL_FILE;

/// `PG_CONTROL_FILE_SIZE`. The server opens the file for each update, and writes it with one call.
const CONTROL_FILE_BYTES: usize = 8192;

thread_local! {
    static CONTROL_DESCRIPTOR: Cell<c_int> = const { Cell::new(-1) };
}

/// Records that the descriptor `number` now belongs to the file at the relative `path`, or to none.
pub(super) fn track_descriptor(number: c_int, path: Option<&str>) {
    if path == Some(CONTROL_FILE) {
        CONTROL_DESCRIPTOR.set(number);
    } else if CONTROL_DESCRIPTOR.get() == number {
        CONTROL_DESCRIPTOR.set(-1);
    }
}

/// Returns `None` unless the server is writing `pg_control`. `length` bytes at `start` must be readable.
pub(super) unsafe fn write_control_file(
    number: c_int,
    start: *const u8,
    length: usize,
) -> Option<isize> {
    let is_control_file = number >= 0 && number == CONTROL_DESCRIPTOR.get();
    if !is_control_file || length != CONTROL_FILE_BYTES || !get_guard()?.store.is_server {
        return None;
    }
    // SAFETY: The descriptor is open during the call, and this value never closes it.
    let mut file = ManuallyDrop::new(unsafe { File::from_raw_fd(number) });
    // SAFETY: The caller guarantees that these bytes are readable.
    let mut contents = unsafe { slice::from_raw_parts(start, length) }.to_vec();
    Some(run_guarded(-1, |guard| {
        guard.store.stamp_contents(&file, &mut contents)?;
        Ok(file.write(&contents)?.cast_signed())
    }))
}
