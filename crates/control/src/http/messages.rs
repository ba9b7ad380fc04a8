//! A function's stored messages, and its ledger feed.

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::Caller;
use clonesafe_invoke::versions::VersionError;
use clonesafe_protocol::access::Scope;
use clonesafe_protocol::feed::{FeedPage, FeedQuery};
use clonesafe_protocol::identifiers::is_valid_request_id;
use clonesafe_protocol::messages::{
    CancellationRequest, ChangeConfirmation, MessageQuery, MessageStatus, Redrive, RedriveRequest,
};
use tokio::time::Instant;

use super::database::get_database;
use super::document::read_document;
use super::{ControlState, FunctionName};
use crate::ControlPlane;

const CONFIRMATION: Json<ChangeConfirmation> = Json(ChangeConfirmation { is_applied: true });

/// A handler's calls need no credential, so its deployment needs one that could make them.
pub(super) fn check_call_targets(caller: &Caller, call_targets: &[String]) -> Result<(), ApiError> {
    let credential = &caller.credential;
    let can_invoke =
        |name: &str| credential.has_scope(Scope::Invoke) && credential.covers_function(name);
    match call_targets.iter().find(|name| !can_invoke(name)) {
        Some(name) => Err(ApiError::Forbidden(format!(
            "`calls` lists function {name}, for which the credential lacks the scope invoke"
        ))),
        None => Ok(()),
    }
}

pub(super) async fn list_messages(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
    query: Result<Query<MessageQuery>, QueryRejection>,
) -> Result<Json<Vec<MessageStatus>>, ApiError> {
    let Query(query) = query.map_err(|_| {
        ApiError::InvalidRequest(
            "the query takes only `state`, which is pending or dead, and `after`".to_owned(),
        )
    })?;
    check_request_id("after", query.after.as_deref())?;
    let statuses = control
        .invoke_path
        .get_messages()
        .list_messages(&function_name, &query)
        .await?;
    if statuses.is_empty() && query.state.is_none() && query.after.is_none() {
        check_function_exists(&control, function_name).await?;
    }
    Ok(Json(statuses))
}

pub(super) async fn redrive_messages(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
    body: Body,
) -> Result<Json<Redrive>, ApiError> {
    let RedriveRequest { request_id, all } = read_document(&control, body).await?;
    if request_id.is_some() == all {
        return Err(ApiError::InvalidRequest(
            "the body needs either `request_id` or `all`".to_owned(),
        ));
    }
    check_request_id("request_id", request_id.as_deref())?;
    let messages = control.invoke_path.get_messages();
    let message_count = messages
        .redrive_messages(&function_name, request_id.as_deref())
        .await?;
    Ok(Json(Redrive { message_count }))
}

pub(super) async fn cancel_message(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
    body: Body,
) -> Result<Json<ChangeConfirmation>, ApiError> {
    let CancellationRequest { request_id } = read_document(&control, body).await?;
    check_request_id("request_id", Some(&request_id))?;
    control
        .invoke_path
        .get_messages()
        .cancel_message(&function_name, &request_id)
        .await?;
    Ok(CONFIRMATION)
}

pub(super) async fn resume_messages(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
) -> Result<Json<ChangeConfirmation>, ApiError> {
    let messages = control.invoke_path.get_messages();
    messages.resume_messages(&function_name).await?;
    Ok(CONFIRMATION)
}

pub(super) async fn enable_feed(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
) -> Result<Json<ChangeConfirmation>, ApiError> {
    check_function_exists(&control, function_name.clone()).await?;
    control
        .invoke_path
        .get_messages()
        .enable_feed(&function_name)
        .await?;
    Ok(CONFIRMATION)
}

pub(super) async fn read_feed(
    State(control): ControlState,
    axum::Extension(caller): axum::Extension<Caller>,
    FunctionName(function_name): FunctionName,
    query: Result<Query<FeedQuery>, QueryRejection>,
) -> Result<Json<FeedPage>, ApiError> {
    let Query(mut query) = query.map_err(|_| {
        ApiError::InvalidRequest(
            "the query takes only `after`, and the integers `limit` and `wait_s`".to_owned(),
        )
    })?;
    let _permit = (control.feed_permits.try_acquire_permit(&function_name))
        .ok_or_else(|| ApiError::Refused("too many reads of feeds are running".to_owned()))?;
    let messages = control.invoke_path.get_messages();
    let read = messages.read_feed(&function_name, &query);
    let page = match control.shutdown.run_until_cancelled(read).await {
        Some(result) => result?,
        None => {
            query.wait_s = None;
            messages.read_feed(&function_name, &query).await?
        }
    };
    // The credential may have been revoked during the wait.
    caller
        .confirm_credential(&control.invoke_path, Instant::now())
        .await?;
    Ok(Json(page))
}

async fn check_function_exists(
    control: &ControlPlane,
    function_name: String,
) -> Result<(), ApiError> {
    match get_database(control)?.list_versions(&function_name).await?[..] {
        [] => Err(VersionError::FunctionNotFound(function_name).into()),
        _ => Ok(()),
    }
}

fn check_request_id(field_name: &str, request_id: Option<&str>) -> Result<(), ApiError> {
    match request_id.is_none_or(is_valid_request_id) {
        true => Ok(()),
        false => Err(ApiError::InvalidRequest(format!(
            "`{field_name}` must have 1 to 255 visible ASCII characters"
        ))),
    }
}
