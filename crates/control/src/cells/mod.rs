//! The cells of a cluster, which the control plane presents as one.

mod catalog_copy;
mod placement;
mod reservations;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_invoke::routing::Host;
use clonesafe_invoke::{ApiError, Cell, InvokePath};
use clonesafe_transport::ReplicaSet;
use futures::future::join_all;
use tokio::time::timeout;

pub(crate) use self::catalog_copy::{
    RetainedExport, copy_catalog, follow_catalog, has_current_copy,
};
pub(crate) use self::placement::{choose_placement, place_function};
pub(crate) use self::reservations::ReservationRelay;

/// Outlasts a failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// The nodes of a cell that invocations do not use.
#[derive(Clone)]
pub struct CellPeers {
    /// The HOST:PORT at which hosts join the cell through this gateway.
    pub join_address: String,
    /// This gateway's address among `gateways`.
    pub store_address: String,
    /// All gateways, this one included.
    pub gateways: ReplicaSet,
    /// Only for their health and metrics.
    pub leases: ReplicaSet,
}

pub(crate) struct ControlCell {
    pub shared: Arc<Cell>,
    pub peers: CellPeers,
    pub request_search_lock: Arc<tokio::sync::Mutex<()>>,
}

/// A deployment thus waits for the routes that invocations use.
impl Deref for ControlCell {
    type Target = Cell;

    fn deref(&self) -> &Cell {
        &self.shared
    }
}

/// Runs `call`, which uses `cell`. If there are several cells, an outage has a timeout and names its cell.
pub(crate) async fn call_cell<T>(
    cell: &Cell,
    call: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let Some(index) = cell.get_label() else {
        return call.await;
    };
    match timeout(CALL_TIMEOUT, call).await {
        Ok(Err(ApiError::Unavailable(cause))) => {
            Err(ApiError::Unavailable(format!("cell {index}: {cause}")))
        }
        Ok(result) => result,
        Err(_) => Err(ApiError::Unavailable(format!(
            "cell {index} did not answer within {CALL_TIMEOUT:?}"
        ))),
    }
}

/// Runs `call` for all `cells` at once. A failure in one does not cancel the others.
pub(crate) async fn call_cells<'a, T, Call: Future<Output = Result<T, ApiError>>>(
    cells: &'a [ControlCell],
    call: impl Fn(&'a ControlCell) -> Call,
) -> Result<Vec<T>, ApiError> {
    let calls = Vec::from_iter(cells.iter().map(|cell| call_cell(cell, call(cell))));
    join_all(calls).await.into_iter().collect()
}

/// Returns the hosts of all cells that hold a version.
pub(crate) fn list_ready_hosts(invoke_path: &InvokePath, version_id: u64) -> Vec<Arc<Host>> {
    let cells = invoke_path.cells.iter();
    Vec::from_iter(cells.flat_map(|cell| cell.routing.list_ready_hosts(version_id)))
}
