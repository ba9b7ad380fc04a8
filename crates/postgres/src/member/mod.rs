//! One member of a replicated database: PostgreSQL and the agent that runs it.

mod agent;
mod config;
mod context;
mod control_data;
mod data;
mod disk;
mod fence;
mod fork_segment;
mod heartbeat;
mod legacy_peers;
mod postmaster;
mod probe;
mod process_group;
mod timeline;
mod wal_end;

use std::fs;
use std::path::Path;
use std::time::Duration;

use tokio_util::sync::CancellationToken;

use self::agent::Agent;
pub use self::config::{MemberAddress, ReplicationConfig};
use self::context::{Context, DATA_DIRECTORY, SEED_MARKER};
use self::heartbeat::Heartbeat;
pub use self::heartbeat::fetch_statuses;
pub use self::postmaster::read_postmaster_pid;
use crate::error::{IoContext, Result};

const HANDOVER_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs the member `member_index` with its state in `directory`, until `shutdown` is cancelled.
///
/// The member's processes exit when the thread that polls this future does.
pub async fn run_member(
    config: ReplicationConfig,
    member_index: usize,
    directory: &Path,
    shutdown: CancellationToken,
) -> Result<()> {
    let context = Context::prepare(config, member_index, directory)?;
    let address = context.get_address(member_index).heartbeat;
    let heartbeat = std::sync::Arc::new(Heartbeat::bind(&context.config, address).await?);
    let mut agent = Agent::new(&context, &heartbeat)?;

    // A task of its own, so that a slow disk operation of the agent delays no response.
    let mut tasks = tokio::task::JoinSet::new();
    let report_sender = agent.get_report_sender();
    let (responder, reports) = (heartbeat.clone(), report_sender.subscribe());
    tasks.spawn(async move { responder.exchange_reports(Some(reports)).await });

    let own_report = report_sender.subscribe();
    let mut is_handover = false;
    let prepare_shutdown = async {
        shutdown.cancelled().await;
        let is_leader = own_report.borrow().status.is_leader();
        // Commits continue during this checkpoint, and stop during the one of the shutdown.
        let checkpoint = data::request_checkpoint(&context, member_index);
        is_handover = is_leader
            && tokio::time::timeout(HANDOVER_CHECKPOINT_TIMEOUT, checkpoint)
                .await
                .is_ok();
    };
    tokio::select! {
        () = prepare_shutdown => {}
        () = agent.run_incarnations() => {}
        () = legacy_peers::control_legacy_peers(&context, &heartbeat, report_sender) => {}
    }
    agent.shut_down(is_handover).await;
    Ok(())
}

/// Lets empty members copy the member in `directory`, although it may lack acknowledged commits.
pub fn accept_data_loss(directory: &Path) -> Result<()> {
    let data_directory = directory.join(DATA_DIRECTORY);
    data_directory
        .metadata()
        .with_path("find the member's data in", &data_directory)?;
    let path = directory.join(SEED_MARKER);
    fs::write(&path, "").with_path("write", &path)
}
