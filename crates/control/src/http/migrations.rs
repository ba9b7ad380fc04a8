//! Creating a function's database role and applying its migrations.

use axum::body::Body;
use axum::extract::State;
use axum::{Extension, Json};
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::Caller;
use clonesafe_protocol::api::{MigrationReport, MigrationRequest};
use clonesafe_sql::{MigrationError, SqlError, apply_migrations};
use tokio::time::Instant;

use super::document::read_document;
use super::{ControlState, FunctionName};
use crate::cells::{copy_catalog, place_function};

pub(super) async fn migrate_function(
    State(control): ControlState,
    Extension(caller): Extension<Caller>,
    FunctionName(function_name): FunctionName,
    body: Body,
) -> Result<Json<MigrationReport>, ApiError> {
    let request: MigrationRequest = read_document(&control, body).await?;
    let placement = place_function(&control.invoke_path, &function_name, true).await?;
    copy_catalog(&control.invoke_path, placement).await?;
    let cell = (control.cells.iter()).find(|cell| placement.includes_cell(cell.index));
    let cell = cell.expect("a placement names a cell of the cluster");
    let database = cell.get_database()?;
    let _permit = control
        .migration_permits
        .acquire_permit(&function_name)
        .await;
    let ring = cell.get_keys()?.get_ring();
    caller
        .confirm_credential(&control.invoke_path, Instant::now())
        .await?;
    let is_permitted = || caller.wait_for_validation(&control.invoke_path);
    let result = apply_migrations(
        &database,
        &ring,
        &function_name,
        &request.migrations,
        is_permitted,
    )
    .await;
    let report = result.map_err(|error| match error {
        MigrationError::Sql(SqlError::PrivilegedRole(_) | SqlError::Suspended) => {
            ApiError::InvalidRequest(error.to_string())
        }
        MigrationError::NotPermitted => ApiError::Forbidden(error.to_string()),
        MigrationError::Sql(_) => ApiError::Unavailable(error.to_string()),
        _ => ApiError::InvalidRequest(error.to_string()),
    })?;
    if control.cells.len() > 1 {
        let catalog = control.invoke_path.get_catalog_cell().get_database()?;
        (catalog.record_migration_count(&function_name, report.migration_count)).await?;
        copy_catalog(&control.invoke_path, placement).await?;
    }
    Ok(Json(report))
}
