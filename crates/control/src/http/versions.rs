//! The management API for functions and their versions.

use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::{Caller, CommandStart, stream_events};
use clonesafe_invoke::versions::VersionError;
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_protocol::versions::{Revocation, RevocationRequest, TrafficRequest, VersionList};

use super::database::get_database;
use super::document::read_document;
use super::tickets::reserve_ticket;
use super::{ControlState, FunctionName};
use crate::deploy::{self, Reporter};
use crate::versions;

pub(super) async fn list_functions(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Vec<FunctionTraffic>>, ApiError> {
    let catalog = get_database(&control)?.load_catalog().await;
    let mut functions = catalog.map_err(VersionError::from)?.functions;
    functions.retain(|function| caller.credential.covers_function(&function.name));
    Ok(Json(functions))
}

pub(super) async fn list_versions(
    State(control): ControlState,
    FunctionName(name): FunctionName,
) -> Result<Json<VersionList>, ApiError> {
    let database = get_database(&control)?;
    Ok(Json(
        versions::list_versions(&database, &control.invoke_path, &name).await?,
    ))
}

pub(super) async fn change_traffic(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
    body: Body,
) -> Result<Response, ApiError> {
    let request = read_document(&control, body).await?;
    if let TrafficRequest::Canary { percent, .. } = request
        && !(percent > 0.0 && percent < 100.0)
    {
        let message = format!("percent {percent} must be above 0 and below 100");
        return Err(ApiError::InvalidRequest(message));
    }
    if let Some(rule) = request.get_canary_rule() {
        rule.check_limits().map_err(ApiError::InvalidRequest)?;
    }
    let database = get_database(&control)?;
    let ticket = reserve_ticket(&control, &name, start_time).await?;
    // It needs no deployment permit: running deployments must not block a rollback.
    Ok(stream_events(|events| async move {
        let reporter = Reporter {
            events: &events,
            caller: &caller,
            invoke_path: &control.invoke_path,
        };
        deploy::run_traffic_change(&database, ticket, &name, request, &reporter).await;
    }))
}

pub(super) async fn pause_function(
    State(control): ControlState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<FunctionTraffic>, ApiError> {
    let database = get_database(&control)?;
    let ticket = reserve_ticket(&control, &name, start_time).await?;
    Ok(Json(
        versions::set_paused(&database, ticket, &name, true).await?,
    ))
}

pub(super) async fn unpause_function(
    State(control): ControlState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<FunctionTraffic>, ApiError> {
    let database = get_database(&control)?;
    let ticket = reserve_ticket(&control, &name, start_time).await?;
    Ok(Json(
        versions::set_paused(&database, ticket, &name, false).await?,
    ))
}

pub(super) async fn delete_function(
    State(control): ControlState,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(name): FunctionName,
) -> Result<Json<FunctionTraffic>, ApiError> {
    let database = get_database(&control)?;
    let ticket = reserve_ticket(&control, &name, start_time).await?;
    Ok(Json(
        versions::delete_function(&database, ticket, &name).await?,
    ))
}

pub(super) async fn revoke_version(
    State(control): ControlState,
    FunctionName(name): FunctionName,
    body: Body,
) -> Result<Json<Revocation>, ApiError> {
    let RevocationRequest { version } = read_document(&control, body).await?;
    let database = get_database(&control)?;
    Ok(Json(
        versions::revoke_version(&database, &control.invoke_path, &name, version).await?,
    ))
}
