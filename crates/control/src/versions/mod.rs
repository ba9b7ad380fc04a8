//! Functions and their versions: listing, pausing, deletion and revocation.

mod state;

use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_invoke::routing::MAX_SNAPSHOT_AGE;
use clonesafe_invoke::versions::VersionError;
use clonesafe_invoke::{ApiError, InvokePath};
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_protocol::versions::{Revocation, VersionList, VersionSummary};
use tokio::time::{sleep, timeout};

pub use self::state::FunctionState;
use crate::cells::{copy_catalog, list_ready_hosts};

/// A connected host learns of a revocation with its next renewal.
const PURGE_TIMEOUT: Duration = Duration::from_secs(4);

pub async fn list_versions(
    database: &Database,
    invoke_path: &InvokePath,
    function_name: &str,
) -> Result<VersionList, VersionError> {
    // First, so that `traffic` includes a rollback that it reports.
    let observation = database.find_canary_observation(function_name).await?;
    let FunctionState { traffic, versions } =
        FunctionState::load_function(database, function_name).await?;
    let summaries = versions.into_iter().map(|stored| VersionSummary {
        version: stored.version.number,
        state: stored.state,
        traffic_percent: traffic.get_traffic_percent(stored.version.number),
        host_count: list_ready_hosts(invoke_path, stored.version.version_id).len(),
        image_id: stored.version.image_id,
        published_at: stored.published_at,
    });
    Ok(VersionList {
        versions: summaries.collect(),
        function: traffic,
        observation,
    })
}

/// Returns once every gateway follows the change.
pub async fn set_paused(
    database: &Database,
    ticket: u64,
    function_name: &str,
    is_paused: bool,
) -> Result<FunctionTraffic, VersionError> {
    let is_applied = database
        .set_paused(ticket, function_name, is_paused)
        .await?;
    let state = FunctionState::load_function(database, function_name).await?;
    // A later command that has set the same value does not contradict this one.
    if !is_applied && state.traffic.is_paused != is_paused {
        return Err(VersionError::Superseded(function_name.to_owned()));
    }
    tracing::info!(
        function = function_name,
        is_paused,
        "set a function's pause"
    );
    sleep(MAX_SNAPSHOT_AGE).await;
    Ok(state.traffic)
}

/// Returns the function's last traffic settings.
pub async fn delete_function(
    database: &Database,
    ticket: u64,
    function_name: &str,
) -> Result<FunctionTraffic, VersionError> {
    let state = FunctionState::load_function(database, function_name).await?;
    if !database.delete_function(ticket, function_name).await? {
        return Err(VersionError::Superseded(function_name.to_owned()));
    }
    tracing::info!(function = function_name, "deleted a function");
    sleep(MAX_SNAPSHOT_AGE).await;
    Ok(state.traffic)
}

/// Also applies to a deleted version, whose workers may still be draining.
pub async fn revoke_version(
    database: &Database,
    invoke_path: &InvokePath,
    function_name: &str,
    number: u32,
) -> Result<Revocation, ApiError> {
    let stored = database.find_version(function_name, number).await?;
    let stored =
        stored.ok_or_else(|| VersionError::VersionNotFound(function_name.to_owned(), number))?;
    let version_id = stored.version.version_id;
    database.revoke_version(version_id).await?;
    copy_catalog(invoke_path, Placement::AllCells).await?;
    tracing::info!(function = function_name, number, "revoked a version");
    let wait_for_purge = async {
        for cell in &invoke_path.cells {
            while cell.routing.get_ready_host_count(version_id) > 0 {
                cell.routing.request_refresh().await;
            }
        }
    };
    let _ = tokio::join!(
        sleep(MAX_SNAPSHOT_AGE),
        timeout(PURGE_TIMEOUT, wait_for_purge)
    );
    let hosts = list_ready_hosts(invoke_path, version_id);
    let mut functions = database.load_catalog().await?.functions.into_iter();
    Ok(Revocation {
        version: number,
        unpurged_host_ids: hosts.iter().map(|host| host.get_id().to_owned()).collect(),
        function: functions.find(|function| function.name == function_name),
    })
}
