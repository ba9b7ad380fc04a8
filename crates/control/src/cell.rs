//! What the control plane holds for one cell.

use std::ops::Deref;
use std::sync::Arc;

use clonesafe_database::{Database, Keys};
use clonesafe_invoke::{ApiError, Cell};
use clonesafe_transport::ReplicaSet;

/// The nodes of a cell that invocations do not use.
#[derive(Clone)]
pub struct CellPeers {
    /// The HOST:PORT at which hosts join the cell through this gateway.
    pub join_address: String,
    /// All gateways, this one included.
    pub gateways: ReplicaSet,
    /// Only for their health and metrics.
    pub leases: ReplicaSet,
}

pub(crate) struct ControlCell {
    pub shared: Arc<Cell>,
    pub peers: CellPeers,
}

/// A deployment thus waits for the routes that invocations use.
impl Deref for ControlCell {
    type Target = Cell;

    fn deref(&self) -> &Cell {
        &self.shared
    }
}

impl ControlCell {
    /// Its reads end with a replication barrier, so no answer comes from a deposed primary.
    pub fn get_database(&self) -> Result<Database, ApiError> {
        let database = self.database.get().ok_or_else(describe_outage)?;
        Ok(database.with_barrier())
    }

    pub fn get_keys(&self) -> Result<&Keys, ApiError> {
        self.keys.get().ok_or_else(describe_outage)
    }
}

fn describe_outage() -> ApiError {
    ApiError::Unavailable("the database is unavailable".to_owned())
}
