//! The handles that a gateway has once it has reached the database.

use clonesafe_database::{Database, Keys};

use super::error::ApiError;
use crate::Gateway;

/// Its reads end with a replication barrier, so no answer comes from a deposed primary.
pub(super) fn get_database(gateway: &Gateway) -> Result<Database, ApiError> {
    let database = gateway.database.get().ok_or_else(describe_outage)?;
    Ok(database.with_barrier())
}

pub(super) fn get_keys(gateway: &Gateway) -> Result<&Keys, ApiError> {
    gateway.keys.get().ok_or_else(describe_outage)
}

fn describe_outage() -> ApiError {
    ApiError::Unavailable("the database is unavailable".to_owned())
}
