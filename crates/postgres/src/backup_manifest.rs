//! Checks a restored base backup against its manifest. PostgreSQL itself does not, and reads a
//! truncated file as a shorter table.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use crate::account::Account;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::remove_path;
use crate::installation::{find_postgres_directory, run_program};
use crate::restored_settings::is_base_backup;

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

#[derive(Deserialize)]
struct Manifest {
    #[serde(rename = "Files")]
    files: Vec<ManifestFile>,
}

#[derive(Deserialize)]
struct ManifestFile {
    /// Absent if the path is not UTF-8.
    #[serde(rename = "Path", default)]
    path: PathBuf,
}

/// Refuses the data in `directory` if it is a base backup that differs from its manifest. Otherwise it
/// removes the manifest, which no longer applies once a server has started.
pub(crate) fn verify_base_backup(directory: &Path) -> Result<()> {
    let data_directory = directory.join("data");
    let manifest_path = data_directory.join("backup_manifest");
    if !is_base_backup(directory) || !manifest_path.exists() {
        return Ok(());
    }
    tracing::info!("checking the base backup against its manifest");
    let program_directory = find_postgres_directory(&data_directory)?;
    let account = Account::select(&program_directory, [directory.to_owned()])?;
    let mut command = account.create_command(program_directory.join("pg_verifybackup"), "KILL");
    // The WAL may be in an archive, and the server refuses a backup whose WAL ends too early.
    command.args(["--no-parse-wal", "--exit-on-error"]);
    for name in list_top_level_names(&data_directory, &manifest_path)? {
        if !VERIFIED_NAMES.iter().any(|verified| name == *verified) {
            command.arg("--ignore").arg(name);
        }
    }
    // A backup in tar format has no links to its tablespaces until a server has read this file.
    if fs::metadata(data_directory.join("tablespace_map")).is_ok_and(|file| file.len() > 0) {
        command.arg("--ignore=pg_tblspc");
    }
    run_program("pg_verifybackup", command.arg(&data_directory)).map_err(|cause| {
        PostgresError::DamagedBackup {
            path: manifest_path.clone(),
            cause: cause.to_string(),
        }
    })?;
    remove_path(&manifest_path)
}

/// Returns the names that are in `data_directory` or in its manifest.
fn list_top_level_names(data_directory: &Path, manifest_path: &Path) -> Result<BTreeSet<OsString>> {
    let content = fs::read(manifest_path).with_path("read", manifest_path)?;
    // `pg_verifybackup` reports an invalid manifest.
    let files = serde_json::from_slice(&content).map_or(Vec::new(), |Manifest { files }| files);
    let listed_names = (files.iter()).filter_map(|file| Some(file.path.iter().next()?.to_owned()));
    let entries = fs::read_dir(data_directory).with_path("list", data_directory)?;
    let present_names = entries.flatten().map(|entry| entry.file_name());
    Ok(listed_names.chain(present_names).collect())
}
