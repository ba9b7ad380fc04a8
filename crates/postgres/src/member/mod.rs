//! One member of a replicated database: PostgreSQL and the agent that runs it.

mod agent;
mod archive_end;
mod archive_recovery;
mod config;
mod context;
mod control_data;
mod data;
mod disk;
mod fence;
mod flush_record;
mod fork_segment;
mod heartbeat;
mod identity;
mod legacy_peers;
mod limits;
mod page_lsns;
mod postmaster;
mod probe;
mod process_group;
mod promotion;
mod replay_stall;
mod retained_wal;
mod timeline;
mod wal_end;
mod wal_files;
mod wal_reader;

use std::path::Path;

use tokio_util::sync::CancellationToken;

use self::agent::Agent;
pub(crate) use self::archive_recovery::ArchiveRecovery;
pub use self::config::{MemberAddress, ReplicationConfig};
use self::context::{Context, DATA_DIRECTORY, SEED_MARKER};
use self::heartbeat::Heartbeat;
pub use self::heartbeat::fetch_statuses;
use self::identity::{
    CONTROL_FILE, Contents, MEMBER_MARKER, inspect_contents, is_seed, start_history,
};
pub use self::postmaster::read_postmaster_pid;
use crate::account::Account;
use crate::backup_manifest::verify_base_backup;
use crate::error::{PostgresError, Result};
use crate::files::{LockedDirectory, write_private_file};
use crate::installation::find_postgres_directory;

/// Runs the member `member_index` with its state in `directory`, until `shutdown` is cancelled.
///
/// The member's processes exit when the thread that polls this future does.
pub async fn run_member(
    config: ReplicationConfig,
    member_index: usize,
    directory: &Path,
    shutdown: CancellationToken,
) -> Result<()> {
    while !shutdown.is_cancelled() {
        let context = Context::prepare(config.clone(), member_index, directory)?;
        run_agent(&context, &shutdown).await?;
    }
    Ok(())
}

/// Returns at `shutdown`, or once `context` is outdated. To its peers, the next agent is a restart.
async fn run_agent(context: &Context, shutdown: &CancellationToken) -> Result<()> {
    let address = context.get_address(context.member_index).heartbeat;
    let heartbeat = std::sync::Arc::new(Heartbeat::bind(&context.config, address).await?);
    let mut agent = Agent::new(context, &heartbeat)?;

    // A task of its own, so that a slow disk operation of the agent delays no response.
    let mut tasks = tokio::task::JoinSet::new();
    let (responder, reports) = (heartbeat.clone(), agent.subscribe_to_reports());
    tasks.spawn(async move { responder.exchange_reports(Some(reports)).await });

    tokio::select! {
        () = shutdown.cancelled() => {}
        () = agent.run_incarnations() => {}
        () = legacy_peers::control_legacy_peers(context, &heartbeat) => {}
    }
    agent.shut_down().await;
    tasks.shutdown().await;
    Ok(())
}

/// Starts a new history from the member in `directory`, although it may lack acknowledged commits.
/// Empty members copy it, and members with the earlier history are ignored. Unless the data is a
/// restored backup, the agent does so once both peers are empty, and not at all if there is a primary.
/// A stopped member first replays the WAL archive, if its data has `recovery.signal`.
pub fn accept_data_loss(directory: &Path) -> Result<()> {
    if directory.join(CONTROL_FILE).exists()
        && let Ok(lock) = LockedDirectory::open(directory)
    {
        verify_base_backup(&lock.path)?;
        ArchiveRecovery::open_directory(&lock)?.complete_recovery()?;
    }
    let data_directory = directory.join(DATA_DIRECTORY);
    if !matches!(inspect_contents(directory)?, Contents::Database { .. }) {
        return Err(PostgresError::UnrecognizedData {
            path: data_directory,
            reason: "it has no valid global/pg_control; pass the directory of a member that has data",
        });
    }
    let account = Account::select(&find_postgres_directory(&data_directory)?, [])?;
    let lock = match LockedDirectory::open(directory) {
        Err(PostgresError::DirectoryInUse { .. }) => None,
        result => Some(result?),
    };
    if lock.is_some() && !directory.join(MEMBER_MARKER).exists() {
        return start_history(directory, &account);
    }
    if is_seed(directory) {
        return Ok(());
    }
    // The agent knows whether the database works, and whether a peer is copying the data.
    write_private_file(&directory.join(SEED_MARKER), "", &account)
}

/// Returns whether the member in `directory` has an accepted loss that no election has used yet.
pub fn has_accepted_data_loss(directory: &Path) -> bool {
    directory.join(SEED_MARKER).exists()
}
