//! One member of a replicated database: PostgreSQL and the agent that runs it.

mod agent;
mod config;
mod confirmation;
mod context;
pub(crate) mod control_data;
mod data;
mod disk;
mod diverged_wal;
mod fence;
mod flush_record;
mod fork_segment;
mod heartbeat;
mod identity;
mod legacy_peers;
mod legacy_record;
mod limits;
mod page_lsns;
mod postmaster;
mod probe;
mod process_group;
mod promotion;
mod proposal;
mod removal_records;
mod replacement;
mod replay_stall;
mod retained_wal;
pub(crate) mod reverted_control;
mod term_record;
pub(crate) mod timeline;
mod wal_end;
mod wal_files;
mod wal_reader;
mod wal_retention;

use std::path::Path;

use tokio_util::sync::CancellationToken;

use self::agent::Agent;
pub use self::config::{MemberAddress, MemberZones, ReplicationConfig};
pub(crate) use self::context::DATA_MARKER;
use self::context::{Context, DATA_DIRECTORY, SEED_MARKER};
use self::heartbeat::Heartbeat;
pub use self::heartbeat::fetch_statuses;
pub(crate) use self::identity::start_restored_history;
use self::identity::{Contents, inspect_contents, is_seed};
pub use self::postmaster::read_postmaster_pid;
use self::replacement::record_adopted_members;
pub use self::replacement::replace_member;
use crate::account::Account;
use crate::error::{PostgresError, Result};
use crate::files::write_private_file;
use crate::installation::find_postgres_directory;
use crate::restore::origin::check_data_origin;

/// Runs the member `member_index` with its state in `directory`, until `shutdown` is cancelled.
///
/// The member's processes exit when the thread that polls this future does.
pub async fn run_member(
    config: ReplicationConfig,
    member_index: usize,
    zones: MemberZones,
    directory: &Path,
    shutdown: CancellationToken,
) -> Result<()> {
    while !shutdown.is_cancelled() {
        let context = Context::prepare(config.clone(), member_index, zones.clone(), directory)?;
        run_agent(&context, &shutdown).await?;
    }
    Ok(())
}

/// Returns at `shutdown`, or once `context` is outdated. To its peers, the next agent is a restart.
async fn run_agent(context: &Context, shutdown: &CancellationToken) -> Result<()> {
    let address = context.get_address(context.member_index).heartbeat;
    let config = ReplicationConfig {
        members: context.get_members(),
        ..context.config.clone()
    };
    let heartbeat = std::sync::Arc::new(Heartbeat::bind(&config, address).await?);
    let mut agent = Agent::new(context, &heartbeat)?;

    // A task of its own, so that a slow disk operation of the agent delays no response.
    let mut tasks = tokio::task::JoinSet::new();
    let (responder, reports) = (heartbeat.clone(), agent.subscribe_to_reports());
    tasks.spawn(async move { responder.exchange_reports(Some(reports)).await });

    let member_index = context.member_index;
    let generation = config.members[member_index].generation;
    tokio::select! {
        () = shutdown.cancelled() => {}
        () = heartbeat.wait_for_replacement(member_index, generation) => {}
        () = agent.run_incarnations() => {}
        () = legacy_peers::control_legacy_peers(context, &heartbeat) => {}
    }
    agent.shut_down().await;
    tasks.shutdown().await;
    let members = heartbeat.get_members();
    if members[member_index].generation != generation {
        let address = members[member_index].address.postgres;
        record_adopted_members(context, members)?;
        return Err(PostgresError::ReplacedMember {
            member_index,
            address,
        });
    }
    Ok(())
}

/// Starts a new history from the member in `directory`, although it may lack acknowledged commits.
/// Empty members copy it, and members with the earlier history are ignored. The agent does so once
/// both peers are empty, and not at all if there is a primary. A backup or a copy is refused.
pub fn accept_data_loss(directory: &Path) -> Result<()> {
    let data_directory = directory.join(DATA_DIRECTORY);
    if !matches!(inspect_contents(directory)?, Contents::Database { .. }) {
        return Err(PostgresError::UnrecognizedData {
            path: data_directory,
            reason: "it has no valid global/pg_control; pass the directory of a member that has data",
        });
    }
    check_data_origin(directory)?;
    let account = Account::select(&find_postgres_directory(&data_directory)?, [])?;
    if is_seed(directory) {
        return Ok(());
    }
    // The agent knows whether the database works, and whether a peer is copying the data.
    write_private_file(&directory.join(SEED_MARKER), "", &account)
}
