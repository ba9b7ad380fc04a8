//! Tells the data that a server has left in its directory from a backup or a copy.
//!
//! A copy lacks its original's later commits, and would repeat its numbers and write to its WAL archive.

use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use clonesafe_page_guard::skip_missing;
use clonesafe_transport::read_file_binding;

use super::RestoredData;
use super::file_hashes::{clear_file_hashes, has_file_hashes, verify_file_hashes};
use super::links::list_paths;
use super::settings::{LABEL_FILE, has_recovery_signal, is_base_backup};
use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{generate_secret, persist_file, remove_path, stage_file, write_private_file};
use crate::initdb::DATA_DIRECTORY;
use crate::integrity::LOSS_ACCEPTANCE_FILE;
use crate::member::DATA_MARKER;

/// Exists from the start of a restore until the data's end is accepted.
pub(crate) const PENDING_FILE: &str = "data/restore-pending";
/// Has its own binding. A base backup includes it, and so stays a copy if another server has recovered it.
const BINDING_FILE: &str = "clonesafe_binding";
/// Each start replaces the file with this prefix by one with another name, so a mix of two copies has two.
const START_FILE_PREFIX: &str = "clonesafe_start_";
/// The lines of `backup_label` in the data that a member has fetched from a peer.
const MEMBER_COPY_LINES: [&str; 2] = ["LABEL: clonesafe member copy", "BACKUP METHOD: pg_rewind"];

/// Refuses the data in `directory` if it is a backup, a copy or part of an unfinished restore. It accepts
/// data with neither a binding nor recorded file hashes, which is new or was last used by an earlier release.
pub fn check_data_origin(directory: &Path) -> Result<()> {
    let data_directory = directory.join(DATA_DIRECTORY);
    if directory.join(PENDING_FILE).exists() || has_recovery_signal(directory) {
        return Err(PostgresError::RestoreRequired(data_directory));
    }
    if is_base_backup(directory) {
        return match is_member_copy(&data_directory) {
            true => Ok(()),
            false => Err(PostgresError::RestoreRequired(data_directory)),
        };
    }
    let path = data_directory.join(BINDING_FILE);
    if !path.try_exists().with_path("find", &path)? {
        if has_file_hashes(&data_directory) {
            return Err(PostgresError::CopiedData(data_directory));
        }
    } else if !clonesafe_faults::is_injected("accept_copied_data")
        && !has_own_binding(&data_directory)?
    {
        return Err(PostgresError::CopiedData(data_directory));
    }
    Ok(())
}

/// Returns whether `data_directory` is known not to be a copy.
pub(super) fn has_own_binding(data_directory: &Path) -> Result<bool> {
    let path = data_directory.join(BINDING_FILE);
    let Some(bytes) = skip_missing(fs::read(&path)).with_path("read", &path)? else {
        return Ok(false);
    };
    Ok(read_file_binding(&path)
        .with_path("inspect", &path)?
        .as_bytes()
        == bytes)
}

/// Declares that the copy in `directory` is complete and replaces its original, which has not run since.
pub fn accept_moved_data(directory: &Path) -> Result<()> {
    let data = RestoredData::open_directory(directory)?;
    let data_directory = data.get_path(DATA_DIRECTORY);
    match check_data_origin(&data.directory.path) {
        Ok(()) if is_base_backup(&data.directory.path) || has_own_binding(&data_directory)? => {
            return Ok(());
        }
        Ok(()) | Err(PostgresError::CopiedData(_)) => {}
        result => return result,
    }
    check_start_files(&data_directory)?;
    // A member's start compares its data with its page maps, or with the record of release 0.2.0.
    if !data.get_path(DATA_MARKER).exists() {
        verify_file_hashes(&data_directory)?;
    }
    write_binding(&data_directory, &data.account)
}

/// Refuses a copy that was written over data from another start, unless the operator has accepted that.
pub(super) fn check_start_files(data_directory: &Path) -> Result<()> {
    let marker_path = data_directory.join(LOSS_ACCEPTANCE_FILE);
    if list_start_files(data_directory)?.len() > 1 && !marker_path.exists() {
        let cause = format!("it has several files {START_FILE_PREFIX}*");
        return Err(PostgresError::MixedCopy { marker_path, cause });
    }
    Ok(())
}

fn list_start_files(data_directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = list_paths(data_directory)?;
    paths.retain(|path| {
        (path.file_name())
            .is_some_and(|name| name.as_bytes().starts_with(START_FILE_PREFIX.as_bytes()))
    });
    Ok(paths)
}

/// Replaces the binding of `data_directory`. Each start does so, which also exposes an earlier copy that
/// is written back over the same files.
pub(crate) fn bind_data(data_directory: &Path, account: &Account) -> Result<()> {
    clear_file_hashes(data_directory, account)?;
    write_binding(data_directory, account)?;
    (list_start_files(data_directory)?.iter()).try_for_each(|path| remove_path(path))?;
    let name = format!("{START_FILE_PREFIX}{}", &generate_secret()?[..16]);
    write_private_file(&data_directory.join(name), "", account)
}

fn write_binding(data_directory: &Path, account: &Account) -> Result<()> {
    let path = data_directory.join(BINDING_FILE);
    let mut file = stage_file(data_directory, &path, b"", account)?;
    let binding = read_file_binding(file.path()).with_path("inspect", &path)?;
    file.write_all(binding.as_bytes())
        .with_path("write", &path)?;
    persist_file(file, &path)
}

fn is_member_copy(data_directory: &Path) -> bool {
    let label = fs::read_to_string(data_directory.join(LABEL_FILE));
    label.is_ok_and(|text| text.lines().any(|line| MEMBER_COPY_LINES.contains(&line)))
}
