//! The tickets that order the commands for one function. `2_catalog.sql` explains them.

use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::CommandStart;
use clonesafe_invoke::versions::VersionError;
use clonesafe_protocol::api::Ticket;

use super::database::get_database;
use super::{ControlState, FunctionName};
use crate::ControlPlane;

/// Enough for four overtaken commands in any order. A restore assumes that the cluster has used less
/// than one version ID per millisecond, so this has to stay small.
const SPARE_TICKET_COUNT: u8 = 15;
/// A younger request is left to its handler, so that equal concurrent revocations all succeed.
const MAX_CONCURRENT_AGE: Duration = Duration::from_secs(1);

pub(super) async fn create_ticket(
    State(control): ControlState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<Ticket>, ApiError> {
    let ticket = reserve_ticket(&control, &name, start_time).await?;
    Ok(Json(Ticket { ticket }))
}

/// The extension of a `PUT` or `DELETE` request: its ticket among the requests for its path, or
/// `None` if a later one has overtaken it.
#[derive(Clone, Copy)]
pub(super) struct PathTicket(pub Option<u64>);

/// Fails if a `PUT` or `DELETE` has been delayed while a later one for `path` started. It would
/// otherwise bring back a replaced setting.
pub(super) async fn check_order(
    control: &ControlPlane,
    path: &str,
    CommandStart(start_time): CommandStart,
) -> Result<PathTicket, ApiError> {
    // No function has such a name.
    let name = format!("/{}", blake3::hash(path.as_bytes()));
    let is_delayed = start_time.elapsed() > MAX_CONCURRENT_AGE;
    let database = get_database(control)?;
    let ticket = database.reserve_ticket(&name, start_time.into_std(), 0);
    match ticket.await.map_err(VersionError::from)? {
        None if is_delayed => Err(create_superseded_error()),
        ticket => Ok(PathTicket(ticket)),
    }
}

pub(super) fn create_superseded_error() -> ApiError {
    let message = "the request was delayed, and a later one for the same resource takes precedence";
    ApiError::Superseded(message.to_owned())
}

/// Returns a ticket that is below those of all commands that started later, or fails.
pub(super) async fn reserve_ticket(
    control: &ControlPlane,
    function_name: &str,
    CommandStart(start_time): CommandStart,
) -> Result<u64, ApiError> {
    let database = get_database(control)?;
    let ticket = database.reserve_ticket(function_name, start_time.into_std(), SPARE_TICKET_COUNT);
    let ticket = ticket.await.map_err(VersionError::from)?;
    Ok(ticket.ok_or_else(|| VersionError::Superseded(function_name.to_owned()))?)
}
