//! The default directories, by the XDG Base Directory Specification.

use std::env;
use std::path::PathBuf;

use anyhow::{Context, Result};

pub fn find_default_data_directory() -> Result<PathBuf> {
    find_directory("XDG_DATA_HOME", ".local/share")
}

pub fn find_cache_directory() -> Result<PathBuf> {
    find_directory("XDG_CACHE_HOME", ".cache")
}

pub fn find_state_directory() -> Result<PathBuf> {
    find_directory("XDG_STATE_HOME", ".local/state")
}

/// `default_path` is relative to the home directory.
fn find_directory(variable_name: &str, default_path: &str) -> Result<PathBuf> {
    let base_directory = env::var_os(variable_name)
        .map(PathBuf::from)
        .filter(|path| path.is_absolute())
        .or_else(|| Some(env::home_dir()?.join(default_path)))
        .with_context(|| format!("there is no default directory; set HOME or {variable_name}"))?;
    Ok(base_directory.join("clonesafe"))
}
