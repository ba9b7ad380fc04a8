//! Recognizes what a member's directory holds, and to which database and history it belongs.
//!
//! A restore keeps the system identifier of `initdb` and continues from the backup's timeline, so it
//! repeats the terms of the history that it abandons. Each accepted loss therefore writes a random
//! history ID into the data, and members compare terms and positions only within one history.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use super::context::{DATA_DIRECTORY, SEED_MARKER};
use super::retained_wal::REPAIR_MARKER;
use super::{flush_record, page_lsns, replacement};
use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{generate_secret, remove_path, write_private_file};
use crate::integrity::{has_checksum_at, invalidate_maps};
use crate::restore::origin::PENDING_FILE;
use crate::restore::settings::disable_archiving;

pub(super) const CONTROL_FILE: &str = "data/global/pg_control";
/// `pg_basebackup` and `pg_rewind` copy it. Data that was never restored has none.
const HISTORY_FILE: &str = "data/clonesafe_history";
/// `PG_CONTROL_MAX_SAFE_SIZE`. The checksum's offset below it depends on the version.
pub(super) const MAX_CONTROL_BYTES: usize = 512;

/// What the data directory of a stopped member holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Contents {
    Empty,
    /// PostgreSQL's files, without a valid control file.
    Damaged,
    Database {
        system_id: u64,
    },
}

/// Returns an error that names the remedy if the member may neither start on the data nor replace it.
pub(super) fn inspect_contents(directory: &Path) -> Result<Contents> {
    let data_directory = directory.join(DATA_DIRECTORY);
    let refuse = |path: &Path, reason| {
        let path = path.to_owned();
        Err(PostgresError::UnrecognizedData { path, reason })
    };
    if directory.join("PG_VERSION").exists() {
        return refuse(
            directory,
            "PostgreSQL's files belong in its subdirectory `data`",
        );
    }
    let entries = match fs::read_dir(&data_directory) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(Contents::Empty),
        entries => entries.and_then(Iterator::collect::<std::io::Result<Vec<_>>>),
    };
    let entries = entries.with_path("list", &data_directory)?;
    let has_entry = |name: &str| entries.iter().any(|entry| entry.file_name() == name);
    if entries.is_empty() {
        return Ok(Contents::Empty);
    }
    if !["PG_VERSION", "base", "global"].into_iter().any(has_entry) {
        let reason = "it holds other files than PostgreSQL's; move a backup's files directly into it, or empty it";
        return refuse(&data_directory, reason);
    }
    // A member starts as a standby, which would ignore the archive or pass the member's term.
    if has_entry("recovery.signal") {
        let reason = "it has recovery.signal; stop the member, and run `clonesafe restore` to replay the archive";
        return refuse(&data_directory, reason);
    }
    if directory.join(PENDING_FILE).exists() {
        let reason =
            "its restore has not been accepted; stop the member, and run `clonesafe restore`";
        return refuse(&data_directory, reason);
    }
    let path = directory.join(CONTROL_FILE);
    let control_file = match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(Contents::Damaged),
        bytes => bytes.with_path("read", &path)?,
    };
    Ok(
        parse_system_id(&control_file).map_or(Contents::Damaged, |system_id| Contents::Database {
            system_id,
        }),
    )
}

/// Returns the ID that members compare. It equals `system_id` until the first accepted loss.
pub(super) fn read_database_id(directory: &Path, system_id: u64) -> Result<u64> {
    let path = directory.join(HISTORY_FILE);
    let history_id = match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(system_id),
        bytes => blake3::hash(&bytes.with_path("read", &path)?),
    };
    let prefix = history_id.as_bytes().first_chunk().expect("32 bytes");
    Ok(system_id ^ u64::from_le_bytes(*prefix))
}

/// Returns the contents unless they are refused, and the ID of a database.
pub(super) fn read_identity(directory: &Path) -> Result<(Option<Contents>, Option<u64>)> {
    let contents = inspect_contents(directory).ok();
    let database_id = match contents {
        Some(Contents::Database { system_id }) => Some(read_database_id(directory, system_id)?),
        _ => None,
    };
    Ok((contents, database_id))
}

/// Makes the data a seed, with a history ID that no other member has. The seed marker repeats that
/// ID, so that a second call keeps it for the members that have already copied the seed.
pub(super) fn start_history(directory: &Path, account: &Account) -> Result<()> {
    let paths = [HISTORY_FILE, SEED_MARKER].map(|name| directory.join(name));
    if let [Ok(history_id), Ok(seed_id)] = paths.each_ref().map(fs::read)
        && history_id == seed_id
    {
        return Ok(());
    }
    // The archive can have other WAL under the names of this history's terms.
    disable_archiving(directory, account)?;
    // The consent covers files and WAL that are shorter than they were.
    invalidate_maps(&directory.join(DATA_DIRECTORY), account)?;
    remove_path(&directory.join(flush_record::RECORD_FILE))?;
    remove_path(&directory.join(page_lsns::RECORD_FILE))?;
    remove_path(&directory.join(DATA_DIRECTORY).join(REPAIR_MARKER))?;
    let history_id = generate_secret()?;
    paths
        .iter()
        .try_for_each(|path| write_private_file(path, &history_id, account))
}

/// Like [`start_history`], but the copy of a seed gets a new ID too.
pub(crate) fn start_restored_history(directory: &Path, account: &Account) -> Result<()> {
    remove_path(&directory.join(SEED_MARKER))?;
    // It names the original's machines, which may still run.
    remove_path(&directory.join(replacement::RECORD_FILE))?;
    start_history(directory, account)
}

/// Returns whether the data has a history of its own that no election has used yet.
pub(super) fn is_seed(directory: &Path) -> bool {
    read_marker_length(directory).is_some_and(|length| length > 0)
}

/// Returns whether the operator has accepted a loss, and the history has not been started.
pub(super) fn is_consent_pending(directory: &Path) -> bool {
    read_marker_length(directory) == Some(0)
}

fn read_marker_length(directory: &Path) -> Option<u64> {
    Some(directory.join(SEED_MARKER).metadata().ok()?.len())
}

/// Returns the control file's first field, if the file has its full size and a valid checksum.
fn parse_system_id(control_file: &[u8]) -> Option<u64> {
    let bytes = control_file.get(..MAX_CONTROL_BYTES)?;
    find_checksum_offset(bytes)?;
    bytes.first_chunk().copied().map(u64::from_ne_bytes)
}

/// Returns `None` unless the control file that starts with `bytes` has a valid checksum.
pub(super) fn find_checksum_offset(bytes: &[u8]) -> Option<usize> {
    let mut offsets = (size_of::<u64>()..MAX_CONTROL_BYTES).step_by(size_of::<u32>());
    offsets.find(|offset| has_checksum_at(bytes, *offset))
}
