//! The functions that take a path.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::ptr::{NonNull, null_mut};

use super::base_backup::is_wal_sender;
use super::descriptors::set_descriptor;
use super::temporary_files::{find_file_key, open_temporary_file, remove_temporary_file};
use super::wal::register_file;
use super::{check_result, locate_segment, make_path_relative, run_guarded};
use crate::layout::is_guarded_directory;
use crate::segment::Reader;

const O_CREAT: c_int = 0o100;
const O_TRUNC: c_int = 0o1000;

// On x86-64, the variadic `mode` is passed like a fixed parameter.
replace_function!([open, open64](path: *const c_char, flags: c_int, mode: c_uint) -> c_int, |original| {
    if let Some(key) = find_file_key(path) {
        return open_temporary_file(key, flags & O_TRUNC != 0, || original(path, flags, mode));
    }
    let Some(mut segment) = locate_segment(path) else {
        return register_file(path, original(path, flags, mode));
    };
    run_guarded(-1, |_| {
        // PostgreSQL takes a missing segment for the end of its relation, or creates it again.
        segment.check_size()?;
        let open_file = || check_result(original(path, flags, mode));
        let number = match flags & O_TRUNC {
            0 => open_file()?,
            _ => segment.truncate_file(0, open_file)?,
        };
        if flags & O_CREAT != 0 && let Err(cause) = segment.record_presence() {
            drop(OwnedFd::from_raw_fd(number));
            return Err(cause.into());
        }
        if is_wal_sender() {
            segment.reader = Reader::CopySource;
        }
        set_descriptor(number, Some(segment));
        Ok(number)
    })
});

replace_function!([truncate, truncate64](path: *const c_char, size: usize) -> c_int, |original| {
    let Some(segment) = locate_segment(path) else {
        return original(path, size);
    };
    let truncate = || check_result(original(path, size));
    run_guarded(-1, |_| match size {
        // PostgreSQL empties a file by its path only before it removes that file.
        0 => segment.forget_file(truncate),
        _ => segment.truncate_file(size, truncate),
    })
});

replace_function!([unlink](path: *const c_char) -> c_int, |original| {
    if let Some(key) = find_file_key(path) {
        return remove_temporary_file(key, || original(path));
    }
    let Some(segment) = locate_segment(path) else {
        return original(path);
    };
    run_guarded(-1, |_| segment.remove_file().map(|()| 0))
});

// A base backup, a rewind and the copy of a database would omit a file that is missing from a listing.
replace_function!([opendir](path: *const c_char) -> *mut c_void, |original| {
    let Some(directory) = make_path_relative(path).filter(|path| is_guarded_directory(path)) else {
        return original(path);
    };
    run_guarded(null_mut(), |guard| {
        guard.store.check_sizes(&format!("{directory}/"))?;
        Ok(NonNull::new(original(path)).ok_or_else(io::Error::last_os_error)?.as_ptr())
    })
});
