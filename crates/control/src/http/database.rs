//! The handles that a gateway has once it has reached the catalog's database.

use clonesafe_database::{Database, Keys};
use clonesafe_invoke::ApiError;

use crate::ControlPlane;

/// Its reads end with a replication barrier, so no answer comes from a deposed primary.
pub(super) fn get_database(control: &ControlPlane) -> Result<Database, ApiError> {
    control.get_catalog_cell().get_database()
}

pub(super) fn get_keys(control: &ControlPlane) -> Result<&Keys, ApiError> {
    control.get_catalog_cell().get_keys()
}
