//! The audit of the ledger.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use clonesafe_invoke::http::ApiError;
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::ScanRequestsRequest;
use schemars::JsonSchema;
use serde::Deserialize;

use super::ControlState;
use super::database::get_database;
use crate::audit;

/// The start of the year 10000.
const MAX_UNIX_TIME_MS: u64 = 253_402_300_800_000;

#[derive(Deserialize, JsonSchema)]
pub(super) struct AuditQuery {
    /// Skips the requests that were committed before this time.
    since_unix_ms: Option<u64>,
    /// Skips the requests that were committed at or after this time.
    until_unix_ms: Option<u64>,
}

pub(super) async fn audit_ledger(
    State(control): ControlState,
    query: Result<Query<AuditQuery>, QueryRejection>,
) -> Result<Json<AuditReport>, ApiError> {
    let query = query.ok().filter(|query| {
        let end_ms = query.until_unix_ms.unwrap_or(MAX_UNIX_TIME_MS);
        query.since_unix_ms < Some(end_ms) && end_ms <= MAX_UNIX_TIME_MS
    });
    let message = "`since_unix_ms` must precede `until_unix_ms`, and both the year 10000";
    let query = query.ok_or_else(|| ApiError::InvalidRequest(message.into()))?;
    let range = ScanRequestsRequest {
        since_unix_ms: query.since_unix_ms,
        until_unix_ms: query.until_unix_ms,
    };
    let _guard = control.audit_lock.lock().await;
    let report = audit::run_audit(&get_database(&control)?, &control.ledger, range).await;
    let report = report.map_err(|error| ApiError::Unavailable(error.to_string()))?;
    Ok(Json(report))
}
