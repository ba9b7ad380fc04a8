//! Tells a file from its copies.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// Returns a value that survives a rename of `path` within its directory, a move of that directory within
/// its filesystem, and a snapshot of the disk. It differs in a copy, and in a hard link in another directory.
///
/// A file that stores its own binding is therefore a copy if the two differ.
pub fn read_file_binding(path: &Path) -> io::Result<String> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    Ok(format!(
        "{} in {}",
        identify_inode(&path)?,
        identify_inode(directory)?
    ))
}

/// No system call sets a birth time. Inode numbers are reused, and overlayfs can change them at a mount, so
/// they serve only on a filesystem without birth times.
fn identify_inode(path: &Path) -> io::Result<u128> {
    let metadata = path.metadata()?;
    let birth_time =
        (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let birth_time = birth_time.filter(|time| !time.is_zero());
    Ok(birth_time.map_or(metadata.ino().into(), |time| time.as_nanos()))
}
