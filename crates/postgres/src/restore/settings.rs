//! The operator's settings that a base backup brings along.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use crate::account::Account;
use crate::error::{IoContext, Result};
use crate::files::write_private_file;

const SETTINGS_FILE: &str = "data/postgresql.auto.conf";
pub(super) const RECOVERY_SIGNAL: &str = "data/recovery.signal";
/// The prefixes of the settings that only an archive recovery needs.
pub(super) const RECOVERY_SETTINGS: [&str; 2] = ["restore_command", "recovery_target"];
pub(crate) const LABEL_FILE: &str = "backup_label";
pub(super) const USED_LABEL_FILE: &str = "backup_label.old";
const ARCHIVING_OFF: &str = "\narchive_mode = off\n";

/// Returns whether the data in `directory` is a base backup on which no server has started.
pub(crate) fn is_base_backup(directory: &Path) -> bool {
    let has_file = |name| directory.join("data").join(name).exists();
    // A server that starts on a backup keeps its manifest, creates `postmaster.opts` and renames the label.
    let has_started = has_file("postmaster.opts") && has_file(USED_LABEL_FILE);
    has_file(LABEL_FILE) || (has_file("backup_manifest") && !has_started)
}

/// Returns whether the data in `directory` is to be recovered from an archive.
pub(crate) fn has_recovery_signal(directory: &Path) -> bool {
    directory.join(RECOVERY_SIGNAL).exists()
}

/// Turns archiving off in restored data. Its WAL and timelines have the names that the original goes on
/// to use, so in the original's archive they would misdirect every later restore.
pub(crate) fn disable_archiving(directory: &Path, account: &Account) -> Result<()> {
    update_settings(directory, account, |text| {
        if !text.to_ascii_lowercase().contains("archive_mode") || text.ends_with(ARCHIVING_OFF) {
            return text.to_owned();
        }
        tracing::warn!(
            "WAL archiving is now off in the restored database; unless this is a trial, set \
             archive_command to a new archive, set archive_mode, restart and make a base backup"
        );
        text.to_owned() + ARCHIVING_OFF
    })
}

pub(super) fn append_setting(directory: &Path, account: &Account, line: &str) -> Result<()> {
    update_settings(directory, account, |text| format!("{text}\n{line}\n"))
}

/// Returns whether the name of a setting starts with one of `prefixes`.
pub(super) fn has_setting(directory: &Path, prefixes: &[&str]) -> Result<bool> {
    Ok((read_settings(directory)?.lines()).any(|line| has_prefix(line, prefixes)))
}

/// Removes the settings whose names start with one of `prefixes`.
pub(crate) fn remove_settings(
    directory: &Path,
    account: &Account,
    prefixes: &[&str],
) -> Result<()> {
    update_settings(directory, account, |text| {
        let lines = text.split_inclusive('\n');
        lines.filter(|line| !has_prefix(line, prefixes)).collect()
    })
}

fn has_prefix(line: &str, prefixes: &[&str]) -> bool {
    let line = line.trim_start().to_ascii_lowercase();
    prefixes.iter().any(|prefix| line.starts_with(prefix))
}

fn read_settings(directory: &Path) -> Result<String> {
    let path = directory.join(SETTINGS_FILE);
    match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes.with_path("read", &path)?).into_owned()),
    }
}

fn update_settings(
    directory: &Path,
    account: &Account,
    update: impl Fn(&str) -> String,
) -> Result<()> {
    let text = read_settings(directory)?;
    match update(&text) {
        new_text if new_text == text => Ok(()),
        new_text => write_private_file(&directory.join(SETTINGS_FILE), new_text, account),
    }
}
