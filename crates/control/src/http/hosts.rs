//! Hosts and join tokens.

use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::CommandStart;
use clonesafe_membership::{MembershipError, Registry};
use clonesafe_protocol::api::{
    HostStateRequest, HostStatus, JoinTokenRequest, JoinTokenStatus, NewJoinToken,
};
use clonesafe_transport::check_node_name;

use super::ControlState;
use super::database::{get_database, get_keys};
use super::document::read_document;
use crate::ControlPlane;

const MAX_TOKEN_LIFETIME_SECONDS: u64 = 365 * 24 * 3600;

type NameInPath = Result<Path<String>, PathRejection>;

pub(super) async fn list_hosts(
    State(control): ControlState,
) -> Result<Json<Vec<HostStatus>>, ApiError> {
    let hosts = open_registry(&control)?.list_hosts().await;
    hosts.map(Json).map_err(convert_membership_error)
}

pub(super) async fn set_host_state(
    State(control): ControlState,
    Extension(CommandStart(start_time)): Extension<CommandStart>,
    name: NameInPath,
    body: Body,
) -> Result<(), ApiError> {
    let name = parse_name(name)?;
    let HostStateRequest { state } = read_document(&control, body).await?;
    let registry = open_registry(&control)?;
    registry
        .set_host_state(&name, state, start_time.into_std())
        .await
        .map_err(convert_membership_error)?;
    tracing::info!(host = name, %state, "changed a host's state");
    Ok(())
}

pub(super) async fn create_join_token(
    State(control): ControlState,
    body: Body,
) -> Result<Json<NewJoinToken>, ApiError> {
    let JoinTokenRequest { lifetime_seconds } = read_document(&control, body).await?;
    if !(1..=MAX_TOKEN_LIFETIME_SECONDS).contains(&lifetime_seconds) {
        return Err(ApiError::InvalidRequest(format!(
            "a token's lifetime must be 1 second to 365 days, not {lifetime_seconds} seconds"
        )));
    }
    let lifetime = Duration::from_secs(lifetime_seconds);
    let mut token = open_registry(&control)?
        .create_token(lifetime)
        .await
        .map_err(convert_membership_error)?;
    // A gateway serves requests before its first announcement has committed.
    if !token
        .join_addresses
        .contains(&control.get_catalog_cell().peers.join_address)
    {
        token
            .join_addresses
            .push(control.get_catalog_cell().peers.join_address.clone());
    }
    Ok(Json(token))
}

pub(super) async fn list_join_tokens(
    State(control): ControlState,
) -> Result<Json<Vec<JoinTokenStatus>>, ApiError> {
    let tokens = open_registry(&control)?.list_tokens().await;
    tokens.map(Json).map_err(convert_membership_error)
}

pub(super) async fn revoke_join_token(
    State(control): ControlState,
    token_id: NameInPath,
) -> Result<(), ApiError> {
    let token_id = parse_name(token_id)?;
    let result = open_registry(&control)?.revoke_token(&token_id).await;
    result.map_err(convert_membership_error)
}

/// The error omits the value, which may be a whole token.
fn parse_name(path: NameInPath) -> Result<String, ApiError> {
    match path {
        Ok(Path(name)) if check_node_name(&name).is_ok() => Ok(name),
        _ => Err(ApiError::InvalidRequest(
            "a host name or token ID has 1 to 63 lowercase letters, digits and hyphens".to_owned(),
        )),
    }
}

pub(super) fn open_registry(control: &ControlPlane) -> Result<Registry, ApiError> {
    Ok(Registry::new(
        get_database(control)?,
        get_keys(control)?.clone(),
    ))
}

pub(super) fn convert_membership_error(error: MembershipError) -> ApiError {
    use MembershipError::{LiveHost, RevokedHost, UnknownHost, UnknownToken};
    match error {
        UnknownHost(_) | UnknownToken(_) | RevokedHost(_) | LiveHost(_) => {
            ApiError::InvalidRequest(error.to_string())
        }
        MembershipError::Superseded(_) => ApiError::Superseded(error.to_string()),
        _ => ApiError::Unavailable(error.to_string()),
    }
}
