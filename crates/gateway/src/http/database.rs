//! The handles that a gateway has once it has reached the database.

use clonesafe_database::{Database, Keys};

use super::error::ApiError;
use crate::Gateway;

pub(super) fn get_database(gateway: &Gateway) -> Result<Database, ApiError> {
    gateway.database.get().cloned().ok_or_else(describe_outage)
}

pub(super) fn get_keys(gateway: &Gateway) -> Result<&Keys, ApiError> {
    gateway.keys.get().ok_or_else(describe_outage)
}

fn describe_outage() -> ApiError {
    ApiError::Unavailable("the database is unavailable".to_owned())
}
