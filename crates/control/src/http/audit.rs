//! The audit of the ledger.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::Caller;
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::ScanRequestsRequest;
use schemars::JsonSchema;
use serde::Deserialize;
use tokio::time::Instant;

use super::ControlState;
use crate::archive::Archive;
use crate::audit;
use crate::cells::call_cells;

#[derive(Deserialize, JsonSchema)]
pub(super) struct AuditQuery {
    /// Skips the requests that were committed before this time.
    since_unix_ms: Option<u64>,
    /// Skips the requests that were committed at or after this time.
    until_unix_ms: Option<u64>,
}

pub(super) async fn audit_ledger(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
    query: Result<Query<AuditQuery>, QueryRejection>,
) -> Result<Json<AuditReport>, ApiError> {
    let range = query.ok().map(|query| ScanRequestsRequest {
        since_unix_ms: query.since_unix_ms,
        until_unix_ms: query.until_unix_ms,
        accepts_erased_responses: true,
    });
    let range = range.filter(|range| matches!(range.get_time_range(), [start, end] if start < end));
    let message =
        "`since_unix_ms` and `until_unix_ms` must be times in milliseconds, in that order";
    let range = range.ok_or_else(|| ApiError::InvalidRequest(message.into()))?;
    let guard = Arc::clone(&control.audit_lock).lock_owned().await;
    let cells = call_cells(&control.cells, |cell| async move {
        Ok((cell.get_database()?, cell.ledger.clone()))
    });
    let archives = Archive::open_cells(&control.store, &control.cells).await?;
    let report = audit::run_audit(&cells.await?, &archives, range, guard).await;
    let report = report.map_err(|error| ApiError::Unavailable(error.to_string()))?;
    caller
        .confirm_credential(&control.invoke_path, Instant::now())
        .await?;
    Ok(Json(report))
}
