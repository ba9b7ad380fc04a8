//! The database of a local cluster: one server, or three replicated members.

mod replicated;
mod single;

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clonesafe_database::Database;
use clonesafe_postgres::{MEMBER_COUNT, ServerSize, identify_server};
use clonesafe_transport::write_private_file;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use self::replicated::{ReplicatedDatabase, format_member_name};
use self::single::SingleDatabase;
use super::data_directory::DataDirectory;
use super::ports::PortTable;
use super::supervisor::NodeSpec;
use crate::cluster_file::NodeRecord;

const POSTMASTER_ROLE: &str = "database";
/// Covers crash recovery.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Exists from the first start on a restored database until `accept_restore` has run there.
const RESTORE_MARKER: &str = "restore-pending";
/// Has the `restored_at_us` of the restore for which `up`, and not the operator, has claimed the store.
const STORE_CLAIM_MARKER: &str = "store-claim";
/// Nodes write to these only once they have used a database.
const NODE_DIRECTORIES: [&str; 3] = ["hosts", "state", "store"];

pub enum LocalDatabase {
    Single(SingleDatabase),
    Replicated(Box<ReplicatedDatabase>),
}

impl LocalDatabase {
    /// Refuses to change `is_replicated`, or to create a database where one is missing.
    pub fn prepare(
        directory: &DataDirectory,
        ports: &mut PortTable,
        size: ServerSize,
        is_replicated: bool,
    ) -> Result<Self> {
        let server_directory = directory.get_path("postgres");
        let config_path = directory.get_path("replication.json");
        let has_member_data = (0..MEMBER_COUNT)
            .any(|index| has_files(&directory.get_path(&format_member_name(index)).join("data")));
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
        let is_used = NODE_DIRECTORIES
            .iter()
            .any(|name| has_files(&directory.get_path(name)));
        ensure!(
            !is_used || has_member_data || has_files(&server_directory.join("data")),
            "the cluster in {} has run before, but its database ({}) is missing, and in a new one every \
             retry would execute again; put it back, restore a backup, or pass another --data-dir",
            directory.get_path("").display(),
            if is_replicated {
                "database-N/data"
            } else {
                "postgres/data"
            }
        );
        let (is_restored, database) = if is_replicated {
            let database = ReplicatedDatabase::prepare(directory, config_path, ports, size)?;
            (database.is_restored(), Self::Replicated(Box::new(database)))
        } else {
            let database = SingleDatabase::prepare(&server_directory, ports, size)?;
            (database.is_restored(), Self::Single(database))
        };
        if is_restored {
            let path = directory.get_path(RESTORE_MARKER);
            write_private_file(&path, b"")
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(database)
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
            Self::Single(_) => (single::NODE_NAME, "ports.json"),
            Self::Replicated(_) => ("the database", "ports.json and replication.json"),
        };
        ensure!(
            server_directory.starts_with(directory.get_path("")),
            "cannot use port {port} for {name}; the server of {} has it. Stop that cluster, or change the port in {file_names}",
            server_directory.display()
        );
        match self {
            Self::Single(database) if directory.get_path(RESTORE_MARKER).exists() => {
                database.check_recovery()
            }
            _ => Ok(()),
        }
    }

    /// Returns the postmasters that the supervisor does not start itself.
    pub fn find_postmasters(&self) -> Vec<NodeRecord> {
        match self {
            Self::Single(_) => Vec::new(),
            Self::Replicated(database) => database.find_postmasters(),
        }
    }

    pub fn kill_remaining_processes(&self) -> Result<()> {
        match self {
            Self::Single(database) => database.kill_remaining_processes(),
            // Each agent does it for its own server.
            Self::Replicated(_) => Ok(()),
        }
    }
}

/// Runs `accept_restore` if the database was restored, since the operator's call can have failed.
pub async fn accept_pending_restore(
    database: &Database,
    directory: &DataDirectory,
    has_bucket: bool,
) -> Result<()> {
    let path = directory.get_path(RESTORE_MARKER);
    if path.exists() {
        tracing::info!("accepting the restore of the database");
        // A claim holds for one call of `accept_restore`. If that call precedes the first start on this
        // data, the claim is the original's. Otherwise it is the operator's, and also covers the next call.
        let identity = database.load_store_identity().await?;
        let start_time = path.metadata().and_then(|file| file.modified());
        let start_time = start_time.with_context(|| format!("cannot read {}", path.display()))?;
        let restore_time =
            UNIX_EPOCH + Duration::from_micros(identity.restored_at_us.cast_unsigned());
        let is_claimed =
            identity.is_claimed && (start_time..=SystemTime::now()).contains(&restore_time);
        database.accept_restore().await?;
        if is_claimed {
            database.claim_store().await?;
        }
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    // The operator can also have accepted a copy of a stopped directory, which has no marker.
    update_store_claim(database, directory, has_bucket).await
}

/// Claims a store inside `directory` after a restore, and withdraws that claim if another store replaces it.
async fn update_store_claim(
    database: &Database,
    directory: &DataDirectory,
    has_bucket: bool,
) -> Result<()> {
    let path = directory.get_path(STORE_CLAIM_MARKER);
    if !has_bucket && has_own_store(directory) {
        let identity = database.load_store_identity().await?;
        if identity.is_restored && !identity.is_claimed {
            write_private_file(&path, identity.restored_at_us.to_string().as_bytes())
                .with_context(|| format!("cannot write {}", path.display()))?;
            database.claim_store().await?;
        }
    } else if path.exists() {
        let text =
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        if text
            == database
                .load_store_identity()
                .await?
                .restored_at_us
                .to_string()
        {
            database.withdraw_store_claim().await?;
        }
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

/// Returns false if a link or a mount could lead to the store of the cluster that the backup came from.
fn has_own_store(directory: &DataDirectory) -> bool {
    let find_mount_id = |name| {
        let (path, flags) = (directory.get_path(name), AtFlags::SYMLINK_NOFOLLOW);
        let status = statx(CWD, path, flags, StatxFlags::TYPE | StatxFlags::MNT_ID).ok()?;
        let file_type = FileType::from_raw_mode(status.stx_mode.into());
        file_type.is_dir().then_some(status.stx_mnt_id)
    };
    let is_own = |name| find_mount_id(name).is_some_and(|id| Some(id) == find_mount_id("."));
    is_own("store") && is_own("store/objects")
}

/// A new filesystem's `lost+found` does not count.
fn has_files(directory: &Path) -> bool {
    let mut entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name() != "lost+found")
}
