//! A function's logs, and the history of one request.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::Response;
use axum::{Extension, Json};
use clonesafe_database::DatabaseError;
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::{Caller, stream_events};
use clonesafe_invoke::request_events::collect_events;
use clonesafe_protocol::access::Scope;
use clonesafe_protocol::diagnostics::{EventReport, RequestReport};
use clonesafe_protocol::identifiers::is_valid_request_id;
use clonesafe_protocol::rpc::FindEventsRequest;
use schemars::JsonSchema;
use serde::Deserialize;
use tokio::time::timeout;

use super::{ControlState, FunctionName};
use crate::function_logs::{LogReader, MAX_LINE_COUNT};
use crate::guarded_query::run_guarded_query;

const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Deserialize, JsonSchema)]
pub(super) struct LogQuery {
    /// The number of earlier lines, at most 10,000. The default is 100.
    lines: Option<u32>,
    /// Keeps the response open, and sends new lines.
    #[serde(default)]
    follow: bool,
}

#[derive(Deserialize, JsonSchema)]
pub(super) struct RequestQuery {
    /// The request ID.
    id: String,
}

pub(super) async fn read_logs(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
    query: Result<Query<LogQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let query = query
        .ok()
        .filter(|query| query.lines <= Some(MAX_LINE_COUNT));
    let Query(LogQuery { lines, follow }) = query.ok_or_else(|| {
        let message = format!("`lines` must be at most {MAX_LINE_COUNT}, and `follow` a boolean");
        ApiError::InvalidRequest(message)
    })?;
    let permit = control.log_permits.try_acquire_permit(&function_name);
    let permit =
        permit.ok_or_else(|| ApiError::Refused("too many clients read logs".to_owned()))?;
    let reader = LogReader::new(control.invoke_path.cells.clone(), function_name);
    Ok(stream_events(async move |sender| {
        let transfer = reader.send_lines(lines.unwrap_or(100), follow, sender);
        // A gateway that stops waits for its responses, and this one has no end of its own.
        tokio::select! {
            () = transfer => {}
            () = control.shutdown.cancelled(), if follow => {}
        }
        drop(permit);
    }))
}

pub(super) async fn describe_request(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
    FunctionName(function_name): FunctionName,
    query: Result<Query<RequestQuery>, QueryRejection>,
) -> Result<Json<RequestReport>, ApiError> {
    let request_id = query.map(|Query(query)| query.id).unwrap_or_default();
    if !is_valid_request_id(&request_id) {
        let message = "`id` must have 1 to 255 visible ASCII characters";
        return Err(ApiError::InvalidRequest(message.to_owned()));
    }
    let query = FindEventsRequest {
        function_name,
        request_id,
    };
    let cell = (control.invoke_path).find_cell(&query.function_name, &query.request_id);
    let cell = &control.cells[cell.await?.index];
    let database = cell.get_database()?;
    // Each search can occupy a connection, and other management calls need the rest.
    let search = async {
        let guard = Arc::clone(&cell.request_search_lock).lock_owned().await;
        let (database, key) = (database.clone(), query.clone());
        let query = async move {
            (database.load_request_history(&key.function_name, &key.request_id)).await
        };
        run_guarded_query(guard, query).await
    };
    let (history, (events, unreachable_gateways)) = tokio::join!(
        timeout(SEARCH_TIMEOUT, search),
        collect_events(&cell.peers.gateways, &query)
    );
    let (commit, mut entries) = history.unwrap_or(Err(DatabaseError::Timeout))?;
    if !caller.credential.has_scope(Scope::Ledger) {
        // Their times remain, because only they show a commit whose ID has expired.
        entries.iter_mut().for_each(|item| item.entry = None);
    }
    let events = events.into_iter().map(|event| EventReport {
        unix_time_ms: event.unix_time_ms,
        description: event.description,
    });
    Ok(Json(RequestReport {
        function: query.function_name,
        request_id: query.request_id,
        commit,
        entries,
        retention_period_s: Some(database.get_retention_period_s().await?.cast_unsigned()),
        events: events.collect(),
        unreachable_gateways,
    }))
}
