//! The audit of the ledger.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::Caller;
use clonesafe_protocol::api::AuditReport;
use tokio::time::Instant;

use super::ControlState;
use super::database::get_database;
use crate::audit;

pub(super) async fn audit_ledger(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
) -> Result<Json<AuditReport>, ApiError> {
    let guard = Arc::clone(&control.audit_lock).lock_owned().await;
    let report = audit::run_audit(&get_database(&control)?, &control.ledger, guard).await;
    let report = report.map_err(|error| ApiError::Unavailable(error.to_string()))?;
    caller
        .confirm_credential(&control.invoke_path, Instant::now())
        .await?;
    Ok(Json(report))
}
