//! Finds the PID that CPython up to 3.11 stores with each thread's running event loop.
//!
//! `asyncio.get_running_loop` fails if it differs from `getpid()`, which ends every task. A hook
//! would come too late under a runtime that starts all threads together, so the restore updates it.

use std::collections::HashMap;
use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::memory_scan::scan_words;
use crate::format::{Backing, ChannelKind, Mapping, OpenFileKind, ProcessImage};

/// Of `tp_name` in `PyTypeObject`.
const TYPE_NAME_OFFSET: u64 = 24;

pub(super) fn find_stored_pids(memory: &File, image: &ProcessImage) -> io::Result<Vec<u64>> {
    let type_ranges: Vec<_> = (image.mappings.iter())
        .filter(|mapping| can_hold_type(mapping))
        .map(|mapping| mapping.address..mapping.address + mapping.length)
        .collect();
    let mut addresses = Vec::new();
    if type_ranges.is_empty() || !can_have_event_loop(image) {
        return Ok(addresses);
    }
    let mut checked_types = HashMap::new();
    // The fields of `PyRunningLoopHolder`, to which only its thread's dictionary refers.
    let visit = |address, [reference_count, type_address, _loop, pid]: [u64; 4]| {
        if pid & u64::from(u32::MAX) == u64::from(image.pid)
            && reference_count == 1
            && type_ranges
                .iter()
                .any(|range| range.contains(&type_address))
            && *(checked_types.entry(type_address))
                .or_insert_with(|| has_type_name(memory, type_address, c"_RunningLoopHolder"))
            && addresses.len() < image.threads.len()
        {
            addresses.push(address + 24);
        }
    };
    scan_words(memory, &image.mappings, visit)?;
    Ok(addresses)
}

/// The type is static data of the `_asyncio` module, which may be linked into the interpreter.
fn can_hold_type(mapping: &Mapping) -> bool {
    let Backing::RootFile { path, .. } = &mapping.backing else {
        return false;
    };
    let file_name = path.rsplit('/').next().unwrap_or_default();
    let prefixes = ["_asyncio.", "libpython3", "python"];
    prefixes.iter().any(|prefix| file_name.starts_with(prefix))
}

/// asyncio's loops have a socket pair, and uvloop's an epoll instance.
fn can_have_event_loop(image: &ProcessImage) -> bool {
    let (mut channels, mut files) = (image.files.channels.iter(), image.files.open_files.iter());
    channels.any(|channel| matches!(channel.kind, ChannelKind::Unix { .. }))
        || files.any(|file| matches!(file.kind, OpenFileKind::Epoll { .. }))
}

pub(super) fn has_type_name(memory: &File, type_address: u64, expected_name: &CStr) -> bool {
    let expected_name = expected_name.to_bytes_with_nul();
    let (mut pointer, mut name) = ([0; 8], vec![0; expected_name.len()]);
    let result = (memory.read_exact_at(&mut pointer, type_address + TYPE_NAME_OFFSET))
        .and_then(|()| memory.read_exact_at(&mut name, u64::from_le_bytes(pointer)));
    result.is_ok() && name == expected_name
}
