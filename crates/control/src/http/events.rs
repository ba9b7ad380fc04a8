//! Writes each change to the event log before it starts, and its outcome afterwards.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::{QueryRejection, RawPathParamsRejection};
use axum::extract::{Query, RawPathParams, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use clonesafe_database::Database;
use clonesafe_faults::is_injected;
use clonesafe_invoke::ApiError;
use clonesafe_invoke::admission::MAX_DOCUMENT_BYTES;
use clonesafe_invoke::http::{Caller, CommandStart, is_stream};
use clonesafe_protocol::access::{Event, EventOutcome, LoggedEvent};
use clonesafe_protocol::api::DeployEvent;
use clonesafe_protocol::identifiers::is_valid_function_name;
use futures::StreamExt;
use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::{Map, json};
use tokio::time::timeout;

use super::ControlState;
use super::database::get_database;
use super::route::Logging;
use super::tickets::check_order;
use crate::ControlPlane;

/// Above the size of any valid request's logged fields.
const MAX_SUMMARY_BYTES: usize = 32 * 1024;
/// How long a response waits for the record of its outcome, which is then written without it.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize, JsonSchema)]
pub(super) struct EventQuery {
    /// Returns up to 1,000 events with a higher ID.
    #[serde(default)]
    after: u64,
}

pub(super) async fn list_events(
    State(control): ControlState,
    query: Result<Query<EventQuery>, QueryRejection>,
) -> Result<Json<Vec<LoggedEvent>>, ApiError> {
    let query =
        query.map_err(|_| ApiError::InvalidRequest("`after` must be an event ID".to_owned()))?;
    Ok(Json(
        get_database(&control)?.list_events(query.after).await?,
    ))
}

pub(super) async fn log_change(
    State((control, action, logging, needs_path_ticket)): State<(
        Arc<ControlPlane>,
        &'static str,
        Logging,
        bool,
    )>,
    Extension(caller): Extension<Caller>,
    Extension(start_time): Extension<CommandStart>,
    path: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let mut details = Map::new();
    // Other text is refused by the handler, and may be a token in the wrong position.
    for (name, value) in path
        .iter()
        .flatten()
        .filter(|(_, value)| is_valid_function_name(value))
    {
        let name = if name == "name" { "function" } else { name };
        details.insert(name.to_owned(), value.into());
    }
    let (mut parts, mut body) = request.into_parts();
    let mut _permit = None;
    let mut summary = None;
    if let Logging::PathAndQuery(summarize_query) = logging {
        summary = summarize_query(&parts.uri);
    }
    if let Logging::PathAndBody(summarize_body) = logging {
        let (content, permit) = control
            .invoke_path
            .admission
            .read_upload(body, MAX_DOCUMENT_BYTES)
            .await?;
        summary = summarize_body(&content);
        (body, _permit) = (content.into(), Some(permit));
    }
    let summary = summary.filter(|value| value.to_string().len() <= MAX_SUMMARY_BYTES);
    details.extend(summary.map(|summary| ("request".to_owned(), summary)));
    let database = get_database(&control)?;
    let mut event = Event {
        action: action.to_owned(),
        outcome: EventOutcome::Requested,
        principal: Some(caller.credential.status.name.clone()),
        access_key_id: Some(caller.credential.status.access_key_id.clone()),
        address: Some(caller.address.to_string()),
        request_event_id: None,
        details,
    };
    match database.append_event(fastrand::i64(..), &event).await {
        Ok(id) => event.request_event_id = Some(id),
        Err(_) if is_injected("ignore_event_log_failure") => {}
        Err(error) => {
            let message = format!("cannot write to the event log, so nothing was changed: {error}");
            return Err(ApiError::Unavailable(message));
        }
    }
    let order = match needs_path_ticket {
        true => check_order(&control, parts.uri.path(), start_time)
            .await
            .map(|ticket| {
                parts.extensions.insert(ticket);
            }),
        false => Ok(()),
    };
    let response = match order {
        Ok(()) => next.run(Request::from_parts(parts, body)).await,
        Err(error) => error.into_response(),
    };
    if is_stream(&response) {
        return Ok(response.map(|body| log_last_line(body, database, event)));
    }
    let status = response.status();
    event.outcome = match status.as_u16() {
        ..400 => EventOutcome::Succeeded,
        400..500 => EventOutcome::Failed,
        _ => EventOutcome::Unknown,
    };
    event
        .details
        .insert("status".to_owned(), status.as_u16().into());
    log_outcome(database, event).await;
    Ok(response)
}

/// Logs the outcome of a deployment or traffic change before its client reads it.
fn log_last_line(body: Body, database: Database, event: Event) -> Body {
    Body::from_stream(body.into_data_stream().then(move |line| {
        let (database, mut event) = (database.clone(), event.clone());
        async move {
            event.outcome = match serde_json::from_slice(line.as_deref().unwrap_or_default()) {
                Ok(DeployEvent::Published { version, traffic_percent, image_id, .. }) => {
                    let result = json!({"version": version, "traffic_percent": traffic_percent, "image_id": image_id});
                    event.details.insert("result".to_owned(), result);
                    EventOutcome::Succeeded
                }
                Ok(DeployEvent::Failed { is_outcome_unknown: true, .. }) => EventOutcome::Unknown,
                // The message can quote the function's output.
                Ok(DeployEvent::Failed { .. }) => EventOutcome::Failed,
                _ => return line,
            };
            log_outcome(database, event).await;
            line
        }
    }))
}

async fn log_outcome(database: Database, event: Event) {
    let task = tokio::spawn(async move {
        if let Err(error) = database.append_event(fastrand::i64(..), &event).await {
            tracing::warn!(%error, event.action, event.request_event_id, ?event.outcome, "cannot record an outcome");
        }
    });
    let _ = timeout(OUTCOME_TIMEOUT, task).await;
}
