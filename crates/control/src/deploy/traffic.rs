//! The move of traffic to a published version, for a deployment, rollback, promotion or canary.

use std::sync::Arc;

use clonesafe_database::{Database, StoredVersion, TrafficOutcome};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::routing::MAX_SNAPSHOT_AGE;
use clonesafe_invoke::versions::{QUALIFIER_RETENTION, VersionError};
use clonesafe_protocol::api::DeployEvent;
use clonesafe_protocol::rpc::{FunctionTraffic, FunctionVersion};
use clonesafe_protocol::versions::{TrafficRequest, VersionState};
use futures::future::join_all;
use tokio::time::sleep;

use super::cell_rollouts::CellRollouts;
use super::{DeployError, Reporter};
use crate::cells::{call_cell, choose_placement, copy_catalog};
use crate::versions::FunctionState;

pub(super) struct TrafficShift<'a> {
    pub database: &'a Database,
    pub reporter: &'a Reporter<'a>,
    /// Reserved when the command started.
    pub ticket: u64,
}

impl TrafficShift<'_> {
    pub async fn apply_request(
        &self,
        function_name: &str,
        request: TrafficRequest,
    ) -> Result<DeployEvent, DeployError> {
        let state = FunctionState::load_function(self.database, function_name).await?;
        let is_rollback = matches!(request, TrafficRequest::Rollback { .. });
        let (version, percent) = resolve_request(&state, request)?;
        self.move_traffic(version, percent, is_rollback).await
    }

    /// Waits for hosts, and then gives `version` no traffic, a canary's share or all of it. A cell
    /// that is down fails the command, but must not keep a rollback from the other cells.
    pub async fn move_traffic(
        &self,
        version: &FunctionVersion,
        percent: f64,
        is_rollback: bool,
    ) -> Result<DeployEvent, DeployError> {
        let (name, number) = (&version.function_name, version.number);
        let state = FunctionState::load_function(self.database, name).await?;
        // A revoked version has no host left, so any host may replace what it holds instead.
        let mut versions = state.versions.iter().map(|stored| &stored.version);
        let outgoing = versions.find(|other| Some(other.number) == state.traffic.current_version);
        let outgoing = outgoing.filter(|_| percent > 0.0);
        let invoke_path = self.reporter.invoke_path;
        let placement = choose_placement(invoke_path, name, false).await?;
        let may_skip_cells = is_rollback && invoke_path.cells.len() > 1;
        if !may_skip_cells {
            copy_catalog(invoke_path, placement).await?;
        }
        let cells = invoke_path.cells.iter().map(Arc::as_ref);
        let cells = Vec::from_iter(cells.filter(|cell| placement.includes_cell(cell.index)));
        let rollouts = CellRollouts {
            version,
            outgoing_version_id: outgoing.map(|outgoing| outgoing.version_id),
            may_skip_cells,
            reporter: self.reporter,
        };
        let host_counts = rollouts.wait_for_cells(&cells).await?;
        let outcome = if percent > 0.0 {
            let message = format!("Sending {percent}% of the traffic to version {number}");
            self.reporter.report_progress(message).await;
            self.reporter.confirm_permission().await?;
            let canary_percent = (percent < 100.0).then_some(percent);
            let change = self
                .database
                .set_traffic(self.ticket, version, canary_percent);
            change.await.map_err(DeployError::SwitchUnknown)?
        } else if self
            .database
            .retain_version(version.version_id, QUALIFIER_RETENTION)
            .await?
        {
            // Without it, a cell's hosts load the version again at its first request.
            let retentions = cells.iter().filter(|cell| cell.index > 0).map(|cell| {
                call_cell(cell, async {
                    Ok(cell
                        .get_database()?
                        .retain_version(version.version_id, QUALIFIER_RETENTION)
                        .await?)
                })
            });
            join_all(retentions).await;
            TrafficOutcome::Applied
        } else {
            TrafficOutcome::Unavailable
        };
        match outcome {
            TrafficOutcome::Applied => {}
            TrafficOutcome::Unavailable => return Err(DeployError::from_discarded(version)),
            TrafficOutcome::Superseded => return Err(VersionError::Superseded(name.clone()).into()),
        }
        tracing::info!(function = name, number, percent, "set a version's traffic");
        (copy_catalog(invoke_path, placement).await).map_err(DeployError::SwitchIncomplete)?;
        sleep(MAX_SNAPSHOT_AGE).await;
        if let Some(position) = host_counts.iter().position(Option::is_none) {
            return Err(DeployError::SwitchIncomplete(ApiError::Unavailable(
                format!(
                    "the traffic has moved, but cell {} was down or had no responsive host, and refuses the \
                     requests of {name} until a host has loaded version {number}",
                    cells[position].index
                ),
            )));
        }
        if state.traffic.is_paused {
            let message =
                format!("{name} is paused; run `clonesafe unpause {name}` to serve requests");
            self.reporter.report_notice(message).await;
        }
        Ok(DeployEvent::Published {
            version: number,
            traffic_percent: percent,
            image_id: version.image_id.clone(),
            host_count: host_counts.into_iter().flatten().sum(),
        })
    }
}

/// Returns the version that `request` selects, and its share of the traffic.
fn resolve_request(
    state: &FunctionState,
    request: TrafficRequest,
) -> Result<(&FunctionVersion, f64), VersionError> {
    let FunctionTraffic {
        name,
        current_version,
        canary_version,
        ..
    } = &state.traffic;
    let (number, percent) = match request {
        TrafficRequest::Rollback { version } => {
            let number = version.or_else(|| find_rollback_target(state));
            (
                number.ok_or_else(|| VersionError::NoPreviousVersion(name.clone()))?,
                100.0,
            )
        }
        TrafficRequest::Promote { version } => {
            let number = version.or(*canary_version);
            (
                number.ok_or_else(|| VersionError::NoCanary(name.clone()))?,
                100.0,
            )
        }
        TrafficRequest::Canary { version, .. } if Some(version) == *current_version => {
            state.find_published_version(version)?;
            return Err(VersionError::AlreadyCurrent(name.clone(), version));
        }
        TrafficRequest::Canary { version, percent } => {
            state.check_canary_baseline()?;
            (version, percent)
        }
    };
    Ok((state.find_published_version(number)?, percent))
}

/// Skips versions that were never current, such as an abandoned canary.
fn find_rollback_target(state: &FunctionState) -> Option<u32> {
    let current_number = state.traffic.current_version?;
    let has_canary = state.traffic.canary_version.is_some();
    let is_candidate = |stored: &&StoredVersion| {
        let number = stored.version.number;
        (number < current_number || (has_canary && number == current_number))
            && stored.has_been_current
            && stored.state == VersionState::Published
    };
    Some(state.versions.iter().rfind(is_candidate)?.version.number)
}
