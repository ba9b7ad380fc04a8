//! Checks a restored base backup against its manifest. PostgreSQL itself does not, and reads a
//! truncated file as a shorter table.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use super::settings::{LABEL_FILE, USED_LABEL_FILE, is_base_backup};
use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::remove_path;
use crate::installation::{find_postgres_directory, run_program};

/// The entries of a data directory that hold data. A restore may edit, add or delete the others.
const VERIFIED_NAMES: [&str; 9] = [
    "backup_label",
    "base",
    "global",
    "pg_commit_ts",
    "pg_multixact",
    "pg_tblspc",
    "pg_twophase",
    "pg_xact",
    "PG_VERSION",
];

/// The manifest's name once the backup is accepted. Because of its prefix, `pg_basebackup` omits it.
const ACCEPTANCE_MARKER: &str = "pgsql_tmp_backup_accepted";

#[derive(Deserialize)]
struct Manifest {
    #[serde(rename = "Files")]
    files: Vec<ManifestFile>,
}

#[derive(Deserialize)]
struct ManifestFile {
    #[serde(rename = "Path")]
    path: Option<PathBuf>,
    /// In hexadecimal, if `path` is absent.
    #[serde(rename = "Encoded-Path", default)]
    encoded_path: String,
}

/// Refuses the data in `directory` if it is a base backup that differs from its manifest or has none.
/// Otherwise it renames the manifest, which no longer applies once a server has started.
pub(crate) fn verify_base_backup(directory: &Path) -> Result<()> {
    let data_directory = directory.join("data");
    let manifest_path = data_directory.join("backup_manifest");
    let marker_path = data_directory.join(ACCEPTANCE_MARKER);
    let [label_path, used_label_path] =
        [LABEL_FILE, USED_LABEL_FILE].map(|name| data_directory.join(name));
    if !label_path.exists() {
        // After the check of a backup that lacks WAL, PostgreSQL's error suggests removing the label.
        let is_removed = marker_path.exists() && !used_label_path.exists();
        return match is_base_backup(directory) || is_removed {
            true => Err(PostgresError::MissingLabel(label_path)),
            false => Ok(()),
        };
    }
    // This one is from the start of the server that the backup came from.
    remove_path(&used_label_path)?;
    if !manifest_path.exists() {
        if !marker_path.exists() {
            return Err(PostgresError::MissingManifest {
                path: manifest_path,
                marker_path,
            });
        }
        return Ok(());
    }
    tracing::info!("checking the base backup against its manifest");
    let program_directory = find_postgres_directory(&data_directory)?;
    let account = Account::select(&program_directory, [directory.to_owned()])?;
    let mut command = account.create_command(program_directory.join("pg_verifybackup"), "KILL");
    // The WAL may be in an archive, and the server refuses a backup whose WAL ends too early.
    command.args(["--no-parse-wal", "--exit-on-error"]);
    let listed_paths = read_listed_paths(&manifest_path)?;
    let listed_names = (listed_paths.iter()).filter_map(|path| path.iter().next().map(Into::into));
    for name in BTreeSet::from_iter(listed_names.chain(list_names(&data_directory))) {
        if !VERIFIED_NAMES.iter().any(|verified| name == *verified) {
            command.arg("--ignore").arg(name);
        }
    }
    for path in link_tablespaces(&data_directory, &listed_paths)? {
        command.arg("--ignore").arg(path);
    }
    if let Err(cause) = run_program("pg_verifybackup", command.arg(&data_directory)) {
        return Err(PostgresError::DamagedBackup {
            path: manifest_path,
            marker_path,
            cause: cause.to_string(),
        });
    }
    fs::rename(&manifest_path, marker_path).with_path("rename", &manifest_path)
}

fn read_listed_paths(manifest_path: &Path) -> Result<Vec<PathBuf>> {
    let content = fs::read(manifest_path).with_path("read", manifest_path)?;
    // `pg_verifybackup` reports an invalid manifest.
    let files = serde_json::from_slice(&content).map_or(Vec::new(), |Manifest { files }| files);
    let decode_path = |text| Some(OsString::from_vec(hex::decode(text).ok()?).into());
    let get_path = |file: ManifestFile| file.path.or_else(|| decode_path(file.encoded_path));
    Ok(files.into_iter().filter_map(get_path).collect())
}

/// `pg_verifybackup` reports a directory that cannot be listed.
fn list_names(directory: &Path) -> impl Iterator<Item = OsString> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name())
}

/// Creates the links that a backup in tar format lacks, as the server does at its start. Returns the paths
/// under them that are no part of the backup, such as `lost+found` or another major version's directory.
fn link_tablespaces(data_directory: &Path, listed_paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let is_listed = |prefix: &Path| listed_paths.iter().any(|path| path.starts_with(prefix));
    let mut unlisted_paths = Vec::new();
    for (tablespace_id, location) in read_tablespace_map(data_directory) {
        let relative_path = Path::new("pg_tblspc").join(tablespace_id.to_string());
        if !is_listed(&relative_path) {
            unlisted_paths.push(relative_path);
            continue;
        }
        let link_path = data_directory.join(&relative_path);
        // If anything remains at `link_path`, `symlink` fails.
        let _ = fs::remove_file(&link_path).or_else(|_| fs::remove_dir(&link_path));
        symlink(location, &link_path).with_path("create", &link_path)?;
        let paths = list_names(&link_path).map(|name| relative_path.join(name));
        unlisted_paths.extend(paths.filter(|path| !is_listed(path)));
    }
    Ok(unlisted_paths)
}

/// Each line has a tablespace's ID, a space and its location. A backslash escapes the next byte.
pub(super) fn read_tablespace_map(data_directory: &Path) -> Vec<(u32, OsString)> {
    // The server refuses a map that it cannot read.
    let content = fs::read(data_directory.join("tablespace_map")).unwrap_or_default();
    let mut lines = vec![Vec::new()];
    let mut bytes = content.iter().copied();
    while let Some(byte) = bytes.next() {
        let line = lines.last_mut().expect("lines is not empty");
        match byte {
            b'\n' | b'\r' => lines.push(Vec::new()),
            b'\\' => line.extend(bytes.next()),
            _ => line.push(byte),
        }
    }
    let parse_line = |line: Vec<u8>| {
        let mut fields = line.splitn(2, |byte| *byte == b' ');
        let tablespace_id = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
        Some((tablespace_id, OsString::from_vec(fields.next()?.to_vec())))
    };
    lines.into_iter().filter_map(parse_line).collect()
}
