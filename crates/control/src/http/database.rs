//! The handles that a gateway has once it has reached the database.

use clonesafe_database::{Database, Keys};
use clonesafe_invoke::http::ApiError;

use crate::ControlPlane;

pub(super) fn get_database(control: &ControlPlane) -> Result<Database, ApiError> {
    control.database.get().cloned().ok_or_else(describe_outage)
}

pub(super) fn get_keys(control: &ControlPlane) -> Result<&Keys, ApiError> {
    control.keys.get().ok_or_else(describe_outage)
}

fn describe_outage() -> ApiError {
    ApiError::Unavailable("the database is unavailable".to_owned())
}
