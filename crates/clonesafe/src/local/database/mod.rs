//! The database of a local cluster: one server, or three replicated members.

mod replicated;
mod single;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clonesafe_postgres::{MEMBER_COUNT, ServerSize, check_data_origin, identify_server};
use clonesafe_protocol::cells::format_cell_directory;

use self::replicated::{ReplicatedDatabase, format_member_name};
use self::single::SingleDatabase;
use super::cells::LocalCell;
use super::data_directory::DataDirectory;
use super::ports::PortTable;
use super::supervisor::NodeSpec;
use crate::cluster_file::NodeRecord;

const POSTMASTER_ROLE: &str = "database";
/// Covers crash recovery.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Release 0.2.0 has this file from its first start on a backup until it has accepted the restore.
pub const EARLIER_RESTORE_MARKER: &str = "restore-pending";
/// Has the single server of a cluster without `--ha`.
pub const SERVER_DIRECTORY: &str = "postgres";
/// Nodes write to these only once they have used a database.
const NODE_DIRECTORIES: [&str; 3] = ["hosts", "state", "store"];

pub enum LocalDatabase {
    Single(SingleDatabase),
    Replicated(Box<ReplicatedDatabase>),
}

impl LocalDatabase {
    /// Refuses to change `is_replicated`, to create a database where one is missing, or to start a backup.
    pub fn prepare(
        directory: &DataDirectory,
        cell: LocalCell,
        ports: &mut PortTable,
        size: ServerSize,
        is_replicated: bool,
    ) -> Result<Self> {
        let cell_directory = cell.get_directory(&directory.get_path(""));
        let server_directory = cell_directory.join(SERVER_DIRECTORY);
        let config_path = cell_directory.join("replication.json");
        let has_member_data = (0..MEMBER_COUNT)
            .any(|index| has_files(&cell_directory.join(format_member_name(index)).join("data")));
        ensure!(
            config_path.exists() || !has_member_data,
            "{} is missing, although the members of --ha have data; put it back",
            config_path.display()
        );
        if is_replicated {
            ensure!(
                !server_directory.exists(),
                "the data directory was created without --ha; omit --ha, or pass another --data-dir"
            );
        } else {
            ensure!(
                !config_path.exists(),
                "the data directory was created with --ha; add --ha, or pass another --data-dir"
            );
        }
        let is_used = match cell {
            LocalCell(0) => NODE_DIRECTORIES
                .iter()
                .any(|name| has_files(&directory.get_path(name))),
            _ => has_files(
                &directory
                    .get_path("state")
                    .join(cell.format_node_name("ledger-0")),
            ),
        };
        ensure!(
            !is_used || has_member_data || has_files(&server_directory.join("data")),
            "the cluster in {} has run before, but its database ({}) is missing, and in a new one every \
             retry would execute again; put it back, restore a backup, or pass another --data-dir",
            cell_directory.display(),
            if is_replicated {
                "database-N/data"
            } else {
                "postgres/data"
            }
        );
        ensure!(
            !directory.get_path(EARLIER_RESTORE_MARKER).exists(),
            "an earlier release has left a restore unfinished; run `clonesafe restore` with the same --data-dir"
        );
        directory.create_subdirectory(&format_cell_directory(cell.0))?;
        if !is_replicated {
            return SingleDatabase::prepare(cell, &server_directory, ports, size).map(Self::Single);
        }
        // Without this check, the members would wait for a peer that has its own data.
        let members = find_database_directories(&cell_directory);
        let checks = members.iter().map(|path| check_data_origin(path));
        checks.reduce(std::result::Result::or).transpose()?;
        let database =
            ReplicatedDatabase::prepare(cell, &cell_directory, config_path, ports, size)?;
        Ok(Self::Replicated(Box::new(database)))
    }

    /// Ends a shutdown that a signal has begun. Each agent does it for its own server.
    pub fn escalate_shutdown(&self) {
        if let Self::Single(database) = self {
            database.escalate_shutdown();
        }
    }

    pub fn format_url(&self) -> String {
        match self {
            Self::Single(database) => database.format_url(),
            Self::Replicated(database) => database.format_url(),
        }
    }

    pub fn build_specs(&self) -> Result<Vec<NodeSpec>> {
        match self {
            Self::Single(database) => Ok(vec![database.build_spec()]),
            Self::Replicated(database) => database.build_specs(),
        }
    }

    /// Refuses another cluster's server. A restored copy has the same ports and password.
    pub async fn wait_until_ready(&self, directory: &DataDirectory) -> Result<()> {
        let (server_directory, port) = loop {
            match self {
                Self::Single(database) => database.wait_until_ready().await?,
                Self::Replicated(database) => database.wait_until_ready().await?,
            }
            match identify_server(&self.format_url()).await {
                Ok(identity) => break identity,
                Err(error) => tracing::warn!(%error, "cannot identify the database server"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        let (name, file_names) = match self {
            Self::Single(database) => (database.name.as_str(), "ports.json"),
            Self::Replicated(_) => ("the database", "ports.json and replication.json"),
        };
        ensure!(
            server_directory.starts_with(directory.get_path("")),
            "cannot use port {port} for {name}; the server of {} has it. Stop that cluster, or change the port in {file_names}",
            server_directory.display()
        );
        Ok(())
    }

    /// Returns the postmasters that the supervisor does not start itself.
    pub fn find_postmasters(&self) -> Vec<NodeRecord> {
        match self {
            Self::Single(_) => Vec::new(),
            Self::Replicated(database) => database.find_postmasters(),
        }
    }

    pub fn finish_shutdown(&self) -> Result<()> {
        match self {
            Self::Single(database) => database.finish_shutdown(),
            // Each agent does it for its own server.
            Self::Replicated(_) => Ok(()),
        }
    }
}

/// Returns the directories of the servers that have data in `directory`, which is that of `up` or of a member.
pub fn find_database_directories(directory: &Path) -> Vec<PathBuf> {
    let members = (0..MEMBER_COUNT).map(|index| directory.join(format_member_name(index)));
    let paths = members.chain([directory.join(SERVER_DIRECTORY), directory.to_owned()]);
    Vec::from_iter(paths.filter(|path| path.join("data/PG_VERSION").exists()))
}

/// A new filesystem's `lost+found` does not count.
fn has_files(directory: &Path) -> bool {
    let mut entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name() != "lost+found")
}
