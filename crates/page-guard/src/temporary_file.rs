//! The size and the block hashes of each file in `pgsql_tmp`, to which sorts, hash joins and tuplestores
//! spill. PostgreSQL verifies nothing in these files, and reads and writes them at any offset.
//!
//! No such file outlives its server, so the table is in memory, where no disk can revert it together with
//! a block. All processes of a server share it, because parallel workers read each other's files.
//! PostgreSQL never accesses a file from one process while another writes it.

use std::ffi::{c_char, c_int, c_uint};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::FromRawFd;
use std::os::unix::fs::FileExt;

use crate::files::{fill_buffer, punch_hole};
use crate::page::{PAGE_BYTES, Page, Versioning, hash_words};

/// Each file has a region of the sparse table: its key, its size, and one hash for each block.
const REGION_BYTES: usize = 1 << 24;
const HEADER_BYTES: usize = 2 * WORD_BYTES;
const WORD_BYTES: usize = 8;
/// Almost 16 GiB. PostgreSQL continues in another file after 1 GiB.
const MAX_FILE_BYTES: usize = (REGION_BYTES - HEADER_BYTES) / WORD_BYTES * PAGE_BYTES;
const REGION_COUNT: u64 = 1 << 38;
/// How many consecutive regions a file can have, in case that keys collide.
const PROBE_COUNT: usize = 4;

const MFD_CLOEXEC: c_uint = 1;
const EFBIG: c_int = 27;

#[allow(unsafe_code)]
unsafe extern "C" {
    fn memfd_create(name: *const c_char, flags: c_uint) -> c_int;
}

/// Returns the key, which is never 0, if `path` is that of a temporary file.
pub(crate) fn compute_file_key(path: &str) -> Option<u64> {
    path.contains("/pgsql_tmp/")
        .then(|| hash_words(path.bytes().map(u64::from)).max(1))
}

pub(crate) struct BlockTable(File);

impl BlockTable {
    #[allow(unsafe_code)]
    pub(crate) fn create() -> io::Result<Self> {
        // SAFETY: The name is a C string.
        match unsafe { memfd_create(c"clonesafe-temporary-blocks".as_ptr(), MFD_CLOEXEC) } {
            -1 => Err(io::Error::last_os_error()),
            // SAFETY: Nothing else owns the new descriptor.
            number => Ok(Self(unsafe { File::from_raw_fd(number) })),
        }
    }

    /// Records that the file with `key` exists and is empty.
    pub(crate) fn insert_file(&self, key: u64) -> io::Result<()> {
        self.remove_file(key)?;
        let region = self.find_region(key, 0)?;
        let region = region.ok_or_else(|| io::Error::other("the block table is full"))?;
        self.write_words(region.table_offset, &[key, 0])
    }

    pub(crate) fn remove_file(&self, key: u64) -> io::Result<()> {
        let Some(TemporaryFile { table_offset, .. }) = self.find_file(key)? else {
            return Ok(());
        };
        punch_hole(&self.0, table_offset, REGION_BYTES)
    }

    pub(crate) fn find_file(&self, key: u64) -> io::Result<Option<TemporaryFile<'_>>> {
        self.find_region(key, key)
    }

    /// Fails for a file that this server has not created or has removed, which a disk can bring back.
    pub(crate) fn get_file(&self, key: u64) -> io::Result<TemporaryFile<'_>> {
        (self.find_file(key)?).ok_or_else(|| create_damage_error("was not created by this server"))
    }

    /// Returns the first of the regions for `key` whose header has `stored_key`.
    fn find_region(&self, key: u64, stored_key: u64) -> io::Result<Option<TemporaryFile<'_>>> {
        let first_index = usize::try_from(key % REGION_COUNT).expect("a 64-bit machine");
        for index in first_index..first_index + PROBE_COUNT {
            let table_offset = index * REGION_BYTES;
            let header = self.read_words(table_offset, 2)?;
            if header[0] == stored_key {
                return Ok(Some(TemporaryFile {
                    table: self,
                    table_offset,
                    size: usize::try_from(header[1]).expect("a 64-bit machine"),
                }));
            }
        }
        Ok(None)
    }

    fn read_words(&self, offset: usize, word_count: usize) -> io::Result<Vec<u64>> {
        let mut words = vec![[0; WORD_BYTES]; word_count];
        fill_buffer(&self.0, words.as_flattened_mut(), offset)?;
        Ok(words.into_iter().map(u64::from_le_bytes).collect())
    }

    fn write_words(&self, offset: usize, words: &[u64]) -> io::Result<()> {
        let bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
        self.0.write_all_at(&bytes, offset as u64)
    }
}

/// A file's region of the table, for the duration of one operation. Damage is [`ErrorKind::InvalidData`].
pub(crate) struct TemporaryFile<'a> {
    table: &'a BlockTable,
    table_offset: usize,
    /// The size that PostgreSQL has written. A failed write can leave more bytes in the file.
    pub(crate) size: usize,
}

impl TemporaryFile<'_> {
    /// Returns the number of bytes, which is below the length of `buffer` only at the file's end.
    pub(crate) fn read_bytes(
        self,
        file: &File,
        buffer: &mut [u8],
        offset: usize,
    ) -> io::Result<usize> {
        let byte_count = buffer.len().min(self.size.saturating_sub(offset));
        let blocks = self.read_blocks(file, list_block_indexes(offset..offset + byte_count))?;
        buffer[..byte_count]
            .copy_from_slice(&blocks.as_flattened()[offset % PAGE_BYTES..][..byte_count]);
        Ok(byte_count)
    }

    pub(crate) fn write_bytes(self, file: &File, bytes: &[u8], offset: usize) -> io::Result<()> {
        let end = offset + bytes.len();
        if end > MAX_FILE_BYTES {
            return Err(io::Error::from_raw_os_error(EFBIG));
        }
        let indexes = list_block_indexes(offset..end);
        let mut blocks = vec![[0; PAGE_BYTES]; indexes.len()];
        for (index, block) in indexes.clone().zip(&mut blocks) {
            // The new hash must not cover old bytes that are damaged.
            let stored = self.get_byte_range(index..index + 1);
            if !stored.is_empty() && (stored.start < offset || end < stored.end) {
                *block = self.read_blocks(file, index..index + 1)?[0];
            }
        }
        blocks.as_flattened_mut()[offset % PAGE_BYTES..][..bytes.len()].copy_from_slice(bytes);
        file.write_all_at(bytes, offset as u64)?;
        self.write_hashes(
            indexes.start,
            &Vec::from_iter(blocks.iter().map(hash_block)),
        )?;
        match end > self.size && !bytes.is_empty() {
            true => self.write_size(end),
            false => Ok(()),
        }
    }

    pub(crate) fn resize_file(self, file: &File, size: usize) -> io::Result<()> {
        if size > MAX_FILE_BYTES {
            return Err(io::Error::from_raw_os_error(EFBIG));
        }
        if size < self.size {
            let indexes = list_block_indexes(size..self.size);
            let mut last_block = self.read_blocks(file, indexes.start..indexes.start + 1)?[0];
            last_block[size % PAGE_BYTES..].fill(0);
            let mut hashes = vec![0; indexes.len()];
            hashes[0] = hash_block(&last_block);
            self.write_hashes(indexes.start, &hashes)?;
        }
        self.write_size(size)?;
        file.set_len(size as u64)
    }

    /// Returns the verified blocks at `indexes`, with zeros beyond the file's size.
    fn read_blocks(&self, file: &File, indexes: Range<usize>) -> io::Result<Vec<Page>> {
        let mut blocks = vec![[0; PAGE_BYTES]; indexes.len()];
        let range = self.get_byte_range(indexes.clone());
        let bytes = &mut blocks.as_flattened_mut()[..range.len()];
        if fill_buffer(file, bytes, range.start)? < range.len() {
            let size = self.size;
            return Err(create_damage_error(&format!(
                "is shorter than the {size} bytes that were written"
            )));
        }
        let hashes = (self.table).read_words(self.locate_hash(indexes.start), indexes.len())?;
        for ((index, block), expected_hash) in indexes.zip(&blocks).zip(hashes) {
            if hash_block(block) != expected_hash {
                return Err(create_damage_error(&format!(
                    "differs from its last write in block {index}"
                )));
            }
        }
        Ok(blocks)
    }

    /// Returns the offsets of the bytes that the file has in the blocks at `indexes`.
    fn get_byte_range(&self, indexes: Range<usize>) -> Range<usize> {
        (indexes.start * PAGE_BYTES).min(self.size)..(indexes.end * PAGE_BYTES).min(self.size)
    }

    fn write_hashes(&self, first_index: usize, hashes: &[u64]) -> io::Result<()> {
        (self.table).write_words(self.locate_hash(first_index), hashes)
    }

    fn write_size(&self, size: usize) -> io::Result<()> {
        (self.table).write_words(self.table_offset + WORD_BYTES, &[size as u64])
    }

    fn locate_hash(&self, index: usize) -> usize {
        self.table_offset + HEADER_BYTES + index * WORD_BYTES
    }
}

/// A block of zeros has the hash 0, so that a hole in the file matches a hole in the table.
fn hash_block(block: &Page) -> u64 {
    match *block == [0; PAGE_BYTES] {
        true => 0,
        false => Versioning::Hash.compute_version(block),
    }
}

fn list_block_indexes(offsets: Range<usize>) -> Range<usize> {
    offsets.start / PAGE_BYTES..offsets.end.div_ceil(PAGE_BYTES)
}

fn create_damage_error(description: &str) -> io::Error {
    io::Error::new(
        ErrorKind::InvalidData,
        format!("a temporary file {description}"),
    )
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const KEY: u64 = 7;

    #[derive(Clone, Debug)]
    enum Operation {
        Write(usize, usize, u8),
        Read(usize, usize),
        Resize(usize),
        FlipBit(usize),
        LoseEnd(usize),
        RevertLastWrite,
    }

    fn generate_operation() -> impl Strategy<Value = Operation> {
        let offset = || prop_oneof![0..4 * PAGE_BYTES, (0..4usize).prop_map(|n| n * PAGE_BYTES)];
        prop_oneof![
            12 => (offset(), offset(), 0..4u8).prop_map(|(offset, length, value)| Operation::Write(offset, length.max(1), value)),
            12 => (offset(), offset()).prop_map(|(offset, length)| Operation::Read(offset, length)),
            3 => offset().prop_map(Operation::Resize),
            1 => offset().prop_map(Operation::FlipBit),
            1 => offset().prop_map(Operation::LoseEnd),
            1 => Just(Operation::RevertLastWrite),
        ]
    }

    fn check_operations(operations: Vec<Operation>, is_damaged: &mut bool) -> io::Result<()> {
        let (table, file) = (BlockTable::create()?, tempfile::tempfile()?);
        table.insert_file(KEY)?;
        let (mut expected, mut previous) = (Vec::new(), Vec::new());
        for operation in operations {
            let record = table.get_file(KEY)?;
            assert_eq!(record.size, expected.len());
            match operation {
                Operation::Write(offset, length, value) => {
                    record.write_bytes(&file, &vec![value; length], offset)?;
                    previous.clone_from(&expected);
                    expected.resize(expected.len().max(offset + length), 0);
                    expected[offset..][..length].fill(value);
                }
                Operation::Read(offset, length) => {
                    let mut buffer = vec![9; length];
                    let byte_count = record.read_bytes(&file, &mut buffer, offset)?;
                    let expected_bytes = expected.iter().skip(offset).take(length);
                    assert!(buffer[..byte_count].iter().eq(expected_bytes));
                }
                Operation::Resize(size) => {
                    record.resize_file(&file, size)?;
                    expected.resize(size, 0);
                }
                Operation::FlipBit(offset) => {
                    *is_damaged = true;
                    file.write_all_at(&[expected.get(offset).unwrap_or(&0) ^ 1], offset as u64)?;
                }
                Operation::LoseEnd(size) => {
                    *is_damaged = true;
                    file.set_len(size as u64)?;
                }
                Operation::RevertLastWrite => {
                    *is_damaged = true;
                    file.write_all_at(&previous, 0)?;
                }
            }
        }
        Ok(())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn read_returns_the_written_bytes_or_fails_after_damage(
            operations in vec(generate_operation(), 1..30)
        ) {
            let mut is_damaged = false;
            if let Err(error) = check_operations(operations, &mut is_damaged) {
                prop_assert!(is_damaged && error.kind() == ErrorKind::InvalidData, "{error}");
            }
        }
    }

    #[test]
    fn colliding_keys_have_separate_regions_whose_memory_is_freed() {
        let (table, file) = (BlockTable::create().unwrap(), tempfile::tempfile().unwrap());
        let other_key = KEY + REGION_COUNT;
        for (key, size) in [(KEY, 1), (other_key, 2)] {
            table.insert_file(key).unwrap();
            let record = table.get_file(key).unwrap();
            record.write_bytes(&file, &vec![1; size], 0).unwrap();
        }
        table.remove_file(KEY).unwrap();
        assert!(table.get_file(KEY).is_err());
        assert_eq!(table.get_file(other_key).unwrap().size, 2);
        table.remove_file(other_key).unwrap();
        assert_eq!(table.0.metadata().unwrap().blocks(), 0);
    }
}
