//! One member of a replicated database: PostgreSQL, Patroni, etcd and the agent that runs them.

mod agent;
mod config;
mod context;
mod control_data;
mod data;
mod disk;
mod etcd;
mod etcd_client;
mod fence;
mod fork_segment;
mod heartbeat;
mod leadership;
mod patroni;
mod postmaster;
mod probe;
mod process_group;
mod timeline;

use std::fs;
use std::path::Path;

use tokio_util::sync::CancellationToken;

use self::agent::Agent;
pub use self::config::{MemberAddress, ReplicationConfig};
use self::context::{Context, DATA_DIRECTORY, SEED_MARKER};
use self::heartbeat::Heartbeat;
pub use self::heartbeat::fetch_statuses;
pub use self::postmaster::read_postmaster_pid;
use crate::error::{IoContext, Result};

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

    tokio::select! {
        () = shutdown.cancelled() => {}
        () = agent.run_incarnations() => {}
        () = etcd::supervise_etcd(&context, &heartbeat, report_sender) => {}
    }
    agent.shut_down().await;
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
