//! The management API for functions and their versions.

use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_protocol::versions::{Revocation, RevocationRequest, TrafficRequest, VersionList};

use super::authorization::Caller;
use super::database::get_database;
use super::document::read_document;
use super::error::ApiError;
use super::server::CommandStart;
use super::stream::stream_events;
use super::tickets::reserve_ticket;
use super::{FunctionName, GatewayState};
use crate::deploy::{self, Reporter};
use crate::versions::{self, VersionError};

pub(super) async fn list_functions(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Vec<FunctionTraffic>>, ApiError> {
    let catalog = get_database(&gateway)?.load_catalog().await;
    let mut functions = catalog.map_err(VersionError::from)?.functions;
    functions.retain(|function| caller.credential.covers_function(&function.name));
    Ok(Json(functions))
}

pub(super) async fn list_versions(
    State(gateway): GatewayState,
    FunctionName(name): FunctionName,
) -> Result<Json<VersionList>, ApiError> {
    let database = get_database(&gateway)?;
    Ok(Json(
        versions::list_versions(&database, &gateway.routing, &name).await?,
    ))
}

pub(super) async fn change_traffic(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
    body: Body,
) -> Result<Response, ApiError> {
    let request = read_document(&gateway, body).await?;
    if let TrafficRequest::Canary { percent, .. } = request
        && !(percent > 0.0 && percent < 100.0)
    {
        let message = format!("percent {percent} must be above 0 and below 100");
        return Err(ApiError::InvalidRequest(message));
    }
    let database = get_database(&gateway)?;
    let ticket = reserve_ticket(&gateway, &name, start_time).await?;
    // It needs no deployment permit: running deployments must not block a rollback.
    Ok(stream_events(|events| async move {
        let reporter = Reporter {
            events: &events,
            caller: &caller,
            gateway: &gateway,
        };
        deploy::run_traffic_change(
            &database,
            &gateway.routing,
            ticket,
            &name,
            request,
            &reporter,
        )
        .await;
    }))
}

pub(super) async fn pause_function(
    State(gateway): GatewayState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<FunctionTraffic>, ApiError> {
    let database = get_database(&gateway)?;
    let ticket = reserve_ticket(&gateway, &name, start_time).await?;
    Ok(Json(
        versions::set_paused(&database, ticket, &name, true).await?,
    ))
}

pub(super) async fn unpause_function(
    State(gateway): GatewayState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<FunctionTraffic>, ApiError> {
    let database = get_database(&gateway)?;
    let ticket = reserve_ticket(&gateway, &name, start_time).await?;
    Ok(Json(
        versions::set_paused(&database, ticket, &name, false).await?,
    ))
}

pub(super) async fn delete_function(
    State(gateway): GatewayState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<FunctionTraffic>, ApiError> {
    let database = get_database(&gateway)?;
    let ticket = reserve_ticket(&gateway, &name, start_time).await?;
    Ok(Json(
        versions::delete_function(&database, ticket, &name).await?,
    ))
}

pub(super) async fn revoke_version(
    State(gateway): GatewayState,
    FunctionName(name): FunctionName,
    body: Body,
) -> Result<Json<Revocation>, ApiError> {
    let RevocationRequest { version } = read_document(&gateway, body).await?;
    let database = get_database(&gateway)?;
    Ok(Json(
        versions::revoke_version(&database, &gateway.routing, &name, version).await?,
    ))
}

impl From<VersionError> for ApiError {
    fn from(error: VersionError) -> Self {
        let message = error.to_string();
        match error {
            VersionError::Database(_) => Self::Unavailable(message),
            VersionError::Superseded(_) => Self::Superseded(message),
            _ => Self::NotFound(message),
        }
    }
}
