//! The start of a deployment.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::{Caller, CommandStart, stream_events};
use clonesafe_protocol::api::DeployRequest;
use clonesafe_protocol::lambda::REGION_VARIABLES;
use serde::{Deserialize, Serialize};

use super::database::get_database;
use super::document::read_document;
use super::messages::check_call_targets;
use super::tickets::reserve_ticket;
use super::{ControlState, FunctionName, objects};
use crate::deploy::{self, Reporter};

/// What the event log holds of a [`DeployRequest`], whose other fields can hold card numbers.
#[derive(Serialize, Deserialize)]
pub(super) struct DeploySummary {
    root_id: String,
    traffic_percent: Option<f64>,
}

pub(super) async fn deploy_function(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
    Extension(start_time): Extension<CommandStart>,
    FunctionName(function_name): FunctionName,
    body: Body,
) -> Result<Response, ApiError> {
    let mut request: DeployRequest = read_document(&control, body).await?;
    deploy::validate_request(&request).map_err(ApiError::InvalidRequest)?;
    check_call_targets(&caller, &request.config.call_targets)?;
    let environment = &mut request.build.environment;
    if !REGION_VARIABLES
        .iter()
        .any(|name| environment.contains_key(*name))
    {
        environment.extend(REGION_VARIABLES.map(|name| (name.to_owned(), control.region.clone())));
    }
    objects::check_root(&control, &caller, &request.root_id).await?;
    let database = get_database(&control)?;
    let permit = (control
        .deployment_permits
        .try_acquire_permit(&function_name))
    .ok_or_else(|| ApiError::Refused("too many deployments are running".to_owned()))?;
    let ticket = match request.ticket {
        None => reserve_ticket(&control, &function_name, start_time).await?,
        Some(ticket) => ticket,
    };
    if !database.claim_ticket(ticket, &function_name).await? {
        return Err(ApiError::InvalidRequest(format!(
            "ticket {ticket} is used, older than a day, or not for this function; deploy again"
        )));
    }
    Ok(stream_events(|events| async move {
        let reporter = Reporter {
            events: &events,
            caller: &caller,
            invoke_path: &control.invoke_path,
        };
        deploy::run_deployment(
            &database,
            &control.store,
            ticket,
            function_name,
            request,
            &reporter,
        )
        .await;
        drop(permit);
    }))
}
