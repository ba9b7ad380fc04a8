//! The move of traffic to a published version, for a deployment, rollback, promotion or canary.

use std::time::Duration;

use clonesafe_database::{Database, StoredVersion, TrafficOutcome};
use clonesafe_invoke::Cell;
use clonesafe_invoke::routing::MAX_SNAPSHOT_AGE;
use clonesafe_invoke::versions::{QUALIFIER_RETENTION, VersionError};
use clonesafe_protocol::api::DeployEvent;
use clonesafe_protocol::canary::{CanaryRule, ObservationState};
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::rpc::{FunctionTraffic, FunctionVersion};
use clonesafe_protocol::versions::{TrafficRequest, VersionState};
use futures::future::{join_all, select_all, try_join_all};
use tokio::time::sleep;

use super::{DeployError, Reporter, readiness};
use crate::cells::{call_cell, choose_placement, copy_catalog};
use crate::versions::FunctionState;

/// A rollout renews its version's retention, so an abandoned one frees the hosts' memory.
const ROLLOUT_RETENTION: Duration = Duration::from_secs(30);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct TrafficShift<'a> {
    pub database: &'a Database,
    pub reporter: &'a Reporter<'a>,
    /// Reserved when the command started.
    pub ticket: u64,
    pub canary_rule: Option<CanaryRule>,
}

impl TrafficShift<'_> {
    pub async fn apply_request(
        &self,
        function_name: &str,
        request: TrafficRequest,
    ) -> Result<DeployEvent, DeployError> {
        let state = FunctionState::load_function(self.database, function_name).await?;
        // An operator who means to end the canary must not leave the current version instead. This follows
        // the load of `state`, so it sees every rollback that `state` includes.
        if let TrafficRequest::Rollback { version: None } = request
            && let Some(observation) = self.database.find_canary_observation(function_name).await?
            && observation.state == ObservationState::RolledBack
            && !state.traffic.is_current_version_revoked
        {
            return Err(VersionError::AlreadyRolledBack(
                function_name.to_owned(),
                observation.version,
            )
            .into());
        }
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
        let outgoing_id = outgoing.map(|outgoing| outgoing.version_id);
        let invoke_path = self.reporter.invoke_path;
        let placement = choose_placement(invoke_path, name, false).await?;
        let required_cells = if is_rollback {
            Placement::OneCell(0)
        } else {
            placement
        };
        copy_catalog(invoke_path, required_cells).await?;
        let cells = Vec::from_iter(invoke_path.cells.iter().filter(|cell| {
            placement.includes_cell(cell.index)
                && (required_cells.includes_cell(cell.index) || !cell.is_database_silent())
        }));
        let rollouts = (cells.iter())
            .map(|cell| readiness::wait_for_hosts(cell, version, outgoing_id, self.reporter));
        let renewals = (cells.iter()).map(|cell| Box::pin(retain_until_discarded(cell, version)));
        let host_count = tokio::select! {
            result = try_join_all(rollouts) => result?.into_iter().sum(),
            _ = select_all(renewals) => return Err(create_discard_error(version)),
        };
        let outcome = if percent > 0.0 {
            let message = format!("Sending {percent}% of the traffic to version {number}");
            self.reporter.report_progress(message).await;
            if let Some(rule) = self.canary_rule {
                self.database
                    .store_canary_rule(self.ticket, version, rule)
                    .await?;
            }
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
            TrafficOutcome::Unavailable => return Err(create_discard_error(version)),
            TrafficOutcome::Superseded => return Err(VersionError::Superseded(name.clone()).into()),
        }
        tracing::info!(function = name, number, percent, "set a version's traffic");
        (copy_catalog(invoke_path, placement).await).map_err(DeployError::SwitchIncomplete)?;
        if state.traffic.is_paused {
            let message =
                format!("{name} is paused; run `clonesafe unpause {name}` to serve requests");
            self.reporter.report_notice(message).await;
        }
        sleep(MAX_SNAPSHOT_AGE).await;
        Ok(DeployEvent::Published {
            version: number,
            traffic_percent: percent,
            image_id: version.image_id.clone(),
            host_count,
            observation_id: self.canary_rule.map(|_| self.ticket),
        })
    }
}

/// Outlasts a database outage: the hosts keep their images and their loads meanwhile.
async fn retain_until_discarded(cell: &Cell, version: &FunctionVersion) {
    let database = cell.database.wait().await;
    while database
        .retain_version(version.version_id, ROLLOUT_RETENTION)
        .await
        != Ok(false)
    {
        sleep(RENEWAL_INTERVAL).await;
    }
}

fn create_discard_error(version: &FunctionVersion) -> DeployError {
    DeployError::Discarded {
        name: version.function_name.clone(),
        number: version.number,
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
        TrafficRequest::Canary {
            version, percent, ..
        } => {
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
