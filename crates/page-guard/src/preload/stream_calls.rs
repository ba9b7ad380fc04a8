//! The functions that take a `FILE`, whose system calls bypass the other replacements. A server reads
//! with them for `pg_rewind`, and `pg_basebackup` writes with them.

use std::ffi::{c_char, c_int, c_void};
use std::ptr::{NonNull, null_mut};
use std::{io, slice};

use super::descriptors::{Descriptor, find_descriptor, set_descriptor};
use super::{check_result, locate_segment, run_guarded};
use crate::segment::Reader;

const SEEK_CUR: c_int = 1;

unsafe extern "C" {
    fn fileno(stream: *mut c_void) -> c_int;
    fn ftello(stream: *mut c_void) -> isize;
    fn fseeko(stream: *mut c_void, offset: usize, origin: c_int) -> c_int;
}

replace_function!([fopen, fopen64](path: *const c_char, mode: *const c_char) -> *mut c_void, |original| {
    let Some(mut segment) = locate_segment(path) else {
        return original(path, mode);
    };
    run_guarded(null_mut(), |guard| {
        segment.check_size()?;
        let stream = NonNull::new(original(path, mode)).ok_or_else(io::Error::last_os_error)?;
        if guard.store.is_server {
            segment.reader = Reader::CopySource;
        }
        set_descriptor(fileno(stream.as_ptr()), Some(segment));
        Ok(stream.as_ptr())
    })
});

replace_function!([fclose](stream: *mut c_void) -> c_int, |original| {
    set_descriptor(fileno(stream), None);
    original(stream)
});

replace_function!([fread](start: *mut u8, item_size: usize, item_count: usize, stream: *mut c_void) -> usize, |original| {
    let Some(Descriptor { segment, file, .. }) = find_descriptor(fileno(stream)) else {
        return original(start, item_size, item_count, stream);
    };
    run_guarded(0, |_| {
        let offset = check_result(ftello(stream))?.cast_unsigned();
        let buffer = slice::from_raw_parts_mut(start, item_size * item_count);
        let byte_count = segment.read_pages(file, buffer, offset)?;
        check_result(fseeko(stream, byte_count, SEEK_CUR))?;
        Ok(byte_count / item_size.max(1))
    })
});

// `pg_basebackup` writes each file sequentially, in pieces that need not end at a page boundary.
replace_function!([fwrite](start: *const u8, item_size: usize, item_count: usize, stream: *mut c_void) -> usize, |original| {
    let descriptor = find_descriptor(fileno(stream));
    let written_count = original(start, item_size, item_count, stream);
    let Some(descriptor) = descriptor else {
        return written_count;
    };
    run_guarded(0, |_| {
        let (page_count, bytes) = &mut *descriptor.stream_state.borrow_mut();
        bytes.extend_from_slice(slice::from_raw_parts(start, item_size * written_count));
        let (pages, remainder) = bytes.as_chunks();
        descriptor.segment.record_copied_pages(*page_count, pages)?;
        (*page_count, *bytes) = (*page_count + pages.len(), remainder.to_vec());
        Ok(written_count)
    })
});
