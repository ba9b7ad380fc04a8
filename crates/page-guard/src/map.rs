//! The map file of one segment: a header, and then one word for each page that the segment has.
//!
//! Each operation opens the file again, so it holds none of PostgreSQL's limited descriptors. It is not
//! memory-mapped, because a full disk would then raise SIGBUS.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use crate::error::skip_missing;
use crate::page::{get_enforced_version, hash_words};

const WORD_BYTES: usize = 8;
const HEADER_WORD_COUNT: usize = 3;
/// `O_NOFOLLOW`. The database account owns the directory, and the agent may be root.
const NO_FOLLOW: i32 = 0o400_000;

/// Describes the entries from before the segment's last sync.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Header {
    pub(crate) page_count: usize,
    pub(crate) highest_version: u64,
    entries_hash: u64,
}

impl Header {
    pub(crate) fn new(entries: &[u64]) -> Self {
        let versions = entries.iter().copied().map(get_enforced_version);
        Self {
            page_count: entries.len(),
            highest_version: versions.clone().max().unwrap_or(0),
            entries_hash: hash_words(versions),
        }
    }
}

/// The lock of `file` excludes truncations, syncs, hashed writes and lowered entries. Reads take none.
pub(crate) struct Map {
    pub(crate) file: File,
}

impl Map {
    pub(crate) fn open(path: &Path, may_create: bool) -> io::Result<Self> {
        Ok(Self {
            file: open_file(path, may_create)?,
        })
    }

    /// Returns 0 if there is no map at `path`.
    pub(crate) fn count_pages_at(path: &Path) -> io::Result<usize> {
        Ok(count_entries(measure_file(path)?))
    }

    pub(crate) fn count_pages(&self) -> io::Result<usize> {
        Ok(count_entries(convert_size(self.file.metadata()?.len())))
    }

    pub(crate) fn set_page_count(&self, page_count: usize) -> io::Result<()> {
        (self.file).set_len(((HEADER_WORD_COUNT + page_count) * WORD_BYTES) as u64)
    }

    pub(crate) fn read_header(&self) -> io::Result<Header> {
        let words = self.read_words(0, HEADER_WORD_COUNT)?;
        Ok(Header {
            page_count: convert_size(words[0]),
            highest_version: words[1],
            entries_hash: words[2],
        })
    }

    pub(crate) fn write_header(&self, header: Header) -> io::Result<()> {
        let page_count = header.page_count as u64;
        self.write_words(
            0,
            &[page_count, header.highest_version, header.entries_hash],
        )
    }

    /// Entries beyond the map's end are 0.
    pub(crate) fn read_entries(&self, indexes: Range<usize>) -> io::Result<Vec<u64>> {
        self.read_words(HEADER_WORD_COUNT + indexes.start, indexes.len())
    }

    pub(crate) fn write_entries(&self, first_index: usize, entries: &[u64]) -> io::Result<()> {
        self.write_words(HEADER_WORD_COUNT + first_index, entries)
    }

    fn read_words(&self, first_index: usize, word_count: usize) -> io::Result<Vec<u64>> {
        let mut words = vec![[0; WORD_BYTES]; word_count];
        fill_buffer(
            &self.file,
            words.as_flattened_mut(),
            first_index * WORD_BYTES,
        )?;
        Ok(words.into_iter().map(u64::from_le_bytes).collect())
    }

    fn write_words(&self, first_index: usize, words: &[u64]) -> io::Result<()> {
        let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        (self.file).write_all_at(&bytes, (first_index * WORD_BYTES) as u64)
    }
}

/// Opens a file of the map directory for reading and writing.
pub(crate) fn open_file(path: &Path, may_create: bool) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(may_create);
    options.mode(0o600).custom_flags(NO_FOLLOW).open(path)
}

/// Reads from `offset` until `buffer` is full or `file` ends, and returns the number of bytes.
pub(crate) fn fill_buffer(file: &File, buffer: &mut [u8], offset: usize) -> io::Result<usize> {
    let mut byte_count = 0;
    while byte_count < buffer.len() {
        match file.read_at(&mut buffer[byte_count..], (offset + byte_count) as u64)? {
            0 => break,
            length => byte_count += length,
        }
    }
    Ok(byte_count)
}

/// Returns the size in bytes of the file at `path`, or 0 if there is none.
pub(crate) fn measure_file(path: &Path) -> io::Result<usize> {
    Ok(skip_missing(path.metadata())?.map_or(0, |metadata| convert_size(metadata.len())))
}

fn count_entries(map_size: usize) -> usize {
    (map_size / WORD_BYTES).saturating_sub(HEADER_WORD_COUNT)
}

fn convert_size(size: u64) -> usize {
    usize::try_from(size).expect("a 64-bit machine")
}
