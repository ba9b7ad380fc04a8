//! Keeps a trial restore's replay of `CREATE TABLESPACE` out of the original's directory, which that WAL
//! record names. This needs no active guard.

use std::ffi::{CStr, CString, OsStr, c_char, c_int};
use std::fs::{DirBuilder, File};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::{env, io};

use super::{__errno_location, EIO};
use crate::files::list_names;

/// Has the canonical path of the directory that must contain each new tablespace.
pub const TRIAL_ROOT_VARIABLE: &str = "CLONESAFE_GUARD_TRIAL_ROOT";
/// Beside the data directory. It has the relocated tablespaces, and must belong to the server's account.
pub const TABLESPACE_DIRECTORY: &str = "tablespaces";

replace_function!([symlink](target: *const c_char, link: *const c_char) -> c_int, |original| {
    let [target_path, link_path] =
        [target, link].map(|path| Path::new(OsStr::from_bytes(CStr::from_ptr(path).to_bytes())));
    match relocate_tablespace(target_path, link_path) {
        Ok(None) => original(target, link),
        Ok(Some(location)) => original(location.as_ptr(), link),
        Err(cause) => {
            *__errno_location() = cause.raw_os_error().unwrap_or(EIO);
            -1
        }
    }
});

/// If `link` is a trial's tablespace and `target` is outside the trial, creates an empty location in
/// [`TABLESPACE_DIRECTORY`], and returns it. Replay writes every file of a tablespace that it creates.
fn relocate_tablespace(target: &Path, link: &Path) -> io::Result<Option<CString>> {
    let (Some(root), Ok(tablespace_id)) = (
        env::var_os(TRIAL_ROOT_VARIABLE),
        link.strip_prefix("pg_tblspc"),
    ) else {
        return Ok(None);
    };
    let target = Path::new("pg_tblspc").join(target);
    if target.canonicalize()?.starts_with(root) {
        return Ok(None);
    }
    let parent = env::current_dir()?.with_file_name(TABLESPACE_DIRECTORY);
    let location = parent.join(tablespace_id);
    let mut builder = DirBuilder::new();
    builder.recursive(true).mode(0o700).create(&location)?;
    // The server has just created its version's subdirectory in `target`, unless that existed.
    for name in (list_names(&target)?.iter()).filter(|name| name.starts_with("PG_")) {
        builder.create(location.join(name))?;
    }
    for directory in [&location, &parent] {
        File::open(directory)?.sync_all()?;
    }
    Ok(Some(CString::new(location.into_os_string().into_vec())?))
}
