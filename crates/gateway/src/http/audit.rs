//! The audit of the ledger.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use clonesafe_protocol::api::AuditReport;
use tokio::time::Instant;

use super::GatewayState;
use super::authorization::Caller;
use super::database::get_database;
use super::error::ApiError;
use crate::audit;

pub(super) async fn audit_ledger(
    State(gateway): GatewayState,
    Extension(caller): Extension<Caller>,
) -> Result<Json<AuditReport>, ApiError> {
    let guard = Arc::clone(&gateway.audit_lock).lock_owned().await;
    let report = audit::run_audit(&get_database(&gateway)?, &gateway.ledger, guard).await;
    let report = report.map_err(|error| ApiError::Unavailable(error.to_string()))?;
    caller.confirm_credential(&gateway, Instant::now()).await?;
    Ok(Json(report))
}
