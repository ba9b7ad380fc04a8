//! The calls for the files in `pgsql_tmp`. Damage to one fails the call with `EIO`, and so the statement.
//! The server keeps running, because no other transaction depends on that file.

use std::ffi::{c_char, c_int};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, IntoRawFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::descriptors::MAX_DESCRIPTOR_COUNT;
use super::{GUARD, check_result, get_guard, log_damage, make_path_relative, run_guarded};
use crate::error::Result;
use crate::temporary_file::{BlockTable, TemporaryFile, compute_file_key};

/// The key of each open temporary file, and 0 for any other descriptor.
static KEYS: [AtomicU64; MAX_DESCRIPTOR_COUNT] =
    [const { AtomicU64::new(0) }; MAX_DESCRIPTOR_COUNT];

pub(super) struct TemporaryDescriptor {
    key: u64,
    /// The program closes it.
    pub(super) file: ManuallyDrop<File>,
}

impl TemporaryDescriptor {
    /// The result is valid until `number` is closed.
    pub(super) unsafe fn find(number: c_int) -> Option<Self> {
        let key = find_slot(number)?.load(Relaxed);
        (key != 0 && get_guard().is_some()).then(|| Self {
            key,
            // SAFETY: The descriptor is open while it has a key, and this value never closes it.
            file: ManuallyDrop::new(unsafe { File::from_raw_fd(number) }),
        })
    }

    /// Must be called within [`run_guarded`].
    pub(super) fn access_file<T>(
        &self,
        operation: impl FnOnce(TemporaryFile, &File) -> io::Result<T>,
    ) -> Result<T> {
        access_table(|table| operation(table.get_file(self.key)?, &self.file))
    }
}

/// Returns `None` unless the C string `path` is that of a temporary file.
pub(super) unsafe fn find_file_key(path: *const c_char) -> Option<u64> {
    get_guard().filter(|guard| guard.store.is_server)?;
    // SAFETY: The caller passes a C string.
    compute_file_key(&unsafe { make_path_relative(path) }?)
}

/// Calls `open_file`, and returns its descriptor or -1. PostgreSQL creates each file with `O_TRUNC`.
pub(super) fn open_temporary_file(
    key: u64,
    is_truncating: bool,
    open_file: impl FnOnce() -> c_int,
) -> c_int {
    let open_recorded_file = |table: &BlockTable| {
        let was_recorded = table.find_file(key)?.is_some();
        let number = match check_result(open_file()) {
            // PostgreSQL takes a missing segment of a shared file for that file's end.
            Err(cause)
                if cause.kind() == ErrorKind::NotFound
                    && !is_truncating
                    && was_recorded
                    && table.find_file(key)?.is_some() =>
            {
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "a temporary file is missing",
                ));
            }
            result => result?,
        };
        // SAFETY: Nothing else owns the new descriptor until this function returns it.
        let file = unsafe { File::from_raw_fd(number) };
        let slot = find_slot(number).ok_or(ErrorKind::Unsupported)?;
        if is_truncating {
            table.insert_file(key)?;
        }
        slot.store(key, Relaxed);
        Ok(file.into_raw_fd())
    };
    run_guarded(-1, |_| access_table(open_recorded_file))
}

/// Calls `remove_file`, and returns its result or -1.
pub(super) fn remove_temporary_file(key: u64, remove_file: impl FnOnce() -> c_int) -> c_int {
    run_guarded(-1, |guard| {
        guard.temporary_blocks.remove_file(key)?;
        Ok(check_result(remove_file())?)
    })
}

/// Must precede the reuse of the descriptor `number`.
pub(super) fn forget_temporary_descriptor(number: c_int) {
    if let Some(slot) = find_slot(number) {
        slot.store(0, Relaxed);
    }
}

fn access_table<T>(operation: impl FnOnce(&BlockTable) -> io::Result<T>) -> Result<T> {
    let guard = GUARD.get().expect("only an active guard has guarded files");
    Ok(operation(&guard.temporary_blocks).inspect_err(|cause| {
        if cause.kind() == ErrorKind::InvalidData {
            log_damage(&cause.to_string());
        }
    })?)
}

fn find_slot(number: c_int) -> Option<&'static AtomicU64> {
    KEYS.get(usize::try_from(number).ok()?)
}
