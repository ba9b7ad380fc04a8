//! Locked directories and crash-safe file operations.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tempfile::NamedTempFile;

use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};

/// A base backup skips files with this prefix, and fails on a name such as `.tmp1` in `global/`.
const TEMPORARY_PREFIX: &str = "pgsql_tmp_clonesafe_staged_";

/// A directory that no other process of this crate uses while the value exists.
#[derive(Debug)]
pub(crate) struct LockedDirectory {
    /// The canonical path.
    pub(crate) path: PathBuf,
    _lock: File,
}

impl LockedDirectory {
    /// Creates the directory if needed and locks it.
    ///
    /// It stays owned by the caller, and the database account can only traverse it, so that
    /// account cannot replace the paths that root writes to.
    pub(crate) fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path).with_path("create", path)?;
        let path = path.canonicalize().with_path("resolve", path)?;
        let lock = File::open(&path).with_path("open", &path)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                return Err(PostgresError::DirectoryInUse { directory: path });
            }
            Err(TryLockError::Error(cause)) => return Err(cause).with_path("lock", &path),
        }
        lock.set_permissions(Permissions::from_mode(0o711))
            .with_path("change the mode of", &path)?;
        sync_parent(&path)?;
        Ok(Self { path, _lock: lock })
    }
}

/// Atomically and durably replaces `path` with a file that only `account` can read.
pub(crate) fn write_private_file(
    path: &Path,
    contents: impl AsRef<[u8]>,
    account: &Account,
) -> Result<()> {
    let file = stage_file(get_parent(path), path, contents.as_ref(), account)?;
    persist_file(file, path)
}

/// Atomically and durably replaces `path` with the staged `file`.
pub(crate) fn persist_file(file: NamedTempFile, path: &Path) -> Result<()> {
    file.as_file().sync_all().with_path("sync", path)?;
    file.persist(path).with_path("replace", path)?;
    sync_parent(path)
}

/// Returns the future `path` as a temporary file in `directory`, which only `account` can read.
pub(crate) fn stage_file(
    directory: &Path,
    path: &Path,
    contents: &[u8],
    account: &Account,
) -> Result<NamedTempFile> {
    let mut file =
        NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, directory).with_path("create", path)?;
    file.write_all(contents).with_path("write", path)?;
    account.take_ownership(file.path())?;
    Ok(file)
}

/// Creates `path`, unless it exists, as a directory that only `account` can use.
pub(crate) fn create_private_directory(path: &Path, account: &Account) -> Result<()> {
    fs::create_dir_all(path).with_path("create", path)?;
    fs::set_permissions(path, Permissions::from_mode(0o700))
        .with_path("change the mode of", path)?;
    account.take_ownership(path)
}

/// Removes the file or directory tree at `path`, if there is one.
pub(crate) fn remove_path(path: &Path) -> Result<()> {
    let result = if path.is_dir() {
        fs::remove_dir_all(path)
    } else {
        fs::remove_file(path)
    };
    match result {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_path("remove", path),
    }
}

/// Atomically and durably replaces the directory `target`, if there is one, with `source`.
pub(crate) fn replace_directory(source: &Path, target: &Path) -> Result<()> {
    rename_directory(source, target)?;
    remove_path(source)
}

/// Atomically and durably renames `source` to `target`. An existing `target` becomes `source`.
pub(crate) fn rename_directory(source: &Path, target: &Path) -> Result<()> {
    let flags = if target.exists() {
        RenameFlags::EXCHANGE
    } else {
        RenameFlags::empty()
    };
    renameat_with(CWD, source, CWD, target, flags).with_path("rename", source)?;
    sync_parent(target)
}

/// Returns 256 random bits in hexadecimal, which needs no quoting in a URL or configuration file.
pub(crate) fn generate_secret() -> Result<String> {
    let mut bytes = [0; 32];
    // Requests of at most 256 bytes are never answered partially.
    rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty())
        .with_path("call", "getrandom")?;
    Ok(hex::encode(bytes))
}

pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    let parent = get_parent(path);
    File::open(parent)
        .and_then(|directory| directory.sync_all())
        .with_path("sync", parent)
}

fn get_parent(path: &Path) -> &Path {
    let parent = path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn staged_file_has_a_name_that_base_backups_skip() {
        let directory = tempfile::tempdir().unwrap();
        let account = Account::select(directory.path(), []).unwrap();
        let path = directory.path().join("record");
        let file = stage_file(directory.path(), &path, b"", &account).unwrap();
        let name = file.path().file_name().unwrap().to_string_lossy();
        assert!(name.starts_with("pgsql_tmp"), "the prefix is wrong: {name}");
    }
}
