//! The functions that take a descriptor. PostgreSQL passes no negative offset or size for a data file.

use std::ffi::c_int;
use std::io::{self, Seek, SeekFrom};
use std::{ptr, slice};

use super::base_backup::clear_invalid_lsns;
use super::control_file::{track_descriptor, write_control_file};
use super::descriptors::{Descriptor, find_descriptor, set_descriptor};
use super::temporary_files::{TemporaryDescriptor, forget_temporary_descriptor};
use super::wal::{check_page_timeline, forget_descriptor, skip_protected_bytes};
use super::{EIO, check_result, run_guarded};
use crate::error::Result;
use crate::page::PAGE_BYTES;

const SEEK_SET: c_int = 0;
const SEEK_END: c_int = 2;

/// `struct iovec`.
#[repr(C)]
pub struct Buffer {
    start: *mut u8,
    length: usize,
}

/// An open file whose reads are verified.
enum GuardedFile<'a> {
    Segment(&'a Descriptor),
    Temporary(TemporaryDescriptor),
}

replace_function!([close](number: c_int) -> c_int, |original| {
    set_descriptor(number, None);
    forget_descriptor(number);
    forget_temporary_descriptor(number);
    track_descriptor(number, None);
    original(number)
});

replace_function!([read](number: c_int, start: *mut u8, length: usize) -> isize, |original| {
    transfer_bytes(number, &[Buffer { start, length }], None, read_buffers)
        .unwrap_or_else(|| original(number, start, length))
});

replace_function!([write](number: c_int, start: *mut u8, length: usize) -> isize, |original| {
    transfer_bytes(number, &[Buffer { start, length }], None, write_buffers)
        .or_else(|| write_control_file(number, start, length))
        .unwrap_or_else(|| original(number, start, length))
});

replace_function!([pread, pread64](number: c_int, start: *mut u8, length: usize, offset: usize) -> isize, |original| {
    transfer_bytes(number, &[Buffer { start, length }], Some(offset), read_buffers)
        .unwrap_or_else(|| check_page_timeline(number, start, original(number, start, length, offset), offset))
});

replace_function!([pwrite, pwrite64](number: c_int, start: *mut u8, length: usize, offset: usize) -> isize, |original| {
    transfer_bytes(number, &[Buffer { start, length }], Some(offset), write_buffers)
        .or_else(|| skip_protected_bytes(number, length, offset))
        .unwrap_or_else(|| original(number, start, length, offset))
});

replace_function!([preadv, preadv64](number: c_int, buffers: *const Buffer, count: u32, offset: usize) -> isize, |original| {
    transfer_bytes(number, ptr::slice_from_raw_parts(buffers, count as usize), Some(offset), read_buffers)
        .unwrap_or_else(|| original(number, buffers, count, offset))
});

replace_function!([pwritev, pwritev64](number: c_int, buffers: *const Buffer, count: u32, offset: usize) -> isize, |original| {
    transfer_bytes(number, ptr::slice_from_raw_parts(buffers, count as usize), Some(offset), write_buffers)
        .unwrap_or_else(|| original(number, buffers, count, offset))
});

// PostgreSQL seeks to a segment's end to count its pages.
replace_function!([lseek, lseek64](number: c_int, offset: isize, origin: c_int) -> isize, |original| {
    if let Some(descriptor) = TemporaryDescriptor::find(number).filter(|_| origin == SEEK_END) {
        return run_guarded(-1, |_| descriptor.access_file(|record, _| {
            check_result(original(number, record.size.cast_signed() + offset, SEEK_SET))
        }));
    }
    let Some(descriptor) = find_descriptor(number).filter(|_| origin == SEEK_END) else {
        return original(number, offset, origin);
    };
    run_guarded(-1, |_| {
        let expected_count = descriptor.segment.region.read_page_count()?;
        let position = check_result(original(number, offset, origin))?;
        if position.cast_unsigned() / PAGE_BYTES != expected_count {
            descriptor.segment.check_size()?;
        }
        Ok(position)
    })
});

replace_function!([ftruncate, ftruncate64](number: c_int, size: usize) -> c_int, |original| {
    if let Some(descriptor) = TemporaryDescriptor::find(number) {
        return run_guarded(-1, |_| descriptor.access_file(|record, file| record.resize_file(file, size).map(|()| 0)));
    }
    let Some(Descriptor { segment, .. }) = find_descriptor(number) else {
        return original(number, size);
    };
    run_guarded(-1, |_| segment.truncate_file(size, || check_result(original(number, size))))
});

// It returns its error code instead of setting `errno`.
replace_function!([posix_fallocate, posix_fallocate64](number: c_int, offset: usize, length: usize) -> c_int, |original| {
    let Some(descriptor) = find_descriptor(number) else {
        return original(number, offset, length);
    };
    let extend = || match original(number, offset, length) {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    };
    run_guarded(EIO, |_| {
        let error = descriptor.segment.extend_file(offset + length, extend).err();
        Ok(error.map_or(0, |error| error.raw_os_error().unwrap_or(EIO)))
    })
});

replace_function!([fsync, fdatasync](number: c_int) -> c_int, |original| {
    let Some(Descriptor { segment, file, .. }) = find_descriptor(number) else {
        return original(number);
    };
    run_guarded(-1, |guard| guard.store.sync_segment(segment, file).map(|()| 0))
});

/// Calls `transfer` at `offset`, or else at the file's position, which it then advances. Returns `None`
/// unless the descriptor `number` is guarded. `buffers` must be valid for `transfer`.
unsafe fn transfer_bytes(
    number: c_int,
    buffers: *const [Buffer],
    offset: Option<usize>,
    transfer: unsafe fn(&GuardedFile, &[Buffer], usize) -> Result<usize>,
) -> Option<isize> {
    // SAFETY: The program closes no descriptor during a call for it, and `buffers` is valid.
    let (guarded_file, buffers) = unsafe {
        let segment = find_descriptor(number).map(GuardedFile::Segment);
        let find_temporary_file = || TemporaryDescriptor::find(number).map(GuardedFile::Temporary);
        (segment.or_else(find_temporary_file)?, &*buffers)
    };
    // SAFETY: The caller guarantees the precondition of `transfer`.
    let transfer_at = |offset| unsafe { transfer(&guarded_file, buffers, offset) };
    Some(run_guarded(-1, |_| {
        if let Some(offset) = offset {
            return Ok(transfer_at(offset)?.cast_signed());
        }
        let mut file = match &guarded_file {
            GuardedFile::Segment(descriptor) => &*descriptor.file,
            GuardedFile::Temporary(descriptor) => &*descriptor.file,
        };
        let position = file.stream_position()?;
        let byte_count = transfer_at(usize::try_from(position).expect("a 64-bit machine"))?;
        file.seek(SeekFrom::Start(position + byte_count as u64))?;
        Ok(byte_count.cast_signed())
    }))
}

/// Each of `buffers` must be writable.
unsafe fn read_buffers(
    guarded_file: &GuardedFile,
    buffers: &[Buffer],
    offset: usize,
) -> Result<usize> {
    let mut byte_count = 0;
    for buffer in buffers {
        // SAFETY: PostgreSQL gives no other process access to a buffer while it is read.
        let bytes = unsafe { slice::from_raw_parts_mut(buffer.start, buffer.length) };
        let offset = offset + byte_count;
        let length = match guarded_file {
            GuardedFile::Segment(Descriptor { segment, file, .. }) => {
                let length = segment.read_pages(file, bytes, offset)?;
                clear_invalid_lsns(segment, &mut bytes[..length], offset);
                length
            }
            GuardedFile::Temporary(descriptor) => {
                descriptor.access_file(|record, file| record.read_bytes(file, bytes, offset))?
            }
        };
        byte_count += length;
        if length < buffer.length {
            break;
        }
    }
    Ok(byte_count)
}

/// Each of `buffers` must be readable.
unsafe fn write_buffers(
    guarded_file: &GuardedFile,
    buffers: &[Buffer],
    offset: usize,
) -> Result<usize> {
    // Other backends change a commit log page during its write, so the hash and the write use one copy.
    let mut bytes = Vec::<u8>::new();
    for buffer in buffers {
        bytes.reserve(buffer.length);
        // SAFETY: The source is readable, and the destination has the reserved capacity.
        unsafe {
            (buffer.start)
                .copy_to_nonoverlapping(bytes.as_mut_ptr().add(bytes.len()), buffer.length);
            bytes.set_len(bytes.len() + buffer.length);
        }
    }
    match guarded_file {
        GuardedFile::Segment(Descriptor { segment, file, .. }) => {
            segment.write_pages(file, &bytes, offset)?
        }
        GuardedFile::Temporary(descriptor) => {
            descriptor.access_file(|record, file| record.write_bytes(file, &bytes, offset))?
        }
    }
    Ok(bytes.len())
}
