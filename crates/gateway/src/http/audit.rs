//! The audit of the ledger.

use axum::Json;
use axum::extract::State;
use clonesafe_protocol::api::AuditReport;

use super::GatewayState;
use super::database::get_database;
use super::error::ApiError;
use crate::audit;

pub(super) async fn audit_ledger(
    State(gateway): GatewayState,
) -> Result<Json<AuditReport>, ApiError> {
    let _guard = gateway.audit_lock.lock().await;
    let report = audit::run_audit(&get_database(&gateway)?, &gateway.ledger).await;
    let report = report.map_err(|error| ApiError::Unavailable(error.to_string()))?;
    Ok(Json(report))
}
