//! The tickets that order the commands for one function. `2_catalog.sql` explains them.

use axum::extract::State;
use axum::{Extension, Json};
use clonesafe_protocol::api::Ticket;

use super::database::get_database;
use super::error::ApiError;
use super::server::CommandStart;
use super::{FunctionName, GatewayState};
use crate::Gateway;
use crate::versions::VersionError;

/// Enough for four overtaken commands in any order. A restore assumes that the cluster has used less
/// than one version ID per millisecond, so this has to stay small.
const SPARE_TICKET_COUNT: u8 = 15;

pub(super) async fn create_ticket(
    State(gateway): GatewayState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<Ticket>, ApiError> {
    let ticket = reserve_ticket(&gateway, &name, start_time).await?;
    Ok(Json(Ticket { ticket }))
}

/// The extension of a `PUT` or `DELETE` request: its ticket among the requests for its path.
#[derive(Clone, Copy)]
pub(super) struct PathTicket(pub u64);

/// Fails if a later `PUT` or `DELETE` for `path` has overtaken this one, which would otherwise bring
/// back a replaced secret or setting.
pub(super) async fn check_order(
    gateway: &Gateway,
    path: &str,
    CommandStart(start_time): CommandStart,
) -> Result<PathTicket, ApiError> {
    // No function has such a name.
    let name = format!("/{}", blake3::hash(path.as_bytes()));
    let database = get_database(gateway)?;
    let ticket = database.reserve_ticket(&name, start_time.into_std(), 0);
    let ticket = ticket.await.map_err(VersionError::from)?;
    ticket.map(PathTicket).ok_or_else(create_superseded_error)
}

pub(super) fn create_superseded_error() -> ApiError {
    let message = "the request was delayed, and a later one for the same resource takes precedence";
    ApiError::Superseded(message.to_owned())
}

/// Returns a ticket that is below those of all commands that started later, or fails.
pub(super) async fn reserve_ticket(
    gateway: &Gateway,
    function_name: &str,
    CommandStart(start_time): CommandStart,
) -> Result<u64, ApiError> {
    let database = get_database(gateway)?;
    let ticket = database.reserve_ticket(function_name, start_time.into_std(), SPARE_TICKET_COUNT);
    let ticket = ticket.await.map_err(VersionError::from)?;
    Ok(ticket.ok_or_else(|| VersionError::Superseded(function_name.to_owned()))?)
}
