//! Makes a base backup verify a page whose header is garbage.
//!
//! A backup skips the checksum of a page whose LSN is above its start, because replay restores that page.
//! Random bytes nearly always have such an LSN, but no WAL record.

use std::ffi::c_void;
use std::mem::transmute;
use std::ptr::null_mut;

use super::find_symbol;
use crate::page::{PAGE_BYTES, read_page_lsn};
use crate::segment::Segment;

/// Clears the LSN of each page in `bytes`, which a WAL sender has read from `segment` at `offset`, that has an
/// invalid checksum and an LSN beyond the WAL's end. A page that is read beside its write has a real LSN.
pub(super) fn clear_invalid_lsns(segment: &Segment, bytes: &mut [u8], offset: usize) {
    let Some(end_lsn) = read_wal_end().filter(|_| offset.is_multiple_of(PAGE_BYTES)) else {
        return;
    };
    for (index, page) in (offset / PAGE_BYTES..).zip(bytes.as_chunks_mut().0) {
        if read_page_lsn(page) > end_lsn && !segment.is_readable(page, index) {
            page[..size_of::<u64>()].fill(0);
        }
    }
}

pub(super) fn is_wal_sender() -> bool {
    thread_local! {
        /// Every read of every backend needs it, so it is resolved once.
        static SENDER_FLAG: Option<*mut c_void> = find_symbol(c"am_walsender");
    }
    // SAFETY: The server exports this symbol with this type in each supported version.
    SENDER_FLAG.with(|address| address.is_some_and(|address| unsafe { *address.cast::<bool>() }))
}

/// Returns the LSN that insertion or replay has reached, if this process is a WAL sender.
fn read_wal_end() -> Option<u64> {
    type GetInsertLsn = unsafe extern "C" fn() -> u64;
    type GetReplayLsn = unsafe extern "C" fn(*mut u32) -> u64;
    if !is_wal_sender() {
        return None;
    }
    // SAFETY: The server exports these symbols with these types in each supported version, and a WAL sender
    // that reads a page is attached to the shared memory that has the LSNs.
    unsafe {
        let get_insert_lsn =
            transmute::<*mut c_void, GetInsertLsn>(find_symbol(c"GetXLogInsertRecPtr")?);
        let get_replay_lsn =
            transmute::<*mut c_void, GetReplayLsn>(find_symbol(c"GetCurrentReplayRecPtr")?);
        Some(get_insert_lsn().max(get_replay_lsn(null_mut())))
    }
}
