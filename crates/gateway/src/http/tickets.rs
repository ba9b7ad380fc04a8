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

pub(super) async fn create_ticket(
    State(gateway): GatewayState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<Ticket>, ApiError> {
    let ticket = reserve_ticket(&gateway, &name, start_time).await?;
    Ok(Json(Ticket { ticket }))
}

/// Fails if a `PUT` or `DELETE` has waited for this gateway while a later one for `path` started. It
/// would otherwise bring back a replaced secret or setting.
pub(super) async fn check_order(
    gateway: &Gateway,
    path: &str,
    start_time: CommandStart,
) -> Result<(), ApiError> {
    // No function has such a name.
    let name = format!("/{}", blake3::hash(path.as_bytes()));
    reserve_ticket(gateway, &name, start_time)
        .await
        .map(drop)
        .map_err(|error| match error {
            ApiError::Superseded(_) => ApiError::Superseded(
                "the request was delayed, and a later one for the same resource takes precedence"
                    .to_owned(),
            ),
            error => error,
        })
}

/// Fails if the request has waited for this gateway while a later command started.
pub(super) async fn reserve_ticket(
    gateway: &Gateway,
    function_name: &str,
    CommandStart(start_time): CommandStart,
) -> Result<u64, ApiError> {
    let database = get_database(gateway)?;
    let ticket = database.reserve_ticket(function_name, start_time.elapsed());
    let ticket = ticket.await.map_err(VersionError::from)?;
    Ok(ticket.ok_or_else(|| VersionError::Superseded(function_name.to_owned()))?)
}
