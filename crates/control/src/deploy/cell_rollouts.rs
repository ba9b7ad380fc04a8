//! Waits until each cell of a function is ready for a version's traffic.

use std::convert::Infallible;
use std::future::pending;
use std::sync::OnceLock;
use std::time::Duration;

use clonesafe_invoke::Cell;
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::rpc::FunctionVersion;
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{DeployError, POLL_INTERVAL, Reporter, readiness};
use crate::cells::copy_catalog;

/// A rollout renews its version's retention, so an abandoned one frees the hosts' memory.
const ROLLOUT_RETENTION: Duration = Duration::from_secs(30);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// Outlasts a failover.
const DATABASE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct CellRollouts<'a> {
    pub version: &'a FunctionVersion,
    pub outgoing_version_id: Option<u64>,
    /// Whether the other cells switch without one that is down.
    pub may_skip_cells: bool,
    pub reporter: &'a Reporter<'a>,
}

impl CellRollouts<'_> {
    /// Returns the number of ready hosts in each of `cells`, or `None` for one that is skipped.
    pub async fn wait_for_cells(&self, cells: &[&Cell]) -> Result<Vec<Option<usize>>, DeployError> {
        let host_counts = vec![OnceLock::new(); cells.len()];
        let list_cells = || std::iter::zip(cells, &host_counts);
        let rollouts = list_cells().map(|(cell, count)| self.run_rollout(cell, count));
        let decision = async {
            while !list_cells().all(|(cell, count)| count.get().is_some() || self.is_skipped(cell))
            {
                sleep(POLL_INTERVAL / 10).await;
            }
        };
        tokio::select! {
            Err(error) = try_join_all(Vec::from_iter(rollouts)) => Err(error),
            () = decision => Ok(Vec::from_iter(host_counts.iter().map(|count| count.get().copied()))),
        }
    }

    fn is_skipped(&self, cell: &Cell) -> bool {
        let routing = &cell.routing;
        self.may_skip_cells
            && (routing
                .get_snapshot_age()
                .is_none_or(|age| age > DATABASE_TIMEOUT)
                || !(routing.list_live_hosts().iter()).any(|host| readiness::is_responsive(host)))
    }

    /// Sets `host_count` once the cell is ready, and then keeps the image on its hosts.
    async fn run_rollout(
        &self,
        cell: &Cell,
        host_count: &OnceLock<usize>,
    ) -> Result<Infallible, DeployError> {
        let invoke_path = self.reporter.invoke_path;
        // A cell that was down can lack the version.
        while self.may_skip_cells
            && cell.index > 0
            && let Err(error) = copy_catalog(invoke_path, Placement::OneCell(cell.index)).await
        {
            if !self.is_skipped(cell) && !cell.is_database_silent() {
                return Err(error.into());
            }
            sleep(RENEWAL_INTERVAL).await;
        }
        let loading = async {
            let count = self.wait_for_hosts(cell).await?;
            host_count.get_or_init(|| count);
            pending().await
        };
        tokio::select! {
            result = loading => result,
            () = retain_until_discarded(cell, self.version) => Err(DeployError::from_discarded(self.version)),
        }
    }

    /// Starts again when a cell that was skipped returns.
    async fn wait_for_hosts(&self, cell: &Cell) -> Result<usize, DeployError> {
        loop {
            while self.is_skipped(cell) {
                sleep(POLL_INTERVAL).await;
            }
            let (version, outgoing_id) = (self.version, self.outgoing_version_id);
            match readiness::wait_for_hosts(cell, version, outgoing_id, self.reporter).await {
                Err(_) if self.is_skipped(cell) => {}
                result => return result,
            }
        }
    }
}

/// Outlasts a database outage: the hosts keep their images and their loads meanwhile.
async fn retain_until_discarded(cell: &Cell, version: &FunctionVersion) {
    let database = cell.database.wait().await;
    while database
        .retain_version(version.version_id, ROLLOUT_RETENTION)
        .await
        != Ok(false)
    {
        sleep(RENEWAL_INTERVAL).await;
    }
}
