//! The state that invocations share.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_transport::{NodeIdentity, ReplicaSet};
use futures::future::join_all;
use tokio::time::Instant;

use crate::access::{CredentialDirectory, FailedLogins};
use crate::admission::{Admission, MAX_REQUEST_COUNT};
use crate::attempts::Outcome;
use crate::cell::Cell;
use crate::cell_directory::CellDirectory;
use crate::error::ApiError;
use crate::metrics::RequestMetrics;
use crate::payload_hasher::PayloadHasher;
use crate::request_events::RequestEvents;

/// Outlasts a failover.
const CELL_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const MAX_BUFFERED_BYTES: usize = 1024 * 1024 * 1024;
/// For the signed invocations whose payloads are still arriving. An access key ID suffices to send one,
/// so an authenticated request can evict those beyond this.
const GUARANTEED_UNVERIFIED_PAYLOAD_BYTES: usize = MAX_BUFFERED_BYTES * 2 / 5;
const MAX_UNVERIFIED_BYTES: usize = 128 * 1024 * 1024;

pub struct InvokeConfig<'a> {
    pub api_token: &'a [u8],
    /// The ledger nodes of each cell.
    pub ledgers: Vec<ReplicaSet>,
    /// The most open attempts of one function while the gateway is short of CPU time.
    pub max_starved_attempt_count: usize,
}

pub struct InvokePath {
    pub credentials: CredentialDirectory,
    pub failed_logins: FailedLogins,
    pub admission: Admission,
    /// For the bodies of signed management requests, until their signatures are verified.
    pub(crate) unverified_uploads: Admission,
    pub(crate) payload_hasher: PayloadHasher,
    /// By index. The first one's database holds the catalog.
    pub cells: Vec<Arc<Cell>>,
    pub cell_directory: CellDirectory,
    pub(crate) max_starved_attempt_count: usize,
    pub metrics: RequestMetrics,
    pub request_events: RequestEvents,
}

impl InvokePath {
    pub fn new(config: InvokeConfig<'_>) -> Self {
        let request_events = RequestEvents::default();
        let cell_count = config.ledgers.len();
        let cells = (config.ledgers.into_iter().enumerate()).map(|(index, ledger)| {
            Arc::new(Cell::new(index, cell_count, ledger, request_events.clone()))
        });
        Self {
            credentials: CredentialDirectory::new(config.api_token, cell_count),
            failed_logins: FailedLogins::default(),
            admission: Admission::new(
                MAX_REQUEST_COUNT,
                MAX_BUFFERED_BYTES,
                GUARANTEED_UNVERIFIED_PAYLOAD_BYTES,
            ),
            unverified_uploads: Admission::new(
                MAX_REQUEST_COUNT,
                MAX_UNVERIFIED_BYTES,
                MAX_UNVERIFIED_BYTES,
            ),
            payload_hasher: PayloadHasher::default(),
            cells: cells.collect(),
            cell_directory: CellDirectory::new(cell_count),
            max_starved_attempt_count: config.max_starved_attempt_count,
            metrics: RequestMetrics::default(),
            request_events,
        }
    }

    pub fn get_catalog_cell(&self) -> &Arc<Cell> {
        &self.cells[0]
    }

    /// Returns the only cell that can commit the request, or that has committed it.
    pub async fn find_cell(
        &self,
        function_name: &str,
        request_id: &str,
    ) -> Result<&Arc<Cell>, ApiError> {
        let cell = self.find_placed_cell(function_name, request_id).await?;
        match self.cell_directory.has_conflict(function_name) {
            true => self.find_committing_cell(function_name, request_id).await,
            false => Ok(cell),
        }
    }

    /// A function with conflicting placements only replays, from the first cell that has `request_id`.
    async fn find_committing_cell(
        &self,
        function_name: &str,
        request_id: &str,
    ) -> Result<&Arc<Cell>, ApiError> {
        let key = RequestKey {
            function_name: function_name.to_owned(),
            request_id: request_id.to_owned(),
            ..RequestKey::default()
        };
        let deadline = Instant::now() + CELL_SEARCH_TIMEOUT;
        let lookups =
            (self.cells.iter()).map(|cell| cell.invoker.find_replay(key.clone(), deadline));
        for (cell, outcome) in std::iter::zip(&self.cells, join_all(lookups).await) {
            if outcome.is_some_and(|outcome| !matches!(outcome, Outcome::Unavailable(_))) {
                return Ok(cell);
            }
        }
        Err(ApiError::Unavailable(format!(
            "the cells may disagree on the placement of function {function_name}, so it only replays \
             committed requests; `clonesafe status` has the remedy"
        )))
    }

    /// Applies the function's placement, even if that has a conflict.
    pub(crate) async fn find_placed_cell(
        &self,
        function_name: &str,
        request_id: &str,
    ) -> Result<&Arc<Cell>, ApiError> {
        if let [cell] = &self.cells[..] {
            return Ok(cell);
        }
        let search = self
            .cell_directory
            .find_cell_index(function_name, request_id);
        match tokio::time::timeout(CELL_SEARCH_TIMEOUT, search).await {
            Ok(index) => Ok(&self.cells[index]),
            Err(_) => Err(ApiError::OutcomeUnknown(
                "the database is unavailable".to_owned(),
            )),
        }
    }

    /// Returns the number of live hosts, or a dependency that this gateway does not reach. One
    /// usable cell is enough, because all gateways share the outage of another.
    pub fn check_dependencies(&self) -> Result<usize, &'static str> {
        let results = (self.cells.iter()).map(|cell| cell.health.check_dependencies());
        let add_counts = |left: Result<usize, _>, right| match (left, right) {
            (Ok(left), Ok(right)) => Ok(left + right),
            _ => left.or(right),
        };
        results.reduce(add_counts).unwrap_or(Ok(0))
    }

    /// Keeps the routes, the credentials and the clock of `cell` current through `polling_database`,
    /// and runs the periodic writes on `database`.
    pub async fn follow_database(
        &self,
        cell: &Cell,
        database: &Database,
        polling_database: &Database,
        keys: &Keys,
        identity: &NodeIdentity,
    ) {
        tokio::select! {
            () = cell.follow_database(database, polling_database, keys, identity) => {}
            never = self.credentials.follow_database(cell.index, polling_database, keys) => match never {},
            never = self.cell_directory.follow_database(cell.index, polling_database), if self.cells.len() > 1 => match never {},
            never = self.failed_logins.write_continuously(database), if cell.index == 0 => match never {},
        }
    }
}
