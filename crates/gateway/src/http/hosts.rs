//! Hosts and join tokens.

use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use clonesafe_membership::{MembershipError, Registry};
use clonesafe_protocol::api::{
    HostStateRequest, HostStatus, JoinTokenRequest, JoinTokenStatus, NewJoinToken,
};
use clonesafe_transport::check_node_name;

use super::GatewayState;
use super::database::{get_database, get_keys};
use super::document::read_document;
use super::error::ApiError;
use super::server::CommandStart;
use crate::Gateway;

const MAX_TOKEN_LIFETIME_SECONDS: u64 = 365 * 24 * 3600;

type NameInPath = Result<Path<String>, PathRejection>;

pub(super) async fn list_hosts(
    State(gateway): GatewayState,
) -> Result<Json<Vec<HostStatus>>, ApiError> {
    Ok(Json(open_registry(&gateway)?.list_hosts().await?))
}

pub(super) async fn set_host_state(
    State(gateway): GatewayState,
    Extension(CommandStart(start_time)): Extension<CommandStart>,
    name: NameInPath,
    body: Body,
) -> Result<(), ApiError> {
    let name = parse_name(name)?;
    let HostStateRequest { state } = read_document(&gateway, body).await?;
    let registry = open_registry(&gateway)?;
    registry
        .set_host_state(&name, state, start_time.into_std())
        .await?;
    tracing::info!(host = name, %state, "changed a host's state");
    Ok(())
}

pub(super) async fn create_join_token(
    State(gateway): GatewayState,
    body: Body,
) -> Result<Json<NewJoinToken>, ApiError> {
    let JoinTokenRequest { lifetime_seconds } = read_document(&gateway, body).await?;
    if !(1..=MAX_TOKEN_LIFETIME_SECONDS).contains(&lifetime_seconds) {
        return Err(ApiError::InvalidRequest(format!(
            "a token's lifetime must be 1 second to 365 days, not {lifetime_seconds} seconds"
        )));
    }
    let lifetime = Duration::from_secs(lifetime_seconds);
    let mut token = open_registry(&gateway)?.create_token(lifetime).await?;
    // A gateway serves requests before its first announcement has committed.
    if !token.join_addresses.contains(&gateway.join_address) {
        token.join_addresses.push(gateway.join_address.clone());
    }
    Ok(Json(token))
}

pub(super) async fn list_join_tokens(
    State(gateway): GatewayState,
) -> Result<Json<Vec<JoinTokenStatus>>, ApiError> {
    Ok(Json(open_registry(&gateway)?.list_tokens().await?))
}

pub(super) async fn revoke_join_token(
    State(gateway): GatewayState,
    token_id: NameInPath,
) -> Result<(), ApiError> {
    let token_id = parse_name(token_id)?;
    Ok(open_registry(&gateway)?.revoke_token(&token_id).await?)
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

pub(super) fn open_registry(gateway: &Gateway) -> Result<Registry, ApiError> {
    Ok(Registry::new(
        get_database(gateway)?,
        get_keys(gateway)?.clone(),
    ))
}

impl From<MembershipError> for ApiError {
    fn from(error: MembershipError) -> Self {
        use MembershipError::{LiveHost, RevokedHost, UnknownHost, UnknownToken};
        match error {
            UnknownHost(_) | UnknownToken(_) | RevokedHost(_) | LiveHost(_) => {
                Self::InvalidRequest(error.to_string())
            }
            MembershipError::Superseded(_) => Self::Superseded(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}
