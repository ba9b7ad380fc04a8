//! Guards a standby's WAL where PostgreSQL verifies too little.
//!
//! - Each stream begins at the start of a segment, and nothing verifies the records that arrive a second
//!   time. One that the primary's disk has corrupted since would replace the copies on both standbys.
//! - No checksum covers a page's timeline. If it is unknown, replay skips records instead of stopping.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::mem::transmute;
use std::os::unix::fs::FileExt;

use super::control_file::track_descriptor;
use super::{find_symbol, make_path_relative, run_guarded};
use crate::error::skip_missing;

const WAL_PAGE_BYTES: usize = 8192;
/// The offsets of `xlp_tli` and `xlp_pageaddr` in a page.
const PAGE_TIMELINE_OFFSET: usize = 4;
const PAGE_ADDRESS_OFFSET: usize = 8;

thread_local! {
    /// The descriptor and the timeline of the segment that this process has opened last.
    static OPEN_SEGMENT: Cell<(c_int, u32)> = const { Cell::new((-1, 0)) };
    /// How many bytes at the start of that segment must not change.
    static PROTECTED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Must precede the reuse of the descriptor `number`, whose next file would otherwise count as WAL.
pub(super) fn forget_descriptor(number: c_int) {
    if OPEN_SEGMENT.get().0 == number {
        OPEN_SEGMENT.set((-1, 0));
    }
}

/// Takes the result `number` of opening `path`, and returns it, or -1 after an I/O error.
pub(super) unsafe fn register_file(path: *const c_char, number: c_int) -> c_int {
    forget_descriptor(number);
    // SAFETY: The caller passes a C string.
    let path = unsafe { make_path_relative(path) };
    track_descriptor(number, path.as_deref());
    let name = path
        .as_deref()
        .and_then(|path| path.strip_prefix("pg_wal/"));
    let Some(name) = name.filter(|name| number >= 0 && name.len() == 24) else {
        return number;
    };
    let Ok(name) = u128::from_str_radix(name, 16) else {
        return number;
    };
    OPEN_SEGMENT.set((number, u32::try_from(name >> 64).expect("24 digits")));
    let Some(replayed_end) = get_replayed_end() else {
        return number;
    };
    run_guarded(-1, |_| {
        PROTECTED_BYTES.set(complete_prefix(name, replayed_end)?);
        Ok(number)
    })
}

/// Returns how many bytes at the start of a write count as written, if there are any.
pub(super) fn skip_protected_bytes(number: c_int, length: usize, offset: usize) -> Option<isize> {
    let prefix_bytes = PROTECTED_BYTES.get();
    (number == OPEN_SEGMENT.get().0 && offset < prefix_bytes)
        .then(|| length.min(prefix_bytes - offset).cast_signed())
}

/// Takes the result `byte_count` of a read into `start`, and returns it. If that has read one WAL page of a
/// later timeline than its file's, it clears the page's `xlp_magic`, so that the server stops there.
pub(super) unsafe fn check_page_timeline(
    number: c_int,
    start: *mut u8,
    byte_count: isize,
    offset: usize,
) -> isize {
    let (segment_number, timeline) = OPEN_SEGMENT.get();
    if number == segment_number
        && byte_count == WAL_PAGE_BYTES.cast_signed()
        && offset.is_multiple_of(WAL_PAGE_BYTES)
    {
        // SAFETY: The read has written a page at `start`.
        unsafe {
            if start
                .add(PAGE_TIMELINE_OFFSET)
                .cast::<u32>()
                .read_unaligned()
                > timeline
            {
                start.write_bytes(0, size_of::<u16>());
            }
        }
    }
    byte_count
}

/// Returns the timeline and the LSN that replay has reached, if this process is a WAL receiver.
fn get_replayed_end() -> Option<(u32, u64)> {
    type DescribeBackend = unsafe extern "C" fn(c_int) -> *const c_char;
    type GetReplayedLsn = unsafe extern "C" fn(*mut u32) -> u64;
    // SAFETY: The server exports these symbols with these types in each supported version, and a WAL
    // receiver is attached to the shared memory that has the LSN.
    unsafe {
        let backend_type = *find_symbol(c"MyBackendType")?.cast::<c_int>();
        let describe =
            transmute::<*mut c_void, DescribeBackend>(find_symbol(c"GetBackendTypeDesc")?);
        let get_lsn =
            transmute::<*mut c_void, GetReplayedLsn>(find_symbol(c"GetXLogReplayRecPtr")?);
        let mut timeline = 0;
        let is_receiver = CStr::from_ptr(describe(backend_type)) == c"walreceiver";
        let lsn = is_receiver.then(|| get_lsn(&raw mut timeline))?;
        Some((timeline, lsn))
    }
}

/// Returns how many replayed bytes the segment whose name has the value `name` starts with. If it is
/// the first one of a later timeline, they are copied from the replayed timeline's file.
fn complete_prefix(name: u128, (replayed_timeline, replayed_lsn): (u32, u64)) -> io::Result<usize> {
    let format_path = |name: u128| format!("pg_wal/{name:024X}");
    let file = File::options()
        .read(true)
        .write(true)
        .open(format_path(name))?;
    let segment_bytes = file.metadata()?.len();
    let number = u64::try_from(name & u128::from(u64::MAX)).expect("64 bits");
    let start_lsn = number >> 32 << 32 | ((number & 0xffff_ffff) * segment_bytes);
    let replayed_bytes = replayed_lsn.saturating_sub(start_lsn).min(segment_bytes);
    let replayed_name = u128::from(replayed_timeline) << 64 | u128::from(number);
    let parent = match replayed_name < name {
        true => skip_missing(File::open(format_path(replayed_name)))?,
        false => None,
    };
    let (mut page, mut offset) = ([0; WAL_PAGE_BYTES], 0);
    while offset < replayed_bytes {
        // A new or recycled file has pages with other addresses.
        let mut read_page = |file: &File| match file.read_exact_at(&mut page, offset) {
            Err(cause) if cause.kind() == ErrorKind::UnexpectedEof => Ok(false),
            result => result.map(|()| {
                page[PAGE_ADDRESS_OFFSET..].starts_with(&(start_lsn + offset).to_ne_bytes())
            }),
        };
        let length = (replayed_bytes - offset).min(WAL_PAGE_BYTES as u64);
        if parent.as_ref().map_or(Ok(false), &mut read_page)? {
            file.write_all_at(&page[..usize::try_from(length).expect("a page")], offset)?;
        } else if !read_page(&file)? {
            break;
        }
        offset += length;
    }
    Ok(usize::try_from(offset).expect("a 64-bit machine"))
}
