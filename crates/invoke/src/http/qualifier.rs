//! The version that an invocation goes to, and the version that its response names.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_protocol::identifiers::is_valid_function_name;
use tokio::time::{Instant, timeout_at};

use crate::cell::Cell;
use crate::error::ApiError;
use crate::routing::{Route, RouteError, Selection, Target};
use crate::state::InvokePath;
use crate::versions::VersionError;

const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(2);
const NUMBER_TIMEOUT: Duration = TimeBudget::DEFAULT.get_gap(Stage::Attempt, Stage::VersionLookup);

pub(crate) enum Destination {
    Route(Arc<Route>),
    /// A committed request is replayed, and any other gets this error.
    ReplayOnly(ApiError),
}

/// Splits `NAME`, `ACCOUNT:function:NAME` or `arn:PARTITION:lambda:REGION:ACCOUNT:function:NAME`,
/// each with an optional `:QUALIFIER`. The partition, the region and the account are ignored.
pub(super) fn split_function_reference(text: &str) -> Option<(&str, Option<&str>)> {
    let fields = Vec::from_iter(text.splitn(9, ':'));
    let (["arn", _, "lambda", _, _, "function", rest @ ..] | [_, "function", rest @ ..] | rest) =
        &fields[..];
    match *rest {
        [name] => Some((name, None)),
        [name, qualifier] => Some((name, Some(qualifier))),
        _ => None,
    }
    .filter(|(name, _)| is_valid_function_name(name))
}

/// Returns the version number, or `None` for `$LATEST`.
pub(super) fn parse_qualifier(
    in_name: Option<&str>,
    in_query: Option<&str>,
) -> Result<Option<u32>, ApiError> {
    if in_name
        .zip(in_query)
        .is_some_and(|(left, right)| left != right)
    {
        let message = "the qualifier in the function name differs from the parameter Qualifier";
        return Err(ApiError::InvalidRequest(message.to_owned()));
    }
    let qualifier = in_name.or(in_query).filter(|text| *text != "$LATEST");
    qualifier.map(str::parse).transpose().map_err(|_| {
        let message = "Qualifier must be $LATEST or a version number; aliases are not supported";
        ApiError::InvalidRequest(message.to_owned())
    })
}

pub(crate) async fn find_destination(
    invoke_path: &InvokePath,
    cell: &Cell,
    target: Target<'_>,
) -> Result<Destination, ApiError> {
    let name = || target.function_name.to_owned();
    let create_outage_error = || ApiError::OutcomeUnknown("the database is unavailable".to_owned());
    let mut selection = match cell.routing.find_route(target).await {
        Ok(selection) => selection,
        Err(RouteError::FunctionNotFound) => {
            // The requests of a deleted function stay committed.
            let error = VersionError::FunctionNotFound(name());
            return Ok(Destination::ReplayOnly(error.into()));
        }
        Err(RouteError::CatalogOutdated) => {
            let cause = format!("cell {} waits for the catalog", cell.index);
            return Ok(Destination::ReplayOnly(ApiError::OutcomeUnknown(cause)));
        }
        Err(RouteError::DatabaseUnavailable) => return Err(create_outage_error()),
    };
    if let (Selection::InactiveVersion, Some(number)) = (&selection, target.qualifier) {
        let Cell {
            routing, versions, ..
        } = cell;
        let deadline = Instant::now() + ACTIVATION_TIMEOUT;
        let activation = timeout_at(deadline, async {
            // The snapshot's barrier has just confirmed the primary.
            let database = cell.database.get()?;
            let result = versions.find_version_id(database, (name(), number), deadline);
            let result = result.await?;
            if let Ok(version_id) = result {
                let activation = versions.activate_version(database, routing, target, version_id);
                activation.await.ok()?;
            }
            Some(result)
        });
        let result = activation.await.ok().flatten();
        if let Err(error) = result.ok_or_else(create_outage_error)? {
            return Ok(Destination::ReplayOnly(error.into()));
        }
        selection = routing.get_cached_route(target).unwrap_or(selection);
    }
    Ok(match selection {
        Selection::Route(route) => {
            if target.qualifier.is_some() {
                cell.versions.record_qualifier(route.get_version_id());
                // The catalog deletes versions that it has not seen in use.
                if cell.index > 0 {
                    (invoke_path.get_catalog_cell().versions)
                        .record_qualifier(route.get_version_id());
                }
            }
            Destination::Route(route)
        }
        Selection::Refusal(cause) => Destination::ReplayOnly(ApiError::Refused(cause)),
        Selection::NoCurrentVersion => {
            Destination::ReplayOnly(VersionError::NoCurrentVersion(name()).into())
        }
        Selection::InactiveVersion => return Err(create_outage_error()),
    })
}

/// Returns `None` only if the version is inactive and this gateway cannot reach the database. That
/// is no reason to withhold a committed response.
pub(super) async fn find_version_number(
    cell: &Cell,
    version_id: u64,
    attempt_deadline: Instant,
) -> Option<u32> {
    if let Some(number) = cell.routing.get_version_number(version_id) {
        return Some(number);
    }
    let lookup = cell
        .versions
        .find_version_number(cell.database.get()?, version_id);
    timeout_at(compute_number_deadline(attempt_deadline), lookup)
        .await
        .ok()?
}

/// An attempt that has ended late leaves only the rest of [`NUMBER_TIMEOUT`].
fn compute_number_deadline(attempt_deadline: Instant) -> Instant {
    Instant::now().min(attempt_deadline) + NUMBER_TIMEOUT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn version_lookup_does_not_add_to_a_late_outcome() {
        let attempt_deadline = Instant::now() + Duration::from_secs(1);
        for (step_ms, expected_ms) in [(0, 300), (1200, 100), (200, 0)] {
            tokio::time::advance(Duration::from_millis(step_ms)).await;
            let duration = compute_number_deadline(attempt_deadline) - Instant::now();
            assert_eq!(
                duration.as_millis(),
                expected_ms,
                "the lookup has the wrong timeout"
            );
        }
    }
}
