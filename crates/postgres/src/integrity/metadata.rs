//! Checks the small files without which a server keeps running, but fails a connection, a promotion or its next
//! start. A copy or a rewind would pass them on.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use clonesafe_page_guard::is_unreadable;

use crate::member::timeline::parse_history;

/// Every node and agent connects to the database `postgres`, which has this directory.
const DATABASE_DIRECTORY: &str = "base/5";
const METADATA_FILES: [&str; 4] = [
    "PG_VERSION",
    "global/pg_filenode.map",
    "base/5/PG_VERSION",
    "base/5/pg_filenode.map",
];
const SETTINGS_FILE: &str = "postgresql.auto.conf";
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
        .find(|name| is_damaged(name) && is_damaged(name));
    (name.map(|name| format!("{name} is missing or invalid")))
        .or_else(|| check_text_file(data_directory, SETTINGS_FILE, |text| !text.contains('\0')))
        .or_else(|| find_damaged_history(data_directory))
}

/// Describes the newest timeline history file, which a promotion copies, if it is invalid.
pub(crate) fn find_damaged_history(data_directory: &Path) -> Option<String> {
    let entries = fs::read_dir(data_directory.join("pg_wal")).ok()?.flatten();
    let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
    let name = names
        .filter(|name| {
            name.strip_suffix(".history")
                .is_some_and(|id| id.len() == 8)
        })
        .max()?;
    check_text_file(data_directory, &format!("pg_wal/{name}"), |text| {
        parse_history(text).is_some()
    })
}

/// Describes the optional file `name` if it is unreadable or invalid. PostgreSQL replaces it atomically.
fn check_text_file(
    data_directory: &Path,
    name: &str,
    is_valid: fn(&str) -> bool,
) -> Option<String> {
    let is_damaged = match fs::read(data_directory.join(name)) {
        Ok(bytes) => !is_valid(&String::from_utf8_lossy(&bytes)),
        Err(cause) => is_unreadable(&cause),
    };
    is_damaged.then(|| format!("{name} is missing or invalid"))
}

/// Returns whether `bytes` has the CRC-32C of its first `offset` bytes after them.
pub(crate) fn has_checksum_at(bytes: &[u8], offset: usize) -> bool {
    (bytes.split_at_checked(offset)).is_some_and(|(fields, rest)| {
        rest.starts_with(&crc_fast::crc32_iscsi(fields).to_ne_bytes())
    })
}
