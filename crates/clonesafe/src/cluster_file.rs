//! `cluster.json`, through which clients find a local cluster.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

pub const CLUSTER_FILE_NAME: &str = "cluster.json";

/// A client needs only `gateway_urls` and `api_token`.
#[derive(Serialize, Deserialize)]
pub struct ClusterFile {
    pub gateway_urls: Vec<String>,
    pub api_token: String,
    #[serde(default)]
    pub database_url: String,
    /// Only with several cells.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cell_database_urls: Vec<String>,
    #[serde(default)]
    pub nodes: Vec<NodeRecord>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub name: String,
    pub role: String,
    pub pid: u32,
    /// Where other nodes reach this one. For a gateway, that is its image store.
    pub address: Option<SocketAddr>,
}

impl ClusterFile {
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| {
            format!(
                "no running cluster was found; start one with `clonesafe up`, wait for its start \
                 with `clonesafe status --wait 1m`, or name one with --cluster or --gateway-url: \
                 cannot read {}",
                path.display()
            )
        })?;
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .with_context(|| format!("{} is not a valid cluster file", path.display()))
    }

    /// Replaces `path` atomically, with mode 0600. It describes running processes, so it need not
    /// survive a crash, and a sync would delay the announcement of a restarted node.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let write_file = || -> Result<()> {
            let mut file = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
            file.persist(path)?;
            Ok(())
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }
}
