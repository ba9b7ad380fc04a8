//! Checks the small files without which a server keeps running, but refuses every new connection.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use clonesafe_page_guard::is_unreadable;

/// Every node and agent connects to the database `postgres`, which has this directory.
const DATABASE_DIRECTORY: &str = "base/5";
const METADATA_FILES: [&str; 4] = [
    "PG_VERSION",
    "global/pg_filenode.map",
    "base/5/PG_VERSION",
    "base/5/pg_filenode.map",
];
/// Where `pg_filenode.map` has its checksum in version 15, and in later ones.
const CHECKSUM_OFFSETS: [usize; 2] = [504, 520];

/// Describes the first such file in `data_directory` that is missing or invalid.
pub(super) fn find_damaged_metadata(data_directory: &Path) -> Option<String> {
    // The maps show whether a missing directory was lost, or was dropped or moved to a tablespace.
    let has_database = || data_directory.join(DATABASE_DIRECTORY).exists();
    let is_damaged = |name: &str| match fs::read(data_directory.join(name)) {
        Ok(bytes) if name.ends_with("PG_VERSION") => {
            String::from_utf8_lossy(&bytes)
                .trim_end()
                .parse::<u32>()
                .is_err()
                || fs::read(data_directory.join("PG_VERSION"))
                    .is_ok_and(|expected| expected != bytes)
        }
        Ok(bytes) => !CHECKSUM_OFFSETS
            .into_iter()
            .any(|offset| has_checksum_at(&bytes, offset)),
        Err(cause) if cause.kind() == ErrorKind::NotFound => {
            !name.starts_with(DATABASE_DIRECTORY) || has_database()
        }
        Err(cause) => is_unreadable(&cause),
    };
    // A read beside a write can return parts of both versions.
    let name = METADATA_FILES
        .into_iter()
        .find(|name| is_damaged(name) && is_damaged(name))?;
    Some(format!("{name} is missing or invalid"))
}

/// Returns whether `bytes` has the CRC-32C of its first `offset` bytes after them.
pub(crate) fn has_checksum_at(bytes: &[u8], offset: usize) -> bool {
    (bytes.split_at_checked(offset)).is_some_and(|(fields, rest)| {
        rest.starts_with(&crc_fast::crc32_iscsi(fields).to_ne_bytes())
    })
}
