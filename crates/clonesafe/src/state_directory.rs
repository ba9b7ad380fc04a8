//! The directory in which a gateway, lease or ledger node keeps its commit markers.

use std::env;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clonesafe_protocol::cells::format_cell_directory;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_transport::Role;

use crate::user_directories::find_state_directory;

pub const STATE_DIRECTORY_VARIABLE: &str = "CLONESAFE_STATE_DIRECTORY";

/// Returns the directory that the variable names, or creates the default one. A gateway has a
/// subdirectory of the former for each further cell.
///
/// Another database lacks a node's markers, and the node would declare its commits lost. So the default
/// differs between clusters, and between a cluster and a trial restore of it.
pub fn prepare_state_directory(
    role: Role,
    root_keys: &RootKeys,
    cell_index: usize,
    database_url: &str,
) -> Result<PathBuf> {
    if let Some(path) = env::var_os(STATE_DIRECTORY_VARIABLE).filter(|path| !path.is_empty()) {
        if cell_index == 0 {
            return Ok(path.into());
        }
        let cell_path = Path::new(&path).join(format_cell_directory(cell_index));
        let result = DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&cell_path);
        let result = result.and_then(|()| File::open(&path)?.sync_all());
        result.with_context(|| format!("cannot create {}", cell_path.display()))?;
        return Ok(cell_path);
    }
    let hash = blake3::hash(&[&root_keys.list_key_ids()[0], database_url.as_bytes()].concat());
    let create_directory = || {
        let path = find_state_directory()?.join(format!("{role}-{}", &hash.to_hex()[..32]));
        let result = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        result.with_context(|| format!("cannot create {}", path.display()))?;
        anyhow::Ok(path)
    };
    create_directory().with_context(|| {
        format!(
            "this node needs a directory to detect lost commits after a restart; set \
             {STATE_DIRECTORY_VARIABLE} to a persistent one"
        )
    })
}
