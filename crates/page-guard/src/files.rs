//! Reads and opens files. The guard keeps none open, so it holds none of PostgreSQL's limited descriptors.

use std::ffi::c_int;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use crate::error::skip_missing;

pub(crate) const WORD_BYTES: usize = 8;
/// `O_NOFOLLOW`. The database account owns the directory, and the agent may be root.
const NO_FOLLOW: i32 = 0o400_000;

/// Opens the file at `path` for reading and writing.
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
    Ok(convert_length(skip_missing(path.metadata())?.as_ref()))
}

pub(crate) fn convert_length(metadata: Option<&fs::Metadata>) -> usize {
    usize::try_from(metadata.map_or(0, fs::Metadata::len)).expect("a 64-bit machine")
}

/// A missing `directory` counts as empty.
pub(crate) fn list_names(directory: &Path) -> io::Result<Vec<String>> {
    let entries = skip_missing(fs::read_dir(directory))?.into_iter().flatten();
    (entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))).collect()
}

pub(crate) fn encode_words(words: &[u64]) -> Vec<u8> {
    Vec::from_iter(words.iter().map(|word| word.to_le_bytes())).into_flattened()
}

/// Ignores an incomplete last word.
pub(crate) fn decode_words(bytes: &[u8]) -> Vec<u64> {
    Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes))
}

/// Frees `length` bytes of `file` at `offset`, which then read as zeros.
#[allow(unsafe_code)]
pub(crate) fn punch_hole(file: &File, offset: usize, length: usize) -> io::Result<()> {
    /// `FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE`.
    const PUNCH_HOLE: c_int = 3;
    // SAFETY: This is libc's signature on x86-64, and the function takes no pointer.
    unsafe extern "C" {
        safe fn fallocate(descriptor: c_int, mode: c_int, offset: usize, length: usize) -> c_int;
    }
    match fallocate(file.as_raw_fd(), PUNCH_HOLE, offset, length) {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Makes the process that `command` starts inherit `file`, which is closed in every other child.
#[allow(unsafe_code)]
pub fn inherit_file(command: &mut Command, file: Arc<File>) {
    const F_SETFD: c_int = 2;
    unsafe extern "C" {
        fn fcntl(descriptor: c_int, operation: c_int, ...) -> c_int;
    }
    // SAFETY: The closure keeps the descriptor open, and between `fork` and `exec` makes one system call that
    // takes no pointer.
    unsafe {
        command.pre_exec(move || match fcntl(file.as_raw_fd(), F_SETFD, 0) {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        });
    }
}
