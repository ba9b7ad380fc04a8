//! The handles that a gateway has once it has reached the database.

use clonesafe_database::{Database, Keys};
use clonesafe_invoke::ApiError;

use crate::ControlPlane;

/// Its reads end with a replication barrier, so no answer comes from a deposed primary.
pub(super) fn get_database(control: &ControlPlane) -> Result<Database, ApiError> {
    let database = control
        .invoke_path
        .database
        .get()
        .ok_or_else(describe_outage)?;
    Ok(database.with_barrier())
}

pub(super) fn get_keys(control: &ControlPlane) -> Result<&Keys, ApiError> {
    control.keys.get().ok_or_else(describe_outage)
}

fn describe_outage() -> ApiError {
    ApiError::Unavailable("the database is unavailable".to_owned())
}
