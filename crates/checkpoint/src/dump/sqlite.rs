//! Finds the device and inode numbers that SQLite has stored for its open databases.
//!
//! POSIX locks do not exclude two connections of one process, so SQLite does that itself, in a
//! record for each pair of numbers. No mount can choose its device number. With the image's number
//! left in that record, a connection that a worker opens would ignore the locks of the image's
//! connection, and delete its write-ahead log on closing.
//!
//! The record (`unixInodeInfo`) starts with the two numbers, and a connection's `unixFile` has the
//! record's address followed by the descriptor. A match of all four values needs no symbols, so it
//! works for every language and every linked copy of SQLite.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use super::memory_scan::scan_words;
use super::tmp::is_writable_path;
use crate::format::{OpenFileKind, ProcessImage, StoredFileId};

const DATABASE_HEADER: [u8; 16] = *b"SQLite format 3\0";
/// Bounds the host's memory, whatever the guest's holds.
const MAX_CANDIDATE_COUNT: usize = 1 << 22;

pub(super) fn find_stored_file_ids(
    pid: u32,
    memory: &File,
    image: &ProcessImage,
) -> io::Result<Vec<StoredFileId>> {
    let databases = list_possible_databases(pid, image)?;
    if databases.is_empty() {
        return Ok(Vec::new());
    }
    let file_ids: HashSet<_> = databases.values().map(|(file_id, _)| *file_id).collect();
    let devices = Vec::from_iter(file_ids.iter().map(|id| id[0]).collect::<HashSet<_>>());
    let mut candidates = HashMap::new();
    scan_words(memory, &image.mappings, |address, pair| {
        if devices.contains(&pair[0])
            && file_ids.contains(&pair)
            && candidates.len() < MAX_CANDIDATE_COUNT
        {
            candidates.insert(address, pair);
        }
    })?;
    if candidates.len() == MAX_CANDIDATE_COUNT {
        return Err(io::ErrorKind::OutOfMemory.into());
    }
    let (Some(&first), Some(&last)) = (candidates.keys().min(), candidates.keys().max()) else {
        return Ok(Vec::new());
    };
    let mut stored_ids = Vec::new();
    scan_words(memory, &image.mappings, |_, [address, next_word]| {
        if (first..=last).contains(&address)
            && let Some((file_id, path)) = databases.get(&(next_word & u64::from(u32::MAX)))
            && candidates.get(&address) == Some(file_id)
        {
            candidates.remove(&address);
            let path = Some((*path).to_owned());
            stored_ids.push(StoredFileId { address, path });
        }
    })?;
    Ok(stored_ids)
}

/// Returns the device, inode and path for each descriptor. A new or encrypted database has no
/// header, so every writable file counts.
fn list_possible_databases(
    pid: u32,
    image: &ProcessImage,
) -> io::Result<HashMap<u64, ([u64; 2], &str)>> {
    let mut databases = HashMap::new();
    for descriptor in &image.files.descriptors {
        let open_file = &image.files.open_files[descriptor.open_file_index];
        if let OpenFileKind::Path { path, .. } = &open_file.kind {
            let host_path = format!("/proc/{pid}/fd/{}", descriptor.fd);
            let metadata = fs::metadata(&host_path)?;
            if metadata.is_file() && (is_writable_path(path) || has_database_header(&host_path)) {
                let file_id = [metadata.dev(), metadata.ino()];
                databases.insert(descriptor.fd, (file_id, path.as_str()));
            }
        }
    }
    Ok(databases)
}

fn has_database_header(path: &str) -> bool {
    let mut header = [0; DATABASE_HEADER.len()];
    let result = File::open(path).and_then(|file| file.read_exact_at(&mut header, 0));
    result.is_ok() && header == DATABASE_HEADER
}
